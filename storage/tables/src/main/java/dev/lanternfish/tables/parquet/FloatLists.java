package dev.lanternfish.tables.parquet;

import static org.apache.parquet.format.Encoding.PLAIN;
import static org.apache.parquet.format.Encoding.RLE;

import dev.lanternfish.expr.vector.Blocks;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.ColumnarArray;
import io.trino.spi.block.LongArrayBlock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * Encodes a chunk of real[] a block at a time. Embeddings have thousands of numbers that do not
 * compress, so pages are plain and uncompressed, and a list's levels are two or three runs.
 */
final class FloatLists {
  private static final int PAGE_BYTES = 128 << 10;

  // Definition levels.
  static final int NULL_LIST = 0;
  private static final int EMPTY_LIST = 1;
  static final int NULL_ELEMENT = 2;
  static final int ELEMENT = 3;

  private final List<String> path;
  private final List<Slice> pages = new ArrayList<>();
  private final List<Slice> pageValues = new ArrayList<>();
  private final List<PageLocation> locations = new ArrayList<>();
  private Levels repetitions = new Levels();
  private Levels definitions = new Levels();
  private long pageValueBytes;
  private long endedBytes;
  private long endedLevels;
  private long rows;
  private long endedRows;

  FloatLists(List<String> path) {
    this.path = path;
  }

  void append(Block block) throws IOException {
    ColumnarArray lists = ColumnarArray.toColumnarArray(block);
    LongArrayBlock elements = flat(lists.getElementsBlock());
    boolean dense = !elements.mayHaveNull();
    for (int row = 0, first = 0; row < block.getPositionCount(); row++) {
      int length = lists.getLength(row);
      repetitions.add(0, 1);
      if (length == 0) {
        definitions.add(lists.isNull(row) ? NULL_LIST : EMPTY_LIST, 1);
        continue;
      }
      repetitions.add(1, length - 1);
      if (dense) {
        definitions.add(ELEMENT, length);
      } else {
        for (int i = first; i < first + length; i++) {
          definitions.add(elements.isNull(i) ? NULL_ELEMENT : ELEMENT, 1);
        }
      }
      first += length;
    }
    rows += block.getPositionCount();
    Slice values = narrow(elements);
    pageValues.add(values);
    pageValueBytes += values.length();
    if (bytes() - endedBytes >= PAGE_BYTES) {
      endPage();
    }
  }

  private static LongArrayBlock flat(Block elements) {
    return elements instanceof LongArrayBlock flat
        ? flat
        : (LongArrayBlock)
            elements
                .getUnderlyingValueBlock()
                .copyPositions(Blocks.valuePositions(elements), 0, elements.getPositionCount());
  }

  private static Slice narrow(LongArrayBlock elements) {
    long[] doubles = elements.getRawValues();
    int offset = elements.getRawValuesOffset();
    boolean dense = !elements.mayHaveNull();
    Slice floats = Slices.allocate(elements.getPositionCount() * Float.BYTES);
    int end = 0;
    for (int i = 0; i < elements.getPositionCount(); i++) {
      if (dense || !elements.isNull(i)) {
        floats.setFloat(end, (float) Double.longBitsToDouble(doubles[offset + i]));
        end += Float.BYTES;
      }
    }
    return floats.slice(0, end);
  }

  long bytes() {
    return endedBytes + pageValueBytes + repetitions.runs.size() + definitions.runs.size();
  }

  Chunk finish() throws IOException {
    if (definitions.count > 0) {
      endPage();
    }
    return new Chunk(
        new ColumnMetaData(
            Type.FLOAT,
            List.of(RLE, PLAIN),
            path,
            CompressionCodec.UNCOMPRESSED,
            endedLevels,
            endedBytes,
            endedBytes,
            0),
        pages,
        locations,
        null);
  }

  private void endPage() throws IOException {
    List<Slice> levels = List.of(repetitions.finish(), definitions.finish());
    int size = Math.toIntExact(pageValueBytes + levels.stream().mapToLong(Slice::length).sum());
    DynamicSliceOutput header = new DynamicSliceOutput(32);
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, size, size)
            .setData_page_header(new DataPageHeader(definitions.count, PLAIN, RLE, RLE)),
        header);
    locations.add(new PageLocation(endedBytes, header.size() + size, endedRows));
    endedRows = rows;
    pages.add(header.slice());
    pages.addAll(levels);
    pages.addAll(pageValues);
    endedBytes += header.size() + size;
    endedLevels += definitions.count;
    pageValues.clear();
    pageValueBytes = 0;
    repetitions = new Levels();
    definitions = new Levels();
  }

  /** A page's levels in Parquet's hybrid encoding, with runs only, after their length in bytes. */
  private static final class Levels {
    final DynamicSliceOutput runs = new DynamicSliceOutput(64).appendInt(0);
    int count;
    private int level;
    private int run;

    void add(int next, int times) {
      if (next != level && times > 0) {
        endRun();
        level = next;
      }
      run += times;
      count = Math.addExact(count, times);
    }

    private void endRun() {
      if (run > 0) {
        for (long rest = 2L * run; rest > 0; rest >>>= 7) {
          runs.writeByte((int) (rest > 0x7F ? rest | 0x80 : rest));
        }
        runs.writeByte(level);
        run = 0;
      }
    }

    Slice finish() {
      endRun();
      Slice bytes = runs.slice();
      bytes.setInt(0, bytes.length() - Integer.BYTES);
      return bytes;
    }
  }
}
