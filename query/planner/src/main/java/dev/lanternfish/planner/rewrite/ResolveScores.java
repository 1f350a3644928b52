package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.SearchFunctions;
import dev.lanternfish.expr.search.TextCounts;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.ColumnLineage.StoredColumn;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Gives each {@code search_score} of a bound query the counts of its whole column, after which it
 * is a plain function of one text.
 *
 * <pre>
 * search_score(body, 'card lost', 'simple')     search_bm25(body, 'card lost', 'simple', '{...}')
 * </pre>
 */
public final class ResolveScores {
  public record Search(StoredColumn column, String query, String language) {}

  private final ColumnLineage lineage;
  private final UnaryOperator<Term> evaluate;
  private final Function<Search, TextCounts> count;
  private final Map<Search, TextCounts> counted = new HashMap<>();

  private ResolveScores(
      Query query, UnaryOperator<Term> evaluate, Function<Search, TextCounts> count) {
    lineage = new ColumnLineage(query);
    this.evaluate = evaluate;
    this.count = count;
  }

  /**
   * @param evaluate makes a constant into a literal
   */
  public static Query apply(
      Query query, UnaryOperator<Term> evaluate, Function<Search, TextCounts> count) {
    // As one node, the outputs are rewritten together with the shared queries that they read.
    var whole = new Rel.Filter(query.rel(), new Term.Call("", query.outputs(), SqlType.BOOLEAN));
    if (IndexMarks.allTerms(whole).noneMatch(term -> Terms.anyPart(term, ResolveScores::isScore))) {
      return query;
    }
    var rule = new ResolveScores(query, evaluate, count);
    var resolved =
        (Rel.Filter) IndexMarks.everywhere(whole, node -> Rels.mapTerms(node, rule::resolveAll));
    return new Query(resolved.input(), resolved.condition().arguments());
  }

  private static boolean isScore(Term term) {
    return term instanceof Term.Call call && call.function().equals(SearchFunctions.SCORE);
  }

  private Term resolveAll(Term term) {
    return Terms.rewrite(
        term,
        part ->
            part instanceof Term.Subquery(var kind, Rel rows, Term value)
                ? new Term.Subquery(kind, rows, resolveAll(value))
                : isScore(part) ? resolve(part.arguments()) : part);
  }

  private Term resolve(List<Term> arguments) {
    Term query = constant(arguments.get(1));
    Term language = constant(arguments.get(2));
    if (!(query instanceof Term.Literal(_, String words)
        && language instanceof Term.Literal(_, String name))) {
      return Terms.nullOf(SqlType.DOUBLE);
    }
    TextCounts counts =
        counted.computeIfAbsent(new Search(column(arguments.getFirst()), words, name), count);
    return new Term.Call(
        SearchFunctions.BM25,
        List.of(
            arguments.getFirst(),
            query,
            language,
            new Term.Literal(SqlType.arrayOf(SqlType.BIGINT), counts.toList())),
        SqlType.DOUBLE);
  }

  private Term constant(Term term) {
    if (!Terms.variables(term).isEmpty()
        || Terms.hasSubquery(term)
        || Terms.hasCalls(term)
        || Terms.draws(term)) {
      throw notConstant();
    }
    return term instanceof Term.Literal ? term : evaluate.apply(term);
  }

  private static SqlException notConstant() {
    return SqlException.unsupported(
        "search_score with a query or language that is neither a constant nor a parameter");
  }

  private StoredColumn column(Term text) {
    if (Logic.is(text, Expr.Form.CAST) && text.type().equals(SqlType.TEXT)) {
      return column(text.arguments().getFirst());
    }
    if (text instanceof Variable variable) {
      if (lineage.storedAs(variable).orElse(null) instanceof StoredColumn stored) {
        return stored;
      }
      if (lineage.madeFrom(variable).size() == 1) {
        return column(lineage.madeFrom(variable).getFirst());
      }
    }
    throw SqlException.unsupported("search_score of anything but one table's column");
  }
}
