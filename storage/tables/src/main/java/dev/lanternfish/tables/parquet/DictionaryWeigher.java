package dev.lanternfish.tables.parquet;

import io.trino.spi.block.Block;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.block.VariableWidthBlock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Weighs one column's dictionary codes by their texts, which an expression may copy row by row. */
final class DictionaryWeigher {
  /** A full page of texts so short is within its limit, so its rows need not be looked at. */
  private static final long SHORT_BYTES = PageSizing.MOST_BYTES / PageSizing.MOST_ROWS;

  private @Nullable Block dictionary;
  private boolean allShort;

  /** Zero unless the block holds codes into a dictionary that has a long text. */
  long bytes(Block block) {
    if (!(block instanceof DictionaryBlock codes
        && codes.getDictionary() instanceof VariableWidthBlock texts)) {
      return 0;
    }
    if (texts != dictionary) {
      dictionary = texts;
      allShort =
          IntStream.range(0, texts.getPositionCount())
              .allMatch(entry -> texts.getSliceLength(entry) <= SHORT_BYTES);
    }
    if (allShort) {
      return 0;
    }
    long bytes = 0;
    for (int row = 0; row < codes.getPositionCount(); row++) {
      bytes += texts.getSliceLength(codes.getId(row));
    }
    return bytes;
  }
}
