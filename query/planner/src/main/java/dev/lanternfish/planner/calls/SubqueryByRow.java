package dev.lanternfish.planner.calls;

import com.google.common.collect.Sets;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.rewrite.LowerAggregates;
import dev.lanternfish.planner.subquery.DomainJoin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Under a LIMIT, joins each row to its partners first, and then runs the rest of a subquery that
 * calls a model for each row's own pairs. The rows then stream, so the LIMIT can pace the calls.
 *
 * <pre>
 * Filter n = 1                             Filter n = 1
 *   Join lateral                             Aggregate n := count(*) by ticket row
 *     tickets                                  Filter ai(body)
 *     Aggregate n := count(*)                    Join left on ticket = id
 *       Filter ticket = id AND ai(body)            Number the rows of tickets
 *         notes                                    notes
 * </pre>
 */
public record SubqueryByRow(Estimator estimator) {
  public Rel apply(Rel rel, Demand demand) {
    Rel node = Rels.mapInputs(rel, input -> apply(input, demand.on(rel, input, estimator)));
    if (!(node instanceof Rel.Join join)) {
      return node;
    }
    return byRow(join, demand)
        .or(
            () ->
                join.kind() == JoinKind.INNER && !Rels.isLateral(join)
                    ? byRow(Rels.rejoin(join, join.right(), join.left()), demand)
                    : Optional.empty())
        .or(() -> lateralByRow(join, demand))
        .orElse(join);
  }

  /** For a subquery with a LIMIT, a window or groups of its own. Any other becomes a plain join. */
  private Optional<Rel> lateralByRow(Rel.Join join, Demand demand) {
    boolean pays =
        Rels.hasCalls(join.right())
            && Rels.isLateral(join)
            && demand.canPace(join.left())
            && Rels.nodes(join.right()).stream()
                .anyMatch(
                    node ->
                        node instanceof Rel.Limit
                            || node instanceof Rel.Window
                            || node instanceof Rel.Aggregate)
            && canMove(join)
            && isWorthListing(join.left(), join.right());
    return pays ? DomainJoin.onLeftRows(join) : Optional.empty();
  }

  private static List<Variable> linking(Rel rows, Rel partners) {
    return List.copyOf(Sets.intersection(Rels.free(partners), Rels.variables(rows)));
  }

  /** Rows that share their values list the same partners again. */
  private boolean isWorthListing(Rel rows, Rel partners) {
    Estimate size = estimator.of(rows);
    double calls = estimator.largestScan(partners);
    double repeats = size.rows() / Math.max(1, size.distinct(List.copyOf(linking(rows, partners))));
    return Demand.isWorthSorting(Math.max(size.rows(), calls * repeats), calls);
  }

  private Optional<Rel> byRow(Rel.Join join, Demand demand) {
    // The left rows' own model predicates are asked after the rows have been numbered.
    Rel rows = join.left();
    List<Term> predicates = new ArrayList<>();
    while (rows instanceof Rel.Filter filter && Terms.hasCalls(filter.condition())) {
      predicates.addAll(Logic.conjuncts(filter.condition()));
      rows = filter.input();
    }
    JoinedGroups groups = demand.canPace(rows) ? JoinedGroups.of(join).orElse(null) : null;
    if (groups == null || !canMove(join) || !Rels.hasCalls(groups.aggregate())) {
      return Optional.empty();
    }
    Rel partners = Rels.filter(groups.aggregate().input(), groups.links());
    if (!isWorthListing(rows, partners)) {
      return Optional.empty();
    }
    KeyedRows keyed = KeyedRows.of(rows, linking(rows, partners));
    Assignment present = Assignment.of("present", Logic.TRUE);
    Rel pairs =
        new Rel.Join(
            JoinKind.LEFT,
            Rels.filter(keyed.rel(), List.of(keyed.rename(Logic.and(predicates)))),
            new Rel.Compute(
                Rels.rewrite(
                    groups.aggregate().input(), node -> Rels.mapTerms(node, keyed::rename)),
                List.of(present)),
            keyed.rename(Logic.and(groups.links())));
    return Optional.of(aggregated(join.kind(), groups, keyed, pairs, present.variable()));
  }

  private static boolean canMove(Rel.Join join) {
    return !Set.of(JoinKind.RIGHT, JoinKind.FULL, JoinKind.MARK).contains(join.kind())
        && !Rels.anyTerm(join, Terms::isVolatile)
        && Rels.free(join).isEmpty();
  }

  /** Groups the pairs by their left rows, and gives what the join would have. */
  private static Rel aggregated(
      JoinKind kind, JoinedGroups groups, KeyedRows keyed, Rel pairs, Variable present) {
    Variable size = new Variable("partners", SqlType.BIGINT);
    List<Rel.AggregateValue> calls = new ArrayList<>(groups.aggregate().calls());
    for (Assignment key : groups.aggregate().keys()) {
      calls.add(call(key.variable(), "any_value", List.of(key.value())));
    }
    calls.add(call(size, "count", List.of()));
    Map<Variable, Variable> results = new HashMap<>();
    calls.replaceAll(
        call ->
            LowerAggregates.onlyWhere(
                present, call, results.computeIfAbsent(call.variable(), Variable::fresh)));
    Rel byRow = Rels.mapTerms(new Rel.Aggregate(pairs, keyed.keys(), calls), keyed::rename);

    // Without keys an aggregate has its row even for no partners.
    Term found =
        groups.aggregate().keys().isEmpty()
            ? Logic.TRUE
            : Logic.compare(size, ">", Terms.bigint(0));
    Term met = Logic.and(groups.conditions());
    Term matches = Terms.substitute(Logic.isTrue(onlyIf(found, met)), results);
    Rel kept =
        kind.keepsEveryLeftRow()
            ? byRow
            : Rels.filter(byRow, List.of(kind == JoinKind.ANTI ? Logic.not(matches) : matches));
    List<Assignment> values = new ArrayList<>();
    if (kind.putsOutPairs()) {
      Term matched = kind.keepsEveryLeftRow() ? matches : Logic.TRUE;
      groups
          .values()
          .forEach(
              (name, value) ->
                  values.add(
                      new Assignment(name, onlyIf(matched, Terms.substitute(value, results)))));
    }
    return Rels.compute(kept, values);
  }

  private static Term onlyIf(Term condition, Term value) {
    return condition.equals(Logic.TRUE) ? value : Logic.when(condition, value);
  }

  private static Rel.AggregateValue call(Variable result, String function, List<Term> arguments) {
    return new Rel.AggregateValue(result, function, arguments, false, null, List.of());
  }
}
