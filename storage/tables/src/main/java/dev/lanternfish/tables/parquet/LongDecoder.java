package dev.lanternfish.tables.parquet;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.Type;
import java.util.Optional;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Reads integers, dates, times, doubles and short decimals, each as the long that is stored. */
final class LongDecoder extends FlatDecoder {
  private final boolean narrow;
  private long[] dictionary = {};
  private Slice values = Slices.EMPTY_SLICE;
  private long[] result = {};

  LongDecoder(PrimitiveField field, ChunkPages pages, LocalMemoryContext memory) {
    super(field, pages, memory);
    narrow = pages.chunk().getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT32;
  }

  static boolean reads(PrimitiveField field, ColumnChunkMetadata chunk) {
    Type type = field.getType();
    boolean whole =
        type instanceof BigintType
            || type instanceof DateType
            || (type instanceof DecimalType decimal && decimal.isShort());
    return switch (chunk.getPrimitiveType().getPrimitiveTypeName()) {
      case INT32, INT64 -> whole;
      case DOUBLE -> type instanceof DoubleType;
      default -> false;
    };
  }

  @Override
  long setDictionary(Slice entries, int count) {
    dictionary = new long[count];
    copy(entries, 0, dictionary, 0, count);
    return (long) Long.BYTES * count;
  }

  @Override
  void setValues(Slice page, int count) {
    values = page;
  }

  @Override
  void start(int count) {
    result = new long[count];
  }

  @Override
  void addValues(Wanted wanted) {
    if (wanted.hasNoGap()) {
      copy(values, wanted.at(wanted.from()), result, wanted.from(), wanted.to() - wanted.from());
      return;
    }
    Slice source = values;
    long[] target = result;
    for (int i = wanted.from(); i < wanted.to(); i++) {
      int at = wanted.at(i);
      target[i] = narrow ? source.getInt(at * Integer.BYTES) : source.getLong(at * Long.BYTES);
    }
  }

  private void copy(Slice source, int first, long[] target, int from, int count) {
    if (!narrow) {
      source.getLongs(first * Long.BYTES, target, from, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      target[from + i] = source.getInt((first + i) * Integer.BYTES);
    }
  }

  @Override
  void addEntries(int[] codes, int from, int to) {
    long[] entries = dictionary;
    long[] target = result;
    for (int i = from; i < to; i++) {
      target[i] = entries[codes[i]];
    }
  }

  @Override
  Block finish() {
    return new LongArrayBlock(result.length, Optional.empty(), result);
  }
}
