package dev.lanternfish.plan;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of the splits that its task is given.
 *
 * @param columns positions in the source's columns, or those of hidden ones, which are negative
 * @param filter a condition over this node's output that may be used to skip files and row groups.
 *     A {@link Filter} above applies it to rows, so any conjunct may be ignored.
 */
public record Scan(ScanSource source, List<Integer> columns, @Nullable Expr filter)
    implements PlanNode {
  /** The hidden text column of a table that names the data file of each row. */
  public static final int FILE_PATH = -1;

  /** The hidden bigint column of a table that gives each row's position in its file, from 0. */
  public static final int ROW_POSITION = -2;

  /**
   * The hidden text column that names the file to which a row was first written. With {@link
   * #FIRST_POSITION} it is the row's identity, which lasts until the row itself is changed. See
   * journal/row-identity.md.
   */
  public static final int FIRST_FILE = -3;

  /** The hidden bigint column that gives a row's position in its {@link #FIRST_FILE}. */
  public static final int FIRST_POSITION = -4;

  /**
   * With {@link #TRACE_NUMBER}, the hidden columns in which a materialized view notes what each of
   * its rows was made from. They are NULL in other tables. See journal/refresh-by-rows.md.
   */
  public static final int TRACE_FILE = -5;

  public static final int TRACE_NUMBER = -6;

  /**
   * A scan with this hidden column gives the rows that are marked as deleted, and no others. It is
   * always true.
   */
  public static final int MARKED = -7;

  /**
   * The hidden column in which a materialized view notes the texts that a row's answers are about,
   * as one digest after another. See journal/changing-a-view.md.
   */
  public static final int TEXT_DIGESTS = -8;

  @Override
  public List<SqlType> types() {
    return columns.stream()
        .map(
            column ->
                switch (column) {
                  case FILE_PATH, FIRST_FILE, TRACE_FILE -> SqlType.TEXT;
                  case ROW_POSITION, FIRST_POSITION, TRACE_NUMBER -> SqlType.BIGINT;
                  case TEXT_DIGESTS -> SqlType.BYTEA;
                  case MARKED -> SqlType.BOOLEAN;
                  default -> source.columns().get(column).type();
                })
        .toList();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of();
  }
}
