package dev.lanternfish.calls.answers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RecentAnswersTest {
  private final Random random = new Random(1);
  @AutoClose private final RecentAnswers recent = new RecentAnswers(256 << 10);

  @Test
  void givesAKeysLatestValueOrNothingThroughManyLaps() {
    byte[][] keys = new byte[4000][];
    byte[][] latest = new byte[keys.length][];
    Arrays.setAll(keys, _ -> bytes(41));
    int hits = 0;
    for (int step = 0; step < 200_000; step++) {
      int written = random.nextInt(keys.length);
      latest[written] =
          bytes(random.nextInt(step % 10 == 0 ? 2 * RecentAnswers.MAX_RECORD_BYTES : 60));
      recent.put(keys[written], latest[written]);

      int asked = random.nextInt(keys.length);
      byte[] found = recent.get(keys[asked]);
      if (found != null) {
        assertThat(found).isEqualTo(latest[asked]);
        hits++;
      }
    }
    assertThat(hits).isBetween(40_000, 160_000);
  }

  @Test
  void keepsNearlyAllThatFitsUntilItIsCleared() {
    List<byte[]> keys = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      keys.add(bytes(41));
      recent.put(keys.getLast(), bytes(40));
    }
    assertThat(keys).filteredOn(key -> recent.get(key) != null).hasSizeGreaterThan(1950);

    recent.clear();
    assertThat(keys).allMatch(key -> recent.get(key) == null);
  }

  @Test
  void tellsApartKeysWithEqualHashes() {
    byte[] key = {0, 31};
    byte[] twin = {1, 0};
    recent.put(key, bytes(8));

    assertThat(Arrays.hashCode(twin)).isEqualTo(Arrays.hashCode(key));
    assertThat(recent.get(twin)).isNull();
  }

  private byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
