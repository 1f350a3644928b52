package dev.lanternfish.calls.answers;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A segment or a run in the store.
 *
 * @param size as it was written, or {@link #UNKNOWN_SIZE}
 */
record AnswerFile(String key, Segment.Name name, long size) {
  /** For a file that was already missing when its manifest was upgraded. */
  static final long UNKNOWN_SIZE = -1;

  static final Comparator<AnswerFile> SMALLEST_FIRST = Comparator.comparingLong(AnswerFile::size);

  /** Empty if the key is neither a segment's nor a run's. */
  static Optional<AnswerFile> of(String key, long size) {
    return Segment.Name.parse(key).map(name -> new AnswerFile(key, name, size));
  }

  /** Blocks. */
  static List<AnswerFile> list(ObjectStore store, String prefix) {
    return store.list(prefix).stream()
        .flatMap(file -> of(file.key(), file.size()).stream())
        .toList();
  }

  /** Lists the segments and then the runs, which is the way that answers move. Blocks. */
  static List<AnswerFile> list(ObjectStore store, long namespace) {
    return List.of(CacheNamespace.prefix(namespace), CacheNamespace.runPrefix(namespace)).stream()
        .flatMap(prefix -> list(store, prefix).stream())
        .toList();
  }

  static List<String> keys(Collection<AnswerFile> files) {
    return files.stream().map(AnswerFile::key).toList();
  }

  boolean isRun() {
    return CacheNamespace.isRun(key);
  }

  /** Takes a key that a read did not find. A store may wrongly deny a file for a while. Blocks. */
  static boolean isMissing(ObjectStore store, String key) {
    return store.find(key, () -> store.stat(key)).isEmpty();
  }

  ObjectStore.Listed listed() {
    return new ObjectStore.Listed(key, size, Instant.EPOCH);
  }

  /**
   * Applies a reader to the file. One that has been cut off or restored has another size than was
   * recorded, so a read that meets damage is repeated with its true size. Blocks.
   */
  <T> T read(ObjectStore store, Function<ObjectStore.Listed, T> reader) {
    if (size == UNKNOWN_SIZE) {
      return reader.apply(store.require(key, () -> store.stat(key)));
    }
    try {
      return reader.apply(listed());
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return reader.apply(store.stat(key).filter(now -> now.size() != size).orElseThrow(() -> e));
    }
  }
}
