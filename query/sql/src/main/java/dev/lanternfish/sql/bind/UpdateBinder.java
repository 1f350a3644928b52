package dev.lanternfish.sql.bind;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.Change;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.FromItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** UPDATE and DELETE, as queries for the new contents of the files that they touch. */
final class UpdateBinder {

  private final StoredRows rows;
  private final Source others;
  private final Scope scope;
  private final Term where;

  private UpdateBinder(
      Change change, List<FromItem> from, Expression condition, Scope root, Privilege privilege) {
    Scope outer = CommonTable.define(change.with(), root.with(root.environment().madeRepeatable()));
    Target target = Target.of(change, outer.environment());
    target.check(privilege);
    this.rows = StoredRows.scan(target, change);
    this.others = StoredRows.repeatably(root.findings(), () -> new FromBinder(outer).bind(from));
    this.scope = outer.inner(rows.source().with(others, rows.all()), Clause.WHERE);
    this.where = StoredRows.repeatably(root.findings(), () -> scope.condition(condition, "WHERE"));
  }

  static BoundStatement update(Change.Update update, Scope root) {
    UpdateBinder binder =
        new UpdateBinder(update, update.from(), update.where(), root, Privilege.UPDATE);
    Map<ColumnDefinition, Term> assigned =
        binder.rows.target().assignments(update.assignments(), binder.scope);
    return binder.rewrite(files -> binder.updated(files, assigned));
  }

  static BoundStatement delete(Change.Delete delete, Scope root) {
    UpdateBinder binder =
        new UpdateBinder(delete, delete.using(), delete.where(), root, Privilege.DELETE);
    return binder.rewrite(binder::remaining);
  }

  private BoundStatement rewrite(Function<List<String>, Query> contents) {
    rows.checkReadable();
    Query changes = StoredRows.countByFile(new Rel.Filter(rows.all(), chosen()), rows.file());
    return new BoundStatement.Rewrite(rows.target().table(), changes, contents);
  }

  private Term chosen() {
    return others == Source.NONE ? where : Terms.exists(new Rel.Filter(others.rel(), where));
  }

  /** Never NULL. */
  private Term isChosen() {
    return others == Source.NONE ? Terms.holds(where) : chosen();
  }

  private Query remaining(List<String> files) {
    return new Query(new Rel.Filter(rows.inFiles(files), Terms.not(isChosen())), rows.values());
  }

  /** New values stand behind a CASE, so only the rows that change pay for their calls. */
  private Query updated(List<String> files, Map<ColumnDefinition, Term> assigned) {
    Variable changed = new Variable("changed", SqlType.BOOLEAN);
    Rel rel =
        others == Source.NONE
            ? new Rel.Compute(rows.inFiles(files), List.of(new Assignment(changed, isChosen())))
            : withOneMatch(files, changed);
    List<Term> values = new ArrayList<>(rows.values());
    List<ColumnDefinition> columns = rows.target().columns();
    assigned.forEach(
        (column, value) -> {
          int index = columns.indexOf(column);
          values.set(index, Terms.choose(List.of(changed, value), values.get(index)));
        });
    return new Query(rel, values);
  }

  /**
   * As in PostgreSQL, a row that matches several rows of FROM takes its values from one of them.
   */
  private Rel withOneMatch(List<String> files, Variable matched) {
    Variable number = new Variable("row", SqlType.BIGINT);
    Rel marked = new Rel.Compute(others.rel(), List.of(new Assignment(matched, Terms.TRUE)));
    Rel joined = new Rel.Join(JoinKind.LEFT, rows.numberedInFiles(files, number), marked, where);
    return Windows.firstOfEach(
        joined, new Windows.Arrangement(List.of(rows.file(), number), List.of()));
  }
}
