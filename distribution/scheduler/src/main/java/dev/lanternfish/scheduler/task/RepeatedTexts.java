package dev.lanternfish.scheduler.task;

import dev.lanternfish.tables.parquet.LazyPage;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A file's dictionary holds a text once, but an expression may copy it for each row. That shows
 * only when the column is decoded, after its page was cut. One for each reader.
 */
final class RepeatedTexts {
  private static final long MOST_BYTES = 32 << 20;
  private static final long SLICE_BYTES = 1 << 20;

  /** A page must be read again, in {@link #slices}. */
  static final class TooHeavy extends RuntimeException {
    private TooHeavy() {
      super(null, null, false, false);
    }
  }

  private record Measured(Block dictionary, long longest) {}

  private final Map<Integer, Measured> byChannel = new HashMap<>();

  /**
   * The same page, which throws {@link TooHeavy} instead of giving such a column. It goes by the
   * dictionary, so that the outcome of a random filter has no say.
   */
  SourcePage guard(SourcePage page) {
    int rows = page.getPositionCount();
    return new LazyPage(
        page,
        page.getChannelCount(),
        channel -> {
          Block block = page.getBlock(channel);
          if (!(block instanceof ValueBlock)
              && block.getUnderlyingValueBlock() instanceof VariableWidthBlock texts
              && rows * texts.getSizeInBytes() > MOST_BYTES
              && rows * longest(channel, texts) > MOST_BYTES) {
            throw new TooHeavy();
          }
          return block;
        });
  }

  private long longest(int channel, VariableWidthBlock texts) {
    Measured known = byChannel.get(channel);
    if (known == null || known.dictionary() != texts) {
      known =
          new Measured(
              texts,
              IntStream.range(0, texts.getPositionCount())
                  .map(texts::getSliceLength)
                  .max()
                  .orElse(0));
      byChannel.put(channel, known);
    }
    return known.longest();
  }

  /** Cuts a page by the lengths of its rows' texts. */
  static List<SourcePage> slices(Page page) {
    List<SourcePage> slices = new ArrayList<>();
    long bytes = 0;
    for (int row = 0, first = 0; row < page.getPositionCount(); row++) {
      for (int channel = 0; channel < page.getChannelCount(); channel++) {
        Block block = page.getBlock(channel);
        if (block.getUnderlyingValueBlock() instanceof VariableWidthBlock texts) {
          bytes += texts.getSliceLength(block.getUnderlyingValuePosition(row));
        }
      }
      if (bytes >= SLICE_BYTES || row == page.getPositionCount() - 1) {
        slices.add(SourcePage.create(page.getRegion(first, row + 1 - first)));
        first = row + 1;
        bytes = 0;
      }
    }
    return slices;
  }
}
