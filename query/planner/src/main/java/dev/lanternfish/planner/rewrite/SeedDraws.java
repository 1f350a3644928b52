package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Makes {@code random()} a hash of a job's seed and the row's origin, so that every run of the job
 * asks about the same rows, and finds their answers stored. It leaves alone a query without model
 * calls, rows without an origin, and whatever may run once for each outer row or round.
 */
public final class SeedDraws {
  private static final Term RANDOM = new Term.Call("random", List.of(), SqlType.DOUBLE);

  private final RowOrigins origins = RowOrigins.acrossRuns();

  /** Copies of one subquery stay equal. */
  private final Map<Rel, Rel> subqueries = new HashMap<>();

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
            draws.origins.throughSharedQueries(query.rel()),
            each -> Rels.free(each).isEmpty() ? draws.seed(each) : each);
    return draws.salt == seed ? query : new Query(rel, query.outputs());
  }

  private Rel seed(Rel written) {
    Rel rel = Rels.mapTerms(written, term -> Terms.rewrite(term, this::seedSubquery));
    return switch (rel) {
      case Rel.Recursive _ -> rel;
      case Rel.Join join when Rels.isLateral(join) ->
          Rels.rejoin(join, seed(join.left()), join.right());
      case Rel.Compute _, Rel.Filter _, Rel.Sort _ -> byOrigin(Rels.mapInputs(rel, this::seed));
      case Rel.Join join when join.kind() == JoinKind.INNER && draws(join) ->
          byOrigin(Rels.mapInputs(join, this::seed));
      default -> Rels.mapInputs(rel, this::seed);
    };
  }

  private Term seedSubquery(Term term) {
    if (!(term instanceof Term.Subquery subquery) || !runsOnce(subquery)) {
      return term;
    }
    Rel seeded = subqueries.get(subquery.query());
    if (seeded == null) {
      seeded = seed(subquery.query());
      subqueries.put(subquery.query(), seeded);
    }
    return new Term.Subquery(subquery.kind(), seeded, subquery.value());
  }

  /** The value of IN holds its left side, which is no part of the subquery. */
  private static boolean runsOnce(Term.Subquery subquery) {
    return Rels.free(subquery.query()).isEmpty()
        && (subquery.kind() == Term.Subquery.Kind.ANY
            || Rels.variables(subquery.query()).containsAll(Terms.variables(subquery.value())));
  }

  private static boolean draws(Rel node) {
    return Rels.terms(node).stream().anyMatch(term -> Terms.anyPart(term, RANDOM::equals));
  }

  private Rel byOrigin(Rel node) {
    if (!draws(node)
        || !(origins.of(node instanceof Rel.Unary unary ? unary.input() : node).orElse(null)
            instanceof RowOrigins.Traced rows)) {
      return node;
    }
    UnaryOperator<Term> draw =
        part -> part.equals(RANDOM) ? OriginDraws.draw(rows.keys(), salt++) : part;
    return Rels.mapTerms(
        node instanceof Rel.Unary ? Rels.withInput(node, rows.rel()) : rows.rel(),
        term -> Terms.rewrite(term, draw));
  }
}
