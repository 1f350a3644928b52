package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * What recall saves on real text. Each text is joined to all labels, and the model passes it with
 * its own.
 */
@Command(name = "joins", description = "Join a labelled file's texts to its labels, with recall.")
public final class JoinsBench implements Callable<Integer> {
  private static final String PAIR = "t.text || ' / ' || i.title";

  @Parameters(description = "A CSV file with the columns text and label.")
  Path file = Path.of("");

  @Option(
      names = "--embeddings",
      description =
          "A CSV file with the columns text and embedding, for each text, and each label with spaces for underscores. Without it, letters alone rank the pairs.")
  @Nullable Path embeddings;

  @Option(names = "--recall")
  double recall = 0.95;

  @Option(names = "--exists", description = "Ask only whether each text has a match.")
  boolean exists;

  @Option(names = "--runs", description = "Each draws new samples, on a cold answer store.")
  int runs = 10;

  @Option(names = "--workers")
  int workers = 4;

  private final DoubleSummaryStatistics calls = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics recalls = new DoubleSummaryStatistics();
  private int broken;
  private long nanos;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (ScratchCluster scratch = new ScratchCluster();
        FakeModelProcess model = FakeModelProcess.start();
        Sql sql = new Sql(scratch.start(workers, 1).connect(0))) {
      FakeModelClient gateway = model.client();
      OvernightJob.defineModel(sql, gateway.url(), "requests_per_second = 15000, http = '2'", 1);
      if (embeddings != null) {
        sql.run(
            "CREATE MODEL vectors WITH (gateway = 'main', kind = 'embedding', name = 'embed', share_answers = 'all')");
        gateway.configure(Map.of("embeddings_csv", embeddings.toAbsolutePath().toString()));
      }
      load(sql);
      Path matches = scratch.dir().resolve("matches.csv");
      sql.run(
          "COPY (SELECT %s AS text, 'true' AS label FROM t JOIN i USING (title)) TO %s (FORMAT csv, HEADER)"
              .formatted(PAIR, Sql.literal(matches)));
      gateway.configure(
          Map.of(
              "labels_csv",
              matches.toString(),
              "true_percent",
              0,
              "median",
              "5ms",
              "tail_share",
              0));
      for (int run = 0; run < runs; run++) {
        // The rows of a new table have new draws.
        load(sql);
        sql.run("CLEAR MODEL CACHE");
        join(sql, gateway);
      }
    }
    System.out.printf(
        "%s: recall %.2f%% (least %.2f); broken in %d of %d; %.1f s a run; calls %.1f%% of pairs (%.1f to %.1f)%n",
        file.getFileName(),
        recalls.getAverage(),
        recalls.getMin(),
        broken,
        runs,
        nanos / 1e9 / runs,
        calls.getAverage(),
        calls.getMin(),
        calls.getMax());
    return 0;
  }

  private void load(Sql sql) throws SQLException {
    sql.run(
        """
    DROP TABLE IF EXISTS t, i;
    CREATE TABLE t AS SELECT text, replace(label, '_', ' ') AS title FROM read_csv(%s);
    CREATE TABLE i AS SELECT DISTINCT title FROM t"""
            .formatted(Sql.literal(file.toAbsolutePath())));
  }

  /** Each embedded text counts as a call. */
  private void join(Sql sql, FakeModelClient gateway) throws SQLException {
    String test = "ai_filter(%s, 'Is this that issue?', recall => %s)".formatted(PAIR, recall);
    double rows = sql.number("SELECT count(*) FROM t");
    double pairs = rows * sql.number("SELECT count(*) FROM i");
    gateway.reset();
    long start = System.nanoTime();
    var found =
        sql.rows(
            exists
                ? "SELECT text, title, title FROM t WHERE EXISTS (SELECT FROM i WHERE " + test + ")"
                : "SELECT text, t.title, i.title FROM t JOIN i ON " + test);
    nanos += System.nanoTime() - start;
    checkState(
        found.stream().filter(row -> Objects.equals(row.get(1), row.get(2))).distinct().count()
            == found.size(),
        "a pair is false, or came twice");
    calls.accept(100 * gateway.stats().distinctAnswered / pairs);
    recalls.accept(100 * found.size() / rows);
    broken += found.size() < recall * rows ? 1 : 0;
  }
}
