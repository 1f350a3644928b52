package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.SchemaStatement.RelationKind;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TableElement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Statements that define tables, views and schemas. */
final class SchemaParser {
  private final Tokens tokens;
  private final Supplier<DataStatement.Query> query;
  private final ColumnParser columns;

  SchemaParser(Tokens tokens, QueryParser queries, Supplier<DataStatement.Query> query) {
    this.tokens = tokens;
    this.query = query;
    this.columns = new ColumnParser(tokens, queries.expressions());
  }

  Optional<Statement> statement() {
    if (tokens.accept("create", "schema")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      tokens.refuseAny(Set.of("authorization"), "CREATE SCHEMA");
      Statement create = new SchemaStatement.CreateSchema(tokens.ownSchema(), ifNotExists);
      tokens.refuseAny(Set.of("authorization"), "CREATE SCHEMA ...");
      return Optional.of(create);
    }
    if (tokens.accept("drop", "schema")) {
      boolean ifExists = tokens.accept("if", "exists");
      return Optional.of(
          new SchemaStatement.DropSchemas(tokens.list(tokens::ownSchema), ifExists, cascade()));
    }
    if (tokens.accept("create", "index")) {
      return Optional.of(createIndex());
    }
    if (tokens.accept("drop", "index")) {
      tokens.accept("concurrently");
      boolean ifExists = tokens.accept("if", "exists");
      Statement drop =
          new SchemaStatement.DropIndexes(tokens.list(tokens::qualifiedName), ifExists);
      cascade();
      return Optional.of(drop);
    }
    if (tokens.accept("truncate")) {
      tokens.accept("table");
      tokens.accept("only");
      Statement truncate = new SchemaStatement.Truncate(tokens.list(tokens::qualifiedName));
      if (tokens.acceptAny("restart", "continue")) {
        tokens.expect("identity");
      }
      cascade();
      return Optional.of(truncate);
    }
    if (tokens.acceptAny("optimize", "vacuum")) {
      return Optional.of(compact());
    }
    if (tokens.accept("comment", "on")) {
      return Optional.of(comment());
    }
    return new CatalogParser(tokens)
        .statement()
        .or(() -> tokens.at("create") ? create() : dropOrAlter());
  }

  private Optional<Statement> create() {
    Token first = tokens.peek();
    int ahead = tokens.at("create", "or", "replace") ? 3 : 1;
    boolean orReplace = ahead > 1;
    ahead += tokens.peek(ahead).isIn(Set.of("local", "global", "unlogged")) ? 1 : 0;
    boolean temporary = tokens.peek(ahead).isIn(Set.of("temp", "temporary"));
    ahead += temporary ? 1 : 0;
    boolean view = tokens.peek(ahead).is("view");
    if (!view && (orReplace || !tokens.peek(ahead).is("table"))) {
      return Optional.empty();
    }
    IntStream.rangeClosed(0, ahead).forEach(_ -> tokens.next());
    if (!view) {
      return Optional.of(createTable(first, temporary));
    }
    QualifiedName name = tokens.qualifiedName();
    List<String> columnNames = tokens.optionalNames();
    // Every view is a barrier, so asking for one changes nothing.
    for (String option : OptionParser.optionalWith(tokens).keySet()) {
      if (!option.equals("security_barrier")) {
        throw SqlException.unsupported("the view option " + option);
      }
    }
    tokens.expect("as");
    return Optional.of(
        new SchemaStatement.CreateView(name, temporary, orReplace, columnNames, query.get()));
  }

  private Statement createTable(Token first, boolean temporary) {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    QualifiedName name = tokens.qualifiedName();
    tokens.refuseAny(Set.of("of"), "CREATE TABLE ...");
    if (tokens.at("(") && !tokens.peek(2).is(",") && !tokens.peek(2).is(")")) {
      List<TableElement> definitions =
          tokens.accept("(", ")") ? List.of() : tokens.parenthesizedList(columns::element);
      StatementLimits.check(definitions.size(), StatementLimits.MAX_COLUMNS, "columns");
      return new SchemaStatement.CreateTable(
          name, temporary, ifNotExists, definitions, tableOptions());
    }
    List<String> columnNames = tokens.optionalNames();
    Map<String, String> options = tableOptions();
    tokens.expect("as");
    DataStatement.Query source = query.get();
    boolean withData = tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
    return new DataStatement.CreateTableAs(
        tokens.textFrom(first),
        name,
        temporary,
        ifNotExists,
        columnNames,
        options,
        source,
        withData);
  }

  private Map<String, String> tableOptions() {
    tokens.refuseAny(Set.of("partition", "inherits", "using"), "CREATE TABLE ...");
    Map<String, String> options = OptionParser.optionalWith(tokens);
    tokens.accept("on", "commit", "preserve", "rows");
    tokens.refuse("on", "commit");
    return options;
  }

  private static String[] words(String verb, RelationKind kind) {
    return (verb + " " + kind).toLowerCase(Locale.ROOT).split(" ", -1);
  }

  private Optional<Statement> dropOrAlter() {
    RelationKind kind =
        switch (tokens.peek(1).text()) {
          case "materialized" -> RelationKind.MATERIALIZED_VIEW;
          case "view" -> RelationKind.VIEW;
          case "function" -> RelationKind.FUNCTION;
          default -> RelationKind.TABLE;
        };
    Supplier<QualifiedName> name =
        kind == RelationKind.FUNCTION
            ? () -> FunctionParser.signature(tokens)
            : tokens::qualifiedName;
    if (tokens.accept(words("drop", kind))) {
      boolean ifExists = tokens.accept("if", "exists");
      return Optional.of(
          new SchemaStatement.DropRelations(kind, tokens.list(name), ifExists, cascade()));
    }
    if (tokens.accept(words("alter", kind))) {
      boolean ifExists = tokens.accept("if", "exists");
      tokens.accept("only");
      return Optional.of(
          new SchemaStatement.AlterRelation(
              kind,
              name.get(),
              ifExists,
              tokens.list(columns::alterations).stream().flatMap(List::stream).toList()));
    }
    return Optional.empty();
  }

  private Statement createIndex() {
    // No build blocks a writer.
    tokens.accept("concurrently");
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.at("on") && !ifNotExists ? null : tokens.name();
    tokens.expect("on");
    tokens.accept("only");
    QualifiedName table = tokens.qualifiedName();
    boolean ofWords = tokens.accept("using", "text");
    if (!ofWords && !tokens.accept("using", "ivf")) {
      throw SqlException.unsupported("CREATE INDEX without USING ivf or USING text");
    }
    tokens.expect("(");
    String column = tokens.at("(") ? null : tokens.name();
    if (column == null || !tokens.accept(")")) {
      throw SqlException.unsupported("an index on anything but one plain column");
    }
    Map<String, String> textOptions = ofWords ? OptionParser.optionalWith(tokens) : null;
    tokens.refuseAny(Set.of("include", "nulls", "with", "tablespace", "where"), "CREATE INDEX ...");
    return new SchemaStatement.CreateIndex(name, ifNotExists, table, column, textOptions);
  }

  private Statement compact() {
    tokens.acceptAny("table", "full");
    tokens.acceptAny("analyze", "analyse");
    if (tokens.atStatementEnd()) {
      throw SqlException.unsupported("compacting all tables at once");
    }
    return new SchemaStatement.Compact(
        tokens.qualifiedName(), tokens.accept("retain") ? tokens.string() : null);
  }

  private Statement comment() {
    QualifiedName relation;
    String column = null;
    if (tokens.accept("column")) {
      List<String> parts = tokens.dottedName();
      if (parts.size() == 1) {
        throw tokens.syntaxError();
      }
      column = parts.getLast();
      relation = QualifiedName.of(parts.subList(0, parts.size() - 1));
    } else if (tokens.acceptAny("table", "view") || tokens.accept("materialized", "view")) {
      relation = tokens.qualifiedName();
    } else if (tokens.accept("function")) {
      relation = FunctionParser.signature(tokens);
    } else {
      throw SqlException.unsupported("COMMENT ON " + tokens.label().toUpperCase(Locale.ROOT));
    }
    tokens.expect("is");
    return new SchemaStatement.Comment(
        relation, column, tokens.accept("null") ? null : tokens.string());
  }

  private boolean cascade() {
    return !tokens.accept("restrict") && tokens.accept("cascade");
  }
}
