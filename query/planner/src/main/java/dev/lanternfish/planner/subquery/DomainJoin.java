package dev.lanternfish.planner.subquery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.EmptyGroups;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.algebra.Ties;
import dev.lanternfish.planner.subquery.Domain.Bound;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Removes any lateral join. The right side is joined at its leaves with the distinct outer values,
 * every node in it keeps those values apart, and the result is joined back on them. This is the
 * method of Neumann and Kemper's "Unnesting Arbitrary Queries".
 */
public final class DomainJoin {
  private final Domain domain;

  private DomainJoin(Domain domain) {
    this.domain = domain;
  }

  public static Rel apply(Rel.Join lateral) {
    Rel left =
        Ties.isRepeatable(Domain.source(lateral)) ? lateral.left() : Ties.broken(lateral.left());
    Rel.Join join = withRowsToldApart(Rels.rejoin(lateral, left, lateral.right()));
    DomainJoin rule = new DomainJoin(new Domain(join));
    if (join.kind() == JoinKind.LEFT
        && join.condition().equals(Logic.TRUE)
        && join.right() instanceof Rel.Aggregate aggregate
        && aggregate.keys().isEmpty()) {
      // This join can supply the missing groups itself, which saves a second read of the values.
      EmptyGroups groups = EmptyGroups.of(aggregate);
      Bound input = rule.bind(aggregate.input());
      Rel bound = Rels.withInput(Rels.substitute(groups.aggregate(), input.values()), input.rel());
      return Rels.compute(
          joinBack(join, rule.groupByValues((Rel.Aggregate) bound, input.values())),
          groups.counts());
    }
    return joinBack(join, rule.bind(join.right()));
  }

  /**
   * Outer rows with equal values share one run of the right side. This adds values that differ
   * where they must not: where each needs its own {@code random()}, or one is 1.0 and another 1.00.
   */
  private static Rel.Join withRowsToldApart(Rel.Join join) {
    List<Term> outer =
        List.copyOf(Sets.intersection(Rels.free(join.right()), Rels.variables(join.left())));
    List<Assignment> spellings =
        outer.stream()
            .filter(value -> Equality.hasSpellings(value.type()))
            .map(
                value ->
                    Assignment.of(
                        "spelling", new Term.Special(Expr.Form.CAST, List.of(value), SqlType.TEXT)))
            .toList();
    Rel left = Rels.compute(join.left(), spellings);
    List<Term> added = new ArrayList<>(spellings.stream().map(Assignment::variable).toList());
    if (Rels.anyTerm(join.right(), Terms::callsVolatileFunction)) {
      Variable number = new Variable("draw", SqlType.BIGINT);
      left =
          new Rel.Window(
              left,
              Stream.concat(outer.stream(), added.stream()).toList(),
              List.of(),
              List.of(
                  new Rel.WindowValue(number, "row_number", List.of(), null, Rel.Frame.DEFAULT)));
      added.add(number);
    }
    Rel right =
        Rels.filter(
            join.right(), added.stream().map(value -> Logic.notDistinct(value, value)).toList());
    return Rels.rejoin(join, left, right);
  }

  private static Rel joinBack(Rel.Join join, Bound right) {
    List<Term> conditions = new ArrayList<>();
    right.values().forEach((outer, value) -> conditions.add(Logic.notDistinct(outer, value)));
    conditions.add(join.condition());
    return Rels.rejoin(join, join.left(), right.rel(), conditions);
  }

  private boolean isCorrelated(Rel rel) {
    return !Collections.disjoint(Rels.free(rel), domain.outer());
  }

  private Bound bind(Rel rel) {
    if (!isCorrelated(rel)) {
      Bound values = domain.read();
      Rel rows =
          rel.equals(Rel.ONE_ROW)
              ? values.rel()
              : new Rel.Join(JoinKind.INNER, rel, values.rel(), Logic.TRUE);
      return new Bound(rows, values.values());
    }
    return switch (rel) {
      case Rel.Join join -> bindJoin(join);
      case Rel.SetOperation union -> bindUnion(union);
      case Rel.Unary unary -> {
        Bound input = bind(unary.input());
        yield keepApart(
            Rels.withInput(Rels.substitute(unary, input.values()), input.rel()), input.values());
      }
      case Rel.Scan _, Rel.Rows _ ->
          throw new IllegalStateException("a leaf uses an outer variable");
    };
  }

  private Bound keepApart(Rel node, Map<Variable, Variable> values) {
    List<Term> partition = List.copyOf(values.values());
    return switch (node) {
      case Rel.Aggregate aggregate ->
          aggregate.keys().isEmpty()
              ? oneRowForEach(aggregate, values)
              : groupByValues(aggregate, values);
      case Rel.Window window ->
          new Bound(
              new Rel.Window(
                  window.input(),
                  Stream.concat(partition.stream(), window.partitionBy().stream()).toList(),
                  window.orderBy(),
                  window.calls()),
              values);
      case Rel.Limit limit -> new Bound(limitEach(limit, partition), values);
      default -> new Bound(node, values);
    };
  }

  private Bound groupByValues(Rel.Aggregate aggregate, Map<Variable, Variable> values) {
    List<Assignment> keys = new ArrayList<>(aggregate.keys());
    Map<Variable, Variable> grouped = fresh();
    values.forEach(
        (outer, value) -> keys.add(new Assignment(requireNonNull(grouped.get(outer)), value)));
    return new Bound(new Rel.Aggregate(aggregate.input(), keys, aggregate.calls()), grouped);
  }

  /**
   * An aggregate without keys has a row for every outer value, even one that leaves it no input.
   */
  private Bound oneRowForEach(Rel.Aggregate aggregate, Map<Variable, Variable> values) {
    EmptyGroups groups = EmptyGroups.of(aggregate);
    Bound found = groupByValues(groups.aggregate(), values);
    Bound all = domain.read();
    Rel joined =
        new Rel.Join(
            JoinKind.LEFT, all.rel(), found.rel(), Logic.and(same(all.values(), found.values())));
    return new Bound(Rels.compute(joined, groups.counts()), all.values());
  }

  private static Rel limitEach(Rel.Limit limit, List<Term> partition) {
    Variable number = new Variable("row_number", SqlType.BIGINT);
    List<Ordering> order = Rels.order(limit.input());
    Rel numbered = RowNumbers.add(limit.input(), partition, order, number);
    Rel kept =
        Rels.filter(
            numbered,
            List.of(
                Logic.compare(number, ">", Terms.bigint(limit.offset())),
                Logic.compare(number, "<=", Terms.bigint(limit.rowsRead()))));
    return order.isEmpty() ? kept : new Rel.Sort(kept, order);
  }

  private Bound bindJoin(Rel.Join join) {
    boolean rightToo = isCorrelated(join.right()) || join.kind() == JoinKind.FULL;
    if (join.kind() == JoinKind.RIGHT
        || (join.kind() == JoinKind.INNER && rightToo && !isCorrelated(join.left()))) {
      return bindJoin(
          new Rel.Join(
              join.kind() == JoinKind.RIGHT ? JoinKind.LEFT : JoinKind.INNER,
              join.right(),
              join.left(),
              join.condition()));
    }
    Bound left = bind(join.left());
    Term condition = Terms.substitute(join.condition(), left.values());
    if (!rightToo) {
      return new Bound(
          Rels.rejoin(join, left.rel(), join.right(), List.of(condition)), left.values());
    }
    Bound right = bind(join.right());
    List<Term> conditions = same(left.values(), right.values());
    conditions.add(condition);
    Rel joined = Rels.rejoin(join, left.rel(), right.rel(), conditions);
    if (join.kind() != JoinKind.FULL) {
      return new Bound(joined, left.values());
    }
    Map<Variable, Variable> either = fresh();
    List<Assignment> merged = new ArrayList<>();
    either.forEach(
        (outer, value) ->
            merged.add(
                new Assignment(
                    value,
                    Logic.coalesce(
                        Terms.substitute(outer, left.values()),
                        Terms.substitute(outer, right.values())))));
    return new Bound(new Rel.Compute(joined, merged), either);
  }

  private Bound bindUnion(Rel.SetOperation union) {
    List<Query> branches = new ArrayList<>();
    for (Query branch : union.branches()) {
      Bound bound = bind(branch.rel());
      branches.add(
          new Query(
              bound.rel(),
              Stream.concat(branch.outputs().stream(), domain.outer().stream())
                  .map(output -> Terms.substitute(output, bound.values()))
                  .toList()));
    }
    Map<Variable, Variable> values = fresh();
    return new Bound(
        new Rel.SetOperation(
            union.kind(),
            branches,
            Stream.concat(union.variables().stream(), values.values().stream()).toList()),
        values);
  }

  private Map<Variable, Variable> fresh() {
    Map<Variable, Variable> values = new LinkedHashMap<>();
    domain.outer().forEach(outer -> values.put(outer, outer.fresh()));
    return values;
  }

  private static List<Term> same(Map<Variable, Variable> left, Map<Variable, Variable> right) {
    List<Term> conditions = new ArrayList<>();
    left.forEach(
        (outer, value) ->
            conditions.add(Logic.notDistinct(value, requireNonNull(right.get(outer)))));
    return conditions;
  }
}
