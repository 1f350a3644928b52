package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** CREATE and REFRESH MATERIALIZED VIEW. */
record MaterializedViewParser(
    Tokens tokens, ExpressionParser expressions, Supplier<DataStatement.Query> query) {
  Optional<DataStatement> statement() {
    Token first = tokens.peek();
    if (tokens.accept("refresh")) {
      tokens.expect("materialized");
      tokens.expect("view");
      // No refresh blocks a reader.
      tokens.accept("concurrently");
      Token start = tokens.peek();
      QualifiedName name = tokens.qualifiedName();
      String written = tokens.textFrom(start);
      boolean keepsAnswers = tokens.accept("keep", "answers");
      DataStatement.Query picked =
          keepsAnswers && tokens.accept("except", "where") ? rowsOf(written) : null;
      boolean withData = keepsAnswers || withData();
      return Optional.of(
          new DataStatement.Refresh(tokens.textFrom(first), name, withData, keepsAnswers, picked));
    }
    boolean orReplace = tokens.accept("create", "or", "replace", "materialized", "view");
    if (!orReplace && !tokens.accept("create", "materialized", "view")) {
      return Optional.empty();
    }
    boolean ifNotExists = !orReplace && tokens.accept("if", "not", "exists");
    QualifiedName name = tokens.qualifiedName();
    List<String> columnNames = tokens.optionalNames();
    Map<String, String> options = OptionParser.optionalWith(tokens);
    tokens.expect("as");
    DataStatement.Query source = query.get();
    boolean withData = withData();
    return Optional.of(
        new DataStatement.CreateMaterializedView(
            tokens.textFrom(first),
            name,
            orReplace,
            ifNotExists,
            columnNames,
            options,
            source,
            withData));
  }

  /** Reads a condition, and gives the query for the view's rows that pass it. */
  private DataStatement.Query rowsOf(String view) {
    Token first = tokens.peek();
    var _ = expressions.expression();
    String sql = "SELECT FROM %s WHERE %s".formatted(view, tokens.textFrom(first));
    return new DataStatement.Query(sql, StatementParser.parseQuery(sql));
  }

  private boolean withData() {
    return tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
  }
}
