package dev.lanternfish.tables.io;

import io.airlift.slice.Slice;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies of ranges of a store's objects, by key. Thread-safe, and no method fails. */
public interface RangeCache extends AutoCloseable {
  RangeCache NONE =
      new RangeCache() {
        @Override
        public boolean has(String key, ByteRange range) {
          return false;
        }

        @Override
        public @Nullable Slice get(String key, Excerpt wanted) {
          return null;
        }

        @Override
        public void put(String key, long position, Slice bytes) {}

        @Override
        public void putIfRepeated(String key, long position, Slice bytes) {}

        @Override
        public boolean wouldTake(String key, ByteRange range) {
          return false;
        }

        @Override
        public boolean isWorthWhole(String key, ByteRange part, long missedBytes) {
          return false;
        }

        @Override
        public void discard(String key) {}

        @Override
        public void erase(Set<String> keys) {}

        @Override
        public void clear() {}
      };

  /** Whether this very range was put, and is still there. */
  boolean has(String key, ByteRange range);

  /** Cuts the range from the bytes that were put for its part, if they are still there. */
  @Nullable Slice get(String key, Excerpt wanted);

  void put(String key, long position, Slice bytes);

  /** Takes bytes that another node keeps too, if they were offered before. */
  void putIfRepeated(String key, long position, Slice bytes);

  /** Whether it would keep a range that is put now. If not, this counts as the range's miss. */
  boolean wouldTake(String key, ByteRange range);

  /** Notes that some bytes of a part were missed, and says whether to fetch and put all of it. */
  boolean isWorthWhole(String key, ByteRange part, long missedBytes);

  /** Deletes all copies from an object, since one may be damaged. */
  void discard(String key);

  /** Deletes all copies from these objects, and refuses those that are still on their way. */
  void erase(Set<String> keys);

  /** Deletes all copies. */
  void clear();

  @Override
  default void close() {
    clear();
  }
}
