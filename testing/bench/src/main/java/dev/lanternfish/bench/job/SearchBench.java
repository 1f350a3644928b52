package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.Quantiles;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What the learned order saves a search for rare rows. A file's labels stand in for the model. */
@Command(name = "search", description = "Find rows with a rare label, in learned and plain order.")
public final class SearchBench implements Callable<Integer> {
  @Parameters(arity = "1..*", description = "CSV files with the columns text and label.")
  List<Path> files = List.of();

  @Option(names = "--limit")
  int limit = 100;

  @Option(names = "--labels", description = "Search for so many labels of each file.")
  int labels = 10;

  @Option(names = "--max-share", description = "Search only for labels as rare as this.")
  double maxShare = 0.012;

  @Option(names = "--file-order", description = "Do not shuffle the rows.")
  boolean fileOrder;

  @Option(names = "--latency", description = "The model's median.")
  String latency = "5ms";

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (ScratchCluster scratch = new ScratchCluster();
        FakeModelProcess model = FakeModelProcess.start();
        Sql sql = new Sql(scratch.start(2, 1).connect(0))) {
      OvernightJob.defineModel(
          sql, model.client().url(), "requests_per_second = 15000, http = '2'", 1);
      model.client().configure(Map.of("median", latency, "tail_share", 0));
      for (Path file : files) {
        measure(file.toAbsolutePath(), scratch.dir(), sql, model.client());
      }
    }
    return 0;
  }

  private void measure(Path file, Path dir, Sql sql, FakeModelClient gateway) throws SQLException {
    sql.run(
        """
        DROP TABLE IF EXISTS t;
        CREATE TABLE t AS SELECT text, label FROM read_csv(%s) %s"""
            .formatted(Sql.literal(file), fileOrder ? "" : "ORDER BY random()"));
    var rare =
        sql.rows(
            """
            SELECT label, count(*) FROM t GROUP BY 1
            HAVING count(*) BETWEEN 1.2 * %d AND %s * (SELECT count(*) FROM t)
            ORDER BY md5(label) LIMIT %d"""
                .formatted(limit, maxShare, labels));
    checkState(!rare.isEmpty(), "%s has no label that is rare, yet has enough rows", file);

    Searches plain = new Searches("plain order", "plain", sql, gateway);
    Searches blind = new Searches("a question that tells nothing", "learned", sql, gateway);
    Searches randomPlain = new Searches("random answers, plain order", "plain", sql, gateway);
    Searches random = new Searches("random answers", "learned", sql, gateway);
    Searches repeated = new Searches("the same query again", "learned", sql, gateway);
    Searches learned = new Searches("learned order", "learned", sql, gateway);
    for (var row : rare) {
      String label = String.valueOf(row.getFirst());
      String question = "Is this about " + label.replace('_', ' ') + "?";
      letPass("SELECT text FROM t WHERE label = " + Sql.literal(label), dir, sql, gateway);
      plain.runCold(question);
      blind.runCold("?");
      learned.runCold(question);
      repeated.run(question);
      letPass("SELECT text FROM t ORDER BY random() LIMIT " + row.getLast(), dir, sql, gateway);
      randomPlain.runCold(question);
      random.runCold(question);
    }
    System.out.printf("%s, %d labels, LIMIT %d:%n", file.getFileName(), rare.size(), limit);
    List.of(plain, learned, repeated, blind, randomPlain, random).forEach(Searches::print);
    System.out.printf(
        "  with nothing to learn, %.2f times plain order's calls; otherwise a median of %.0f calls%n",
        random.median() / randomPlain.median(), learned.median());
  }

  private static void letPass(String texts, Path dir, Sql sql, FakeModelClient gateway)
      throws SQLException {
    Path answers = dir.resolve(UUID.randomUUID() + ".csv");
    sql.run("DROP TABLE IF EXISTS passing; CREATE TABLE passing AS " + texts);
    sql.run(
        "COPY (SELECT text, (text IN (TABLE passing))::text AS label FROM t) TO %s (FORMAT csv, HEADER)"
            .formatted(Sql.literal(answers)));
    gateway.configure(Map.of("labels_csv", answers.toString()));
  }

  /** The searches of one kind, and how they went. */
  private final class Searches {
    private final String name;
    private final String order;
    private final Sql sql;
    private final FakeModelClient gateway;
    private final List<Long> calls = new ArrayList<>();
    private final List<Double> seconds = new ArrayList<>();

    Searches(String name, String order, Sql sql, FakeModelClient gateway) {
      this.name = name;
      this.order = order;
      this.sql = sql;
      this.gateway = gateway;
    }

    void runCold(String question) throws SQLException {
      sql.run("CLEAR MODEL CACHE");
      run(question);
    }

    void run(String question) throws SQLException {
      sql.run("SET model_search_order = " + Sql.literal(order));
      gateway.reset();
      long start = System.nanoTime();
      var found =
          Set.copyOf(
              sql.rows(
                  "SELECT text FROM t WHERE ai_filter(text, %s) LIMIT %d"
                      .formatted(Sql.literal(question), limit)));
      seconds.add((System.nanoTime() - start) / 1e9);
      calls.add(gateway.stats().arrivals);
      checkState(
          found.size() == limit && sql.rows("TABLE passing").containsAll(found),
          "%s gave wrong rows for %s",
          name,
          question);
    }

    double median() {
      return Quantiles.median().compute(calls);
    }

    void print() {
      System.out.printf(
          "  %s: median %.0f calls (%d to %d), %.2f s%n",
          name,
          median(),
          Collections.min(calls),
          Collections.max(calls),
          Quantiles.median().compute(seconds));
    }
  }
}
