package dev.lanternfish.planner.refresh;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets a view's calls take their answers from its {@link KeptTable tables of kept ones}. The
 * look-up is a scalar subquery, which leaves the origin of rows, and so their random answers, as it
 * was.
 *
 * <pre>
 * ai_classify(body, labels)     coalesce((SELECT answer FROM kept WHERE text = digest(body)),
 *                                        ai_classify(body, labels))
 * </pre>
 *
 * @param tables by the written number of a call
 */
public record KeptCalls(Map<Integer, ScanSource> tables, long salt) {
  private static final Term KEPT = new Term.Literal(SqlType.TEXT, "kept");

  public Query apply(Query query) {
    return tables.isEmpty() ? query : mapTerms(query, this::apply);
  }

  /** Changes the numbers of random calls, which are a part of their answers' keys. */
  public static Query renumber(Query query, Map<Integer, Integer> numbers) {
    return mapTerms(query, term -> renumber(term, numbers));
  }

  private static Term renumber(Term term, Map<Integer, Integer> numbers) {
    return switch (mapParts(term, part -> renumber(part, numbers))) {
      case Term.ModelAnswer call ->
          call.withOccurrence(numbers.getOrDefault(call.occurrence(), call.occurrence()));
      case Term other -> other;
    };
  }

  private static Query mapTerms(Query query, UnaryOperator<Term> rule) {
    var whole =
        (Rel.Compute)
            SharedQueries.everywhere(
                new Rel.Compute(query.rel(), CallColumns.assigned(query.outputs())),
                each -> Rels.rewrite(each, node -> Rels.mapTerms(node, rule)));
    return new Query(whole.input(), whole.assignments().stream().map(Assignment::value).toList());
  }

  private static Term mapParts(Term term, UnaryOperator<Term> rule) {
    return term instanceof Term.Subquery inner
        ? new Term.Subquery(inner.kind(), inner.query(), rule.apply(inner.value()))
        : term.mapArguments(rule);
  }

  private Term apply(Term term) {
    if (sourcedCall(term) instanceof Term.ModelAnswer call && isKept(call)) {
      return Logic.choose(Logic.isNull(lookUp(call)), insideCalls(term), KEPT);
    }
    return switch (term) {
      case Term.ModelError(Term.ModelAnswer call) when isKept(call) ->
          Logic.when(Logic.isNull(lookUp(call)), insideCalls(term));
      case Term.ModelError _ -> insideCalls(term);
      case Term.ModelAnswer call when isKept(call) ->
          Logic.coalesce(lookUp(call), insideCalls(term));
      default -> mapParts(term, this::apply);
    };
  }

  /** Leaves the outermost calls of a term as they are. Their texts may be kept answers. */
  private Term insideCalls(Term term) {
    return term.mapArguments(term instanceof Term.ModelAnswer ? this::apply : this::insideCalls);
  }

  private boolean isKept(Term.ModelAnswer call) {
    return tables.containsKey(call.written());
  }

  /** The argument, if this is what the binder makes of {@code ai_source}. */
  private static @Nullable Term sourcedCall(Term term) {
    List<Term> parts = term.arguments();
    return Logic.is(term, Expr.Form.CASE)
            && parts.size() == 3
            && Logic.is(parts.get(1), Expr.Form.COALESCE)
            && parts.get(1).arguments().getFirst() instanceof Term.ModelError(Term call)
            && parts.getFirst().equals(Logic.not(Logic.isNull(call)))
            && parts.getLast().equals(Terms.nullOf(SqlType.TEXT))
        ? call
        : null;
  }

  private Term lookUp(Term.ModelAnswer call) {
    Rel.Scan kept = ViewRows.scan(Objects.requireNonNull(tables.get(call.written())), List.of());
    Assignment digest =
        Assignment.of(
            "text", CallColumns.digestsOf(List.of(apply(call.arguments().getFirst())), salt));
    return new Term.Let(
        digest.variable(),
        digest.value(),
        new Term.Subquery(
            Term.Subquery.Kind.SCALAR,
            new Rel.Filter(
                kept, Logic.compare(kept.variables().getFirst(), "=", digest.variable())),
            kept.variables().getLast()));
  }
}
