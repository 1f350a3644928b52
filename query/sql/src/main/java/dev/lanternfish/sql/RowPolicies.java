package dev.lanternfish.sql;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The row policies that apply to one command on a table. With no permissive one, no row passes.
 *
 * @param source the table with all its columns, of which a view may know only the first
 * @param openToUser whether the statement's own user could read these rows without a view
 */
public record RowPolicies(ScanSource source, List<Policy> policies, boolean openToUser) {
  /** What the messages of rows that fail a check have in common. They quote no value. */
  public static final String VIOLATION = "row violates row-level security policy";

  public record Policy(
      String name, boolean restrictive, @Nullable Condition using, @Nullable Condition check) {}

  /**
   * @param table what its text calls the table
   * @param columns what its text calls the table's first columns
   * @param catalog gives the one in which to bind it
   */
  public record Condition(
      String sql, QualifiedName table, List<String> columns, Supplier<BinderCatalog> catalog) {}
}
