package dev.lanternfish.sql.bind;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.Change;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.FromItem;
import java.util.List;
import java.util.function.Supplier;

/** UPDATE and DELETE. */
final class UpdateBinder {
  private final Change change;
  private final Scope outer;
  private final StoredRows rows;
  private final Source others;
  private final Scope scope;
  private final Term where;
  private final Privilege command;

  /** Whether the policies for SELECT apply too. Known once WHERE and SET are bound. */
  private final Supplier<Boolean> readsUnderPolicies =
      Suppliers.memoize(this::findReadsUnderPolicies);

  private UpdateBinder(
      Change change, List<FromItem> from, Expression condition, Scope root, Privilege privilege) {
    this.change = change;
    this.command = privilege;
    this.outer = CommonTable.define(change.with(), root);
    Target target = Target.of(change, outer.environment());
    target.check(privilege);
    this.rows = StoredRows.scan(target, change.target().alias());
    this.others = new FromBinder(outer).bind(from);
    this.scope = outer.inner(rows.source().with(others, rows.all()), Clause.WHERE);
    this.where = scope.condition(condition, "WHERE");
  }

  static BoundStatement update(Change.Update update, Scope root) {
    UpdateBinder binder =
        new UpdateBinder(update, update.from(), update.where(), root, Privilege.UPDATE);
    Target target = binder.rows.target();
    Target.Assignments assigned = target.assignments(update.assignments(), binder.scope);
    List<Term> newRow =
        Streams.zip(
                target.columns().stream(),
                binder.rows.values().stream(),
                assigned.values()::getOrDefault)
            .toList();
    Rel matched = binder.withOneMatch();
    var checks = new PolicyChecks(target, newRow);
    checks.checkNew(Privilege.UPDATE, Terms.TRUE, binder.readsUnderPolicies.get());
    Query written = new Query(assigned.over(matched, Terms.TRUE), newRow);
    Rel changed =
        root.findings()
            .volatileReads()
            .guardUpdates(matched, written, target, assigned.values().keySet());
    return binder.rewrite(
        checks.over(assigned.over(changed, Terms.TRUE)),
        checks.guarding(Terms.FALSE),
        checks.newRow());
  }

  static BoundStatement delete(Change.Delete delete, Scope root) {
    UpdateBinder binder =
        new UpdateBinder(delete, delete.using(), delete.where(), root, Privilege.DELETE);
    if (!delete.returning().isEmpty()) {
      return binder.deleteAll(binder.withOneMatch());
    }
    Term chosen =
        binder.others == Source.NONE
            ? binder.where
            : Terms.exists(new Rel.Filter(binder.others.rel(), binder.where));
    return binder.deleteAll(new Rel.Filter(binder.allowedRows(), chosen));
  }

  private BoundStatement deleteAll(Rel chosen) {
    VolatileReads reads = outer.findings().volatileReads();
    Rel guarded = reads.guardRows(chosen, new Query(chosen, List.of()), rows.target());
    return rewrite(guarded, Terms.TRUE, rows.values());
  }

  private BoundStatement rewrite(Rel changed, Term deleted, List<Term> row) {
    rows.checkReadable();
    Returning returning =
        Returning.bind(change, rows.target(), changed, row, outer, this::withOthers);
    return ChangedRows.rewrite(change, rows.target(), returning, place(), deleted, List.of());
  }

  private Source withOthers(Source own) {
    return own.with(others, own.rel());
  }

  private boolean findReadsUnderPolicies() {
    Target target = rows.target();
    return target.isUnderPolicies()
        && (rows.areRead() || Returning.readsRow(change, target, outer, this::withOthers));
  }

  private Rel allowedRows() {
    return rows.allowed(
        readsUnderPolicies.get() ? List.of(command, Privilege.SELECT) : List.of(command));
  }

  private List<Term> place() {
    return List.of(rows.file(), rows.position());
  }

  /**
   * As in PostgreSQL, a row that matches several rows of FROM takes its values from one of them.
   */
  private Rel withOneMatch() {
    if (others == Source.NONE) {
      return new Rel.Filter(allowedRows(), where);
    }
    Rel pairs =
        new Rel.Filter(
            new Rel.Join(JoinKind.INNER, allowedRows(), others.rel(), Terms.TRUE), where);
    return Windows.firstOfEach(pairs, new Windows.Arrangement(place(), List.of()));
  }
}
