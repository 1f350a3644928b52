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
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What a learned proxy saves on real text, where a file's labels stand in for the model's. */
@Command(name = "proxy", description = "Classify labelled files with a learned proxy.")
public final class ProxyBench implements Callable<Integer> {
  private static final String AGREED =
      "SELECT avg((ai_classify(text, ARRAY(SELECT name FROM labels)%s) = label)::int) FROM t WHERE %s";

  @Parameters(arity = "1..*", description = "CSV files with the columns text and label.")
  List<Path> files = List.of();

  @Option(names = "--agreement")
  double agreement = 0.98;

  @Option(names = "--runs", description = "Each draws new samples, on a cold answer store.")
  int runs = 10;

  @Option(names = "--together", description = "Make one table of all the files.")
  boolean together;

  @Option(names = "--extra-labels", description = "Add so many labels that no row has.")
  int extraLabels;

  @Option(names = "--later-rows", description = "Hold back so many rows, and classify them last.")
  int laterRows;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (ScratchCluster scratch = new ScratchCluster();
        FakeModelProcess model = FakeModelProcess.start();
        Sql sql = new Sql(scratch.start(2, 1).connect(0))) {
      OvernightJob.defineModel(
          sql, model.client().url(), "requests_per_second = 15000, http = '2'", 1);
      for (Path file : together ? List.of(join(scratch.dir(), sql)) : files) {
        measure(file.toAbsolutePath(), sql, model.client());
      }
    }
    return 0;
  }

  private Path join(Path dir, Sql sql) throws SQLException {
    Path all = dir.resolve("together.csv");
    String rows =
        files.stream()
            .map(
                file ->
                    "SELECT text, label FROM read_csv(%s)"
                        .formatted(Sql.literal(file.toAbsolutePath())))
            .collect(Collectors.joining(" UNION ALL "));
    sql.run("COPY (%s) TO %s (FORMAT csv, HEADER)".formatted(rows, Sql.literal(all)));
    return all;
  }

  private void measure(Path file, Sql sql, FakeModelClient gateway) throws SQLException {
    gateway.configure(Map.of("labels_csv", file.toString(), "median", "5ms", "tail_share", 0));
    load(file, sql);
    checkState(
        sql.number(AGREED.formatted("", "true")) == 1, "the model must give the file's labels");
    List<Part> parts =
        new ArrayList<>(List.of(new Part(file.getFileName().toString(), "NOT later")));
    if (laterRows > 0) {
      parts.add(new Part("the later rows", "later"));
    }
    for (int run = 0; run < runs; run++) {
      // The rows of a new table have new draws.
      load(file, sql);
      sql.run("CLEAR MODEL CACHE");
      for (Part part : parts) {
        part.classify(sql, gateway);
      }
    }
    parts.forEach(Part::print);
  }

  private void load(Path file, Sql sql) throws SQLException {
    sql.run(
        """
        DROP TABLE IF EXISTS t, labels;
        CREATE TABLE t AS SELECT *, row_number() OVER (ORDER BY random()) <= %d AS later FROM read_csv(%s);
        CREATE TABLE labels AS SELECT label AS name FROM t UNION SELECT 'x' || g FROM generate_series(1, %d) g"""
            .formatted(laterRows, Sql.literal(file), extraLabels));
  }

  /** The rows of one statement, and how its runs went. */
  private final class Part {
    private final String name;
    private final String condition;
    private final DoubleSummaryStatistics calls = new DoubleSummaryStatistics();
    private final DoubleSummaryStatistics agreements = new DoubleSummaryStatistics();
    private int broken;
    private long nanos;

    Part(String name, String condition) {
      this.name = name;
      this.condition = condition;
    }

    void classify(Sql sql, FakeModelClient gateway) throws SQLException {
      double rows = sql.number("SELECT count(*) FROM t WHERE " + condition);
      gateway.reset();
      long start = System.nanoTime();
      double share = sql.number(AGREED.formatted(", agreement => " + agreement, condition));
      nanos += System.nanoTime() - start;
      calls.accept(100 * gateway.stats().arrivals / rows);
      agreements.accept(100 * share);
      broken += share < agreement ? 1 : 0;
    }

    void print() {
      System.out.printf(
          "%s: agreement %.2f%% (least %.2f); broken in %d of %d; %.1f s a run; calls %.1f%% of rows (%.1f to %.1f)%n",
          name,
          agreements.getAverage(),
          agreements.getMin(),
          broken,
          runs,
          nanos / 1e9 / runs,
          calls.getAverage(),
          calls.getMin(),
          calls.getMax());
    }
  }
}
