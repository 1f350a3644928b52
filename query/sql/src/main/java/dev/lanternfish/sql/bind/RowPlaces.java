package dev.lanternfish.sql.bind;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Rows with a place: the name of a file, and a position in it. */
public record RowPlaces(Rel rows, Term file, Term position) {
  public static Term isOneOf(Term file, Collection<String> files) {
    List<Term> operands = Terms.concat(List.of(file), files.stream().map(Terms::text).toList());
    return files.isEmpty()
        ? Terms.FALSE
        : new Term.Special(Expr.Form.IN, operands, SqlType.BOOLEAN);
  }

  public RowPlaces inFiles(Collection<String> files) {
    return new RowPlaces(new Rel.Filter(rows, isOneOf(file, files)), file, position);
  }

  /** Yields (file text, rows bigint). */
  public Query countByFile() {
    return byFile(Grouping.countRows(new Variable("rows", SqlType.BIGINT)));
  }

  /** Yields (file text, positions bigint[]). */
  public Query positionsByFile() {
    Variable positions = new Variable("positions", SqlType.arrayOf(SqlType.BIGINT));
    return byFile(
        new Rel.AggregateValue(positions, "array_agg", List.of(position), false, null, List.of()));
  }

  /** Takes the rows of {@link #positionsByFile}. */
  public static Map<String, int[]> readPositions(List<List<@Nullable Object>> result) {
    Map<String, int[]> positions = new TreeMap<>();
    for (var row : result) {
      positions.put(
          (String) Objects.requireNonNull(row.get(0)),
          ((List<?>) Objects.requireNonNull(row.get(1)))
              .stream().mapToInt(each -> Math.toIntExact((Long) each)).toArray());
    }
    return positions;
  }

  private Query byFile(Rel.AggregateValue value) {
    Assignment key = Assignment.of("file", file);
    return new Query(
        new Rel.Aggregate(rows, List.of(key), List.of(value)),
        List.of(key.variable(), value.variable()));
  }

  /**
   * The rows whose places are not among the others'. Those are packed 64 to a word. That is few
   * enough to send to every worker, so the rows that stay are not shuffled, and keep the order that
   * lets scans skip files.
   */
  public Rel without(RowPlaces others) {
    return join(JoinKind.ANTI, others);
  }

  /** The other rows, likewise. */
  public Rel among(RowPlaces others) {
    return join(JoinKind.SEMI, others);
  }

  private Rel join(JoinKind kind, RowPlaces others) {
    Assignment otherFile = Assignment.of("file", others.file);
    Assignment word = Assignment.of("word", others.word());
    Variable bits = new Variable("bits", SqlType.BIGINT);
    Rel words =
        new Rel.Aggregate(
            others.rows,
            List.of(otherFile, word),
            List.of(
                new Rel.AggregateValue(
                    bits, "bit_or", List.of(others.bit()), false, null, List.of())));
    Term isAmongThem =
        Terms.and(
            List.of(
                Terms.compare("=", file, otherFile.variable()),
                Terms.compare("=", word(), word.variable()),
                Terms.compare("<>", compute(bits, "&", bit()), Terms.bigint(0))));
    return new Rel.Join(kind, rows, words, isAmongThem);
  }

  private Term word() {
    return compute(position, "/", Terms.bigint(Long.SIZE));
  }

  private Term bit() {
    Term index = compute(position, "%", Terms.bigint(Long.SIZE));
    return compute(
        Terms.bigint(1), "<<", new Term.Special(Expr.Form.CAST, List.of(index), SqlType.INTEGER));
  }

  private static Term compute(Term left, String operator, Term right) {
    return new Term.Call(operator, List.of(left, right), SqlType.BIGINT);
  }
}
