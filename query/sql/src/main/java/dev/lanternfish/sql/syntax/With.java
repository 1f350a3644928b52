package dev.lanternfish.sql.syntax;

import java.util.List;

/** A WITH clause. */
public record With(boolean recursive, List<Item> items) {
  public static final With NONE = new With(false, List.of());

  public record Item(String name, List<String> columnNames, QueryExpression query) {}
}
