package dev.lanternfish.planner.subquery;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.CostlyConditions;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Guarded;
import dev.lanternfish.planner.algebra.Lazy;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each subquery by a variable of a join below its node. The join is lateral if the
 * subquery is correlated.
 */
public final class SubqueriesToJoins {
  /** A variable that holds a {@link Term.Let}'s value in the rows that meet the guard. */
  private record LetValue(Variable variable, List<Term> guard) {}

  private final Map<Term, Term> replaced = new HashMap<>();
  private final Map<Variable, LetValue> letValues = new HashMap<>();
  private Rel input;

  private SubqueriesToJoins(Rel input) {
    this.input = input;
  }

  public static Rel apply(Rel rel) {
    Rel prepared = Rels.rewrite(rel, SubqueriesToJoins::withCostlyOnLast);
    return Rels.rewrite(prepared, SubqueriesToJoins::ofNode);
  }

  /**
   * An ON's subqueries that call a model join those of the WHERE above, whose cheap ones go first.
   */
  private static Rel withCostlyOnLast(Rel node) {
    if (node instanceof Rel.Filter(Rel.Join join, Term condition)
        && join.kind() == JoinKind.INNER
        && Terms.hasSubquery(condition)
        && Terms.hasSubquery(join.condition())
        && !Terms.isAnchored(condition)) {
      CostlyConditions on = CostlyConditions.of(join.condition());
      return new Rel.Filter(
          Rels.rejoin(join, join.left(), join.right(), on.cheap()),
          Logic.and(List.of(Logic.and(on.costly()), condition)));
    }
    return node;
  }

  private static Rel ofNode(Rel node) {
    if (Rels.terms(node).stream().noneMatch(Terms::hasSubquery)) {
      return node;
    }
    if (node instanceof Rel.Join join) {
      return ofJoin(join);
    }
    Rel original = ((Rel.Unary) node).input();
    SubqueriesToJoins joins = new SubqueriesToJoins(original);
    Rel result;
    if (node instanceof Rel.Filter filter) {
      joins.filter(Logic.conjuncts(filter.condition()));
      result = joins.input;
    } else {
      Rel mapped = Rels.mapTerms(node, term -> joins.replaceAll(term, Lazy.Wanted.VALUE));
      result = Rels.withInput(mapped, joins.input);
    }
    // A join does not keep the order of rows.
    List<Ordering> order = Rels.keepsOrder(node) ? Rels.order(original) : List.of();
    return order.isEmpty() ? result : new Rel.Sort(result, order);
  }

  private static Rel ofJoin(Rel.Join join) {
    Map<Boolean, List<Term>> withSubquery =
        Logic.conjuncts(join.condition()).stream()
            .collect(Collectors.partitioningBy(Terms::hasSubquery));
    List<Term> plain = withSubquery.getOrDefault(false, List.of());
    Term nested = Logic.and(withSubquery.getOrDefault(true, List.of()));
    return switch (join.kind()) {
      case INNER ->
          ofNode(new Rel.Filter(Rels.rejoin(join, join.left(), join.right(), plain), nested));
      case RIGHT ->
          ofJoin(new Rel.Join(JoinKind.LEFT, join.right(), join.left(), join.condition()));
      case LEFT -> {
        if (!Terms.uses(nested, Rels.variables(join.right())) && !Terms.hasCalls(nested)) {
          SubqueriesToJoins left = new SubqueriesToJoins(join.left());
          Term condition = left.replaceAll(nested, Lazy.Wanted.WHETHER_TRUE);
          yield Rels.rejoin(join, left.input, join.right(), List.of(Logic.and(plain), condition));
        }
        boolean lateral = Terms.uses(nested, Rels.variables(join.left()));
        yield Rels.rejoin(
            join,
            join.left(),
            ofNode(new Rel.Filter(join.right(), lateral ? join.condition() : nested)),
            plain);
      }
      default -> throw SqlException.unsupported("a subquery in the condition of a FULL JOIN");
    };
  }

  private void filter(List<Term> conjuncts) {
    List<Term> later = new ArrayList<>(conjuncts.stream().filter(Terms::hasSubquery).toList());
    boolean hasGuard = !later.stream().allMatch(Terms::hasCalls);
    List<Term> first = new ArrayList<>();
    for (Term conjunct : conjuncts) {
      if (hasGuard && Guarded.isGuarded(conjunct, input)) {
        first.add(Guarded.early(conjunct));
        later.add(conjunct);
      } else if (!Terms.hasSubquery(conjunct)) {
        first.add(conjunct);
      }
    }
    input = Rels.filter(input, first);
    later.sort(Comparator.comparing(Terms::hasCalls));
    for (Term conjunct : later) {
      Optional<Rel> early = beforeJoin(conjunct, input);
      if (early.isPresent()) {
        input = early.get();
      } else {
        filterBy(withLeftSideDrawn(conjunct));
      }
    }
  }

  /** Computes what the left side of IN or ANY draws, so that the rest can be a semi-join. */
  private Term withLeftSideDrawn(Term conjunct) {
    if (conjunct instanceof Term.Let let && comparesDraws(let)) {
      return withLeftSideDrawn(computeValue(let, List.of()));
    }
    return Logic.not(conjunct) instanceof Term.Let let && comparesDraws(let)
        ? Logic.not(withLeftSideDrawn(let))
        : conjunct;
  }

  private static boolean comparesDraws(Term.Let let) {
    return Terms.draws(let.value())
        && (let.body() instanceof Term.Let inner
            ? comparesDraws(inner)
            : let.body() instanceof Term.Subquery any && any.kind() == Term.Subquery.Kind.ANY);
  }

  private void filterBy(Term conjunct) {
    if (conjunct instanceof Term.Subquery any && any.kind() == Term.Subquery.Kind.ANY) {
      filterBy(JoinKind.SEMI, any);
    } else if (Logic.not(conjunct) instanceof Term.Subquery any
        && any.kind() == Term.Subquery.Kind.ANY
        && Logic.isTwoValued(any.value())) {
      filterBy(JoinKind.ANTI, any);
    } else if (Logic.not(conjunct) instanceof Term.Subquery any && isCostlyList(any)) {
      notIn(any);
    } else {
      Term condition = replaceAll(conjunct, Lazy.Wanted.WHETHER_TRUE);
      input = new Rel.Filter(input, condition);
    }
  }

  private void filterBy(JoinKind kind, Term.Subquery any) {
    joinAny(
        kind, onlyIfNeeded(own(any, Map.of(), List.of()), any.kind(), List.of()), null, List.of());
  }

  /**
   * Tests a join's left rows first, so that those it drops cost a left join no call, and make no
   * function in FROM fail.
   */
  private static Optional<Rel> beforeJoin(Term conjunct, Rel rel) {
    if (rel instanceof Rel.Filter filter && !Terms.isAnchored(filter.condition())) {
      return beforeJoin(conjunct, filter.input()).map(rows -> Rels.withInput(filter, rows));
    }
    if (!(rel instanceof Rel.Join join)
        || (join.kind() != JoinKind.LEFT && join.kind() != JoinKind.INNER)
        || !Terms.hasSubquery(conjunct)
        || Terms.hasCalls(conjunct)
        || Terms.uses(conjunct, Rels.variables(join.right()))) {
      return Optional.empty();
    }
    Rel.Filter tested = new Rel.Filter(join.left(), conjunct);
    if (Rels.isLateral(join)
        && Rels.nodes(join.right()).stream().anyMatch(Rel.Generate.class::isInstance)
        && isPlainLookUp(tested)) {
      return Optional.of(Rels.rejoin(join, ofNode(tested), join.right()));
    }
    return join.kind() != JoinKind.LEFT || !Rels.asksAboutPartners(join)
        ? Optional.empty()
        : Optional.of(ofNode(tested))
            .filter(Sharing::canCopy)
            .filter(left -> !Rels.needsItsGuard(left))
            .map(left -> Rels.rejoin(join, left, join.right()));
  }

  /** Whether a condition does the same for a row, whichever other rows it sees. */
  private static boolean isPlainLookUp(Rel.Filter filter) {
    return !Terms.draws(filter.condition())
        && !Terms.needsItsGuard(filter.condition())
        && Rels.subqueries(filter).stream()
            .allMatch(
                subquery ->
                    Rels.free(subquery.query()).isEmpty()
                        && !Terms.needsItsGuard(subquery.value()));
  }

  /** Whether this is {@code x IN} a list that a model filters, and that may be read again. */
  private static boolean isCostlyList(Term.Subquery any) {
    return any.kind() == Term.Subquery.Kind.ANY
        && !Terms.hasSubquery(any.value())
        && !Terms.hasCalls(any.value())
        && Equality.of(any.value()).isPresent()
        && Terms.hasCalls(any)
        && Rels.nodes(any.query()).stream()
            .allMatch(
                node ->
                    node instanceof Rel.Filter
                        || Rels.terms(node).stream().noneMatch(Terms::hasCalls))
        && Sharing.canCopy(any.query());
  }

  /**
   * NOT IN is three NOT EXISTS: of a row that either NULL makes unknown, and of an equal one. None
   * of them needs the whole list.
   */
  private void notIn(Term.Subquery any) {
    List<Term> tests =
        new ArrayList<>(any.value().arguments().stream().map(Logic::isNull).toList());
    tests.add(any.value());
    for (Term test : tests) {
      joinAny(
          JoinKind.ANTI,
          own(new Term.Subquery(any.kind(), any.query(), test), Map.of(), List.of()),
          null,
          List.of());
    }
  }

  private Term replaceAll(Term term, Lazy.Wanted wanted) {
    return new Lazy(Terms::opensScope, this::replace).walk(term, wanted);
  }

  private Term replace(Term part, List<Term> guard) {
    return part instanceof Term.Let let
        ? replaceLet(let, guard)
        : replaceSubquery((Term.Subquery) part, guard);
  }

  private Term replaceLet(Term.Let let, List<Term> guard) {
    if (!input.equals(Rel.ONE_ROW)
        && !Terms.draws(let)
        && !Terms.uses(let, Rels.variables(input))) {
      // Computed for these rows, it would seem to depend on them, and could be no join's key.
      Assignment result = Assignment.of("value", let);
      return replaceSubquery(
          new Term.Subquery(
              Term.Subquery.Kind.SCALAR,
              ofNode(new Rel.Compute(Rel.ONE_ROW, List.of(result))),
              result.variable()),
          guard);
    }
    return new Lazy(Terms::opensScope, this::replace)
        .walk(computeValue(let, guard), Lazy.Wanted.VALUE, guard);
  }

  /** Adds the value to the rows, and returns the body over it. */
  private Term computeValue(Term.Let let, List<Term> guard) {
    List<Term> needed = repeatable(guard);
    // One term may stand in several places, as the operand of BETWEEN does, and has one value.
    LetValue known = letValues.get(let.variable());
    if (known == null || !needed.containsAll(known.guard)) {
      Term value =
          new Lazy(Terms::opensScope, this::replace).walk(let.value(), Lazy.Wanted.VALUE, guard);
      known = new LetValue(let.variable().fresh(), needed);
      letValues.put(let.variable(), known);
      input =
          new Rel.Compute(
              input,
              List.of(
                  new Assignment(
                      known.variable,
                      needed.isEmpty() ? value : Logic.when(Logic.and(needed), value))));
    }
    return Rels.bodyOver(let, known.variable);
  }

  private static List<Term> repeatable(List<Term> guard) {
    return guard.stream().filter(condition -> !Terms.isVolatile(condition)).toList();
  }

  private Term replaceSubquery(Term.Subquery subquery, List<Term> fullGuard) {
    Term known = replaced.get(subquery);
    if (known != null) {
      return known;
    }
    // The guard spares rows that do not need the subquery its calls and its errors.
    boolean canFail =
        subquery.kind() == Term.Subquery.Kind.SCALAR && !Rels.hasAtMostOneRow(subquery.query());
    Rel whole = new Rel.Filter(subquery.query(), subquery.value());
    boolean failsOnValues =
        Rels.anyTerm(subquery.query(), Terms::needsItsGuard)
            || (Terms.needsItsGuard(subquery.value()) && Rels.mayFailFor(whole, Rels.free(whole)));
    List<Term> guard =
        canFail
                || failsOnValues
                || Terms.hasCalls(subquery)
                || DomainJoin.mayNeverEnd(subquery.query())
            ? repeatable(fullGuard)
            : List.of();
    Map<Variable, Variable> shielded = shield(subquery, fullGuard);
    Query owned = own(subquery, shielded, fullGuard);
    Query query = onlyIfNeeded(owned, subquery.kind(), fullGuard);
    Term value =
        switch (subquery.kind()) {
          case SCALAR -> scalar(query, guard);
          case ARRAY -> array(query, guard);
          case ANY -> {
            Variable mark = new Variable("matches", SqlType.BOOLEAN);
            joinAny(JoinKind.MARK, query, mark, guard);
            yield mark;
          }
        };
    if (guard.isEmpty() && shielded.isEmpty() && (query.equals(owned) || fullGuard.isEmpty())) {
      replaced.put(subquery, value);
    }
    return value;
  }

  /** A subquery's rows are read in any case, so if they can make it fail they wait for a need. */
  private Query onlyIfNeeded(Query query, Term.Subquery.Kind kind, List<Term> guard) {
    List<Term> cheap = cheap(guard);
    if ((cheap.isEmpty() && !isFilteredScan(input))
        || query.rel().equals(Rel.ONE_ROW)
        || Rels.hasCalls(query.rel())) {
      return query;
    }
    // A scalar's value is computed by the outer rows that need it.
    Rel whole =
        kind == Term.Subquery.Kind.SCALAR
            ? query.rel()
            : Rels.compute(query.rel(), ownParts(query.outputs().getFirst(), query.rel()));
    // Under a mere WHERE, a second look at the outer rows is worth only the errors that queries
    // guard.
    if (!Gate.isNeededFor(whole)
        || (cheap.isEmpty() && !Rels.anyTerm(whole, Terms::needsItsGuard))) {
      return query;
    }
    if (!Sharing.canCopy(needing(cheap))) {
      input = Sharing.rereadable(input);
    }
    Rel needing = needing(cheap);
    // The search for a first row asks in an order of its own, which a mere overflow is not worth.
    return Rels.hasCalls(needing) && !Rels.needsItsGuard(whole)
        ? query
        : new Query(new Gate(needing).apply(query.rel()), query.outputs());
  }

  /** A join or an aggregate would run again without the filters that are yet to come down to it. */
  private static boolean isFilteredScan(Rel rel) {
    List<Rel> nodes = Rels.nodes(rel);
    return nodes.stream().anyMatch(Rel.Filter.class::isInstance)
        && nodes.stream()
            .allMatch(
                node ->
                    node instanceof Rel.Filter
                        || node instanceof Rel.Compute
                        || node instanceof Rel.Sort
                        || node instanceof Rel.Scan)
        && Rels.free(rel).isEmpty()
        && !Rels.hasCalls(rel);
  }

  private Rel needing(List<Term> guard) {
    return PruneUnused.apply(
        Domain.superset(Rels.filter(input, guard), Terms.variables(guard), !Rels.hasCalls(input)),
        List.of());
  }

  /** The largest parts of a term that use no variables but the relation's. */
  private static List<Assignment> ownParts(Term term, Rel rel) {
    return Rels.variables(rel).containsAll(Terms.variables(term))
        ? List.of(Assignment.of("part", term))
        : term.arguments().stream().flatMap(argument -> ownParts(argument, rel).stream()).toList();
  }

  private static List<Term> cheap(List<Term> guard) {
    return guard.stream().filter(one -> !Terms.isVolatile(one) && !Terms.hasCalls(one)).toList();
  }

  /**
   * If the outer values may make a subquery fail, gives it others that are NULL in the rows that do
   * not need it. That holds however the join is then planned.
   */
  private Map<Variable, Variable> shield(Term.Subquery subquery, List<Term> guard) {
    Set<Variable> outer = Terms.variables(subquery);
    Term needed = Logic.and(cheap(guard));
    if (needed.equals(Logic.TRUE)
        || !Rels.mayFailFor(new Rel.Filter(subquery.query(), subquery.value()), outer)) {
      return Map.of();
    }
    Map<Variable, Variable> shielded = Maps.toMap(outer, Variable::fresh);
    input =
        Rels.compute(
            input,
            outer.stream()
                .map(
                    one ->
                        new Assignment(requireNonNull(shielded.get(one)), Logic.when(needed, one)))
                .toList());
    return shielded;
  }

  /**
   * The subquery with variables of its own, since one term may stand in several places.
   *
   * @param outer what is to stand for some of the outer variables
   * @param needed when an outer row needs the subquery
   */
  private Query own(Term.Subquery subquery, Map<Variable, Variable> outer, List<Term> needed) {
    // A subquery of the value belongs to this one's rows if it or its guard uses them, or if it
    // takes a random answer for each, and else to the outer rows.
    SubqueriesToJoins inner = new SubqueriesToJoins(subquery.query());
    Term value =
        new Lazy(
                Terms::opensScope,
                (part, guard) -> {
                  Set<Variable> own = Rels.variables(inner.input);
                  boolean isInner =
                      Terms.uses(part, own)
                          || guard.stream().anyMatch(one -> Terms.uses(one, own))
                          || (subquery.kind() != Term.Subquery.Kind.ANY && Terms.isVolatile(part));
                  return isInner
                      ? inner.replace(part, guard)
                      : replace(part, Stream.concat(needed.stream(), guard.stream()).toList());
                })
            .walk(subquery.value(), Lazy.Wanted.VALUE);
    List<Ordering> order = Rels.order(subquery.query());
    Rel rel =
        Rels.order(inner.input).equals(order) ? inner.input : new Rel.Sort(inner.input, order);
    Map<Variable, Variable> renamed = new HashMap<>(outer);
    rel = Rels.copy(rel, renamed);
    value = Terms.substitute(value, renamed);
    // What the select list computes can wait until after the join, when fewer rows are left.
    while (rel instanceof Rel.Compute compute) {
      Term inlined = Terms.substitute(value, Terms.definitions(compute.assignments()));
      if (!Terms.canInline(inlined)) {
        break;
      }
      value = inlined;
      rel = compute.input();
    }
    if (!Terms.isVolatile(value)) {
      return new Query(rel, List.of(value));
    }
    verify(subquery.kind() != Term.Subquery.Kind.ANY, "a comparison would draw for each pair");
    Assignment drawn = Assignment.of("value", value);
    return new Query(new Rel.Compute(rel, List.of(drawn)), List.of(drawn.variable()));
  }

  private Term scalar(Query query, List<Term> guard) {
    Rel rel = query.rel();
    Term value = query.outputs().getFirst();
    if (rel.equals(Rel.ONE_ROW)) {
      return value;
    }
    if (!Rels.hasExactlyOneRow(rel)
        && !(value instanceof Variable variable && Rels.variables(rel).contains(variable))) {
      Assignment found = Assignment.of("found", Logic.TRUE);
      rel = new Rel.Compute(rel, List.of(found));
      value = Logic.when(found.variable(), value);
    }
    input =
        new Rel.Join(
            Rels.hasAtMostOneRow(rel) ? JoinKind.LEFT : JoinKind.SINGLE,
            input,
            rel,
            Logic.and(guard));
    return value;
  }

  private Term array(Query query, List<Term> guard) {
    Variable array = new Variable("array", SqlType.arrayOf(query.outputs().getFirst().type()));
    Rel.AggregateValue collect =
        new Rel.AggregateValue(
            array, "array_agg", query.outputs(), false, null, Rels.order(query.rel()));
    input =
        new Rel.Join(
            JoinKind.LEFT,
            input,
            new Rel.Aggregate(query.rel(), List.of(), List.of(collect)),
            Logic.and(guard));
    return Logic.coalesce(array, new Term.Literal(array.type(), List.of()));
  }

  private void joinAny(JoinKind kind, Query query, @Nullable Variable mark, List<Term> guard) {
    Term test = query.outputs().getFirst();
    boolean oneRowDecides = test.equals(Logic.TRUE) && Rels.free(query.rel()).isEmpty();
    List<Term> condition = Stream.concat(guard.stream(), Stream.of(test)).toList();
    input =
        new Rel.Join(
            kind,
            input,
            oneRowDecides ? new Rel.Limit(query.rel(), 0, 1) : query.rel(),
            Logic.and(condition),
            mark);
  }
}
