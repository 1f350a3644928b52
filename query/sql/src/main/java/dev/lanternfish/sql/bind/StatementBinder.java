package dev.lanternfish.sql.bind;

import com.google.common.collect.ListMultimap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.Description;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.UserCall;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The binder's entry points, which {@link Binder} documents. */
public final class StatementBinder {
  private StatementBinder() {}

  public static Description describe(
      BinderCatalog catalog,
      StatementContext context,
      DataStatement statement,
      List<SqlType> declared) {
    Parameters.Inferred parameters = new Parameters.Inferred(declared);
    BoundStatement bound = bind(statement, Environment.start(catalog, context, parameters));
    List<Column> columns =
        switch (bound) {
          case BoundStatement.Rows rows when statement.returnsRows() -> rows.columns();
          case BoundStatement.Rewrite rewrite -> rewrite.returned();
          default -> List.of();
        };
    return new Description(parameters.types(), columns);
  }

  public static BoundStatement bind(
      BinderCatalog catalog,
      StatementContext context,
      DataStatement statement,
      List<Expr.Constant> values) {
    return bind(statement, Environment.start(catalog, context, new Parameters.Given(values)));
  }

  public static BoundStatement.Append bindLoad(
      BinderCatalog catalog, StatementContext context, Relation.Table table, ScanSource source) {
    Output input = TableBinder.scan(source);
    return InsertBinder.append(new Target(plain(catalog, context), table), input.names(), input);
  }

  public static ColumnDefinition settleDefault(
      BinderCatalog catalog, StatementContext context, ColumnDefinition column) {
    String sql = column.defaultSql();
    return sql == null
        ? column
        : new ColumnDefinition(
            column.name(),
            column.type(),
            column.notNull(),
            settle(
                sql,
                plain(catalog, context),
                environment -> Target.defaultValue(environment, column, sql)));
  }

  public static String settleView(BinderCatalog catalog, StatementContext context, String sql) {
    return settle(
        sql,
        plain(catalog, context),
        environment -> QueryBinder.typed(StatementParser.parseQuery(sql), Scope.root(environment)));
  }

  public static Binder.SettledCondition settlePolicy(
      BinderCatalog catalog, StatementContext context, QualifiedName table, String sql) {
    Environment environment = plain(catalog, context);
    String settled = settle(sql, environment, _ -> Policies.define(table, sql, environment));
    return new Binder.SettledCondition(settled, environment.findings().columnsUsed());
  }

  public static Binder.SettledFunction settleFunction(
      BinderCatalog catalog, StatementContext context, SchemaStatement.CreateFunction create) {
    QualifiedName name = create.name();
    FunctionDefinition function = create.definition();
    Namesakes.requireFree(name.name(), function, catalog);
    Environment environment = insideFunction(catalog, context, name.name(), function);
    Scope scope = Scope.root(environment).in(Clause.FUNCTION_BODY);
    String sql =
        settle(
            function.sql(),
            environment,
            _ ->
                UserCallBinder.result(
                    scope.bind(UserCallBinder.body(function.sql())), function, scope.typing()));
    List<ColumnDefinition> parameters =
        function.parameters().stream()
            .map(parameter -> settleDefault(catalog, context, parameter))
            .toList();
    return new Binder.SettledFunction(
        new FunctionDefinition(
            parameters,
            function.result(),
            function.strict(),
            function.unstable(),
            function.unconfirmed(),
            create.quoted() ? function.sql() : sql),
        environment.findings().columnsUsed());
  }

  public static ListMultimap<QualifiedName, UserCall> callsInView(
      BinderCatalog catalog, StatementContext context, String sql) {
    Environment environment = plain(catalog, context);
    return calls(sql, environment, query -> QueryBinder.typed(query, Scope.root(environment)));
  }

  public static ListMultimap<QualifiedName, UserCall> callsInFunction(
      BinderCatalog catalog, StatementContext context, String name, FunctionDefinition function) {
    Environment environment = insideFunction(catalog, context, name, function);
    Scope scope = Scope.root(environment).in(Clause.FUNCTION_BODY);
    return calls(function.sql(), environment, query -> scope.bind(UserCallBinder.body(query)));
  }

  private static ListMultimap<QualifiedName, UserCall> calls(
      String sql, Environment environment, Consumer<QueryExpression> bind) {
    StatementParser.Placed text = StatementParser.parsePlaced(sql);
    bind.accept(text.query());
    return environment.findings().userCalls().at(text.calls());
  }

  private static Environment insideFunction(
      BinderCatalog catalog, StatementContext context, String name, FunctionDefinition function) {
    List<Term> placeholders =
        function.parameters().stream()
            .<Term>map(parameter -> new Variable(parameter.name(), parameter.type()))
            .toList();
    return Environment.start(catalog, context, new Parameters.Inferred(List.of()))
        .with(
            new Parameters.Arguments(
                name, UserCallBinder.names(function), placeholders, UnaryOperator.identity()));
  }

  private static String settle(String sql, Environment environment, Consumer<Environment> bind) {
    TimeLiterals literals = environment.findings().timeLiterals();
    literals.record();
    bind.accept(environment);
    return literals.settle(sql);
  }

  private static Environment plain(BinderCatalog catalog, StatementContext context) {
    return Environment.start(catalog, context, Parameters.none());
  }

  private static BoundStatement bind(DataStatement statement, Environment environment) {
    NewFiles newFiles = NewFiles.of(statement);
    environment.findings().allow(newFiles);
    try {
      return bindAsWritten(statement, environment);
    } catch (SqlException e) {
      DataStatement idle =
          newFiles.idleInstead(statement, e, Scope.root(environment)).orElseThrow(() -> e);
      if (environment.parameters() instanceof Parameters.Inferred inferred) {
        inferred.deferTypes();
      }
      return bindAsWritten(idle, environment);
    }
  }

  private static BoundStatement bindAsWritten(DataStatement statement, Environment environment) {
    Scope scope = Scope.root(environment);
    return switch (statement) {
      case DataStatement.Query query -> rows(QueryBinder.typed(query.tree(), scope), environment);
      case DataStatement.CreateTableAs create -> rows(tableRows(create, scope), environment);
      case DataStatement.Materializing _ ->
          throw SqlException.unsupported("parameters for a materialized view");
      case DataStatement.Insert insert -> InsertBinder.bind(insert.tree(), scope);
      case DataStatement.Update update -> UpdateBinder.update(update.tree(), scope);
      case DataStatement.Delete delete -> UpdateBinder.delete(delete.tree(), scope);
      case DataStatement.Merge merge -> MergeBinder.bind(merge.tree(), scope);
    };
  }

  private static Output tableRows(DataStatement.CreateTableAs create, Scope scope) {
    Output output = QueryBinder.typed(create.query().tree(), scope);
    if (create.columnNames().size() > output.fields().size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    output = output.renamed(create.name().name(), create.columnNames());
    Target.checkDistinct(output.names());
    return create.withData() ? output : output.over(new Rel.Limit(output.rel(), 0, 0));
  }

  private static BoundStatement rows(Output output, Environment environment) {
    Typing typing = environment.typing();
    output.values().forEach(typing::checkConstants);
    for (Rel rel = output.rel(); rel instanceof Rel.Unary unary; rel = unary.input()) {
      if (rel instanceof Rel.Filter filter) {
        typing.checkConstants(filter.condition());
      }
    }
    List<Column> columns =
        output.fields().stream()
            .map(field -> new Column(field.name(), field.value().type()))
            .toList();
    return new BoundStatement.Rows(output.query(), columns, environment.findings().columnsUsed());
  }
}
