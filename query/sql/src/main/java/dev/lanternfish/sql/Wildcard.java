package dev.lanternfish.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A place where a query's text takes the rows of some tables apart, as {@code *} and {@code (t).a}
 * do.
 *
 * @param tables in order. It is empty unless a list of their columns could take its place, as it
 *     could not over a join with USING, or in {@code ROW(t.*)}.
 */
public record Wildcard(int start, int end, List<Table> tables) {
  /**
   * @param mention where it is named, or null if it is not a relation's name, as for a subquery
   */
  public record Table(String alias, @Nullable Mention mention) {}
}
