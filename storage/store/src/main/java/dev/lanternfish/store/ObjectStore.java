package dev.lanternfish.store;

import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Whole objects under keys such as {@code a/b/c}. A write is atomic, and is durable and visible to
 * every reader once it returns. Methods block, are thread-safe, and fail with {@link
 * StoreException}.
 */
public interface ObjectStore extends AutoCloseable {
  /** The name by which other programs find a key. */
  String uri(String key);

  Optional<byte[]> get(String key);

  Optional<Listed> stat(String key);

  /** Creates or replaces an object. */
  void put(String key, byte[] content);

  /**
   * Creates an object unless the key exists; of any number of racing writers, one wins.
   *
   * @return false if the key exists. It may hold this very content, since a request whose reply was
   *     lost is sent again: a caller who must know puts an id in the content and reads it back
   */
  boolean putIfAbsent(String key, byte[] content);

  /** The objects whose keys start with the prefix, at any depth, in key order. */
  List<Listed> list(String prefix);

  /** Removes an object, if there is one. */
  void delete(String key);

  /** Opens an object for reads at any position. A missing one fails here or at the first read. */
  Reader open(String key);

  /** Starts an object of any size, which is written with bounded memory. */
  Upload create(String key);

  /**
   * Frees the space of uploads to the chosen keys that a crash left neither finished nor closed.
   */
  default void discardUploads(String prefix, Predicate<String> keys) {}

  @Override
  default void close() {}

  /** An object's key, size in bytes, and time of writing by the store's clock. */
  record Listed(String key, long size, Instant modified) {}

  interface Reader extends AutoCloseable {
    void readFully(long position, byte[] buffer, int offset, int length);

    @Override
    void close();
  }

  /** An object being written by one thread. Closing it without {@link #finish} discards it. */
  abstract class Upload extends OutputStream {
    /** Makes the object durable and visible. */
    public abstract void finish();

    /** The heap that it holds. */
    public long retainedBytes() {
      return 0;
    }

    @Override
    public abstract void write(byte[] bytes, int offset, int length);

    @Override
    public final void write(int oneByte) {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public abstract void close();
  }
}
