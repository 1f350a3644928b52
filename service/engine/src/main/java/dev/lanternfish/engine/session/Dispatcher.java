package dev.lanternfish.engine.session;

import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.access.Authorizer;
import dev.lanternfish.engine.admin.AccessCommands;
import dev.lanternfish.engine.admin.ModelCommands;
import dev.lanternfish.engine.copy.Copies;
import dev.lanternfish.engine.ddl.SchemaCommands;
import dev.lanternfish.engine.explain.Explains;
import dev.lanternfish.engine.job.ForgetFiles;
import dev.lanternfish.engine.job.JobCommands;
import dev.lanternfish.engine.job.Jobs;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.results.CachedQueries;
import dev.lanternfish.engine.results.ResultCache;
import dev.lanternfish.engine.write.Writes;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.sql.Description;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.sql.statement.ModelStatement;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.SessionStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TransactionStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Passes each kind of statement to the code that describes or runs it. */
final class Dispatcher {
  private final SessionCommands session;
  private final TransactionBlock transaction;
  private final Jobs jobs;
  private final ResultCache results;
  private final Client client;

  Dispatcher(
      SessionCommands session,
      TransactionBlock transaction,
      Jobs jobs,
      ResultCache results,
      Client client) {
    this.results = results;
    this.session = session;
    this.transaction = transaction;
    this.jobs = jobs;
    this.client = client;
  }

  /** Whether system.queries lists a statement, as it does those that can run for long. */
  static boolean isListed(Statement statement) {
    return switch (statement) {
      case DataStatement _,
          SchemaStatement.AlterRelation _,
          SchemaStatement.Compact _,
          SchemaStatement.CreateIndex _,
          JobStatement.WaitForJob _ ->
          true;
      case UtilityStatement utility -> !(utility instanceof UtilityStatement.CancelQuery);
      default -> false;
    };
  }

  /** Finds a statement's parameter types and columns, and changes nothing. */
  Session.Signature describe(StatementScope scope, Statement statement, List<SqlType> declared) {
    DataStatement data = dataStatement(statement);
    if (data instanceof DataStatement.Refresh refresh && refresh.picked() != null) {
      return new Session.Signature(
          new Queries(scope).binder().describe(refresh.picked(), declared).parameterTypes(),
          fixedColumns(statement));
    }
    if (data == null || data instanceof DataStatement.Materializing) {
      return new Session.Signature(textWhereUnknown(declared), fixedColumns(statement));
    }
    Description description = new Queries(scope).binder().describe(data, declared);
    return new Session.Signature(
        description.parameterTypes(),
        statement instanceof DataStatement && data.returnsRows()
            ? Optional.of(description.columns())
            : fixedColumns(statement));
  }

  static List<SqlType> textWhereUnknown(List<SqlType> types) {
    return types.stream().map(type -> type.kind() == Kind.UNKNOWN ? SqlType.TEXT : type).toList();
  }

  private static @Nullable DataStatement dataStatement(Statement statement) {
    return switch (statement) {
      case DataStatement data -> data;
      case UtilityStatement.Explain explain -> explain.statement();
      case UtilityStatement.CopyTo copy -> copy.query();
      case SessionStatement.DeclareCursor declare -> declare.query();
      case JobStatement.SubmitJob submit -> submit.statement();
      case JobStatement.AlterJob alter -> alter.statement();
      default -> null;
    };
  }

  private Optional<List<Column>> fixedColumns(Statement statement) {
    return switch (statement) {
      case UtilityStatement.Explain _ -> Optional.of(Explains.COLUMNS);
      case JobStatement.WaitForJob _ -> Optional.of(JobCommands.RESULT_COLUMNS);
      case SessionStatement other -> session.columns(other);
      default -> Optional.empty();
    };
  }

  Result run(StatementScope scope, Statement statement, long maxRows) {
    try {
      return scope.tracked().impatiently(() -> dispatch(scope, statement, maxRows));
    } finally {
      transaction.snapshot().noteStatementRan();
    }
  }

  private Result dispatch(StatementScope scope, Statement statement, long maxRows) {
    if (writes(statement)) {
      if (scope.caller().settings().isOn(Setting.TRANSACTION_READ_ONLY)) {
        throw new SqlException(
            SqlState.READ_ONLY_SQL_TRANSACTION,
            "cannot change anything in a read-only transaction");
      }
      scope.tracked().noteWrite();
    }
    Authorizer.authorize(scope, statement);
    return switch (statement) {
      case DataStatement.Query query -> new CachedQueries(results, scope).select(query, maxRows);
      case DataStatement write -> new Writes(scope).run(write);
      case SchemaStatement ddl -> {
        scope.transaction().writeHeldRows();
        yield new Result.Command(new SchemaCommands(scope).run(ddl));
      }
      case ModelStatement ddl -> new Result.Command(new ModelCommands(scope).run(ddl));
      case AccessStatement ddl -> new Result.Command(new AccessCommands(scope).run(ddl));
      case JobStatement job -> new JobCommands(scope, jobs).run(job);
      case TransactionStatement control -> new Result.Command(transaction.run(control));
      case SessionStatement other -> session.run(scope, other);
      case UtilityStatement.CopyFrom copy ->
          new Result.Command(new Copies(scope, client).from(copy));
      case UtilityStatement.CopyTo copy -> new Result.Command(new Copies(scope, client).to(copy));
      case UtilityStatement.ForgetFiles forget ->
          new Result.Command(ForgetFiles.run(scope, forget));
      case UtilityStatement.Explain explain -> Explains.run(scope, explain);
      case UtilityStatement.CancelQuery cancel -> cancel(scope, cancel.queryId());
    };
  }

  private static Result cancel(StatementScope scope, String id) {
    scope.tracked().noteAction();
    if (!scope.services().tracker().cancel(id, scope.sessionUser())) {
      scope.caller().notice(Notice.of("query \"" + id + "\" has already ended"));
    }
    return new Result.Command("CANCEL QUERY");
  }

  /** Whether it is a write that takes effect only if its transaction commits. */
  static boolean needsCommit(Statement statement) {
    return writes(statement) && !(statement instanceof JobStatement);
  }

  private static boolean writes(Statement statement) {
    return switch (statement) {
      case DataStatement.Query _,
          JobStatement.WaitForJob _,
          SessionStatement _,
          TransactionStatement _ ->
          false;
      case UtilityStatement.Explain explain -> explain.analyze() && writes(explain.statement());
      case UtilityStatement utility ->
          utility instanceof UtilityStatement.CopyFrom
              || utility instanceof UtilityStatement.ForgetFiles;
      case DataStatement _,
          SchemaStatement _,
          ModelStatement _,
          AccessStatement _,
          JobStatement _ ->
          true;
    };
  }
}
