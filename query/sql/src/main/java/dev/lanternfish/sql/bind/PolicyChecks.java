package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.RowPolicies;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fails a write with 42501 if one of its rows breaks a policy. The checks become part of a value
 * that is stored, so that they run for just the rows that are written.
 */
final class PolicyChecks {
  private final Target target;
  private final List<Term> newRow;
  private final List<List<Assignment>> computations = new ArrayList<>();

  /** Pairs of a violation and its message. */
  private record Check(Term violated, String message) {}

  private final List<Check> checks = new ArrayList<>();

  PolicyChecks(Target target, List<Term> newRow) {
    this.target = target;
    // Computed once, so that what is checked is what is stored.
    this.newRow = target.isUnderPolicies() ? computed(newRow) : newRow;
  }

  /**
   * The write's rows, with what the checks read. They come last, so that whatever guards them has
   * seen the policies' conditions.
   */
  Rel over(Rel rows) {
    Rel rel = rows;
    for (List<Assignment> assignments : computations) {
      rel = new Rel.Compute(rel, assignments);
    }
    return rel;
  }

  List<Term> newRow() {
    return newRow;
  }

  /**
   * Checks the new rows of an INSERT or UPDATE.
   *
   * @param applies picks that command's rows
   * @param read whether they must be visible too, since the statement reads them
   */
  void checkNew(Privilege command, Term applies, boolean read) {
    add(
        command,
        policy -> policy.check() == null ? policy.using() : policy.check(),
        applies,
        newRow,
        "new",
        "");
    if (read) {
      add(Privilege.SELECT, RowPolicies.Policy::using, applies, newRow, "new", "");
    }
  }

  /**
   * A MERGE fails on a visible row that it may not change, where UPDATE and DELETE pass it over.
   */
  void checkOld(Privilege command, Term applies, List<Term> oldRow) {
    add(
        command,
        RowPolicies.Policy::using,
        applies,
        computed(oldRow),
        "target",
        " (USING expression)");
  }

  /** The same value, for a row that passes. */
  Term guarding(Term value) {
    List<Term> branches = new ArrayList<>();
    for (Check check : checks) {
      branches.add(check.violated());
      branches.add(Terms.failure(SqlState.INSUFFICIENT_PRIVILEGE, check.message(), value.type()));
    }
    return Terms.choose(branches, value);
  }

  /** The new rows, for a write that stores nothing else. */
  Query guardedRows(Rel rows) {
    Rel rel = over(rows);
    if (checks.isEmpty()) {
      return new Query(rel, newRow);
    }
    if (newRow.isEmpty()) {
      throw SqlException.unsupported(
          "an INSERT under row-level security into a table without columns");
    }
    List<Term> row = new ArrayList<>(newRow);
    row.add(guarding(row.removeLast()));
    return new Query(rel, row);
  }

  private void add(
      Privilege command,
      Function<RowPolicies.Policy, RowPolicies.@Nullable Condition> part,
      Term applies,
      List<Term> row,
      String which,
      String detail) {
    if (!(target.policies(command).orElse(null) instanceof RowPolicies policies)) {
      return;
    }
    for (var each : Policies.requirements(policies, part, row, target.environment())) {
      String name = each.policy() == null ? "" : " \"" + each.policy() + "\"";
      checks.add(
          new Check(
              Terms.choose(List.of(applies, Terms.not(Terms.holds(each.condition()))), Terms.FALSE),
              "%s %s%s%s for table \"%s\""
                  .formatted(
                      which, RowPolicies.VIOLATION, name, detail, target.table().name().name())));
    }
  }

  private List<Term> computed(List<Term> row) {
    Output computed = target.named(Rel.ONE_ROW, row).computed();
    computations.add(((Rel.Compute) computed.rel()).assignments());
    return computed.values();
  }
}
