package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Everyday queries whose time depends on how the call operator asks. */
@Command(
    name = "shapes",
    description = "Time model predicates under LIMIT, ai_agg, and two models.")
public final class ShapesBench implements Callable<Integer> {
  private static final int ROWS = 96_000;
  private static final int GROUP_ROWS = 40_000;

  /** The slack of 80 workers. */
  private static final int SLACK = 80 * 16;

  @Mixin RigOptions options = small();

  @Option(names = "--runs", description = "Of each LIMIT query, on texts that are new each time.")
  int runs = 7;

  private static RigOptions small() {
    RigOptions small = new RigOptions();
    small.rows = ROWS;
    small.repeats = 0;
    small.workers = 2;
    return small;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (Rig rig = new Rig(options);
        Sql sql = rig.connect()) {
      sql.run("SET model_sub_batch = " + SLACK / options.workers);
      find(rig, sql, 20, "", 10);
      find(rig, sql, 20, "ORDER BY id", 100);
      find(rig, sql, 1, "", 100);
      find(rig, sql, 1, "ORDER BY id DESC", 20);
      sql.run("RESET model_sub_batch");
      if (options.connect == null) {
        twoModels(rig, sql);
        aggregate(rig, sql);
      }
    }
    return 0;
  }

  private void find(Rig rig, Sql sql, int percent, String order, int limit) throws SQLException {
    rig.gateway.configure(Map.of("true_percent", percent));
    List<Double> seconds = new ArrayList<>();
    List<Double> ratios = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      String salt = percent + order + run;
      rig.gateway.reset();
      long start = System.nanoTime();
      List<Long> ids =
          sql
              .rows(
                  "SELECT id FROM tickets WHERE ai_filter(body || id || '%s', 'Late?') %s LIMIT %d"
                      .formatted(salt, order, limit))
              .stream()
              .map(row -> Long.valueOf(row.getFirst()))
              .toList();
      seconds.add((System.nanoTime() - start) / 1e9);
      long last = options.rows - 1;
      LongPredicate passes =
          id -> Answers.to(rig.job.tickets().get(id).body() + id + salt).yes(percent);
      checkState(
          order.isEmpty()
              ? ids.stream().distinct().filter(passes::test).count() == limit
              : ids.equals(
                  LongStream.rangeClosed(0, last)
                      .map(i -> order.endsWith("DESC") ? last - i : i)
                      .filter(passes)
                      .limit(limit)
                      .boxed()
                      .toList()),
          "wrong rows");
      // Any rows may come without an order, so there the need is what the pass rate says.
      double needed =
          order.isEmpty()
              ? 100.0 * limit / percent
              : 1 + (order.endsWith("DESC") ? last - ids.getLast() : ids.getLast());
      ratios.add(rig.gateway.stats().arrivals / needed);
    }
    System.out.printf(
        "%d%% pass, %s LIMIT %d: seconds %s; calls over needed %s%n",
        percent, order, limit, spread(seconds), spread(ratios));
  }

  private static String spread(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return "%.2f (%.2f to %.2f)"
        .formatted(sorted.get(sorted.size() / 2), sorted.getFirst(), sorted.getLast());
  }

  /** A tenth of the rows, all together, go to a gateway with a tenth of the two quotas. */
  private void twoModels(Rig rig, Sql sql) throws IOException, InterruptedException, SQLException {
    try (FakeModelProcess process = FakeModelProcess.start()) {
      FakeModelClient slow = process.client();
      slow.configure(Map.of("quota", 300));
      sql.run(
          """
          ALTER GATEWAY main SET (requests_per_second = 2700);
          CREATE GATEWAY slow WITH (url = '%s', requests_per_second = 300, http = '2');
          CREATE MODEL large WITH (gateway = 'slow', name = 'quill-large', share_answers = 'all')"""
              .formatted(slow.url()));
      long start = System.nanoTime();
      sql.run(
          "CREATE TABLE two AS SELECT id, CASE WHEN id < %d THEN ai_summarize(body, model => 'large') ELSE ai_summarize(body) END AS result FROM tickets"
              .formatted(options.rows / 10));
      System.out.printf(
          "two models: %.1f s; the limit is %.1f s; %d refused%n",
          (System.nanoTime() - start) / 1e9, options.rows / 3000.0, slow.stats().refused429);
      var rows = sql.rows("SELECT id, result FROM two ORDER BY id");
      checkState(rows.size() == options.rows, "rows are missing");
      for (int id = 0; id < rows.size(); id++) {
        String expected = Answers.to(rig.job.tickets().get(id).body()).text();
        checkState(expected.equals(rows.get(id).getLast()), "ticket %s has a wrong answer", id);
      }
      sql.run("ALTER GATEWAY main SET (requests_per_second = %d)".formatted(options.quota));
    }
  }

  private static void aggregate(Rig rig, Sql sql) throws SQLException {
    rig.gateway.configure(Map.of("median", "3s"));
    rig.gateway.reset();
    long start = System.nanoTime();
    var result = sql.rows("SELECT ai_agg(body, 'Themes?') FROM tickets WHERE id < " + GROUP_ROWS);
    checkState(result.getFirst().getFirst() != null, "the group has no answer");
    System.out.printf(
        "ai_agg of %,d tickets at 3 s: %.1f s, %,d requests%n",
        GROUP_ROWS, (System.nanoTime() - start) / 1e9, rig.gateway.stats().arrivals);
  }
}
