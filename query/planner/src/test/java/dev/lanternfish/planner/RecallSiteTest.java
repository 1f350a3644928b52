package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecallSiteTest {
  private static final String MATCH = "ai_filter(body, 'Is it about ' || topic, recall => 0.95)";

  /** In a query, @ is the call, and # a query of the tickets that it matches. */
  private static PlannedQuery plan(String query) {
    return Quillfield.plan(
        query.replace("#", "(SELECT id FROM tickets JOIN teams ON @)").replace("@", MATCH),
        false,
        Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT @ FROM tickets, teams",
        "SELECT FROM tickets WHERE ai_filter(body, 'Late?', recall => 0.9)",
        "SELECT FROM tickets JOIN teams ON NOT @",
        "SELECT FROM tickets JOIN teams ON @ IS NOT TRUE",
        "SELECT FROM tickets JOIN teams ON @ = false",
        "SELECT FROM tickets JOIN teams ON @ OR id = 1",
        "SELECT FROM tickets LEFT JOIN teams ON @",
        "SELECT FROM tickets RIGHT JOIN teams ON @",
        "SELECT FROM tickets FULL JOIN teams ON team = team_id AND @",
        "SELECT FROM tickets WHERE NOT EXISTS (SELECT FROM teams WHERE @)",
        "SELECT FROM tickets WHERE id = 1 OR EXISTS (SELECT FROM teams WHERE @)",
        "SELECT FROM tickets WHERE (SELECT count(*) FROM teams WHERE @) = 0",
        "SELECT FROM tickets WHERE EXISTS (SELECT FROM teams WHERE @ HAVING count(*) = 0)",
        "SELECT EXISTS (SELECT FROM teams WHERE @) FROM tickets",
        "SELECT n FROM tickets, LATERAL (SELECT count(*) AS n FROM teams WHERE @) c",
        "SELECT count(*) FILTER (WHERE @) FROM tickets, teams",
        "SELECT FROM customers WHERE customer_id NOT IN #",
        "SELECT FROM customers WHERE customer_id > ALL #",
        "SELECT FROM customers WHERE country IN (SELECT count(*) FROM # m)",
        "SELECT FROM customers LEFT JOIN # m ON id = customer_id",
        "SELECT customer_id FROM customers EXCEPT #",
        "SELECT customer_id FROM customers EXCEPT ALL #",
        "SELECT id FROM # m GROUP BY id HAVING count(*) = 1",
        "SELECT FROM (SELECT count(*) OVER (PARTITION BY id) + 1 AS n FROM # m) c WHERE n = 2",
        "SELECT FROM (SELECT count(*) AS n FROM # m UNION ALL SELECT 1) c WHERE n = 0",
        "SELECT FROM (SELECT id, count(*) AS n FROM # m GROUP BY 1) c, LATERAL (SELECT WHERE n = 1) l",
        "SELECT FROM (SELECT count(*) AS n FROM # m) c, generate_series(n, 9)",
        "WITH m AS # SELECT FROM m a, m b WHERE a.id = b.id",
        "SELECT estimate_count() FROM tickets JOIN teams ON @",
        "SELECT ai_error(@) FROM tickets JOIN teams ON @",
        "SELECT FROM tickets JOIN teams ON ai_filter(body, topic, recall => 0.9, agreement => 0.9)",
        "SELECT FROM tickets JOIN teams ON ai_filter(body, topic, recall => 0.9, model => 'warm')"
      })
  void isRefusedWhereAMissCouldMakeAFalseRow(String query) {
    assertThatThrownBy(() -> plan(query))
        .hasMessageContaining("recall")
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM tickets, teams WHERE @",
        "SELECT DISTINCT id FROM # m",
        "SELECT DISTINCT ON (id) id, topic FROM tickets JOIN teams ON @ ORDER BY id, topic",
        "SELECT topic FROM tickets JOIN teams ON @ GROUP BY 1 ORDER BY count(*) DESC LIMIT 5",
        "SELECT name, ai_summarize(body) FROM tickets JOIN teams ON @ JOIN customers ON customer = customer_id",
        "SELECT FROM tickets JOIN teams ON ai_filter(format('%s: %s', ai_summarize(body), topic), 'Same?', recall => 0.9)",
        "SELECT FROM tickets JOIN teams ON @ WHERE ai_filter(body, 'Angry?')",
        "SELECT FROM tickets WHERE (SELECT count(*) FROM teams WHERE @) > 0",
        "SELECT FROM tickets WHERE team IN (SELECT team_id FROM teams WHERE @)",
        "SELECT customer_id FROM customers UNION #"
      })
  void ranksThePairsOfAJoinThatOnlyLosesRows(String query) {
    PlannedQuery plan = plan(query);

    assertThat(RecallSite.of(plan).orElseThrow())
        .isInstanceOfSatisfying(
            RecallSite.Eligible.class,
            site ->
                assertThat(
                        site.replace(plan, site.join().downTo(7))
                            .explain(_ -> OptionalDouble.empty()))
                    .asString()
                    .contains("likeness_between", "nth_largest", ":= 7"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE id NOT IN (SELECT customer_id FROM customers)",
        "WHERE NOT EXISTS (SELECT FROM customers WHERE customer_id = id)",
        "WHERE id = 1 OR EXISTS (SELECT FROM customers WHERE customer_id = id)",
        "WHERE team_id IN (SELECT country FROM customers)",
        "WHERE id > (SELECT max(customer_id) FROM customers)",
        "WHERE id > (SELECT country FROM customers WHERE name = 'last')",
        "WHERE (SELECT count(*) FROM customers WHERE customer_id = customer) = 0",
        "LEFT JOIN customers ON customer_id = customer WHERE name IS DISTINCT FROM 'test'",
        "JOIN customers ON customer_id = customer WHERE country = 1"
      })
  void thePromiseIsAboutTheRowsThatPlainConditionsLeave(String condition) {
    var site =
        (RecallSite.Eligible)
            RecallSite.of(plan("SELECT id FROM tickets JOIN teams ON @ " + condition))
                .orElseThrow();

    assertThat(Rels.nodes(site.whole()))
        .filteredOn(node -> !(node instanceof Rel.Compute))
        .first()
        .isEqualTo(site.join().join());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "last_value(id) OVER (ORDER BY team)",
        "max(id::numeric) OVER (ORDER BY team)",
        "array_agg(id) OVER (PARTITION BY status ORDER BY team)"
      })
  void aSideMayHaveAWindowThatSeesTies(String window) {
    assertThat(
            RecallSite.of(
                plan(
                    "SELECT w FROM (SELECT body, "
                        + window
                        + " AS w FROM tickets) t JOIN teams ON @")))
        .containsInstanceOf(RecallSite.Eligible.class);
  }

  @Test
  void soItMayIfItsRangeHasAnOffset() {
    aSideMayHaveAWindowThatSeesTies("last_value(id) OVER (ORDER BY team RANGE 1 PRECEDING)");
  }
}
