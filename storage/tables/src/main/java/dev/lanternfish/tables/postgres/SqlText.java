package dev.lanternfish.tables.postgres;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;

/** Names and values as PostgreSQL reads them, whatever its settings. */
final class SqlText {
  private SqlText() {}

  static String identifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** A quote is written by its code, since the driver misreads a doubled one in such a string. */
  static String literal(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "\\047") + "'";
  }

  static String cast(String value, SqlType type) {
    return type.kind() == Kind.ARRAY
        ? cast(value, type.elementType()) + "[]"
        : value + "::pg_catalog." + type.kind().catalogName();
  }
}
