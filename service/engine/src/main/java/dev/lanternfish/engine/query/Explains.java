package dev.lanternfish.engine.query;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** EXPLAIN, and EXPLAIN ANALYZE. */
public final class Explains {
  public static final List<Column> COLUMNS = List.of(new Column("QUERY PLAN", SqlType.TEXT));

  private Explains() {}

  public static Result.Rows run(Scope scope, UtilityStatement.Explain explain) {
    List<String> lines =
        explain.analyze() ? analyze(scope, explain.statement()) : plan(scope, explain.statement());
    return Result.Rows.of(COLUMNS, lines.stream().map(List::of).toList(), "EXPLAIN");
  }

  private static List<String> plan(Scope scope, DataStatement statement) {
    if (statement instanceof DataStatement.Materializing view) {
      return MaterializedViews.explain(scope, view);
    }
    BoundStatement bound = new Queries(scope).binder().bind(statement, scope.parameters());
    new ColumnRules(scope, bound).require();
    return new Writes(scope).explain(bound);
  }

  private static List<String> analyze(Scope scope, DataStatement statement) {
    long start = System.nanoTime();
    Result result =
        statement instanceof DataStatement.Query query
            ? new Queries(scope).select(query, Long.MAX_VALUE)
            : new Writes(scope).run(statement);
    long rows =
        result instanceof Result.Rows made ? made.stream().discard() : scope.activity().rows();
    List<String> lines = new ArrayList<>(scope.activity().analyzedPlan());
    lines.add("Rows: " + rows);
    lines.add(
        String.format(Locale.ROOT, "Execution Time: %.3f ms", (System.nanoTime() - start) / 1e6));
    return lines;
  }
}
