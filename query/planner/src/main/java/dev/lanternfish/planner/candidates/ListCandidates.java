package dev.lanternfish.planner.candidates;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the {@link Candidates} of any relation. A part whose rows cannot be listed without answers
 * is computed by itself, calls and all, and read as shared rows.
 */
final class ListCandidates {
  private final Unknowns unknowns = new Unknowns();
  private final Estimator estimator;
  private final Predicate<SharedQuery> mayOpen;
  private final Map<SharedQuery, Optional<Candidates>> opened = new HashMap<>();

  /**
   * @param mayOpen whether a shared query may give its readers candidates in place of its rows
   */
  ListCandidates(Estimator estimator, Predicate<SharedQuery> mayOpen) {
    this.estimator = estimator;
    this.mayOpen = mayOpen;
  }

  /** The shared queries whose candidates it has given to a reader. */
  Set<SharedQuery> opened() {
    return Maps.filterValues(opened, Optional::isPresent).keySet();
  }

  /** Empty if the relation's own node needs the answers of all its input. */
  Optional<Candidates> of(Rel rel) {
    if (SharedQueries.relations(rel).stream().noneMatch(Rels::hasCalls)) {
      return Optional.of(Candidates.of(unknowns, rel));
    }
    boolean draws = Rels.terms(rel).stream().anyMatch(Terms::isVolatile);
    return switch (rel) {
      case Rel.Filter(Rel.Unary node, Term kept)
          when !draws && (node instanceof Rel.Aggregate || node instanceof Rel.Window) ->
          ofUnary(node, kept);
      case Rel.Unary node -> ofUnary(node, Logic.TRUE);
      case Rel.Join join when !draws ->
          CandidateJoin.of(join, ofPart(join.left()), ofPart(join.right()), estimator);
      case Rel.SetOperation union when !draws ->
          Optional.of(
              Branches.union(union, Rels.inputs(union).stream().map(this::ofPart).toList()));
      case Rel.Shared reader when mayOpen.test(reader.query()) -> ofReader(reader);
      default -> Optional.empty();
    };
  }

  private Candidates ofPart(Rel rel) {
    return of(rel).orElseGet(() -> whole(rel));
  }

  private Candidates whole(Rel rel) {
    return Candidates.of(unknowns, rel instanceof Rel.Shared ? rel : Sharing.read(rel));
  }

  /**
   * @param kept a condition on the rows of an aggregate or a window
   */
  private Optional<Candidates> ofUnary(Rel.Unary node, Term kept) {
    // Shared rows have no order.
    boolean needsOrder = Rels.keepsOrder(node) && !Rels.order(node).isEmpty();
    return of(node.input())
        .or(() -> needsOrder ? Optional.empty() : Optional.of(whole(node.input())))
        .flatMap(input -> Draws.settle(node, input))
        .flatMap(settled -> through(settled.node(), settled.rows(), kept));
  }

  private Optional<Candidates> through(Rel node, Candidates input, Term kept) {
    return switch (node) {
      // Trials would test such a condition only after the model predicates that it could spare.
      case Rel.Filter filter
          when !input.areCertain()
              && Logic.conjuncts(input.inline(filter.condition())).stream()
                  .anyMatch(unknowns::onlyLooksUp) ->
          Optional.empty();
      case Rel.Filter filter -> Optional.of(input.where(input.inline(filter.condition())));
      case Rel.Compute compute -> Optional.of(computed(compute.assignments(), input));
      case Rel.Aggregate aggregate -> CandidateGroups.of(aggregate, input, kept);
      case Rel.Window window -> CandidateWindows.of(window, input, kept, estimator);
      case Rel.Sort sort -> sorted(input, sort.orderBy());
      case Rel.Numbered _, Rel.Expand _ -> under(node, input);
      // Any other function could fail, or run for long, in a row that answers reject.
      case Rel.Generate generate
          when input.areCertain()
              || generate.functions().stream().allMatch(each -> each.function().equals("unnest")) ->
          under(node, input);
      case Rel.Barrier view when input.areCertain() && !(view.secret() && looksUp(input)) ->
          under(node, input);
      case Rel.Limit _ when input.areCertain() -> under(node, input);
      case Rel.Limit limit when !limit.keepsAll() ->
          Optional.of(CandidateWindows.within(limit, input, estimator));
      default -> Optional.empty();
    };
  }

  private static Optional<Candidates> under(Rel node, Candidates input) {
    return input.knowing(Rels.terms(node)).map(keyed -> keyed.under(node));
  }

  /** Whether any condition or value takes other rows than the candidate's own. */
  boolean looksUp(Candidates rows) {
    return unknowns
        .reach(Stream.concat(rows.conditions().stream(), rows.values().values().stream()).toList())
        .stream()
        .anyMatch(used -> unknowns.lookupOf(used) != null);
  }

  private Candidates computed(List<Assignment> assignments, Candidates input) {
    List<Assignment> now = new ArrayList<>();
    Map<Variable, Term> later = new LinkedHashMap<>();
    for (Assignment one : assignments) {
      Term value = input.inline(one.value());
      if (unknowns.isPlain(value) && (input.areCertain() || Terms.cannotFail(value))) {
        now.add(new Assignment(one.variable(), value));
      } else {
        later.put(one.variable(), value);
      }
    }
    return input.over(Rels.compute(input.rel(), now)).with(later);
  }

  /** Rows whose key fails come first, so that they raise their error if they pass. */
  private static Optional<Candidates> sorted(Candidates input, List<Ordering> order) {
    return input
        .keyedBy(order.stream().map(Ordering::value).toList())
        .map(
            keyed -> {
              List<Term> checks = keyed.rows().conditions();
              Term sound =
                  new Foresight(input.unknowns())
                      .mustPass(
                          Logic.and(checks.subList(input.conditions().size(), checks.size())));
              List<Ordering> keys = new ArrayList<>();
              if (!sound.equals(Logic.TRUE)) {
                keys.add(Ordering.ascending(sound));
              }
              order.forEach(key -> keys.add(key.withValue(keyed.of(key.value()))));
              return keyed.rows().over(new Rel.Sort(input.rel(), keys));
            });
  }

  private Optional<Candidates> ofReader(Rel.Shared reader) {
    SharedQuery query = reader.query();
    if (!opened.containsKey(query)) {
      opened.put(query, of(query.rel()).map(rows -> rows.over(Sharing.read(rows.rel()))));
    }
    return requireNonNull(opened.get(query))
        .map(
            rows -> {
              Map<Variable, Variable> renamed = new HashMap<>();
              Candidates copy =
                  new Candidates(
                      unknowns,
                      Rels.copy(rows.rel(), renamed),
                      Map.of(),
                      rows.conditions().stream()
                          .map(each -> unknowns.rebind(each, renamed))
                          .toList());
              List<Term> columns =
                  reader.columns().stream()
                      .map(column -> unknowns.rebind(rows.inline(column), renamed))
                      .toList();
              return computed(Assignment.zip(reader.variables(), columns), copy);
            });
  }
}
