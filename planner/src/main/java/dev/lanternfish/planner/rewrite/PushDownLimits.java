package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Moves a LIMIT and its ORDER BY below the values that they do not need, so only the rows kept
 * compute them.
 */
public final class PushDownLimits {
  private PushDownLimits() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel, node -> node instanceof Rel.Limit limit ? push(limit, limit.input()) : node);
  }

  private static Rel push(Rel.Limit limit, Rel input) {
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
                  limit, Rels.withInput(sort, withFewerLeftRows(rows, limit, sort.orderBy()))));
    }
    return Rels.withInput(limit, withFewerLeftRows(input, limit, List.of()));
  }

  /**
   * Each left row of a left join gives at least one row, so the join need only ask about the first
   * few.
   */
  private static Rel withFewerLeftRows(Rel rows, Rel.Limit limit, List<Ordering> order) {
    if (limit.count() == Long.MAX_VALUE
        || !(rows instanceof Rel.Join join)
        || join.kind() != Rel.JoinKind.LEFT
        || !Rels.anyTerm(join, Terms::hasCalls)
        || order.stream()
            .anyMatch(
                key ->
                    Terms.isVolatile(key.value())
                        || Terms.uses(key.value(), Rels.variables(join.right())))) {
      return rows;
    }
    Rel left = order.isEmpty() ? join.left() : new Rel.Sort(join.left(), order);
    Rel first =
        push(new Rel.Limit(left, 0, LongMath.saturatedAdd(limit.offset(), limit.count())), left);
    return Rels.rejoin(join, first, join.right(), List.of(join.condition()));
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
