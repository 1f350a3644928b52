package dev.lanternfish.planner.calls;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Changes the call sites of a plan whose calls have been lifted. */
public final class CallSites {
  private CallSites() {}

  public static CallSite of(int id, Term.ModelAnswer call) {
    return new CallSite(id, call.function(), call.model(), call.agreement(), null)
        .withAttachments(call.hasAttachments())
        .withRequired(call.required());
  }

  /** The calls that have been lifted, in the shared queries too. */
  public static Stream<Rel.CallValue> calls(Rel rel) {
    return SharedQueries.nodes(rel).stream().flatMap(CallSites::callsOf);
  }

  /** Those of this node alone. */
  public static Stream<Rel.CallValue> callsOf(Rel node) {
    return node instanceof Rel.Calls calls
        ? calls.steps().stream().flatMap(step -> step.calls().stream())
        : Stream.empty();
  }

  /** In the shared queries too. */
  public static Rel map(Rel rel, UnaryOperator<CallSite> change) {
    return mapCalls(rel, call -> call.at(change.apply(call.site())));
  }

  public static Rel mapCalls(Rel rel, UnaryOperator<Rel.CallValue> change) {
    return mapHere(SharedQueries.rewrite(rel, shared -> mapHere(shared, change)), change);
  }

  private static Rel mapHere(Rel rel, UnaryOperator<Rel.CallValue> change) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Calls calls
                ? new Rel.Calls(
                    calls.input(),
                    calls.steps().stream().map(step -> map(step, change)).toList(),
                    calls.limit(),
                    calls.pace())
                : node);
  }

  private static Rel.CallStep map(Rel.CallStep step, UnaryOperator<Rel.CallValue> change) {
    return new Rel.CallStep(step.calls().stream().map(change).toList(), step.keep());
  }
}
