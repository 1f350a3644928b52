package dev.lanternfish.fakemodel;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.stream.Stream;

/** How often each tag's inputs were answered, in many small maps so that none is slow to grow. */
final class AnswerCounts {
  private final List<Long2IntOpenHashMap> maps =
      Stream.generate(Long2IntOpenHashMap::new).limit(1024).toList();

  /** Returns the count before this answer. */
  int add(String tag, Answers row) {
    long key = row.fingerprint() + tag.hashCode();
    return maps.get(Math.floorMod(key, maps.size())).addTo(key, 1);
  }
}
