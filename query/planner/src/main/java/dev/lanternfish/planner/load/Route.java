package dev.lanternfish.planner.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr.Form;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * One way from a scan of files up to a statement's result, with only what their paths decide: the
 * values computed from them, the other relations that they meet, and the conditions on those. A
 * file that fails these gives the result no row on this way.
 */
final class Route {
  /**
   * @param needs the relations on which it depends, by number. The files are 0.
   */
  private record Step(UnaryOperator<Rel> apply, Set<Integer> needs, boolean isCondition) {}

  private static final int FILES = 0;

  private final Rel.Scan listing;
  private final Predicate<Rel> isUnknown;
  private final List<Step> steps = new ArrayList<>();

  /** The variables that the steps have, each with the relations on which it depends. */
  private final Map<Variable, Set<Integer>> known = new HashMap<>();

  /** The other variables that choose among values, as the action of a MERGE does. */
  private final Map<Variable, Term> choices = new HashMap<>();

  /** The variables that hold what the paths give, unchanged. */
  private final Set<Term> unchanged = new HashSet<>();

  private boolean givesOnlyExtremes;
  private boolean givesOnlyOldest;

  /**
   * @param listing has the variables that the paths give, and then each file's URI
   * @param isUnknown the nodes that no step may read
   */
  Route(Rel.Scan listing, Predicate<Rel> isUnknown) {
    this.listing = listing;
    this.isUnknown = isUnknown;
    unchanged.addAll(listing.variables());
    listing.variables().forEach(variable -> known.put(variable, Set.of(FILES)));
  }

  void define(List<Assignment> assignments) {
    for (Assignment one : assignments) {
      if (known.containsKey(one.variable())) {
        continue;
      }
      if (unchanged.contains(one.value())) {
        unchanged.add(one.variable());
      }
      if (knows(one.value())) {
        List<Assignment> safe = List.of(new Assignment(one.variable(), orNull(one.value())));
        Set<Integer> needs = needs(one.value());
        known.put(one.variable(), needs);
        steps.add(new Step(input -> new Rel.Compute(input, safe), needs, false));
      } else if (Logic.is(one.value(), Form.CASE) || one.value().type().equals(SqlType.BOOLEAN)) {
        Terms.inline(one.value(), choices).ifPresent(value -> choices.put(one.variable(), value));
      }
    }
  }

  void require(Term condition) {
    for (Term conjunct : Logic.conjuncts(mayBe(true, Terms.substitute(condition, choices)))) {
      steps.add(new Step(input -> new Rel.Filter(input, orNull(conjunct)), needs(conjunct), true));
    }
  }

  /** A join that drops the rows with no partner. */
  void match(Rel other, Term condition) {
    join(JoinKind.INNER, other, Logic.TRUE);
    require(condition);
  }

  /** A join that keeps them. */
  void extend(Rel other, Term condition) {
    join(JoinKind.LEFT, other, condition);
  }

  private void join(JoinKind kind, Rel other, Term condition) {
    Term whole = new Term.Subquery(Term.Subquery.Kind.ANY, other, condition);
    if (knows(whole)) {
      Set<Integer> needs = Sets.union(needs(whole), Set.of(1 + steps.size())).immutableCopy();
      Rels.variables(other).forEach(variable -> known.put(variable, needs));
      steps.add(new Step(input -> new Rel.Join(kind, input, other, condition), needs, false));
    }
  }

  void reduceToExtremes(Rel.Aggregate aggregate) {
    givesOnlyExtremes = true;
    givesOnlyOldest =
        aggregate.calls().stream()
                .allMatch(
                    call ->
                        call.function().equals("min") && unchanged.containsAll(call.arguments()))
            && SharedQueries.nodes(aggregate).stream().noneMatch(Rel.Window.class::isInstance);
  }

  /** Whether all that is left of its rows is their first folder or name. */
  boolean givesOnlyOldest() {
    return givesOnlyOldest;
  }

  /** Whether all that is left of its rows is the least or greatest of what their paths give. */
  boolean givesOnlyExtremes() {
    return givesOnlyExtremes;
  }

  /** Whether the paths, and nothing within the files, decide a term. */
  boolean isOfPaths(Term term) {
    return knows(term) && needs(term).contains(FILES);
  }

  /** The URIs of the files that pass. Empty if there is no condition to pass. */
  Optional<Query> passing() {
    // A relation counts only if some condition ties it to the paths.
    Set<Integer> tied = Sets.newHashSet(FILES);
    List<Step> conditions = steps.stream().filter(Step::isCondition).toList();
    for (int size = 0; size < tied.size(); ) {
      size = tied.size();
      for (Step step : conditions) {
        tied.addAll(Collections.disjoint(step.needs, tied) ? Set.of() : step.needs);
      }
    }
    if (conditions.stream().noneMatch(step -> tied.containsAll(step.needs))) {
      return Optional.empty();
    }
    Rel files = listing;
    Rel partners = Rel.ONE_ROW;
    for (Step step : steps) {
      if (Set.of(FILES).containsAll(step.needs)) {
        files = step.apply.apply(files);
      } else if (tied.containsAll(step.needs)) {
        partners = step.apply.apply(partners);
      }
    }
    // One partner is enough, where a join would make every pair.
    Rel rows =
        tied.size() == 1
            ? files
            : new Rel.Filter(
                files, new Term.Subquery(Term.Subquery.Kind.ANY, partners, Logic.TRUE));
    // A WITH query that the route has passed may also be read in one of its steps.
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(rows, renamed);
    Assignment uri =
        Assignment.of("uri", requireNonNull(renamed.get(listing.variables().getLast())));
    return Optional.of(
        new Query(new Rel.Aggregate(copy, List.of(uri), List.of()), List.of(uri.variable())));
  }

  /** A known term that is true wherever the condition may have this value. */
  private Term mayBe(boolean value, Term condition) {
    if (knows(condition) && needs(condition).equals(Set.of(FILES))) {
      return value ? condition : Logic.not(condition);
    }
    List<Term> parts = condition.arguments();
    if (Logic.is(condition, Form.NOT)) {
      return mayBe(!value, parts.getFirst());
    }
    if (Logic.is(condition, Form.AND) || Logic.is(condition, Form.OR)) {
      List<Term> each = parts.stream().map(part -> mayBe(value, part)).toList();
      return Logic.is(condition, Form.AND) == value ? Logic.and(each) : Logic.or(each);
    }
    if (Logic.is(condition, Form.CASE)) {
      return mayChoose(parts, result -> mayBe(value, result));
    }
    if (condition instanceof Term.Call call
        && call.function().equals("<>")
        && parts.getLast() instanceof Term.Literal(_, Long right)) {
      if (parts.getFirst() instanceof Term.Literal(_, Long left)) {
        return left.equals(right) == value ? Logic.FALSE : Logic.TRUE;
      }
      if (Logic.is(parts.getFirst(), Form.CASE)) {
        return mayChoose(
            parts.getFirst().arguments(),
            result -> mayBe(value, Logic.compare(result, "<>", parts.getLast())));
      }
    }
    return !knows(condition) ? Logic.TRUE : value ? condition : Logic.not(condition);
  }

  /** True wherever a CASE of these parts may give a result that passes the test. */
  private Term mayChoose(List<Term> parts, UnaryOperator<Term> test) {
    Term later = test.apply(parts.getLast());
    for (int i = parts.size() - 3; i >= 0; i -= 2) {
      Term when = parts.get(i);
      Term passedOver = isOfPaths(when) ? Logic.not(Logic.isTrue(when)) : Logic.TRUE;
      later =
          Logic.or(
              List.of(
                  Logic.and(List.of(mayBe(true, when), test.apply(parts.get(i + 1)))),
                  Logic.and(List.of(passedOver, later))));
    }
    return later;
  }

  /** A model's answer, or a draw that uses no path, is a matter of each row. */
  private boolean knows(Term term) {
    return known.keySet().containsAll(Terms.variables(term))
        && SharedQueries.relations(new Rel.Filter(Rel.ONE_ROW, term)).stream()
            .noneMatch(rel -> Rels.hasCalls(rel) || Rels.allNodes(rel).stream().anyMatch(isUnknown))
        && !(Terms.isVolatile(term) && !needs(term).contains(FILES));
  }

  private Set<Integer> needs(Term term) {
    return Terms.variables(term).stream()
        .flatMap(variable -> requireNonNull(known.get(variable)).stream())
        .collect(toSet());
  }

  /** A condition on the rows may keep the statement from a path for which a term fails. */
  private static Term orNull(Term term) {
    return Terms.hasSubquery(term) ? term : Terms.orNull(term);
  }
}
