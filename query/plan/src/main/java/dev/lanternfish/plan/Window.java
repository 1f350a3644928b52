package dev.lanternfish.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its task's input by partition and order, and adds one column for each function. If it
 * {@link #isPaced}, its rows arrive sorted, and leave in that order as soon as they can.
 *
 * @param peerOrder sorts the rows that tie in the order, and leaves them peers
 */
public record Window(
    PlanNode input,
    List<Integer> partitionBy,
    List<SortKey> orderBy,
    List<Function> functions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SortKey> peerOrder)
    implements PlanNode.Unary {
  /**
   * A function that only the planner calls. It divides the texts that pass its filter into arrays
   * of under a megabyte, and gives each at one row, in order. Other rows get NULL.
   */
  public static final String TEXT_PARTS = "text_parts";

  public Window {
    peerOrder = peerOrder == null ? List.of() : peerOrder;
  }

  /**
   * A window function or an aggregate, under PostgreSQL's name.
   *
   * @param filter an aggregate's boolean column; rows where it is not true are left out
   */
  public record Function(
      String function,
      List<Integer> arguments,
      @Nullable Integer filter,
      Frame frame,
      SqlType type) {}

  public record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {}

  /**
   * One end of a frame.
   *
   * @param offset for PRECEDING and FOLLOWING, a column. Under ROWS and GROUPS it holds the bigint
   *     distance. Under RANGE it holds the bounding value itself: the one ordering column plus or
   *     minus the distance, in that column's type.
   */
  public record Bound(BoundKind kind, @Nullable Integer offset) {}

  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  @Override
  public List<SqlType> types() {
    return Stream.concat(input.types().stream(), functions.stream().map(Function::type)).toList();
  }
}
