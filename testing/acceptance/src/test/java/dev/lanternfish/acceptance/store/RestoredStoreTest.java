package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.execution.HalfDoneJob;
import dev.lanternfish.acceptance.execution.NumberingGateway;
import dev.lanternfish.acceptance.execution.RandomAnswerQueries;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.engine.job.JobHistory;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a store that was restored in another place has of the answers that were paid for. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoredStoreTest {
  private static final int ROWS = 100;
  private static final int LOGINS = 5;
  private static final String STRAY = "answers/v1/0123456789abcdef/";

  private static final List<HalfDoneJob> generated = new ArrayList<>();

  @AutoClose private static final NumberingGateway numbers = new NumberingGateway();
  @TempDir private static Path folder;
  @AutoClose private static TestCluster original;
  @AutoClose private static TestCluster restored;
  @AutoClose private static Sql sql;

  @BeforeAll
  @Timeout(300)
  static void restore() throws Exception {
    original = clusterOn("original").withModels(1000);
    try (Sql before = original.connect()) {
      before.run("CREATE USER boss SUPERUSER PASSWORD 'p'; SET model_hedging = off");
      before.run("ALTER MODEL small SET (share_answers = 'all')");
      before.run("CREATE USER last PASSWORD 'p'");
      before.run(
          """
          CREATE TABLE pay AS SELECT 1 AS a, 2 AS secret; GRANT SELECT (a) ON pay TO last;
          ALTER TABLE pay ALTER a TYPE text; ALTER TABLE pay RENAME a TO id""");
      before.run("CREATE MODEL voter WITH (gateway = 'main', temperature = 1)");
      before.run("CREATE TABLE tickets AS SELECT generate_series(1, %d) AS id".formatted(ROWS));
      before.run("CREATE TABLE archive AS SELECT generate_series(1, 10000) AS id");
      before.run("CREATE TABLE common AS SELECT ai_complete('[tag:common] ' || id) FROM tickets");
      before.run(
          "CREATE MATERIALIZED VIEW digest AS SELECT ai_complete('[tag:view] ' || id) FROM tickets");
      before.run(
          """
          CREATE TABLE topics AS SELECT unnest(ARRAY['a', 'b']) AS name;
          CREATE MATERIALIZED VIEW labelled AS SELECT ai_classify('t' || id, ARRAY(TABLE topics)) AS topic FROM tickets;
          INSERT INTO topics VALUES ('c');
          REFRESH MATERIALIZED VIEW labelled KEEP ANSWERS""");
      before.run(
          "SUBMIT JOB finished AS CREATE TABLE copied AS TABLE tickets; WAIT FOR JOB finished");
      numbers.createModel(before);
      RandomAnswerQueries.createSources(before, folder);
      var queries = new RandomAnswerQueries(5, folder);
      for (int i = 0; i < 5; i++) {
        generated.add(
            HalfDoneJob.creatingTable(before, "generated" + i, queries.next(before), numbers));
      }
      before.run("SET max_model_calls = " + ROWS / 2);
      stopHalfway(
          before,
          "shuffled",
          "small",
          "(SELECT id FROM archive ORDER BY random() LIMIT %d) t".formatted(ROWS));
      stopHalfway(
          before,
          "picked",
          "small",
          "archive WHERE id IN (SELECT id FROM archive TABLESAMPLE BERNOULLI (2))");
      stopHalfway(
          before,
          "shared",
          "small",
          "(WITH w AS (TABLE archive) SELECT id FROM w WHERE random() < 0.02) t");
      stopHalfway(before, "joined", "small", "archive JOIN (VALUES (1)) v ON random() < 0.02");
      stopHalfway(
          before,
          "paired",
          "small",
          "(SELECT a.id FROM tickets t, LATERAL (SELECT id FROM archive WHERE id % 100 = t.id % 100 ORDER BY random() LIMIT 1) a) s");
      stopHalfway(before, "sampled", "small", "archive TABLESAMPLE BERNOULLI (2)");
      stopHalfway(before, "scanned", "voter", "tickets");
      stopHalfway(before, "grouped", "voter", "(SELECT id FROM tickets GROUP BY id) t");
    }
    // A worker that is stopped stores its last answers.
    ProcessHandle worker =
        original.nodes().nodes(Member.Role.WORKER).getFirst().process().orElseThrow();
    worker.destroy();
    await().atMost(Duration.ofMinutes(1)).until(() -> !worker.isAlive());
    // Their records are only in the coordinator's own files, unless it happens to save just now.
    for (int login = 0; login < LOGINS; login++) {
      DriverManager.getConnection(original.nodes().jdbcUrl(0), "last", "p").close();
    }
    original.nodes().kill();
    // As if a view had been made between the backup's reading of the catalog and of the answers.
    ObjectStore store = new DirectoryStore(folder.resolve("original"));
    String file = store.list("answers/").getFirst().key();
    store.put(STRAY + file.substring(STRAY.length()), store.get(file).orElseThrow());

    new JobHistory(new Catalog(store), store).tidy(Instant.now().plus(Duration.ofHours(2)), 0);

    Cli.succeed(
        "restore", "--from=" + folder.resolve("original"), "--store=" + folder.resolve("restored"));
    restored = clusterOn("restored");
    sql = new Sql(DriverManager.getConnection(restored.nodes().jdbcUrl(0), "boss", "p"));
  }

  private static TestCluster clusterOn(String name) {
    return TestCluster.startOn(folder.resolve(name));
  }

  private static void stopHalfway(Sql session, String job, String model, String source)
      throws SQLException {
    session.run(
        "SUBMIT JOB %1$s AS CREATE TABLE %1$s AS SELECT ai_complete('[tag:%1$s] ' || id, model => '%3$s') FROM %2$s"
            .formatted(job, source, model));
    assertThatThrownBy(() -> session.run("WAIT FOR JOB " + job))
        .hasFieldOrPropertyWithValue("SQLState", "53400");
  }

  private static long answered(String tag) {
    return original.gateway().stats().tag(tag).answered;
  }

  /** A few calls may have been under way when the job stopped. */
  private static void assertKeepsItsSamples(String job) throws SQLException {
    long paid = answered(job);
    assertThat(paid).isPositive();

    sql.run("RESET max_model_calls; RESUME JOB %1$s; WAIT FOR JOB %1$s".formatted(job));

    assertThat(sql.number("SELECT count(*) FROM " + job)).isEqualTo(ROWS);
    assertThat(answered(job) - paid).isLessThan(ROWS);
  }

  @Test
  void generatedJobsFindTheirRandomAnswers() throws SQLException {
    for (HalfDoneJob job : generated) {
      job.assertFinishesWithItsAnswers(sql);
    }
  }

  @Test
  void aJobInTheHistoryKeepsItsName() throws SQLException {
    assertThat(sql.rows("SELECT name, rows FROM system.job_history"))
        .containsExactly(List.of("finished", "100"));
    assertThat(sql.rows("WAIT FOR JOB finished"))
        .containsExactly(List.of("finished", "committed", "100"));
    assertThatThrownBy(() -> sql.run("SUBMIT JOB finished AS DELETE FROM copied"))
        .hasFieldOrPropertyWithValue("SQLState", "42710");
  }

  @Test
  void aGrantOnAColumnThatWasRetypedAndRenamedHolds() throws Exception {
    try (Sql session =
        new Sql(DriverManager.getConnection(restored.nodes().jdbcUrl(0), "last", "p"))) {
      assertThat(session.number("SELECT id FROM pay")).isOne();
      assertThatThrownBy(() -> session.run("SELECT secret FROM pay"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
    }
  }

  @Test
  void aBackupHasTheHistoryOfJobs() throws Exception {
    Path backup = folder.resolve("backup");
    Cli.succeed("backup", "--store=" + folder.resolve("restored"), "--to=" + backup);
    Cli.succeed("restore", "--from=" + backup, "--store=" + folder.resolve("third"));
    ObjectStore third = new DirectoryStore(folder.resolve("third"));
    var catalog = new Catalog(third);
    catalog.snapshot();
    assertThat(new JobHistory(catalog, third).all())
        .extracting(job -> job.entry().name())
        .containsExactly("finished");
  }

  @Test
  void aJobFindsTheSamplesOfTheRowsThatItScanned() throws SQLException {
    assertKeepsItsSamples("scanned");
  }

  @Test
  void aJobFindsTheSamplesOfTheRowsThatItStaged() throws SQLException {
    assertKeepsItsSamples("grouped");
  }

  /** It comes last, since it clears the answers that the jobs must find. */
  @Test
  @Order(Integer.MAX_VALUE)
  void itHasTheAnswersOfItsModelsAndViewsAndNoOthers() throws SQLException {
    sql.run("SELECT ai_complete('[tag:common] ' || id) FROM tickets");
    // Only the view's own answers outlast this.
    sql.run("CLEAR MODEL CACHE");
    sql.run("REFRESH MATERIALIZED VIEW digest");

    assertThat(List.of(answered("common"), answered("view"))).containsOnly((long) ROWS);
    assertThat(Files.exists(folder.resolve("restored").resolve(STRAY))).isFalse();
  }

  @Test
  void theAuditHasTheLastRecordsOfAKilledCoordinator() throws SQLException {
    assertThat(sql.number("SELECT count(*) FROM system.audit WHERE user_name = 'last'"))
        .isEqualTo(LOGINS);
  }

  @Test
  void aJobShufflesItsRowsAsBefore() throws SQLException {
    assertResumedJobFindsItsAnswers("shuffled");
  }

  @Test
  void aJobSamplesItsRowsAsBefore() throws SQLException {
    assertResumedJobFindsItsAnswers("sampled");
  }

  @Test
  void aJobSamplesTheRowsOfAWithQueryAsBefore() throws SQLException {
    assertResumedJobFindsItsAnswers("shared");
  }

  @Test
  void aJobSamplesThePairsOfAJoinAsBefore() throws SQLException {
    assertResumedJobFindsItsAnswers("joined");
  }

  @Test
  @KnownBug(value = "Z3503", failure = "to be less than: 25L")
  void aJobSamplesThePartnersOfEachRowAsBefore() throws SQLException {
    assertResumedJobFindsItsAnswers("paired");
  }

  @Test
  void aJobSamplesTheRowsOfASubqueryAsBefore() throws SQLException {
    assertResumedJobFindsItsAnswers("picked");
  }

  @Test
  void aJobsDrawsAreStillIndependent() throws SQLException {
    sql.run(
        """
        SUBMIT JOB drawn AS CREATE TABLE drawn AS
        SELECT random() AS a, random() AS b, CASE WHEN id < 0 THEN ai_summarize(id::text) END AS never
        FROM (SELECT id FROM archive ORDER BY random() LIMIT 1000) t, generate_series(1, 10) WHERE random() < 0.5
        """);
    sql.run("WAIT FOR JOB drawn");

    assertThat(sql.number("SELECT count(*) FROM drawn")).isBetween(4_600.0, 5_400.0);
    assertThat(sql.number("SELECT count(*) - count(DISTINCT a) FROM drawn")).isZero();
    assertThat(sql.number("SELECT avg(a * b) FROM drawn")).isBetween(0.22, 0.28);
  }

  @Test
  void readersOfASeededWithQueryAgreeAndThenDrawApart() throws SQLException {
    sql.run(
        """
        SUBMIT JOB halves AS CREATE TABLE halves AS
        WITH w AS (SELECT id, random() AS r FROM archive WHERE random() < 0.5)
        SELECT a.r = b.r AS same, CASE WHEN a.id < 0 THEN ai_summarize(a.id::text) END AS never
        FROM (SELECT * FROM w WHERE random() < 0.5) a JOIN w b ON a.id = b.id AND random() < 0.5
        WHERE a.id IN (SELECT id FROM w WHERE random() < 0.5)
        """);
    sql.run("WAIT FOR JOB halves");

    assertThat(sql.number("SELECT count(*) FROM halves")).isBetween(425.0, 825.0);
    assertThat(sql.number("SELECT count(*) FROM halves WHERE NOT same")).isZero();
  }

  /** Another draw shares about one row with the first. */
  private static void assertResumedJobFindsItsAnswers(String job) throws SQLException {
    long bought = answered(job);
    sql.run("SET max_model_calls = 1000; RESUME JOB %1$s; WAIT FOR JOB %1$s".formatted(job));

    assertThat(answered(job) - (long) sql.number("SELECT count(*) FROM " + job))
        .isLessThan(bought / 2);
  }

  @Test
  void aViewKeepsItsAnswersToAnEarlierQuestion() throws Exception {
    sql.run("REFRESH MATERIALIZED VIEW labelled");
    assertThat(sql.number("SELECT count(*) FROM labelled WHERE topic <> 'c'")).isEqualTo(ROWS);
  }
}
