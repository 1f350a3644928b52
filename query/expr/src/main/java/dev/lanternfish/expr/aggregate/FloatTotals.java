package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.value.Floats;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbered sums of floats. Each is exact until it is read, so the order of its terms cannot show.
 * It is held as a float and that float's rounding error. What even those two would lose, which few
 * sums have, goes to a {@link LongAccumulator}.
 */
final class FloatTotals {
  /** For each sum, the high part and then the low one. */
  private double[] parts = {};

  private @Nullable LongAccumulator[] rests = {};
  private long restBytes;

  void growTo(int count) {
    int old = parts.length;
    parts = DoubleArrays.grow(parts, 2 * count);
    // Only this zero leaves every term as it is, the negative zero too.
    Arrays.fill(parts, old, parts.length, -0.0);
  }

  void add(int index, double value) {
    double high = parts[2 * index];
    double low = parts[2 * index + 1];
    double newHigh = high + value;
    double error = roundingError(high, value, newHigh);
    double newLow = low + error;
    // An overflow, or a value that is not finite, leaves NaN here.
    if (roundingError(low, error, newLow) == 0) {
      parts[2 * index] = newHigh;
      parts[2 * index + 1] = newLow;
    } else {
      LongAccumulator rest = rest(index);
      restBytes -= rest.bytes();
      rest.add(value);
      restBytes += rest.bytes();
    }
  }

  /** Knuth's TwoSum. */
  private static double roundingError(double a, double b, double sum) {
    double partOfB = sum - a;
    return (a - (sum - partOfB)) + (b - partOfB);
  }

  private LongAccumulator rest(int index) {
    rests = ObjectArrays.grow(rests, index + 1);
    LongAccumulator rest = rests[index];
    if (rest == null) {
      rest = new LongAccumulator();
      rests[index] = rest;
      restBytes += rest.bytes();
    }
    return rest;
  }

  private boolean hasRest(int index) {
    return index < rests.length && rests[index] != null;
  }

  /** The float nearest to the sum. */
  double total(int index) {
    return hasRest(index)
        ? rest(index).rounded(parts[2 * index], parts[2 * index + 1])
        : Floats.check(parts[2 * index] + low(index), false, true);
  }

  private double low(int index) {
    return parts[2 * index + 1] == 0 ? -0.0 : parts[2 * index + 1];
  }

  void save(int index, SliceOutput out) {
    out.appendDouble(parts[2 * index]).appendDouble(low(index));
    out.writeBoolean(hasRest(index));
    if (hasRest(index)) {
      rest(index).save(out);
    }
  }

  void merge(int index, SliceInput saved) {
    add(index, saved.readDouble());
    add(index, saved.readDouble());
    if (saved.readBoolean()) {
      LongAccumulator rest = rest(index);
      restBytes -= rest.bytes();
      rest.merge(saved);
      restBytes += rest.bytes();
    }
  }

  long bytes() {
    return (long) parts.length * Double.BYTES + (long) rests.length * Integer.BYTES + restBytes;
  }
}
