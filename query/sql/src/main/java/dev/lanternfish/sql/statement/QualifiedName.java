package dev.lanternfish.sql.statement;

import org.jspecify.annotations.Nullable;

/** The name of a table or view. Without a schema, the search path decides. */
public record QualifiedName(@Nullable String schema, String name) {
  public static final String DATABASE = "lanternfish";

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
