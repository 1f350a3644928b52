package dev.lanternfish.planner.subquery;

import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Set;

/**
 * Makes a correlated subquery draw anew for each outer row, whichever of its clauses uses that row.
 * Later rules compute once what uses no outer variable, so each draw is made to use them all.
 *
 * <pre>
 * (SELECT sum(x * o.n) FROM t WHERE random() < 0.5)
 * (SELECT sum(x * o.n) FROM t WHERE numbered_draw(random(), (o.n IS NULL)::int) < 0.5)
 * </pre>
 *
 * <p>It leaves alone what PostgreSQL draws once: a table's sample, a WITH query or subquery that is
 * not itself correlated, and such a FROM item of a subquery that is merely joined with the outer
 * rows.
 *
 * @param outer the variables that tell one run from another
 */
public record DrawForEachRun(Set<Variable> outer) {
  /** The free variables of a WITH query are its parameters. */
  public static Rel apply(Rel rel) {
    return Rels.anyTerm(rel, Terms::draws) ? new DrawForEachRun(Rels.free(rel)).whole(rel) : rel;
  }

  /** For a subquery with these free variables. If it uses this one's rows, it runs for each. */
  private DrawForEachRun within(Set<Variable> free) {
    return new DrawForEachRun(outer.containsAll(free) ? free : Sets.union(outer, free));
  }

  private Rel whole(Rel rel) {
    if (rel instanceof Rel.Compute compute
        && compute.assignments().stream()
            .anyMatch(one -> Variable.hintOf(one.variable()) == Variable.Hint.SAMPLE_DRAW)) {
      return Rels.mapInputs(rel, this::whole);
    }
    return rel instanceof Rel.Join join && Rels.isLateral(join)
        ? inTerms(Rels.rejoin(join, whole(join.left()), lateral(join)))
        : inTerms(Rels.mapInputs(rel, this::whole));
  }

  private Rel lateral(Rel.Join join) {
    DrawForEachRun right = within(Rels.free(join.right()));
    return join.kind() == JoinKind.SINGLE ? right.whole(join.right()) : right.joined(join.right());
  }

  /** The subquery of IN, EXISTS or LATERAL. */
  private Rel joined(Rel rel) {
    return switch (rel) {
      case Rel.Compute compute when !Rels.free(compute.input()).isEmpty() ->
          inTerms(Rels.mapInputs(rel, this::joined));
      case Rel.Join join when Rels.isLateral(join) ->
          inTerms(Rels.rejoin(join, fromItem(join.left()), lateral(join)));
      case Rel.Filter _, Rel.Join _ -> inTerms(Rels.mapInputs(rel, this::fromItem));
      default -> whole(rel);
    };
  }

  /** An aggregate below a filter is no FROM item, but the groups that HAVING tests. */
  private Rel fromItem(Rel rel) {
    return Rels.free(rel).isEmpty() && !(rel instanceof Rel.Aggregate) ? apply(rel) : joined(rel);
  }

  private Rel inTerms(Rel node) {
    return Rels.mapTerms(node, term -> Terms.draws(term) ? Terms.rewrite(term, this::tie) : term);
  }

  private Term tie(Term part) {
    if (part instanceof Term.Subquery(var kind, Rel query, Term value)) {
      DrawForEachRun inner = within(Rels.free(query));
      return new Term.Subquery(
          kind,
          kind == Term.Subquery.Kind.ANY ? inner.joined(query) : inner.whole(query),
          Terms.rewrite(value, this::tie));
    }
    if (outer.isEmpty()
        || !(part instanceof Term.Call call)
        || !Terms.isVolatileFunction(call)
        || call.function().equals(FileFunctions.READ)) {
      return part;
    }
    Term run = Logic.or(outer.stream().map(Logic::isNull).toList());
    return new Term.Call(
        "numbered_draw",
        List.of(call, new Term.Special(Expr.Form.CAST, List.of(run), SqlType.INTEGER)),
        call.type());
  }
}
