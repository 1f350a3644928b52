package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.ParsedStatement;
import dev.lanternfish.sql.statement.Statement;
import java.util.List;
import java.util.Set;

/** Turns SQL text into statements. */
public final class SqlParser {
  private SqlParser() {}

  /** The statements between the semicolons, leaving out empty ones. */
  public static List<Statement> parse(String sql) {
    return parseScript(sql).stream().map(ParsedStatement::statement).toList();
  }

  /** The names and keywords in a text. */
  public static Set<String> words(String sql) {
    return StatementParser.words(sql);
  }

  public static List<ParsedStatement> parseScript(String sql) {
    return StatementParser.parseAll(sql);
  }

  public static int countTokens(String sql) {
    return StatementParser.countTokens(sql);
  }
}
