package dev.lanternfish.calls.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NumberedTest {
  @Test
  void itHoldsWhatAMapWouldEvenWhereIdsWrapRound() {
    Random random = new Random(1);
    var calls = new Numbered<String>();
    Map<Integer, String> expected = new HashMap<>();
    int next = Integer.MAX_VALUE - 20_000;
    for (int step = 0; step < 200_000; step++) {
      int id = next - random.nextInt(step % 50 == 0 ? 5000 : 10);
      if (random.nextInt(4) == 0) {
        calls.put(++next, "call " + next);
        expected.put(next, "call " + next);
      } else if (random.nextInt(4) == 0) {
        assertThat(calls.get(id)).isEqualTo(expected.get(id));
      } else {
        assertThat(calls.remove(id)).isEqualTo(expected.remove(id));
      }
      assertThat(calls.size()).isEqualTo(expected.size());
    }
    assertThat(calls.values()).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected.values());
  }
}
