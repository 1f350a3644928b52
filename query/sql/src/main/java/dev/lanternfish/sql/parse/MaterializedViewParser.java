package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** CREATE and REFRESH MATERIALIZED VIEW. */
record MaterializedViewParser(Tokens tokens, Supplier<DataStatement.Query> query) {
  Optional<DataStatement> statement() {
    Token first = tokens.peek();
    if (tokens.accept("refresh")) {
      tokens.expect("materialized");
      tokens.expect("view");
      // No refresh blocks a reader.
      tokens.accept("concurrently");
      QualifiedName name = tokens.qualifiedName();
      boolean withData = withData();
      return Optional.of(new DataStatement.Refresh(tokens.textFrom(first), name, withData));
    }
    if (!tokens.accept("create", "materialized", "view")) {
      return Optional.empty();
    }
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    QualifiedName name = tokens.qualifiedName();
    List<String> columnNames = tokens.optionalNames();
    Map<String, String> options = OptionParser.optionalWith(tokens);
    tokens.expect("as");
    DataStatement.Query source = query.get();
    boolean withData = withData();
    return Optional.of(
        new DataStatement.CreateMaterializedView(
            tokens.textFrom(first), name, ifNotExists, columnNames, options, source, withData));
  }

  private boolean withData() {
    return tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
  }
}
