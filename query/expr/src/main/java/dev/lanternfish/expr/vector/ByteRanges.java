package dev.lanternfish.expr.vector;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.Arrays;

/**
 * Strings of bytes that lie in one array: row {@code i} is from {@code starts[i]} up to {@code
 * ends[i]}.
 */
public record ByteRanges(byte[] data, int[] starts, int[] ends) {
  public int length(int row) {
    return ends[row] - starts[row];
  }

  public Slice slice(int row) {
    return Slices.wrappedBuffer(data, starts[row], length(row));
  }

  public int compare(int row, ByteRanges other, int otherRow) {
    return Arrays.compareUnsigned(
        data, starts[row], ends[row], other.data, other.starts[otherRow], other.ends[otherRow]);
  }

  public boolean equal(int row, ByteRanges other, int otherRow) {
    return Arrays.equals(
        data, starts[row], ends[row], other.data, other.starts[otherRow], other.ends[otherRow]);
  }
}
