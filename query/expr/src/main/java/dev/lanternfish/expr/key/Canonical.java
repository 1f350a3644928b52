package dev.lanternfish.expr.key;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.Numerics;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.value.Times;
import dev.lanternfish.expr.vector.DecimalVector;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.ObjectVector;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives equal values equal bits: 1.0 and 1.00, 0 and -0, '1 day' and '24 hours'. */
public final class Canonical {
  private Canonical() {}

  /** A vector of longs or of bytes that are equal exactly where the given values are. */
  public static Vector of(Vector vector) {
    SqlType type = vector.type();
    int size = vector.size();
    if (type.layout() == Layout.BOOLEAN
        || type.layout() == Layout.LONG
        || Ordering.isBytewise(type)) {
      return vector;
    }
    if (type.layout() == Layout.DOUBLE) {
      long[] bits = vector.longs();
      long[] keys = new long[size];
      Arrays.setAll(keys, row -> Floats.sortKey(bits[row]));
      return new LongVector(SqlType.BIGINT, size, keys, vector.nulls());
    }
    DecimalVector decimals = type.kind() == Kind.NUMERIC ? vector.decimals() : null;
    if (decimals != null) {
      return stripZeros(decimals);
    }
    @Nullable Object[] keys = new Object[size];
    for (int row = 0; row < size; row++) {
      Object value = vector.get(row);
      keys[row] = value == null ? null : bytes(type, value);
    }
    return Vector.of(SqlType.BYTEA, new ObjectVector(SqlType.BYTEA, keys).toBlock());
  }

  private static Vector stripZeros(DecimalVector decimals) {
    if (Arrays.equals(decimals.scales(), new short[decimals.size()])) {
      return decimals;
    }
    long[] unscaled = Arrays.copyOf(decimals.unscaled(), decimals.size());
    short[] scales = Arrays.copyOf(decimals.scales(), decimals.size());
    for (int row = 0; row < unscaled.length; row++) {
      while (scales[row] > 0 && unscaled[row] % 10 == 0) {
        unscaled[row] /= 10;
        scales[row]--;
      }
    }
    return new DecimalVector(SqlType.NUMERIC, unscaled.length, unscaled, scales, decimals.nulls());
  }

  private static Slice bytes(SqlType type, Object value) {
    return switch (value) {
      case BigDecimal number -> Numerics.encode(number.stripTrailingZeros());
      case Interval interval ->
          longs(Intervals.wholeDays(interval), Times.timeOfDay(interval.micros()));
      case String json when type.kind() == Kind.JSONB -> Slices.utf8Slice(JsonText.canonical(json));
      case String text when type.kind() == Kind.CHAR ->
          Slices.utf8Slice(Texts.trimTrailingSpaces(text));
      case Double real -> longs(Double.doubleToLongBits(real + 0.0));
      case Long _, Boolean _ -> longs(LongVector.bits(value));
      case List<?> elements -> {
        SliceOutput out = new DynamicSliceOutput(elements.size() * Long.BYTES);
        for (Object element : elements) {
          Slice bytes = element == null ? Slices.EMPTY_SLICE : bytes(type.elementType(), element);
          out.appendInt(element == null ? -1 : bytes.length()).appendBytes(bytes);
        }
        yield out.slice();
      }
      default -> Values.encode(value);
    };
  }

  private static Slice longs(long... values) {
    Slice bytes = Slices.allocate(values.length * Long.BYTES);
    bytes.setLongs(0, values);
    return bytes;
  }
}
