package dev.lanternfish.catalog;

/** A schema. Each session's temporary relations lie in a schema that has no entry. */
public record SchemaEntry(String name, Access access) {
  public static final String PUBLIC = "public";
  public static final String TEMPORARY_PREFIX = "pg_temp_";

  public static String temporary(int processId) {
    return TEMPORARY_PREFIX + processId;
  }
}
