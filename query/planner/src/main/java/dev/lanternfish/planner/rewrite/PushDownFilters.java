package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Sets;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Guarded;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves each condition as near the scans as it can go. Conditions with model calls or volatile
 * functions stay where they are, and the others pass below them.
 */
public final class PushDownFilters {
  private PushDownFilters() {}

  public static Rel apply(Rel rel) {
    return push(rel, List.of());
  }

  private static boolean isMovable(Term conjunct) {
    return !Terms.hasCalls(conjunct) && !Terms.isAnchored(conjunct);
  }

  private static Rel push(Rel rel, List<Term> conjuncts) {
    List<Term> held = heldAboveRandomAnswers(rel, conjuncts);
    Rel pushed = pushInto(rel, where(conjuncts, conjunct -> !held.contains(conjunct)));
    return isEmpty(pushed) ? noRows(rel) : Rels.filter(pushed, held);
  }

  /**
   * A condition on an outer row would have the random answers above it drawn again for each such
   * row.
   */
  private static List<Term> heldAboveRandomAnswers(Rel rel, List<Term> conjuncts) {
    if (conjuncts.isEmpty()
        || Rels.terms(rel).stream().noneMatch(Terms::takesRandomAnswer)
        || !Rels.free(rel).isEmpty()) {
      return List.of();
    }
    Set<Variable> own = Rels.variables(rel);
    return where(conjuncts, conjunct -> !own.containsAll(Terms.variables(conjunct)));
  }

  private static Rel noRows(Rel rel) {
    return new Rel.Rows(List.copyOf(Rels.variables(rel)), List.of());
  }

  /** Whether an input with no rows leaves the node none, so that its other input need not run. */
  private static boolean isEmpty(Rel rel) {
    return switch (rel) {
      case Rel.Rows rows -> rows.rows().isEmpty();
      case Rel.Filter _, Rel.Compute _ -> isEmpty(((Rel.Unary) rel).input());
      case Rel.Join join ->
          join.kind() != JoinKind.FULL
              && join.kind() != JoinKind.RIGHT
              && join.left() instanceof Rel.Rows left
              && isEmpty(left);
      default -> false;
    };
  }

  private static Rel pushInto(Rel rel, List<Term> conjuncts) {
    if (conjuncts.stream()
        .anyMatch(conjunct -> conjunct instanceof Term.Literal && !conjunct.equals(Logic.TRUE))) {
      return noRows(rel);
    }
    return switch (rel) {
      case Rel.Filter filter -> {
        List<Term> own = Implications.conjuncts(filter.condition());
        yield Rels.filter(
            push(filter.input(), concat(where(own, PushDownFilters::isMovable), conjuncts)),
            where(own, conjunct -> !isMovable(conjunct)));
      }
      case Rel.Join join ->
          Rels.isLateral(join) ? throughLateral(join, conjuncts) : guardedByJoin(join, conjuncts);
      case Rel.SetOperation union -> intoBranches(union, conjuncts);
      case Rel.Compute compute -> through(compute, conjuncts, compute.assignments(), _ -> true);
      case Rel.Aggregate aggregate ->
          through(
              aggregate,
              conjuncts,
              aggregate.keys(),
              conjunct -> !aggregate.keys().isEmpty() && Equality.isSameForEquals(conjunct));
      case Rel.Window window ->
          through(
              window,
              conjuncts,
              List.of(),
              conjunct ->
                  window.partitionBy().containsAll(Terms.variables(conjunct))
                      && Equality.isSameForEquals(conjunct));
      case Rel.Sort ties when ties.presorted() > 0 ->
          through(ties, conjuncts, List.of(), _ -> false);
      case Rel.Limit _, Rel.FirstPassing _, Rel.OfTrials _ ->
          through((Rel.Unary) rel, conjuncts, List.of(), _ -> false);
      case Rel.Expand expand when Rels.anyTerm(expand.input(), Terms::takesRandomAnswer) ->
          through(forKeptSets(expand, conjuncts), conjuncts, List.of(), _ -> true);
      case Rel.Barrier barrier -> through(barrier, conjuncts, List.of(), Terms::cannotFail);
      case Rel.Unary unary -> through(unary, conjuncts, List.of(), _ -> true);
      case Rel.Scan _, Rel.Rows _, Rel.Shared _, Rel.LastRound _, Rel.Recursive _ ->
          Rels.filter(Rels.mapInputs(rel, PushDownFilters::apply), conjuncts);
    };
  }

  private static Rel through(
      Rel.Unary node, List<Term> conjuncts, List<Assignment> assignments, Predicate<Term> allowed) {
    Map<Variable, Term> inlined = Terms.definitions(assignments);
    inlined.values().removeIf(value -> Terms.hasCalls(value) || !Terms.canInline(value));
    Set<Variable> defined = new HashSet<>(Rels.defined(node));
    List<Term> below = new ArrayList<>();
    List<Term> above = new ArrayList<>();
    for (Term conjunct : conjuncts) {
      Term lowered = Terms.substitute(conjunct, inlined);
      boolean grewTooLarge = !Terms.canInline(lowered) && Terms.uses(conjunct, defined);
      if (!allowed.test(conjunct) || Terms.uses(lowered, defined) || grewTooLarge) {
        above.add(conjunct);
      } else if (node instanceof Rel.Aggregate
          && !above.isEmpty()
          && Guarded.isGuarded(lowered, node)) {
        below.add(Guarded.early(lowered));
        above.add(conjunct);
      } else {
        below.addAll(Implications.conjuncts(lowered));
      }
    }
    return Rels.filter(Rels.withInput(node, push(node.input(), below)), above);
  }

  /**
   * Random answers are taken before the rows are repeated, so a row that no set keeps is dropped
   * first.
   */
  private static Rel.Unary forKeptSets(Rel.Expand expand, List<Term> conjuncts) {
    Term condition =
        Logic.and(where(conjuncts, conjunct -> Terms.uses(conjunct, Rels.defined(expand))));
    List<Term> bySet = new ArrayList<>();
    for (List<Integer> set : expand.sets()) {
      Map<Variable, Term> values = new HashMap<>();
      values.put(
          expand.setIndex(), new Term.Literal(expand.setIndex().type(), (long) bySet.size()));
      for (int i = 0; i < expand.keys().size(); i++) {
        Assignment key = expand.keys().get(i);
        values.put(
            key.variable(), set.contains(i) ? key.value() : Terms.nullOf(key.variable().type()));
      }
      bySet.add(Terms.substitute(condition, values));
    }
    Term kept = Logic.or(bySet);
    return isMovable(kept) && Terms.canInline(kept)
        ? (Rel.Unary) Rels.withInput(expand, Rels.filter(expand.input(), List.of(kept)))
        : expand;
  }

  private static Rel intoBranches(Rel.SetOperation union, List<Term> conjuncts) {
    List<Query> branches = new ArrayList<>();
    for (Query branch : union.branches()) {
      Map<Variable, Term> outputs = union.columnsOf(branch);
      branches.add(
          new Query(
              push(
                  branch.rel(),
                  conjuncts.stream().map(conjunct -> Terms.substitute(conjunct, outputs)).toList()),
              branch.outputs()));
    }
    return new Rel.SetOperation(union.kind(), branches, union.variables());
  }

  private static Rel throughLateral(Rel.Join join, List<Term> conjuncts) {
    Set<Variable> added = Sets.difference(Rels.variables(join), Rels.variables(join.left()));
    Rel left = push(join.left(), where(conjuncts, conjunct -> !Terms.uses(conjunct, added)));
    JoinKind kind = strengthened(join.kind(), false, Implications.rejectNulls(conjuncts, added));
    return Rels.filter(
        new Rel.Join(
            Rels.hasExactlyOneRow(join.right()) ? join.kind() : kind,
            left,
            apply(join.right()),
            join.condition(),
            join.mark()),
        where(conjuncts, conjunct -> Terms.uses(conjunct, added)));
  }

  /**
   * A condition that can fail is also left above a join that drops rows, or whose columns an
   * earlier condition tests.
   */
  private static Rel guardedByJoin(Rel.Join join, List<Term> conjuncts) {
    List<Term> below = new ArrayList<>();
    List<Term> above = new ArrayList<>();
    for (Term conjunct : conjuncts) {
      boolean waits =
          Guarded.isGuarded(conjunct, join) && dropsRows(join, below) && !Rels.hasCalls(join);
      below.add(waits ? Guarded.early(conjunct) : conjunct);
      if (waits) {
        above.add(conjunct);
      }
    }
    return Rels.filter(throughJoin(join, below), above);
  }

  private static boolean dropsRows(Rel.Join join, List<Term> conjuncts) {
    return !join.kind().keepsEveryLeftRow()
        || !Rels.variables(join.left()).containsAll(Terms.variables(conjuncts));
  }

  private static Rel throughJoin(Rel.Join join, List<Term> conjuncts) {
    Set<Variable> left = Rels.variables(join.left());
    Set<Variable> right = new HashSet<>(Rels.variables(join.right()));
    right.addAll(Rels.defined(join));
    JoinKind kind =
        strengthened(
            join.kind(),
            Implications.rejectNulls(conjuncts, left),
            Implications.rejectNulls(conjuncts, right));
    if (kind == JoinKind.RIGHT) {
      return throughJoin(
          new Rel.Join(JoinKind.LEFT, join.right(), join.left(), join.condition()), conjuncts);
    }
    // A mark join tells NULL from false, so only its conditions that are never NULL may move.
    boolean marks = kind == JoinKind.MARK;
    List<Term> own =
        marks ? Logic.conjuncts(join.condition()) : Implications.conjuncts(join.condition());
    List<Term> toLeft = new ArrayList<>();
    List<Term> toRight = new ArrayList<>();
    List<Term> condition = new ArrayList<>();
    List<Term> above = new ArrayList<>();
    boolean filtersLeft = kind == JoinKind.INNER || kind == JoinKind.SEMI;
    for (Term conjunct : kind == JoinKind.INNER ? concat(own, conjuncts) : own) {
      boolean movable =
          isMovable(conjunct) && kind != JoinKind.FULL && (!marks || Logic.isTwoValued(conjunct));
      if (movable && filtersLeft && !Terms.uses(conjunct, right)) {
        toLeft.add(conjunct);
      } else if (movable && !Terms.uses(conjunct, left)) {
        toRight.add(conjunct);
      } else {
        condition.add(conjunct);
      }
    }
    if (kind != JoinKind.INNER) {
      conjuncts.forEach(
          conjunct ->
              (kind == JoinKind.FULL || Terms.uses(conjunct, right) ? above : toLeft)
                  .add(conjunct));
    }
    if (kind != JoinKind.FULL && !marks) {
      List<Term> movable = where(condition, PushDownFilters::isMovable);
      List<Term> known = concat(toLeft, toRight);
      toRight.addAll(Implications.about(right, movable, known));
      if (filtersLeft) {
        toLeft.addAll(Implications.about(left, movable, known));
      }
    }
    return Rels.filter(
        new Rel.Join(
            kind,
            push(join.left(), toLeft),
            push(join.right(), toRight),
            Logic.and(condition),
            join.mark()),
        above);
  }

  /** An outer join need not make the rows that a condition above would drop for their NULLs. */
  private static JoinKind strengthened(JoinKind kind, boolean leftNeeded, boolean rightNeeded) {
    return switch (kind) {
      case LEFT -> rightNeeded ? JoinKind.INNER : kind;
      case RIGHT -> leftNeeded ? JoinKind.INNER : kind;
      case FULL ->
          leftNeeded
              ? strengthened(JoinKind.LEFT, true, rightNeeded)
              : rightNeeded ? JoinKind.RIGHT : kind;
      default -> kind;
    };
  }

  private static List<Term> where(List<Term> terms, Predicate<Term> test) {
    return terms.stream().filter(test).toList();
  }

  private static List<Term> concat(List<Term> first, List<Term> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
