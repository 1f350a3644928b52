package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** COPY, with its options in the current syntax or the old one. */
final class CopyParser {
  private final Tokens tokens;
  private final Supplier<DataStatement.Query> query;

  CopyParser(Tokens tokens, Supplier<DataStatement.Query> query) {
    this.tokens = tokens;
    this.query = query;
  }

  Optional<Statement> statement() {
    if (!tokens.accept("copy")) {
      return Optional.empty();
    }
    if (tokens.at("(")) {
      if (tokens.peek(1).isIn(QueryParser.CHANGES)) {
        throw SqlException.unsupported("COPY of the rows that a change returns");
      }
      return Optional.of(copyTo(tokens.parenthesized(query)));
    }
    QualifiedName table = tokens.qualifiedName();
    List<String> columns = tokens.optionalNames();
    if (!tokens.accept("from")) {
      return Optional.of(copyTo(select(table, columns)));
    }
    Statement copy = new UtilityStatement.CopyFrom(table, columns, path("stdin"), options());
    tokens.refuseAny(Set.of("where"), "COPY ...");
    return Optional.of(copy);
  }

  private Statement copyTo(DataStatement.Query source) {
    tokens.expect("to");
    return new UtilityStatement.CopyTo(source, path("stdout"), options());
  }

  private static DataStatement.Query select(QualifiedName table, List<String> columns) {
    String list = columns.stream().map(CopyParser::quote).collect(Collectors.joining(", "));
    String schema = table.schema() == null ? "" : quote(table.schema()) + ".";
    String sql =
        "SELECT " + (list.isEmpty() ? "*" : list) + " FROM " + schema + quote(table.name());
    return new DataStatement.Query(sql, StatementParser.parseQuery(sql));
  }

  private static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private @Nullable String path(String stream) {
    tokens.refuseAny(Set.of("program"), "COPY with");
    return tokens.accept(stream) ? null : tokens.string();
  }

  private Map<String, String> options() {
    tokens.accept("with");
    if (tokens.at("(")) {
      return OptionParser.options(tokens);
    }
    Map<String, String> options = new LinkedHashMap<>();
    while (!tokens.atStatementEnd() && !tokens.at("where")) {
      if (tokens.at("csv") || tokens.at("binary")) {
        OptionParser.put(options, "format", tokens.next().text());
      } else if (tokens.accept("header")) {
        OptionParser.put(options, "header", "true");
      } else if (tokens.accept("force")) {
        String name = tokens.accept("not") ? "force_not_" : "force_";
        OptionParser.put(options, name + tokens.label(), OptionParser.columns(tokens));
      } else {
        String name = tokens.label();
        tokens.accept("as");
        OptionParser.put(options, name, tokens.string());
      }
    }
    return options;
  }
}
