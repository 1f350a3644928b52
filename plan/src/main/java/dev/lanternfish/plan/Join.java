package dev.lanternfish.plan;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads all of {@code right}, then streams {@code left} past it. A pair of rows matches if its keys
 * are equal and the residual is true. With no keys, every pair is tried.
 *
 * @param residual over the left columns followed by the right ones, whatever the kind
 */
public record Join(
    Kind kind, PlanNode left, PlanNode right, List<Key> keys, @Nullable Expr residual)
    implements PlanNode {
  /** Two columns whose values hash and compare alike, each counted within its own side. */
  public record Key(int left, int right, boolean nullsEqual) {}

  /** The first five put out the left columns and then the right ones. */
  public enum Kind {
    INNER,
    LEFT,
    RIGHT,
    FULL,
    /** LEFT, but a second match for a left row fails with 21000, as a scalar subquery does. */
    SINGLE,
    /** The left rows that have a match, once each. */
    SEMI,
    /** The left rows that have no match. */
    ANTI,
    /** The right rows that have a match, once each. */
    RIGHT_SEMI,
    /** The right rows that have no match. */
    RIGHT_ANTI,
    /**
     * Each left row and a boolean: the three-valued OR of the residual over the right rows with
     * equal keys. So it is true on a match, else NULL if the residual was ever NULL, else false.
     */
    MARK,
    /**
     * Each left row and the value of {@code left key IN (right keys)}. There is one key and no
     * residual, and each task has all the right rows. It is false if there are none, else true on a
     * match, else NULL if the left key or any right key is NULL, else false.
     */
    IN_MARK
  }

  @Override
  public List<SqlType> types() {
    return switch (kind) {
      case INNER, LEFT, RIGHT, FULL, SINGLE ->
          Stream.concat(left.types().stream(), right.types().stream()).toList();
      case SEMI, ANTI -> left.types();
      case RIGHT_SEMI, RIGHT_ANTI -> right.types();
      case MARK, IN_MARK ->
          Stream.concat(left.types().stream(), Stream.of(SqlType.BOOLEAN)).toList();
    };
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(left, right);
  }
}
