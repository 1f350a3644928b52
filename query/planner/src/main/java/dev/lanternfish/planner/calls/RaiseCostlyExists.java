package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.List;
import java.util.Optional;

/**
 * Moves a semi-join or anti-join that calls a model above the joins that call none, as if its
 * EXISTS had been written in the outermost WHERE. Then only the rows that those keep are asked
 * about.
 *
 * <pre>
 * Join                       Join semi on ai(body)
 *   Join semi on ai(body)      Join
 *     tickets                    tickets
 *     notes                      teams
 *   teams                      notes
 * </pre>
 */
public final class RaiseCostlyExists {
  private RaiseCostlyExists() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(rel, node -> node instanceof Rel.Join join ? raise(join) : node);
  }

  /** A costly join, and the rows that are left if it is taken out of a relation. */
  private record Taken(Rel.Join exists, Rel rest) {}

  private static Rel raise(Rel.Join join) {
    if (join.kind() != JoinKind.INNER
        && join.kind() != JoinKind.SEMI
        && join.kind() != JoinKind.ANTI) {
      return join;
    }
    return take(join.left())
        .map(left -> new Taken(left.exists, Rels.rejoin(join, left.rest, join.right())))
        .or(
            () ->
                take(join.right())
                    .filter(_ -> join.kind() == JoinKind.INNER)
                    .map(
                        right ->
                            new Taken(right.exists, Rels.rejoin(join, join.left(), right.rest))))
        .filter(taken -> isFree(join) && !isJoinedOnAnswers(taken.rest))
        .<Rel>map(taken -> Rels.rejoin(taken.exists, taken.rest, taken.exists.right()))
        .orElse(join);
  }

  private static Optional<Taken> take(Rel rel) {
    return switch (rel) {
      case Rel.Join join when isCostlyExists(join) -> Optional.of(new Taken(join, join.left()));
      case Rel.Compute _, Rel.Filter _ when isFree(rel) ->
          take(((Rel.Unary) rel).input())
              .map(input -> new Taken(input.exists, Rels.withInput(rel, input.rest)));
      default -> Optional.empty();
    };
  }

  private static boolean isCostlyExists(Rel.Join join) {
    return (join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI)
        && Rels.hasCalls(join)
        && !Rels.anyTerm(join, Terms::isVolatile);
  }

  /** Other calls can wait for the costly join, unless the rest needs them to find its rows. */
  private static boolean isJoinedOnAnswers(Rel rest) {
    return Rels.hasCalls(PruneUnused.apply(rest, List.of()));
  }

  /** Whether a node may see the rows that the costly join would have dropped. */
  private static boolean isFree(Rel node) {
    return Rels.terms(node).stream()
        .noneMatch(term -> Terms.isVolatile(term) || Terms.needsItsGuard(term));
  }
}
