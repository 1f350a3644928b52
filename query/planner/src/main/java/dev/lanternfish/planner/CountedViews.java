package dev.lanternfish.planner;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Tells joins which of their sides is small, where a view hides the statistics that would.
 *
 * <p>It counts the rows that a view lets through the reader's own conditions, up to a limit. The
 * reader could run that query too, so a plan that depends on it tells them nothing new. A view is
 * counted only while no side of its join is known to be small.
 */
public final class CountedViews {
  /** A side of the first size is cheap to hold. Past the last, both sides are hashed anyway. */
  private static final List<Long> LIMITS = List.of(100_000L, 5_000_000L);

  private final PlannedQuery plan;
  private final Rel rel;
  private final Estimator estimator;
  private final Map<Rel.Barrier, Rel.RowCount> counts = new IdentityHashMap<>();

  private CountedViews(PlannedQuery plan) {
    this.plan = plan;
    rel = plan.after(Phase.DECORRELATE).rel();
    estimator = plan.estimator();
  }

  /**
   * @param run gives the one number of a plan, or nothing if a row fails it
   */
  public static PlannedQuery replan(PlannedQuery plan, Function<PlannedQuery, Optional<Long>> run) {
    if (plan.showsRows()) {
      return plan;
    }
    var views = new CountedViews(plan);
    for (long limit : LIMITS) {
      while (views.nextInDoubt(limit).orElse(null) instanceof Rel.Barrier view) {
        Long rows = run.apply(views.count(view, limit + 1)).orElse(null);
        if (rows == null) {
          return plan;
        }
        views.counts.put(view, new Rel.RowCount(rows, rows > limit ? Long.MAX_VALUE : rows));
      }
    }
    return views.counts.isEmpty() ? plan : plan.resume(Phase.DECORRELATE, views::withCounts);
  }

  /** The one that looks smallest, since its count may settle the join. */
  private Optional<Rel.Barrier> nextInDoubt(long limit) {
    return readersNodes(rel)
        .filter(node -> node instanceof Rel.Join)
        .filter(join -> Rels.inputs(join).stream().noneMatch(side -> isSmall(side, limit)))
        .flatMap(this::countable)
        .filter(view -> isOpen(view) && countOf(view).least() <= limit)
        .min(Comparator.comparingDouble(view -> estimator.of(view).rows()));
  }

  private boolean isSmall(Rel side, long limit) {
    return Rels.hasAtMostOneRow(side)
        || (countable(side).noneMatch(this::isOpen)
            && estimator.of(withCounts(side)).rows() <= limit);
  }

  private boolean isOpen(Rel.Barrier view) {
    return countOf(view).most() == Long.MAX_VALUE;
  }

  private Rel.RowCount countOf(Rel.Barrier view) {
    return counts.getOrDefault(view, Rel.RowCount.UNKNOWN);
  }

  /** The views that stream the rows of one large table, so that a count can stop early. */
  private Stream<Rel.Barrier> countable(Rel part) {
    return readersNodes(part)
        .flatMap(node -> node instanceof Rel.Barrier view ? Stream.of(view) : Stream.empty())
        .filter(view -> view.counted() != null && Rels.free(view).isEmpty())
        .filter(view -> SharedQueries.nodes(view).stream().allMatch(CountedViews::streams))
        .filter(view -> SharedQueries.nodes(view).stream().filter(this::isLargeScan).count() == 1);
  }

  private boolean isLargeScan(Rel node) {
    return node instanceof Rel.Scan && estimator.of(node).rows() > LIMITS.getFirst();
  }

  private static boolean streams(Rel node) {
    return Rels.terms(node).stream()
            .noneMatch(term -> Terms.hasCalls(term) || Terms.isVolatile(term) || Terms.draws(term))
        && switch (node) {
          case Rel.Scan scan -> scan.source() instanceof ScanSource.Table;
          case Rel.Limit limit -> limit.count() == Limit.ALL;
          case Rel.Filter _, Rel.Compute _, Rel.Barrier _, Rel.Join _, Rel.Rows _ -> true;
          default -> false;
        };
  }

  /** It stops at each barrier, since what is behind one may be hidden. */
  private static Stream<Rel> readersNodes(Rel part) {
    return Stream.concat(
        Stream.of(part),
        part instanceof Rel.Barrier
            ? Stream.empty()
            : Rels.inputs(part).stream().flatMap(CountedViews::readersNodes));
  }

  private PlannedQuery count(Rel.Barrier view, long limit) {
    var rows = new Variable("rows", SqlType.BIGINT);
    var count = new Rel.AggregateValue(rows, "count", List.of(), false, null, List.of());
    var total = new Rel.Aggregate(new Rel.Limit(view, 0, limit), List.of(), List.of(count));
    return plan.part(Phase.DECORRELATE, new Query(total, List.of(rows)));
  }

  private Rel withCounts(Rel part) {
    if (part instanceof Rel.Barrier view) {
      return counts.containsKey(view) ? new Rel.Barrier(view.input(), true, countOf(view)) : view;
    }
    return Rels.mapInputs(part, this::withCounts);
  }
}
