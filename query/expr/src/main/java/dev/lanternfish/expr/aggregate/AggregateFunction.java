package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Implementation;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The code of an aggregate, and what a plan may do with it.
 *
 * @param partial how it is computed in parts
 */
public record AggregateFunction(Factory factory, Partial partial, RowOrder order)
    implements Implementation {
  /** What one use of an aggregate gives its accumulator. */
  public record Use(
      List<SqlType> arguments, SqlType result, ZoneId zone, IntToLongFunction groupSize) {
    SqlType input() {
      return arguments.getFirst();
    }
  }

  public interface Factory {
    Accumulator create(Use use);
  }

  public enum Partial {
    /** It merges its own results. */
    RESULT,
    /** It saves its state as bytes. */
    BYTES,
    /** It must see all of a group at once. */
    NONE
  }

  /** What the order of a group's rows does to the result. */
  public enum RowOrder {
    IGNORED,
    /** It can change which of several equally good values is taken. */
    INCIDENTAL,
    /** The result lists the rows, so their order shows. */
    KEPT
  }

  /** An ordered-set function needs {@link Use#groupSize}; no other does. */
  public Accumulator accumulator(List<SqlType> arguments, SqlType result, ZoneId zone) {
    return factory.create(
        new Use(
            arguments,
            result,
            zone,
            _ -> {
              throw new IllegalStateException("the groups are not counted");
            }));
  }
}
