package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Compares a date or a timestamp with a constant such as {@code now()} in a way that cannot fail.
 * The cast between them overflows after the year 294,000, where the answer is known without it.
 *
 * <pre>
 * day::timestamptz &lt; now()     CASE WHEN day &gt; far THEN false ELSE day::timestamptz &lt; now() END
 * </pre>
 */
final class FarDates {
  private static final long FAR_DAY = 100_000_000;
  private static final long FAR_MICROS = TimeUnit.DAYS.toMicros(FAR_DAY);

  /** A constant up to this is before every far value, in any time zone. */
  private static final long NEAR_MICROS = TimeUnit.DAYS.toMicros(FAR_DAY - 1);

  private static final Set<SqlType> SOURCES = Set.of(SqlType.DATE, SqlType.TIMESTAMP);
  private static final Set<SqlType> TARGETS = Set.of(SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ);

  private FarDates() {}

  static Rel compareSafely(Rel rel) {
    return Rels.rewrite(rel, node -> Rels.mapTerms(node, FarDates::compareSafely));
  }

  private static Term compareSafely(Term term) {
    return isSafeComparison(term)
        ? term
        : safeForm(term).orElseGet(() -> term.mapArguments(FarDates::compareSafely));
  }

  /** Whether it is what {@link #compareSafely} makes of a comparison. */
  static boolean isSafeComparison(Term term) {
    return Logic.is(term, Expr.Form.CASE)
        && safeForm(term.arguments().getLast()).filter(term::equals).isPresent();
  }

  private static Optional<Term> safeForm(Term term) {
    if (!(term instanceof Term.Call call && Equality.COMPARISONS.contains(call.function()))) {
      return Optional.empty();
    }
    for (int side = 0; side < 2; side++) {
      Term cast = call.arguments().get(side);
      if (Logic.is(cast, Expr.Form.CAST)
          && TARGETS.contains(cast.type())
          && cast.arguments().getFirst() instanceof Variable column
          && SOURCES.contains(column.type().unbounded())
          && call.arguments().get(1 - side) instanceof Term.Literal(_, Long micros)
          && micros <= NEAR_MICROS) {
        long far = column.type().equals(SqlType.DATE) ? FAR_DAY : FAR_MICROS;
        boolean holds = call.function().contains(side == 0 ? ">" : "<");
        return Optional.of(
            Logic.choose(
                Logic.compare(column, ">", new Term.Literal(column.type(), far)),
                holds ? Logic.TRUE : Logic.FALSE,
                call));
      }
    }
    return Optional.empty();
  }
}
