package dev.lanternfish.exec.page;

import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import java.util.Optional;

/**
 * Encodes a block in four bytes a value, if each is a float that was widened to a double. Blocks
 * hold the numbers of embeddings in that way.
 */
final class FloatBlocks {
  private static final int CHUNK = 2048;

  private FloatBlocks() {}

  /** Whether it is long, and would come back bit for bit. */
  static boolean fits(LongArrayBlock block) {
    long[] bits = block.getRawValues();
    int first = block.getRawValuesOffset();
    boolean fits = block.getPositionCount() >= CHUNK && !block.mayHaveNull();
    for (int i = first; fits && i < first + block.getPositionCount(); i++) {
      float value = narrow(bits[i]);
      fits = widen(value) == bits[i] && !Float.isNaN(value);
    }
    return fits;
  }

  static void write(SliceOutput out, LongArrayBlock block) {
    long[] bits = block.getRawValues();
    float[] chunk = new float[CHUNK];
    out.writeInt(block.getPositionCount());
    for (int done = 0; done < block.getPositionCount(); done += CHUNK) {
      int count = Math.min(CHUNK, block.getPositionCount() - done);
      for (int i = 0, first = block.getRawValuesOffset() + done; i < count; i++) {
        chunk[i] = narrow(bits[first + i]);
      }
      out.writeFloats(chunk, 0, count);
    }
  }

  static Block read(SliceInput in) {
    long[] bits = new long[in.readInt()];
    float[] chunk = new float[CHUNK];
    for (int done = 0; done < bits.length; done += CHUNK) {
      int count = Math.min(CHUNK, bits.length - done);
      in.readFloats(chunk, 0, count);
      for (int i = 0; i < count; i++) {
        bits[done + i] = widen(chunk[i]);
      }
    }
    return new LongArrayBlock(bits.length, Optional.empty(), bits);
  }

  private static float narrow(long bits) {
    return (float) Double.longBitsToDouble(bits);
  }

  private static long widen(float value) {
    return Double.doubleToRawLongBits(value);
  }
}
