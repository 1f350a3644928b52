package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;

/** What an error inside a transaction undoes and stops, and what it leaves. */
@Timeout(120)
class SavepointsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(100);

  @AutoClose private Sql sql;
  @AutoClose private Sql other;

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    other = cluster.connect();
  }

  /** The driver then sets one savepoint before each statement, and returns to it on an error. */
  private void autosave() throws SQLException {
    sql.connection().setAutoCommit(false);
    sql.connection().unwrap(PGConnection.class).setAutosave(AutoSave.ALWAYS);
  }

  private void assertCommitFails(String state) {
    assertThatThrownBy(sql.connection()::commit).hasFieldOrPropertyWithValue("SQLState", state);
  }

  @Test
  void aBadRowUndoesOnlyItself() throws Exception {
    other.run("CREATE TABLE skipped (n int)");
    autosave();
    sql.run("INSERT INTO skipped VALUES (1)");
    assertFails(sql, "INSERT INTO skipped VALUES (1 / 0)", "22012");
    sql.run("INSERT INTO skipped VALUES (2)");
    sql.connection().commit();
    assertThat(other.number("SELECT sum(n) FROM skipped")).isEqualTo(3);
  }

  @Test
  void aConflictDoesNotUndoAnAcknowledgedStatementAlone() throws Exception {
    other.run("CREATE TABLE paid AS SELECT n, 0 AS amount FROM generate_series(1, 2) n");
    other.run("CREATE TABLE log (n int)");
    autosave();
    sql.run("UPDATE paid SET amount = 100 WHERE n = 1");
    other.run("UPDATE paid SET amount = 5 WHERE n = 2");
    assertFails(sql, "INSERT INTO log VALUES (1)", "40001");
    assertFails(sql, "INSERT INTO log VALUES (2)", "40001");
    assertCommitFails("40001");
    assertThat(other.number("SELECT count(*) FROM log")).isZero();
  }

  @Test
  void aSavepointThatFailsFailsTheCommit() throws Exception {
    other.run("CREATE TABLE many (n int)");
    autosave();
    sql.run("INSERT INTO many VALUES (1)");
    for (int i = 0; i < 9998; i++) {
      sql.run("SHOW TimeZone");
    }
    sql.run("INSERT INTO many VALUES (2)");
    assertFails(sql, "INSERT INTO many VALUES (3)", "54000");
    assertCommitFails("40000");
    assertThat(other.number("SELECT count(*) FROM many")).isZero();
  }

  @Test
  void aSavepointThatFailsLeavesThoseOfOtherNames() throws Exception {
    other.run("CREATE TABLE nested (t timestamp) WITH (partitioning = 'hour(t)')");
    sql.run("BEGIN; INSERT INTO nested VALUES ('2020-01-01'); SAVEPOINT whole; SAVEPOINT step");
    // This row fails only when it is written, which the next savepoint does.
    sql.run("INSERT INTO nested VALUES ('infinity')");
    assertThatThrownBy(() -> sql.run("SAVEPOINT step")).isInstanceOf(SQLException.class);
    assertFails(sql, "SAVEPOINT whole", "25P02");
    assertFails(sql, "ROLLBACK TO step", "3B001");
    sql.run("ROLLBACK TO whole");
    sql.run("COMMIT");
    assertThat(other.number("SELECT count(*) FROM nested")).isOne();
  }

  @Test
  void heldRowsOutliveAHarmlessNewColumn() throws Exception {
    other.run("CREATE TABLE widened (n int)");
    sql.run("BEGIN; INSERT INTO widened VALUES (1)");
    other.run("ALTER TABLE widened ADD COLUMN note text");
    sql.run("INSERT INTO widened VALUES (2, 'two')");
    sql.run("COMMIT");
    assertThat(other.rows("SELECT n, coalesce(note, '-') FROM widened ORDER BY n"))
        .containsExactly(List.of("1", "-"), List.of("2", "two"));
  }

  @Test
  void anErrorStopsTheCursorsThatCanNeverBeReadAgain() throws Exception {
    String running = "SELECT count(*) FROM system.queries WHERE state = 'running' AND sql ~ '^%s'";
    sql.run("BEGIN; DECLARE earlier CURSOR FOR SELECT 'earlier' FROM generate_series(1, 9)");
    sql.run("SAVEPOINT one");
    sql.run(
        """
        DECLARE later CURSOR FOR SELECT 'later' FROM generate_series(1, 9) UNION ALL
        SELECT max(ai_summarize('text ' || n)) FROM generate_series(1, 50000) n""");
    sql.run("FETCH 1 FROM earlier; FETCH 1 FROM later");
    assertThat(other.number(running.formatted("SELECT .later"))).isOne();
    assertFails(sql, "SELECT 1 / 0", "22012");
    assertThat(other.number(running.formatted("SELECT .later"))).isZero();
    assertFails(sql, "FETCH 1 FROM later", "25P02");
    sql.run("ROLLBACK TO one");
    assertThat(sql.rows("FETCH ALL FROM earlier")).hasSize(8);
  }
}
