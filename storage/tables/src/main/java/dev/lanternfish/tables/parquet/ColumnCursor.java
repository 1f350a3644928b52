package dev.lanternfish.tables.parquet;

import dev.lanternfish.expr.vector.Blocks;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.Field;
import io.trino.parquet.ParquetReaderUtils;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.VarbinaryType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads ascending rows of one column of a row group, and decodes little else. */
final class ColumnCursor {
  /** Decoding this much between two wanted rows costs less than starting again. */
  private static final int GAP_BYTES = 2 << 10;

  private final Field field;
  private final List<ChunkPages> leaves = new ArrayList<>();
  private final FieldDecoder decoder;
  private final int longestGap;
  private final long unselectedRows;
  private final DictionaryWeigher weigher = new DictionaryWeigher();
  private long nextRow;
  private long decodedBytes;

  ColumnCursor(
      Field field,
      boolean ours,
      RowSelection selection,
      Function<PrimitiveField, ChunkPages> pages,
      AggregatedMemoryContext memory) {
    this.field = field;
    long rows = selection.rowGroup().rowCount();
    unselectedRows = rows - selection.count();
    decoder =
        FieldDecoder.of(
            field,
            ours,
            leaf -> {
              leaves.add(pages.apply(leaf));
              return leaves.getLast();
            },
            memory);
    long rowBytes =
        leaves.stream().mapToLong(leaf -> leaf.chunk().getTotalUncompressedSize()).sum() / rows;
    longestGap =
        yieldsCodes(field, leaves.getFirst().chunk())
            ? Integer.MAX_VALUE
            : (int) (GAP_BYTES / Math.max(Long.BYTES, rowBytes));
  }

  /** Whether its texts are read as codes into the chunk's dictionary, which is worth keeping. */
  static boolean yieldsCodes(Field field, ColumnChunkMetadata chunk) {
    return field.getType() instanceof VarbinaryType
        && ParquetReaderUtils.isOnlyDictionaryEncodingPages(chunk);
  }

  /**
   * @param rows ascending and counted from the base, or null for the first {@code count}
   */
  Block read(long base, int @Nullable [] rows, int count) {
    decodedBytes = 0;
    Block block = readRuns(base, rows, count);
    decodedBytes = Math.max(decodedBytes, weigher.bytes(block));
    return block;
  }

  private Block readRuns(long base, int @Nullable [] rows, int count) {
    if (count == 0) {
      return field.getType().createBlockBuilder(null, 0).build();
    }
    RowRuns runs = RowRuns.covering(base, rows, count, longestGap);
    for (ChunkPages leaf : leaves) {
      leaf.expect(runs, Math.max(unselectedRows, runs.longestGap(nextRow)));
    }
    nextRow = runs.end(runs.count() - 1);
    if (decoder instanceof FlatDecoder flat) {
      return flat.read(base, rows, count);
    }
    if (rows == null) {
      return decode(runs, 0);
    }
    if (runs.count() == 1) {
      return pick(decode(runs, 0), rows, 0, count);
    }
    BlockBuilder joined = field.getType().createBlockBuilder(null, count);
    for (int run = 0, to = 0; run < runs.count(); run++) {
      int from = to;
      while (to < count && base + rows[to] < runs.end(run)) {
        to++;
      }
      joined.appendBlockRange(pick(decode(runs, run), rows, from, to), 0, to - from);
    }
    return joined.build();
  }

  /** What the last read decoded, wanted or not, or what its codes stand for if that is more. */
  long decodedBytes() {
    return decodedBytes;
  }

  private Block decode(RowRuns runs, int run) {
    var decoded = decoder.decode(runs.start(run), (int) (runs.end(run) - runs.start(run)));
    decodedBytes += decoded.getMaxBlockSize();
    return decoded.getBlock();
  }

  /** Takes some of the rows from a run that starts with the first of them. */
  private static Block pick(Block run, int[] rows, int from, int to) {
    if (run.getPositionCount() == to - from) {
      return run;
    }
    int[] positions = new int[to - from];
    for (int i = 0; i < positions.length; i++) {
      positions[i] = rows[from + i] - rows[from];
    }
    return Blocks.select(run, positions, positions.length);
  }
}
