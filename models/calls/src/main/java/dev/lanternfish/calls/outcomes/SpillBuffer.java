package dev.lanternfish.calls.outcomes;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.SqlException;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.SliceOutput;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Bytes that only grow, in chunks that go to disk once the node's share of memory is used up. */
final class SpillBuffer {
  private static final int CHUNK_BYTES = 32 << 10;

  private final Texts texts;
  private final NavigableMap<Integer, Texts.Text> chunksByOffset = new TreeMap<>();
  private final DynamicSliceOutput tail = new DynamicSliceOutput(0);
  private int tailOffset;
  private boolean diskFailed;

  SpillBuffer(Texts texts) {
    this.texts = texts;
  }

  int size() {
    return tailOffset + tail.size();
  }

  /** Where to write one record, which then lies within one chunk. */
  SliceOutput nextRecord() {
    if (tail.size() >= CHUNK_BYTES && !diskFailed) {
      try {
        chunksByOffset.put(tailOffset, texts.keep(tail.copySlice()));
        tailOffset = size();
        tail.reset();
      } catch (SqlException e) {
        diskFailed = true;
      }
    }
    return tail;
  }

  byte[] readRecord(int offset, int length) {
    if (offset >= tailOffset) {
      return tail.slice().getBytes(offset - tailOffset, length);
    }
    var chunk = requireNonNull(chunksByOffset.floorEntry(offset));
    int from = offset - chunk.getKey();
    return Arrays.copyOfRange(chunk.getValue().read(), from, from + length);
  }

  void copyTo(SliceOutput out) {
    chunksByOffset.values().forEach(chunk -> out.writeBytes(chunk.read()));
    out.writeBytes(tail.slice());
  }

  void release() {
    chunksByOffset.values().forEach(Texts.Text::release);
  }
}
