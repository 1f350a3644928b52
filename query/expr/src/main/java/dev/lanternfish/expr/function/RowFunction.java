package dev.lanternfish.expr.function;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.vector.ObjectVector;
import dev.lanternfish.expr.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar function written for one row at a time, on Java objects. */
@FunctionalInterface
public interface RowFunction {
  /** The result in its {@link Values} form, except that an Integer may stand for a Long. */
  @Nullable Object apply(Row row);

  default Vector applyToAll(Kernel.Batch batch) {
    @Nullable Object[] results = new Object[batch.size()];
    for (int position = 0; position < results.length; position++) {
      Object result = apply(new Row(batch, position));
      CancellationCheck.spend(
          result instanceof String text
              ? Texts.checkLength(text.length())
              : result instanceof List<?> elements
                  ? (long) Long.BYTES * elements.size()
                  : CancellationCheck.OBJECT_BYTES);
      results[position] = result instanceof Integer small ? (Object) small.longValue() : result;
    }
    return new ObjectVector(batch.type(), results);
  }
}
