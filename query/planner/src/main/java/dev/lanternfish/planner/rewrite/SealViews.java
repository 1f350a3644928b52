package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Set;

/**
 * Keeps a reader's comparisons, sort keys and join keys out of a view that hides rows by a model's
 * answers. Below those calls they would decide which hidden rows are asked about, and the count of
 * calls would tell the reader their values. No rule moves them below a LIMIT, except for tests of
 * {@link #openColumns}. Likewise for hidden rows that are fetched from another database, since one
 * that cannot be read fails the scan.
 *
 * <pre>
 * Barrier              Barrier
 *   Filter ai(body)      Limit ALL
 *                          Filter ai(body)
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
                    && (hidesByAnswers(view.input()) || hidesFetchedRows(view.input()))
                ? Rels.withInput(view, new Rel.Limit(view.input(), 0, Limit.ALL))
                : node);
  }

  /**
   * The columns of a sealed view that it shows for every row that it asks about, as those of a left
   * join's left side. A test of these tells nothing new.
   */
  static Set<Variable> openColumns(Rel rows) {
    if (hidesFetchedRows(rows)) {
      return Set.of();
    }
    if (SharedQueries.relations(rows).stream().noneMatch(Rels::hasCalls)) {
      return Rels.variables(rows);
    }
    return switch (rows) {
      case Rel.Compute compute -> openColumns(compute.input());
      case Rel.Sort sort -> openColumns(sort.input());
      case Rel.Join join when join.kind().keepsEveryLeftRow() && join.kind() != JoinKind.FULL ->
          openColumns(join.left());
      case Rel.Filter filter when !Terms.hasCalls(filter.condition()) -> {
        Set<Variable> open = openColumns(filter.input());
        yield open.containsAll(Terms.variables(filter.condition())) ? open : Set.of();
      }
      default -> Set.of();
    };
  }

  private static boolean hidesByAnswers(Rel view) {
    return SharedQueries.relations(view).stream()
        .flatMap(rows -> Rels.nodes(PruneUnused.apply(rows, List.of())).stream())
        .filter(node -> node instanceof Rel.Filter || node instanceof Rel.Join)
        .flatMap(node -> SharedQueries.relations(node).stream())
        .anyMatch(Rels::hasCalls);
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
