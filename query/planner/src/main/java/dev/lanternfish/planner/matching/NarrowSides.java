package dev.lanternfish.planner.matching;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.PushDownFilters;
import java.util.Optional;

/**
 * Moves the plain conditions about one side of a join with {@code recall} below it, with the
 * subqueries and outer joins that they test. The promise is then about the rows that they leave.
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
        node -> dropsRows(node) ? narrow(node).map(PushDownFilters::apply).orElse(node) : node);
  }

  private static boolean dropsRows(Rel node) {
    return node instanceof Rel.Filter
        || (node instanceof Rel.Join join && !join.kind().keepsEveryLeftRow());
  }

  /** Empty unless the rows are those of the join, with what lookups have added to them. */
  private Optional<Rel> narrow(Rel rows) {
    return switch (rows) {
      case Rel.Filter _, Rel.Compute _ ->
          narrow(((Rel.Unary) rows).input()).map(input -> Rels.withInput(rows, input));
      case Rel.Join join when ModelJoin.filters(join).contains(call) -> Optional.of(join);
      case Rel.Join test when isPlain(test) ->
          narrow(test.left())
              .map(left -> sink(test, left).orElseGet(() -> Rels.rejoin(test, left, test.right())));
      default -> Optional.empty();
    };
  }

  private static boolean isPlain(Rel.Join test) {
    return test.kind() != JoinKind.FULL
        && !Rels.asksAboutPartners(test)
        && !Terms.isAnchored(test.condition())
        && !Terms.needsItsGuard(test.condition());
  }

  private Optional<Rel> sink(Rel.Join test, Rel rows) {
    return switch (rows) {
      case Rel.Filter _, Rel.Compute _
          when !Terms.uses(test.condition(), Rels.defined(rows))
              && Rels.terms(rows).stream().noneMatch(Terms::isAnchored) ->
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
