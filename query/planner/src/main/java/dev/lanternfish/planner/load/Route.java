package dev.lanternfish.planner.load;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.VerifyException;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.load.Influence.Trait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What happens to the rows of one scan of the new files on their {@link Trail}: the values that are
 * computed, the other relations that they meet, and the conditions that they must pass.
 */
final class Route {
  /** Computes a value, or joins another relation. */
  record Step(int level, UnaryOperator<Rel> apply, Influence needs, boolean joins) {}

  /**
   * @param tests in the form of {@link Tests}. Just true where a node drops the rows by itself.
   */
  record Condition(int level, Term tests, Map<Term, Influence> byTest) {
    Stream<Influence> influences() {
      return Tests.in(tests).map(this::of);
    }

    Influence of(Term test) {
      return requireNonNull(byTest.get(test));
    }

    Influence influence() {
      return influences().reduce(Influence.NONE, Influence::and);
    }
  }

  /** How far the rows are still told apart. */
  enum Grain {
    TOTAL,
    FOLDERS,
    GROUPS,
    ROWS
  }

  private final Trail trail;
  private final Influences influences;
  private final List<Step> steps = new ArrayList<>();
  private final List<Condition> conditions = new ArrayList<>();

  /** The variables that choose among values, as the action of a MERGE does. */
  private final Map<Variable, Term> choices = new HashMap<>();

  /** The grain from each level on. */
  private final NavigableMap<Integer, Grain> grains = new TreeMap<>(Map.of(0, Grain.ROWS));

  /** The tests in each WHEN of the conditions that depend on the target. */
  private final List<Map<Term, Influence>> clauses = new ArrayList<>();

  private int level;

  Route(Trail trail, NewFiles files) {
    this.trail = trail;
    influences = new Influences(files);
    influences.defineColumns(
        (Rel.Scan) trail.leaf(),
        Influence.of(Trait.OWN_ROWS, Trait.OWN_PATH),
        Influence.of(Trait.OWN_ROWS, Trait.CONTENT, Trait.FIELD));
    for (level = trail.top(); level > 0; level--) {
      noteOuterValues(trail.link(level));
    }
    for (level = 1; level <= trail.top(); level++) {
      pass(trail.node(level), trail.link(level).input());
    }
  }

  Trail trail() {
    return trail;
  }

  List<Step> steps() {
    return steps;
  }

  List<Condition> conditions() {
    return conditions;
  }

  Influence influenceOf(List<? extends Term> terms) {
    return influences.of(terms);
  }

  Grain grainBelow(int top) {
    return Collections.min(grains.headMap(top).values());
  }

  /** The conditions that can keep a file out whatever it holds: by a path, or with all others. */
  List<Condition> gates() {
    return conditions.stream()
        .filter(
            condition ->
                condition.influences().anyMatch(Influence::isOfPath)
                    || (!condition.influence().has(Trait.CONTENT)
                        && joins(condition.influence()).isEmpty()))
        .toList();
  }

  /** Whether a whole file that fails a test may pass it in a later run. */
  boolean waits(Influence test) {
    return test.waitsForTime() || looksUpPath(test);
  }

  /** Whether the clauses of a MERGE look a path up in different ways, as if to learn its kind. */
  boolean sortsByLists() {
    return clauses.stream()
            .map(
                tests ->
                    Set.copyOf(
                        Maps.filterValues(tests, test -> looksUpPath(test) && !test.waitsForTime())
                            .keySet()))
            .filter(tests -> !tests.isEmpty())
            .distinct()
            .count()
        > 1;
  }

  /** Whether a test is of what other rows say about a file's path. */
  private boolean looksUpPath(Influence test) {
    if (test.has(Trait.CONTENT)
        || test.has(Trait.TARGET)
        || !(test.has(Trait.LIST) || test.has(Trait.OTHER_FILES))) {
      return false;
    }
    Influence ties = ties(test);
    return test.has(Trait.PATH) || (ties.has(Trait.PATH) && !ties.has(Trait.CONTENT));
  }

  /** A test of a relation that is joined by content can go either way within a file. */
  Influence withTies(Influence test) {
    return test.and(ties(test).only(Trait.CONTENT, Trait.FIELD));
  }

  /** What joins the relations that a test uses. */
  private Influence ties(Influence test) {
    return conditions.stream()
        .flatMap(Condition::influences)
        .filter(tie -> !tie.has(Trait.TARGET) && !Collections.disjoint(joins(tie), joins(test)))
        .reduce(Influence.NONE, Influence::and);
  }

  /** The steps by which a value depends on other relations. */
  Set<Integer> joins(Influence value) {
    return value.steps().stream().filter(step -> steps.get(step).joins).collect(toSet());
  }

  /** The nodes below may use the left side of a lateral join, or the last round of a recursion. */
  private void noteOuterValues(Trail.Link link) {
    if (link.node() instanceof Rel.Join join && link.input() == 1 && Rels.isLateral(join)) {
      Influence rows = influences.ofRows(join.left());
      // It has no work of its own, and ties the conditions below to those above.
      Influence step = addStep(rel -> rel, exactlyHere(), true);
      influences.add(Rels.variables(join.left()), rows.and(step));
    } else if (link.node() instanceof Rel.Recursive recursive) {
      influences.set(recursive.round(), exactlyHere());
    }
  }

  private void pass(Rel node, int input) {
    switch (node) {
      case Rel.Filter filter -> require(filter.condition());
      case Rel.Compute compute -> define(compute.assignments());
      case Rel.Shared reader -> define(Assignment.zip(reader.variables(), reader.columns()));
      case Rel.Join join -> meet(join, input);
      case Rel.Aggregate aggregate -> group(aggregate);
      case Rel.SetOperation set -> combine(set, input);
      case Rel.Window window -> {
        influences.defineCalls(window, true);
        window.calls().forEach(call -> noteGroupValue(call.variable(), call.arguments()));
      }
      case Rel.Expand expand -> {
        expand.keys().forEach(influences::define);
        influences.set(expand.setIndex(), Influence.NONE);
        influences.add(Rels.defined(expand), exactlyAt(level + 1));
      }
      case Rel.Generate generate -> {
        Influence lists = ofTerms(generate);
        Influence values = lists.and(addStep(rel -> Rels.withInput(generate, rel), lists, true));
        Rels.defined(generate).forEach(variable -> influences.set(variable, values));
        if (!generate.outer()) {
          dropsBy(values);
        }
      }
      case Rel.Recursive recursive -> {
        choices.clear();
        Influence other = influences.ofRows(Rels.inputs(recursive).get(1 - input));
        Influence all = other.and(ofTerms(recursive)).and(exactlyHere());
        recursive.variables().forEach(variable -> influences.set(variable, all));
      }
      // The binder allows a LIMIT only in a subquery.
      case Rel.Sort _, Rel.Barrier _, Rel.Limit _, Rel.Cutoff _ -> {}
      case Rel.Scan _,
          Rel.Rows _,
          Rel.LastRound _,
          Rel.Numbered _,
          Rel.FirstPassing _,
          Rel.Calls _,
          Rel.OfTrials _ ->
          throw new VerifyException("a bound statement has no input to " + node.getClass());
    }
  }

  private Influence ofTerms(Rel node) {
    return Rels.terms(node).stream()
        .map(influences::ofWhole)
        .reduce(Influence.NONE, Influence::and);
  }

  private void define(List<Assignment> assignments) {
    for (Assignment one : assignments) {
      influences.define(one);
      List<Assignment> safe = List.of(new Assignment(one.variable(), orNull(one.value())));
      influences.add(
          List.of(one.variable()),
          addStep(rel -> new Rel.Compute(rel, safe), influences.ofWhole(one.value()), false));
      if (Logic.is(one.value(), Expr.Form.CASE) || one.value().type().equals(SqlType.BOOLEAN)) {
        Terms.inline(one.value(), choices).ifPresent(value -> choices.put(one.variable(), value));
      }
    }
  }

  private void require(Term condition) {
    Term whole = Terms.substitute(condition, choices);
    for (Term tests : Logic.conjuncts(Tests.of(whole))) {
      conditions.add(new Condition(level, tests, byTest(tests)));
    }
    if (influences.of(condition).has(Trait.TARGET)) {
      Tests.guardsIn(whole).forEach(guard -> clauses.add(byTest(Tests.of(guard))));
    }
  }

  private Map<Term, Influence> byTest(Term tests) {
    return Maps.toMap(Tests.in(tests).iterator(), influences::ofWhole);
  }

  private void dropsBy(Influence cause) {
    if (cause.isOfPath()) {
      conditions.add(new Condition(level, Logic.TRUE, Map.of(Logic.TRUE, cause)));
    }
  }

  private void meet(Rel.Join join, int input) {
    JoinKind kind = join.kind();
    verify(kind.putsOutPairs(), "only the planner makes a %s join", kind);
    if (input == 1 && Rels.isLateral(join)) {
      require(join.condition());
      return;
    }
    boolean keepsRows = trail.link(level).keepsUnmatched();
    Rel other = Rels.inputs(join).get(1 - input);
    Term on = keepsRows ? join.condition() : Logic.TRUE;
    Influence rows = influences.ofWhole(new Term.Subquery(Term.Subquery.Kind.ANY, other, on));
    JoinKind own = keepsRows ? JoinKind.LEFT : JoinKind.INNER;
    Influence partners = rows.and(addStep(rel -> new Rel.Join(own, rel, other, on), rows, true));
    influences.add(Rels.variables(other), partners);
    if (!keepsRows) {
      dropsBy(Rels.hasExactlyOneRow(other) ? Influence.NONE : partners);
      require(join.condition());
    }
  }

  private void group(Rel.Aggregate aggregate) {
    influences.defineCalls(aggregate, false);
    aggregate.calls().forEach(call -> noteGroupValue(call.variable(), call.arguments()));
    define(aggregate.keys());
    choices.clear();
    if (aggregate.keys().isEmpty()) {
      grains.put(level, Grain.TOTAL);
    } else if (!influences.of(aggregate.keyValues()).has(Trait.CONTENT)) {
      grains.put(level, Grain.FOLDERS);
    } else if (!aggregate.calls().isEmpty()) {
      grains.put(level, Grain.GROUPS);
    }
  }

  private void noteGroupValue(Variable value, List<Term> arguments) {
    Influence group = exactlyHere().with(Trait.OTHER_FILES);
    influences.add(List.of(value), arguments.isEmpty() ? group.with(Trait.OWN_ROWS) : group);
  }

  private void combine(Rel.SetOperation set, int input) {
    define(Assignment.zip(set.variables(), set.branches().get(input).outputs()));
    choices.clear();
    if (!trail.link(level).isUnion()) {
      Query other = set.branches().get(1 - input);
      List<Term> equal =
          Streams.zip(
                  set.variables().stream(),
                  other.outputs().stream(),
                  (own, its) -> Logic.compare(own, "=", its))
              .toList();
      Term hasTwin = new Term.Subquery(Term.Subquery.Kind.ANY, other.rel(), Logic.and(equal));
      dropsBy(influences.of(hasTwin).and(exactlyHere()));
    }
  }

  /** Returns the needs of what the step gives. */
  private Influence addStep(UnaryOperator<Rel> apply, Influence inputs, boolean joins) {
    Influence needs = inputs.needs().and(Influence.ofStep(steps.size()));
    steps.add(new Step(level, apply, needs, joins));
    return needs;
  }

  private Influence exactlyHere() {
    return exactlyAt(level);
  }

  /** A node that uses outer values can run only within the one that gives them. */
  private Influence exactlyAt(int lowest) {
    return IntStream.rangeClosed(lowest, trail.top())
        .filter(each -> Rels.free(trail.node(each)).isEmpty())
        .mapToObj(Influence::exactTo)
        .findFirst()
        .orElse(Influence.of(Trait.OUTER_ROW));
  }

  /** A condition that is left out may keep the statement from a row for which a term fails. */
  static Term orNull(Term term) {
    if (Terms.hasSubquery(term) || Terms.hasCalls(term)) {
      return term;
    }
    // A comparison must stay one, to be the key of a join, or to skip the files that the write
    // does.
    if (Logic.is(term, Expr.Form.AND)
        || Logic.is(term, Expr.Form.OR)
        || Logic.is(term, Expr.Form.NOT)
        || Logic.is(term, Expr.Form.IN)) {
      return term.mapArguments(Route::orNull);
    }
    return term instanceof Term.Call call && Equality.COMPARISONS.contains(call.function())
        ? term.mapArguments(Terms::orNull)
        : Terms.orNull(term);
  }
}
