package dev.lanternfish.planner.load;

import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.load.Dependence.On;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the rows of a call with {@code only_new} up its {@link Spine}. It sets apart the
 * conditions that choose files, and finds what all others that can drop a row depend on. Dropping a
 * duplicate, or a row that the target already has, depends on no more than its key.
 */
final class RowDrops {
  private static final int NO_NODE = -1;

  private final List<Rel> nodes;
  private final Set<Integer> pathColumns;
  private final Dependences dependences;

  /** The index of a MERGE's filter, which drops the rows that no clause acts on. */
  private final int actionFilter;

  /** The index of the WHERE of the SELECT that holds the call. */
  private final int where;

  /** For each variable that numbers the rows with equal keys, what those keys depend on. */
  private final Map<Term, Dependence> copyNumbers = new HashMap<>();

  /** The variables that are NULL in a row without a match in the target. */
  private final Set<Term> nullIfUnmatched = new HashSet<>();

  private final List<Term> choosing = new ArrayList<>();
  private final List<Term> restOfWhere = new ArrayList<>();
  private Dependence dropping = Dependence.NONE;

  RowDrops(Spine spine, Set<Integer> pathColumns, @Nullable ScanSource target, boolean merges) {
    nodes = spine.nodes();
    this.pathColumns = pathColumns;
    dependences = new Dependences(target);
    actionFilter = merges ? findActionFilter() : NO_NODE;
    where = findWhere();
    follow(0);
  }

  private int findActionFilter() {
    return IntStream.range(0, nodes.size())
        .filter(i -> nodes.get(i) instanceof Rel.Filter(Rel.Compute _, _))
        .findFirst()
        .orElseThrow();
  }

  private int findWhere() {
    int above = nodes.size() - 2;
    while (above >= 0 && nodes.get(above) instanceof Rel.Join) {
      above--;
    }
    return above >= 0 && nodes.get(above) instanceof Rel.Filter && !matchesForMerge(above)
        ? above
        : NO_NODE;
  }

  /** Whether a node is the one by which a MERGE looks its source's rows up in the target. */
  private boolean matchesForMerge(int index) {
    return actionFilter != NO_NODE && index == actionFilter + 2;
  }

  /** The conjuncts that choose files. */
  List<Term> choosing() {
    return choosing;
  }

  /** A node of the spine without those conjuncts, given its rebuilt form. */
  Rel withoutChoosing(Rel node, Rel rebuilt) {
    return !choosing.isEmpty() && Spine.isSame(node, nodes.get(where))
        ? Rels.filter(((Rel.Filter) rebuilt).input(), restOfWhere)
        : rebuilt;
  }

  /** What decides whether a row of a chosen file is dropped. */
  Dependence dropping() {
    return dropping;
  }

  Dependence of(Term value) {
    return dependences.of(value);
  }

  private void drops(Dependence condition) {
    dropping = dropping.and(condition);
  }

  private void follow(int index) {
    Rel node = nodes.get(index);
    if (node instanceof Rel.Scan scan) {
      for (int i = 0; i < scan.variables().size(); i++) {
        boolean inPath = pathColumns.contains(scan.positions().get(i));
        dependences.set(scan.variables().get(i), Dependence.on(inPath ? On.PATH : On.CONTENT));
      }
      return;
    }
    if (node instanceof Rel.Join join) {
      followJoin(join, index);
      return;
    }
    follow(index + 1);
    switch (node) {
      case Rel.Filter(Rel.Compute actions, _) when index == actionFilter ->
          drops(
              deciding(actions.assignments().getFirst().value(), RowDrops::isAnAction)
                  .without(On.TARGET));
      case Rel.Filter filter -> filter(filter, index == where);
      case Rel.Compute compute -> compute.assignments().forEach(this::define);
      case Rel.Shared reader ->
          Assignment.zip(reader.variables(), reader.columns()).forEach(this::define);
      case Rel.Expand expand -> expand.keys().forEach(this::define);
      case Rel.Aggregate aggregate -> defineGroups(aggregate);
      case Rel.Window window -> defineWindow(window);
      case Rel.Generate generate -> generate(generate);
      case Rel.SetOperation set -> combine(set, nodes.get(index + 1));
      case Rel.Sort _, Rel.Barrier _ -> {}
      default -> throw new IllegalStateException("a load's rows pass " + node.getClass());
    }
  }

  private void define(Assignment one) {
    dependences.set(one.variable(), of(one.value()));
    if (one.value() instanceof Variable same) {
      Optional.ofNullable(copyNumbers.get(same))
          .ifPresent(keys -> copyNumbers.put(one.variable(), keys));
      if (nullIfUnmatched.contains(same)) {
        nullIfUnmatched.add(one.variable());
      }
    }
  }

  private void followJoin(Rel.Join join, int index) {
    boolean isLeft = Spine.isSame(nodes.get(index + 1), join.left());
    Rel other = isLeft ? join.right() : join.left();
    boolean isInner = join.kind() == JoinKind.INNER;
    // The right side may use the variables of the left.
    if (isLeft) {
      follow(index + 1);
    }
    Optional<Dependence> matches =
        !isInner || matchesForMerge(index) ? dependences.defineMatches(other) : Optional.empty();
    Dependence rows = matches.orElseGet(() -> dependences.defineJoined(other));
    if (!isLeft) {
      follow(index + 1);
    }
    Dependence partner =
        matches.isPresent()
            ? rows.tested().and(dependences.ofMatch(join.condition())).matched()
            : rows.tested().and(of(join.condition()));
    if (isInner) {
      drops(partner);
    } else {
      dependences.add(Rels.variables(other), partner);
      matches.ifPresent(_ -> nullIfUnmatched.addAll(Rels.variables(other)));
    }
  }

  private void filter(Rel.Filter filter, boolean holdsTheCall) {
    for (Term conjunct : Logic.conjuncts(filter.condition())) {
      if (holdsTheCall && !of(conjunct).isOnAny(On.CONTENT, On.JOINED, On.MODEL, On.CHANCE)) {
        choosing.add(conjunct);
      } else {
        drops(failing(conjunct));
        if (holdsTheCall) {
          restOfWhere.add(conjunct);
        }
      }
    }
  }

  /** What decides whether a row fails a condition. */
  private Dependence failing(Term condition) {
    if (Logic.is(condition, Expr.Form.AND) || Logic.is(condition, Expr.Form.OR)) {
      Dependence all =
          condition.arguments().stream()
              .map(this::failing)
              .reduce(Dependence.NONE, Dependence::and);
      return Logic.disjuncts(condition).stream().anyMatch(this::holdsIfUnmatched)
          ? all.without(On.TARGET)
          : all;
    }
    if (holdsIfUnmatched(condition)) {
      return of(condition).without(On.TARGET);
    }
    return keysOfFirstCopy(condition)
        .or(() -> keysOfAbsence(condition))
        .orElseGet(() -> deciding(condition, RowDrops::passesOrFailsTheLoad));
  }

  private boolean holdsIfUnmatched(Term test) {
    return Logic.is(test, Expr.Form.IS_NULL)
        && test.arguments().getFirst() instanceof Variable column
        && nullIfUnmatched.contains(column);
  }

  /** Empty unless a test is {@code row_number() = 1}, in any spelling. */
  private Optional<Dependence> keysOfFirstCopy(Term test) {
    if (!(test instanceof Term.Call(String operator, List<Term> sides, _))
        || !operator.matches("[<>]=?|=")) {
      return Optional.empty();
    }
    boolean isMirrored = operator.startsWith(">") || (operator.equals("=") && is(1, sides.get(0)));
    List<Term> ordered = isMirrored ? sides.reversed() : sides;
    return is(operator.endsWith("=") ? 1 : 2, ordered.getLast())
        ? Optional.ofNullable(copyNumbers.get(ordered.getFirst()))
        : Optional.empty();
  }

  /**
   * Empty unless a test is NOT EXISTS against the target. NOT IN does not count, since one NULL in
   * the target makes it drop every row.
   */
  private Optional<Dependence> keysOfAbsence(Term test) {
    return Logic.is(test, Expr.Form.NOT)
            && test.arguments().getFirst() instanceof Term.Subquery match
            && match.kind() == Term.Subquery.Kind.ANY
            && match.value().equals(Logic.TRUE)
        ? dependences.defineMatches(match.query()).map(rows -> rows.matched().without(On.TARGET))
        : Optional.empty();
  }

  /**
   * What decides whether a value is one that keeps its row. In a CASE, the tests after the last
   * branch that may drop the row only choose among those that keep it.
   */
  private Dependence deciding(Term value, Predicate<Term> keeps) {
    if (!Logic.is(value, Expr.Form.CASE)) {
      return keeps.test(value) ? Dependence.NONE : of(value);
    }
    List<Term> parts = value.arguments();
    Dependence all = deciding(parts.getLast(), keeps);
    boolean mayDrop = !alwaysKeeps(parts.getLast(), keeps);
    for (List<Term> branch : Lists.partition(parts.subList(0, parts.size() - 1), 2).reversed()) {
      if (isAlwaysTrue(branch.getFirst())) {
        all = Dependence.NONE;
        mayDrop = false;
      }
      mayDrop |= !alwaysKeeps(branch.getLast(), keeps);
      if (mayDrop) {
        all = all.and(of(branch.getFirst())).and(deciding(branch.getLast(), keeps));
      }
    }
    return all;
  }

  private static boolean alwaysKeeps(Term value, Predicate<Term> keeps) {
    if (!Logic.is(value, Expr.Form.CASE)) {
      return keeps.test(value);
    }
    for (List<Term> branch : Lists.partition(value.arguments(), 2)) {
      if (!alwaysKeeps(branch.getLast(), keeps)) {
        return false;
      }
      if (isAlwaysTrue(branch.getFirst())) {
        break;
      }
    }
    return true;
  }

  private static boolean isAlwaysTrue(Term test) {
    return alwaysKeeps(test, Logic.TRUE::equals);
  }

  private static boolean passesOrFailsTheLoad(Term test) {
    return test.equals(Logic.TRUE)
        || (test instanceof Term.Call call && call.function().equals("raise_error"));
  }

  /** The binder numbers a MERGE's actions from 1. */
  private static boolean isAnAction(Term number) {
    return !is(0, number);
  }

  private static boolean is(long number, Term term) {
    return Logic.is(term, Expr.Form.CAST)
        ? is(number, term.arguments().getFirst())
        : term instanceof Term.Literal(_, Long value) && value == number;
  }

  private void defineGroups(Rel.Aggregate aggregate) {
    aggregate.keys().forEach(this::define);
    for (Rel.AggregateValue call : aggregate.calls()) {
      dependences.set(
          call.variable(),
          overRows(aggregate.keyValues(), call.arguments(), call.filter(), call.orderBy()));
    }
    // A row is dropped if each aggregate's FILTER can leave it out.
    List<List<Term>> filters = aggregate.calls().stream().map(RowDrops::testsOf).toList();
    if (filters.stream().noneMatch(List::isEmpty)) {
      filters.stream().flatMap(List::stream).map(this::failing).forEach(this::drops);
    }
  }

  /** IS NOT NULL does not count, since aggregates pass over missing values anyway. */
  private static List<Term> testsOf(Rel.AggregateValue call) {
    return Stream.ofNullable(call.filter())
        .flatMap(filter -> Logic.conjuncts(filter).stream())
        .filter(
            test ->
                !(Logic.is(test, Expr.Form.NOT)
                    && Logic.is(test.arguments().getFirst(), Expr.Form.IS_NULL)))
        .toList();
  }

  private void defineWindow(Rel.Window window) {
    Dependence keys = dependences.of(window.partitionBy());
    for (Rel.WindowValue call : window.calls()) {
      dependences.set(
          call.variable(),
          overRows(window.partitionBy(), call.arguments(), call.filter(), window.orderBy()));
      // Without a key of the row's own, the first row is a pick among all of them.
      if (call.function().equals("row_number") && keys.isOnAny(On.CONTENT, On.PATH)) {
        copyNumbers.put(call.variable(), keys.without(On.PATH, On.PATH_TEST));
      }
    }
  }

  /** A path among the keys only divides the rows into groups. */
  private Dependence overRows(
      List<Term> keys, List<Term> arguments, @Nullable Term filter, List<Ordering> order) {
    return dependences
        .of(keys)
        .without(On.PATH, On.PATH_TEST)
        .and(dependences.of(arguments))
        .and(dependences.of(Stream.ofNullable(filter).toList()))
        .and(dependences.of(Lists.transform(order, Ordering::value)))
        .and(On.OTHER_ROWS);
  }

  /** A row for which the functions give nothing is dropped. */
  private void generate(Rel.Generate generate) {
    Dependence arguments = dependences.of(Rels.terms(generate));
    Rels.defined(generate).forEach(variable -> dependences.set(variable, arguments));
    drops(arguments);
  }

  private void combine(Rel.SetOperation set, Rel input) {
    for (Query branch : set.branches()) {
      if (Spine.isSame(branch.rel(), input)) {
        for (Assignment column : Assignment.zip(set.variables(), branch.outputs())) {
          dependences.set(column.variable(), of(column.value()));
        }
      }
    }
    if (set.kind() == Rel.SetKind.UNION || set.kind() == Rel.SetKind.UNION_ALL) {
      return;
    }
    boolean subtracts = set.kind() == Rel.SetKind.EXCEPT || set.kind() == Rel.SetKind.EXCEPT_ALL;
    Dependence row = dependences.of(set.variables());
    for (Query other : set.branches()) {
      if (!Spine.isSame(other.rel(), input)) {
        Optional<Dependence> matches =
            subtracts ? dependences.defineMatches(other.rel()) : Optional.empty();
        Dependence rows = matches.orElseGet(() -> dependences.ofAll(other.rel()));
        Dependence equal = row.and(dependences.of(other.outputs())).tested().and(rows);
        drops(matches.isPresent() ? equal.without(On.TARGET) : equal);
      }
    }
  }
}
