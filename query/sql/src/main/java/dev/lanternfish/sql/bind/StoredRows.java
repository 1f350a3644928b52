package dev.lanternfish.sql.bind;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.RowPolicies;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.FromItem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One scan of the table that a statement changes, with the place of each row.
 *
 * @param values the table's columns, in order
 */
record StoredRows(
    Target target, Source source, List<Term> values, Variable file, Variable position) {
  static StoredRows scan(Target target, FromItem.@Nullable Alias alias) {
    Output columns = TableBinder.scan(target.table().source());
    Rel.Scan scan = (Rel.Scan) columns.rel();
    Variable file = new Variable("file", SqlType.TEXT);
    Variable position = new Variable("position", SqlType.BIGINT);
    Rel placed =
        withHidden(scan, List.of(file, position), List.of(Scan.FILE_PATH, Scan.ROW_POSITION));
    Source source =
        Source.of(columns.over(placed).first(target.table().named()), target.table().name(), alias);
    return new StoredRows(target, source, columns.values(), file, position);
  }

  static Rel withIdentity(Rel.Scan scan, Variable file, Variable position) {
    return withHidden(scan, List.of(file, position), List.of(Scan.FIRST_FILE, Scan.FIRST_POSITION));
  }

  private static Rel withHidden(Rel.Scan scan, List<Variable> variables, List<Integer> columns) {
    return new Rel.Scan(
        scan.source(),
        Terms.concat(scan.variables(), variables),
        Terms.concat(scan.positions(), columns));
  }

  Rel all() {
    return source.rel();
  }

  /** Those that all these commands may reach. Only the scan that decides a change is so limited. */
  Rel allowed(List<Privilege> commands) {
    List<RowPolicies> policies =
        commands.stream().flatMap(command -> target.policies(command).stream()).toList();
    return policies.isEmpty()
        ? all()
        : Policies.restrict(
            target.table().name(), (Rel.Scan) all(), policies, target.environment());
  }

  /** Whether the statement has read any of their columns so far. */
  boolean areRead() {
    return values.stream().anyMatch(target.environment().findings().columnsRead()::contains);
  }

  /** The rows of some files, with their identity as the outputs. */
  Query inFiles(List<String> files) {
    Variable firstFile = new Variable("first_file", SqlType.TEXT);
    Variable firstPosition = new Variable("first_position", SqlType.BIGINT);
    Rel rows = withIdentity((Rel.Scan) all(), firstFile, firstPosition);
    return new Query(
        new Rel.Filter(rows, RowPlaces.isOneOf(file, files)), List.of(firstFile, firstPosition));
  }

  /** Changing rows by what they hold would reveal it, so that takes the right to read them. */
  void checkReadable() {
    target.environment().findings().checkRead(values, () -> target.check(Privilege.SELECT));
  }
}
