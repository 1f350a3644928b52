package dev.lanternfish.planner.matching;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.Optional;

/**
 * Moves a plain EXISTS or NOT EXISTS about one side below a join with {@code recall}, so that the
 * promise is about the rows that it leaves.
 *
 * <pre>
 * Join anti on ticket = id    Join on ai(body, title)
 *   Join on ai(body, title)     Join anti on ticket = id
 *     tickets                     tickets
 *     issues                      matched
 *   matched                     issues
 * </pre>
 */
public record NarrowSides(Term.ModelAnswer call) {
  public Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Join test && isPlainTest(test)
                ? sink(test, test.left()).orElse(node)
                : node);
  }

  private static boolean isPlainTest(Rel.Join test) {
    return (test.kind() == JoinKind.SEMI || test.kind() == JoinKind.ANTI)
        && !Rels.asksAboutPartners(test)
        && !Terms.isAnchored(test.condition())
        && !Terms.needsItsGuard(test.condition());
  }

  private Optional<Rel> sink(Rel.Join test, Rel rows) {
    return switch (rows) {
      case Rel.Filter _, Rel.Compute _ when !Terms.uses(test.condition(), Rels.defined(rows)) ->
          sink(test, ((Rel.Unary) rows).input()).map(input -> Rels.withInput(rows, input));
      case Rel.Join join when !ModelJoin.filters(join).contains(call) -> Optional.empty();
      case Rel.Join join when !Terms.uses(test.condition(), Rels.variables(join.right())) ->
          Optional.of(
              Rels.rejoin(join, Rels.rejoin(test, join.left(), test.right()), join.right()));
      case Rel.Join join when !Terms.uses(test.condition(), Rels.variables(join.left())) ->
          Optional.of(
              Rels.rejoin(join, join.left(), Rels.rejoin(test, join.right(), test.right())));
      default -> Optional.empty();
    };
  }
}
