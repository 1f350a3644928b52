package dev.lanternfish.sql.statement;

/** Statements about durable background jobs. */
public sealed interface JobStatement extends Statement {
  String name();

  /** The statement is a write, never a plain query. */
  record SubmitJob(String name, DataStatement statement) implements JobStatement {}

  record WaitForJob(String name) implements JobStatement {}

  record CancelJob(String name) implements JobStatement {}

  record ResumeJob(String name) implements JobStatement {}

  record DropJob(String name, boolean ifExists) implements JobStatement {}
}
