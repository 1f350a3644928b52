package dev.lanternfish.calls.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdMapTest {
  @ParameterizedTest
  @ValueSource(ints = {0, -50, Integer.MAX_VALUE - 50})
  void itAgreesWithAHashMapAsItFillsAndEmpties(int firstId) {
    Random random = new Random(1);
    IdMap<Integer> map = new IdMap<>();
    Map<Integer, Integer> expected = new HashMap<>();
    for (int step = 0; step < 5000; step++) {
      int id = firstId + random.nextInt(100);
      boolean filling = step / 500 % 2 == 0;
      if (filling && random.nextBoolean()) {
        map.put(id, step);
        expected.put(id, step);
      } else {
        assertThat(map.remove(id)).isEqualTo(expected.remove(id));
      }

      assertThat(map.get(id)).isEqualTo(expected.get(id));
      assertThat(map.size()).isEqualTo(expected.size());
      assertThat(map.values()).containsExactlyInAnyOrderElementsOf(expected.values());
    }
  }
}
