package dev.lanternfish.expr.function;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.block.BlockBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A scalar function over a batch. A strict function's kernel is never given a NULL. */
@FunctionalInterface
public interface Kernel extends Implementation {
  Vector apply(Batch batch);

  static Kernel byRow(RowFunction function) {
    return function::applyToAll;
  }

  /**
   * A function that reads its first few arguments with {@link Row#utf8}, and may give a text result
   * as a Slice.
   */
  static Kernel onUtf8(int arguments, RowFunction function) {
    return given -> {
      Vector[] flat = given.arguments().toArray(Vector[]::new);
      for (int i = 0; i < arguments; i++) {
        flat[i] = Vector.of(flat[i].type(), flat[i].toBlock());
      }
      Batch batch = given.withArguments(flat);
      if (batch.type().layout() != Layout.BYTES) {
        return function.applyToAll(batch);
      }
      BlockBuilder out = batch.type().blockType().createBlockBuilder(null, batch.size());
      for (int row = 0; row < batch.size(); row++) {
        Values.write(batch.type(), out, function.apply(new Row(batch, row)));
      }
      return Vector.of(batch.type(), out.build());
    };
  }

  /**
   * A function whose second argument is a template or a path, which is parsed once for the rows of
   * a batch that share it.
   */
  static <T> Kernel withParsed(
      Function<String, T> parse, BiFunction<Row, T, @Nullable Object> function) {
    return batch -> {
      Map<String, T> parsed = new HashMap<>();
      return byRow(row -> function.apply(row, parsed.computeIfAbsent(row.text(1), parse)))
          .apply(batch);
    };
  }

  /** The arguments of one call for {@code size} rows, and the type of its result. */
  record Batch(List<Vector> arguments, int size, SqlType type, StatementContext context) {
    public Vector argument(int index) {
      return arguments.get(index);
    }

    public Batch withArguments(Vector... others) {
      return new Batch(List.of(others), size, type, context);
    }

    public Vector result(long[] values) {
      return new LongVector(type, size, values, null);
    }
  }
}
