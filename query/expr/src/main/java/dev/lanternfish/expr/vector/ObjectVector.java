package dev.lanternfish.expr.vector;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import io.trino.spi.block.Block;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Values as Java objects, which pass from one row function to the next without being encoded. */
public final class ObjectVector extends Vector {
  private final @Nullable Object[] values;

  public ObjectVector(SqlType type, @Nullable Object[] values) {
    super(type, values.length);
    this.values = values;
  }

  @Override
  public boolean @Nullable [] nulls() {
    boolean[] nulls = null;
    for (int row = 0; row < values.length; row++) {
      if (values[row] == null) {
        nulls = nulls == null ? new boolean[values.length] : nulls;
        nulls[row] = true;
      }
    }
    return nulls;
  }

  @Override
  public @Nullable Object get(int row) {
    return values[row];
  }

  @Override
  public Vector select(int[] rows, int count) {
    return of(type(), toBlock()).select(rows, count);
  }

  @Override
  public Block toBlock() {
    return Values.block(type(), Arrays.asList(values));
  }
}
