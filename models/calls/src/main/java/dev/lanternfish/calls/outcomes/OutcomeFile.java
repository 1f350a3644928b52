package dev.lanternfish.calls.outcomes;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.store.StoreException;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Some of a table's entries, first on their home and then in the store. A file holds the length and
 * the hash of its index, the index, and the outcomes' bytes in the same order. A new home reads
 * only the index. The bytes are needed only where the stored answers no longer agree with them, and
 * their digests are their checksums.
 */
final class OutcomeFile {
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
  private static final int FULL_BYTES = 4 << 20;

  /** An entry of the index. {@code offset} counts from the first outcome. */
  record Listed(OutcomeKey key, long digest, int offset, int length) {}

  private record Unsaved(SpillBuffer index, SpillBuffer outcomes) {}

  private final OutcomeStorage.Access storage;
  private final String name;
  private @Nullable Unsaved unsaved;
  private int indexBytes;

  /** One that is in the store. */
  OutcomeFile(OutcomeStorage.Access storage, String name) {
    this.storage = storage;
    this.name = name;
  }

  /** A new one. */
  OutcomeFile(OutcomeStorage.Access storage, String name, Texts texts) {
    this(storage, name);
    unsaved = new Unsaved(new SpillBuffer(texts), new SpillBuffer(texts));
  }

  /** Returns the outcome's offset. */
  int append(OutcomeKey key, long digest, byte[] outcome) {
    Unsaved buffers = requireNonNull(unsaved);
    buffers
        .index()
        .nextRecord()
        .appendShort(key.shard())
        .appendLong(key.high())
        .appendInt(key.low())
        .appendLong(digest)
        .appendInt(outcome.length);
    indexBytes = buffers.index().size();
    int offset = buffers.outcomes().size();
    buffers.outcomes().nextRecord().writeBytes(outcome);
    return offset;
  }

  boolean isFull() {
    return indexBytes + requireNonNull(unsaved).outcomes().size() >= FULL_BYTES;
  }

  /** Nothing is appended after this. */
  CompletableFuture<Void> upload() {
    Unsaved buffers = requireNonNull(unsaved);
    Slice file = Slices.allocate(HEADER_BYTES + indexBytes + buffers.outcomes().size());
    SliceOutput out = file.getOutput().appendInt(indexBytes).appendLong(0);
    buffers.index().copyTo(out);
    buffers.outcomes().copyTo(out);
    file.setLong(Integer.BYTES, XxHash64.hash(file, HEADER_BYTES, indexBytes));
    return storage.write(name, file.byteArray()).thenRun(this::release);
  }

  CompletableFuture<List<Listed>> readIndex() {
    return storage
        .read(name, 0, HEADER_BYTES)
        .thenApply(Slices::wrappedBuffer)
        .thenCompose(
            header -> {
              indexBytes = header.getInt(0);
              requireSound(indexBytes > 0 && indexBytes < 2 * FULL_BYTES);
              return storage
                  .read(name, HEADER_BYTES, indexBytes)
                  .thenApply(
                      index -> decode(Slices.wrappedBuffer(index), header.getLong(Integer.BYTES)));
            });
  }

  private List<Listed> decode(Slice index, long hash) {
    requireSound(XxHash64.hash(index) == hash);
    List<Listed> entries = new ArrayList<>();
    SliceInput in = index.getInput();
    for (int offset = 0; in.isReadable(); ) {
      var key = new OutcomeKey(in.readShort(), in.readLong(), in.readInt());
      var listed = new Listed(key, in.readLong(), offset, in.readInt());
      offset += listed.length();
      entries.add(listed);
    }
    return entries;
  }

  CompletableFuture<Outcome> read(OutcomeIndex.Location at) {
    CompletableFuture<byte[]> read =
        unsaved != null
            ? completedFuture(unsaved.outcomes())
                .thenApply(buffer -> buffer.readRecord(at.offset(), at.length()))
            : storage.readOutcome(name, HEADER_BYTES + indexBytes + at.offset(), at.length());
    return read.thenApply(
        bytes -> {
          var outcome = new Outcome(Outcome.isFailure(at.digest()), bytes);
          requireSound(outcome.digest() == at.digest());
          return outcome;
        });
  }

  private void requireSound(boolean sound) {
    if (!sound) {
      throw StoreException.damaged(storage.uri(name), null);
    }
  }

  /** Frees what it holds on this node. */
  void release() {
    if (unsaved != null) {
      unsaved.index().release();
      unsaved.outcomes().release();
      unsaved = null;
    }
  }
}
