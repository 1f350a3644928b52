package dev.lanternfish.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.slice.Slices;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
  @Test
  void trimmingDeletesTheLastSegmentOnceItsValuesAreReleased(@TempDir Path directory) {
    try (Spool spool = new Spool(directory)) {
      for (byte value = 0; value < 2; value++) {
        Spool.Entry entry = spool.add(Slices.wrappedBuffer(new byte[] {value}));
        spool.trim();
        assertThat(entry.read()).containsExactly(value);
        entry.release();
        spool.trim();
        assertThat(spool.bytes()).isZero();
      }
    }
  }

  @Test
  void aStragglerKeepsOnlyItsOwnSegment(@TempDir Path directory) {
    Random random = new Random(1);
    List<byte[]> values = new ArrayList<>();
    List<Spool.Entry> entries = new ArrayList<>();
    try (Spool spool = new Spool(directory)) {
      for (int i = 0; i < 300; i++) {
        byte[] value = new byte[random.nextInt(300_000)];
        random.nextBytes(value);
        values.add(value);
        entries.add(spool.add(Slices.wrappedBuffer(value)));
      }
      assertThat(spool.bytes()).isGreaterThan(40 << 20);
      for (int i = 1; i < entries.size(); i++) {
        assertThat(entries.get(i).read()).isEqualTo(values.get(i));
        entries.get(i).release();
        entries.get(i).release();
      }
      assertThat(spool.bytes()).isLessThan(17 << 20);
      assertThat(entries.getFirst().read()).isEqualTo(values.getFirst());
    }
    assertThat(directory).isEmptyDirectory();
  }
}
