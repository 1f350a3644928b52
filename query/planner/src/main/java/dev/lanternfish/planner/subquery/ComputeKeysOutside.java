package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Where the outer side of a correlated equality holds a subquery, computes it for the outer rows.
 * Joined to the inner rows, it would leave the equality no key. It is still computed only if an
 * inner row reaches it.
 *
 * <pre>
 * Subquery                           Let key := CASE WHEN EXISTS (b WHERE x) THEN a.id + (...) END
 *   Filter x AND b.id = a.id + (...)   Subquery
 *     b                                  Filter x AND b.id = key
 *                                          b
 * </pre>
 */
public final class ComputeKeysOutside {
  /** A subquery that reads the key's variable in place of its value. */
  private record Moved(Rel query, Assignment key) {}

  /** The node that has the subqueries. */
  private final Rel owner;

  private ComputeKeysOutside(Rel owner) {
    this.owner = owner;
  }

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node -> {
          ComputeKeysOutside rule = new ComputeKeysOutside(node);
          return rule.ofLateral(Rels.mapTerms(node, rule::ofTerm));
        });
  }

  private Term ofTerm(Term term) {
    if (term instanceof Term.Subquery(var kind, Rel query, Term value)) {
      return move(query, false)
          .<Term>map(
              moved ->
                  new Term.Let(
                      moved.key.variable(),
                      moved.key.value(),
                      new Term.Subquery(kind, moved.query, value)))
          .orElse(term);
    }
    return Terms.hasSubquery(term) ? term.mapArguments(this::ofTerm) : term;
  }

  private Rel ofLateral(Rel node) {
    return node instanceof Rel.Join join
            && join.condition().equals(Logic.TRUE)
            && Rels.isLateral(join)
        ? move(join.right(), false)
            .<Rel>map(
                moved ->
                    Rels.rejoin(
                        join, new Rel.Compute(join.left(), List.of(moved.key)), moved.query))
            .orElse(node)
        : node;
  }

  private Optional<Moved> move(Rel query, boolean belowFilter) {
    if (query instanceof Rel.Filter filter && Terms.hasSubquery(filter.condition())) {
      return Rels.hasCalls(filter) || !Sharing.canCopy(filter)
          ? Optional.empty()
          : CorrelatedKey.of(filter).flatMap(key -> moveKey(key, belowFilter));
    }
    return query instanceof Rel.Unary node
        ? move(node.input(), belowFilter || node instanceof Rel.Filter)
            .map(moved -> new Moved(Rels.withInput(node, moved.query), moved.key))
        : Optional.empty();
  }

  private Optional<Moved> moveKey(CorrelatedKey key, boolean belowFilter) {
    List<Term> conjuncts = Logic.conjuncts(key.filter().condition());
    List<Term> plainTests =
        conjuncts.stream()
            .filter(one -> !Terms.hasSubquery(one) && !Terms.needsItsGuard(one))
            .toList();
    // Outside, only this filter's plain conditions would protect it.
    if (needsItsGuard(key.value())
        && (belowFilter || plainTests.size() < conjuncts.size() - 1 || Rels.hasCalls(owner))) {
      return Optional.empty();
    }
    Rel others = Rels.filter(key.filter().input(), plainTests);
    Term reached =
        new Term.Subquery(Term.Subquery.Kind.ANY, Rels.copy(others, new HashMap<>()), Logic.TRUE);
    Assignment value = Assignment.of("key", Logic.when(reached, key.value()));
    return Optional.of(new Moved(key.filterOn(value.variable()), value));
  }

  private static boolean needsItsGuard(Term value) {
    return Terms.needsItsGuard(value)
        || Terms.anyPart(
            value,
            part ->
                part instanceof Term.Subquery(var kind, Rel query, Term result)
                    && ((kind == Term.Subquery.Kind.SCALAR && !Rels.hasAtMostOneRow(query))
                        || needsItsGuard(result)
                        || Rels.needsItsGuard(query)
                        || Rels.anyTerm(query, ComputeKeysOutside::needsItsGuard)));
  }
}
