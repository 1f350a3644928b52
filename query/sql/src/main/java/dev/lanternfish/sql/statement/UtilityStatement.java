package dev.lanternfish.sql.statement;

import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** COPY, EXPLAIN and CANCEL QUERY. COPY's old option syntax is turned into the current one. */
public sealed interface UtilityStatement extends Statement {
  /** A null path is STDIN, and no columns means all. */
  record CopyFrom(
      QualifiedName table, List<String> columns, @Nullable String path, Map<String, String> options)
      implements UtilityStatement {}

  /** A null path is STDOUT. {@code COPY table TO} arrives as a query of that table. */
  record CopyTo(DataStatement.Query query, @Nullable String path, Map<String, String> options)
      implements UtilityStatement {}

  /**
   * @param job the SUBMIT JOB that holds the statement, if any
   */
  record Explain(DataStatement statement, boolean analyze, JobStatement.@Nullable SubmitJob job)
      implements UtilityStatement {}

  record ForgetFiles(String pattern, QualifiedName table) implements UtilityStatement {}

  record CancelQuery(String queryId) implements UtilityStatement {}
}
