package dev.lanternfish.sql;

import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.statement.Statement;
import java.util.List;

/** Turns SQL text into statements. */
public final class SqlParser {
  private SqlParser() {}

  /** The statements between the semicolons, leaving out empty ones. */
  public static List<Statement> parse(String sql) {
    return parseScript(sql).stream().map(ParsedStatement::statement).toList();
  }

  public static List<ParsedStatement> parseScript(String sql) {
    return StatementParser.parseAll(sql);
  }
}
