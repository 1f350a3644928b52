package dev.lanternfish.store;

import dev.lanternfish.core.SqlState;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whole objects under keys such as {@code a/b/c}. A write is durable and visible to every reader
 * once it returns. Methods block, are thread-safe, and fail with {@link StoreException}.
 *
 * <p>A write onto an existing key that is cut off may leave the old content, the new, or nothing. A
 * request that is sent twice is such a write. So only {@link #replace}, {@link #createOrReplace}
 * and {@link #swap} overwrite, and none of them may be given the only copy of anything.
 */
public interface ObjectStore extends AutoCloseable {
  /** The name by which other programs find a key. */
  String uri(String key);

  /** The directory or prefix that the operator names. A restored store may be a folder in it. */
  default ObjectStore place() {
    return this;
  }

  /** Whether each request crosses a network. */
  default boolean isRemote() {
    return false;
  }

  /**
   * Whether a write that is cut off may leave a torn object, which only some requests find. A
   * put-if-absent that does not find it overwrites it. A write that was acknowledged is never torn.
   */
  default boolean canTear() {
    return isRemote();
  }

  /** Whether this is the store whose {@code uri("")} once gave the location. */
  default boolean isAt(String location) {
    return uri("").equals(location);
  }

  /** Whether the other is this place, or lies within it. */
  default boolean contains(ObjectStore other) {
    return other.uri("").startsWith(uri(""));
  }

  Optional<byte[]> get(String key);

  /** Repeats a read of an object that must exist, for as long as the store may wrongly deny it. */
  default <T> T require(String key, Supplier<Optional<T>> read) {
    return read.get().orElseThrow(() -> StoreException.missing(uri(key)));
  }

  /** The same for an object that may really be missing. */
  default <T> Optional<T> find(String key, Supplier<Optional<T>> read) {
    try {
      return Optional.of(require(key, read));
    } catch (StoreException e) {
      if (e.state() != SqlState.UNDEFINED_FILE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  Optional<Listed> stat(String key);

  /** Creates an object. If the key exists, equal content is a success, and other content fails. */
  void put(String key, byte[] content);

  /** Creates or overwrites an object that can be done without, or made again. */
  default void replace(String key, byte[] content) {
    try (Upload upload = createOrReplace(key)) {
      upload.write(content, 0, content.length);
      upload.finish();
    }
  }

  /**
   * Creates an object unless the key exists; of any number of racing writers, one wins.
   *
   * @return false if the key exists. It may hold this very content, since a request whose reply was
   *     lost is sent again: a caller who must know puts an id in the content and reads it back
   */
  boolean putIfAbsent(String key, byte[] content);

  /** Reads a key that only {@link #swap} writes. */
  Optional<Cell> cell(String key);

  /**
   * Sets a cell if it is still as it was read or, given null, if there is none.
   *
   * @param value up to 200 letters, digits and hyphens, and never one that the cell had before
   * @return false if the cell has changed, maybe by this very request if its reply was lost
   */
  boolean swap(String key, @Nullable Cell expected, String value);

  /** The objects whose keys start with the prefix, at any depth, in key order. */
  List<Listed> list(String prefix);

  /**
   * Visits the same objects in any order, with bounded memory. The action may delete those that it
   * has been given.
   */
  default void forEachListed(String prefix, Consumer<Listed> action) {
    list(prefix).forEach(action);
  }

  /** Removes an object or a cell, if there is one. */
  void delete(String key);

  /** Removes those of the objects that exist, in few requests. A failure may leave any of them. */
  default void deleteAll(List<String> keys) {
    keys.forEach(this::delete);
  }

  /** Opens an object for reads at any position. A missing one fails here or at the first read. */
  Reader open(String key);

  /** Starts an object of any size under a new key. It is written with bounded memory. */
  Upload create(String key);

  /** The same for a key that may exist, with the risk of {@link #replace}. */
  Upload createOrReplace(String key);

  default Exports exports() {
    throw new UnsupportedOperationException("no file can be exported to " + uri(""));
  }

  /**
   * Frees the space of uploads to the chosen keys that a crash left neither finished nor closed.
   */
  default void discardUploads(String prefix, Predicate<String> keys) {}

  @Override
  default void close() {}

  /**
   * An object's key, size in bytes, and time of writing by the store's clock.
   *
   * @param tag changes whenever the content does, even if the size and the time stay
   */
  record Listed(String key, long size, Instant modified, @Nullable String tag) {
    public Listed(String key, long size, Instant modified) {
      this(key, size, modified, null);
    }
  }

  /** A short text that is replaced by compare-and-swap, and the store's mark of its version. */
  record Cell(String value, String tag) {}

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
