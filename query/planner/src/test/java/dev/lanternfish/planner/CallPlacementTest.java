package dev.lanternfish.planner;

import static dev.lanternfish.planner.Quillfield.explain;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Where calls stand in a plan. EXPLAIN prints parents first, so what is printed later runs earlier.
 */
class CallPlacementTest {
  private static final String JOB =
      """
      SELECT id, CASE WHEN status = 'open' THEN ai_summarize(body) ELSE ai_classify(body, ARRAY['a', 'b']) END AS result
      FROM tickets WHERE id > 1000000000""";

  @Test
  void theOvernightJobIsOneFragmentOnTheWorkers() {
    assertThat(Quillfield.plan(JOB, true, Long.MAX_VALUE).explain(_ -> OptionalDouble.empty()))
        .containsExactly(
            "Receive from the workers",
            "  Write digest",
            "    Project id, result := CASE WHEN status = 'open' THEN answer#0 ELSE answer#1 END  (rows ~1000000001)",
            "      ModelCall  (rows ~1000000001)",
            "        | #0 ai_summarize(body) when status = 'open'",
            "        | #1 ai_classify(body, '{a,b}') when NOT ((status = 'open') IS TRUE)",
            "        Filter id > 1000000000  (rows ~1000000001)",
            "          Scan tickets (id, status, body)  (rows ~2000000000)",
            "Estimated model calls, if no answer is stored:",
            "  #0 ai_summarize on small: calls 100000000, input tokens 11500000000, output tokens 5000000000, cost 4725.0000",
            "  #1 ai_classify on small: calls 900000000, input tokens 105300000000, output tokens 4500000000, cost 18495.0000",
            "  total: calls 1000000000, input tokens 116800000000, output tokens 9500000000, cost 23220.0000, time at the quota 18.5 h");
  }

  /**
   * Only a marked call's pieces wait for the store to have their answers, so that two runs agree.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2 | SELECT id FROM %s WHERE NOT EXISTS (SELECT %s)
          2 | SELECT id FROM %s WHERE NOT EXISTS (SELECT %s) LIMIT 1000
          2 | SELECT id FROM %s WHERE (SELECT count(*) %s) < 2
          2 | SELECT sum((SELECT max(team_id) %2$s)) FROM %1$s
          2 | SELECT * FROM (SELECT team, (SELECT count(*) %2$s) FROM %1$s) c JOIN teams ON team = team_id
          2 | SELECT id FROM %s WHERE EXISTS (SELECT %s)
          2 | SELECT id FROM %s WHERE (SELECT count(*) %s) > 2
          2 | SELECT id FROM %s WHERE id < (SELECT max(team_id) %s)
          3 | SELECT id FROM %s WHERE EXISTS (SELECT 1 %2$s UNION SELECT 2 %2$s)
          3 | SELECT id FROM %s, LATERAL (SELECT count(*) %s HAVING count(*) < 2) few
          4 | SELECT CASE WHEN ai_filter(body, 'Is it?') THEN (SELECT count(*) %2$s) END FROM tickets t
          """)
  void everyRunOfAPredicateThatAJobRepeatsIsMarkedAsACopy(int runs, String query) {
    String sql =
        query.formatted(
            "(SELECT * FROM tickets WHERE ai_filter(body, 'Is it?')) t",
            "FROM teams WHERE topic::int > t.id");

    assertThat(
            Quillfield.planJob(sql).plan().fragments().stream()
                .flatMap(fragment -> fragment.root().descendants())
                .flatMap(
                    node -> node instanceof ModelCall call ? call.asks().stream() : Stream.empty()))
        .hasSize(runs)
        .allMatch(ask -> ask.site().original() != null);
  }

  @Test
  void aPlanSurvivesJson() {
    DistributedPlan plan =
        Quillfield.plan(
                """
        SELECT topic, count(*) FILTER (WHERE id > 5), rank() OVER (ORDER BY topic), ai_agg(body, 'themes')
        FROM tickets LEFT JOIN teams ON team = team_id, generate_series(1, 2) WHERE ai_filter(body, 'urgent?')
        GROUP BY ROLLUP (topic) ORDER BY 2 LIMIT 5""",
                true,
                Long.MAX_VALUE)
            .plan();
    assertThat(Json.read(Json.write(plan), DistributedPlan.class)).isEqualTo(plan);
  }

  @Test
  void topKRunsBeforeTheSelectListsCalls() {
    String sql = "SELECT ai_summarize(body) FROM tickets ORDER BY id LIMIT 10 OFFSET 5";
    assertThat(explain(sql))
        .containsSubsequence(
            "ModelCall in order", "Limit 10 offset 5", "Top 15", "total: calls 10,");
    assertThat(Quillfield.plan(sql, false, Long.MAX_VALUE).plan().limitedSites())
        .containsExactly(0);
  }

  @Test
  void aPredicateUnderOrderByAndLimitIsAskedInOrder() {
    assertThat(
            explain(
                "SELECT id FROM tickets WHERE ai_filter(body, 'urgent?') AND status = 'open' ORDER BY id LIMIT 10 OFFSET 2"))
        .containsSubsequence(
            "Limit 10",
            "ModelCall in order until 12 rows pass",
            "Sort by id",
            "Filter status = 'open'");
  }

  @Test
  void withoutALimitCallsComeBeforeTheSort() {
    assertThat(explain("SELECT ai_summarize(body) FROM tickets ORDER BY id"))
        .containsSubsequence("Sort by id", "ModelCall")
        .doesNotContain("in order");
  }

  @Test
  void aClientThatReadsInPartHasTheCallsOnItsCoordinator() {
    DistributedPlan plan =
        Quillfield.plan("SELECT ai_summarize(body) FROM tickets ORDER BY id", false, 50).plan();
    assertThat(plan.root().root()).isInstanceOf(ModelCall.class);
    assertThat(plan.limitedSites()).containsExactly(0);
  }

  @Test
  void explainSaysWhenALimitSavesNoCalls() {
    assertThat(explain("SELECT id FROM tickets ORDER BY ai_summarize(body) LIMIT 1"))
        .contains("whatever the LIMIT: ORDER BY needs the answers");
    assertThat(explain("SELECT DISTINCT ai_sentiment(body) FROM tickets LIMIT 1"))
        .contains("whatever the LIMIT: GROUP BY, DISTINCT");
  }

  @Test
  void explainSaysWhichOfTwoSubqueriesALimitCannotStop() {
    String exists =
        "EXISTS (SELECT FROM tickets WHERE customer = customer_id AND ai_filter(body, '%s'))";
    String sql = "SELECT name FROM customers WHERE " + exists.formatted("angry?");
    assertThat(explain(sql + " LIMIT 5"))
        .contains("FirstMatch paced by the LIMIT")
        .doesNotContain("whatever the LIMIT");
    String both = sql + " AND " + exists.formatted("solved?");
    assertThat(explain(both + " LIMIT 5"))
        .containsOnlyOnce("paced by the LIMIT")
        .doesNotContain("whatever the LIMIT");
    assertThat(explain(both + " LIMIT 10000000"))
        .containsOnlyOnce("paced by the LIMIT")
        .containsOnlyOnce("every qualifying group is asked");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT id FROM tickets WHERE ai_filter(body, 'q') UNION ALL SELECT 1 LIMIT 5 | until 5 rows pass
      SELECT id, count(*) OVER () FROM tickets WHERE ai_filter(body, 'q') LIMIT 5 | LIMIT: a window function needs the answers
      SELECT team, count(*) FROM tickets WHERE ai_filter(body, 'q') GROUP BY 1 LIMIT 199 | paced by the LIMIT
      SELECT team, count(*) FROM tickets WHERE ai_filter(body, 'q') GROUP BY 1 LIMIT 200 | LIMIT: GROUP BY, DISTINCT
      SELECT id FROM tickets JOIN teams ON topic = ai_sentiment(body) ORDER BY team_id LIMIT 5 | LIMIT: ORDER BY starts with the other side
      WITH r AS (SELECT id, random() FROM tickets ORDER BY ai_sentiment(body) LIMIT 9) SELECT 1 FROM r a JOIN r b USING (id) | LIMIT: ORDER BY needs the answers
      """)
  void explainSaysWhetherALimitReachesACallAndIfNotWhy(String sql, String expected) {
    assertThat(explain(sql)).contains(expected);
  }

  @Test
  void theCheckerRefusesABrokenPlan() {
    Variable unknown = new Variable("unknown", SqlType.BOOLEAN);
    assertThatThrownBy(
            () ->
                Invariants.check(
                    new Query(new Rel.Filter(Rel.ONE_ROW, unknown), List.of()), Set.of()))
        .hasMessageContaining("not computed");
    PlanNode paced =
        new ModelCall(
            new ValueRows(List.of(), List.of()),
            List.of(),
            List.of(),
            false,
            Limit.ALL,
            Pace.EXACT);
    assertThatThrownBy(
            () ->
                PacingChecker.check(
                    new Fragment(0, paced, Fragment.Placement.COORDINATOR, Partitioning.GATHER)))
        .hasMessageContaining("no LIMIT");
    assertThatThrownBy(
            () ->
                PacingChecker.check(
                    new Fragment(
                        0,
                        new Limit(paced, 0, 1),
                        Fragment.Placement.WORKERS,
                        Partitioning.GATHER)))
        .hasMessageContaining("several tasks");
  }

  @Test
  void aJoinIsPacedOnlyIfItsOtherSideCanBeHeld() {
    String sql = "SELECT id FROM tickets JOIN %s = ai_sentiment(body) ORDER BY id LIMIT 5";
    assertThat(explain(sql.formatted("teams ON topic")))
        .containsSubsequence(
            "already in order", "HashJoin", "in order paced by the LIMIT", "Sort by id");
    assertThat(explain(sql.formatted("customers ON name"))).contains("paced by the LIMIT");
    assertThat(explain(sql.formatted("(SELECT status AS name FROM tickets) other ON name")))
        .contains("whatever the LIMIT: a join");
  }

  @Test
  void aCallThatEveryRowNeedsHasNoGuardedTwin() {
    assertThat(
            explain(
                "SELECT CASE WHEN team = 1 THEN ai_summarize(body) END, ai_summarize(body), ai_error(ai_summarize(body)) FROM tickets"))
        .containsOnlyOnce("ai_summarize(body)")
        .doesNotContain(" when ");
  }

  @Test
  void theSelectListReusesAPredicatesAnswer() {
    assertThat(
            explain(
                "SELECT ai_sentiment(body) FROM tickets WHERE ai_sentiment(body) <> 'neutral' LIMIT 3"))
        .containsOnlyOnce("ai_sentiment(body)");
  }

  @Test
  void eachPredicateIsAStepOfItsOwn() {
    assertThat(
            explain(
                "SELECT id FROM tickets WHERE ai_filter(body, 'urgent?') AND ai_sentiment(body) = 'negative'"))
        .containsSubsequence(
            "#0 ai_filter", "keep answer#0", "#1 ai_sentiment", "keep answer#1 = 'negative'")
        .doesNotContain(" when ");
  }

  @Test
  void aSampleIsDrawnBeforeAJoinRepeatsItsRow() {
    String sql =
        "SELECT s FROM (SELECT customer_id, ai_summarize(name%s) AS s FROM customers) c JOIN tickets ON customer = customer_id";
    assertThat(explain(sql.formatted(""))).containsSubsequence("ModelCall", "HashJoin");
    assertThat(explain(sql.formatted(", model => 'warm'")))
        .containsSubsequence("HashJoin", "ModelCall");
  }

  @Test
  void aFullJoinOnACallAboutBothSidesIsRefused() {
    assertThatThrownBy(
            () -> explain("SELECT id FROM tickets FULL JOIN teams ON ai_filter(body, topic)"))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
  }

  /** Every statement's reply waits for its record. */
  @Test
  void onlyExplainReadsASample() {
    int before = Quillfield.SAMPLES.get();
    PlannedQuery job = Quillfield.plan(JOB, false, Long.MAX_VALUE);
    job.explainAnalyze(List.of(), Map.of(), CallStats.ZERO);
    assertThat(Quillfield.SAMPLES).hasValue(before);
    job.explain(_ -> OptionalDouble.empty());
    assertThat(Quillfield.SAMPLES).hasValueGreaterThan(before);
  }

  @Test
  void explainAnalyzeGivesTheFiguresOfEachSite() {
    List<String> lines =
        Quillfield.plan(JOB, false, Long.MAX_VALUE)
            .explainAnalyze(
                List.of(), Map.of(1, new CallStats(9, 1, 2, 3, 4, 50, 60, 0.5)), CallStats.ZERO);
    assertThat(lines)
        .anyMatch(line -> line.startsWith("  #0 ai_summarize on small: calls 0,"))
        .contains(
            "  total: calls 9, input tokens 50, output tokens 60, cost 0.5000, retries 1, hedges 2, shared 3, cache hits 4");
  }
}
