package dev.lanternfish.core.type;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.LargeStep;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.type.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Single values as Java objects, for paths that are not hot. By {@link Layout} they are Boolean,
 * Long, Double, String or List, except that numeric is BigDecimal, interval is {@link Interval} and
 * bytea is Slice. NULL is null.
 */
public final class Values {
  private Values() {}

  public static @Nullable Object read(SqlType type, Block block, int position) {
    if (block.isNull(position)) {
      return null;
    }
    Type blockType = type.blockType();
    return switch (type.layout()) {
      case BOOLEAN -> blockType.getBoolean(block, position);
      case LONG -> blockType.getLong(block, position);
      case DOUBLE -> blockType.getDouble(block, position);
      case BYTES -> decode(type, blockType.getSlice(block, position));
      case ARRAY -> readAll(type.elementType(), (Block) blockType.getObject(block, position));
    };
  }

  public static List<@Nullable Object> readAll(SqlType type, Block block) {
    long bytes = (long) CancellationCheck.OBJECT_BYTES * block.getPositionCount();
    CancellationCheck.spend(bytes);
    try (var step = new LargeStep()) {
      step.expect(bytes);
      List<@Nullable Object> values = new ArrayList<>(block.getPositionCount());
      for (int position = 0; position < block.getPositionCount(); position++) {
        values.add(read(type, block, position));
      }
      return values;
    }
  }

  public static void write(SqlType type, BlockBuilder out, @Nullable Object value) {
    if (value == null) {
      out.appendNull();
      return;
    }
    switch (type.layout()) {
      case BOOLEAN -> type.blockType().writeBoolean(out, (Boolean) value);
      case LONG -> type.blockType().writeLong(out, (Long) value);
      case DOUBLE -> type.blockType().writeDouble(out, (Double) value);
      case BYTES -> type.blockType().writeSlice(out, encode(value));
      case ARRAY ->
          ((ArrayBlockBuilder) out)
              .buildEntry(
                  elements ->
                      ((List<?>) value)
                          .forEach(
                              element -> {
                                CancellationCheck.spend(2 * Long.BYTES);
                                write(type.elementType(), elements, element);
                              }));
    }
  }

  public static Block block(SqlType type, List<?> values) {
    if (!values.isEmpty() && values.stream().allMatch(Floats.class::isInstance)) {
      return Floats.block(values);
    }
    // A builder would hold a long constant two and a half times over.
    if (values.size() == 1 && values.getFirst() instanceof String text) {
      Slice bytes = encode(text);
      return new VariableWidthBlock(1, bytes, new int[] {0, bytes.length()}, Optional.empty());
    }
    BlockBuilder out = type.blockType().createBlockBuilder(null, values.size());
    values.forEach(value -> write(type, out, value));
    return out.build();
  }

  public static Page page(List<SqlType> types, List<? extends List<?>> rows) {
    Block[] blocks = new Block[types.size()];
    for (int i = 0; i < blocks.length; i++) {
      int column = i;
      blocks[i] = block(types.get(i), rows.stream().map(row -> row.get(column)).toList());
    }
    return new Page(rows.size(), blocks);
  }

  public static List<List<@Nullable Object>> rows(List<SqlType> types, Page page) {
    List<List<@Nullable Object>> rows = new ArrayList<>(page.getPositionCount());
    for (int position = 0; position < page.getPositionCount(); position++) {
      List<@Nullable Object> row = new ArrayList<>(types.size());
      for (int column = 0; column < types.size(); column++) {
        row.add(read(types.get(column), page.getBlock(column), position));
      }
      rows.add(row);
    }
    return rows;
  }

  /** The bytes of a value whose layout is {@link Layout#BYTES}. */
  public static Slice encode(Object value) {
    CancellationCheck.spend(value instanceof String text ? text.length() : weigh(value));
    return switch (value) {
      case BigDecimal number -> Numerics.encode(number);
      case Interval interval -> interval.encode();
      case Slice bytes -> bytes;
      default -> Slices.utf8Slice((String) value);
    };
  }

  /** The reverse of {@link #encode}. */
  public static Object decode(SqlType type, Slice bytes) {
    CancellationCheck.spend(2L * bytes.length());
    return switch (type.kind()) {
      case NUMERIC -> Numerics.decode(bytes);
      case INTERVAL -> Interval.decode(bytes);
      case BYTEA -> bytes.copy();
      default -> bytes.toStringUtf8();
    };
  }

  /** About what a value takes on the heap. */
  public static long weigh(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> CancellationCheck.OBJECT_BYTES + 2L * text.length();
      case Slice bytes -> (long) CancellationCheck.OBJECT_BYTES + bytes.length();
      case Floats numbers -> CancellationCheck.OBJECT_BYTES + (long) Float.BYTES * numbers.size();
      case List<?> elements ->
          CancellationCheck.OBJECT_BYTES + elements.stream().mapToLong(Values::weigh).sum();
      default -> CancellationCheck.OBJECT_BYTES;
    };
  }
}
