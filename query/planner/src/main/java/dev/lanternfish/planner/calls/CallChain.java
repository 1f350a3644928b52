package dev.lanternfish.planner.calls;

import com.google.common.collect.Sets;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Lazy;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the model calls of one node into steps, each call with the guard under which a row needs
 * it.
 */
final class CallChain {
  /**
   * What stands for a call that has been made.
   *
   * @param guards a row has its answer if it meets all the conditions of one of these
   */
  record Answers(Term answer, Term error, List<Set<Term>> guards) {
    boolean cover(List<Term> guard) {
      return guards.stream().anyMatch(guard::containsAll);
    }
  }

  private final Map<Term, Answers> answers;
  private final Map<Term, Term> errorOfAnswer = new HashMap<>();
  private final Function<Term.ModelAnswer, CallSite> sites;
  private final List<Rel.CallStep> steps = new ArrayList<>();

  /** Calls not yet in {@link #steps}. Each list depends on the one before it. */
  private final List<List<Rel.CallValue>> rounds = new ArrayList<>();

  CallChain(Map<Term, Answers> known, Function<Term.ModelAnswer, CallSite> sites) {
    this.answers = new HashMap<>(known);
    this.sites = sites;
  }

  Map<Term, Answers> answers() {
    return answers;
  }

  /**
   * Replaces only the calls that every row needs or already has. Done first, it spares them a
   * guarded twin.
   */
  Term askUnguarded(Term term) {
    return walk(term, Lazy.Wanted.VALUE, false);
  }

  /** Replaces every call by its answer. */
  Term ask(Term term) {
    return walk(term, Lazy.Wanted.VALUE, true);
  }

  /**
   * Adds the steps of a model predicate.
   *
   * @return the predicate if earlier nodes have made all its calls, so that it is cheap
   */
  List<Term> keep(Term predicate) {
    Term condition = walk(predicate, Lazy.Wanted.WHETHER_TRUE, true);
    endRounds();
    if (steps.isEmpty()) {
      return List.of(condition);
    }
    Rel.CallStep last = steps.removeLast();
    steps.add(
        new Rel.CallStep(
            last.calls(),
            last.keep() == null ? condition : Logic.and(List.of(last.keep(), condition))));
    return List.of();
  }

  Rel over(Rel input) {
    endRounds();
    return steps.isEmpty() ? input : new Rel.Calls(input, List.copyOf(steps), Limit.ALL, Pace.NONE);
  }

  private void endRounds() {
    rounds.forEach(round -> steps.add(new Rel.CallStep(round, null)));
    rounds.clear();
  }

  private Term walk(Term term, Lazy.Wanted wanted, boolean guardedToo) {
    return new Lazy(
            part -> part instanceof Term.ModelAnswer || part instanceof Term.ModelError,
            (part, guard) -> {
              if (part instanceof Term.ModelError error) {
                return errorOfAnswer.getOrDefault(error.call(), part);
              }
              Answers known = answers.get(part);
              if (known == null || !known.cover(guard)) {
                if (!guardedToo
                    && (!guard.isEmpty() || part.arguments().stream().anyMatch(Terms::hasCalls))) {
                  return part;
                }
                known = add((Term.ModelAnswer) part, guard, known);
              }
              errorOfAnswer.put(known.answer, known.error);
              return known.answer;
            })
        .walk(term, wanted);
  }

  /** A call that some rows have already had is made again only for the others. */
  private Answers add(Term.ModelAnswer call, List<Term> guard, @Nullable Answers earlier) {
    List<Term> conditions = new ArrayList<>(guard);
    if (earlier != null) {
      conditions.addAll(List.of(Logic.isNull(earlier.answer), Logic.isNull(earlier.error)));
    }
    if (!conditions.isEmpty()) {
      conditions.add(Logic.withoutIsTrue(conditions.removeLast()));
    }
    CallSite site = sites.apply(call);
    Rel.CallValue value =
        new Rel.CallValue(
            site,
            Logic.and(conditions),
            call.withoutRowKey(),
            new Variable("answer#" + site.id(), call.type()),
            new Variable("error#" + site.id(), SqlType.TEXT),
            call.written(),
            call.rowKey());
    schedule(value);
    Answers now =
        earlier == null
            ? new Answers(value.answer(), value.error(), List.of(Set.copyOf(guard)))
            : new Answers(
                Logic.coalesce(earlier.answer, value.answer()),
                Logic.coalesce(earlier.error, value.error()),
                Stream.concat(earlier.guards.stream(), Stream.of(Set.copyOf(guard))).toList());
    answers.put(call, now);
    return now;
  }

  /** Puts a call in the first round after those whose answers it uses. */
  private void schedule(Rel.CallValue call) {
    Set<Variable> used =
        Sets.union(Terms.variables(call.guard()), Terms.variables(call.arguments()));
    int round = rounds.size();
    while (round > 0
        && rounds.get(round - 1).stream()
            .noneMatch(other -> used.contains(other.answer()) || used.contains(other.error()))) {
      round--;
    }
    if (round == rounds.size()) {
      rounds.add(new ArrayList<>());
    }
    rounds.get(round).add(call);
  }
}
