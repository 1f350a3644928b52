package dev.lanternfish.calls.outcomes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutcomeIndexTest {
  @TempDir private Path directory;

  @Test
  void itStaysWithinItsShareOfTheHeapAndGivesThatBack() {
    var spare = new AtomicLong(1 << 20);
    try (var index = new OutcomeIndex(directory, spare)) {
      fillAndCompare(index);
      assertThat(index.heapBytes()).isBetween(1L, 1L << 20);
    }
    assertThat(spare).hasValue(1 << 20);
  }

  @Test
  void aLargeIndexLeavesTheHeapAndFindsWhatAMapDoes() {
    try (var index = new OutcomeIndex(directory, new AtomicLong())) {
      fillAndCompare(index);
      assertThat(index.heapBytes()).isZero();
    }
  }

  @Test
  void anIndexWhoseDiskFailsStaysOnTheHeap() throws IOException {
    try (var index =
        new OutcomeIndex(Files.createFile(directory.resolve("no folder")), new AtomicLong())) {
      fillAndCompare(index);
      assertThat(index.heapBytes()).isPositive();
    }
  }

  private static void fillAndCompare(OutcomeIndex index) {
    var random = new SplittableRandom(1);
    Map<OutcomeKey, OutcomeIndex.Location> plain = new HashMap<>();
    for (int i = 0; i < 100_000; i++) {
      var key = new OutcomeKey(0, i == 0 ? 0 : random.nextLong(), random.nextInt());
      plain.put(key, new OutcomeIndex.Location(random.nextLong(), i / 1000, i % 1000, i % 7));
      index.add(key, plain.get(key));
    }
    assertThat(plain.keySet())
        .allMatch(key -> plain.get(key).equals(index.get(key)))
        .allMatch(key -> index.get(new OutcomeKey(0, key.high(), ~key.low())) == null);
  }
}
