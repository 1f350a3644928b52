package dev.lanternfish.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param enough a left column of bigints. An inner join may leave out a row's pairs after so many
 */
public record Join(
    JoinKind kind,
    PlanNode left,
    PlanNode right,
    List<Key> keys,
    @Nullable Expr residual,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer enough)
    implements PlanNode {
  public Join(
      JoinKind kind, PlanNode left, PlanNode right, List<Key> keys, @Nullable Expr residual) {
    this(kind, left, right, keys, residual, null);
  }

  /** Two columns whose values hash and compare alike, each counted within its own side. */
  public record Key(int left, int right, boolean nullsEqual) {}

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

  /** If not, it reads no further on its left once its right has turned out empty. */
  public boolean keepsUnmatchedLeft() {
    return switch (kind) {
      case LEFT, FULL, SINGLE, ANTI, MARK, IN_MARK -> true;
      case INNER, RIGHT, SEMI, RIGHT_SEMI, RIGHT_ANTI -> false;
    };
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(left, right);
  }
}
