package dev.lanternfish.calls.answers;

import dev.lanternfish.cluster.Deal;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Checks every byte of a {@link Segment}, where a reader would use what is left of it. */
public final class SegmentCheck {
  private SegmentCheck() {}

  /** Throws, naming the file, if it is a segment that is missing or damaged. */
  public static void verify(ObjectStore store, String key) {
    if (Segment.Name.parse(key).isPresent()
        && !isSound(store.get(key).orElseThrow(() -> StoreException.missing(store.uri(key))))) {
      throw StoreException.damaged(store.uri(key), null);
    }
  }

  private static boolean isSound(byte[] file) {
    ByteBuffer in = ByteBuffer.wrap(file);
    int bareOffsetsEnd = Integer.BYTES * (1 + Segment.OFFSETS);
    if (file.length < bareOffsetsEnd + Records.HEADER_BYTES) {
      return false;
    }
    boolean old = in.getInt(0) == Segment.VERSION_1;
    int offsets = Integer.BYTES + (old ? 0 : Records.HEADER_BYTES);
    int records = old ? bareOffsetsEnd : Integer.BYTES;
    return (old || in.getInt(0) == Segment.VERSION_2)
        && in.getInt(offsets + Deal.SHARDS * Integer.BYTES) == file.length
        && Records.scan(Arrays.copyOfRange(file, records, file.length), (_, _) -> {});
  }
}
