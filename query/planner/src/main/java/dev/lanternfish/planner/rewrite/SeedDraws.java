package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Makes {@code random()} a hash of a job's seed and the row's origin, so that every run of the job
 * asks about the same rows, and finds their answers stored. It leaves alone a query without model
 * calls, rows without an origin, and whatever may run once for each outer row or round.
 */
public final class SeedDraws {
  private static final Term RANDOM = new Term.Call("random", List.of(), SqlType.DOUBLE);

  private long salt;

  private SeedDraws(long seed) {
    salt = seed;
  }

  public static Query apply(Query query, long seed) {
    boolean asks =
        query.outputs().stream().anyMatch(Terms::hasCalls)
            || SharedQueries.relations(query.rel()).stream().anyMatch(Rels::hasCalls);
    // Readers of a WITH query must all get its new form, so none may stand among the outputs.
    if (!asks || query.outputs().stream().anyMatch(Terms::hasSubquery)) {
      return query;
    }
    var draws = new SeedDraws(seed);
    Rel rel =
        SharedQueries.everywhere(
            query.rel(), each -> Rels.free(each).isEmpty() ? draws.seed(each) : each);
    return draws.salt == seed ? query : new Query(rel, query.outputs());
  }

  private Rel seed(Rel rel) {
    return switch (rel) {
      case Rel.Recursive _ -> rel;
      case Rel.Join join when Rels.isLateral(join) ->
          Rels.rejoin(join, seed(join.left()), join.right());
      case Rel.Compute _, Rel.Filter _, Rel.Sort _ ->
          byOrigin((Rel.Unary) Rels.mapInputs(rel, this::seed));
      default -> Rels.mapInputs(rel, this::seed);
    };
  }

  private Rel byOrigin(Rel.Unary node) {
    if (Rels.terms(node).stream().noneMatch(term -> Terms.anyPart(term, RANDOM::equals))
        || !(RowOrigins.acrossRuns().of(node.input()).orElse(null)
            instanceof RowOrigins.Traced rows)) {
      return node;
    }
    UnaryOperator<Term> draw =
        part -> part.equals(RANDOM) ? OriginDraws.draw(rows.keys(), salt++) : part;
    return Rels.mapTerms(Rels.withInput(node, rows.rel()), term -> Terms.rewrite(term, draw));
  }
}
