package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.Change;
import java.util.List;
import java.util.function.Supplier;

/**
 * One scan of the table that a statement rewrites, with the file that each row lies in.
 *
 * @param values the table's columns, in order
 */
record StoredRows(Target target, Source source, List<Term> values, Variable file) {
  static StoredRows scan(Target target, Change change) {
    Output columns = TableBinder.scan(target.table().source());
    Rel.Scan scan = (Rel.Scan) columns.rel();
    Variable file = new Variable("file", SqlType.TEXT);
    Rel withFile =
        new Rel.Scan(
            scan.source(),
            Terms.concat(scan.variables(), List.of(file)),
            Terms.concat(scan.positions(), List.of(Scan.FILE_PATH)));
    Source source =
        Source.of(columns.over(withFile), target.table().name(), change.target().alias());
    return new StoredRows(target, source, columns.values(), file);
  }

  Rel all() {
    return source.rel();
  }

  Rel inFiles(List<String> files) {
    List<Term> operands = Terms.concat(List.of(file), files.stream().map(Terms::text).toList());
    return new Rel.Filter(
        all(),
        files.isEmpty() ? Terms.FALSE : new Term.Special(Expr.Form.IN, operands, SqlType.BOOLEAN));
  }

  /** The rows of those files, where the file and {@code number} together identify each. */
  Rel numberedInFiles(List<String> files, Variable number) {
    return Windows.numbering(
        inFiles(files), "row_number", new Windows.Arrangement(List.of(file), List.of()), number);
  }

  /** Changing rows by what they hold would reveal it, so that takes the right to read them. */
  void checkReadable() {
    if (values.stream().anyMatch(target.environment().findings().columnsRead()::contains)) {
      target.check(Privilege.SELECT);
    }
  }

  /** The shape of {@link BoundStatement.Rewrite#changes}. */
  static Query countByFile(Rel changed, Term file) {
    Assignment key = Assignment.of("file", file);
    Variable rows = new Variable("rows", SqlType.BIGINT);

    return new Query(
        new Rel.Aggregate(changed, List.of(key), List.of(Grouping.countRows(rows))),
        List.of(key.variable(), rows));
  }

  /**
   * Binds what chooses the rows to change. It runs once to find the files, and again to rewrite
   * them.
   */
  static <T> T repeatably(Findings findings, Supplier<T> bind) {
    int before = findings.volatileCalls();
    T bound = bind.get();
    if (findings.volatileCalls() > before) {
      throw SqlException.unsupported(
          "choosing the rows to change with a volatile function or a model above temperature 0");
    }
    return bound;
  }
}
