package dev.lanternfish.calls.batch;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The keys of a {@link BatchFile}'s inputs, in a small file beside it. */
final class BatchKeys {
  private BatchKeys() {}

  static ObjectStore.Upload create(ObjectStore store, BatchFile file) {
    return store.create(keyOf(file));
  }

  static void write(List<CallKey> keys, ObjectStore.Upload out) {
    ByteBuffer bytes = ByteBuffer.allocate(keys.size() * CallKey.BYTES);
    keys.forEach(key -> key.write(bytes));
    out.write(bytes.array(), 0, bytes.capacity());
  }

  /** They have no checksum, since a wrong key only leaves a repeat in its batch. */
  static List<CallKey> read(ObjectStore store, BatchFile file) {
    ByteBuffer bytes = ByteBuffer.wrap(store.require(keyOf(file), () -> store.get(keyOf(file))));
    List<CallKey> keys = new ArrayList<>();
    while (bytes.remaining() >= CallKey.BYTES) {
      keys.add(CallKey.read(bytes));
    }
    return keys;
  }

  private static String keyOf(BatchFile file) {
    return file.key() + "-keys";
  }
}
