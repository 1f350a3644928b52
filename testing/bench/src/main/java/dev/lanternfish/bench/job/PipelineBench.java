package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The statements around a nightly job, each timed through JDBC and then checked. */
@Command(name = "pipeline", description = "Time a view's refresh, and the statements around it.")
public final class PipelineBench implements Callable<Integer> {

  private static final String TICKETS =
      "SELECT id, id %% 1000 AS account, 'ticket ' || %s AS body FROM generate_series(%d::bigint, %d) AS id";

  @Option(names = "--rows", description = "Tickets in the table.")
  long rows = 40_000_000;

  @Option(names = "--texts", description = "How many of their texts are distinct.")
  int texts = 20_000;

  @Option(names = "--only-refresh")
  boolean onlyRefresh;

  @Option(names = "--workers")
  int workers = 4;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (var scratch = new ScratchCluster();
        var gateway = startGateway();
        var sql = new Sql(scratch.start(workers, 1).connect(0))) {
      defineModel(sql, gateway);
      sql.run(
          "CREATE TABLE accounts AS SELECT id, 'plan ' || id % 3 AS plan FROM generate_series(0, 999) AS id");
      sql.run("CREATE TABLE tickets AS " + TICKETS.formatted("id % " + texts, 1, rows));
      sql.run("SET model_hedging = 'off'");
      var steps = new Steps(sql, gateway.client());
      refresh(steps);
      if (!onlyRefresh) {
        prompts(steps);
        changes(steps);
        files(steps, scratch.dir());
      }
    }
    return 0;
  }

  static FakeModelProcess startGateway() throws IOException, InterruptedException {
    return FakeModelProcess.start("--tail-share", "0", "--quota", "15000");
  }

  static void defineModel(Sql sql, FakeModelProcess gateway) throws SQLException {
    OvernightJob.defineModel(
        sql, gateway.client().url(), "requests_per_second = 15000, http = '2'", 1);
  }

  private void refresh(Steps steps) throws SQLException {
    long added = rows / 1000;
    int newTexts = texts / 1000;

    steps.sql.run("CREATE FUNCTION gist(t text) RETURNS text RETURN ai_summarize(t)");
    double first =
        steps.time(
            "create view",
            "CREATE MATERIALIZED VIEW digest AS SELECT t.id, a.plan, gist(body) FROM tickets t JOIN accounts a ON a.id = t.account");
    add(steps, added, "id % " + texts);
    double second = steps.time("refresh, 0.1% more", "REFRESH MATERIALIZED VIEW digest");
    checkState(steps.gateway.stats().arrivals == 0, "the refresh paid for old texts");
    add(steps, added, "'new ' || id % " + newTexts);
    steps.time("refresh, with new texts", "REFRESH MATERIALIZED VIEW digest");
    checkState(steps.gateway.stats().arrivals == newTexts, "the refresh paid for old texts");
    steps.check("SELECT count(gist) FROM digest", rows);
    steps.check(
        "SELECT count(*) FROM digest WHERE id = 7 AND gist = '%s'"
            .formatted(Answers.to("ticket 7").text()),
        1);
    System.out.printf("the refresh took %.2f%% of the first run%n", 100 * second / first);
    steps.time("refresh, no change", "REFRESH MATERIALIZED VIEW digest");
    steps.timeCount(
        "provenance",
        "SELECT count(DISTINCT query_id) FROM system.provenance WHERE rows = "
            + rows
            + " AND prompt LIKE 'ai_summarize%'",
        2);
    steps.timeCount("history", "SELECT count(*) FROM system.query_history", 4);
  }

  private void add(Steps steps, long count, String text) throws SQLException {
    steps.sql.run("INSERT INTO tickets " + TICKETS.formatted(text, rows + 1, rows + count));
    rows += count;
  }

  private void prompts(Steps steps) throws SQLException {
    String sample =
        "tickets TABLESAMPLE BERNOULLI (%s) REPEATABLE (1)".formatted(100.0 * 1000 / rows);
    long size = (long) steps.sql.number("SELECT count(*) FROM " + sample);
    steps.timeCount("sample of 1,000", "SELECT count(*) FROM " + sample, size);
    steps.timeCount("function on it", "SELECT count(gist(body)) FROM " + sample, size);
    steps.sql.run("SET model_cache = 'only'");
    steps.timeCount("stored only", "SELECT count(gist(body)) FROM " + sample, size);
    steps.sql.run("RESET model_cache");
  }

  private void changes(Steps steps) throws SQLException {
    String before = steps.sql.rows("SELECT clock_timestamp()").getFirst().getFirst();
    long deleted = (long) steps.sql.number("SELECT count(*) FROM tickets WHERE account = 7");
    steps.time("DELETE 0.1% RETURNING", "DELETE FROM tickets WHERE account = 7 RETURNING id");
    steps.time(
        "undo it AS OF",
        "INSERT INTO tickets SELECT * FROM tickets FOR SYSTEM_TIME AS OF '%s' WHERE account = 7"
            .formatted(before));
    steps.check("SELECT count(*) FROM tickets WHERE account = 7", deleted);
    steps.time("VACUUM RETAIN", "VACUUM tickets RETAIN '0 hours'");
    steps.time("CREATE LIKE", "CREATE TABLE mirror (LIKE tickets)");
    steps.sql.run(
        "INSERT INTO mirror SELECT id + %d, account, body FROM tickets".formatted(rows / 1000));
    steps.time(
        "MERGE BY SOURCE",
        """
        MERGE INTO mirror m USING tickets t ON m.id = t.id
        WHEN NOT MATCHED THEN INSERT VALUES (t.id, t.account, t.body) WHEN NOT MATCHED BY SOURCE THEN DELETE""");
    steps.check("SELECT count(*) FROM mirror WHERE id <= " + rows, rows);
    steps.check("SELECT count(*) FROM mirror", rows);
    long depth = rows / 1000;
    steps.sql.run(
        "CREATE TABLE replies AS SELECT id, id - 1 AS parent FROM tickets WHERE id <= " + depth);
    steps.timeCount(
        "recursion, rows / 1,000 deep",
        "WITH RECURSIVE thread (id) AS (SELECT 0::bigint UNION ALL SELECT r.id FROM replies r JOIN thread t ON r.parent = t.id) SELECT max(id) FROM thread",
        depth);
  }

  private void files(Steps steps, Path dir) throws SQLException {
    String parquet = Sql.literal(dir.resolve("out.parquet"));
    steps.time("COPY TO Parquet", "COPY tickets TO " + parquet);
    steps.check("SELECT count(*) FROM read_parquet(%s)".formatted(parquet), rows);
    String csv = Sql.literal(dir.resolve("out.csv"));
    long lines = rows / 10;
    steps.sql.run(
        "COPY (SELECT id, CASE WHEN id %% 100 = 0 THEN 'bad' ELSE account::text END, body FROM tickets WHERE id <= %d) TO %s (FORMAT csv)"
            .formatted(lines, csv));
    steps.sql.run("TRUNCATE mirror");
    steps.time(
        "COPY a tenth, 1% rejected",
        "COPY mirror FROM %s (FORMAT csv, ON_ERROR ignore)".formatted(csv));
    steps.check("SELECT count(*) FROM mirror", lines - lines / 100);
  }

  private record Steps(Sql sql, FakeModelClient gateway) {
    /** Returns the seconds. */
    double time(String name, String statement) throws SQLException {
      gateway.reset();
      long start = System.nanoTime();
      sql.run(statement);
      return report(name, start);
    }

    void timeCount(String name, String query, long expected) throws SQLException {
      gateway.reset();
      long start = System.nanoTime();
      check(query, expected);
      report(name, start);
    }

    void check(String query, long expected) throws SQLException {
      long actual = (long) sql.number(query);
      checkState(actual == expected, "%s gave %s, not %s", query, actual, expected);
    }

    private double report(String name, long start) {
      double seconds = (System.nanoTime() - start) / 1e9;
      System.out.printf("%s: %.3f s, %,d calls%n", name, seconds, gateway.stats().arrivals);
      return seconds;
    }
  }
}
