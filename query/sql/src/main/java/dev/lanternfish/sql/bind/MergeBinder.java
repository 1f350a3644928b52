package dev.lanternfish.sql.bind;

import com.google.common.collect.Streams;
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
import dev.lanternfish.sql.syntax.Change.MergeClause;
import dev.lanternfish.sql.syntax.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * MERGE: the source is joined to the target, and each pair, or row without a match, picks a clause.
 */
final class MergeBinder {
  private static final Term NO_ACTION = Terms.integer(0);

  private final Target target;
  private final StoredRows rows;
  private final Source source;
  private final Scope both;
  private final Scope outer;

  /** The number, from 1, of the clause that a row takes, or 0. */
  private final Variable action = new Variable("action", SqlType.INTEGER);

  private int actions;

  /** For each column, pairs of a condition on the action and the new value. */
  private final List<List<Term>> branches;

  private final List<List<Term>> inserted = new ArrayList<>();
  private final List<ColumnDefinition> updated = new ArrayList<>();
  private final List<Term> writtenValues = new ArrayList<>();
  private final List<Term> inserts = new ArrayList<>();
  private final List<Term> updates = new ArrayList<>();
  private final List<Term> deletes = new ArrayList<>();
  private final List<UnaryOperator<Rel>> subqueries = new ArrayList<>();

  private MergeBinder(Change.Merge merge, Scope outer) {
    target = Target.of(merge, outer.environment());
    rows = StoredRows.scan(target, merge.target().alias());
    Source written = new FromBinder(outer).bind(List.of(merge.source()));
    source = merge.notMatchedBySource().isEmpty() ? written : written.asOptional();
    both = outer.inner(rows.source().with(source, rows.all()), Clause.JOIN);
    this.outer = outer;
    branches = target.columns().stream().<List<Term>>map(_ -> new ArrayList<>()).toList();
  }

  static BoundStatement bind(Change.Merge merge, Scope root) {
    return new MergeBinder(merge, CommonTable.define(merge.with(), root)).bind(merge);
  }

  private BoundStatement bind(Change.Merge merge) {
    Term on = both.condition(merge.on(), "JOIN/ON");
    Term ifMatched = chooseAction(merge.matched(), both);
    Term ifNot = chooseAction(merge.notMatched(), outer.inner(source, Clause.JOIN));
    Term ifNoSource =
        chooseAction(merge.notMatchedBySource(), outer.inner(rows.source(), Clause.JOIN));
    rows.checkReadable();
    if (target.isUnderPolicies() && !rows.areRead()) {
      // A match, and the error that it may raise, would tell of a hidden row.
      target.check(Privilege.SELECT);
    }
    Rel visible = rows.allowed(List.of(Privilege.SELECT));

    List<Term> place = List.of(rows.file(), rows.position());
    List<Term> oldRow = rows.values();
    Rel pairs;
    Term chosen;
    if (!ifNoSource.equals(NO_ACTION)) {
      Assignment present = Assignment.of("present", Terms.TRUE);
      pairs =
          new Rel.Join(
              ifNot.equals(NO_ACTION) ? JoinKind.RIGHT : JoinKind.FULL,
              new Rel.Compute(source.rel(), List.of(present)),
              visible,
              on);
      chosen =
          Terms.choose(
              List.of(
                  Terms.isNull(present.variable()), ifNoSource, Terms.isNull(rows.file()), ifNot),
              ifMatched);
    } else if (ifMatched.equals(NO_ACTION)) {
      pairs = new Rel.Filter(source.rel(), Terms.not(Terms.exists(new Rel.Filter(visible, on))));
      chosen = ifNot;
      place = nulls(place);
      oldRow = nulls(oldRow);
    } else if (ifNot.equals(NO_ACTION)) {
      pairs = new Rel.Join(JoinKind.INNER, source.rel(), visible, on);
      chosen = ifMatched;
    } else {
      pairs = new Rel.Join(JoinKind.LEFT, source.rel(), visible, on);
      chosen = Terms.choose(List.of(Terms.isNull(rows.file()), ifNot), ifMatched);
    }
    Rel acting =
        new Rel.Filter(
            new Rel.Compute(pairs, List.of(new Assignment(action, chosen))),
            Terms.compare("<>", action, NO_ACTION));
    List<Term> newRow = Streams.zip(branches.stream(), oldRow.stream(), Terms::choose).toList();
    Term deleted = Terms.or(deletes);
    Term actionName =
        Terms.choose(
            List.of(
                deleted,
                Terms.text("DELETE"),
                Terms.isNull(place.getFirst()),
                Terms.text("INSERT")),
            Terms.text("UPDATE"));
    Scope withAction =
        outer.inner(
            new Source(Rel.ONE_ROW, List.of(new Field(Returning.ACTION, actionName)), List.of()),
            Clause.FROM);
    UnaryOperator<Source> withSource = own -> source.with(own, own.rel());
    var checks = new PolicyChecks(target, newRow);
    if (target.isUnderPolicies()) {
      addChecks(checks, oldRow, Returning.readsRow(merge, target, withAction, withSource));
    }
    // Of several clauses, any may be needed only after another has written.
    Query written = new Query(acting, actions == 1 ? writtenValues : List.of());
    VolatileReads reads = outer.findings().volatileReads();
    acting =
        withSubqueries(
            inserted.isEmpty() && deletes.isEmpty()
                ? reads.guardUpdates(acting, written, target, updated)
                : reads.guardRows(acting, written, target));
    Returning returning =
        Returning.bind(merge, target, checks.over(acting), checks.newRow(), withAction, withSource);
    return ChangedRows.rewrite(merge, target, returning, place, checks.guarding(deleted), inserted);
  }

  private void addChecks(PolicyChecks checks, List<Term> oldRow, boolean returnsRow) {
    if (!updates.isEmpty()) {
      checks.checkOld(Privilege.UPDATE, Terms.or(updates), oldRow);
      checks.checkNew(Privilege.UPDATE, Terms.or(updates), true);
    }
    if (!deletes.isEmpty()) {
      checks.checkOld(Privilege.DELETE, Terms.or(deletes), oldRow);
    }
    if (!inserts.isEmpty()) {
      checks.checkNew(Privilege.INSERT, Terms.or(inserts), returnsRow);
    }
  }

  private Rel withSubqueries(Rel acting) {
    Rel joined = acting;
    for (UnaryOperator<Rel> join : subqueries) {
      joined = join.apply(joined);
    }
    return joined;
  }

  private static List<Term> nulls(List<Term> terms) {
    return Terms.types(terms).stream().map(Terms::nullOf).toList();
  }

  /** The action of the first clause whose condition holds. */
  private Term chooseAction(List<MergeClause> clauses, Scope scope) {
    List<Term> choices = new ArrayList<>();
    for (MergeClause clause : clauses) {
      Term number =
          clause.action() instanceof Change.DoNothing ? NO_ACTION : Terms.integer(++actions);
      choices.addAll(List.of(Terms.holds(scope.condition(clause.condition(), "WHEN")), number));
      bindAction(clause.action(), Terms.compare("=", action, number), scope);
    }
    return clauses.stream().allMatch(clause -> clause.action() instanceof Change.DoNothing)
        ? NO_ACTION
        : Terms.choose(choices, NO_ACTION);
  }

  private void bindAction(Change.MergeAction written, Term applies, Scope scope) {
    switch (written) {
      case Change.UpdateRow update -> {
        target.check(Privilege.UPDATE);
        Target.Assignments assigned = target.assignments(update.assignments(), scope);
        assigned
            .values()
            .forEach(
                (column, value) ->
                    branches.get(target.columns().indexOf(column)).addAll(List.of(applies, value)));
        updates.add(applies);
        updated.addAll(assigned.values().keySet());
        writtenValues.addAll(assigned.values().values());
        subqueries.add(input -> assigned.over(input, applies));
      }
      case Change.InsertRow(List<String> names, List<Expression> values) -> {
        List<ColumnDefinition> columns = target.inserted(names, values.size());
        target.checkWritten(Privilege.INSERT, columns);
        Scope inValues = scope.in(Clause.VALUES);
        List<Term> row =
            target.row(
                columns,
                Streams.zip(
                        columns.stream(),
                        values.stream(),
                        (column, value) -> target.value(column, value, inValues))
                    .toList());
        inserts.add(applies);
        inserted.add(row);
        writtenValues.addAll(row);
        Streams.forEachPair(
            branches.stream(),
            row.stream(),
            (branch, value) -> branch.addAll(List.of(applies, value)));
      }
      case Change.DeleteRow _ -> {
        target.check(Privilege.DELETE);
        deletes.add(applies);
      }
      case Change.DoNothing _ -> {}
    }
  }
}
