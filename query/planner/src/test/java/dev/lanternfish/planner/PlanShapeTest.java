package dev.lanternfish.planner;

import static dev.lanternfish.planner.Quillfield.explain;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Plans without model calls. EXPLAIN prints parents first, so what is printed later runs earlier.
 */
class PlanShapeTest {
  @Test
  void aSmallTableIsReadOnTheCoordinator() {
    assertThat(
            Quillfield.plan(
                    "SELECT topic, count(*) FROM teams GROUP BY 1 ORDER BY 2",
                    false,
                    Long.MAX_VALUE)
                .plan()
                .fragments())
        .hasSize(1);
  }

  @Test
  void aSmallSideIsBroadcastAndLargeOnesAreHashed() {
    assertThat(explain("SELECT topic FROM teams JOIN tickets ON team = team_id"))
        .containsSubsequence("Scan tickets", "broadcast", "Scan teams");
    assertThat(explain("SELECT name FROM customers JOIN tickets ON customer = customer_id"))
        .containsSubsequence(
            "hashed by customer", "Scan tickets", "hashed by customer_id", "Scan customers");
  }

  @Test
  void aSideWhoseUnmatchedRowsCountIsNeverBroadcast() {
    assertThat(explain("SELECT id FROM tickets FULL JOIN teams ON team = team_id"))
        .doesNotContain("broadcast");
  }

  @Test
  void aGroupByOnTheJoinKeyNeedsNoSecondExchange() {
    assertThat(
            explain(
                "SELECT customer_id, count(*) FROM customers JOIN tickets ON customer = customer_id GROUP BY 1"))
        .doesNotContain("partial");
  }

  @Test
  void theMostSelectiveJoinIsFirst() {
    assertThat(
            explain(
                "SELECT topic FROM teams, customers, tickets WHERE team = team_id AND customer = customer_id AND country = 7"))
        .containsSubsequence("on team = team_id", "on customer = customer_id")
        .doesNotContain("NestedLoopJoin");
  }

  @Test
  void aKeyInEveryBranchOfAnOrIsAJoinKey() {
    assertThat(
            explain(
                "SELECT id FROM tickets, teams WHERE (team = team_id AND topic = 'a' AND id < 5) OR (team = team_id AND topic = 'b' AND id > 9)"))
        .contains(
            "HashJoin inner on team = team_id",
            "Filter id < 5 OR id > 9",
            "Filter topic = 'a' OR topic = 'b'");
  }

  @Test
  void aFilterOnThePaddedSideMakesAnOuterJoinInner() {
    String sql = "SELECT id FROM tickets LEFT JOIN teams ON team = team_id WHERE ";
    assertThat(explain(sql + "topic = 'a'"))
        .containsSubsequence("HashJoin inner", "Filter topic = 'a'");
    assertThat(explain(sql + "topic IS NULL"))
        .containsSubsequence("Filter topic IS NULL", "HashJoin left");
  }

  @Test
  void aFilterStaysAboveALimit() {
    assertThat(explain("SELECT id FROM (SELECT id FROM tickets LIMIT 5) t WHERE id > 2"))
        .containsSubsequence("Filter id > 2", "Limit 5");
  }

  @Test
  void aCorrelatedEqualityNeedsOneScanOfEachTable() {
    assertThat(
            explain(
                "SELECT name, (SELECT count(*) FROM tickets WHERE customer = customer_id) FROM customers"))
        .containsOnlyOnce("Scan customers")
        .containsOnlyOnce("Scan tickets")
        .contains("coalesce(count, 0)");
  }

  @Test
  void outerRowsThatMayDifferAreComputedOnce() {
    assertThat(
            explain(
                "SELECT (SELECT count(*) FROM teams WHERE team_id < r) FROM (SELECT random() AS r FROM tickets) t"))
        .containsOnlyOnce("random()")
        .contains("shared rows 1 again");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT 1 FROM tickets JOIN customers ON team::real = customer_id | HashJoin inner
      SELECT 1 FROM tickets WHERE (id, team) NOT IN (SELECT customer_id, country FROM customers) | HashJoin mark on id = customer_id AND team = country
      SELECT 1 FROM tickets WHERE id = ANY (ARRAY(SELECT customer_id FROM customers)) | semi on
      SELECT 1 FROM tickets WHERE id > ALL (SELECT customer_id FROM customers) | min(customer_id), max(customer_id)
      SELECT 1 FROM tickets t WHERE NOT EXISTS (SELECT FROM tickets WHERE team = t.team AND id > t.id) | min(id), max(id)
      """)
  void aSearchDoesNotTryEveryPair(String sql, String expected) {
    assertThat(explain(sql)).contains(expected);
  }

  @Test
  void aPlainWithQueryIsNotHeld() {
    assertThat(
            explain(
                "WITH t AS (TABLE tickets) SELECT 1 FROM t a JOIN t b ON a.id = b.customer WHERE b.team = 3"))
        .doesNotContain("shared");
  }

  @Test
  void sharedRowsAreOnlyThoseThatSomeReaderWants() {
    assertThat(
            explain(
                "WITH r AS (SELECT team, max(body), count(*) AS n FROM tickets GROUP BY team) SELECT n FROM r WHERE team = 1 UNION ALL SELECT n FROM r WHERE team = 2"))
        .containsOnlyOnce("Scan tickets (team)")
        .containsSubsequence("shared rows 1", "Aggregate", "Filter team = 1 OR team = 2", "Scan");
  }

  @Test
  void aChainOfWithQueriesThatDoublesIsPlannedInLinearSize() {
    String doubling =
        IntStream.range(1, 40)
            .mapToObj(
                i ->
                    ", t%d AS (SELECT a.id FROM t%d a JOIN t%d b USING (id))"
                        .formatted(i, i - 1, i - 1))
            .collect(Collectors.joining("", "WITH t0 AS (SELECT id FROM tickets)", " TABLE t39"));
    assertThat(explain(doubling).lines()).hasSizeLessThan(5000);
  }

  @Test
  void anInnerLimitGivesItsRowsTheSamePlacesInAReplay() {
    assertThat(
            explain(
                    "SELECT id FROM (SELECT * FROM tickets WHERE id < 9000 AND ai_filter(body, 'Is it?') LIMIT 2000) x ORDER BY id DESC LIMIT 10")
                .lines()
                .filter(line -> line.contains("Window row_number()")))
        .isNotEmpty()
        .allMatch(line -> line.contains("order by body"));
  }
}
