package dev.lanternfish.sql.statement;

import org.jspecify.annotations.Nullable;

/** Statements about durable background jobs. */
public sealed interface JobStatement extends Statement {
  String name();

  /**
   * @param schedule a cron expression, or null to run once
   * @param deadline an interval
   * @param sql the text after AS
   * @param statement a write, or the query of a COPY TO
   */
  record SubmitJob(
      String name,
      @Nullable String schedule,
      @Nullable String deadline,
      String sql,
      DataStatement statement)
      implements JobStatement {}

  record WaitForJob(String name) implements JobStatement {}

  record CancelJob(String name) implements JobStatement {}

  record ResumeJob(String name) implements JobStatement {}

  record DropJob(String name, boolean ifExists) implements JobStatement {}
}
