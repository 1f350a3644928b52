package dev.lanternfish.sql.statement;

import org.jspecify.annotations.Nullable;

/** Statements about durable background jobs. */
public sealed interface JobStatement extends Statement {
  String name();

  /**
   * @param schedule a cron expression, or null to run once
   * @param deadline an interval
   * @param statement a write, never a plain query
   */
  record SubmitJob(
      String name, @Nullable String schedule, @Nullable String deadline, DataStatement statement)
      implements JobStatement {}

  record WaitForJob(String name) implements JobStatement {}

  record CancelJob(String name) implements JobStatement {}

  record ResumeJob(String name) implements JobStatement {}

  record DropJob(String name, boolean ifExists) implements JobStatement {}
}
