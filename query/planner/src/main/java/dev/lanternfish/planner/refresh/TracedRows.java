package dev.lanternfish.planner.refresh;

import com.google.common.collect.Sets;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.sql.bind.RowPlaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A view without groups. A row's trace is the identity of the source's row that it was made from.
 */
record TracedRows(Query query, TracedSource source, List<Integer> answerColumns)
    implements TracedView {
  @Override
  public Query all() {
    return over(source.scan());
  }

  private Query over(Rel rows) {
    return new Query(
        source.replaceIn(query.rel(), rows),
        Stream.concat(
                query.outputs().stream(), Stream.of(source.firstFile(), source.firstPosition()))
            .toList());
  }

  @Override
  public Delta delta(SourceChanges changes, ScanSource view, Scratch scratch) {
    List<Query> parts = new ArrayList<>();
    if (changes.hasMarks()) {
      scratch
          .store("deleted rows", source.marked(changes.marked()))
          .ifPresent(deleted -> parts.add(madeFrom(ViewRows.placesIn(deleted), view)));
    }
    if (changes.lostUnmarkedRows()) {
      parts.add(orphans(changes, view));
    }
    if (changes.retries()) {
      // A source row is computed again whole, so the rows beside a failed one go too.
      parts.add(madeFrom(failed(changes, view), view));
    }
    Optional<ScanSource> stale =
        parts.stream().reduce(TracedRows::union).flatMap(all -> scratch.store("stale rows", all));
    return new Delta(stale.map(ViewRows::placesIn), fresh(changes, view));
  }

  @Override
  public Preview preview(SourceChanges changes, ScanSource view) {
    return new Preview.Rows(fresh(changes, view));
  }

  private Query fresh(SourceChanges changes, ScanSource view) {
    return over(
        changes.retries() ? addedOrFailed(changes, view) : source.rows(changes.added()).rows());
  }

  /** The places of the view's rows that were made from these of the source. */
  private static Query madeFrom(RowPlaces sources, ScanSource view) {
    var stored = new ViewRows(view);
    Term same =
        Logic.and(
            List.of(
                Logic.compare(stored.column(Scan.TRACE_NUMBER), "=", sources.position()),
                Logic.compare(stored.column(Scan.TRACE_FILE), "=", sources.file())));
    return stored.placesOf(new Rel.Join(JoinKind.SEMI, stored.all(), sources.rows(), same));
  }

  /**
   * The places of the view's rows whose source row has left no mark. It compares them with all that
   * are left.
   */
  private Query orphans(SourceChanges changes, ScanSource view) {
    var stored = new ViewRows(view);
    return stored.placesOf(
        traces(stored)
            .inFiles(Sets.union(changes.gone(), changes.shrunk().firstFiles()))
            .without(source.rows(changes.shrunk())));
  }

  private static Query union(Query left, Query right) {
    List<Variable> place =
        List.of(new Variable("file", SqlType.TEXT), new Variable("position", SqlType.BIGINT));
    return new Query(
        new Rel.SetOperation(Rel.SetKind.UNION, List.of(left, right), place), List.copyOf(place));
  }

  private Rel addedOrFailed(SourceChanges changes, ScanSource view) {
    RowPlaces rows =
        source.rows(
            new TracedSource.Selection(
                new TreeSet<>(
                    Sets.union(changes.added().firstFiles(), changes.retried().firstFiles())),
                new TreeSet<>(Sets.union(changes.added().files(), changes.retried().files()))));
    RowPlaces failed = failed(changes, view);
    var hasFailed = new Variable("failed", SqlType.BOOLEAN);
    return new Rel.Filter(
        new Rel.Join(JoinKind.MARK, rows.rows(), failed.rows(), samePlace(rows, failed), hasFailed),
        Logic.or(List.of(hasFailed, RowPlaces.isOneOf(rows.file(), changes.added().firstFiles()))));
  }

  /** The source's rows that may have had a failed call. */
  private RowPlaces failed(SourceChanges changes, ScanSource view) {
    var stored = new ViewRows(view);
    RowPlaces traces = traces(stored).inFiles(changes.retried().firstFiles());
    return new RowPlaces(
        new Rel.Filter(traces.rows(), stored.anyIsNull(answerColumns)),
        traces.file(),
        traces.position());
  }

  private static RowPlaces traces(ViewRows stored) {
    return new RowPlaces(
        stored.all(), stored.column(Scan.TRACE_FILE), stored.column(Scan.TRACE_NUMBER));
  }

  private static Term samePlace(RowPlaces left, RowPlaces right) {
    return Logic.and(
        List.of(
            Logic.notDistinct(left.file(), right.file()),
            Logic.notDistinct(left.position(), right.position())));
  }
}
