package dev.lanternfish.tables.parquet;

import io.trino.spi.block.Block;
import io.trino.spi.type.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.PageLocation;

/**
 * Builds the column index of a chunk of 32- or 64-bit integers, which include dates, times and
 * short decimals. Trino's writer keeps no bounds for pages, so they come from those of the blocks
 * that it is given.
 */
final class PageBounds {
  private record Span(long firstRow, long endRow, long least, long greatest) {}

  private final Type written;
  private final int valueBytes;
  private final List<Span> spans = new ArrayList<>();
  private long rows;

  PageBounds(Type written, int valueBytes) {
    this.written = written;
    this.valueBytes = valueBytes;
  }

  void append(Block block) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < block.getPositionCount(); row++) {
      if (!block.isNull(row)) {
        long value = written.getLong(block, row);
        least = Math.min(least, value);
        greatest = Math.max(greatest, value);
      }
    }
    if (least <= greatest) {
      spans.add(new Span(rows, rows + block.getPositionCount(), least, greatest));
    }
    rows += block.getPositionCount();
  }

  ColumnIndex index(List<PageLocation> pages) {
    ColumnIndex index = new ColumnIndex().setBoundary_order(BoundaryOrder.UNORDERED);
    for (int page = 0; page < pages.size(); page++) {
      long first = pages.get(page).getFirst_row_index();
      long end = page + 1 < pages.size() ? pages.get(page + 1).getFirst_row_index() : rows;
      LongSummaryStatistics values =
          spans.stream()
              .filter(span -> span.firstRow < end && span.endRow > first)
              .flatMapToLong(span -> LongStream.of(span.least, span.greatest))
              .summaryStatistics();
      boolean onlyNulls = values.getCount() == 0;
      index.addToNull_pages(onlyNulls);
      index.addToMin_values(plain(values.getMin(), onlyNulls ? 0 : valueBytes));
      index.addToMax_values(plain(values.getMax(), onlyNulls ? 0 : valueBytes));
    }
    return index;
  }

  private static ByteBuffer plain(long value, int bytes) {
    return ByteBuffer.allocate(Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(0, value)
        .limit(bytes);
  }
}
