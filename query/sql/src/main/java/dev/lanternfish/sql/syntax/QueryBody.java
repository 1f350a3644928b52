package dev.lanternfish.sql.syntax;

import dev.lanternfish.plan.logical.Rel;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a query's rows come from. */
public sealed interface QueryBody
    permits QueryExpression, QueryBody.Select, QueryBody.ValuesList, QueryBody.SetOperation {
  /** {@code distinctOn} is empty for a plain DISTINCT. */
  record Select(
      boolean distinct,
      List<Expression> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable Expression where,
      GroupBy groupBy,
      @Nullable Expression having,
      Map<String, WindowSpecification> windows)
      implements QueryBody {
    /** {@code TABLE name}. */
    public static Select all(QualifiedName table) {
      return of(
          List.of(new SelectItem(new Expression.Star(List.of()), null)),
          List.of(new FromItem.TableName(table, null)));
    }

    public static Select of(List<SelectItem> items, List<FromItem> from) {
      return new Select(false, List.of(), items, from, null, GroupBy.NONE, null, Map.of());
    }
  }

  record SelectItem(Expression value, @Nullable String alias) {}

  record ValuesList(List<List<Expression>> rows) implements QueryBody {}

  /** One operator between two or more operands, applied from the left. */
  record SetOperation(Rel.SetKind kind, List<QueryBody> operands) implements QueryBody {}
}
