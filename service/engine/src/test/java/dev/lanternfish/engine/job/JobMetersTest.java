package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.activity.Admission;
import dev.lanternfish.engine.activity.Progress;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobMetersTest {
  @Test
  void aQueuedJobIsNotStalled() {
    assertThat(stalledSince(Admission.WAIT + " among the large statements")).isEqualTo(9);
    assertThat(stalledSince("memory: other statements hold it all")).isEqualTo(1);
  }

  private static long stalledSince(String waitingFor) {
    var progress = new Progress(0, 0, 0, CallStats.ZERO, Map.of(), 0, waitingFor);
    return new JobMeters.Mark(progress, 1).then(progress, 9).sinceNanos();
  }
}
