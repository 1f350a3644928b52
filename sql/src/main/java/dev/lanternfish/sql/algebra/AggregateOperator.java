package dev.lanternfish.sql.algebra;

import dev.lanternfish.core.type.SqlType;
import java.util.Locale;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.Optionality;

/**
 * An aggregate or window function under PostgreSQL's name. {@code count} in an Aggregate and {@code
 * grouping} are Calcite's own operators instead.
 */
public final class AggregateOperator extends SqlAggFunction {
  private final String function;
  private final boolean filtered;
  private final boolean groups;

  public AggregateOperator(String function, SqlType resultType) {
    this(function, resultType, false, false);
  }

  public AggregateOperator(String function, SqlType resultType, boolean filtered, boolean groups) {
    super(
        function + (filtered ? " FILTER" : "") + (groups ? " GROUPS" : ""),
        null,
        SqlKind.OTHER_FUNCTION,
        binding -> RelTypes.toRel(resultType),
        null,
        null,
        SqlFunctionCategory.USER_DEFINED_FUNCTION,
        false,
        false,
        Optionality.OPTIONAL);
    this.function = function;
    this.filtered = filtered;
    this.groups = groups;
  }

  /** PostgreSQL's name for one of our aggregates or Calcite's. */
  public static String functionName(SqlAggFunction function) {
    return function instanceof AggregateOperator ours
        ? ours.function
        : function.getName().toLowerCase(Locale.ROOT);
  }

  /** Whether the last operand of this RexOver is its FILTER, for which Calcite has no place. */
  public boolean filtered() {
    return filtered;
  }

  /** Whether this RexOver's ROWS frame stands for a GROUPS frame, which Calcite lacks. */
  public boolean groups() {
    return groups;
  }
}
