package dev.lanternfish.plan;

import com.google.common.collect.ImmutableList;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Joins each row with the rows of set-returning functions, such as {@code unnest} and {@code
 * generate_series}, in order. Several functions advance side by side, and those that end early give
 * NULLs. It puts out the input's columns, each function's, and the ordinal if asked.
 *
 * @param ordinality whether to add a bigint that counts from 1 for each input row
 * @param outer whether a row for which nothing is generated is kept, once, with NULLs
 */
public record Generate(PlanNode input, List<Function> functions, boolean ordinality, boolean outer)
    implements PlanNode.Unary {
  public record Function(String function, List<Expr> arguments, List<SqlType> types) {}

  @Override
  public List<SqlType> types() {
    ImmutableList.Builder<SqlType> types = ImmutableList.<SqlType>builder().addAll(input.types());
    functions.forEach(function -> types.addAll(function.types()));
    return (ordinality ? types.add(SqlType.BIGINT) : types).build();
  }
}
