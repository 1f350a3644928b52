package dev.lanternfish.fakemodel;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlidingWindowTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long TICK = 10_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void agreesWithCountingByHandThroughLateStampsAndLongGaps(int seed) {
    Random random = new Random(seed);
    SlidingWindow window = new SlidingWindow(Duration.ofSeconds(1));
    List<Long> stamps = new ArrayList<>();
    long now = 5 * SECOND;
    for (int i = 0; i < 3000; i++) {
      now += TICK * (random.nextInt(400) == 0 ? random.nextInt(3_000_000) : random.nextInt(2000));
      long stamp = now - (random.nextInt(10) == 0 ? TICK * random.nextInt(300_000) : 0);
      stamps.add(stamp);
      window.add(stamp, 1);
      assertThat(window.sum(stamp)).isEqualTo(countEndingAt(stamps, stamp));
    }
    assertThat(window.most())
        .isEqualTo(
            stamps.stream().mapToLong(end -> countEndingAt(stamps, end)).max().orElseThrow());
  }

  private static long countEndingAt(List<Long> stamps, long end) {
    return stamps.stream().filter(stamp -> stamp > end - SECOND && stamp <= end).count();
  }
}
