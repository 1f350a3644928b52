package dev.lanternfish.planner.rewrite;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import java.util.List;
import java.util.Map;

/**
 * Keeps a reader's settings from loosening a view whose tables they may not read. A search or an
 * estimate in its select list, which stands above the barrier, gets a barrier too. So does a
 * subquery there that a table's row may fail, for {@link SealViews} to look at.
 *
 * <pre>
 * Compute (SELECT ... ORDER BY distance)     Barrier secret
 *   Barrier secret                             Compute (SELECT ... ORDER BY distance)
 *                                                Barrier secret
 * </pre>
 */
public final class SecretViews {
  private SecretViews() {}

  public static boolean areIn(Query query) {
    return IndexMarks.allNodes(query.rel()).anyMatch(SecretViews::isSecret);
  }

  /** Of a normalized plan. An index must not change what such a view gives. */
  public static boolean measureDistances(Rel plan) {
    return IndexMarks.allNodes(plan).filter(SecretViews::isSecret).anyMatch(IndexMarks::measures);
  }

  public static boolean isSecret(Rel node) {
    return node instanceof Rel.Barrier view && view.secret();
  }

  private static boolean isSelectList(Rel node) {
    return node instanceof Rel.Compute list && isSecret(list.input());
  }

  public static Rel apply(Rel plan, FoldConstants folder) {
    return IndexMarks.allNodes(plan).anyMatch(SecretViews::hasSubqueriesAbove)
        ? IndexMarks.everywhere(
            plan, node -> hasSubqueriesAbove(node) ? guarded((Rel.Compute) node, folder) : node)
        : countable(plan);
  }

  /**
   * With no subquery in a view's select list, all that stands outside the barriers is the reader's
   * own. So they could count the rows of the outermost ones themselves.
   */
  private static Rel countable(Rel plan) {
    return IndexMarks.allNodes(plan).noneMatch(SecretViews::isSecret)
        ? plan
        : IndexMarks.everywhere(
            plan,
            node ->
                node instanceof Rel.Barrier view && view.secret()
                    ? new Rel.Barrier(view.input(), true, Rel.RowCount.UNKNOWN)
                    : node);
  }

  private static boolean hasSubqueriesAbove(Rel node) {
    return isSelectList(node) && !Rels.subqueries(node).isEmpty();
  }

  private static Rel guarded(Rel.Compute list, FoldConstants folder) {
    if (approximatesAbove(list)) {
      return new Rel.Barrier(list, true);
    }
    Map<Boolean, List<Assignment>> mayFail =
        list.assignments().stream()
            .collect(partitioningBy(column -> mayFailOnOtherRows(column.value(), folder)));
    List<Assignment> below = requireNonNull(mayFail.get(true));
    return below.isEmpty()
        ? list
        : Rels.compute(
            new Rel.Barrier(new Rel.Compute(list.input(), below), true),
            requireNonNull(mayFail.get(false)));
  }

  /** Whether a subquery reads a table, of which a row that the view does not show may fail it. */
  private static boolean mayFailOnOtherRows(Term column, FoldConstants folder) {
    return Rels.subqueries(new Rel.Filter(Rel.ONE_ROW, column)).stream()
        .map(subquery -> new Rel.Filter(subquery.query(), subquery.value()))
        .anyMatch(rows -> readsTable(rows) && !SafeRows.cannotFail(folder.apply(rows)));
  }

  private static boolean readsTable(Rel rows) {
    return IndexMarks.allNodes(rows)
        .anyMatch(
            node ->
                node instanceof Rel.Scan scan
                    && !(scan.source() instanceof ScanSource.Coordinator));
  }

  private static boolean approximatesAbove(Rel node) {
    return Rels.subqueries(node).stream()
        .map(Term.Subquery::query)
        .anyMatch(
            query ->
                IndexMarks.measures(query)
                    || IndexMarks.allNodes(query).anyMatch(EstimateCall::isIn));
  }
}
