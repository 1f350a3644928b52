package dev.lanternfish.planner.refresh;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.sql.bind.RowPlaces;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One scan of a materialized view's stored rows, with all their hidden columns. */
public final class ViewRows {
  private static final List<Integer> HIDDEN =
      List.of(
          Scan.FIRST_FILE,
          Scan.FIRST_POSITION,
          Scan.TRACE_FILE,
          Scan.TRACE_NUMBER,
          Scan.TEXT_DIGESTS,
          Scan.FILE_PATH,
          Scan.ROW_POSITION);

  private final Rel.Scan scan;

  public ViewRows(ScanSource view) {
    scan = scan(view, HIDDEN);
  }

  /** Reads all of a table's columns, and then these. */
  static Rel.Scan scan(ScanSource table, List<Integer> hidden) {
    List<Integer> positions =
        Stream.concat(IntStream.range(0, table.columns().size()).boxed(), hidden.stream()).toList();
    return new Rel.Scan(
        table,
        new Scan(table, positions, null)
            .types().stream().map(type -> new Variable("stored", type)).toList(),
        positions);
  }

  /** Reads a table of two columns: a file and a position. */
  public static RowPlaces placesIn(ScanSource table) {
    Rel.Scan scan = scan(table, List.of());
    return new RowPlaces(scan, scan.variables().getFirst(), scan.variables().getLast());
  }

  public Rel all() {
    return scan;
  }

  /** The rows at some places, which all lie in these files. */
  public Rel at(RowPlaces places, Set<String> files) {
    return new Rel.Join(
        JoinKind.SEMI,
        places().inFiles(files).rows(),
        places.rows(),
        Logic.and(
            List.of(
                Logic.compare(column(Scan.ROW_POSITION), "=", places.position()),
                Logic.compare(column(Scan.FILE_PATH), "=", places.file()))));
  }

  /** The view's own columns. */
  List<Term> shown() {
    return List.copyOf(scan.variables().subList(0, scan.source().columns().size()));
  }

  /** Equal only for rows with the same values in these columns. */
  static Term digestOf(List<Term> columns) {
    return new Term.Call(
        "stored_digest",
        columns.stream()
            .map(
                each ->
                    each.type().kind() == Kind.ARRAY ? RowOrigins.digestOf(List.of(each)) : each)
            .toList(),
        SqlType.BYTEA);
  }

  List<Term> identity() {
    return List.of(column(Scan.FIRST_FILE), column(Scan.FIRST_POSITION));
  }

  /** Takes a position as {@link Scan#columns} has them. */
  Term column(int position) {
    return scan.variables().get(scan.positions().indexOf(position));
  }

  Term anyIsNull(List<Integer> columns) {
    return Logic.or(columns.stream().map(this::column).map(Logic::isNull).toList());
  }

  public RowPlaces places() {
    return new RowPlaces(scan, column(Scan.FILE_PATH), column(Scan.ROW_POSITION));
  }

  /** Yields the file and the position of some of these rows. */
  Query placesOf(Rel rows) {
    return new Query(rows, List.of(column(Scan.FILE_PATH), column(Scan.ROW_POSITION)));
  }

  /** Yields some of these rows whole: their columns, their identity and their trace. */
  public Query copyOf(Rel rows) {
    return new Query(
        rows, List.copyOf(scan.variables().subList(0, scan.positions().indexOf(Scan.FILE_PATH))));
  }
}
