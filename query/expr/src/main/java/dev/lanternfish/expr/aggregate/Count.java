package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** count(*) and count(x). */
final class Count implements Accumulator {
  private long[] counts = {};

  @Override
  public void growTo(int groupCount) {
    counts = LongArrays.grow(counts, groupCount);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments, int from, int to) {
    boolean[] nulls = arguments.isEmpty() ? null : arguments.getFirst().nulls();
    for (int row = from; row < to; row++) {
      counts[groups[row]] += nulls != null && nulls[row] ? 0 : 1;
    }
  }

  @Override
  public boolean remove(List<Vector> arguments, int row) {
    boolean[] nulls = arguments.isEmpty() ? null : arguments.getFirst().nulls();
    counts[0] -= nulls != null && nulls[row] ? 0 : 1;
    return true;
  }

  @Override
  public void merge(int[] groups, Vector states) {
    long[] partial = states.longs();
    for (int row = 0; row < states.size(); row++) {
      counts[groups[row]] += partial[row];
    }
  }

  @Override
  public Object result(int group) {
    return counts[group];
  }

  @Override
  public Block results(SqlType type, int from, int to) {
    return new LongArrayBlock(to - from, Optional.empty(), Arrays.copyOfRange(counts, from, to));
  }

  @Override
  public long bytes() {
    return (long) counts.length * Long.BYTES;
  }
}
