package dev.lanternfish.planner.refresh;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.QueryTerms;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
 * @param ofDraws by the number of a random call. Their digests are of a row and its question
 */
public record KeptCalls(
    Map<Integer, ScanSource> tables, Map<Integer, ScanSource> ofDraws, long salt) {
  private static final Term NUMBER_IN_MARK = new Term.Literal(SqlType.TEXT, " (.+)");
  private static final Term KEPT = new Term.Literal(SqlType.TEXT, "kept");

  public Query apply(Query query) {
    return tables.isEmpty() && ofDraws.isEmpty() ? query : QueryTerms.map(query, this::apply);
  }

  private Term apply(Term term) {
    if (sourcedCall(term) instanceof Term.ModelAnswer call && isKept(call)) {
      return Logic.choose(Logic.isNull(lookUp(call)), insideCalls(term), markOfKept(call));
    }
    return switch (term) {
      case Term.ModelError(Term.ModelAnswer call) when isKept(call) ->
          Logic.when(Logic.isNull(lookUp(call)), insideCalls(term));
      case Term.ModelError _ -> insideCalls(term);
      case Term.ModelAnswer call when isKept(call) ->
          Logic.coalesce(lookUp(call), insideCalls(term));
      default -> QueryTerms.mapParts(term, this::apply);
    };
  }

  private Term markOfKept(Term.ModelAnswer call) {
    if (!call.model().logprobs() || !KeptTable.hasConfidences(requireNonNull(tableOf(call)))) {
      return KEPT;
    }
    Term rated =
        new Term.Call("||", List.of(KEPT, lookUp(call, KeptTable.CONFIDENCE)), SqlType.TEXT);
    return Logic.coalesce(rated, KEPT);
  }

  /** Leaves the outermost calls of a term as they are. Their texts may be kept answers. */
  private Term insideCalls(Term term) {
    return term.mapArguments(term instanceof Term.ModelAnswer ? this::apply : this::insideCalls);
  }

  private boolean isKept(Term.ModelAnswer call) {
    return tableOf(call) != null;
  }

  private @Nullable ScanSource tableOf(Term.ModelAnswer call) {
    return call.isRandom() ? ofDraws.get(call.occurrence()) : tables.get(call.written());
  }

  /** Whether a query has {@code ai_confidence} of a call. */
  public static boolean readsConfidence(Query query, Term.ModelAnswer call) {
    List<Term> rated = new ArrayList<>();
    var _ = QueryTerms.map(query, term -> noteRated(term, rated));
    return rated.stream()
        .anyMatch(
            each ->
                each instanceof Term.ModelAnswer other
                    && other.written() == call.written()
                    && other.occurrence() == call.occurrence());
  }

  private static Term noteRated(Term term, List<Term> rated) {
    if (term instanceof Term.Call(String function, List<Term> arguments, _)
        && function.equals("substring")
        && arguments.getLast().equals(NUMBER_IN_MARK)
        && sourcedCall(arguments.getFirst()) instanceof Term call) {
      rated.add(call);
    }
    return QueryTerms.mapParts(term, part -> noteRated(part, rated));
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
    return lookUp(call, KeptTable.ANSWER);
  }

  private Term lookUp(Term.ModelAnswer call, int column) {
    Rel.Scan kept = ViewRows.scan(requireNonNull(tableOf(call)), List.of());
    Assignment digest =
        Assignment.of(
            "text",
            call.isRandom()
                ? ShownAnswers.digestOf((Term.ModelAnswer) insideCalls(call))
                : CallColumns.digestsOf(List.of(apply(call.arguments().getFirst())), salt));
    return new Term.Let(
        digest.variable(),
        digest.value(),
        new Term.Subquery(
            Term.Subquery.Kind.SCALAR,
            new Rel.Filter(
                kept, Logic.compare(kept.variables().getFirst(), "=", digest.variable())),
            kept.variables().get(column)));
  }
}
