package dev.lanternfish.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The name of a table or view. Without a schema, the search path decides. */
public record QualifiedName(@Nullable String schema, String name) {
  public static final String DATABASE = "lanternfish";

  /**
   * All parts but the last make up the schema, so {@code lake.support.tickets} lies in the schema
   * "lake.support", which catalog lake provides. The cluster's one database may stand before it.
   */
  public static QualifiedName of(List<String> parts) {
    int first = parts.size() > 2 && parts.getFirst().equals(DATABASE) ? 1 : 0;
    return new QualifiedName(
        parts.size() == 1 ? null : String.join(".", parts.subList(first, parts.size() - 1)),
        parts.getLast());
  }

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
