package dev.lanternfish.planner.refresh;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.Phase;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.explain.SiteEstimate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts the calls that a plan would have to buy, by looking up all its inputs. Where a missing
 * answer decides what a later call is asked, that part is estimated. It leaves out the sites that a
 * LIMIT, a proxy or a ranking may spare, and those that read files.
 */
public final class UnstoredCalls {
  private static final Term NOT_STORED =
      new Term.Literal(SqlType.TEXT, Answer.Reason.NOT_STORED.name().toLowerCase(Locale.ROOT));

  private final PlannedQuery plan;
  private final Function<PlannedQuery, Long> count;
  private final Map<Integer, Double> estimated;
  private final Map<Integer, Double> missing = new HashMap<>();
  private final IntUnaryOperator firstAlike;

  /** For the written number of the first of some equal calls, the site that pays for them. */
  private final Map<Integer, Integer> payers = new HashMap<>();

  private UnstoredCalls(
      PlannedQuery plan, IntUnaryOperator firstAlike, Function<PlannedQuery, Long> count) {
    this.firstAlike = firstAlike;
    this.plan = plan;
    this.count = count;
    estimated =
        plan.estimates().stream()
            .collect(Collectors.toMap(each -> each.site().id(), SiteEstimate::calls));
  }

  /**
   * @param firstAlike maps a call's written number to that of the first which asks the same
   * @param count runs a query of one number, and buys nothing for it
   * @return by the id of each site that it could count
   */
  public static Map<Integer, Double> of(
      PlannedQuery plan, IntUnaryOperator firstAlike, Function<PlannedQuery, Long> count) {
    var calls = new UnstoredCalls(plan, firstAlike, count);
    List<Rel> nodes = SharedQueries.nodes(plan.after(Phase.PACE).rel());
    List<Rel.Calls> asking =
        nodes.reversed().stream()
            .filter(Rel.Calls.class::isInstance)
            .map(Rel.Calls.class::cast)
            .toList();
    if (asking.stream().allMatch(UnstoredCalls::canCount)
        && nodes.stream().noneMatch(Rel.OfTrials.class::isInstance)) {
      asking.forEach(calls::add);
    }
    return calls.missing;
  }

  private static boolean canCount(Rel.Calls node) {
    return !node.isStopped()
        && Rels.free(node).isEmpty()
        && callsOf(node)
            .allMatch(call -> call.site().agreement() == null && !call.site().attachments());
  }

  private static Stream<Rel.CallValue> callsOf(Rel.Calls node) {
    return node.steps().stream().flatMap(step -> step.calls().stream());
  }

  private void add(Rel.Calls node) {
    for (int i = 0; i < node.steps().size(); i++) {
      Rel before = upTo(node, node.steps().subList(0, i));
      for (Rel.CallValue call : node.steps().get(i).calls()) {
        List<Rel.CallStep> steps = new ArrayList<>(node.steps().subList(0, i));
        steps.add(new Rel.CallStep(List.of(call), null));
        double counted = count.apply(plan.part(Phase.PACE, misses(upTo(node, steps), call)));
        int site = call.site().id();
        double undecided = undecidedShare(before, call) * estimated.getOrDefault(site, 0.0);
        missing.putIfAbsent(site, 0.0);
        missing.merge(payerOf(call), counted + undecided, Math::max);
      }
    }
  }

  /** The copies of a call share its answers. */
  private int payerOf(Rel.CallValue call) {
    return call.written() == 0
        ? call.site().id()
        : payers.computeIfAbsent(firstAlike.applyAsInt(call.written()), _ -> call.site().id());
  }

  private static Rel upTo(Rel.Calls node, List<Rel.CallStep> steps) {
    return steps.isEmpty()
        ? node.input()
        : new Rel.Calls(node.input(), steps, node.limit(), node.pace());
  }

  private static Query misses(Rel asked, Rel.CallValue call) {
    Assignment input =
        Assignment.of(
            "input",
            RowOrigins.digestOf(
                Stream.concat(call.arguments().stream(), call.rowKey().stream()).toList()));
    Rel missed =
        new Rel.Filter(
            asked,
            new Term.Call("starts_with", List.of(call.error(), NOT_STORED), SqlType.BOOLEAN));
    var number = new Variable("count", SqlType.BIGINT);
    return new Query(
        new Rel.Aggregate(
            new Rel.Aggregate(missed, List.of(input), List.of()),
            List.of(),
            List.of(new Rel.AggregateValue(number, "count", List.of(), false, null, List.of()))),
        List.of(number));
  }

  /** Of a call's inputs, the share that waits for an earlier answer which is missing. */
  private double undecidedShare(Rel before, Rel.CallValue call) {
    List<Rel> nodes = SharedQueries.nodes(before);
    List<Term> deciding = new ArrayList<>(call.arguments());
    deciding.add(call.guard());
    for (Rel node : nodes) {
      switch (node) {
        case Rel.Calls calls ->
            calls.steps().stream()
                .map(Rel.CallStep::keep)
                .filter(Objects::nonNull)
                .forEach(deciding::add);
        case Rel.Compute compute ->
            compute.assignments().stream()
                .filter(one -> Terms.variables(deciding).contains(one.variable()))
                .map(Assignment::value)
                .toList()
                .forEach(deciding::add);
        default -> deciding.addAll(Rels.terms(node));
      }
    }
    return nodes.stream()
        .flatMap(node -> node instanceof Rel.Calls calls ? callsOf(calls) : Stream.empty())
        .filter(earlier -> Terms.variables(deciding).contains(earlier.answer()))
        .map(this::payerOf)
        .filter(site -> site != payerOf(call))
        .mapToDouble(
            site ->
                missing.getOrDefault(site, 0.0) / Math.max(1, estimated.getOrDefault(site, 0.0)))
        .map(share -> Math.min(1, share))
        .max()
        .orElse(0);
  }
}
