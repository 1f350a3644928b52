package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
 * <p>Partitions of a window are groups too, and so is each row that takes a sample above
 * temperature 0. Where the keys say nothing about the groups, the calls still wait for any partner
 * to exist.
 */
public final class SkipUnjoinedGroups {
  /** The other side, with only the columns of its keys. */
  private final Rel partners;

  private SkipUnjoinedGroups(Rel partners) {
    this.partners = partners;
  }

  /** A join's sides: the one whose groups may be skipped, and the other. */
  private record Sides(Rel grouped, Rel other) {
    Sides swapped() {
      return new Sides(other, grouped);
    }
  }

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Join join && join.kind() != JoinKind.FULL ? reduce(join) : node);
  }

  private static Rel reduce(Rel.Join join) {
    // A mark join tells NULL from false by rows that have no partner.
    List<Term> conjuncts =
        Logic.conjuncts(join.condition()).stream()
            .filter(conjunct -> join.kind() != JoinKind.MARK || Logic.isTwoValued(conjunct))
            .filter(conjunct -> !Terms.hasCalls(conjunct) && !Terms.needsItsGuard(conjunct))
            .toList();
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
    Set<Variable> own = Rels.variables(sides.grouped);
    Set<Variable> others = Rels.variables(sides.other);
    List<Equality> keys =
        conjuncts.stream()
            .flatMap(conjunct -> Equality.between(conjunct, own, others).stream())
            .toList();
    List<Term> hasKeys =
        keys.stream()
            .filter(key -> !key.nullsEqual())
            .map(key -> Logic.not(Logic.isNull(key.right())))
            .toList();
    Set<Variable> columns = Terms.variables(keys.stream().map(Equality::right).toList());
    Rel partners = PruneUnused.apply(Rels.filter(sides.other, hasKeys), columns);
    // Partners that change with each round of a recursion would have the samples taken again.
    if (Rels.hasCalls(partners)
        || (Rels.anyTerm(sides.grouped, Terms::takesSample)
            && !Rels.free(sides.grouped).containsAll(Rels.free(partners)))) {
      return sides;
    }
    Rel other = Sharing.canCopy(partners) ? sides.other : Sharing.rereadable(sides.other);
    partners = PruneUnused.apply(Rels.filter(other, hasKeys), columns);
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
        Terms.substitute(Logic.and(keys.stream().map(Equality::toTerm).toList()), renamed));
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
