package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.plan.LimitReach;
import dev.lanternfish.plan.ModelCall;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitReachTest {
  private static final String CALL = "ai_sentiment(body, agreement => 0.9)";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT %s FROM tickets                                            | false
          SELECT id FROM tickets WHERE %s = status LIMIT 5                  | true
          SELECT id FROM tickets WHERE %s = status ORDER BY id LIMIT 5      | true
          SELECT id FROM tickets JOIN teams ON %s = topic LIMIT 5           | true
          SELECT id FROM tickets ORDER BY %s LIMIT 5                        | false
          SELECT %s, count(*) FROM tickets GROUP BY 1 LIMIT 5               | false
          SELECT rank() OVER (ORDER BY %s) FROM tickets LIMIT 5             | false
          """)
  void aCallCanHaveAProxyOnlyIfNoLimitReachesIt(String sql, boolean reached) {
    PlannedQuery query = Quillfield.plan(sql.formatted(CALL), false, Long.MAX_VALUE);

    assertThat(new LimitReach(query.plan()).ofLimits().anyMatch(ModelCall.class::isInstance))
        .isEqualTo(reached);
    assertThat(query.proxySites((_, _) -> Optional.empty()))
        .singleElement()
        .isInstanceOf(reached ? ProxySite.Ineligible.class : ProxySite.Eligible.class);
  }

  @Test
  void aCursorReachesNoFurtherThanALimit() {
    assertThat(
            Quillfield.plan("SELECT " + CALL + " FROM tickets", false, 10)
                .proxySites((_, _) -> Optional.empty()))
        .singleElement()
        .isInstanceOf(ProxySite.Ineligible.class);
    assertThat(
            Quillfield.plan("SELECT count(" + CALL + ") FROM tickets", false, 10)
                .proxySites((_, _) -> Optional.empty()))
        .singleElement()
        .isInstanceOf(ProxySite.Eligible.class);
  }
}
