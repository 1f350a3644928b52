package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Set;

/**
 * Keeps a reader's comparisons, sort keys and join keys out of a view in which a hidden row may
 * raise an error: one that is fetched from another database and cannot be read, or one that fails a
 * cast, a division or a look-up. A comparison that skipped the row would also spare the error, and
 * so tell the reader its values. No rule moves them below a LIMIT, and this one becomes a {@link
 * dev.lanternfish.plan.Filter#barrier}.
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
            node instanceof Rel.Barrier view
                    && view.secret()
                    && (mayFailOnHiddenRows(view.input()) || hidesFetchedRows(view.input()))
                ? Rels.withInput(view, new Rel.Limit(view.input(), 0, Limit.ALL))
                : node);
  }

  /** A term that reads only constants and the catalogs fails whichever rows are hidden. */
  private static boolean mayFailOnHiddenRows(Rel view) {
    var lineage = new ColumnLineage(new Query(view, List.of()));
    return SharedQueries.nodes(view).stream()
        .filter(node -> node instanceof Rel.Filter || node instanceof Rel.Join)
        .flatMap(node -> SharedQueries.nodes(node).stream())
        .flatMap(node -> Rels.terms(node).stream())
        .flatMap(term -> Logic.conjuncts(term).stream())
        .filter(Terms::needsItsGuard)
        .flatMap(term -> Terms.variables(term).stream())
        .flatMap(variable -> lineage.of(variable).stream())
        .anyMatch(column -> !(column.source() instanceof ScanSource.Coordinator));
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
