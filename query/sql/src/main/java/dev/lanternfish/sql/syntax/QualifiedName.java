package dev.lanternfish.sql.syntax;

import org.jspecify.annotations.Nullable;

/** The name of a table or view. Without a schema, the search path decides. */
public record QualifiedName(@Nullable String schema, String name) {
  public static final String DATABASE = "lanternfish";

  /** An identifier as a list in a setting spells it, with quotes unless it is a plain word. */
  public static String quoted(String identifier) {
    return identifier.matches("[a-z_][a-z0-9_$]*")
        ? identifier
        : '"' + identifier.replace("\"", "\"\"") + '"';
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
