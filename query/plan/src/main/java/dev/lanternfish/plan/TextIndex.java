package dev.lanternfish.plan;

import com.google.common.base.Ascii;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A table's index of words, as a scan needs to know it.
 *
 * @param position that of its column in the table
 * @param root the key of its root file
 */
public record TextIndex(String name, int position, String language, String root) {
  /** A call that an index can answer, with its query. */
  public record Use(TextIndex index, String query) {}

  public static Optional<TextIndex> on(ScanSource source, int position, String language) {
    return source instanceof ScanSource.Table table
        ? table.textIndexes().stream()
            .filter(index -> index.position == position)
            .filter(index -> Ascii.equalsIgnoreCase(index.language, language))
            .findFirst()
        : Optional.empty();
  }

  /**
   * Empty unless the value, over a scan's output, calls the function on an indexed column, with a
   * constant query and that index's language.
   */
  public static Optional<Use> usedBy(Expr value, String function, Scan scan) {
    return value instanceof Expr.Call call
            && call.function().equals(function)
            && asStored(call.arguments().getFirst()) instanceof Expr.ColumnRef column
            && call.arguments().get(1) instanceof Expr.Constant(_, String query)
            && call.arguments().get(2) instanceof Expr.Constant(_, String language)
        ? on(scan.source(), scan.columns().get(column.index()), language)
            .map(index -> new Use(index, query))
        : Optional.empty();
  }

  /** The indexes that can choose a scan's rows for a condition over its output. */
  public static Stream<TextIndex> filtering(Expr condition, Scan scan) {
    if (condition instanceof Expr.Special(Expr.Form form, List<Expr> parts, _)
        && (form == Expr.Form.AND
            || (form == Expr.Form.OR
                && parts.stream().allMatch(part -> usedBy(part, "search", scan).isPresent())))) {
      return parts.stream().flatMap(part -> filtering(part, scan));
    }
    return usedBy(condition, "search", scan).stream().map(Use::index);
  }

  /** A varchar is cast to text, which changes no word. */
  private static Expr asStored(Expr text) {
    return text instanceof Expr.Special cast
            && cast.form() == Expr.Form.CAST
            && cast.type().equals(SqlType.TEXT)
        ? cast.arguments().getFirst()
        : text;
  }
}
