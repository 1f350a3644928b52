package dev.lanternfish.planner.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.load.Influence.Trait;
import dev.lanternfish.planner.load.Route.Condition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A query for the files that pass a route's gates, if only some of their tests are made. It finds
 * at least those that give the statement a row, since a test that is left out counts as passed.
 */
final class Trial {
  /** Which tests are made. */
  enum Kind {
    ALL,
    /** All but those of content alone. */
    PATHS,
    /** The same, for each file as if it were the only one. */
    OWN_PATH,
    /** The same, without any that the write may see otherwise. */
    CERTAIN,
    /** Those of a file's own path, as if its time had come. */
    TIMELESS,
    /** The same, as if every list had it too. */
    LISTLESS,
    /** Those for which a file waits beside an answer that is not stored. It must pass each. */
    BESIDE_DRAWS,
    /** Those that reject a row however long its file waits. */
    CONTENT;

    private boolean makes(Influence test) {
      return switch (this) {
        case ALL -> true;
        case BESIDE_DRAWS -> PATHS.makes(test);
        case PATHS -> test.isOfPath() || !test.has(Trait.CONTENT);
        case OWN_PATH -> PATHS.makes(test) && !test.has(Trait.OTHER_FILES);
        case CERTAIN -> OWN_PATH.makes(test) && !test.has(Trait.DRAW) && !test.has(Trait.UNPINNED);
        case TIMELESS -> OWN_PATH.makes(test) && !test.waitsForTime() && test.exactLevel() == 0;
        case LISTLESS -> TIMELESS.makes(test) && !test.has(Trait.LIST);
        case CONTENT -> !test.isOfPath() && !test.has(Trait.ANSWER) && test.exactLevel() == 0;
      };
    }
  }

  private final Route route;
  private final NewFiles files;
  private final List<Condition> conditions = new ArrayList<>();

  Trial(Route route, NewFiles files, Kind kind) {
    this.route = route;
    this.files = files;
    List<Condition> gates = route.gates();
    List<Condition> others = new ArrayList<>();
    Set<Integer> tied = new HashSet<>();
    gates.forEach(gate -> tied.addAll(route.joins(gate.influence())));
    for (Condition written : route.conditions()) {
      Condition condition = kind == Kind.BESIDE_DRAWS ? withoutRelyingOnDraws(written) : written;
      Predicate<Term> made = test -> makes(kind, condition, condition.of(test));
      Term tests = Tests.keeping(condition.tests(), made);
      if (!tests.equals(Logic.TRUE) || Tests.in(condition.tests()).allMatch(made)) {
        (gates.contains(written) ? conditions : others)
            .add(new Condition(condition.level(), tests, condition.byTest()));
      }
    }
    // A condition on another relation counts only if that is tied to a gate.
    for (int before = -1; before < conditions.size(); ) {
      before = conditions.size();
      for (Iterator<Condition> rest = others.iterator(); rest.hasNext(); ) {
        Condition other = rest.next();
        if (!Collections.disjoint(route.joins(other.influence()), tied)) {
          tied.addAll(route.joins(other.influence()));
          conditions.add(other);
          rest.remove();
        }
      }
    }
  }

  /** Nobody can learn whether such an answer let in a row of a file that otherwise waits. */
  private Condition withoutRelyingOnDraws(Condition condition) {
    List<Influence> draws =
        condition
            .influences()
            .filter(
                test -> test.has(Trait.ANSWER) && test.has(Trait.DRAW) && test.has(Trait.CONTENT))
            .toList();
    if (draws.stream()
        .anyMatch(test -> test.waits() && (test.has(Trait.BOUND) || test.has(Trait.LIST)))) {
      return new Condition(condition.level(), Logic.FALSE, Map.of(Logic.FALSE, Influence.NONE));
    }
    List<Term> waiting =
        Tests.in(condition.tests())
            .filter(test -> canMake(condition.of(test)) && route.waits(condition.of(test)))
            .toList();
    return draws.isEmpty() || waiting.isEmpty()
        ? condition
        : new Condition(condition.level(), Logic.and(waiting), condition.byTest());
  }

  private static boolean judgesRow(Influence test) {
    return test.has(Trait.CONTENT) && (test.has(Trait.TARGET) || test.has(Trait.ANSWER));
  }

  private boolean makes(Kind kind, Condition condition, Influence test) {
    if (kind == Kind.CONTENT && route.waits(test)) {
      return false;
    }
    // What the target or a model says of a row is final for its kind of file, unless that waits.
    if (kind == Kind.CONTENT && condition.influences().anyMatch(Trial::judgesRow)) {
      return kind.makes(test.withoutPath()) && canMake(test);
    }
    boolean isFinal = judgesRow(test) && condition.influences().noneMatch(route::waits);
    // Without the tests of content that join them, two relations would make every pair.
    boolean pairs =
        kind == Kind.PATHS
            && test.isOfPath()
            && !test.has(Trait.CONTENT)
            && route.joins(test).size() > 1;
    return kind.makes(test) && canMake(test) && !isFinal && !pairs;
  }

  /** A draw for each row cannot be made again, and is a matter of that row. */
  private boolean canMake(Influence test) {
    boolean isForEachRow =
        test.has(Trait.CONTENT)
            ? test.has(Trait.ANSWER) || !test.isOfPath()
            : !test.isOfPath() && route.joins(test).isEmpty();
    return !test.has(Trait.OUTER_ROW) && !(test.has(Trait.DRAW) && isForEachRow);
  }

  boolean passesAll() {
    return conditions.isEmpty();
  }

  boolean hasSameTests(Trial other) {
    return conditions.equals(other.conditions);
  }

  /** Those of the tests that it makes. */
  Stream<Influence> influences() {
    return conditions.stream().flatMap(Condition::influences);
  }

  /** What its result depends on, in the statement as it is written. */
  Influence outcome() {
    return passesAll() ? Influence.NONE : new Influences(files).ofRows(rows(node -> node).rel());
  }

  boolean asksAModel() {
    return !passesAll()
        && new Influences(files).ofRows(rows(this::withoutDraws).rel()).has(Trait.ANSWER);
  }

  /** The tag of each file that passes. */
  Query query() {
    Trail.Traced rows = rows(this::withoutDraws);
    // A WITH query that the route has passed may also be read in one of its steps.
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(rows.rel(), renamed);
    Assignment tags = Assignment.of("tags", requireNonNull(renamed.get(rows.tags())));
    Variable each = new Variable("tag", SqlType.TEXT);
    var split =
        new Rel.Generator("string_to_table", List.of(tags.variable(), Trail.COMMA), List.of(each));
    Rel all =
        new Rel.Generate(
            new Rel.Aggregate(copy, List.of(tags), List.of()), List.of(split), null, false);
    Assignment tag = Assignment.of("tag", each);
    return new Query(new Rel.Aggregate(all, List.of(tag), List.of()), List.of(tag.variable()));
  }

  /** Their answers would be bought again. */
  private Rel withoutDraws(Rel node) {
    return node instanceof Rel.Filter filter
        ? new Rel.Filter(
            filter.input(),
            Tests.keeping(filter.condition(), test -> canMake(route.influenceOf(List.of(test)))))
        : node;
  }

  private Trail.Traced rows(UnaryOperator<Rel> adapt) {
    Influence needs = influences().reduce(Influence.NONE, Influence::and);
    Trail trail = route.trail();
    // With a condition left out, a model would be asked about rows that the statement spares it.
    int exact =
        influences().anyMatch(test -> test.has(Trait.ANSWER) && test.has(Trait.CONTENT))
            ? trail.top()
            : needs.exactLevel();
    Trail.Traced base =
        trail.trace(scan(exact == 0 ? files.listing() : files.tagged()), exact, adapt);
    Stream<Route.Step> filters =
        conditions.stream()
            .map(
                one ->
                    new Route.Step(
                        one.level(),
                        rel -> new Rel.Filter(rel, Route.orNull(one.tests())),
                        one.influence(),
                        false));
    List<Route.Step> steps =
        Stream.concat(needs.steps().stream().sorted().map(route.steps()::get), filters)
            .filter(step -> step.level() > exact)
            .sorted(Comparator.comparingInt(Route.Step::level))
            .toList();
    Function<Route.Step, Set<Integer>> partners =
        step -> Sets.filter(route.joins(step.needs()), i -> route.steps().get(i).level() > exact);
    Rel rows = apply(steps, step -> partners.apply(step).isEmpty(), base.rel());
    // One partner is enough, where a join would make every pair.
    for (Set<Integer> group : connected(Lists.transform(steps, partners::apply))) {
      Rel found =
          apply(steps, step -> !Collections.disjoint(partners.apply(step), group), Rel.ONE_ROW);
      rows = new Rel.Filter(rows, new Term.Subquery(Term.Subquery.Kind.ANY, found, Logic.TRUE));
    }
    return new Trail.Traced(rows, base.tags());
  }

  private static Rel apply(List<Route.Step> steps, Predicate<Route.Step> wanted, Rel input) {
    Rel rel = input;
    for (Route.Step step : steps) {
      rel = wanted.test(step) ? step.apply().apply(rel) : rel;
    }
    return rel;
  }

  /** Merges the sets that overlap. */
  private static List<Set<Integer>> connected(List<Set<Integer>> sets) {
    List<Set<Integer>> groups = new ArrayList<>();
    for (Set<Integer> set : sets) {
      Set<Integer> merged = new HashSet<>(set);
      groups.stream().filter(group -> !Collections.disjoint(group, set)).forEach(merged::addAll);
      groups.removeIf(merged::containsAll);
      if (!merged.isEmpty()) {
        groups.add(merged);
      }
    }
    return groups;
  }

  private Trail.Traced scan(ScanSource.Files source) {
    var scan = (Rel.Scan) route.trail().leaf();
    Variable tag = new Variable("tag", SqlType.TEXT);
    return new Trail.Traced(
        new Rel.Scan(
            source,
            Trail.append(scan.variables(), tag),
            Trail.append(scan.positions(), source.columns().size() - 1)),
        tag);
  }
}
