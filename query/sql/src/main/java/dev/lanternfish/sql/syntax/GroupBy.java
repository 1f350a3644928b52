package dev.lanternfish.sql.syntax;

import java.util.List;

/**
 * GROUP BY, with ROLLUP, CUBE and GROUPING SETS multiplied out. A plain one has one set.
 *
 * @param distinct whether repeated sets are dropped
 */
public record GroupBy(List<List<Expression>> sets, boolean distinct) {
  public static final GroupBy NONE = new GroupBy(List.of(), false);
}
