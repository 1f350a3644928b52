package dev.lanternfish.planner.matching;

import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes the queries that find a uniform sample of a join's matches, and their ranks. A pair's draw
 * follows from the {@link OriginDraws draws} of its two rows. Under EXISTS it is rows that are
 * drawn, and a row's rank is that of its first match.
 */
public final class PairSampler {
  /** They differ, so that a table joined to itself draws (a, b) apart from (b, a). */
  private static final long LEFT_SALT = 0x7EC0_0001;

  private static final long RIGHT_SALT = 0x7EC0_0002;

  private final ModelJoin keyed;
  private final Variable leftKey = new Variable("key", SqlType.BIGINT);
  private final Variable rank = new Variable("rank", SqlType.BIGINT);
  private final Assignment draw;

  public PairSampler(ModelJoin pairs) {
    Rel.Join join = pairs.join();
    Variable rightKey = leftKey.fresh();
    keyed =
        pairs.between(
            withKey(join.left(), join.condition(), leftKey, LEFT_SALT),
            withKey(join.right(), join.condition(), rightKey, RIGHT_SALT));
    draw =
        Assignment.of(
            "draw",
            new Term.Call(
                "sample_draw",
                List.of(leftKey, pairs.isExists() ? Terms.bigint(0) : rightKey),
                SqlType.DOUBLE));
  }

  private static Rel withKey(Rel side, Term condition, Variable key, long salt) {
    // Rows' numbers, and the positions in an array that was collected in no order, differ by run.
    boolean mayMove =
        Rels.nodes(side).stream()
            .anyMatch(node -> node instanceof Rel.Generate || node instanceof Rel.Numbered);
    RowOrigins.Traced rows =
        RowOrigins.acrossRuns()
            .of(side)
            .filter(_ -> !mayMove)
            .orElseGet(() -> numberCopies(side, condition));
    Term value =
        new Term.Call(
            "sample_stream",
            List.of(new Term.Literal(SqlType.TEXT, ""), OriginDraws.draw(rows.keys(), salt)),
            SqlType.BIGINT);
    return new Rel.Compute(rows.rel(), List.of(new Assignment(key, value)));
  }

  /**
   * For rows with no origin. The join cannot tell apart those that are equal in all that it reads.
   */
  private static RowOrigins.Traced numberCopies(Rel side, Term condition) {
    List<Term> read =
        Sets.intersection(Terms.variables(condition), Rels.variables(side)).stream()
            .<Term>map(column -> new Term.Call("quote_nullable", List.of(column), SqlType.TEXT))
            .toList();
    return RowOrigins.byContents(side, new Term.Call("concat", read, SqlType.TEXT));
  }

  public static Query count(Rel rows) {
    Variable count = new Variable("count", SqlType.BIGINT);
    return new Query(
        new Rel.Aggregate(
            rows,
            List.of(),
            List.of(new Rel.AggregateValue(count, "count", List.of(), false, null, List.of()))),
        List.of(count));
  }

  /**
   * Asks about the pairs in a range of draws. Gives each match's draw, and the key of its left row.
   */
  public Query matchingPairs(double from, double to) {
    return new Query(
        keyed.matching(drawn(keyed.pairs(), from, to)), List.of(draw.variable(), leftKey));
  }

  /**
   * Gives the draws and ranks of some of those matches, for which it ranks the partners of their
   * rows alone.
   */
  public Query ranks(List<Double> draws, List<Long> leftKeys) {
    Rel ranked = rankedFor(new Rel.Filter(keyed.join().left(), isIn(leftKey, leftKeys)));
    return new Query(
        new Rel.Filter(new Rel.Compute(ranked, List.of(draw)), isIn(draw.variable(), draws)),
        List.of(draw.variable(), rank));
  }

  /**
   * Searches for the left rows in a range of draws. Gives the draw and the rank of each that has a
   * match.
   */
  public Query matchingRows(double from, double to) {
    Rel ranked = rankedFor(drawn(keyed.join().left(), from, to));
    Assignment row = Assignment.of("draw", draw.variable());
    Variable first = rank.fresh();
    return new Query(
        new Rel.Aggregate(
            keyed.matching(ranked),
            List.of(row),
            List.of(new Rel.AggregateValue(first, "min", List.of(rank), false, null, List.of()))),
        List.of(row.variable(), first));
  }

  private Rel rankedFor(Rel left) {
    return keyed.between(left, keyed.join().right()).sketched().ranked(rank);
  }

  private Rel drawn(Rel rows, double from, double to) {
    return Rels.filter(
        new Rel.Compute(rows, List.of(draw)),
        List.of(
            Logic.compare(draw.variable(), "<", new Term.Literal(SqlType.DOUBLE, to)),
            Logic.compare(draw.variable(), ">=", new Term.Literal(SqlType.DOUBLE, from))));
  }

  private static Term isIn(Term term, List<?> values) {
    return new Term.Special(
        Expr.Form.IN,
        Stream.concat(
                Stream.of(term), values.stream().map(value -> new Term.Literal(term.type(), value)))
            .toList(),
        SqlType.BOOLEAN);
  }
}
