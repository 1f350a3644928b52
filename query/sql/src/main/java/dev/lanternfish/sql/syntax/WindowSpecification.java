package dev.lanternfish.sql.syntax;

import dev.lanternfish.plan.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What follows OVER, or defines a named window.
 *
 * @param base the named window that this one builds on
 * @param bare whether it is only that name, without parentheses, and so takes its frame too
 */
public record WindowSpecification(
    @Nullable String base,
    boolean bare,
    List<Expression> partitionBy,
    List<SortItem> orderBy,
    @Nullable Frame frame) {
  public record Frame(Window.Unit unit, Bound start, Bound end, Window.Exclusion exclusion) {}

  public record Bound(Window.BoundKind kind, @Nullable Expression offset) {}
}
