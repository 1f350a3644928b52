package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.EmptyGroups;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spells out what PostgreSQL does around aggregates and window functions: FILTER comes before the
 * arguments, all grouping sets see one draw for a row, and an empty set always has its row.
 */
public final class LowerAggregates {
  private LowerAggregates() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            switch (node) {
              case Rel.Aggregate aggregate ->
                  withEmptySets(
                      drawnOnce(
                          new Rel.Aggregate(
                              aggregate.input(),
                              aggregate.keys(),
                              aggregate.calls().stream().map(LowerAggregates::lower).toList())));
              case Rel.Window window -> lower(window);
              default -> node;
            });
  }

  /** The same call under another name, of only the rows that meet a condition. */
  public static Rel.AggregateValue onlyWhere(
      Term condition, Rel.AggregateValue call, Variable name) {
    return new Rel.AggregateValue(
        name,
        call.function(),
        guarded(call.arguments(), condition),
        call.distinct(),
        call.filter() == null ? condition : Logic.when(condition, call.filter()),
        call.orderBy().stream()
            .map(key -> key.withValue(guarded(key.value(), condition)))
            .toList());
  }

  private static Rel.AggregateValue lower(Rel.AggregateValue call) {
    List<Ordering> orderBy =
        call.orderBy().stream()
            .map(key -> key.withValue(guarded(key.value(), call.filter())))
            .toList();
    return new Rel.AggregateValue(
        call.variable(),
        call.function(),
        guarded(call.arguments(), call.filter()),
        call.distinct(),
        call.filter(),
        orderBy);
  }

  private static Rel lower(Rel.Window window) {

    List<Rel.WindowValue> calls =
        window.calls().stream()
            .map(
                call ->
                    new Rel.WindowValue(
                        call.variable(),
                        call.function(),
                        guarded(call.arguments(), call.filter()),
                        call.filter(),
                        call.frame()))
            .toList();
    return new Rel.Window(window.input(), window.partitionBy(), window.orderBy(), calls);
  }

  private static List<Term> guarded(List<Term> arguments, @Nullable Term filter) {
    return arguments.stream().map(argument -> guarded(argument, filter)).toList();
  }

  private static Term guarded(Term argument, @Nullable Term filter) {
    return filter == null || argument instanceof Term.Literal || Terms.isVolatile(filter)
        ? argument
        : Logic.when(filter, argument);
  }

  private static Rel.Aggregate drawnOnce(Rel.Aggregate aggregate) {
    if (!(aggregate.input() instanceof Rel.Expand expand)) {
      return aggregate;
    }
    Map<Term, Assignment> drawn = new LinkedHashMap<>();
    Rel steady =
        Rels.mapTerms(
            aggregate,
            term ->
                Terms.draws(term) && !Terms.uses(term, Rels.defined(expand))
                    ? drawn.computeIfAbsent(term, _ -> Assignment.of("value", term)).variable()
                    : term);
    Rel rows = Rels.compute(expand.input(), List.copyOf(drawn.values()));
    return (Rel.Aggregate) Rels.withInput(steady, Rels.withInput(expand, rows));
  }

  private static Rel withEmptySets(Rel.Aggregate aggregate) {
    if (!(aggregate.input() instanceof Rel.Expand expand) || !expand.sets().contains(List.of())) {
      return aggregate;
    }
    Variable emptySet = expand.setIndex().fresh();
    Variable foundSet = expand.setIndex().fresh();
    List<Assignment> above = new ArrayList<>();
    List<Assignment> keys = new ArrayList<>();
    for (Assignment key : aggregate.keys()) {
      if (key.value().equals(expand.setIndex())) {
        above.add(new Assignment(key.variable(), Logic.coalesce(foundSet, emptySet)));
      } else {
        keys.add(key);
      }
    }
    keys.add(new Assignment(foundSet, expand.setIndex()));
    EmptyGroups groups = EmptyGroups.of(new Rel.Aggregate(expand, keys, aggregate.calls()));
    above.addAll(groups.counts());
    List<List<Term>> emptySets =
        IntStream.range(0, expand.sets().size())
            .filter(set -> expand.sets().get(set).isEmpty())
            .mapToObj(set -> List.<Term>of(new Term.Literal(emptySet.type(), (long) set)))
            .toList();
    return new Rel.Compute(
        new Rel.Join(
            JoinKind.FULL,
            groups.aggregate(),
            new Rel.Rows(List.of(emptySet), emptySets),
            Logic.compare(foundSet, "=", emptySet)),
        above);
  }
}
