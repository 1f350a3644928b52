package dev.lanternfish.planner.rewrite;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.EmptyGroups;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Computes {@code count(DISTINCT x)} and its like over a GROUP BY x, which the workers can share.
 * Beside other calls, and in a few large groups, each distinct value gets a reading of its own, and
 * the results are joined. If the rows are expensive to read, it gets a grouping set instead.
 *
 * <pre>
 * Aggregate count(DISTINCT x), sum(y)     Aggregate count(x), any_value(s) in set 0
 *                                           Aggregate s := sum(y) in set 0, by set, x
 *                                             Expand to the sets (), (x)
 * </pre>
 */
public record SplitDistinctAggregates(Estimator estimator, long smallRows) {
  /** With more groups than this, the groups themselves share out the work. */
  private static final double FEW_GROUPS = 1000;

  public Rel apply(Rel rel) {
    return Rels.rewrite(
        rel, node -> node instanceof Rel.Aggregate aggregate ? of(aggregate) : node);
  }

  private Rel of(Rel.Aggregate aggregate) {
    List<Rel.AggregateValue> calls = aggregate.calls();
    if (calls.stream().noneMatch(Rel.AggregateValue::distinct)) {
      return aggregate;
    }
    if (calls.stream()
        .allMatch(
            call ->
                isOfValues(call)
                    && call.filter() == null
                    && call.arguments().equals(calls.getFirst().arguments()))) {
      return split(aggregate);
    }
    boolean pays =
        calls.stream().allMatch(call -> isOfValues(call) || splits(call))
            && SharedQueries.relations(aggregate).stream().noneMatch(Rels::hasCalls)
            && Rels.terms(aggregate).stream().noneMatch(Terms::isVolatile)
            && estimator.of(aggregate.input()).rows() > smallRows
            && estimator.of(aggregate).rows() <= FEW_GROUPS;
    if (!pays) {
      return aggregate;
    }
    return isCheapToRead(aggregate.input()) ? splitByReadings(aggregate) : splitBySets(aggregate);
  }

  private static boolean isCheapToRead(Rel rel) {
    return rel instanceof Rel.Scan scan
        ? scan.source() instanceof ScanSource.Table
        : (rel instanceof Rel.Filter || rel instanceof Rel.Compute)
            && Rels.terms(rel).stream().allMatch(Terms::cannotFail)
            && isCheapToRead(((Rel.Unary) rel).input());
  }

  private static Term valueOf(Rel.AggregateValue distinct) {
    Term argument = distinct.arguments().getFirst();
    return distinct.filter() == null ? argument : Logic.when(distinct.filter(), argument);
  }

  private static Rel splitByReadings(Rel.Aggregate whole) {
    Map<List<Term>, List<Rel.AggregateValue>> byValue = new LinkedHashMap<>();
    for (Rel.AggregateValue call : whole.calls()) {
      byValue
          .computeIfAbsent(
              call.distinct() ? List.of(valueOf(call)) : List.of(), _ -> new ArrayList<>())
          .add(call);
    }
    Rel joined = null;
    for (Map.Entry<List<Term>, List<Rel.AggregateValue>> part : byValue.entrySet()) {
      List<Assignment> keys = new ArrayList<>();
      List<Term> same = new ArrayList<>();
      for (Assignment key : whole.keys()) {
        keys.add(joined == null ? key : new Assignment(key.variable().fresh(), key.value()));
        same.add(Logic.notDistinct(key.variable(), keys.getLast().variable()));
      }
      Map<Variable, Variable> renamed = new HashMap<>();
      Rel rows = Rels.copy(whole.input(), renamed);
      Rel.Aggregate own =
          (Rel.Aggregate) Rels.substitute(new Rel.Aggregate(rows, keys, part.getValue()), renamed);
      Rel groups = part.getKey().isEmpty() ? own : split(own);
      joined =
          joined == null ? groups : new Rel.Join(JoinKind.INNER, joined, groups, Logic.and(same));
    }
    return requireNonNull(joined);
  }

  /** Whether it needs only the distinct values that are not NULL. */
  private static boolean isOfValues(Rel.AggregateValue call) {
    return call.distinct()
        && call.orderBy().isEmpty()
        && Set.of("count", "sum", "avg").contains(call.function());
  }

  private static boolean splits(Rel.AggregateValue call) {
    return !call.distinct()
        && call.orderBy().isEmpty()
        && Functions.aggregateStateType(call.function(), Terms.types(call.arguments())) != null;
  }

  private static Rel splitBySets(Rel.Aggregate whole) {
    EmptyGroups empty = EmptyGroups.of(whole);
    Variable set = new Variable("set", SqlType.INTEGER);
    Term plain = Logic.compare(set, "=", new Term.Literal(SqlType.INTEGER, 0L));
    Assignment isPlain = Assignment.of("plain", plain);
    Map<Term, Assignment> values = new LinkedHashMap<>();
    List<Rel.AggregateValue> inner = new ArrayList<>();
    List<Rel.AggregateValue> outer = new ArrayList<>();
    List<Assignment> innerKeys = new ArrayList<>(List.of(isPlain));
    Map<Term, Variable> grouped = new HashMap<>();
    for (Rel.AggregateValue call : empty.aggregate().calls()) {
      if (call.distinct()) {
        Term value = valueOf(call);
        if (!values.containsKey(value)) {
          Assignment key = Assignment.of("distinct_value", value);
          values.put(value, key);
          innerKeys.add(new Assignment(key.variable().fresh(), key.variable()));
          grouped.put(value, innerKeys.getLast().variable());
        }
        outer.add(
            new Rel.AggregateValue(
                call.variable(),
                call.function(),
                List.of(requireNonNull(grouped.get(value))),
                false,
                null,
                List.of()));
      } else {
        inner.add(LowerAggregates.onlyWhere(plain, call, call.variable().fresh()));
        outer.add(
            new Rel.AggregateValue(
                call.variable(),
                "any_value",
                List.of(inner.getLast().variable()),
                false,
                isPlain.variable(),
                List.of()));
      }
    }
    List<List<Integer>> sets = new ArrayList<>(inner.isEmpty() ? List.of() : List.of(List.of()));
    IntStream.range(0, values.size()).forEach(key -> sets.add(List.of(key)));
    List<Assignment> groups = new ArrayList<>();
    List<Assignment> outerKeys = new ArrayList<>();
    for (Assignment key : whole.keys()) {
      groups.add(new Assignment(key.variable().fresh(), key.value()));
      innerKeys.add(new Assignment(key.variable().fresh(), groups.getLast().variable()));
      outerKeys.add(new Assignment(key.variable(), innerKeys.getLast().variable()));
    }
    Rel rows =
        new Rel.Expand(
            Rels.compute(whole.input(), groups), List.copyOf(values.values()), sets, set);
    return Rels.compute(
        new Rel.Aggregate(new Rel.Aggregate(rows, innerKeys, inner), outerKeys, outer),
        empty.counts());
  }

  private static Rel split(Rel.Aggregate aggregate) {
    Assignment value = Assignment.of("distinct_value", valueOf(aggregate.calls().getFirst()));
    List<Assignment> innerKeys = new ArrayList<>();
    List<Assignment> outerKeys = new ArrayList<>();
    for (Assignment key : aggregate.keys()) {
      innerKeys.add(new Assignment(key.variable().fresh(), key.value()));
      outerKeys.add(new Assignment(key.variable(), innerKeys.getLast().variable()));
    }
    innerKeys.add(value);
    List<Rel.AggregateValue> calls =
        aggregate.calls().stream()
            .map(
                call ->
                    new Rel.AggregateValue(
                        call.variable(),
                        call.function(),
                        List.of(value.variable()),
                        false,
                        null,
                        List.of()))
            .toList();
    return new Rel.Aggregate(
        new Rel.Aggregate(aggregate.input(), innerKeys, List.of()), outerKeys, calls);
  }
}
