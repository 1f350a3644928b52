package dev.lanternfish.exec.exchange;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.expr.key.Hashing;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.util.List;

/** Gives each row to the inlet that its keys pick, gathered into pages of a useful size. */
public final class HashSink extends BatchingSink {
  /**
   * The rows of one task all agree in what picked the task, so drivers must go by something else.
   */
  public enum Level {
    TASKS(0x9E3779B97F4A7C15L),
    DRIVERS(0xC2B2AE3D27D4EB4FL);

    private final long multiplier;

    Level(long multiplier) {
      this.multiplier = multiplier;
    }

    int pick(long hash, int choices) {
      return (int) Math.unsignedMultiplyHigh(hash * multiplier, choices);
    }
  }

  private final int[] keys;
  private final List<SqlType> keyTypes;
  private final Level level;

  public HashSink(
      List<? extends Inlet> inlets,
      List<SqlType> types,
      List<Integer> keys,
      Level level,
      Reservation memory) {
    super(inlets, types, inlets.size(), BUFFER_BYTES, memory);
    this.keys = keys.stream().mapToInt(Integer::intValue).toArray();
    this.keyTypes = keys.stream().map(types::get).toList();
    this.level = level;
  }

  /** A bigint key that sends its row to the given one of a task's drivers. */
  public static long keyFor(int driver, int drivers) {
    for (long key = 0; ; key++) {
      List<SqlType> types = List.of(SqlType.BIGINT);
      long hash = Hashing.hashRows(types, Values.page(types, List.of(List.of(key))))[0];
      if (Level.DRIVERS.pick(hash, drivers) == driver) {
        return key;
      }
    }
  }

  @Override
  void append(Page page) {
    int rows = page.getPositionCount();
    long[] hashes = Hashing.hashRows(keyTypes, page.getColumns(keys));
    int[] targets = new int[rows];
    int[] starts = new int[inlets.size() + 1];
    for (int row = 0; row < rows; row++) {
      targets[row] = level.pick(hashes[row], inlets.size());
      starts[targets[row] + 1]++;
    }
    for (int target = 0; target < inlets.size(); target++) {
      starts[target + 1] += starts[target];
    }
    int[] byTarget = new int[rows];
    int[] ends = starts.clone();
    for (int row = 0; row < rows; row++) {
      byTarget[ends[targets[row]]++] = row;
    }
    append(page, byTarget, starts);
  }

  private void append(Page page, int[] byTarget, int[] starts) {
    int[] positions = new int[byTarget.length];
    for (int target = 0; target < buffers.size(); target++) {
      buffers.get(target).declarePositions(starts[target + 1] - starts[target]);
    }
    for (int column = 0; column < page.getChannelCount(); column++) {
      Block block = page.getBlock(column);
      for (int i = 0; i < positions.length; i++) {
        positions[i] = block.getUnderlyingValuePosition(byTarget[i]);
      }
      for (int target = 0; target < buffers.size(); target++) {
        buffers
            .get(target)
            .getBlockBuilder(column)
            .appendPositions(
                block.getUnderlyingValueBlock(),
                positions,
                starts[target],
                starts[target + 1] - starts[target]);
      }
    }
  }

  @Override
  void send(int buffer, Page page) {
    inlets.get(buffer).add(page);
  }
}
