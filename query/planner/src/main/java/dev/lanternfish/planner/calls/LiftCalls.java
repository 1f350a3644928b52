package dev.lanternfish.planner.calls;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.CostlyConditions;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes the model calls out of each node's terms and puts them in a {@link Rel.Calls} node below
 * it.
 *
 * <pre>
 * Compute CASE WHEN open THEN ai(body) END    Compute CASE WHEN open THEN answer#0 END
 *                                               Calls #0 ai(body) when open
 * </pre>
 */
public final class LiftCalls {
  private final int firstSite;
  private final Map<Object, CallSite> sites = new HashMap<>();

  /**
   * A relation without calls in its terms.
   *
   * @param answers the calls whose answers its rows still carry
   */
  private record Lifted(Rel rel, Map<Term, CallChain.Answers> answers) {}

  private LiftCalls(int firstSite) {
    this.firstSite = firstSite;
  }

  /** Equal calls in a relation and its shared queries are one call site. */
  public static Rel apply(Rel rel) {
    var rule =
        new LiftCalls(CallSites.calls(rel).mapToInt(call -> call.site().id() + 1).max().orElse(0));
    return SharedQueries.everywhere(rel, each -> rule.lift(each).rel);
  }

  private Lifted lift(Rel rel) {
    return switch (rel) {
      case Rel.Scan _,
          Rel.Rows _,
          Rel.Shared _,
          Rel.LastRound _,
          Rel.SetOperation _,
          Rel.Recursive _ ->
          new Lifted(Rels.mapInputs(rel, input -> lift(input).rel), Map.of());
      case Rel.Join join -> liftJoin(join);

      case Rel.Unary unary -> liftTerms(unary, lift(unary.input()));
    };
  }

  private Lifted liftJoin(Rel.Join join) {
    Lifted left = lift(join.left());
    Lifted right = lift(join.right());
    // A side padded with NULLs has no answers in those rows.
    Map<Term, CallChain.Answers> answers =
        new HashMap<>(join.kind() == JoinKind.FULL ? Map.of() : left.answers);
    if (join.kind() == JoinKind.INNER) {
      answers.putAll(right.answers);
    }
    return new Lifted(Rels.rejoin(join, left.rel, right.rel), answers);
  }

  private Lifted liftTerms(Rel.Unary node, Lifted input) {
    List<Assignment> drawn = new ArrayList<>();
    Rel steady =
        Rels.mapTerms(
            node,
            term -> Terms.hasCalls(term) ? NumberArms.apply(drawOnce(term, drawn), drawn) : term);
    Rel rows = Rels.compute(input.rel, drawn);
    CallChain chain =
        new CallChain(
            input.answers,
            call ->
                sites.computeIfAbsent(
                    siteKey(call), _ -> CallSites.of(firstSite + sites.size(), call)));
    if (steady instanceof Rel.Filter filter) {
      CostlyConditions conditions = CostlyConditions.of(filter.condition());
      List<Term> cheap = new ArrayList<>(conditions.cheap());
      conditions.costly().forEach(predicate -> cheap.addAll(chain.keep(predicate)));
      return new Lifted(chain.over(Rels.filter(rows, cheap)), chain.answers());
    }
    Rel answered = Rels.mapTerms(Rels.mapTerms(steady, chain::askUnguarded), chain::ask);
    return new Lifted(
        Rels.withInput(answered, chain.over(rows)),
        node instanceof Rel.Aggregate ? Map.of() : chain.answers());
  }

  /** The parts of a large group and the group itself are asked about at one site. */
  private static Object siteKey(Term.ModelAnswer call) {
    return call.function() == ModelFunction.AGGREGATE
        ? List.of(
            call.model(),
            call.occurrence(),
            call.required(),
            call.withoutRowKey().stream().skip(1).toList())
        : call.withArguments(call.withoutRowKey());
  }

  /**
   * A guard repeats the condition it comes from, so a {@code random()} in one must be drawn
   * beforehand.
   */
  private static Term drawOnce(Term term, List<Assignment> drawn) {
    return Terms.rewrite(
        term,
        part -> {
          if (part instanceof Term.Call call
              && Terms.isVolatileFunction(call)
              && !Terms.hasCalls(call)) {
            drawn.add(
                Assignment.of(call.function(), Terms.substitute(call, Terms.definitions(drawn))));
            return drawn.getLast().variable();
          }
          return part;
        });
  }
}
