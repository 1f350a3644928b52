package dev.lanternfish.sql;

import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;

/**
 * A place where a query's text names a relation.
 *
 * @param alias its own name, if it has none
 * @param start the offset of the name, or of the word TABLE before it
 * @param aliasEnd where the alias ends, which is {@code end} if there is none
 * @param sampleEnd where TABLESAMPLE ends, which is {@code aliasEnd} if there is none
 * @param byPosition whether an alias list names the columns, its own or that of a join around it
 */
public record Mention(
    Kind kind,
    QualifiedName name,
    FromItem.Alias alias,
    int start,
    int end,
    int aliasEnd,
    int sampleEnd,
    boolean byPosition) {
  public enum Kind {
    FROM_ITEM,
    /** {@code TABLE name}. */
    TABLE_QUERY
  }

  public Mention(Kind kind, QualifiedName name, int start, int end) {
    this(kind, name, new FromItem.Alias(name.name(), List.of()), start, end, end, end, false);
  }

  public Mention readByPosition() {
    return new Mention(kind, name, alias, start, end, aliasEnd, sampleEnd, true);
  }
}
