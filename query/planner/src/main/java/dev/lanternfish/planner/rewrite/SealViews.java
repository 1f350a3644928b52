package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.Set;

/**
 * Keeps a reader's comparisons, sort keys and join keys out of a view, unless {@link SafeRows}
 * proves that no hidden row can raise an error in it. A comparison that skipped such a row would
 * also spare the error, and so tell the reader its values. No rule moves them below a LIMIT, and
 * this one becomes a {@link dev.lanternfish.plan.Filter#barrier}.
 *
 * <pre>
 * Barrier                   Barrier
 *   Filter code::int > 0      Limit ALL
 *                               Filter code::int > 0
 * </pre>
 */
public final class SealViews {
  private SealViews() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Barrier view && view.secret() && hidesRows(view.input())
                ? Rels.withInput(view, guarded(view.input()))
                : node);
  }

  private static Rel guarded(Rel view) {
    Rel safer = FarDates.compareSafely(view);
    return SafeRows.cannotFail(safer) && !hidesFetchedRows(view)
        ? safer
        : new Rel.Limit(view, 0, Limit.ALL);
  }

  private static boolean hidesRows(Rel view) {
    return !SharedQueries.nodes(view).stream()
        .allMatch(
            node ->
                node instanceof Rel.Scan
                    || node instanceof Rel.Compute
                    || node instanceof Rel.Sort
                    || node instanceof Rel.Shared
                    || node instanceof Rel.Barrier);
  }

  private static boolean hidesFetchedRows(Rel view) {
    return SharedQueries.nodes(view).stream()
        .filter(
            node ->
                node instanceof Rel.Join
                    || (node instanceof Rel.Filter filter && !isSurelySent(filter)))
        .flatMap(node -> SharedQueries.nodes(node).stream())
        .anyMatch(
            node -> node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Remote);
  }

  /** Whether any database applies it itself. */
  private static boolean isSurelySent(Rel.Filter filter) {
    return filter.input() instanceof Rel.Scan
        && Logic.conjuncts(filter.condition()).stream()
            .allMatch(
                test ->
                    (Logic.is(test, Expr.Form.IN)
                            || (test instanceof Term.Call call && call.function().equals("=")))
                        && test.arguments().getFirst() instanceof Variable column
                        && Set.of(SqlType.TEXT, SqlType.INTEGER, SqlType.BIGINT)
                            .contains(column.type())
                        && test.arguments().stream()
                            .skip(1)
                            .allMatch(Term.Literal.class::isInstance));
  }
}
