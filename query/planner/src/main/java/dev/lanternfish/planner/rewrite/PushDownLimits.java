package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Moves a LIMIT and its ORDER BY below the values that they do not need, so only the rows kept
 * compute them.
 *
 * @param copies whether a join's side or a union's branch may get a LIMIT of its own, to spare
 *     calls
 */
public record PushDownLimits(boolean copies) {
  public Rel apply(Rel rel) {
    return Rels.rewrite(
        rel, node -> node instanceof Rel.Limit limit ? push(limit, limit.input()) : node);
  }

  private Rel push(Rel.Limit limit, Rel input) {
    if (limit.count() == 0) {
      return new Rel.Rows(List.copyOf(Rels.variables(input)), List.of());
    }
    if (input instanceof Rel.Compute compute) {
      return new Rel.Compute(push(limit, compute.input()), compute.assignments());
    }
    if (input instanceof Rel.Limit inner) {
      long left =
          inner.count() == Long.MAX_VALUE
              ? Long.MAX_VALUE
              : Math.max(inner.count() - limit.offset(), 0);
      return push(
          new Rel.Limit(
              inner.input(),
              LongMath.saturatedAdd(inner.offset(), limit.offset()),
              Math.min(left, limit.count())),
          inner.input());
    }
    if (input instanceof Rel.Sort sort) {
      return belowValues(
          sort.input(),
          Terms.variables(Rels.terms(sort)),
          rows ->
              Rels.withInput(
                  limit, Rels.withInput(sort, withFewerInputRows(rows, limit, sort.orderBy()))));
    }
    return Rels.withInput(limit, withFewerInputRows(input, limit, List.of()));
  }

  /** If each left row of a join gives at least one row, only the first few need their calls. */
  private Rel withFewerInputRows(Rel rows, Rel.Limit limit, List<Ordering> order) {
    if (!copies || limit.count() == Long.MAX_VALUE || !Rels.hasCalls(rows)) {
      return rows;
    }
    return withoutFruitlessRows(rows)
        .filter(join -> orders(order, join.left()))
        .<Rel>map(
            join -> Rels.rejoin(join, first(join.left(), limit.rowsRead(), order), join.right()))
        .orElseGet(
            () ->
                new WantedRows(limit.rowsRead(), order, List.of(), List.of()).limitBranches(rows));
  }

  /** The same rows, as a join in which each left row gives at least one. */
  private static Optional<Rel.Join> withoutFruitlessRows(Rel rows) {
    return switch (rows) {
      case Rel.Join join when join.kind() == JoinKind.LEFT -> Optional.of(join);
      case Rel.Filter(Rel.Join join, Term condition)
          when (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.INNER)
              && Rels.asksAboutPartners(join)
              && !Terms.uses(condition, Rels.variables(join.right())) -> {
        Rel left = new Rel.Filter(join.left(), condition);
        yield isPlain(left)
            ? withoutFruitlessRows(Rels.rejoin(join, left, join.right()))
            : Optional.empty();
      }
      case Rel.Join join
          when join.kind() == JoinKind.INNER
              && join.condition().equals(Logic.TRUE)
              && Rels.isLateral(join)
              && Rels.asksAboutPartners(join)
              && isPlain(join.left()) ->
          Optional.of(join).filter(_ -> Rels.hasExactlyOneRow(join.right()));
      default -> Optional.empty();
    };
  }

  private static boolean isPlain(Rel rel) {
    return !Rels.anyTerm(rel, term -> Terms.isVolatile(term) || Terms.hasSubquery(term));
  }

  private static boolean orders(List<Ordering> order, Rel rel) {
    return order.stream()
        .allMatch(
            key ->
                !Terms.isVolatile(key.value())
                    && Rels.variables(rel).containsAll(Terms.variables(key.value())));
  }

  static Rel first(Rel input, long count, List<Ordering> order) {
    Rel sorted = order.isEmpty() ? input : new Rel.Sort(input, order);
    return new PushDownLimits(true).push(new Rel.Limit(sorted, 0, count), sorted);
  }

  private static Rel belowValues(Rel input, Set<Variable> needed, UnaryOperator<Rel> topK) {
    if (!(input instanceof Rel.Compute compute)) {
      return topK.apply(input);
    }
    List<Assignment> below =
        compute.assignments().stream().filter(one -> needed.contains(one.variable())).toList();
    List<Assignment> above =
        compute.assignments().stream().filter(one -> !needed.contains(one.variable())).toList();
    Set<Variable> neededBelow =
        Sets.union(needed, Terms.variables(Terms.definitions(below).values()));
    return Rels.compute(
        belowValues(compute.input(), neededBelow, rows -> topK.apply(Rels.compute(rows, below))),
        above);
  }
}
