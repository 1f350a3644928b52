package dev.lanternfish.tables.outside;

/**
 * A table's name within its catalog.
 *
 * @param schema a namespace, with dots between its levels
 */
public record OutsideName(String schema, String table) {
  @Override
  public String toString() {
    return schema + "." + table;
  }
}
