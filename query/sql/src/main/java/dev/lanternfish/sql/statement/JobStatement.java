package dev.lanternfish.sql.statement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Statements about durable background jobs. */
public sealed interface JobStatement extends Statement {
  String name();

  /** What starts the runs of a job that runs again and again. */
  sealed interface Trigger {
    record Cron(String expression) implements Trigger {}

    record After(List<String> jobs) implements Trigger {}
  }

  /**
   * @param trigger null to run once
   * @param deadline an interval
   * @param sql the text after AS
   * @param statement a write, or the query of a COPY TO
   */
  record SubmitJob(
      String name,
      @Nullable Trigger trigger,
      @Nullable String deadline,
      List<String> notifiers,
      String sql,
      DataStatement statement)
      implements JobStatement {}

  /**
   * A part that is null stays as it is.
   *
   * @param dropsDeadline whether it says DEADLINE NULL
   * @param notifiers empty for NOTIFY NULL
   */
  record AlterJob(
      String name,
      @Nullable Trigger trigger,
      @Nullable String deadline,
      boolean dropsDeadline,
      @Nullable List<String> notifiers,
      @Nullable String sql,
      @Nullable DataStatement statement)
      implements JobStatement {}

  record RunJob(String name) implements JobStatement {}

  record WaitForJob(String name) implements JobStatement {}

  record CancelJob(String name) implements JobStatement {}

  record ResumeJob(String name) implements JobStatement {}

  record DropJob(String name, boolean ifExists) implements JobStatement {}
}
