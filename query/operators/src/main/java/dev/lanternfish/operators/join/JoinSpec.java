package dev.lanternfish.operators.join;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.nearest.Codebook;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.JoinKind;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a join's parts need to know of its plan node, worked out once. */
record JoinSpec(
    Join node,
    List<SqlType> leftTypes,
    List<SqlType> rightTypes,
    List<Integer> leftKeys,
    List<Integer> rightKeys,
    @Nullable Nearness nearness,
    Function<String, Optional<Codebook>> codebooks) {
  JoinSpec(Join node, Function<String, Optional<Codebook>> codebooks) {
    this(
        node,
        node.left().types(),
        node.right().types(),
        node.keys().stream().map(Join.Key::left).toList(),
        node.keys().stream().map(Join.Key::right).toList(),
        Nearness.of(node).orElse(null),
        codebooks);
  }

  JoinKind kind() {
    return node.kind();
  }

  /** What each probing driver keeps for a right row. */
  long proberBytesPerRow() {
    return nearness == null ? 0 : nearness.bytesPerRightRow();
  }

  boolean putsOutPairs() {
    return kind().putsOutPairs();
  }

  /** Whether the output depends on which right rows found a match. */
  boolean marksRight() {
    return switch (kind()) {
      case RIGHT, FULL, RIGHT_SEMI, RIGHT_ANTI -> true;
      case INNER, LEFT, SINGLE, SEMI, ANTI, MARK, IN_MARK -> false;
    };
  }

  /** Whether a left row can reach the output without a match. */
  boolean keepsUnmatchedLeft() {
    return node.keepsUnmatchedLeft();
  }

  /** Whether it adds NULLs to left rows. They leave after the other rows of their page. */
  boolean padsLeft() {
    return putsOutPairs() && keepsUnmatchedLeft();
  }
}
