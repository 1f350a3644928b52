package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.expr.key.DrawFilter;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.planner.estimate.EstimateSite;
import dev.lanternfish.planner.estimate.SampleRates;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EstimatePlansTest {
  /** The inputs decide whether the coordinator keeps every outcome. */
  @Test
  void embeddingsCountAsInputsThoughFewRequestsCarryThem() {
    var plan =
        Quillfield.plan("SELECT ai_embed(body) FROM tickets LIMIT 100000", false, Long.MAX_VALUE)
            .plan();

    assertThat(plan.estimatedCalls()).isLessThan(1000);
    assertThat(plan.estimatedInputs()).isBetween(50_000L, 100_000L);
  }

  @Test
  void theRateOfASampleReachesItsScan() {
    PlannedQuery plan =
        Quillfield.plan(
            "SELECT status, estimate_share(ai_filter(body, 'angry?')) FROM tickets WHERE team IN (SELECT team_id FROM teams) GROUP BY 1",
            false,
            Long.MAX_VALUE);
    var rates = new SampleRates(new TreeMap<>(Map.of(1L, 0.002, 2L, 0.001)), 0.001);

    PlannedQuery sampled =
        plan.resume(
            Phase.NORMALIZE,
            rel -> EstimateSite.next(rel).orElseThrow().lower(rates, rows -> 3 * rows));

    assertThat(scansOfTexts(sampled))
        .singleElement()
        .satisfies(
            scan ->
                assertThat(String.valueOf(scan.filter()))
                    .contains("sample_draw", "value=0.002", "sample_rate"));
    assertThat(sampled.estimatedCalls()).isEqualTo(3 * 9_704);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          avg(ai_filter(body, 'angry?')::int), count(*) FROM tickets | estimate_share would ask about 9,704 rows
          team, avg(ai_score(body, 'urgent?')) FROM tickets GROUP BY 1 | estimate_avg would ask about 3,689,000 rows
          mood, count(*) FROM (SELECT ai_sentiment(body) AS mood FROM tickets) t GROUP BY 1 | estimate_count would ask about 9,704 rows
          count(*) FROM tickets WHERE ai_filter(body, 'angry?') | estimate_count would
          count(*) FILTER (WHERE ai_filter(body, 'angry?')) FROM tickets | estimate_count would
          """)
  void explainSuggestsAnEstimateThatSavesTenTimesTheCalls(String query, String hint) {
    assertThat(Quillfield.explain("SELECT " + query)).contains("Hint: " + hint);
  }

  @Test
  void theListOfAJoinsDrawnRowsReadsNoTextAndReachesTheScanOfTheTexts() {
    PlannedQuery plan =
        Quillfield.plan(
            "SELECT topic, estimate_share(ai_filter(body, 'angry?')) FROM teams JOIN tickets ON team = team_id GROUP BY 1",
            false,
            Long.MAX_VALUE);
    EstimateSite site = EstimateSite.next(plan.after(Phase.NORMALIZE).rel()).orElseThrow();
    var rates = new SampleRates(new TreeMap<>(), 0.001);

    PlannedQuery list =
        new Planner(new Quillfield())
            .plan(site.sourceRows(rates).orElseThrow(), Quillfield.CONTEXT, null, Long.MAX_VALUE);
    PlannedQuery sampled =
        plan.resume(
            Phase.NORMALIZE,
            _ -> site.lower(rates.among(DrawFilter.of(new double[] {0.5})), rows -> rows));

    assertThat(scansOfTexts(list)).isEmpty();
    assertThat(scansOfTexts(sampled)).singleElement().asString().contains("sample_listed");
  }

  private static Stream<Scan> scansOfTexts(PlannedQuery plan) {
    return plan.plan().fragments().stream()
        .flatMap(fragment -> fragment.scan().stream())
        .filter(scan -> scan.source().name().equals("tickets") && scan.columns().contains(4));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "estimate_share(ai_filter(body, 'angry?')) FROM tickets",
        "estimate_share(ai_sentiment(body) = 'negative'), count(*) FROM tickets",
        "estimate_count() FROM tickets WHERE ai_filter(body, 'angry?')",
        "estimate_count() FILTER (WHERE ai_filter(body, 'angry?')) FROM tickets",
        "ai_sentiment(body), estimate_count(), estimate_high(estimate_count()) FROM tickets GROUP BY 1"
      })
  void explainPricesOneSample(String query) {
    assertThat(Quillfield.explain("SELECT " + query))
        .contains("total: calls 9704,")
        .doesNotContain("every qualifying row");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "customer, avg(ai_score(body, 'urgent?')) FROM tickets GROUP BY 1",
        "avg(ai_score(topic, 'urgent?')) FROM teams",
        "max(ai_score(body, 'urgent?')), avg(ai_score(body, 'urgent?')) FROM tickets",
        "count(DISTINCT ai_sentiment(body)) FROM tickets",
        "count(*) FROM tickets WHERE ai_filter(body, 'angry?') GROUP BY ROLLUP (team)",
        "count(*) FROM (SELECT DISTINCT ai_sentiment(body) FROM tickets) t",
        "DISTINCT ai_sentiment(body) FROM tickets",
        "team, estimate_count(error => 0.001) FROM tickets WHERE ai_filter(body, 'angry?') GROUP BY 1"
      })
  void explainSuggestsNoEstimateThatWouldBeRefusedOrSaveLittle(String query) {
    assertThat(Quillfield.explain("SELECT " + query)).doesNotContain("Hint: estimate");
  }
}
