package dev.lanternfish.planner.calls;

import com.google.common.collect.Sets;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.ModelPredicates;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Where answers are aggregated and the groups are then joined by their keys, asks only about the
 * groups that have a partner. Those calls cannot wait for the join, so the other side is read a
 * second time.
 *
 * <pre>
 * Join on team                         Join on team
 *   Aggregate max(ai(body)) by team      Aggregate max(ai(body)) by team
 *     tickets                              Join semi on team
 *   teams                                    tickets
 *                                            teams
 *                                        teams
 * </pre>
 *
 * <p>Partitions of a window are groups too, and so is each row that takes a random answer above
 * temperature 0. Where the keys say nothing about the groups, the calls still wait for any partner
 * to exist.
 */
public final class SkipUnjoinedGroups {
  /** Fewer are reduced one join at a time, which shares no rows. */
  private static final int MANY_PARTS = 3;

  /** The other side, with only the columns of its keys. */
  private final Rel partners;

  private SkipUnjoinedGroups(Rel partners) {
    this.partners = Sharing.forCopies(partners);
  }

  /** A join's sides: the one whose groups may be skipped, and the other. */
  private record Sides(Rel grouped, Rel other) {
    Sides swapped() {
      return new Sides(other, grouped);
    }
  }

  public static Rel apply(Rel rel) {
    return commonRun(rel)
        .map(run -> new SkipUnjoinedGroups(run).restrictParts(rel))
        .orElseGet(
            () -> {
              Rel node = Rels.mapInputs(rel, SkipUnjoinedGroups::apply);
              return node instanceof Rel.Join join && join.kind() != JoinKind.FULL
                  ? reduce(join)
                  : node;
            });
  }

  /**
   * Where inner joins have many grouped parts, one run of them all without calls finds the keys of
   * each. Empty for any other relation.
   */
  static Optional<Rel> commonRun(Rel joins) {
    List<Rel> parts = new ArrayList<>();
    List<Term> conjuncts = new ArrayList<>();
    flatten(joins, parts, conjuncts);
    return parts.size() < MANY_PARTS
            || parts.stream().filter(SkipUnjoinedGroups::isGrouped).count() < MANY_PARTS
        ? Optional.empty()
        : Optional.of(PruneUnused.apply(joins, Terms.variables(conjuncts)))
            .filter(
                run -> !Rels.hasCalls(run) && Sharing.canCopy(run) && Rels.free(joins).isEmpty());
  }

  private static boolean isGrouped(Rel part) {
    return Rels.nodes(part).stream().anyMatch(node -> holdsCalls(node) && Rels.hasCalls(node));
  }

  private Rel restrictParts(Rel joins) {
    List<Term> conjuncts = new ArrayList<>();
    flatten(joins, new ArrayList<>(), conjuncts);
    Set<Variable> all = Rels.variables(joins);
    return mapParts(
        joins,
        part -> {
          Set<Variable> own = Rels.variables(part);
          return restrict(apply(part), keys(conjuncts, own, Sets.difference(all, own)));
        });
  }

  private static void flatten(Rel rel, List<Rel> parts, List<Term> conjuncts) {
    if (rel instanceof Rel.Join join && join.kind() == JoinKind.INNER) {
      conjuncts.addAll(plainConjuncts(join));
      Rels.inputs(join).forEach(side -> flatten(side, parts, conjuncts));
    } else {
      parts.add(rel);
    }
  }

  private static Rel mapParts(Rel rel, UnaryOperator<Rel> replace) {
    return rel instanceof Rel.Join join && join.kind() == JoinKind.INNER
        ? Rels.mapInputs(join, side -> mapParts(side, replace))
        : replace.apply(rel);
  }

  /** A mark join tells NULL from false by rows that have no partner. */
  private static List<Term> plainConjuncts(Rel.Join join) {
    return Logic.conjuncts(join.condition()).stream()
        .filter(conjunct -> join.kind() != JoinKind.MARK || Logic.isTwoValued(conjunct))
        .filter(conjunct -> !Terms.hasCalls(conjunct) && !Terms.needsItsGuard(conjunct))
        .toList();
  }

  private static List<Equality> keys(
      List<Term> conjuncts, Set<Variable> own, Set<Variable> others) {
    return conjuncts.stream()
        .flatMap(conjunct -> Equality.between(conjunct, own, others).stream())
        .toList();
  }

  private static Rel reduce(Rel.Join join) {
    List<Term> conjuncts = plainConjuncts(join);
    Sides sides = reduce(new Sides(join.right(), join.left()), conjuncts).swapped();
    if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
      sides = reduce(sides, conjuncts);
    }
    return Rels.rejoin(join, sides.grouped, sides.other);
  }

  private static Sides reduce(Sides sides, List<Term> conjuncts) {
    if (!Rels.hasCalls(sides.grouped)) {
      return sides;
    }
    List<Equality> keys =
        keys(conjuncts, Rels.variables(sides.grouped), Rels.variables(sides.other));
    List<Term> hasKeys =
        keys.stream()
            .filter(key -> !key.nullsEqual())
            .map(key -> Logic.not(Logic.isNull(key.right())))
            .toList();
    Set<Variable> columns = Terms.variables(keys.stream().map(Equality::right).toList());
    Rel partners = PruneUnused.apply(Rels.filter(sides.other, hasKeys), columns);
    if (Rels.hasCalls(partners)) {
      partners = PruneUnused.apply(ModelPredicates.leftOut(partners), columns);
      if (!Sharing.canCopy(partners) || Rels.needsItsGuard(partners)) {
        return sides;
      }
    }
    // Partners that change with each round of a recursion would have the random answers taken
    // again.
    if (Rels.hasCalls(partners)
        || (Rels.anyTerm(sides.grouped, Terms::takesRandomAnswer)
            && !Rels.free(sides.grouped).containsAll(Rels.free(partners)))) {
      return sides;
    }
    Rel other = sides.other;
    if (!Sharing.canCopy(partners)) {
      other = Sharing.rereadable(other);
      partners = PruneUnused.apply(Rels.filter(other, hasKeys), columns);
    }
    Rel reduced = new SkipUnjoinedGroups(partners).restrict(sides.grouped, keys);
    return reduced.equals(sides.grouped) ? sides : new Sides(reduced, other);
  }

  /** Takes the keys down as far as there are calls below. */
  private Rel restrict(Rel rel, List<Equality> keys) {
    if (!Rels.hasCalls(rel)) {
      return rel;
    }
    return switch (rel) {
      case Rel.Scan _, Rel.Rows _, Rel.Shared _, Rel.LastRound _, Rel.Recursive _, Rel.Limit _ ->
          rel;
      case Rel.Join join
          when RaiseCostlyExists.searches(join) && !over(join.left(), keys).isEmpty() -> {
        List<Equality> ofLeft = over(join.left(), keys);
        yield reduce(
            Rels.rejoin(join, semiJoin(restrict(join.left(), ofLeft), ofLeft), join.right()));
      }
      case Rel.Join join when joinsOnAnswersAlone(join) ->
          Rels.mapInputs(
              join,
              side -> {
                List<Equality> own = over(side, keys);
                return own.isEmpty() ? restrict(side, own) : semiJoin(restrict(side, own), own);
              });
      case Rel.Join join ->
          Rels.rejoin(
              join,
              restrict(
                  join.left(), join.kind() == JoinKind.FULL ? List.of() : over(join.left(), keys)),
              restrict(
                  join.right(),
                  join.kind() == JoinKind.INNER ? over(join.right(), keys) : List.of()));
      case Rel.SetOperation union ->
          new Rel.SetOperation(
              union.kind(),
              union.branches().stream()
                  .map(
                      branch ->
                          new Query(
                              restrict(branch.rel(), substitute(keys, union.columnsOf(branch))),
                              branch.outputs()))
                  .toList(),
              union.variables());
      case Rel.Unary node -> {
        List<Equality> lowered = lower(node, keys);
        Rel input = restrict(node.input(), lowered);

        boolean helps =
            !lowered.isEmpty() || (input.equals(node.input()) && !Rels.hasExactlyOneRow(partners));
        yield Rels.withInput(node, helps && holdsCalls(node) ? semiJoin(input, lowered) : input);
      }
    };
  }

  private static boolean joinsOnAnswersAlone(Rel.Join join) {
    List<Term> conjuncts = Logic.conjuncts(join.condition());
    Set<Variable> answers = Rels.answers(join);
    return join.kind() == JoinKind.INNER
        && !conjuncts.isEmpty()
        && conjuncts.stream()
            .allMatch(conjunct -> Terms.hasCalls(conjunct) || Terms.uses(conjunct, answers));
  }

  /** Whether the calls at or below a node cannot be deferred past it. */
  private static boolean holdsCalls(Rel node) {
    return node instanceof Rel.Aggregate
        || node instanceof Rel.Window
        || Rels.terms(node).stream()
            .anyMatch(term -> Terms.hasCalls(term) && Terms.isVolatile(term));
  }

  private Rel semiJoin(Rel rows, List<Equality> keys) {
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(partners, renamed);
    return new Rel.Join(
        JoinKind.SEMI,
        rows,
        keys.isEmpty() ? new Rel.Limit(copy, 0, 1) : copy,
        // The partners may include these very rows, under the same variables.
        Logic.and(
            keys.stream()
                .map(
                    key ->
                        new Equality(
                                key.left(),
                                Terms.substitute(key.right(), renamed),
                                key.nullsEqual())
                            .toTerm())
                .toList()));
  }

  /** Those of the keys that select the same rows when they are tested below the node. */
  private static List<Equality> lower(Rel.Unary node, List<Equality> keys) {
    return over(
        node.input(),
        switch (node) {
          case Rel.Aggregate aggregate ->
              substitute(forWholeGroups(keys), Terms.definitions(aggregate.keys()));
          case Rel.Window window ->
              forWholeGroups(keys).stream()
                  .filter(key -> window.partitionBy().containsAll(Terms.variables(key.left())))
                  .toList();
          case Rel.Barrier _ -> keys.stream().filter(key -> Terms.cannotFail(key.left())).toList();
          default -> keys;
        });
  }

  /** Leaves out a key that tells 1.0 from 1.00, which one group holds. */
  private static List<Equality> forWholeGroups(List<Equality> keys) {
    return keys.stream()
        .filter(key -> key.left() instanceof Variable || Equality.isSameForEquals(key.left()))
        .toList();
  }

  private static List<Equality> substitute(List<Equality> keys, Map<Variable, Term> definitions) {
    return keys.stream()
        .map(
            key ->
                new Equality(
                    Terms.substitute(key.left(), definitions), key.right(), key.nullsEqual()))
        .filter(
            key ->
                !Terms.hasCalls(key.left())
                    && !Terms.isVolatile(key.left())
                    && !Terms.needsItsGuard(key.left()))
        .toList();
  }

  private static List<Equality> over(Rel rel, List<Equality> keys) {
    Set<Variable> variables = Rels.variables(rel);
    return keys.stream().filter(key -> variables.containsAll(Terms.variables(key.left()))).toList();
  }
}
