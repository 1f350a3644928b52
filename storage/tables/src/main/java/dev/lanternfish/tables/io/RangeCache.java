package dev.lanternfish.tables.io;

import io.airlift.slice.Slice;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies of ranges of a store's objects, by key. Thread-safe, and no method fails. */
public interface RangeCache extends AutoCloseable {
  RangeCache NONE =
      new RangeCache() {
        @Override
        public @Nullable Slice get(String key, long position, int length) {
          return null;
        }

        @Override
        public void put(String key, long position, Slice bytes) {}

        @Override
        public void erase(Set<String> keys) {}

        @Override
        public void clear() {}
      };

  /** The bytes that were put for this very range, if they are still there. */
  @Nullable Slice get(String key, long position, int length);

  void put(String key, long position, Slice bytes);

  /** Deletes all copies from these objects. */
  void erase(Set<String> keys);

  /** Deletes all copies. */
  void clear();

  @Override
  default void close() {
    clear();
  }
}
