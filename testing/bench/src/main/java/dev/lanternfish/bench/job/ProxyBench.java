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
  @Parameters(arity = "1..*", description = "CSV files with the columns text and label.")
  List<Path> files = List.of();

  @Option(names = "--agreement")
  double agreement = 0.98;

  @Option(names = "--runs", description = "Each draws new samples, on a cold answer store.")
  int runs = 10;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (ScratchCluster scratch = new ScratchCluster();
        FakeModelProcess model = FakeModelProcess.start();
        Sql sql = new Sql(scratch.start(2, 1).connect(0))) {
      OvernightJob.defineModel(
          sql, model.client().url(), "requests_per_second = 15000, http = '2'", 1);
      for (Path file : files) {
        measure(file.toAbsolutePath(), sql, model.client());
      }
    }
    return 0;
  }

  private void measure(Path file, Sql sql, FakeModelClient gateway) throws SQLException {
    gateway.configure(Map.of("labels_csv", file.toString(), "median", "5ms", "tail_share", 0));
    sql.run(
        "DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT * FROM read_csv(%s)"
            .formatted(Sql.literal(file)));
    String labels =
        sql.rows("SELECT DISTINCT label FROM t ORDER BY 1").stream()
            .map(row -> Sql.literal(String.valueOf(row.getFirst())))
            .collect(Collectors.joining(", "));
    String agreed = "SELECT avg((ai_classify(text, ARRAY[%s]%s) = label)::int) FROM t";
    checkState(
        sql.number(agreed.formatted(labels, "")) == 1, "the model must give the file's labels");
    double rows = sql.number("SELECT count(*) FROM t");
    DoubleSummaryStatistics calls = new DoubleSummaryStatistics();
    DoubleSummaryStatistics agreements = new DoubleSummaryStatistics();
    int broken = 0;
    long start = System.nanoTime();
    for (int run = 0; run < runs; run++) {
      sql.run("CLEAR MODEL CACHE");
      gateway.reset();
      double share = sql.number(agreed.formatted(labels, ", agreement => " + agreement));
      calls.accept(100 * gateway.stats().arrivals / rows);
      agreements.accept(100 * share);
      broken += share < agreement ? 1 : 0;
    }
    System.out.printf(
        "%s: calls %.1f%% of rows (%.1f to %.1f); agreement %.2f%% (least %.2f); broken in %d of %d; %.1f s a run%n",
        file.getFileName(),
        calls.getAverage(),
        calls.getMin(),
        calls.getMax(),
        agreements.getAverage(),
        agreements.getMin(),
        broken,
        runs,
        (System.nanoTime() - start) / 1e9 / runs);
  }
}
