package dev.lanternfish.tables.parquet;

import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import java.io.IOException;
import org.apache.parquet.column.values.bitpacking.Packer;

/**
 * DuckDB takes the deltas of 32-bit integers without overflow, so they can have 33 bits, which
 * Trino's decoder refuses. Their low 32 bits give the same values.
 */
final class WideDeltas {
  private static final int GROUP = 8;

  private WideDeltas() {}

  /** The same page with such deltas cut, given where its DELTA_BINARY_PACKED values start. */
  static Slice narrow(Slice page, int start) throws IOException {
    if (start == page.length()) {
      return page;
    }
    SliceInput in = page.getInput();
    in.setPosition(start);
    long blockValues = varint(in);
    int miniblocks = Math.toIntExact(varint(in));
    long left = varint(in) - 1;
    var out = new DynamicSliceOutput(0);
    int copied = 0;
    for (boolean first = true; left > 0; first = false) {
      // The page's first value, and each block's least delta.
      for (int skipped = first ? 2 : 1; skipped > 0; skipped--) {
        var _ = varint(in);
      }
      int groups = Math.toIntExact(blockValues / miniblocks / GROUP);
      int widthsAt = (int) in.position();
      int widthsOut = out.size() + widthsAt - copied;
      in.setPosition((long) widthsAt + miniblocks);
      for (int i = 0; i < miniblocks && left > 0; i++, left -= (long) groups * GROUP) {
        int width = page.getUnsignedByte(widthsAt + i);
        if (width <= Integer.SIZE) {
          var _ = in.skip((long) groups * width);
          continue;
        }
        out.writeBytes(page, copied, (int) in.position() - copied);
        out.getUnderlyingSlice().setByte(widthsOut + i, Integer.SIZE);
        long[] deltas = new long[GROUP];
        for (int group = 0; group < groups; group++) {
          Packer.LITTLE_ENDIAN
              .newBytePackerForLong(width)
              .unpack8Values(in.readSlice(width).toByteBuffer().slice(), 0, deltas, 0);
          for (long delta : deltas) {
            out.writeInt((int) delta);
          }
        }
        copied = (int) in.position();
      }
    }
    if (copied == 0) {
      return page;
    }
    out.writeBytes(page, copied, page.length() - copied);
    return out.slice();
  }

  private static long varint(SliceInput in) throws IOException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IOException("a number in a page is too long");
  }
}
