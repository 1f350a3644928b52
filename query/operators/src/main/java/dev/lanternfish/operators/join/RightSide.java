package dev.lanternfish.operators.join;

import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.operators.hash.Partitions;
import org.jspecify.annotations.Nullable;

/**
 * All the right rows of a join: a table in memory, or else partitions on disk that the left rows
 * must join.
 */
record RightSide(
    @Nullable JoinTable table, @Nullable Spilled spilled, boolean isEmpty, boolean hasNullKey) {
  record Spilled(Partitions left, Partitions right) {
    static Spilled create(JoinSpec spec, int depth, OperatorContext owner) {
      return new Spilled(
          new Partitions(spec.leftTypes(), spec.leftKeys(), depth, owner),
          new Partitions(spec.rightTypes(), spec.rightKeys(), depth, owner));
    }
  }
}
