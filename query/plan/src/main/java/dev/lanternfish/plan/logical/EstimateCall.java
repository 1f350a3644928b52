package dev.lanternfish.plan.logical;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@code estimate_share}, {@code estimate_count} or {@code estimate_avg}. In a bound
 * query each {@link End} of it is an aggregate, which the planner replaces by a sample.
 *
 * @param value a float8 for an average, and else a boolean. A count is of the rows where it is
 *     true.
 * @param error null for the default
 * @param relative whether the error is a part of the estimate
 * @param bounds null unless they were written
 */
public record EstimateCall(
    Kind kind, Term value, @Nullable Double error, boolean relative, @Nullable Bounds bounds) {
  public static final String AGGREGATE = "sample_estimate";

  public enum Kind {
    SHARE,
    COUNT,
    AVG;

    public String sqlName() {
      return "estimate_" + name().toLowerCase(Locale.ROOT);
    }

    public List<SqlType> parameterTypes() {
      return this == COUNT ? List.of() : List.of(this == AVG ? SqlType.DOUBLE : SqlType.BOOLEAN);
    }
  }

  /** The estimate itself, or an end of its interval. */
  public enum End {
    LOW,
    ESTIMATE,
    HIGH
  }

  public record Bounds(double min, double max) {}

  public Rel.AggregateValue toAggregate(End end) {
    return new Rel.AggregateValue(
        new Variable(end.name().toLowerCase(Locale.ROOT), SqlType.DOUBLE),
        AGGREGATE,
        List.of(
            value,
            new Term.Literal(SqlType.INTEGER, (long) end.ordinal()),
            new Term.Literal(SqlType.INTEGER, (long) kind.ordinal()),
            new Term.Literal(SqlType.DOUBLE, error),
            new Term.Literal(SqlType.BOOLEAN, relative),
            new Term.Literal(SqlType.DOUBLE, bounds == null ? null : bounds.min),
            new Term.Literal(SqlType.DOUBLE, bounds == null ? null : bounds.max)),
        false,
        null,
        List.of());
  }

  public static boolean is(Rel.AggregateValue call) {
    return call.function().equals(AGGREGATE);
  }

  /** Whether the node is an aggregate that has any. */
  public static boolean isIn(Rel node) {
    return node instanceof Rel.Aggregate groups
        && groups.calls().stream().anyMatch(EstimateCall::is);
  }

  public static EstimateCall of(Rel.AggregateValue call) {
    return new EstimateCall(
        Kind.values()[ordinal(call, 2)],
        call.arguments().getFirst(),
        (Double) constant(call, 3),
        Boolean.TRUE.equals(constant(call, 4)),
        constant(call, 5) instanceof Double min && constant(call, 6) instanceof Double max
            ? new Bounds(min, max)
            : null);
  }

  public static End endOf(Rel.AggregateValue call) {
    return End.values()[ordinal(call, 1)];
  }

  private static int ordinal(Rel.AggregateValue call, int index) {
    return ((Long) requireNonNull(constant(call, index))).intValue();
  }

  private static @Nullable Object constant(Rel.AggregateValue call, int index) {
    return ((Term.Literal) call.arguments().get(index)).value();
  }
}
