package dev.lanternfish.planner.candidates;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A relation before any answer is in. Its rows are those of {@code rel} that meet the conditions.
 *
 * @param values what stands for each variable of the relation that is no column of {@code rel}
 * @param conditions never NULL. Each may be evaluated only where those before it are true.
 */
record Candidates(Unknowns unknowns, Rel rel, Map<Variable, Term> values, List<Term> conditions) {
  /** Candidates, and a plain term for each of some keys. */
  record Keyed(Candidates rows, Map<Term, Term> keys) {
    Term of(Term key) {
      return requireNonNull(keys.get(key));
    }

    /** These rows under a node whose terms are the keys. */
    Candidates under(Rel node) {
      return rows.under(Rels.mapTerms(node, this::of));
    }
  }

  static Candidates of(Unknowns unknowns, Rel rel) {
    return new Candidates(unknowns, rel, Map.of(), List.of());
  }

  boolean areCertain() {
    return conditions.isEmpty();
  }

  /** Those that a term of the relation may use, and some more. */
  Set<Variable> variables() {
    return Sets.union(Rels.variables(rel), values.keySet());
  }

  Term test() {
    return Logic.and(conditions);
  }

  Term inline(Term term) {
    return Terms.substitute(term, values);
  }

  Candidates over(Rel rows) {
    return new Candidates(unknowns, rows, values, conditions);
  }

  Candidates under(Rel node) {
    return over(Rels.withInput(node, rel));
  }

  /** The same rows, such that all copies of them agree. */
  Candidates rereadable() {
    return over(Sharing.canCopy(rel) ? Sharing.forCopies(rel) : Sharing.read(rel));
  }

  Candidates with(Map<Variable, ? extends Term> more) {
    Map<Variable, Term> all = new LinkedHashMap<>(values);
    more.forEach((variable, value) -> all.put(variable, unknowns.name(variable.name(), value)));
    return new Candidates(unknowns, rel, all, conditions);
  }

  /** An order, and then the columns that these terms use, unless that could tell of hidden ones. */
  List<Ordering> withoutTies(List<Ordering> order, List<Term> terms) {
    if (SharedQueries.nodes(rel).stream()
        .anyMatch(node -> node instanceof Rel.Barrier view && view.secret())) {
      return order;
    }
    List<Term> placed = order.stream().map(Ordering::value).toList();
    return Stream.concat(
            order.stream(),
            Sets.intersection(Rels.variables(rel), unknowns.reach(terms)).stream()
                .filter(column -> !placed.contains(column))
                .map(Ordering::ascending))
        .toList();
  }

  /** Adds conditions, and keeps all the candidates. */
  Candidates testing(List<Term> more) {
    Stream<Term> named =
        Logic.conjuncts(Logic.and(more)).stream()
            .map(condition -> Logic.isTrue(unknowns.name("passes", Logic.isTrue(condition))));
    return new Candidates(
        unknowns, rel, values, Stream.concat(conditions.stream(), named).toList());
  }

  /** Adds a condition that comes before the others. */
  Candidates testingFirst(Term condition) {
    return new Candidates(unknowns, rel, values, List.of()).testing(List.of(condition, test()));
  }

  /** Adds a condition, and drops the candidates that no answer can save. */
  Candidates where(Term condition) {
    List<Term> now = new ArrayList<>();
    List<Term> later = new ArrayList<>();
    for (Term conjunct : Logic.conjuncts(condition)) {
      boolean exposed = areCertain() && later.isEmpty();
      if (unknowns.isPlain(conjunct) && (exposed || Terms.cannotFail(conjunct))) {
        now.add(conjunct);
      } else {
        now.add(new Foresight(unknowns).mayPass(conjunct));
        later.add(conjunct);
      }
    }
    return over(Rels.filter(rel, now)).testing(later);
  }

  /**
   * Makes these terms fit to sort, group or join the candidates by. One that fails is NULL there,
   * and raises its error only in a row that meets the conditions. Empty if one takes an answer.
   */
  Optional<Keyed> keyedBy(List<Term> terms) {
    return withPlain(terms, unknowns::comparable);
  }

  /** The same for terms whose very values are used. */
  Optional<Keyed> knowing(List<Term> terms) {
    return withPlain(terms, term -> term);
  }

  private Optional<Keyed> withPlain(List<Term> terms, UnaryOperator<Term> standIn) {
    Map<Term, Term> keys = new LinkedHashMap<>();
    List<Term> checks = new ArrayList<>();
    for (Term term : terms) {
      if (!(unknowns.asPlain(standIn.apply(inline(term))).orElse(null) instanceof Term plain)) {
        return Optional.empty();
      }
      boolean safe = areCertain() || Terms.cannotFail(plain);
      if (keys.put(term, safe ? plain : Terms.orNull(plain)) == null && !safe) {
        checks.add(Logic.evaluates(plain));
      }
    }
    return Optional.of(new Keyed(testing(checks), keys));
  }
}
