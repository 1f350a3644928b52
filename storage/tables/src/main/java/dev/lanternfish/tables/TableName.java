package dev.lanternfish.tables;

public record TableName(String schema, String name) {
  /** As PostgreSQL's errors show it. */
  @Override
  public String toString() {
    return name;
  }
}
