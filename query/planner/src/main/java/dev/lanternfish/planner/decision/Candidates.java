package dev.lanternfish.planner.decision;

import com.google.common.collect.Maps;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rows that a write may act on. They are its own, and those that only chance, a proxy or its
 * LIMIT keeps out, since a second run might keep out others.
 */
final class Candidates {
  private final Map<Variable, Term> definitions = new HashMap<>();

  /** The variables that may differ in a second run. */
  private final Set<Variable> drawn = new HashSet<>();

  private final List<Term> conditions = new ArrayList<>();
  private final List<Term> leftOut = new ArrayList<>();

  /** Without the LIMIT, a call would ask about more rows than the write does. */
  private final boolean limited;

  private final Rel rel;

  Candidates(Rel rows) {
    Rel unlimited = withoutLimit(rows);
    limited = Rels.isLimited(rows) && !Rels.isLimited(unlimited);
    for (Rel node : Rels.nodes(rows).reversed()) {
      switch (node) {
        case Rel.Compute compute -> {
          definitions.putAll(Terms.definitions(compute.assignments()));
          compute.assignments().stream()
              .filter(one -> isDrawn(one.value()))
              .forEach(one -> drawn.add(one.variable()));
        }
        case Rel.Window window when numbersInAnyOrder(window) -> drawn.addAll(Rels.defined(window));
        default -> conditions.addAll(Rels.terms(node));
      }
    }
    rel = relax(unlimited);
  }

  Rel rel() {
    return rel;
  }

  /** The terms by which the write selects, joins and groups its rows. */
  List<Term> conditions() {
    return conditions;
  }

  /** Those of the conditions that a candidate need not meet. */
  List<Term> leftOut() {
    return leftOut;
  }

  Optional<Term> definition(Variable variable) {
    return Optional.ofNullable(definitions.get(variable));
  }

  boolean isDrawn(Term term) {
    return Terms.draws(term)
        || Terms.uses(term, drawn)
        || (limited && Terms.hasCalls(term))
        || Terms.anyPart(
            term, part -> part instanceof Term.ModelAnswer call && call.agreement() != null);
  }

  /**
   * Whether the candidates, and these terms over them, are the same in each run.
   *
   * @param outputs all that the write takes from them
   */
  boolean repeat(List<Term> terms, List<Term> outputs) {
    return terms.stream().noneMatch(this::isDrawn)
        && termsInUse(Stream.of(terms, outputs, leftOut).flatMap(List::stream).toList()).stream()
            .noneMatch(this::isDrawn)
        && SharedQueries.of(rel).stream()
            .noneMatch(shared -> Rels.anyTerm(shared.rel(), this::isDrawn));
  }

  /** The terms of all nodes but Computes, without the columns of a UNION ALL that nothing reads. */
  private Set<Term> termsInUse(List<Term> wanted) {
    Set<Term> used = new HashSet<>();
    Set<Variable> read = Terms.variables(wanted);
    for (int before = -1; before < read.size(); ) {
      before = read.size();
      for (Rel node : Rels.nodes(rel)) {
        List<Term> own =
            switch (node) {
              case Rel.Compute compute -> valuesOf(read, Terms.definitions(compute.assignments()));
              case Rel.SetOperation set when set.kind() == Rel.SetKind.UNION_ALL ->
                  set.branches().stream()
                      .flatMap(branch -> valuesOf(read, set.columnsOf(branch)).stream())
                      .toList();
              default -> Rels.terms(node);
            };
        read.addAll(Terms.variables(own));
        used.addAll(node instanceof Rel.Compute ? List.of() : own);
      }
    }
    return used;
  }

  private static List<Term> valuesOf(Set<Variable> read, Map<Variable, Term> values) {
    return List.copyOf(Maps.filterKeys(values, read::contains).values());
  }

  /** A LIMIT may be all that ends a recursion or a series. */
  private static Rel withoutLimit(Rel rel) {
    return switch (rel) {
      case Rel.Limit limit
          when SharedQueries.nodes(limit).stream()
              .noneMatch(node -> node instanceof Rel.Recursive || node instanceof Rel.Generate) ->
          withoutLimit(limit.input());
      case Rel.Sort sort -> withoutLimit(sort.input());
      case Rel.Compute compute -> Rels.withInput(compute, withoutLimit(compute.input()));
      default -> rel;
    };
  }

  /** It goes down only as far as more rows below leave the rows above as they are. */
  private Rel relax(Rel node) {
    return switch (node) {
      case Rel.Filter filter -> without(this::isDrawn, relax(filter.input()), filter);
      case Rel.Compute _, Rel.Barrier _, Rel.Generate _, Rel.Sort _ ->
          Rels.mapInputs(node, this::relax);
      case Rel.Window window when numbersInAnyOrder(window) -> Rels.mapInputs(window, this::relax);
      case Rel.Join join when join.kind() == JoinKind.INNER -> Rels.mapInputs(join, this::relax);
      case Rel.Join join when join.kind() == JoinKind.LEFT ->
          Rels.rejoin(join, relax(join.left()), withDuplicates(join.right(), join.condition()));
      case Rel.Join join when join.kind() == JoinKind.SINGLE ->
          Rels.rejoin(join, relax(join.left()), join.right());
      case Rel.Join join when join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL ->
          Rels.rejoin(join, sourceWithDuplicates(join.left(), join.condition()), join.right());
      default -> node;
    };
  }

  /**
   * The rows that DISTINCT ON leaves out of a MERGE's source match what the one that it keeps does.
   */
  private Rel sourceWithDuplicates(Rel node, Term matches) {
    return switch (node) {
      case Rel.Compute _, Rel.Sort _ ->
          Rels.mapInputs(node, input -> sourceWithDuplicates(input, matches));
      case Rel.Filter filter
          when filter.input() instanceof Rel.Window window && numbersInAnyOrder(window) ->
          without(conjunct -> Terms.uses(conjunct, Rels.defined(window)), window, filter);
      default -> withDuplicates(node, matches);
    };
  }

  /**
   * Adds the rows that DISTINCT ON leaves out of the side of an outer join that may be missing. One
   * of them could hide that it is, unless they all match if one does.
   *
   * @param matches all that a row must meet on its way into the join
   */
  private Rel withDuplicates(Rel node, Term matches) {
    return switch (node) {
      case Rel.Filter(Rel.Window window, Term condition)
          when numbersInAnyOrder(window)
              && keepsFirst(condition, window)
              && isSameInPartition(matches, window, new HashSet<>()) -> {
        leftOut.add(condition);
        yield window;
      }
      case Rel.Compute _, Rel.Sort _ -> Rels.mapInputs(node, in -> withDuplicates(in, matches));
      case Rel.Filter filter -> withDuplicatesBelow(filter, filter.condition(), matches);
      case Rel.Join join
          when (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)
              && !Rels.isLateral(join) ->
          withDuplicatesBelow(join, join.condition(), matches);
      default -> node;
    };
  }

  private Rel withDuplicatesBelow(Rel node, Term condition, Term matches) {
    Term both = Logic.and(List.of(condition, matches));
    return Rels.mapInputs(node, input -> withDuplicates(input, both));
  }

  private static boolean keepsFirst(Term condition, Rel.Window window) {
    return condition.equals(Logic.compare(Rels.defined(window).getFirst(), "=", Terms.bigint(1)));
  }

  private boolean isSameInPartition(Term term, Rel.Window window, Set<Variable> seen) {
    return Terms.variables(term).stream()
        .filter(variable -> !window.partitionBy().contains(variable) && seen.add(variable))
        .allMatch(
            variable ->
                !Rels.variables(window).contains(variable)
                    && definition(variable)
                        .map(value -> isSameInPartition(value, window, seen))
                        .orElse(true));
  }

  /** A subquery stays, since its rows are among what the write reads. */
  private Rel without(Predicate<Term> uncertain, Rel input, Rel.Filter filter) {
    List<Term> kept = new ArrayList<>();
    for (Term conjunct : Logic.conjuncts(filter.condition())) {
      (uncertain.test(conjunct) && !Terms.hasSubquery(conjunct) ? leftOut : kept).add(conjunct);
    }
    return Rels.filter(input, kept);
  }

  /** So does UPDATE ... FROM, to pick one of a row's matches. */
  static boolean numbersInAnyOrder(Rel.Window window) {
    return window.orderBy().isEmpty()
        && window.calls().stream().allMatch(call -> call.function().equals("row_number"));
  }
}
