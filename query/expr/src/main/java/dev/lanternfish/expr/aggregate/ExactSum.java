package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Numerics;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.vector.DecimalVector;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.trino.spi.block.Block;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * sum and avg of integers and numerics. A group adds in a long until that overflows or the scale
 * changes.
 */
final class ExactSum extends Sum {
  private static final int BYTES_PER_CARRY = 160;

  private final SqlType result;
  private final Map<Integer, BigDecimal> carried = new HashMap<>();
  private long[] sums = {};
  private short[] scales = {};
  private boolean mixesScales;

  ExactSum(SqlType result, boolean average) {
    super(average);
    this.result = result;
  }

  @Override
  public void growTo(int groupCount) {
    counts = LongArrays.grow(counts, groupCount);
    sums = LongArrays.grow(sums, groupCount);
    scales = ShortArrays.grow(scales, groupCount);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments, int from, int to) {
    Vector values = arguments.getFirst();
    boolean[] nulls = values.nulls();
    if (values.type().kind() != Kind.NUMERIC) {
      addCompact(groups, values.longs(), null, nulls, from, to);
    } else if (values.decimals() instanceof DecimalVector decimals) {
      addCompact(groups, decimals.unscaled(), decimals.scales(), nulls, from, to);
    } else {
      for (int row = from; row < to; row++) {
        if (values.get(row) instanceof BigDecimal value) {
          counts[groups[row]]++;
          carried.merge(groups[row], value, BigDecimal::add);
        }
      }
    }
  }

  @Override
  public boolean remove(List<Vector> arguments, int row) {
    Object value = arguments.getFirst().get(row);
    if (value == null) {
      return true;
    }
    // The sum has the scale of its finest term, which a later sum must not keep.
    if (mixesScales || !carried.isEmpty()) {
      return false;
    }
    BigDecimal term = value instanceof Long whole ? BigDecimal.valueOf(whole) : (BigDecimal) value;
    long unscaled = term.unscaledValue().longValue();
    add(0, -unscaled, term.scale());
    if (--counts[0] == 0) {
      scales[0] = 0;
    }
    return unscaled != Long.MIN_VALUE;
  }

  private void addCompact(
      int[] groups,
      long[] values,
      short @Nullable [] valueScales,
      boolean @Nullable [] nulls,
      int from,
      int to) {
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        counts[groups[row]]++;
        add(groups[row], values[row], valueScales == null ? 0 : valueScales[row]);
      }
    }
  }

  private void add(int group, long value, int scale) {
    long before = sums[group];
    long after = before + value;
    if (scale == scales[group] && ((before ^ after) & (value ^ after)) >= 0) {
      sums[group] = after;
    } else {
      addAtOtherScale(group, value, scale);
    }
  }

  private void addAtOtherScale(int group, long value, int scale) {
    mixesScales |= counts[group] > 1;
    int common = Math.max(scale, scales[group]);
    try {
      sums[group] =
          Math.addExact(
              Decimals.shift(sums[group], common - scales[group]),
              Decimals.shift(value, common - scale));
      scales[group] = (short) common;
    } catch (ArithmeticException e) {
      carried.merge(group, BigDecimal.valueOf(sums[group], scales[group]), BigDecimal::add);
      sums[group] = value;
      scales[group] = (short) scale;
    }
  }

  private BigDecimal exact(int group) {
    BigDecimal sum = BigDecimal.valueOf(sums[group], scales[group]);
    return carried.isEmpty()
        ? sum
        : Decimals.check(sum.add(carried.getOrDefault(group, BigDecimal.ZERO)));
  }

  @Override
  public Block results(SqlType type, int from, int to) {
    if (average || !carried.isEmpty()) {
      return super.results(type, from, to);
    }
    long[] totals = Arrays.copyOfRange(sums, from, to);
    boolean[] empty = new boolean[totals.length];
    boolean any = false;
    for (int i = 0; i < empty.length; i++) {
      empty[i] = counts[from + i] == 0;
      any |= empty[i];
    }
    boolean[] nulls = any ? empty : null;
    return (type.kind() == Kind.NUMERIC
            ? new DecimalVector(
                type, totals.length, totals, Arrays.copyOfRange(scales, from, to), nulls)
            : new LongVector(type, totals.length, totals, nulls))
        .toBlock();
  }

  @Override
  Object total(int group) {
    return result.kind() == Kind.NUMERIC ? exact(group) : (Object) exact(group).longValueExact();
  }

  @Override
  Object mean(int group) {
    return Decimals.divide(exact(group), BigDecimal.valueOf(counts[group]));
  }

  @Override
  boolean mergesResults() {
    return !average;
  }

  @Override
  void saveTotal(int group, SliceOutput out) {
    out.writeBytes(Numerics.encode(exact(group)));
  }

  @Override
  void mergeTotal(int group, SliceInput saved, int length) {
    Slice total = saved.readSlice(length);
    if (total.length() == Numerics.COMPACT_BYTES) {
      add(group, total.getLong(Short.BYTES), total.getShort(0));
    } else {
      carried.merge(group, Numerics.decode(total), BigDecimal::add);
    }
  }

  @Override
  public long bytes() {
    return sums.length * (2L * Long.BYTES + Short.BYTES) + (long) carried.size() * BYTES_PER_CARRY;
  }
}
