package dev.lanternfish.exec.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.spi.Page;
import io.trino.spi.block.LongArrayBlock;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageCodecTest {
  private final long[] floats =
      new Random(1)
          .doubles(10_000, -1, 1)
          .mapToLong(each -> Double.doubleToLongBits((float) each))
          .toArray();

  @Test
  void floatsTakeFourBytesEach() {
    Page page = page().getRegion(7, 5000);

    assertThat(PageCodec.encode(page).length()).isLessThan(5000 * Float.BYTES + 64);
    assertThat(values(PageCodec.decode(PageCodec.encode(page)))).isEqualTo(values(page));
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        0,
        1,
        -1,
        Long.MIN_VALUE,
        0x7FF0000000000000L,
        0x7FF4000000000000L,
        0x3FB999999999999AL
      })
  void anyValueAmongFloatsKeepsItsBits(long odd) {
    floats[floats.length - 1] = odd;

    assertThat(values(PageCodec.decode(PageCodec.encode(page())))).isEqualTo(floats);
  }

  private Page page() {
    return new Page(new LongArrayBlock(floats.length, Optional.empty(), floats));
  }

  private static long[] values(Page page) {
    return IntStream.range(0, page.getPositionCount())
        .mapToLong(((LongArrayBlock) page.getBlock(0))::getLong)
        .toArray();
  }
}
