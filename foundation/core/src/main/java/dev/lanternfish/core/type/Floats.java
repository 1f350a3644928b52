package dev.lanternfish.core.type;

import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.Optional;
import java.util.RandomAccess;

/** A real[] value without NULLs, such as an embedding, that does not box its numbers. */
public final class Floats extends AbstractList<Double> implements RandomAccess {
  private final FloatBuffer numbers;

  /** Wraps little-endian floats, without copying them. */
  public Floats(byte[] littleEndian) {
    numbers = ByteBuffer.wrap(littleEndian).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
  }

  @Override
  public Double get(int index) {
    return (double) numbers.get(index);
  }

  @Override
  public int size() {
    return numbers.limit();
  }

  /** A block of these values, of which each must be one of this class. */
  static Block block(List<?> values) {
    int[] offsets = new int[values.size() + 1];
    for (int row = 0; row < values.size(); row++) {
      offsets[row + 1] = offsets[row] + ((Floats) values.get(row)).size();
    }
    long[] bits = new long[offsets[values.size()]];
    for (int row = 0; row < values.size(); row++) {
      FloatBuffer numbers = ((Floats) values.get(row)).numbers;
      for (int i = 0, start = offsets[row]; i < numbers.limit(); i++) {
        bits[start + i] = Double.doubleToRawLongBits(numbers.get(i));
      }
    }
    return ArrayBlock.fromElementBlock(
        values.size(),
        Optional.empty(),
        offsets,
        new LongArrayBlock(bits.length, Optional.empty(), bits));
  }
}
