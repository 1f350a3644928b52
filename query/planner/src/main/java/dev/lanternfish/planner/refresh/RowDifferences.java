package dev.lanternfish.planner.refresh;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.sql.bind.RowPlaces;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

/**
 * The queries that compare all of a view's rows with those that a full refresh has computed. Rows
 * with equal values form a group, which stays as it is if both versions have as many of them, with
 * the same hidden columns. See journal/kept-identities.md.
 */
public final class RowDifferences {
  private RowDifferences() {}

  /**
   * Yields the groups that differ: their digest, and how many old and new rows they have.
   *
   * @param ordered whether a row must also have the same position in its file
   */
  public static Query groups(ScanSource before, ScanSource fresh, boolean ordered) {
    var digest = new Variable("digest", SqlType.BYTEA);
    var isOld = new Variable("old", SqlType.INTEGER);
    var isNew = new Variable("new", SqlType.INTEGER);
    var mark = new Variable("mark", SqlType.BIGINT);
    Rel both =
        new Rel.SetOperation(
            Rel.SetKind.UNION_ALL,
            List.of(side(before, true, ordered), side(fresh, false, ordered)),
            List.of(digest, isOld, isNew, mark));
    Assignment key = Assignment.of("digest", digest);
    Rel.AggregateValue oldRows = TracedView.bigintAggregate("sum", isOld);
    Rel.AggregateValue newRows = TracedView.bigintAggregate("sum", isNew);
    Rel.AggregateValue marks = sum(mark);
    Term differs =
        Logic.or(
            List.of(
                Logic.compare(oldRows.variable(), "<>", newRows.variable()),
                Logic.compare(
                    marks.variable(), "<>", new Term.Literal(SqlType.NUMERIC, BigDecimal.ZERO))));
    return new Query(
        new Rel.Filter(
            new Rel.Aggregate(both, List.of(key), List.of(oldRows, newRows, marks)), differs),
        List.of(key.variable(), oldRows.variable(), newRows.variable()));
  }

  /** The marks of an old and a new row cancel out if their hidden columns are equal. */
  private static Query side(ScanSource version, boolean isOld, boolean ordered) {
    var stored = new ViewRows(version);
    List<Term> hidden =
        Stream.of(Scan.TRACE_FILE, Scan.TRACE_NUMBER, Scan.TEXT_DIGESTS, Scan.ROW_POSITION)
            .limit(ordered ? 4 : 3)
            .map(stored::column)
            .toList();
    Term mark = new Term.Call("stored_hash", hidden, SqlType.BIGINT);
    return new Query(
        stored.all(),
        List.of(
            ViewRows.digestOf(stored.shown()),
            new Term.Literal(SqlType.INTEGER, isOld ? 1L : 0L),
            new Term.Literal(SqlType.INTEGER, isOld ? 0L : 1L),
            isOld ? new Term.Call("-", List.of(mark), SqlType.BIGINT) : mark));
  }

  private static Rel.AggregateValue sum(Term number) {
    return new Rel.AggregateValue(
        new Variable("sum", SqlType.NUMERIC), "sum", List.of(number), false, null, List.of());
  }

  /** Yields the old and the new rows of those groups, and how many groups have both. */
  public static Query totals(ScanSource groups) {
    Rel.Scan scan = ViewRows.scan(groups, List.of());
    Term oldRows = scan.variables().get(1);
    Term newRows = scan.variables().get(2);
    Term hasBoth =
        Logic.and(
            Stream.of(oldRows, newRows).map(n -> Logic.compare(n, ">", Terms.bigint(0))).toList());
    var mixed =
        new Rel.AggregateValue(
            new Variable("mixed", SqlType.BIGINT), "count", List.of(), false, hasBoth, List.of());
    List<Rel.AggregateValue> totals = List.of(sum(oldRows), sum(newRows), mixed);
    return new Query(
        new Rel.Aggregate(scan, List.of(), totals),
        totals.stream()
            .<Term>map(
                total ->
                    new Term.Special(Expr.Form.CAST, List.of(total.variable()), SqlType.BIGINT))
            .toList());
  }

  /** Yields the file and the position of the rows of one version that are in those groups. */
  public static Query placesIn(ScanSource version, ScanSource groups) {
    var stored = new ViewRows(version);
    return stored.placesOf(rowsIn(stored, groups));
  }

  /**
   * Yields those rows in their order, as new ones, with their trace and the digests of their texts.
   */
  public static Query copyOf(ScanSource version, ScanSource groups) {
    var stored = new ViewRows(version);
    var compared = new ViewRows(version);
    RowPlaces all = compared.places();
    return new Query(
        stored.places().among(new RowPlaces(rowsIn(compared, groups), all.file(), all.position())),
        Stream.concat(
                stored.shown().stream(),
                Stream.of(Scan.TRACE_FILE, Scan.TRACE_NUMBER, Scan.TEXT_DIGESTS)
                    .map(stored::column))
            .toList());
  }

  private static Rel rowsIn(ViewRows stored, ScanSource groups) {
    Rel.Scan differing = ViewRows.scan(groups, List.of());
    return new Rel.Join(
        JoinKind.SEMI,
        stored.all(),
        differing,
        Logic.compare(ViewRows.digestOf(stored.shown()), "=", differing.variables().getFirst()));
  }
}
