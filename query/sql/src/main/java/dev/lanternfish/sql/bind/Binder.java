package dev.lanternfish.sql.bind;

import com.google.common.collect.ListMultimap;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.Description;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.UserCall;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Resolves names and types by PostgreSQL's rules, and builds relational algebra. */
public final class Binder {
  public static final Set<String> FILE_FUNCTIONS =
      Set.of("read_parquet", "read_csv", "read_json", "read_iceberg");

  /**
   * @param columnsUsed as in {@link BoundStatement.Rows}
   */
  public record SettledFunction(
      FunctionDefinition definition, Map<QualifiedName, Set<String>> columnsUsed) {}

  /**
   * @param columnsUsed as in {@link BoundStatement.Rows}
   */
  public record SettledCondition(String sql, Map<QualifiedName, Set<String>> columnsUsed) {}

  private final BinderCatalog catalog;
  private final StatementContext context;
  private final Supplier<CancellationCheck> cancellation;

  /**
   * @param cancellation begins the step in which a statement is bound, so that a cancel stops it
   */
  public Binder(
      BinderCatalog catalog, StatementContext context, Supplier<CancellationCheck> cancellation) {
    this.cancellation = cancellation;
    this.catalog = catalog;
    this.context = context;
  }

  /**
   * Infers parameter types and result columns.
   *
   * @param declaredTypes UNKNOWN where the client named no type; may be shorter than needed
   */
  public Description describe(DataStatement statement, List<SqlType> declaredTypes) {
    return stoppably(() -> StatementBinder.describe(catalog, context, statement, declaredTypes));
  }

  /** The parameters have the types that {@link #describe} gave, and are bound as constants. */
  public BoundStatement bind(DataStatement statement, List<Expr.Constant> parameters) {
    return stoppably(() -> StatementBinder.bind(catalog, context, statement, parameters));
  }

  /**
   * Appends all rows of a source to a table, as COPY FROM does. It checks no privilege.
   *
   * @param source its columns are named as the table's columns that they fill
   */
  public BoundStatement.Append bindLoad(Relation.Table table, ScanSource source) {
    return stoppably(() -> StatementBinder.bindLoad(catalog, context, table, source));
  }

  /** A view's query as it is stored: its literals mean the same in any time zone, on any day. */
  public String settleView(String sql) {
    return stoppably(() -> StatementBinder.settleView(catalog, context, sql));
  }

  /** Likewise for a function's defaults, and its body unless that is quoted. It must be valid. */
  public SettledFunction settleFunction(SchemaStatement.CreateFunction create) {
    return stoppably(() -> StatementBinder.settleFunction(catalog, context, create));
  }

  /** Likewise for a condition of a policy on a table, whose name has its schema. */
  public SettledCondition settlePolicy(QualifiedName table, String sql) {
    return stoppably(() -> StatementBinder.settlePolicy(catalog, context, table, sql));
  }

  /** Fails with 42723 if a built-in function has the name. */
  public void requireFreeName(String name, FunctionDefinition function) {
    Namesakes.requireFree(name, function, catalog);
  }

  /**
   * As {@link #settleView}, for a column's default. Fails unless it is a valid expression that fits
   * the type.
   */
  public ColumnDefinition settleDefault(ColumnDefinition column) {
    return stoppably(() -> StatementBinder.settleDefault(catalog, context, column));
  }

  /** The calls of users' functions in a stored text, by {@link UserFunction#written}. */
  public ListMultimap<QualifiedName, UserCall> callsInView(String sql) {
    return stoppably(() -> StatementBinder.callsInView(catalog, context, sql));
  }

  public ListMultimap<QualifiedName, UserCall> callsInFunction(
      String name, FunctionDefinition function) {
    return stoppably(() -> StatementBinder.callsInFunction(catalog, context, name, function));
  }

  private <T> T stoppably(Supplier<T> binding) {
    try (var _ = cancellation.get()) {
      return binding.get();
    }
  }
}
