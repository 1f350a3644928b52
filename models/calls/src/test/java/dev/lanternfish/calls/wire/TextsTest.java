package dev.lanternfish.calls.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.Spool;
import io.airlift.slice.Slices;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextsTest {
  @Test
  void onlyLongTextsSendLongOnesToDisk(@TempDir Path directory) {
    try (Spool spool = new Spool(directory)) {
      var texts = new Texts(spool, 5_000);
      List<Texts.Text> kept =
          IntStream.of(900, 900, 900, 900, 900, 900, 2_000, 2_000, 2_000, 900)
              .mapToObj(length -> texts.keep(Slices.allocate(length)))
              .toList();

      assertThat(kept).filteredOn(Texts.Text::isSpooled).containsExactly(kept.get(8));
      assertThat(texts.memoryBytes()).isEqualTo(7 * 900 + 2 * 2_000);

      kept.get(6).release();
      assertThat(texts.wouldSpool(2_000)).isFalse();
      texts.release(kept);
      assertThat(texts.memoryBytes()).isZero();
    }
  }
}
