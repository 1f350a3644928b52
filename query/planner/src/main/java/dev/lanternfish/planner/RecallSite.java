package dev.lanternfish.planner;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.plan.LimitReach;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.matching.ModelJoin;
import dev.lanternfish.planner.matching.NarrowSides;
import dev.lanternfish.planner.matching.RecallPlacement;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A statement's call of {@code ai_filter} that names a {@code recall} below 1. */
public sealed interface RecallSite {
  /**
   * By then the plain conditions have reached the join, and its calls are still in its condition.
   */
  Phase PHASE = Phase.ORDER_JOINS;

  Term.ModelAnswer call();

  default double recall() {
    return requireNonNull(call().recall()).share();
  }

  /** No pair can be left out. */
  record Ineligible(Term.ModelAnswer call, String reason) implements RecallSite {}

  /**
   * @param whole the plan that the join is a part of
   */
  record Eligible(Term.ModelAnswer call, Rel whole, ModelJoin join) implements RecallSite {
    /** The same plan, with these rows in place of the join's. */
    public PlannedQuery replace(PlannedQuery plan, Rel rows) {
      return plan.resume(
          PHASE,
          _ -> Rels.rewrite(whole, node -> ModelJoin.filters(node).contains(call) ? rows : node));
    }

    /** Whether other calls make the rows or their texts. */
    public boolean followsCalls() {
      return call.arguments().stream().anyMatch(Terms::hasCalls)
          || Rels.inputs(join.join()).stream()
              .flatMap(side -> SharedQueries.relations(side).stream())
              .anyMatch(Rels::hasCalls);
    }
  }

  static Optional<RecallSite> of(PlannedQuery plan) {
    return plan.plan().callSites().isEmpty()
        ? Optional.empty()
        : RecallPlacement.find(plan.after(PHASE).rel()).map(call -> of(plan, call));
  }

  /** How it would go for this call, whether or not it names a recall. */
  static RecallSite of(PlannedQuery plan, Term.ModelAnswer call) {
    Rel whole = new NarrowSides(call).apply(plan.after(PHASE).rel());
    ModelJoin join =
        Rels.nodes(whole).stream()
            .flatMap(node -> ModelJoin.of(node, call).stream())
            .findFirst()
            .orElse(null);
    String obstacle;
    if (isStoppable(plan, call)) {
      obstacle = "a LIMIT stops it early";
    } else if (!RecallPlacement.isUsedOnce(whole, call)) {
      obstacle = "the plan reads the join more than once";
    } else if (join == null) {
      obstacle = "its text is not made of a part from each side of one join";
    } else if (join.isExists()
        != RecallPlacement.countsRows(plan.after(Phase.NORMALIZE).rel(), call)) {
      obstacle = "its subquery does not run as a plain EXISTS";
    } else if (!join.isRepeatable()) {
      obstacle = "its rows may differ from one reading to the next";
    } else {
      return new Eligible(call, whole, join);
    }
    return new Ineligible(call, obstacle);
  }

  private static boolean isStoppable(PlannedQuery plan, Term.ModelAnswer call) {
    Set<CallSite> sites = callSites(plan, call);
    return new LimitReach(plan.plan())
        .ofLimits()
        .anyMatch(
            node ->
                node instanceof ModelCall calls
                    && calls.asks().stream().anyMatch(ask -> sites.contains(ask.site())));
  }

  static Set<CallSite> callSites(PlannedQuery plan, Term.ModelAnswer call) {
    return SharedQueries.nodes(plan.after(Phase.PACE).rel()).stream()
        .flatMap(node -> node instanceof Rel.Calls calls ? calls.steps().stream() : Stream.empty())
        .flatMap(step -> step.calls().stream())
        .filter(lifted -> lifted.written() == call.written())
        .map(Rel.CallValue::site)
        .collect(Collectors.toSet());
  }
}
