package dev.lanternfish.sql.bind;

import com.google.common.collect.Streams;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.CastContext;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BoundStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows that a change has stored. Each has the file and position of the row that it removes,
 * which are NULL for an insert, whether it is a deletion, and otherwise the whole new row.
 *
 * @param mayRepeat whether two may remove the same row, which is an error
 */
record ChangedRows(Target target, Output stored, boolean mayRepeat)
    implements BoundStatement.StoredChanges {
  private static final int FIRST_VALUE = BoundStatement.Rewrite.FIRST_VALUE;

  /** So many new rows can be sent to every worker, to be put in the places of the old ones. */
  private static final long MAX_REPLACED_IN_PLACE = 100_000;

  /**
   * @param newRow empty if every row is a deletion
   */
  static BoundStatement rewrite(
      Target target,
      Rel rows,
      List<Term> place,
      Term deleted,
      List<Term> newRow,
      boolean mayRepeat) {
    List<Term> outputs = Terms.concat(Terms.concat(place, List.of(deleted)), newRow);
    List<String> names =
        Terms.concat(
            List.of("file", "position", "deleted"),
            target.columns().stream().map(column -> "new_" + column.name()).toList());
    List<Column> columns =
        IntStream.range(0, outputs.size())
            .mapToObj(
                i ->
                    new Column(
                        names.get(i),
                        i < FIRST_VALUE
                            ? outputs.get(i).type()
                            : target.columns().get(i - FIRST_VALUE).type()))
            .toList();
    return new BoundStatement.Rewrite(
        target.table(),
        new Query(rows, outputs),
        columns,
        source -> new ChangedRows(target, TableBinder.scan(source), mayRepeat));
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
    return stored.values().subList(FIRST_VALUE, stored.fields().size());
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
  public List<Query> contents(List<String> files, long changed, long inserted) {
    if (newRow().isEmpty()) {
      return List.of(untouched(files));
    }
    if (changed > MAX_REPLACED_IN_PLACE) {
      return List.of(untouched(files), newRows(Terms.not(deleted())));
    }
    List<Query> parts = new ArrayList<>();
    if (changed > 0) {
      parts.add(replacedInPlace(files));
    }
    if (inserted > 0) {
      parts.add(newRows(Terms.isNull(file())));
    }
    return parts;
  }

  private Query newRows(Term condition) {
    return new Query(new Rel.Filter(stored.rel(), condition), newRow());
  }

  private Query replacedInPlace(List<String> files) {
    StoredRows old = StoredRows.scan(target, null);
    Term samePlace =
        Terms.and(
            List.of(
                Terms.compare("=", old.file(), file()),
                Terms.compare("=", old.position(), position())));
    Rel joined =
        new Rel.Join(
            JoinKind.LEFT,
            old.inFiles(files),
            new Rel.Filter(stored.rel(), Terms.not(Terms.isNull(file()))),
            samePlace);
    Term untouched = Terms.isNull(deleted());
    return new Query(
        new Rel.Filter(joined, Terms.not(Terms.coalesce(List.of(deleted(), Terms.FALSE)))),
        Streams.zip(
                old.values().stream(),
                newRow().stream(),
                (before, after) -> Terms.choose(List.of(untouched, before), after))
            .toList());
  }

  /**
   * The removed positions are packed 64 to a word. That is few enough to send to every worker, so
   * the rows that stay are not shuffled, and keep the order that lets scans skip files.
   */
  private Query untouched(List<String> files) {
    StoredRows old = StoredRows.scan(target, null);
    Assignment file = Assignment.of("file", file());
    Assignment word = Assignment.of("word", word(position()));
    Variable bits = new Variable("bits", SqlType.BIGINT);
    Rel removed =
        new Rel.Aggregate(
            stored.rel(),
            List.of(file, word),
            List.of(
                new Rel.AggregateValue(
                    bits, "bit_or", List.of(bit(position())), false, null, List.of())));
    Term isRemoved =
        Terms.and(
            List.of(
                Terms.compare("=", old.file(), file.variable()),
                Terms.compare("=", word(old.position()), word.variable()),
                Terms.compare(
                    "<>", typing().call("&", bits, bit(old.position())), Terms.bigint(0))));
    return new Query(
        new Rel.Join(JoinKind.ANTI, old.inFiles(files), removed, isRemoved), old.values());
  }

  private Term word(Term position) {
    return typing().call("/", position, Terms.bigint(Long.SIZE));
  }

  private Term bit(Term position) {
    Term index = typing().call("%", position, Terms.bigint(Long.SIZE));
    return typing()
        .call("<<", Terms.bigint(1), typing().cast(index, SqlType.INTEGER, CastContext.EXPLICIT));
  }

  private Typing typing() {
    return target.environment().typing();
  }
}
