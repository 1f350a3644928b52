package dev.lanternfish.calls.answers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentAnswersTest {
  private final Random random = new Random(1);
  @AutoClose private final RecentAnswers recent = new RecentAnswers(256 << 10);

  @Test
  void givesAKeysLatestValueOrNothingThroughManyLaps() {
    long[] keys = random.longs(4000).toArray();
    byte[][] latest = new byte[keys.length][];

    int hits = 0;
    for (int step = 0; step < 200_000; step++) {
      int written = random.nextInt(keys.length);
      latest[written] =
          bytes(27 + random.nextInt(step % 10 == 0 ? 2 * RecentAnswers.MAX_RECORD_BYTES : 60));
      recent.put(7, keys[written], latest[written]);

      int asked = random.nextInt(keys.length);
      byte[] found = get(keys[asked]);
      if (found != null) {
        assertThat(found).isEqualTo(latest[asked]);
        hits++;
      }
    }
    assertThat(hits).isBetween(40_000, 160_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsNearlyAllThatFitsUntilItIsCleared(boolean wipes) {
    List<Long> keys = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      keys.add(random.nextLong());
      recent.put(7, keys.getLast(), bytes(67));
    }
    assertThat(keys).filteredOn(key -> get(key) != null).hasSizeGreaterThan(1950);

    if (wipes) {
      recent.clear();
    } else {
      recent.forget();
    }
    assertThat(keys).allMatch(key -> get(key) == null);
  }

  @Test
  void tellsApartKeysWithEqualHashes() {
    recent.put(1, 7, bytes(8));

    assertThat(RecentAnswers.hash(7, 1)).isEqualTo(RecentAnswers.hash(1, 7));
    assertThat(get(1)).isNull();
  }

  private byte[] get(long key) {
    return recent.get(7, new long[] {~key, key})[1];
  }

  private byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
