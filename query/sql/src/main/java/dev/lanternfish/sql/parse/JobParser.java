package dev.lanternfish.sql.parse;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.sql.statement.JobStatement.Trigger;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.UtilityStatement;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One statement about a job, CANCEL QUERY, or FORGET FILES. */
final class JobParser {
  private final Tokens tokens;
  private final Supplier<DataStatement> body;

  private @Nullable Trigger trigger;
  private @Nullable String deadline;
  private boolean hasDeadlineClause;
  private @Nullable List<String> notifiers;

  /**
   * @param body parses what follows AS
   */
  JobParser(Tokens tokens, Supplier<DataStatement> body) {
    this.tokens = tokens;
    this.body = body;
  }

  Optional<Statement> statement() {
    if (tokens.accept("submit", "job")) {
      return Optional.of(submit(tokens.name()));
    }
    if (tokens.accept("alter", "job")) {
      return Optional.of(alter(tokens.name()));
    }
    if (tokens.accept("run", "job")) {
      return Optional.of(new JobStatement.RunJob(tokens.name()));
    }
    if (tokens.accept("wait", "for", "job")) {
      return Optional.of(new JobStatement.WaitForJob(tokens.name()));
    }
    if (tokens.accept("cancel", "job")) {
      return Optional.of(new JobStatement.CancelJob(tokens.name()));
    }
    if (tokens.accept("cancel", "query")) {
      return Optional.of(new UtilityStatement.CancelQuery(tokens.string()));
    }
    if (tokens.accept("forget", "files")) {
      String pattern = tokens.string();
      tokens.expect("for", "table");
      return Optional.of(new UtilityStatement.ForgetFiles(pattern, tokens.qualifiedName()));
    }
    if (tokens.accept("resume", "job")) {
      return Optional.of(new JobStatement.ResumeJob(tokens.name()));
    }
    if (tokens.accept("drop", "job")) {
      boolean ifExists = tokens.accept("if", "exists");
      return Optional.of(new JobStatement.DropJob(tokens.name(), ifExists));
    }
    return Optional.empty();
  }

  private JobStatement submit(String name) {
    clauses();
    tokens.expect("as");
    Token first = tokens.peek();
    DataStatement statement = body.get();
    return new JobStatement.SubmitJob(
        name,
        trigger,
        deadline,
        requireNonNullElse(notifiers, List.of()),
        tokens.textFrom(first),
        statement);
  }

  private JobStatement alter(String name) {
    int before = tokens.taken();
    clauses();
    String sql = null;
    DataStatement statement = null;
    if (tokens.accept("as")) {
      Token first = tokens.peek();
      statement = body.get();
      sql = tokens.textFrom(first);
    }
    if (tokens.taken() == before) {
      throw tokens.syntaxError();
    }
    return new JobStatement.AlterJob(
        name, trigger, deadline, hasDeadlineClause && deadline == null, notifiers, sql, statement);
  }

  /** They may come in any order, each once. */
  private void clauses() {
    while (true) {
      if (tokens.at("schedule") || tokens.at("after")) {
        if (trigger != null) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "a job takes either one SCHEDULE or one AFTER");
        }
        trigger =
            tokens.next().is("after")
                ? new Trigger.After(names())
                : new Trigger.Cron(tokens.string());
      } else if (!hasDeadlineClause && tokens.accept("deadline")) {
        hasDeadlineClause = true;
        deadline = tokens.accept("null") ? null : tokens.string();
      } else if (notifiers == null && tokens.accept("notify")) {
        notifiers = tokens.accept("null") ? List.of() : names();
      } else {
        return;
      }
    }
  }

  /** Their order and repeats mean nothing. */
  private List<String> names() {
    return tokens.list(tokens::name).stream().distinct().sorted().toList();
  }
}
