package dev.lanternfish.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query with its WITH, ORDER BY and limits. */
public record QueryExpression(With with, QueryBody body, List<SortItem> orderBy, Limits limits)
    implements QueryBody {
  public record Limits(@Nullable Expression offset, @Nullable Expression count, boolean withTies) {
    public static final Limits NONE = new Limits(null, null, false);
  }

  public static QueryExpression of(QueryBody body) {
    return body instanceof QueryExpression query
        ? query
        : new QueryExpression(With.NONE, body, List.of(), Limits.NONE);
  }
}
