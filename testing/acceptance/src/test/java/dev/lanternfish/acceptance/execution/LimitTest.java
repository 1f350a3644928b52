package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Stats;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement pays for the rows that its reader takes, and little more. */
class LimitTest {
  private static final int WORKERS = 2;
  private static final int SLACK = WORKERS * 16;
  private static final int ROWS = 200_000;
  private static final int TRUE_PERCENT = 20;

  @AutoClose
  private static final TestCluster cluster = TestCluster.start(WORKERS, 1).withModels(2000);

  private static final Rig rig = new Rig(cluster);
  private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    rig.createTickets("tickets", 4, ROWS / 4);
  }

  @BeforeEach
  void connect() throws Exception {
    sql = rig.connectCold();
    sql.run("SET model_hedging = 'off'");
    cluster.gateway().configure(Map.of("true_percent", TRUE_PERCENT, "tail_share", 0));
    cluster.gateway().reset();
  }

  @AfterEach
  void disconnect() throws Exception {
    sql.close();
  }

  private static LongStream qualifying() {
    return LongStream.rangeClosed(1, ROWS).filter(id -> Answers.to(Rig.body(id)).yes(TRUE_PERCENT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LIMIT 100",
        "LIMIT 100 OFFSET 70000",
        "ORDER BY id DESC LIMIT 100 OFFSET 5",
        "WHERE id % 1999 = 0 LIMIT 100"
      })
  void aCallInTheSelectListIsMadeOnlyForTheRowsReturned(String tail) throws Exception {
    List<List<String>> rows = sql.rows("SELECT id, ai_summarize(body) FROM tickets " + tail);
    assertThat(rows).hasSize(100);
    Rig.assertOwnAnswers(rows);
    assertThat(rig.calls()).isEqualTo(100);
  }

  @Test
  void aPredicateThatAcceptsEverythingStaysWithinTheSlack() throws Exception {
    cluster.gateway().configure(Map.of("true_percent", 100));
    assertThat(sql.rows("SELECT id FROM tickets WHERE ai_filter(body, 'any?') LIMIT 50"))
        .hasSize(50);
    assertThat(rig.calls()).isBetween(50L, 50L + SLACK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM (SELECT id FROM few WHERE ai_filter(body, 'one?')) a FULL JOIN (SELECT id FROM few WHERE ai_filter(body, 'other?')) b USING (id)",
        "SELECT id FROM few f WHERE EXISTS (SELECT FROM few WHERE id = f.id AND ai_filter(body, 'any?')) UNION SELECT 0"
      })
  void aLimitStopsCallsOnBothSidesOfAFullJoinAndInASubqueryOfAUnion(String query) throws Exception {
    cluster.gateway().configure(Map.of("true_percent", 100));
    sql.run("CREATE TEMP TABLE few AS SELECT id, body FROM tickets WHERE id <= 2000");
    assertThat(sql.rows(query + " LIMIT 10")).hasSize(10);
    assertThat(rig.calls()).isLessThanOrEqualTo(2 * (10 + SLACK));
  }

  @Test
  void underOrderByThePredicateIsAskedInOrder() throws Exception {
    List<List<String>> rows =
        sql.rows(
            "SELECT id, ai_summarize(body) FROM tickets WHERE ai_filter(body, 'late?') ORDER BY id LIMIT 30");
    assertThat(rows)
        .extracting(row -> Long.valueOf(row.getFirst()))
        .isEqualTo(qualifying().limit(30).boxed().toList());
    Rig.assertOwnAnswers(rows);
    // Were one more asked about, more than the limit and the slack would not have been rejected.
    long lastAllowed = qualifying().skip(30 + SLACK).findFirst().orElseThrow() - 1;
    assertThat(rig.calls() - 30).isLessThanOrEqualTo(lastAllowed);
  }

  @Test
  void fewerQualifyingRowsThanTheLimitAreAllReturned() throws Exception {
    assertThat(
            sql.rows(
                "SELECT id FROM tickets WHERE id <= 300 AND ai_filter(body, 'late?') LIMIT 1000"))
        .extracting(row -> Long.valueOf(row.getFirst()))
        .containsExactlyInAnyOrderElementsOf(
            qualifying().takeWhile(id -> id <= 300).boxed().toList());
    assertThat(rig.calls()).isEqualTo(300);
  }

  @Test
  void hedgesFitInTheSlack() throws Exception {
    sql.run("SET model_hedging = 'on'");
    cluster.gateway().configure(Map.of("tail_share", 0.3, "tail_min", "2s", "tail_max", "2s"));
    Rig.assertOwnAnswers(sql.rows("SELECT id, ai_summarize(body) FROM tickets LIMIT 300"));
    Stats stats = cluster.gateway().stats();
    assertThat(stats.distinctInputs).isEqualTo(300);
    assertThat(stats.arrivals).isLessThanOrEqualTo(300 + SLACK);
  }

  @Test
  void aClientsRowLimitBoundsTheCalls() throws Exception {
    try (Statement statement = sql.connection().createStatement()) {
      statement.setMaxRows(10);
      statement.executeQuery("SELECT id, ai_summarize(body) FROM tickets").close();
    }
    assertThat(Rig.settled(rig::calls)).isEqualTo(10);
  }

  @Test
  void eachFetchPaysForItsOwnRows() throws Exception {
    sql.connection().setAutoCommit(false);
    try (Statement statement = sql.connection().createStatement()) {
      statement.setFetchSize(20);
      ResultSet rows = statement.executeQuery("SELECT id, ai_summarize(body) FROM tickets");
      for (int row = 0; row < 50; row++) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getString(2)).isEqualTo(Answers.to(Rig.body(rows.getLong(1))).text());
      }
      assertThat(Rig.settled(rig::calls)).isEqualTo(60);
    }
  }
}
