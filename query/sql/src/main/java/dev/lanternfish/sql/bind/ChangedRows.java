package dev.lanternfish.sql.bind;

import com.google.common.collect.Streams;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.syntax.Change;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that a change has stored. Each has the file and position of the row that it removes,
 * which are NULL for an insert, whether it is a deletion, and otherwise the whole new row. Then
 * comes what RETURNING gives.
 *
 * @param width of the new row, or 0 if every row is a deletion
 * @param mayRepeat whether two may remove the same row, which is an error
 */
record ChangedRows(Target target, Output stored, int width, boolean mayRepeat)
    implements BoundStatement.StoredChanges {
  private static final int FIRST_VALUE = BoundStatement.Rewrite.FIRST_VALUE;

  /** So many new rows can be sent to every worker, to be put in the places of the old ones. */
  private static final long MAX_REPLACED_IN_PLACE = 100_000;

  static BoundStatement rewrite(
      Change change,
      Target target,
      Returning rows,
      List<Term> place,
      Term deleted,
      List<List<Term>> inserted) {
    List<Term> newRow = change instanceof Change.Delete ? List.of() : rows.row();
    List<Term> outputs = new ArrayList<>(Terms.concat(place, List.of(deleted)));
    List<Column> columns =
        new ArrayList<>(
            List.of(
                new Column("file", SqlType.TEXT),
                new Column("position", SqlType.BIGINT),
                new Column("deleted", SqlType.BOOLEAN)));
    outputs.addAll(newRow);
    target.columns().stream()
        .limit(newRow.size())
        .forEach(column -> columns.add(new Column("new_" + column.name(), column.type())));
    for (Field field : rows.fields()) {
      outputs.add(field.value());
      columns.add(new Column("returned_" + columns.size(), field.value().type()));
    }
    return new BoundStatement.Rewrite(
        target.table(),
        new Query(rows.rel(), outputs),
        columns,
        rows.fields().stream()
            .map(field -> new Column(field.name(), field.value().type()))
            .toList(),
        inserted,
        change instanceof Change.Merge merge && !merge.notMatchedBySource().isEmpty(),
        source ->
            new ChangedRows(
                target, TableBinder.scan(source), newRow.size(), change instanceof Change.Merge));
  }

  private Term file() {
    return stored.values().get(0);
  }

  private Term position() {
    return stored.values().get(1);
  }

  private Term deleted() {
    return stored.values().get(2);
  }

  private List<Term> newRow() {
    return stored.values().subList(FIRST_VALUE, FIRST_VALUE + width);
  }

  @Override
  public Query returned() {
    return new Query(
        stored.rel(), stored.values().subList(FIRST_VALUE + width, stored.fields().size()));
  }

  @Override
  public Query countByFile() {
    Assignment file = Assignment.of("file", file());
    Variable rows = new Variable("rows", SqlType.BIGINT);
    List<Rel.AggregateValue> calls = new ArrayList<>(List.of(Grouping.countRows(rows)));
    Term count = rows;
    if (mayRepeat) {
      Variable places = new Variable("places", SqlType.BIGINT);
      calls.add(
          new Rel.AggregateValue(places, "count", List.of(position()), true, null, List.of()));
      Term twice =
          Terms.and(
              List.of(Terms.not(Terms.isNull(file.variable())), Terms.compare("<", places, rows)));
      count =
          Terms.choose(
              List.of(
                  twice,
                  Terms.failure(
                      SqlState.CARDINALITY_VIOLATION,
                      "MERGE command cannot affect row a second time",
                      SqlType.BIGINT)),
              rows);
    }
    return new Query(
        new Rel.Aggregate(stored.rel(), List.of(file), calls), List.of(file.variable(), count));
  }

  @Override
  public Query positionsIn(List<String> files) {
    return places().inFiles(files).positionsByFile();
  }

  private RowPlaces places() {
    return new RowPlaces(stored.rel(), file(), position());
  }

  @Override
  public List<Query> contents(
      List<String> rewritten, List<String> marked, long changed, long inserted) {
    boolean inPlace = !newRow().isEmpty() && changed <= MAX_REPLACED_IN_PLACE;
    List<Query> parts = new ArrayList<>();
    if (!rewritten.isEmpty()) {
      parts.add(inPlace ? replacedInPlace(rewritten) : untouched(rewritten));
    }
    if (newRow().isEmpty()) {
      return parts;
    }
    Term kept = Terms.not(deleted());
    if (!inPlace || rewritten.isEmpty()) {
      parts.add(newRows(kept));
    } else if (inserted > 0 || !marked.isEmpty()) {
      Term placed = Terms.coalesce(List.of(RowPlaces.isOneOf(file(), rewritten), Terms.FALSE));
      parts.add(newRows(Terms.and(List.of(kept, Terms.not(placed)))));
    }
    return parts;
  }

  private Query newRows(Term condition) {
    return new Query(new Rel.Filter(stored.rel(), condition), newRow());
  }

  private Query replacedInPlace(List<String> files) {
    StoredRows old = StoredRows.scan(target, null);
    Query identified = old.inFiles(files);
    Term samePlace =
        Terms.and(
            List.of(
                Terms.compare("=", old.file(), file()),
                Terms.compare("=", old.position(), position())));
    Rel joined =
        new Rel.Join(
            JoinKind.LEFT,
            identified.rel(),
            new Rel.Filter(stored.rel(), Terms.not(Terms.isNull(file()))),
            samePlace);
    Term untouched = Terms.isNull(deleted());
    // A changed row is a new one, as it is when its old version is only marked.
    List<Term> noIdentity = List.of(Terms.nullOf(SqlType.TEXT), Terms.nullOf(SqlType.BIGINT));
    return new Query(
        new Rel.Filter(joined, Terms.not(Terms.coalesce(List.of(deleted(), Terms.FALSE)))),
        Streams.zip(
                Terms.concat(old.values(), identified.outputs()).stream(),
                Terms.concat(newRow(), noIdentity).stream(),
                (before, after) -> Terms.choose(List.of(untouched, before), after))
            .toList());
  }

  private Query untouched(List<String> files) {
    StoredRows old = StoredRows.scan(target, null);
    Query identified = old.inFiles(files);
    return new Query(
        new RowPlaces(identified.rel(), old.file(), old.position()).without(places()),
        Terms.concat(old.values(), identified.outputs()));
  }
}
