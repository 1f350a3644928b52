package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProxySitesTest {
  private static final Term.Literal LABELS =
      new Term.Literal(SqlType.arrayOf(SqlType.TEXT), List.of("a", "b"));

  private static List<ProxySite> sitesOf(PlannedQuery plan) {
    return plan.proxySites((_, _) -> Optional.of(List.of(LABELS)));
  }

  private static PlannedQuery plan(String sql) {
    return Quillfield.plan(sql.replace("~", "agreement => 0.9"), false, Long.MAX_VALUE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          true;  ai_classify(body, ARRAY(SELECT topic FROM teams), ~) FROM tickets
          true;  ai_classify(body, (SELECT array_agg(DISTINCT topic) FROM teams), ~) FROM tickets
          true;  ai_classify(body, ARRAY(SELECT topic FROM teams ORDER BY team_id) || 'other'::text, ~) FROM tickets
          true;  ai_classify(body, (SELECT string_to_array(topic, ',') FROM teams WHERE team_id = 1), ~) FROM tickets
          true;  ai_classify(body, l, ~) FROM tickets, (SELECT array_agg(topic) AS l FROM teams) t
          true;  ai_classify(body, ARRAY(SELECT topic FROM teams), ~) FROM tickets JOIN customers ON customer = customer_id
          true;  CASE WHEN status = 'open' THEN ai_summarize(body) ELSE ai_classify(body, ARRAY(SELECT topic FROM teams), ~) END FROM tickets
          true;  ai_classify(body, ARRAY(SELECT topic FROM teams), ~) FROM tickets WHERE ai_filter(body, 'Late?')
          false; ai_classify(body, ARRAY(SELECT topic FROM teams WHERE team_id = team), ~) FROM tickets
          false; ai_classify(body, ARRAY(SELECT topic FROM teams) || status, ~) FROM tickets
          false; ai_classify(body, ARRAY(SELECT topic FROM teams WHERE random() < 0.5), ~) FROM tickets
          false; ai_classify(body, ARRAY(SELECT ai_summarize(topic) FROM teams), ~) FROM tickets
          false; ai_classify(body, l, ~) FROM tickets LEFT JOIN (SELECT array_agg(topic) AS l FROM teams) t ON id > 5
          false; ai_classify(body, ARRAY[topic, 'b'], ~) FROM tickets, teams
          true;  ai_sentiment(ai_translate(body, 'English'), ~) FROM tickets
          true;  CASE WHEN ai_filter(body, 'Late?') THEN ai_sentiment(body, ~) END FROM tickets
          true;  id FROM tickets WHERE ai_filter(body, 'Late?', ~) AND ai_filter(body, 'Rude?', ~)
          false; ai_sentiment(min(ai_summarize(body)), ~) FROM tickets GROUP BY customer
          """)
  void aCallIsEligibleIfItsRowsShareAQuestionAndCanBeSampled(boolean eligible, String query) {
    PlannedQuery plan = plan("SELECT " + query);

    assertThat(sitesOf(plan))
        .isNotEmpty()
        .hasOnlyElementsOfType(eligible ? ProxySite.Eligible.class : ProxySite.Ineligible.class);
    for (ProxySite site : sitesOf(plan)) {
      if (site instanceof ProxySite.Eligible each) {
        assertThat(each.assign(plan, "key").plan().callSites())
            .extracting(CallSite::proxy)
            .containsOnlyOnce("key");
        assertThat(each.rows().sample(List.of(new RowSampler.Draw(1, 0.001))).plan().callSites())
            .hasSameSizeAs(each.earlierSites());
        assertThat(each.rows().count().plan().callSites()).isEmpty();
      }
    }
  }

  @Test
  void twoUsesOfACallWithLabelsFromATableGetNoProxiesOfTheirOwn() {
    PlannedQuery plan =
        plan(
            """
            SELECT id, ai_classify(body, ARRAY(SELECT topic FROM teams), ~) FROM tickets WHERE id % 4 = 0
            EXCEPT SELECT id, ai_classify(body, ARRAY(SELECT topic FROM teams), ~) FROM tickets""");

    assertThat(sitesOf(plan)).hasSize(2).hasOnlyElementsOfType(ProxySite.Ineligible.class);
  }
}
