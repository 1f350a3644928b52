package dev.lanternfish.engine.session;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.type.Column;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a statement that was run in this process.
 *
 * @param rows each value in PostgreSQL's text form, or null
 * @param truncated whether rows beyond the limit were left out
 */
public record QueryResult(
    List<Column> columns,
    List<List<@Nullable String>> rows,
    boolean truncated,
    String tag,
    List<String> notices,
    CallStats used) {
  QueryResult limitedTo(int maxRows) {
    return rows.size() <= maxRows
        ? this
        : new QueryResult(columns, rows.subList(0, maxRows), true, tag, notices, used);
  }

  QueryResult withNotice(String notice) {
    return new QueryResult(
        columns,
        rows,
        truncated,
        tag,
        Stream.concat(notices.stream(), Stream.of(notice)).toList(),
        used);
  }
}
