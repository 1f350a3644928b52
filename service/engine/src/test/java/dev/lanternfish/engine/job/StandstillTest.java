package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.engine.activity.Progress;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StandstillTest {
  private static final Progress ALMOST = Progress.NONE.withFraction(0.9);

  private long nanos;

  private final Standstill standstill =
      new Standstill(
          new Ticker() {
            @Override
            public long read() {
              return nanos;
            }
          });

  /** The reason after these new figures have stood for long enough. */
  private Optional<String> afterStanding(
      Progress shown, double processorSeconds, Optional<String> remoteTable) {
    assertThat(standstill.reason(shown, Bottleneck.NO_CALLS, 0, remoteTable)).isEmpty();
    nanos += Standstill.NOTABLE.toNanos();
    return standstill.reason(shown, Bottleneck.NO_CALLS, processorSeconds, remoteTable);
  }

  @Test
  void aSetbackIsTheReasonUntilTheJobGetsFurther() {
    standstill.setBack(ALMOST, "lost worker-1");

    assertThat(afterStanding(ALMOST, 9, Optional.empty()).orElseThrow())
        .contains("again", "lost worker-1");
    assertThat(afterStanding(ALMOST.withFraction(0.99), 9, Optional.empty()).orElseThrow())
        .contains("computing, with 9 s");
  }

  @Test
  void aJobThatDoesNothingIsNotSaidToCompute() {
    assertThat(afterStanding(ALMOST, 0, Optional.empty()).orElseThrow())
        .contains("no work for 10 s");
  }

  @Test
  void aSilentServerIsNamed() {
    assertThat(afterStanding(ALMOST, 0, Optional.of("ops.public.orders")).orElseThrow())
        .contains("PostgreSQL", "ops.public.orders", "10 s");
  }

  @Test
  void aKnownReasonStands() {
    assertThat(afterStanding(ALMOST.withWaitingFor("memory"), 0, Optional.empty())).isEmpty();
  }
}
