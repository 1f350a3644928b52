package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.logical.Rel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ResumedPlanningTest {
  private static final String QUERY =
      "SELECT ai_summarize(body) FROM tickets JOIN teams ON team = team_id WHERE ai_filter(body, topic)";

  private static List<Fragment> fragments(String sql) {
    return Quillfield.plan(sql, false, Long.MAX_VALUE).plan().fragments();
  }

  @ParameterizedTest
  @EnumSource
  void aDecisionThatChangesNothingGivesTheSamePlan(Phase phase) {
    PlannedQuery resumed = Quillfield.plan(QUERY, false, Long.MAX_VALUE).resume(phase, rel -> rel);

    assertThat(resumed.plan().fragments()).isEqualTo(fragments(QUERY));
  }

  @Test
  void theLaterPhasesWorkOnADecision() {
    PlannedQuery resumed =
        Quillfield.plan(QUERY, false, Long.MAX_VALUE)
            .resume(Phase.ORDER_JOINS, rel -> new Rel.Limit(rel, 0, 5));

    assertThat(resumed.plan().limitedSites()).containsExactlyInAnyOrder(0, 1);
  }
}
