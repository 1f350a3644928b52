package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Which joins have their pairs listed as candidates. */
class CandidateJoinTest {
  private static final String LABELS = "(SELECT * FROM teams LIMIT 26) l";
  private static final String TICKETS = "(SELECT * FROM tickets LIMIT 10000) t";
  private static final String COUNTS =
      "SELECT team_id, count(id) FROM %s ON ai_sentiment(body) = topic %s GROUP BY 1 ORDER BY 1 LIMIT 5";

  static Stream<String> joins() {
    return Lists.cartesianProduct(
            List.of("%1$s %3$s JOIN %2$s", "%2$s %3$s JOIN %1$s"), List.of("INNER", "LEFT", "FULL"))
        .stream()
        .map(parts -> parts.getFirst().formatted(LABELS, TICKETS, parts.getLast()));
  }

  @ParameterizedTest
  @MethodSource("joins")
  void aJoinWhoseOnlyKeyIsAnAnswerIsHashed(String join) {
    assertThat(triesPairs(COUNTS.formatted(join, ""))).isFalse();
  }

  @Test
  void oneThatHasAPlainKeyTooIsTried() {
    assertThat(triesPairs(COUNTS.formatted(LABELS + " LEFT JOIN " + TICKETS, "AND team = team_id")))
        .isTrue();
  }

  @Test
  void noPairIsAskedAboutBeforeALookedUpKeyIsTested() {
    String partner =
        "SELECT team_id FROM %s WHERE team_id = (SELECT team_id FROM teams WHERE topic = status) AND ai_filter(body || topic, 'Is it?') ORDER BY 1 LIMIT 1"
            .formatted(LABELS);

    assertThat(
            triesPairs(
                "SELECT id, (%s) FROM %s ORDER BY 2, 1 LIMIT 10".formatted(partner, TICKETS)))
        .isFalse();
  }

  private static boolean triesPairs(String sql) {
    Query bound = Planner.withNamedOutputs(Quillfield.bind(sql, Quillfield.CONTEXT).query(), null);
    Rel plan = Quillfield.pipeline().withCandidatesFirst().finish(List.of(bound)).getLast().rel();
    return SharedQueries.nodes(plan).stream().anyMatch(Rel.SumUpPartners.class::isInstance);
  }
}
