package dev.lanternfish.engine.explain;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.batch.DeadlinePlan;
import dev.lanternfish.engine.job.Deadline;
import dev.lanternfish.engine.query.ColumnRules;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.WriteLoads;
import dev.lanternfish.engine.write.MaterializedViews;
import dev.lanternfish.engine.write.Writes;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** EXPLAIN, and EXPLAIN ANALYZE. */
public final class Explains {
  public static final List<Column> COLUMNS = List.of(new Column("QUERY PLAN", SqlType.TEXT));

  private Explains() {}

  public static Result.Rows run(StatementScope scope, UtilityStatement.Explain explain) {
    List<PlannedQuery> plans = new ArrayList<>();
    scope.tracked().onPlan(plans::add);
    List<String> lines =
        explain.analyze() ? analyze(scope, explain.statement()) : plan(scope, explain.statement());
    if (explain.job() instanceof JobStatement.SubmitJob job) {
      Duration deadline = Deadline.parse(job.deadline());
      List<PlannedQuery> pricedFirst =
          explain.statement() instanceof DataStatement.Materializing ? plans.reversed() : plans;
      if (!plans.isEmpty() && pricedFirst.getFirst().estimatedCalls() > 0) {
        lines = new ArrayList<>(lines);
        lines.addAll(DeadlinePlan.of(scope, pricedFirst.getFirst()).explain(deadline));
      }
    }
    return Result.Rows.of(COLUMNS, lines.stream().map(List::of).toList(), "EXPLAIN");
  }

  private static List<String> plan(StatementScope scope, DataStatement statement) {
    if (statement instanceof DataStatement.Materializing view) {
      return MaterializedViews.explain(scope, view);
    }
    BoundStatement bound = new Queries(scope).binder().bind(statement, scope.parameters());
    new ColumnRules(scope, bound).require();
    WriteLoads.check(scope, statement, bound);
    return new Writes(scope).explain(bound);
  }

  private static List<String> analyze(StatementScope scope, DataStatement statement) {
    long start = System.nanoTime();
    Result result =
        statement instanceof DataStatement.Query query
            ? new Queries(scope).select(new Queries(scope).bindQuery(query), Long.MAX_VALUE)
            : new Writes(scope).run(statement);
    long rows =
        result instanceof Result.Rows made ? made.stream().discard() : scope.tracked().rows();
    List<String> lines = new ArrayList<>(scope.tracked().analyzedPlan());
    lines.add("Rows: " + rows);
    lines.add(
        String.format(Locale.ROOT, "Execution Time: %.3f ms", (System.nanoTime() - start) / 1e6));
    return lines;
  }
}
