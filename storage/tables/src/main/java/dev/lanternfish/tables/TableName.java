package dev.lanternfish.tables;

public record TableName(String schema, String name) {
  /** Tables that only help a write are here. No schema can have this name. */
  public static final String SCRATCH_SCHEMA = "";

  /** As PostgreSQL's errors show it. */
  @Override
  public String toString() {
    return name;
  }
}
