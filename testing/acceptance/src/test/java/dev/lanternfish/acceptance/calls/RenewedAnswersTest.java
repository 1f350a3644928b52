package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.quota.ScriptedGateway;
import dev.lanternfish.acceptance.quota.ScriptedGateway.Reply;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When stored answers are bought again or erased, and whose they are. */
@Timeout(120)
class RenewedAnswersTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int ROWS = 20;
  private static final String ASK = "SELECT id, ai_summarize(body, model => 'm') AS a FROM notes";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(1000);
  @AutoClose private final Sql sql = cluster.connect();

  RenewedAnswersTest() throws Exception {}

  @BeforeEach
  void startAfresh() throws Exception {
    cluster.gateway().configure(Map.of("stalled", false));
    sql.run("SET model_hedging = off; DROP TABLE IF EXISTS notes CASCADE; DROP MODEL IF EXISTS m");
    // Another model's answers may still be on their way to the store, where filesOf would find
    // them.
    sql.run("CLEAR MODEL CACHE");
    sql.run(
        "CREATE MODEL m WITH (gateway = 'main', name = 'quill-small'); GRANT USAGE ON MODEL m TO PUBLIC");
    sql.run(
        "CREATE TABLE notes AS SELECT id, 'note ' || id AS body FROM generate_series(1, %d) id"
            .formatted(ROWS));
    sql.run("GRANT SELECT ON notes TO PUBLIC");
  }

  private static long callsOf(Sql session, String statement) throws SQLException {
    cluster.gateway().reset();
    session.run(statement);
    return cluster.gateway().stats().arrivals;
  }

  /** The store's own listing leaves out uploads that are under way, which are then renamed. */
  private static List<Path> answerFiles() {
    Path root = cluster.dir().resolve("store");
    try (ObjectStore store = new DirectoryStore(root)) {
      return store.list("answers/").stream().map(file -> root.resolve(file.key())).toList();
    }
  }

  /** The files that a statement's answers first reach. */
  private List<Path> filesOf(Sql session, String statement) throws Exception {
    List<Path> before = answerFiles().stream().map(Path::getParent).toList();
    session.run(statement);
    return await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(
            () ->
                answerFiles().stream()
                    .filter(
                        file ->
                            !before.contains(file.getParent())
                                && file.getFileName().toString().matches("\\d+-.*"))
                    .toList(),
            files -> !files.isEmpty());
  }

  private Sql connectAs(String user) throws Exception {
    return new Sql(
        DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "a long password"));
  }

  @Test
  void aRefreshWithTheCacheOffAsksAboutEveryRow() throws Exception {
    sql.run("CREATE MATERIALIZED VIEW renewed AS " + ASK);
    sql.run("SET model_cache = 'off'");
    assertThat(callsOf(sql, "REFRESH MATERIALIZED VIEW renewed")).isEqualTo(ROWS);
  }

  @Test
  void aRunningJobKeepsTheAnswersThatAnotherSessionReplaces() throws Exception {
    assertJobKeepsItsAnswers("running", false);
  }

  @Test
  void aJobWhoseRunEndsMeanwhileKeepsTheAnswersThatAnotherSessionReplaces() throws Exception {
    assertJobKeepsItsAnswers("resumed", true);
  }

  @Test
  void aJobThatFailedOnAnAnswerResumesWithItsReplacement() throws Exception {
    var reply = new AtomicReference<>("about four");
    try (var fickle = new ScriptedGateway(_ -> Reply.answer(reply.get(), 1))) {
      sql.run("CREATE GATEWAY wordy WITH (url = '%s')".formatted(fickle.url()));
      sql.run("CREATE MODEL wordy WITH (gateway = 'wordy')");
      String answers = "SELECT ai_complete(body, model => 'wordy')::int FROM notes";
      sql.run("SUBMIT JOB wordy AS CREATE TABLE wordy AS " + answers);
      try (Sql other = cluster.connect()) {
        assertThatThrownBy(() -> sql.run("WAIT FOR JOB wordy"))
            .hasMessageContaining("invalid input");
        reply.set("4");
        other.run("SET model_cache = 'off'");
        other.run(answers);

        sql.run("RESUME JOB wordy");
        sql.run("WAIT FOR JOB wordy");

        assertThat(sql.number("SELECT count(*) FROM wordy")).isEqualTo(ROWS);
      } finally {
        sql.run("DROP JOB wordy");
      }
    }
  }

  @Test
  void aJobThatFailedOnAnAnswerKeepsTheRandomRowsThatItPaidFor() throws Exception {
    try (var wordy =
        new ScriptedGateway(
            request ->
                Reply.answer(
                    request.body().toString().contains("terse") ? "4" : "about four", 1))) {
      sql.run("CREATE GATEWAY drawn WITH (url = '%s')".formatted(wordy.url()));
      sql.run("CREATE MODEL drawn WITH (gateway = 'drawn')");
      sql.run(
          """
          SUBMIT JOB drawn AS CREATE TABLE drawn AS
          SELECT ai_complete(label, model => 'drawn')::int
          FROM (SELECT ai_summarize(body || random(), model => 'm') AS label FROM notes GROUP BY 1) labels""");
      assertThatThrownBy(() -> sql.run("WAIT FOR JOB drawn")).hasMessageContaining("invalid input");
      sql.run("ALTER MODEL drawn SET (name = 'terse')");
      cluster.gateway().reset();

      sql.run("RESUME JOB drawn");
      sql.run("WAIT FOR JOB drawn");

      assertThat(cluster.gateway().stats().arrivals).isZero();
    }
  }

  /** The job asks each text twice. Its answers are replaced while a stage between those stalls. */
  private void assertJobKeepsItsAnswers(String name, boolean interrupted) throws Exception {
    var replies = new AtomicInteger();
    try (var fickle = new ScriptedGateway(_ -> Reply.answer("" + replies.incrementAndGet(), 1));
        Sql other = cluster.connect()) {
      sql.run("CREATE GATEWAY %s WITH (url = '%s')".formatted(name, fickle.url()));
      sql.run("CREATE MODEL %1$s WITH (gateway = '%1$s')".formatted(name));
      cluster.gateway().reset();
      cluster.gateway().configure(Map.of("stalled", true));
      sql.run(
          """
          SUBMIT JOB %1$s AS CREATE TABLE %1$s AS
          WITH asked AS (SELECT body, ai_complete(body, model => '%1$s') AS early FROM notes),
            ranked AS (SELECT *, rank() OVER (ORDER BY early) AS place FROM asked),
            held AS (SELECT *, ai_complete('' || place, model => 'm') AS pause FROM ranked)
          SELECT early, ai_complete(CASE WHEN pause IS NOT NULL THEN body END, model => '%1$s') AS late
          FROM held"""
              .formatted(name));
      await().atMost(PATIENCE).until(() -> cluster.gateway().stats().inFlight == ROWS);

      if (interrupted) {
        sql.run("CANCEL JOB " + name);
        await().atMost(PATIENCE).until(() -> cluster.gateway().stats().inFlight == 0);
      }
      other.run("SET model_cache = 'off'");
      other.run("SELECT ai_complete(body, model => '%s') FROM notes".formatted(name));
      cluster.gateway().configure(Map.of("stalled", false));
      if (interrupted) {
        sql.run("RESUME JOB " + name);
      }
      sql.run("WAIT FOR JOB " + name);

      assertThat(sql.number("SELECT count(*) FROM %s WHERE early = late".formatted(name)))
          .isEqualTo(ROWS);
    }
  }

  @Test
  void aViewThatIsMadeAgainAfterAClearTakesNoOldAnswer() throws Exception {
    String again = "DROP MATERIALIZED VIEW remade; %s CREATE MATERIALIZED VIEW remade AS " + ASK;
    sql.run("CREATE MATERIALIZED VIEW remade AS " + ASK);
    assertThat(callsOf(sql, again.formatted(""))).isZero();
    assertThat(callsOf(sql, again.formatted("CLEAR MODEL CACHE;"))).isEqualTo(ROWS);
  }

  @Test
  void aClearStopsTheStatementsWhoseAnswersItErasesButNoRefresh() throws Exception {
    cluster.gateway().reset();
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run("SUBMIT JOB cleared AS CREATE TABLE cleared AS " + ASK);
    await().atMost(PATIENCE).until(() -> cluster.gateway().stats().inFlight == ROWS);
    sql.run(
        "SUBMIT JOB spared AS CREATE MATERIALIZED VIEW spared AS "
            + ASK.replace("(body", "(body || '!'"));
    await().atMost(PATIENCE).until(() -> cluster.gateway().stats().inFlight == 2 * ROWS);

    sql.run("CLEAR MODEL CACHE FOR MODEL m");
    cluster.gateway().configure(Map.of("stalled", false));

    assertThatThrownBy(() -> sql.run("WAIT FOR JOB cleared")).hasMessageContaining("were cleared");
    sql.run("WAIT FOR JOB spared");
    sql.run("RESUME JOB cleared");
    sql.run("WAIT FOR JOB cleared");
    assertThat(sql.number("SELECT count(a) FROM cleared")).isEqualTo(ROWS);
  }

  @Test
  void aModelThatIsMadeAnewInOneCommitIsNotSaidToBeCleared() throws Exception {
    cluster.gateway().reset();
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run("SUBMIT JOB replaced AS CREATE TABLE replaced AS " + ASK);
    await().atMost(PATIENCE).until(() -> cluster.gateway().stats().inFlight == ROWS);

    sql.run("BEGIN; DROP MODEL m; CREATE MODEL m WITH (gateway = 'main'); COMMIT");

    assertThatThrownBy(() -> sql.run("WAIT FOR JOB replaced"))
        .hasMessageContaining("was dropped and created again");
  }

  /** Until it is closed, a folder is in the way of the marker with which the erasure begins. */
  private static AutoCloseable blockErasure(Path answers) throws Exception {
    Path marker = cluster.dir().resolve("store/retired-answers").resolve(answers.getFileName());
    Files.createFile(Files.createDirectories(marker).resolve("obstacle"));
    return () -> Files.move(marker, cluster.dir().resolve(answers.getFileName()));
  }

  @Test
  void aDroppedModelsErasureIsListedUntilItIsDoneThoughEveryNodeIsKilled() throws Exception {
    String pending = "SELECT folder FROM system.erasures";
    List<Path> files = filesOf(sql, ASK);
    Path folder = files.getFirst().getParent();
    try (var _ = blockErasure(folder)) {
      sql.run("DROP MODEL m");
      assertThat(sql.rows(pending)).contains(List.of(folder.getFileName().toString()));
      assertThat(files).allMatch(Files::exists);
      cluster.nodes().kill();
    }

    cluster.nodes().up();

    try (Sql later = cluster.connect()) {
      await().atMost(PATIENCE).until(() -> later.rows(pending).isEmpty());
    }
    assertThat(answerFiles()).noneMatch(file -> file.startsWith(folder));
  }

  @Test
  void anErasureThatWasInterruptedIsFinishedByTheNext() throws Exception {
    List<Path> files = filesOf(sql, ASK);
    try (var _ = blockErasure(files.getFirst().getParent())) {
      sql.run("CLEAR MODEL CACHE FOR MODEL m");
      assertThat(files).allMatch(Files::exists);
    }

    sql.run("CLEAR MODEL CACHE FOR MODEL m");

    assertThat(files).noneMatch(Files::exists);
  }

  @Test
  void aClearErasesTheAnswersThatItsCommitRetires() throws Exception {
    try (Sql slow = cluster.connect()) {
      slow.run("BEGIN; CLEAR MODEL CACHE FOR MODEL m");
      sql.run("CLEAR MODEL CACHE FOR MODEL m");
      List<Path> files = filesOf(sql, ASK);

      slow.run("COMMIT");

      assertThat(files).noneMatch(Files::exists);
    }
  }

  @Test
  void answersOfAGenerationThatNeverCommittedCanBeErased() throws Exception {
    sql.run("BEGIN; CLEAR MODEL CACHE FOR MODEL m");
    List<Path> files = filesOf(sql, ASK);
    sql.run("ROLLBACK");

    sql.run("CLEAR MODEL CACHE");

    assertThat(files).noneMatch(Files::exists);
  }

  @Test
  void aTransactionCannotCommitTheGenerationThatAClearHasErased() throws Exception {
    try (Sql slow = cluster.connect()) {
      slow.run("BEGIN; CLEAR MODEL CACHE FOR MODEL m; SAVEPOINT before");
      List<Path> files = filesOf(slow, ASK);
      slow.run("ROLLBACK TO before");
      sql.run("CLEAR MODEL CACHE FOR MODEL m");

      assertThat(files).noneMatch(Files::exists);
      assertThatThrownBy(() -> slow.run("COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
    }
  }

  @Test
  void aGenerationThatCommitsKeepsWhatItsTransactionBought() throws Exception {
    sql.run("BEGIN; CLEAR MODEL CACHE");
    // Were these still on their way, they could be taken for the next generation's.
    List<Path> replaced = filesOf(sql, ASK);
    sql.run("CLEAR MODEL CACHE");
    List<Path> files = filesOf(sql, ASK);
    sql.run("COMMIT");

    sql.run("CLEAR MODEL CACHE FOR MODEL small");

    assertThat(replaced).noneMatch(Files::exists);
    assertThat(files).anyMatch(Files::exists);
    assertThat(callsOf(sql, ASK)).isZero();
  }

  @Test
  void itDoesSoWhileTheEarlierGenerationsAnswersAreStillOnTheirWay() throws Exception {
    sql.run("BEGIN; CLEAR MODEL CACHE; %1$s; CLEAR MODEL CACHE; %1$s; COMMIT".formatted(ASK));

    sql.run("CLEAR MODEL CACHE FOR MODEL small");

    assertThat(callsOf(sql, ASK)).isZero();
  }

  @Test
  void aLaterUserOfTheSameNameGetsNoneOfTheEarlierOnesAnswers() throws Exception {
    sql.run("ALTER MODEL m SET (share_answers = 'user')");
    for (int life = 0; life < 2; life++) {
      sql.run("DROP USER IF EXISTS ana; CREATE USER ana PASSWORD 'a long password'");
      try (Sql ana = connectAs("ana")) {
        ana.run("SET model_hedging = off");
        assertThat(ana.rows("TABLE system.usage")).as("the usage of user %d", life).isEmpty();
        assertThat(callsOf(ana, ASK)).as("the calls of user %d", life).isGreaterThanOrEqualTo(ROWS);
        assertThat(callsOf(ana, ASK)).isZero();
        assertThat(ana.number("SELECT sum(calls) FROM system.usage")).isEqualTo(ROWS);
      }
    }
    assertThat(sql.number("SELECT sum(calls) FROM system.usage WHERE user_name = 'ana'"))
        .isEqualTo(2 * ROWS);
  }

  @Test
  @KnownBug(
      value = "Z6405",
      failure = "guesses that were confirmed.* but was: \\[\\[\"note 20\"\\]\\]")
  void aViewsNewOwnerConfirmsNoGuessAtTextsThatAreClosedToThem() throws Exception {
    sql.run(
        """
        ALTER MODEL m SET (share_answers = 'user'); REVOKE SELECT ON notes FROM PUBLIC;
        CREATE USER heir PASSWORD 'a long password'""");
    try (Sql heir = connectAs("heir")) {
      sql.run(
          "CREATE MATERIALIZED VIEW inherited AS SELECT count(a)::text AS guess, '' AS a FROM (%s) s"
              .formatted(ASK));
      sql.run("ALTER MATERIALIZED VIEW inherited OWNER TO heir");
      heir.run("SET model_cache = 'only'");
      try {
        heir.run(
            """
            CREATE OR REPLACE MATERIALIZED VIEW inherited AS
            SELECT guess, ai_summarize(guess, model => 'm') AS a FROM unnest(ARRAY['note 20', 'note 21']) guess""");
      } catch (SQLException refusal) {
        assertThat(refusal.getSQLState()).isEqualTo("42501");
      }

      assertThat(heir.rows("SELECT guess FROM inherited WHERE a <> ''"))
          .as("guesses that were confirmed")
          .isEmpty();
    } finally {
      sql.run("DROP MATERIALIZED VIEW IF EXISTS inherited; DROP USER heir");
    }
  }

  @Test
  void aViewThatWasHandedOverIsMadeAgainOnlyFromItsMakersOwnAnswers() throws Exception {
    String again =
        "DROP MATERIALIZED VIEW IF EXISTS handed; CREATE MATERIALIZED VIEW handed AS " + ASK;
    sql.run(
        """
        ALTER MODEL m SET (share_answers = 'user');
        CREATE USER cy PASSWORD 'a long password'; CREATE USER di PASSWORD 'a long password';
        GRANT CREATE ON SCHEMA public TO cy, di""");
    sql.run(again + "; ALTER MATERIALIZED VIEW handed OWNER TO cy");
    sql.run("INSERT INTO notes VALUES (99, 'late')");
    try (Sql cy = connectAs("cy");
        Sql di = connectAs("di")) {
      cy.run("REFRESH MATERIALIZED VIEW handed");

      assertThat(callsOf(cy, "SET model_hedging = off; " + again)).isEqualTo(ROWS + 1);
      assertThat(callsOf(cy, again)).isZero();

      cy.run("DROP MATERIALIZED VIEW handed");
      assertThat(callsOf(di, "SET model_hedging = off; " + again)).isEqualTo(ROWS + 1);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          unchanged; 'P: ' || body; 'P: ' || body
          capped; 'P: ' || body; 'P: ' || body, max_tokens => 500
          uncapped; 'P: ' || body, max_tokens => 500; 'P: ' || body
          raised; 'P: ' || body, max_tokens => 100; 'P: ' || body, max_tokens => 500
          formatted; 'P: ' || body; format('P: %s', body)
          with_bytes; concat(body, 'x'::bytea); concat(body, 'x'::bytea)
          from_cte; 'P: ' || body; prompt
          """)
  void aViewThatIsMadeAgainWithTheSameTextsPaysForNone(String view, String before, String after)
      throws Exception {
    String create =
        """
        CREATE MATERIALIZED VIEW %s AS
        WITH texts AS (SELECT body, 'P: ' || body AS prompt FROM notes)
        SELECT ai_complete(%s, model => 'm') FROM texts""";
    String user = "owner_" + view;
    sql.run(
        """
        ALTER MODEL m SET (share_answers = 'user');
        CREATE USER %1$s PASSWORD 'a long password'; GRANT CREATE ON SCHEMA public TO %1$s"""
            .formatted(user));
    try (Sql owner = connectAs(user)) {
      owner.run(create.formatted(view, before));
      owner.run("DROP MATERIALIZED VIEW " + view);

      assertThat(callsOf(owner, create.formatted(view, after))).isZero();
    }
  }

  @Test
  void aViewThatWasHandedOverAndIsMadeAgainWithAnotherPromptSharesItsOwnersAnswers()
      throws Exception {
    String prompted = "SELECT ai_complete('%s: ' || body, model => 'm') FROM notes";
    sql.run(
        """
        ALTER MODEL m SET (share_answers = 'user');
        CREATE USER ed PASSWORD 'a long password'; GRANT CREATE ON SCHEMA public TO ed""");
    sql.run("CREATE MATERIALIZED VIEW reworded AS " + prompted.formatted("Shorten"));
    sql.run("ALTER MATERIALIZED VIEW reworded OWNER TO ed");
    try (Sql ed = connectAs("ed")) {
      String tried = prompted.formatted("Translate");
      ed.run("REFRESH MATERIALIZED VIEW reworded; DROP MATERIALIZED VIEW reworded; " + tried);

      assertThat(callsOf(ed, "CREATE MATERIALIZED VIEW reworded AS " + tried)).isZero();

      sql.run("INSERT INTO notes VALUES (99, 'late')");
      ed.run("REFRESH MATERIALIZED VIEW reworded");
      assertThat(callsOf(ed, tried)).isZero();

      ed.run("DROP MATERIALIZED VIEW reworded");
      String former = prompted.formatted("Shorten") + " WHERE id <> 99";
      // Those answers were the first owner's, and went with her view.
      assertThat(
              callsOf(
                  ed, "SET model_hedging = off; CREATE MATERIALIZED VIEW reworded AS " + former))
          .isEqualTo(ROWS);
    }
  }

  @Test
  void aViewThatWasHandedOverAndIsMadeAgainWithTheSamePromptSharesItsOwnersAnswers()
      throws Exception {
    sql.run(
        """
        ALTER MODEL m SET (share_answers = 'user');
        CREATE USER flo PASSWORD 'a long password'; GRANT CREATE ON SCHEMA public TO flo""");
    sql.run("CREATE MATERIALIZED VIEW remade AS " + ASK);
    sql.run("ALTER MATERIALIZED VIEW remade OWNER TO flo; INSERT INTO notes VALUES (98, 'late')");
    try (Sql flo = connectAs("flo")) {
      flo.run("REFRESH MATERIALIZED VIEW remade; DROP MATERIALIZED VIEW remade");
      sql.run("INSERT INTO notes VALUES (99, 'later')");
      flo.run("CREATE MATERIALIZED VIEW remade AS " + ASK);

      assertThat(callsOf(flo, ASK + " WHERE id = 99")).isZero();
    }
  }

  @Test
  void aRefreshByAnotherUserPaysForNothingAgain() throws Exception {
    sql.run(
        "ALTER MODEL m SET (share_answers = 'user'); CREATE USER bo PASSWORD 'a long password'");
    sql.run("GRANT CREATE ON SCHEMA public TO bo");
    try (Sql bo = connectAs("bo")) {
      bo.run("CREATE MATERIALIZED VIEW of_bo AS " + ASK);
    }
    sql.run("UPDATE notes SET id = -id");

    assertThat(callsOf(sql, "REFRESH MATERIALIZED VIEW of_bo")).isZero();

    // Neither user gets an answer that the other paid for, outside the view.
    String late = "SELECT ai_summarize('%s', model => 'm')";
    try (Sql bo = connectAs("bo")) {
      bo.run("SET model_hedging = off; " + late.formatted("of bo"));
      sql.run("INSERT INTO notes VALUES (98, 'of bo'), (99, 'of admin')");
      assertThat(callsOf(sql, "REFRESH MATERIALIZED VIEW of_bo")).isEqualTo(2);
      assertThat(callsOf(bo, late.formatted("of admin"))).isEqualTo(1);
      assertThat(callsOf(sql, late.formatted("note 1"))).isEqualTo(1);
      sql.run("UPDATE notes SET id = -id");
      assertThat(callsOf(bo, "REFRESH MATERIALIZED VIEW of_bo")).isZero();
    }
  }

  @Test
  void aViewAndAQueryAtOneMomentShareTheirRequests() throws Exception {
    cluster.gateway().reset();
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql other = cluster.connect()) {
      other.run("SET model_hedging = off");
      sql.run("SUBMIT JOB filling AS CREATE MATERIALIZED VIEW filled AS " + ASK);
      await().atMost(PATIENCE).until(() -> cluster.gateway().stats().inFlight == ROWS);
      other.run("SUBMIT JOB asking AS CREATE TABLE asked AS " + ASK);
      try {
        await()
            .during(Duration.ofSeconds(3))
            .atMost(Duration.ofSeconds(5))
            .until(() -> cluster.gateway().stats().arrivals == ROWS);
      } finally {
        cluster.gateway().configure(Map.of("stalled", false));
        sql.run("WAIT FOR JOB filling; WAIT FOR JOB asking");
      }
    }
  }
}
