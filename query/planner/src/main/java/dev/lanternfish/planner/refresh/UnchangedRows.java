package dev.lanternfish.planner.refresh;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.sql.bind.RowPlaces;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The queries that pair the rows which a refresh adds with equal ones that it removes. */
public final class UnchangedRows {
  /** Rows with the digest of their columns, and their number among those that have it. */
  private record Numbered(Rel rows, Term digest, Term number) {
    static Numbered of(ViewRows stored, Rel rows, List<Integer> compared) {
      List<Term> values = compared.stream().map(stored::column).toList();
      Assignment digest = Assignment.of("digest", ViewRows.digestOf(values));
      var number = new Variable("number", SqlType.BIGINT);
      Rel numbered =
          new Rel.Window(
              new Rel.Compute(rows, List.of(digest)),
              List.of(digest.variable()),
              stored.identity().stream().map(Ordering::ascending).toList(),
              List.of(
                  new Rel.WindowValue(number, "row_number", List.of(), null, Rel.Frame.DEFAULT)));
      return new Numbered(numbered, digest.variable(), number);
    }
  }

  private UnchangedRows() {}

  /**
   * Yields the identity of a new row, and then that of the old row which it continues. No row is in
   * two pairs.
   *
   * @param removed picks the rows that go from those of {@code before}
   * @param fresh a version of the view that has only the new rows
   * @param compared the positions of the columns that both kinds of rows have
   */
  public static Query pairs(
      ScanSource before,
      Function<ViewRows, Rel> removed,
      ScanSource fresh,
      List<Integer> compared) {
    var stored = new ViewRows(before);
    var added = new ViewRows(fresh);
    Numbered old = Numbered.of(stored, removed.apply(stored), compared);
    Numbered made = Numbered.of(added, added.all(), compared);
    Rel pairs =
        new Rel.Join(
            JoinKind.INNER,
            made.rows,
            old.rows,
            equal(List.of(made.digest, made.number), List.of(old.digest, old.number)));
    return new Query(
        pairs, Stream.concat(added.identity().stream(), stored.identity().stream()).toList());
  }

  /**
   * Yields the rows of some new files in their order, with their pairs' identities and their own
   * traces.
   */
  public static Query withOldIdentities(ScanSource fresh, List<String> files, ScanSource pairs) {
    var added = new ViewRows(fresh);
    RowPlaces places = added.places().inFiles(files);
    var file = new Variable("file", SqlType.TEXT);
    RowOrigins.Traced listed =
        RowOrigins.numbered(
            new Rel.Rows(
                List.of(file),
                files.stream()
                    .map(each -> List.<Term>of(new Term.Literal(SqlType.TEXT, each)))
                    .toList()));
    Rel.Scan paired = ViewRows.scan(pairs, List.of());
    Rel rows =
        new Rel.Join(
            JoinKind.LEFT,
            new Rel.Join(
                JoinKind.INNER,
                places.rows(),
                listed.rel(),
                Logic.compare(places.file(), "=", file)),
            paired,
            equal(added.identity(), paired.variables().subList(0, 2)));
    return new Query(
        new Rel.Sort(
            rows, List.of(listed.order().getFirst(), Ordering.ascending(places.position()))),
        ImmutableList.<Term>builder()
            .addAll(added.shown())
            .addAll(paired.variables().subList(2, 4))
            .add(
                added.column(Scan.TRACE_FILE),
                added.column(Scan.TRACE_NUMBER),
                added.column(Scan.TEXT_DIGESTS))
            .build());
  }

  private static Term equal(List<? extends Term> left, List<? extends Term> right) {
    return Logic.and(
        Streams.zip(left.stream(), right.stream(), (a, b) -> Logic.compare(a, "=", b)).toList());
  }
}
