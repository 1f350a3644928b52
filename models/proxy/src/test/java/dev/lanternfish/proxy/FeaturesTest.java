package dev.lanternfish.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.slice.Slices;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FeaturesTest {
  /** Stored proxies rely on these. */
  @Test
  void theSlotsOfATextAreFrozen() {
    Random random = new Random(1);
    Features features = new Features();
    int hash = 0;
    for (int length = 0; length < 5000; length += 7) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      hash = 31 * hash + Arrays.hashCode(features.of(Slices.wrappedBuffer(bytes)));
    }

    assertThat(hash).isEqualTo(-1641125895);
  }
}
