package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job or a statement sees when it loses a race, and so is bound again. */
class RebindingTest extends RaceFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM digest d WHERE NOT EXISTS (SELECT FROM tickets WHERE id = d.id) AND $slow(d.id) | INSERT INTO tickets VALUES (9, 'new'); INSERT INTO digest VALUES (9, 'new'); UPDATE digest SET body = 'new' WHERE id = 2 | 2new 3old 9new
          INSERT INTO digest SELECT * FROM tickets WHERE id NOT IN (SELECT id FROM digest) AND $slow(id) | DELETE FROM tickets WHERE id = 3; DELETE FROM digest WHERE id = 3; INSERT INTO digest VALUES (1, 'new') | 1new 2old 4old
          UPDATE digest d SET body = t.body FROM tickets t WHERE t.id = d.id AND $slow(d.id) | UPDATE tickets SET body = 'new'; UPDATE digest SET body = 'new' | 2new 3new 4new
          UPDATE digest d SET body = t.body FROM tickets t WHERE t.id = d.id AND $slow(d.id) | UPDATE tickets SET body = 'new'; UPDATE digest SET body = 'new'; ALTER TABLE tickets RENAME TO older | 2new 3new 4new
          UPDATE digest d SET body = t.body FROM tickets t WHERE t.id = d.id AND $slow(d.id) | DROP TABLE tickets; UPDATE digest SET body = 'new' | 2old 3old 4new
          UPDATE digest d SET body = upper(t.body) FROM tickets t WHERE t.id = d.id AND $slow(d.id) | TRUNCATE tickets; INSERT INTO tickets VALUES (4, 'next'); UPDATE digest SET body = 'new' WHERE id > 2 | 2OLD 3new 4new
          UPDATE digest d SET body = upper(t.body) FROM tickets t WHERE t.id = d.id AND $slow(d.id) | DROP TABLE tickets; CREATE TABLE tickets (x int); UPDATE digest SET body = 'new' WHERE id > 2 | 2OLD 3new 4new
          DELETE FROM digest WHERE id IN (SELECT id FROM tickets) AND $slow(id) | ALTER TABLE tickets RENAME id TO k; UPDATE digest SET body = 'new' | 4new
          DELETE FROM digest WHERE id < 4 AND $slow(id) AND EXISTS (SELECT FROM notes WHERE body = 'old') | ALTER TABLE notes ADD body text; UPDATE digest SET body = 'old' WHERE id = 2 | 4old
          UPDATE digest d SET body = t.body FROM tickets t, notes n WHERE t.id = n.n AND n.n = d.id AND $slow(d.id) | UPDATE tickets SET body = 'a'; ALTER TABLE tickets RENAME TO older; ALTER TABLE notes RENAME TO tickets; UPDATE digest SET body = 'new' | 2new 3new 4new
          UPDATE digest d SET body = upper(t.body) FROM tickets t, notes n WHERE t.id = n.n AND n.n = d.id AND $slow(d.id) | UPDATE tickets SET body = 'a'; ALTER TABLE tickets RENAME TO older; ALTER TABLE notes RENAME TO tickets; UPDATE digest SET body = 'new' WHERE id > 2 | 2OLD 3new 4new
          UPDATE digest d SET body = upper(t.body) FROM tickets t WHERE t.id = d.id AND $slow(d.id) | UPDATE tickets SET body = 'new'; UPDATE digest SET body = 'new' WHERE id > 2; ALTER TABLE tickets RENAME TO older | 2OLD 3new 4new
          """)
  void aJobThatLosesARaceSeesAllOfATransactionOrNone(
      String write, String meanwhile, String expected) throws Exception {
    assertThat(race(asJob(write), meanwhile)).isNull();
    assertThat(contents("digest")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE tickets",
        "DROP TABLE tickets; CREATE TABLE tickets (id int)",
        "ALTER TABLE tickets RENAME TO older; ALTER TABLE notes RENAME TO tickets",
        "ALTER TABLE tickets DROP id"
      })
  void aJobThatDeletesDoesNotGoOnWithASourceThatIsNoLongerItsOwn(String change) throws Exception {
    assertThat(race(asJob(SYNC), change + "; UPDATE digest SET body = 'new'"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(contents("digest")).isEqualTo("2new 3new 4new");
  }

  @Test
  void aNewViewDoesNotStoreANameThatIsGone() throws Exception {
    owner.run("CREATE VIEW v AS SELECT 1 AS k");
    assertThat(
            race(
                asJob("CREATE MATERIALIZED VIEW m AS SELECT id, k FROM tickets, v WHERE $slow(id)"),
                "ALTER VIEW v RENAME TO v2; ALTER TABLE tickets RENAME body TO text"))
        .hasFieldOrPropertyWithValue("SQLState", "42P01");
  }

  @Test
  void waitingForAJobTellsThatItMoved() throws Exception {
    race(asJob(SYNC), "UPDATE digest SET body = 'new'");
    try (Statement wait = other.connection().createStatement()) {
      wait.execute("WAIT FOR JOB " + name);
      assertThat(String.valueOf(wait.getWarnings())).contains("met another writer");
    }
  }

  @Test
  void aJobThatDeletesDoesNotGoOnWithAViewThatWasReplaced() throws Exception {
    owner.run("ALTER TABLE tickets RENAME TO older; CREATE VIEW tickets AS SELECT id FROM older");
    assertThat(
            race(
                asJob(SYNC),
                "CREATE OR REPLACE VIEW tickets AS SELECT 4 AS id; UPDATE digest SET body = 'new'"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
  }

  @Test
  void aJobThatLostARaceKeepsTheVersionsThatItCompares() throws Exception {
    owner.run("SET max_model_calls = 10; SET model_hedging = off");
    assertThat(
            race(
                asJob(
                    "UPDATE digest d SET body = t.body || n FROM tickets FOR SYSTEM_TIME AS OF now() t, notes WHERE t.id = 1 AND $slow(d.id)"),
                "UPDATE tickets SET body = 'then'; UPDATE notes SET n = 3; UPDATE digest SET id = id; INSERT INTO digest SELECT generate_series(5, 50)"))
        .hasFieldOrPropertyWithValue("SQLState", "53400");
    other.run(
        "UPDATE tickets SET body = 'later'; UPDATE notes SET n = 4; UPDATE digest SET id = id");
    for (String table : List.of("tickets", "notes", "digest")) {
      other.run("VACUUM " + table + " RETAIN '0 hours'");
    }

    other.run("RESET max_model_calls; RESUME JOB %1$s; WAIT FOR JOB %1$s".formatted(name));

    assertThat(contents("digest")).isEqualTo("2old2 3old2 4old2");
  }

  @Test
  void aColumnThatIsAddedToTheTargetCapturesNoName() throws Exception {
    assertThat(
            race(
                asJob(
                    "INSERT INTO digest (id) SELECT k FROM generate_series(1, 3) k WHERE NOT EXISTS (SELECT FROM digest WHERE id = k) AND $slow(k)"),
                "ALTER TABLE digest ADD k int; INSERT INTO digest VALUES (1, 'new')"))
        .isNull();
    assertThat(other.rows("SELECT string_agg(id::text, ' ' ORDER BY id) FROM digest"))
        .containsExactly(List.of("1 2 3 4"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE digest SET body = n FROM notes WHERE id = n AND $slow(id) | 22=7 3old=7 4old=7
          MERGE INTO digest USING notes ON id = n WHEN MATCHED AND $slow(id) THEN UPDATE SET body = n | 22=7 3old=7 4old=7
          INSERT INTO digest SELECT * FROM digest WHERE id = 4 AND $slow(id) | 2old=7 3old=7 4old=5 4old=7
          """)
  void aJobCarriesAColumnThatItsTextCannotSee(String write, String expected) throws Exception {
    assertThat(
            race(asJob(write), "ALTER TABLE digest ADD n int DEFAULT 5; UPDATE digest SET n = 7"))
        .isNull();
    assertThat(
            other.rows("SELECT string_agg(id || body || '=' || n, ' ' ORDER BY id, n) FROM digest"))
        .containsExactly(List.of(expected));
  }

  @Test
  void aJobGoesOnIfASourceLosesAColumnThatItDoesNotRead() throws Exception {
    assertThat(race(asJob(SYNC), "ALTER TABLE tickets DROP body; UPDATE digest SET body = 'new'"))
        .isNull();
    assertThat(contents("digest")).isEqualTo("2synced 3synced");
  }

  @Test
  void aJobKeepsTheTemporaryTableThatItsSessionReuses() throws Exception {
    try (Sql session = cluster.connect()) {
      session.run("CREATE TEMPORARY TABLE batch AS SELECT 2 AS id, 'first' AS body");
      cluster.gateway().configure(Map.of("stalled", true));
      session.run(
          "SUBMIT JOB %1$s AS UPDATE %1$s.digest d SET body = b.body FROM batch b WHERE b.id = d.id AND ai_complete('%1$s' || d.id) <> ''"
              .formatted(name));
      session.run("UPDATE batch SET body = 'second'");
      other.run("UPDATE digest SET body = 'new' WHERE id > 2");
      cluster.gateway().configure(Map.of("stalled", false));
      session.run("WAIT FOR JOB " + name);
    }
    assertThat(contents("digest")).isEqualTo("2first 3new 4new");
  }

  @Test
  void aJobReadsATimeAfterItsSubmitAsItsSnapshotInEveryRun() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    owner.run(
        "SUBMIT JOB %1$s AS INSERT INTO digest SELECT id + 10, body FROM tickets FOR SYSTEM_TIME AS OF now() + interval '2 s' WHERE ai_complete('%1$s' || id) <> ''"
            .formatted(name));
    other.run("UPDATE tickets SET body = 'new'; CANCEL JOB " + name);
    String due =
        "SELECT count(*) FROM system.jobs WHERE name = '%s' AND submitted_at + interval '2 s' < now()";
    await().until(() -> other.number(due.formatted(name)) == 1);
    cluster.gateway().configure(Map.of("stalled", false));

    other.run("RESET max_model_calls; RESUME JOB %1$s; WAIT FOR JOB %1$s".formatted(name));

    assertThat(contents("digest")).isEqualTo("2old 3old 4old 11old 12old 13old");
  }

  @Test
  void aJobThatLosesARaceStillReadsItsTargetsPast() throws Exception {
    String then = owner.rows("SELECT now()::text").getFirst().getFirst();
    owner.run("UPDATE digest SET body = 'bad'");
    String restore =
        "UPDATE digest d SET body = o.body FROM digest FOR SYSTEM_TIME AS OF '%s' o WHERE o.id = d.id AND $slow(d.id)";
    assertThat(race(asJob(restore.formatted(then)), "UPDATE digest SET body = 'worse'")).isNull();
    assertThat(contents("digest")).isEqualTo("2old 3old 4old");
  }

  @Test
  void aJobDoesNotGoOnWithAnotherTableOfItsTargetsName() throws Exception {
    assertThat(
            race(
                asJob("DELETE FROM digest WHERE $slow(id)"),
                "DROP TABLE digest; CREATE TABLE digest AS SELECT 7 AS id, 'new' AS body"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(contents("digest")).isEqualTo("7new");
  }

  @Test
  void aJobDoesNotBringBackAColumnThatWasDroppedDuringItsSecondTry() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    owner.run(
        "SUBMIT JOB %1$s AS UPDATE digest SET body = ai_complete('[tag:%1$s] ' || id)"
            .formatted(name));
    other.run("ALTER TABLE digest ADD x text; UPDATE digest SET x = 'dropped'");
    // The second try is stopped by its budget, on the snapshot that has the column.
    other.run("INSERT INTO digest SELECT generate_series(5, 50)");
    other.run("CANCEL JOB " + name);
    cluster.gateway().configure(Map.of("stalled", false));
    owner.run("SET max_model_calls = 30; RESUME JOB " + name);
    assertFails(owner, "WAIT FOR JOB " + name, "53400");
    other.run("ALTER TABLE digest DROP x; ALTER TABLE digest ADD x text");

    owner.run("RESET max_model_calls; RESUME JOB " + name);

    assertFails(owner, "WAIT FOR JOB " + name, "40001");
    assertThat(other.number("SELECT count(x) FROM digest")).isZero();
  }

  @Test
  void aNewViewWhoseSourcesAreAlteredEndsOnOneSnapshot() throws Exception {
    assertThat(
            race(
                asJob(
                    "CREATE MATERIALIZED VIEW pairs AS SELECT id, t.body || d.body AS body FROM tickets t JOIN digest d USING (id) WHERE $slow(id)"),
                """
                ALTER TABLE tickets ADD region text DEFAULT 'eu'; UPDATE tickets SET body = 'a';
                ALTER TABLE digest ADD region text DEFAULT 'eu'; UPDATE digest SET body = 'b'"""))
        .isNull();
    assertThat(contents("pairs")).isEqualTo("2ab 3ab");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aNewSnapshotComesWithANewTime(boolean job) throws Exception {
    owner.run("ALTER TABLE digest ADD valid_from timestamptz DEFAULT '2999-01-01'");
    String purge = "DELETE FROM digest WHERE valid_from > now() AND $slow(id)";
    assertThat(
            race(
                job ? asJob(purge) : purge,
                "INSERT INTO digest VALUES (9, 'new', now()); UPDATE digest SET body = 'x' WHERE id = 2"))
        .isNull();
    assertThat(contents("digest")).isEqualTo("9new");
  }

  @Test
  void piecesThatReadTheTimeAreNotKeptForALaterOne() throws Exception {
    owner.run("INSERT INTO digest VALUES (5, 'now')");
    owner.run(
        "UPDATE digest SET body = 'now' WHERE id < 5; ALTER TABLE digest ADD seen timestamptz");
    assertThat(
            race(
                asJob("UPDATE digest SET seen = body::timestamptz WHERE $slow(id)"),
                "UPDATE digest SET id = 6 WHERE id = 5"))
        .isNull();
    assertThat(other.number("SELECT count(DISTINCT seen) FROM digest")).isEqualTo(1);
  }

  @Test
  void aStatementThatChangedNothingDoesNotStopASubmit() throws Exception {
    owner.run("DROP TABLE IF EXISTS absent; " + asJob("DELETE FROM digest WHERE id > 2"));
    assertThat(contents("digest")).isEqualTo("2old");
  }

  @Test
  void aJobsTimeIsThatOfItsOwnSubmit() throws Exception {
    String chain =
        asJob("DELETE FROM tickets WHERE $slow(id)")
            + "; SUBMIT JOB chained AS DELETE FROM digest WHERE valid_from > now(); WAIT FOR JOB chained";
    owner.run("ALTER TABLE digest ADD valid_from timestamptz DEFAULT '2999-01-01'");
    assertThat(race(chain, "INSERT INTO digest VALUES (9, 'new', now())")).isNull();
    assertThat(contents("digest")).isEqualTo("9new");
  }

  @Test
  void statementsThatRunAgainKeepTheirOwnSamples() throws Exception {
    try (FakeModel open = FakeModel.start(Map.of("median", "5ms", "tail_share", 0))) {
      owner.run(
          "CREATE GATEWAY open WITH (url = '%s', requests_per_second = 500)".formatted(open.url()));
      owner.run("CREATE MODEL voter WITH (gateway = 'open', temperature = 1)");
      owner.run("CREATE TABLE votes (vote text); SET model_hedging = off");
      String vote =
          "INSERT INTO votes SELECT ai_complete('' || id, model => 'voter') FROM tickets; ";

      assertThat(
              race(
                  vote + vote + "DELETE FROM digest WHERE $slow(id)",
                  "UPDATE digest SET body = 'new'"))
          .isNull();

      assertThat(open.client().stats().answered).isEqualTo(6);
      assertThat(
              owner.rows(
                  "SELECT count(*), sum(calls) FROM system.query_history WHERE sql LIKE 'INSERT INTO votes%' GROUP BY query_id"))
          .containsExactly(List.of("2", "3"), List.of("2", "3"));
    }
  }

  @Test
  void aStatementThatRunsAgainBeforeASetKeepsToItsBudget() throws Exception {
    owner.run("SET max_model_calls = 4; SET model_hedging = off");
    assertThat(
            race(
                "DELETE FROM digest WHERE $slow(id || body); RESET query_tag",
                "UPDATE digest SET body = 'new'"))
        .hasFieldOrPropertyWithValue("SQLState", "53400");
    assertThat(cluster.gateway().stats().tag(name).arrivals).isLessThanOrEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT set_config('search_path', upper('$schema, public'), false) | 1old 2old 3old
          CREATE SCHEMA "x,Y"; CREATE TABLE "x,Y".tickets AS SELECT 7 AS id, '' AS body; SET search_path = "x,Y", $schema | 7
          CREATE TEMPORARY TABLE tickets AS SELECT 8 AS id, '' AS body; SET search_path = $schema, pg_temp | 1old 2old 3old
          SET search_path = pg_temp, $schema; CREATE TABLE tickets AS SELECT 9 AS id, '' AS body | 9
          """)
  void theSearchPathIsReadAsPostgresReadsIt(String setUp, String expected) throws Exception {
    other.run(setUp.replace("$schema", name));
    assertThat(contents("tickets")).isEqualTo(expected);
  }

  @Test
  void aStatementThatRunsAgainDoesNotFindTheTableThatItsOwnHid() throws Exception {
    owner.run(
        "CREATE TABLE public.hidden AS SELECT * FROM digest; ALTER TABLE digest RENAME TO hidden");
    assertThat(race("DELETE FROM hidden WHERE $slow(id)", "DROP TABLE hidden"))
        .hasFieldOrPropertyWithValue("SQLState", "42P01");
    assertThat(contents("public.hidden")).isEqualTo("2old 3old 4old");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SUBMIT JOB reload AS CREATE TABLE tickets AS SELECT 1
          SUBMIT JOB reload AS INSERT INTO digest SELECT * FROM tickets; SELECT 1 / 0
          SUBMIT JOB reload SCHEDULE 'typo' AS DELETE FROM digest
          RESUME JOB typo
          CREATE GATEWAY fresh WITH (url = 'http://127.0.0.1:9/v1'); CREATE MODEL fresh WITH (gateway = 'fresh'); SELECT ai_complete('a', model => 'fresh') FROM tickets WHERE 1 / (id - id) = 1
          """)
  void aQueryStringThatFailsCommitsNothing(String rest) throws Exception {
    Throwable failure = catchThrowable(() -> owner.run("DELETE FROM digest; " + rest));
    assertThat(contents("digest")).isEqualTo("2old 3old 4old");
    assertThat(failure).hasFieldOrPropertyWithValue("SQLState", "25001");
  }

  @Test
  void aStringIsNotRunAgainWithoutItsAnalyzedWrite() throws Exception {
    assertThat(
            race(
                "EXPLAIN ANALYZE INSERT INTO notes SELECT id FROM tickets; UPDATE digest SET body = 'mine' WHERE $slow(id)",
                "UPDATE digest SET body = 'new'"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(owner.number("SELECT count(*) FROM notes")).isEqualTo(1);
    assertThat(contents("digest")).isEqualTo("2new 3new 4new");
  }

  @Test
  void anAnalyzedWriteDoesNotCommitTheGatewayThatItCalls() throws Exception {
    assertFails(
        owner,
        """
        CREATE GATEWAY %1$s WITH (url = '%2$s'); CREATE MODEL %1$s WITH (gateway = '%1$s');
        EXPLAIN ANALYZE INSERT INTO notes SELECT length(ai_complete(body, model => '%1$s')) FROM tickets;
        UPDATE digest SET body = 'mine'"""
            .formatted(
                name,
                owner
                    .rows("SELECT url FROM system.gateways WHERE name = 'main'")
                    .getFirst()
                    .getFirst()),
        "25001");
    assertThat(owner.rows("SELECT name FROM system.gateways")).doesNotContain(List.of(name));
    assertThat(owner.number("SELECT count(*) FROM notes")).isEqualTo(1);
    assertThat(contents("digest")).isEqualTo("2old 3old 4old");
  }
}
