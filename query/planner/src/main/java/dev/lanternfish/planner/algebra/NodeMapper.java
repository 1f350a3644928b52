package dev.lanternfish.planner.algebra;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rebuilds one node with its inputs, its terms and the variables that it defines replaced. */
record NodeMapper(
    UnaryOperator<Rel> inputs, UnaryOperator<Term> terms, UnaryOperator<Variable> definitions) {
  Rel map(Rel rel) {
    // Every walk over a plan comes through here, so a statement that has ended stops planning.
    CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
    return switch (rel) {
      case Rel.Scan scan ->
          new Rel.Scan(scan.source(), all(scan.variables(), definitions), scan.positions());
      case Rel.Rows rows ->
          new Rel.Rows(
              all(rows.variables(), definitions), all(rows.rows(), row -> all(row, terms)));
      case Rel.Join join ->
          new Rel.Join(
              join.kind(),
              inputs.apply(join.left()),
              inputs.apply(join.right()),
              terms.apply(join.condition()),
              optional(join.mark(), definitions));
      case Rel.SetOperation set ->
          new Rel.SetOperation(
              set.kind(), all(set.branches(), this::query), all(set.variables(), definitions));
      case Rel.Shared shared ->
          new Rel.Shared(
              shared.query(),
              all(shared.variables(), definitions),
              shared.columns(),
              all(shared.arguments(), terms));
      case Rel.Recursive recursive ->
          new Rel.Recursive(
              query(recursive.start()),
              query(recursive.step()),
              all(recursive.variables(), definitions),
              definitions.apply(recursive.round()),
              recursive.repeat());
      case Rel.LastRound last ->
          new Rel.LastRound(
              terms.apply(last.round()), all(last.variables(), definitions), last.positions());
      case Rel.Unary unary -> map(unary, inputs.apply(unary.input()));
    };
  }

  private Rel map(Rel.Unary rel, Rel input) {
    return switch (rel) {
      case Rel.Filter filter -> new Rel.Filter(input, terms.apply(filter.condition()));
      case Rel.Compute compute -> new Rel.Compute(input, assignments(compute.assignments()));
      case Rel.Aggregate aggregate ->
          new Rel.Aggregate(
              input, assignments(aggregate.keys()), all(aggregate.calls(), this::aggregate));
      case Rel.Expand expand ->
          new Rel.Expand(
              input,
              assignments(expand.keys()),
              expand.sets(),
              definitions.apply(expand.setIndex()));
      case Rel.Sort sort -> new Rel.Sort(input, orderings(sort.orderBy()), sort.presorted());
      case Rel.FirstPassing first ->
          new Rel.FirstPassing(
              input,
              terms.apply(first.condition()),
              all(first.partitionBy(), terms),
              orderings(first.orderBy()),
              terms.apply(first.count()),
              first.withTies());
      case Rel.Numbered numbered -> new Rel.Numbered(input, definitions.apply(numbered.id()));
      case Rel.Barrier barrier -> new Rel.Barrier(input, barrier.secret(), barrier.counted());
      case Rel.Limit limit ->
          new Rel.Limit(input, limit.offset(), limit.count(), limit.passesDemand());
      case Rel.Cutoff cutoff ->
          new Rel.Cutoff(
              input,
              terms.apply(cutoff.position()),
              terms.apply(cutoff.lacking()),
              terms.apply(cutoff.wanted()));
      case Rel.Window window ->
          new Rel.Window(
              input,
              all(window.partitionBy(), terms),
              orderings(window.orderBy()),
              all(window.calls(), this::window));
      case Rel.Generate generate ->
          new Rel.Generate(
              input,
              all(generate.functions(), this::generator),
              optional(generate.ordinal(), definitions),
              generate.outer());
      case Rel.TryCandidates tried ->
          new Rel.TryCandidates(input, all(tried.ties(), terms), definitions.apply(tried.trial()));
      case Rel.KeepCandidates kept ->
          new Rel.KeepCandidates(
              input, terms.apply(kept.trial()), terms.apply(kept.test()), kept.pace());
      case Rel.TryPartners tried ->
          new Rel.TryPartners(
              input,
              terms.apply(tried.owner()),
              terms.apply(tried.size()),
              terms.apply(tried.wanted()),
              optional(tried.sharedBy(), keys -> all(keys, terms)),
              definitions.apply(tried.number()),
              definitions.apply(tried.trial()));
      case Rel.SumUpPartners sums ->
          new Rel.SumUpPartners(
              input,
              terms.apply(sums.trial()),
              terms.apply(sums.test()),
              definitions.apply(sums.passes()),
              definitions.apply(sums.last()),
              all(sums.calls(), this::aggregate));
      case Rel.Calls calls ->
          new Rel.Calls(
              input,
              all(
                  calls.steps(),
                  step ->
                      new Rel.CallStep(
                          all(step.calls(), this::call), optional(step.keep(), terms))),
              calls.limit(),
              calls.pace());
    };
  }

  private Query query(Query query) {
    return new Query(inputs.apply(query.rel()), all(query.outputs(), terms));
  }

  private List<Assignment> assignments(List<Assignment> assignments) {
    return all(
        assignments,
        one -> new Assignment(definitions.apply(one.variable()), terms.apply(one.value())));
  }

  private List<Ordering> orderings(List<Ordering> orderings) {
    return all(orderings, one -> one.withValue(terms.apply(one.value())));
  }

  private Rel.AggregateValue aggregate(Rel.AggregateValue call) {
    return new Rel.AggregateValue(
        definitions.apply(call.variable()),
        call.function(),
        all(call.arguments(), terms),
        call.distinct(),
        optional(call.filter(), terms),
        orderings(call.orderBy()));
  }

  private Rel.WindowValue window(Rel.WindowValue call) {
    Rel.Frame frame = call.frame();
    return new Rel.WindowValue(
        definitions.apply(call.variable()),
        call.function(),
        all(call.arguments(), terms),
        optional(call.filter(), terms),
        new Rel.Frame(frame.unit(), bound(frame.start()), bound(frame.end()), frame.exclusion()),
        orderings(call.peerOrder()));
  }

  private Rel.Bound bound(Rel.Bound bound) {
    return new Rel.Bound(bound.kind(), optional(bound.offset(), terms));
  }

  private Rel.Generator generator(Rel.Generator generator) {
    return new Rel.Generator(
        generator.function(),
        all(generator.arguments(), terms),
        all(generator.variables(), definitions));
  }

  private Rel.CallValue call(Rel.CallValue call) {
    return new Rel.CallValue(
        call.site(),
        terms.apply(call.guard()),
        all(call.arguments(), terms),
        definitions.apply(call.answer()),
        definitions.apply(call.error()),
        call.written(),
        all(call.rowKey(), terms));
  }

  private static <T> List<T> all(List<T> items, UnaryOperator<T> replace) {
    return items.stream().map(replace).toList();
  }

  private static <T> @Nullable T optional(@Nullable T item, UnaryOperator<T> replace) {
    return item == null ? null : replace.apply(item);
  }
}
