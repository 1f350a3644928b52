package dev.lanternfish.sql.bind;

import com.google.common.collect.Streams;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Change;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The rows of a change, with what RETURNING says about each.
 *
 * @param row the table's columns: the new values, or a deleted row's old ones
 */
record Returning(Rel rel, List<Term> row, List<Field> fields) {
  /** The column through which {@code merge_action()} is read. */
  static final String ACTION = "merge_action()";

  /**
   * @param visible puts the table's row among the other tables that RETURNING may read
   */
  static Returning bind(
      Change change,
      Target target,
      Rel rel,
      List<Term> row,
      Scope outer,
      UnaryOperator<Source> visible) {
    if (change.returning().isEmpty()) {
      return new Returning(rel, row, List.of());
    }
    // Computed once, so that what is returned is what is stored.
    Output stored = target.named(rel, row).computed();
    Scope scope =
        outer.inner(
            visible.apply(Source.of(stored, target.table().name(), change.target().alias())),
            Clause.RETURNING);
    VolatileReads reads = scope.findings().volatileReads();
    VolatileReads.Mark before = reads.mark();
    SelectList list = SelectList.of(change.returning(), scope);
    list.bindRest();
    reads.refuseInReturning(before, target);
    scope
        .findings()
        .checkRead(
            stored.values(), () -> scope.environment().catalog().checkReturning(target.table()));
    return new Returning(
        stored.rel(),
        stored.values(),
        Streams.zip(
                list.names().stream(),
                list.values().stream().map(scope.typing()::typed),
                Field::new)
            .toList());
  }

  /** Whether RETURNING reads the table's row, which the policies for SELECT must then allow. */
  static boolean readsRow(
      Change change, Target target, Scope outer, UnaryOperator<Source> visible) {
    if (change.returning().isEmpty()) {
      return false;
    }
    List<Term> row = target.columns().stream().map(column -> Terms.nullOf(column.type())).toList();
    return bind(change, target, Rel.ONE_ROW, row, outer, visible).row().stream()
        .anyMatch(outer.findings().columnsRead()::contains);
  }
}
