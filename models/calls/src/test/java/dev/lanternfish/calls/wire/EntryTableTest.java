package dev.lanternfish.calls.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryTableTest {
  private static final int WIDTH = 3;

  /** The inverse of the table's multiplier, so that its small multiples all have one hash. */
  private static final long SAME_HASH = 0xF1DE83E19937733DL;

  private record Key(long first, int rest) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itFindsWhatAMapDoesWhileItGrows(long seed) {
    var random = new SplittableRandom(seed);
    Map<Key, Long> plain = new HashMap<>();
    long slots = 5;
    EntryTable table = table(slots);
    for (int step = 0; step < 30_000; step++) {
      var key = new Key(first(random), random.nextInt(-1, 2));
      long entry = table.find(key.first, key.rest);

      assertThat(entry == EntryTable.ABSENT ? null : table.get(entry, 2)).isEqualTo(plain.get(key));

      if (entry == EntryTable.ABSENT) {
        if (!table.hasRoomFor(1)) {
          slots += 2 + random.nextLong(slots);
          EntryTable larger = table(slots);
          larger.addAll(table);
          table = larger;
        }
        entry = table.add(key.first);
        table.set(entry, 1, (long) key.rest << Integer.SIZE | random.nextLong(1L << Integer.SIZE));
      }
      plain.put(key, random.nextLong());
      table.set(entry, 2, plain.get(key));
    }
    assertThat(table.size()).isEqualTo(plain.size());
  }

  /** Some keys crowd the first slot or the last, and most of them come again. */
  private static long first(SplittableRandom random) {
    return switch (random.nextInt(4)) {
      case 0 -> random.nextLong();
      case 1 -> random.nextLong(-20, 20) * SAME_HASH;
      default -> random.nextLong(3_000);
    };
  }

  private static EntryTable table(long slots) {
    long[] zeros = new long[(int) EntryTable.bytes(slots, WIDTH) / Long.BYTES];
    return new EntryTable(MemorySegment.ofArray(zeros), slots, WIDTH);
  }
}
