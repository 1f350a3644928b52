package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.Mention;
import dev.lanternfish.sql.ParsedStatement;
import dev.lanternfish.sql.Wildcard;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.sql.statement.ModelStatement;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.sql.syntax.Change;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.QueryExpression;
import dev.lanternfish.sql.syntax.TypeName;
import dev.lanternfish.sql.syntax.With;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A recursive-descent parser of PostgreSQL's grammar and our additions. This is its top rule. */
public final class StatementParser {
  private static final Set<String> UNSUPPORTED_STATEMENTS =
      Keywords.words(
          """
          call checkpoint cluster do execute import listen load lock notify prepare
          reindex security
          """);
  private static final Set<String> UNSUPPORTED_OBJECTS =
      Keywords.words(
          """
          aggregate cast collation database default domain extension foreign index
          operator owned procedure publication recursive routine rule sequence server
          statistics subscription system tablespace trigger type unique
          """);

  private final Tokens tokens;
  private final QueryParser queries;
  private final SchemaParser schemas;

  private StatementParser(String sql) {
    this.tokens = new Tokens(sql);
    this.queries = new QueryParser(tokens);
    this.schemas = new SchemaParser(tokens, queries, this::query);
  }

  public static List<ParsedStatement> parseAll(String sql) {
    StatementParser parser = new StatementParser(sql);
    List<ParsedStatement> statements = new ArrayList<>();
    while (!parser.tokens.at(Token.Type.END)) {
      if (!parser.tokens.accept(";")) {
        statements.add(parser.withText());
        if (!parser.tokens.atStatementEnd()) {
          parser.tokens.refuse("with", "check", "option");
          parser.tokens.refuse("with", "local", "check");
          parser.tokens.refuse("with", "cascaded", "check");
          throw parser.tokens.syntaxError();
        }
      }
    }
    return statements;
  }

  /** The whole text as one query, such as that of a view. */
  public static QueryExpression parseQuery(String sql) {
    StatementParser parser = new StatementParser(sql);
    return parser.toEnd(parser.queries.query());
  }

  /** A query, with the places of its relations and calls. */
  public record Placed(
      QueryExpression query,
      List<Mention> mentions,
      List<Wildcard> wildcards,
      CallPlaces calls,
      TableReferences references) {}

  public static Placed parsePlaced(String sql) {
    StatementParser parser = new StatementParser(sql);
    Mentions mentions = parser.tokens.mentions();
    mentions.record();
    QueryExpression query = parser.toEnd(parser.queries.query());
    return new Placed(
        query, mentions.all(), mentions.wildcards(), mentions.calls(), mentions.references());
  }

  public static int countTokens(String sql) {
    return Lexer.tokens(sql).size();
  }

  public static Set<String> words(String sql) {
    return Lexer.tokens(sql).stream()
        .filter(Token::isWordOrName)
        .map(Token::text)
        .collect(Collectors.toSet());
  }

  /**
   * Replaces names in an expression that has no subquery, other than those of types and functions.
   *
   * @param qualifiers the new text of names before a dot
   * @param columns that of the others
   */
  public static String renameIn(
      String expression, Map<String, String> qualifiers, Map<String, String> columns) {
    var text = new StringBuilder(expression);
    List<Token> tokens = Lexer.tokens(expression);
    for (int i = tokens.size() - 2; i >= 0; i--) {
      Token name = tokens.get(i);
      Token next = tokens.get(i + 1);
      boolean isType =
          next.type() == Token.Type.STRING
              || (i > 0 && (tokens.get(i - 1).is("::") || tokens.get(i - 1).is("as")));
      if (name.isWordOrName()
          && !isType
          && !next.is("(")
          && (next.is(".") ? qualifiers : columns).get(name.text()) instanceof String now) {
        text.replace(name.start(), name.end(), now);
      }
    }
    return text.toString();
  }

  /** The whole text as one expression, such as a column's default. */
  public static Expression parseExpression(String sql) {
    StatementParser parser = new StatementParser(sql);
    return parser.toEnd(parser.queries.expressions().expression());
  }

  /** The whole text as the name of a type. */
  public static TypeName parseType(String sql) {
    StatementParser parser = new StatementParser(sql);
    return parser.toEnd(TypeParser.type(parser.tokens));
  }

  /** The whole text as a function's name, with or without its parameters. */
  public static QualifiedName parseSignature(String sql) {
    StatementParser parser = new StatementParser(sql);
    return parser.toEnd(FunctionParser.signature(parser.tokens));
  }

  private <T> T toEnd(T parsed) {
    tokens.expect(Token.Type.END);
    return parsed;
  }

  private ParsedStatement withText() {
    Token first = tokens.peek();
    int before = tokens.taken();
    Statement statement = statement();
    String text = tokens.textFrom(first);
    boolean secret =
        statement instanceof AccessStatement.CreateRole
            || statement instanceof AccessStatement.AlterRole
            || statement instanceof AccessStatement.CreateNotifier
            || statement instanceof AccessStatement.AlterNotifier
            || statement instanceof SchemaStatement.CreateCatalog
            || statement instanceof SchemaStatement.AlterCatalog
            || statement instanceof ModelStatement.CreateGateway
            || statement instanceof ModelStatement.AlterGateway;
    return new ParsedStatement(
        statement, secret ? withoutStrings(text) : text, tokens.taken() - before);
  }

  private static String withoutStrings(String text) {
    var masked = new StringBuilder(text);
    Lexer.tokens(text).reversed().stream()
        .filter(token -> token.type() == Token.Type.STRING)
        .forEach(token -> masked.replace(token.start(), token.end(), "'***'"));
    return masked.toString();
  }

  private Statement statement() {
    if (queries.atQuery() || tokens.peek().isIn(QueryParser.CHANGES)) {
      return data();
    }
    tokens.refuseAny(UNSUPPORTED_STATEMENTS, "");
    return new ModelParser(tokens)
        .statement()
        .or(() -> new AccessParser(tokens).statement())
        .or(() -> new TransactionParser(tokens).statement())
        .or(() -> new SessionParser(tokens, this::query).statement())
        .or(() -> new CopyParser(tokens, this::query).statement())
        .or(
            () ->
                new MaterializedViewParser(tokens, queries.expressions(), this::query).statement())
        .or(() -> new FunctionParser(tokens, queries.expressions(), this::query).statement())
        .or(() -> new PolicyParser(tokens, queries.expressions()).statement())
        .or(this::job)
        .or(this::explain)
        .or(schemas::statement)
        .orElseThrow(this::unknownStatement);
  }

  private SqlException unknownStatement() {
    if (tokens.at("create") || tokens.at("alter") || tokens.at("drop")) {
      String verb = tokens.next().text().toUpperCase(Locale.ROOT);
      tokens.accept("or", "replace");
      tokens.acceptAny("temp", "temporary", "unlogged");
      tokens.refuseAny(UNSUPPORTED_OBJECTS, verb);
      tokens.refuseAny(Set.of("schema"), verb);
    }
    return tokens.syntaxError();
  }

  private DataStatement.Query query() {
    Token first = tokens.peek();
    QueryExpression query = queries.query();
    return new DataStatement.Query(tokens.textFrom(first), query);
  }

  private DataStatement data() {
    Token first = tokens.peek();
    With with = queries.with();
    if (!tokens.peek().isIn(QueryParser.CHANGES)) {
      return select(first, with);
    }
    ChangeParser changes = new ChangeParser(tokens, queries);
    Change change =
        switch (tokens.next().text()) {
          case "insert" -> changes.insert(with);
          case "update" -> changes.update(with);
          case "delete" -> changes.delete(with);
          default -> changes.merge(with);
        };

    String sql = tokens.textFrom(first);
    return switch (change) {
      case Change.Insert insert -> new DataStatement.Insert(sql, insert);
      case Change.Update update -> new DataStatement.Update(sql, update);
      case Change.Delete delete -> new DataStatement.Delete(sql, delete);
      case Change.Merge merge -> new DataStatement.Merge(sql, merge);
    };
  }

  private DataStatement select(Token first, With with) {
    List<QueryParser.Into> into = new ArrayList<>();
    QueryExpression tree = queries.statementAfter(with, into::add);
    DataStatement.Query query = new DataStatement.Query(tokens.textFrom(first), tree);
    return into.isEmpty()
        ? query
        : new DataStatement.CreateTableAs(
            query.sql(),
            into.getFirst().name(),
            into.getFirst().temporary(),
            false,
            List.of(),
            Map.of(),
            query,
            true);
  }

  private DataStatement dataOrCreateTableAs(String after) {
    Optional<DataStatement> view =
        new MaterializedViewParser(tokens, queries.expressions(), this::query).statement();
    if (view.isPresent()) {
      return view.get();
    }
    if (!tokens.at("create")) {
      return data();
    }
    if (schemas.statement().orElse(null) instanceof DataStatement create) {
      return create;
    }
    throw new SqlException(
        SqlState.SYNTAX_ERROR,
        after + " takes no CREATE statement but CREATE TABLE AS and CREATE MATERIALIZED VIEW");
  }

  private DataStatement jobBody() {
    if (new CopyParser(tokens, this::query).statement().orElse(null) instanceof Statement copy) {
      if (copy instanceof UtilityStatement.CopyTo export && export.path() != null) {
        return export.query();
      }
      throw SqlException.unsupported("a job of COPY FROM or COPY TO STDOUT");
    }
    DataStatement statement = dataOrCreateTableAs("SUBMIT JOB");
    if (statement.returnsRows()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "a job must write its result: use INSERT, CREATE TABLE AS, UPDATE, DELETE, MERGE, REFRESH or COPY TO, without RETURNING");
    }
    return statement;
  }

  private Optional<Statement> job() {
    return new JobParser(tokens, this::jobBody).statement();
  }

  private Optional<Statement> explain() {
    if (!tokens.accept("explain")) {
      return Optional.empty();
    }
    boolean analyze;
    if (tokens.at("(") && !queries.atParenthesizedQuery()) {
      Map<String, String> options = OptionParser.options(tokens);
      if (!options.getOrDefault("format", "text").equalsIgnoreCase("text")) {
        throw SqlException.unsupported("an EXPLAIN format other than text");
      }
      for (String option : options.keySet()) {
        if (!option.matches("analyze|verbose|costs|buffers|timing|summary|settings|wal|format")) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "unrecognized EXPLAIN option \"" + option + "\"");
        }
      }
      analyze = options.getOrDefault("analyze", "off").matches("(?i)true|on|1");
    } else {
      analyze = tokens.acceptAny("analyze", "analyse");
      tokens.accept("verbose");
    }
    if (tokens.at("submit") && job().orElse(null) instanceof JobStatement.SubmitJob job) {
      if (analyze) {
        throw SqlException.unsupported("EXPLAIN ANALYZE of SUBMIT JOB");
      }
      return Optional.of(new UtilityStatement.Explain(job.statement(), false, job));
    }
    return Optional.of(new UtilityStatement.Explain(dataOrCreateTableAs("EXPLAIN"), analyze, null));
  }
}
