package dev.lanternfish.exec.call;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.RowCodec;
import io.trino.spi.Page;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a replay ask about the rows that were already paid for, so that a LIMIT's allowance is
 * spent once. It puts out the rows that earlier attempts began with, and then its input without
 * them. Every attempt's input must be the same rows, in any order. A sorted input stays sorted.
 */
final class SameRowsFirst implements Operator {

  private final FirstInput.Attempt attempt;
  private final boolean remembers;
  private final Reservation memory;
  private final RowCodec codec;
  private final ArrayDeque<Page> output;

  /** The rows that were put out ahead of the input, and have not come from it yet. */
  private final Multiset<ByteBuffer> ahead = HashMultiset.create();

  private boolean inputEnded;

  /**
   * @param remembers false if rows may start in another order, and are remembered as they do
   */
  SameRowsFirst(
      FirstInput.Attempt attempt, boolean remembers, List<SqlType> types, Reservation memory) {
    this.attempt = attempt;
    this.remembers = remembers;
    this.memory = memory;
    codec = RowCodec.ofAllColumns(types);
    output = new ArrayDeque<>(attempt.earlierPages());
    for (Page page : output) {
      for (int position = 0; position < page.getPositionCount(); position++) {
        ahead.add(row(page, position));
      }
    }
    memory.forceResize(attempt.earlierBytes());
  }

  private ByteBuffer row(Page page, int position) {
    return ByteBuffer.wrap(codec.encode(page, position));
  }

  @Override
  public boolean needsInput() {
    return output.isEmpty();
  }

  @Override
  public void addInput(Page page) {
    Page fresh = ahead.isEmpty() ? page : withoutThoseAhead(page);
    if (fresh.getPositionCount() > 0) {
      if (remembers) {
        attempt.remember(fresh, memory);
      }
      output.add(fresh);
    }
  }

  private Page withoutThoseAhead(Page page) {
    int[] kept =
        IntStream.range(0, page.getPositionCount())
            .filter(position -> !ahead.remove(row(page, position)))
            .toArray();
    return page.copyPositions(kept, 0, kept.length);
  }

  @Override
  public void finish() {
    inputEnded = true;
    if (!ahead.isEmpty()) {
      throw new SqlException(SqlState.INTERNAL_ERROR, "a replay did not find the same rows again");
    }
  }

  @Override
  public @Nullable Page getOutput() {
    return output.poll();
  }

  @Override
  public boolean isFinished() {
    return inputEnded && output.isEmpty();
  }
}
