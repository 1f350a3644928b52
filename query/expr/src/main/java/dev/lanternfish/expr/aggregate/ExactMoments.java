package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.type.Numerics;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Transcendentals;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The variance and standard deviation of integers and numerics. */
final class ExactMoments implements Fold.Mergeable {
  private final int lostFreedom;
  private final boolean root;
  private long count;
  private BigDecimal sum = BigDecimal.ZERO;
  private BigDecimal squares = BigDecimal.ZERO;

  ExactMoments(int lostFreedom, boolean root) {
    this.lostFreedom = lostFreedom;
    this.root = root;
  }

  @Override
  public long add(List<Vector> arguments, int row) {
    if (arguments.getFirst().get(row) instanceof Number number) {
      BigDecimal value =
          number instanceof BigDecimal exact ? exact : BigDecimal.valueOf(number.longValue());
      count++;
      sum = sum.add(value);
      squares = squares.add(value.multiply(value));
    }
    return 0;
  }

  @Override
  public @Nullable Object result() {
    long freedom = count - lostFreedom;
    if (freedom <= 0) {
      return null;
    }
    BigDecimal rows = BigDecimal.valueOf(count);
    BigDecimal spread = rows.multiply(squares).subtract(sum.multiply(sum));
    if (spread.signum() <= 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance = Decimals.divide(spread, rows.multiply(BigDecimal.valueOf(freedom)));
    return root ? Transcendentals.sqrt(variance, variance.scale()) : variance;
  }

  @Override
  public void save(SliceOutput out) {
    Slice encodedSum = Numerics.encode(sum);
    out.appendLong(count)
        .appendInt(encodedSum.length())
        .appendBytes(encodedSum)
        .appendBytes(Numerics.encode(squares));
  }

  @Override
  public long merge(SliceInput saved) {
    count += saved.readLong();
    sum = sum.add(Numerics.decode(saved.readSlice(saved.readInt())));
    squares = squares.add(Numerics.decode(saved.readSlice(saved.available())));
    return 0;
  }
}
