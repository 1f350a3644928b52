package dev.lanternfish.sql;

import dev.lanternfish.sql.statement.QualifiedName;
import dev.lanternfish.sql.syntax.FromItem;
import org.jspecify.annotations.Nullable;

/**
 * A place where a query's text names a relation or calls a function.
 *
 * @param start the offset of the name, or of the word TABLE before it
 */
public record Mention(
    Kind kind, QualifiedName name, int start, int end, FromItem.@Nullable Alias alias) {
  public enum Kind {
    FROM_ITEM,
    /** {@code TABLE name}. */
    TABLE_QUERY,
    CALL
  }
}
