package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.sql.ParsedStatement;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** CREATE FUNCTION, and the signatures by which other statements name a function. */
final class FunctionParser {
  private static final int MAX_PARAMETERS = 100;

  private record Body(String sql, boolean quoted, boolean strict, boolean unstable) {}

  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final Supplier<DataStatement.Query> query;

  FunctionParser(Tokens tokens, ExpressionParser expressions, Supplier<DataStatement.Query> query) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.query = query;
  }

  static QualifiedName signature(Tokens tokens) {
    QualifiedName name = tokens.qualifiedName();
    return tokens.at("(")
        ? FunctionName.of(name, parameters(tokens, () -> parameter(tokens).type()))
        : FunctionName.unique(name);
  }

  Optional<Statement> statement() {
    boolean orReplace = tokens.accept("create", "or", "replace", "function");
    if (!orReplace && !tokens.accept("create", "function")) {
      return Optional.empty();
    }
    QualifiedName name = tokens.qualifiedName();
    List<ColumnDefinition> parameters = parameters(tokens, this::parameterWithDefault);
    check(parameters);
    if (!tokens.accept("returns")) {
      throw invalid("function result type must be specified");
    }
    tokens.refuseAny(
        Set.of("setof", "table", "void", "trigger", "record"), "a function that RETURNS");
    SqlType result = TypeParser.type(tokens).resolve().unbounded();
    Body body = body();
    var definition =
        new FunctionDefinition(
            parameters, result, body.strict(), body.unstable(), false, body.sql());
    return Optional.of(
        new SchemaStatement.CreateFunction(name, orReplace, definition, body.quoted()));
  }

  private Body body() {
    boolean strict = false;
    boolean unstable = true;
    String quoted = null;
    while (!tokens.atStatementEnd()) {
      tokens.accept("external");
      tokens.refuse("security", "definer");
      tokens.refuseAny(Set.of("set", "window", "transform", "support"), "a function with");
      if (tokens.accept("return")) {
        return new Body("SELECT " + expression(), false, strict, unstable);
      } else if (tokens.accept("begin", "atomic")) {
        return new Body(atomicBody(), false, strict, unstable);
      } else if (quoted == null && tokens.accept("as")) {
        quoted = tokens.string();
        if (tokens.at(",")) {
          throw SqlException.unsupported("a function in a library");
        }
      } else if (tokens.accept("language")) {
        String language = tokens.next().text();
        if (!language.equalsIgnoreCase("sql")) {
          throw SqlException.unsupported("a function in " + language);
        }
      } else if (tokens.accept("strict")
          || tokens.accept("returns", "null", "on", "null", "input")) {
        strict = true;
      } else if (tokens.acceptAny("immutable", "stable")) {
        unstable = false;
      } else {
        hint();
      }
    }
    if (quoted == null) {
      throw invalid("no function body specified");
    }
    List<ParsedStatement> body = StatementParser.parseAll(quoted);
    if (body.size() == 1 && body.getFirst().statement() instanceof DataStatement.Query only) {
      return new Body(only.sql(), true, strict, unstable);
    }
    throw notOneQuery();
  }

  /** The planner sees the body itself, so these tell it nothing. */
  private void hint() {
    if (tokens.accept("parallel") || tokens.accept("cost")) {
      tokens.next();
    } else if (!tokens.acceptAny("volatile", "leakproof")
        && !tokens.accept("not", "leakproof")
        && !tokens.accept("security", "invoker")) {
      tokens.expect("called", "on", "null", "input");
    }
  }

  private String atomicBody() {
    if (tokens.peek().isIn(QueryParser.CHANGES)) {
      throw notOneQuery();
    }
    String sql = tokens.accept("return") ? "SELECT " + expression() : query.get().sql();
    tokens.expect(";");
    if (!tokens.accept("end")) {
      throw notOneQuery();
    }
    return sql;
  }

  private String expression() {
    Token first = tokens.peek();
    expressions.expression();
    return tokens.textFrom(first);
  }

  private ColumnDefinition parameterWithDefault() {
    Column parameter = parameter(tokens);
    return new ColumnDefinition(
        parameter.name(),
        parameter.type(),
        false,
        tokens.acceptAny("default", "=") ? expression() : null);
  }

  private static <T> List<T> parameters(Tokens tokens, Supplier<T> parameter) {
    return tokens.accept("(", ")") ? List.of() : tokens.parenthesizedList(parameter);
  }

  private static Column parameter(Tokens tokens) {
    mode(tokens);
    String name = isNamed(tokens) ? tokens.name() : "";
    mode(tokens);
    if (tokens.peek(1).is(".") && tokens.peek(3).is("%")) {
      throw SqlException.unsupported("%TYPE");
    }
    return new Column(name, TypeParser.type(tokens).resolve().unbounded());
  }

  private static void mode(Tokens tokens) {
    tokens.refuseAny(Set.of("out", "inout", "variadic"), "the parameter mode");
    tokens.accept("in");
  }

  /** A name is followed by a type, and some types have several words. */
  private static boolean isNamed(Tokens tokens) {
    Token second = tokens.peek(1);
    return second.isWordOrName()
        && !second.isIn(Set.of("default", "precision", "varying", "with", "without", "array"));
  }

  private static void check(List<ColumnDefinition> parameters) {
    StatementLimits.check(parameters.size(), MAX_PARAMETERS, "parameters of a function");
    Set<String> names = new HashSet<>();
    boolean optional = false;
    for (ColumnDefinition parameter : parameters) {
      if (!parameter.name().isEmpty() && !names.add(parameter.name())) {
        throw invalid("parameter name \"" + parameter.name() + "\" used more than once");
      }
      if (optional && parameter.defaultSql() == null) {
        throw invalid("input parameters after one with a default value must also have defaults");
      }
      optional = parameter.defaultSql() != null;
    }
  }

  private static SqlException notOneQuery() {
    return SqlException.unsupported("a function whose body is not one expression or query");
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, message);
  }
}
