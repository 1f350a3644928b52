package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the audit has of a coordinator that was killed or stopped. */
@Timeout(120)
class AuditRecoveryTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 2).withModels(100);

  @AutoClose private final Sql survivor = cluster.connect();
  @AutoClose private final Sql doomed = new Sql(cluster.nodes().connect(1));
  private final LocalNode node = cluster.nodes().nodes(Member.Role.COORDINATOR).get(1);

  AuditRecoveryTest() throws Exception {}

  @AfterEach
  void restart() throws Exception {
    cluster.nodes().up();
  }

  @Test
  void eachAcknowledgedChangeHasOneRecordAfterAKill() throws Exception {
    doomed.run("CREATE TABLE t (n int); CREATE USER ana");
    // Reading saves the records so far.
    survivor.run("SELECT count(*) FROM system.audit");
    doomed.run("GRANT SELECT ON t TO ana");
    doomed.run("BEGIN");
    doomed.run("INSERT INTO t VALUES (1), (2)");
    doomed.run("DELETE FROM t WHERE n = 1");
    doomed.run("COMMIT");
    doomed.run("SUBMIT JOB fill AS INSERT INTO t SELECT 3");
    doomed.run("WAIT FOR JOB fill");
    node.kill();

    for (int read = 0; read < 2; read++) {
      assertThat(
              survivor.rows(
                  """
                  SELECT split_part(sql, ' ', 1), event, state, coalesce(job, '') FROM system.audit
                  WHERE sql ~ '^(GRANT|INSERT|DELETE|SUBMIT)' ORDER BY 1, 4"""))
          .containsExactly(
              List.of("DELETE", "statement", "finished", ""),
              List.of("GRANT", "grant", "finished", ""),
              List.of("INSERT", "statement", "finished", ""),
              List.of("INSERT", "statement", "finished", "fill"),
              List.of("SUBMIT", "statement", "finished", ""));
    }
  }

  @Test
  void eachAcknowledgedStatementThatPaidOrActedHasOneRecordAfterAKill() throws Exception {
    doomed.run("SET model_hedging = off; CREATE TABLE undone (answer text)");
    doomed.run("SELECT ai_complete('kept query ' || i) FROM generate_series(1, 3) i");
    doomed.run("BEGIN; INSERT INTO undone SELECT ai_complete('kept rollback'); ROLLBACK");
    SqlAssertions.assertFails(doomed, "SELECT ai_complete('kept failure')::int", "22P02");
    doomed.run("BEGIN; DECLARE c CURSOR FOR SELECT ai_complete('kept cursor'); FETCH 1 c; COMMIT");
    doomed.run("COPY (SELECT 'kept export') TO '%s'".formatted(cluster.dir().resolve("out.csv")));
    try (Sql victim = cluster.connect()) {
      long pid = (long) victim.number("SELECT pg_backend_pid()");
      doomed.run("SELECT pg_terminate_backend(%d), 'kept signal'".formatted(pid));
    }

    kill();

    assertThat(
            survivor.rows(
                """
                SELECT substring(a.sql FROM '''kept (\\w+)'), replace(a.state, 'lost', 'rolled_back'), coalesce(h.calls, 0)
                FROM system.audit a LEFT JOIN system.query_history h USING (query_id)
                WHERE a.sql LIKE '%''kept %' ORDER BY 1"""))
        .containsExactly(
            List.of("cursor", "finished", "1"),
            List.of("export", "finished", "0"),
            List.of("failure", "failed", "1"),
            List.of("query", "finished", "3"),
            // It is lost unless the queue happened to be saved before the kill.
            List.of("rollback", "rolled_back", "1"),
            List.of("signal", "finished", "0"));
  }

  private void kill() throws Exception {
    node.kill();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> !survivor.rows("SELECT name FROM system.nodes").contains(List.of(node.name())));
  }

  @Test
  void eachReadOfATableHasOneRecordAfterAKill() throws Exception {
    doomed.run("CREATE TABLE secrets AS SELECT 'secret ' || generate_series(1, 5000) AS word");
    doomed.run("CREATE VIEW shown AS TABLE secrets");
    doomed.run("SELECT word AS read_saved FROM secrets LIMIT 1");
    doomed.run("DECLARE held CURSOR WITH HOLD FOR SELECT word AS read_cursor FROM secrets");
    doomed.run("FETCH 1 held");
    survivor.run("SELECT count(*) FROM system.audit");
    doomed.run("SELECT count(*) AS read_count FROM secrets");
    doomed.run("SELECT word AS read_view FROM shown LIMIT 1");
    SqlAssertions.assertFails(doomed, "SELECT word::int AS read_error FROM secrets", "22P02");
    doomed.run("BEGIN");
    doomed.run("delete from secrets RETURNING word AS read_returning");

    kill();

    assertThat(
            survivor.rows(
                """
        SELECT substring(sql FROM 'AS read_(\\w+)') FROM system.audit
        WHERE 'public.secrets' = ANY (relations) AND sql LIKE '%AS read%' ORDER BY 1"""))
        .extracting(List::getFirst)
        .containsExactly("count", "cursor", "error", "returning", "saved", "view");
    assertThat(
            survivor.rows("SELECT state FROM system.audit WHERE sql LIKE 'delete from secrets%'"))
        .containsExactly(List.of("lost"));
  }

  @Test
  void theStateOfAWriteSaysWhetherItCommitted() throws Exception {
    String states =
        "SELECT string_agg(state, ' ' ORDER BY sql) FROM system.%s WHERE sql LIKE 'insert into fates%%'";
    doomed.run("CREATE TABLE fates (n int)");
    doomed.run("insert into fates VALUES (1)");
    SqlAssertions.assertFails(doomed, "insert into fates VALUES (2); SELECT 1 / 0", "22012");
    doomed.run("BEGIN; insert into fates VALUES (3); SAVEPOINT s; insert into fates VALUES (4)");
    doomed.run("ROLLBACK TO s");
    assertThat(survivor.rows(states.formatted("queries")))
        .containsExactly(List.of("finished rolled_back uncommitted rolled_back"));
    // Reading saves all other records.
    survivor.run("SELECT count(*) FROM system.audit");
    doomed.run("COMMIT");
    try (Sql leaver = cluster.connect()) {
      leaver.run("BEGIN; insert into fates VALUES (5 + length(ai_complete('fate')))");
    }

    for (String table : List.of("queries", "audit")) {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(survivor.rows(states.formatted(table)))
                      .containsExactly(
                          List.of("finished rolled_back finished rolled_back rolled_back")));
    }
    assertThat(survivor.rows(states.formatted("query_history")))
        .containsExactly(List.of("rolled_back"));
  }

  @Test
  void aStopRecordsTheStatementsThatItEnds() throws Exception {
    doomed.run("BEGIN; DECLARE c CURSOR FOR SELECT 'open cursor' FROM generate_series(1, 99999)");
    doomed.run("FETCH 1 FROM c");
    try (Sql busy = new Sql(cluster.nodes().connect(1))) {
      Thread.startVirtualThread(
          () ->
              assertThatThrownBy(
                  () ->
                      busy.run(
                          "SELECT ai_complete('slow ' || i) FROM generate_series(1, 99999) i")));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  survivor.number(
                          "SELECT count(*) FROM system.queries WHERE calls > 0 AND sql LIKE '%slow%'")
                      > 0);
      ProcessHandle process = node.process().orElseThrow();
      process.destroy();
      process.onExit().join();
    }
    assertThat(
            survivor.number(
                "SELECT count(*) FROM system.audit WHERE sql LIKE 'SELECT ''open cursor%'"))
        .isEqualTo(1);
    assertThat(
            survivor.number(
                "SELECT count(*) FROM system.query_history WHERE calls > 0 AND sql LIKE '%slow%'"))
        .isEqualTo(1);
  }

  @Test
  void aLocationThatIsGrantedOrDroppedIsNamed(@TempDir Path inbox) throws Exception {
    doomed.run("CREATE USER guest; CREATE LOCATION inbox WITH (url = '%s')".formatted(inbox));
    doomed.run("GRANT USAGE ON LOCATION inbox TO guest");
    doomed.run("REVOKE USAGE ON LOCATION inbox FROM guest");
    doomed.run("DROP LOCATION inbox");

    assertThat(
            survivor.rows(
                "SELECT split_part(sql, ' ', 1) FROM system.audit WHERE 'location inbox' = ANY (relations) ORDER BY at"))
        .extracting(List::getFirst)
        .containsExactly("GRANT", "REVOKE", "DROP");
  }

  @Test
  void aStatementThatAFailedTransactionRefusesIsRecorded() throws Exception {
    doomed.run("BEGIN");
    SqlAssertions.assertFails(doomed, "SELECT 1 / 0", "22012");
    SqlAssertions.assertFails(doomed, "ALTER USER nobody PASSWORD 'a secret'", "25P02");
    SqlAssertions.assertFails(doomed, "SET query_tag = 'unrecorded'", "25P02");
    doomed.run("ROLLBACK");

    assertThat(survivor.rows("SELECT sql FROM system.audit WHERE error_code = '25P02'"))
        .containsExactly(List.of("ALTER USER nobody PASSWORD '***'"));
  }
}
