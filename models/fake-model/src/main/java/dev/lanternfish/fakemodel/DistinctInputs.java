package dev.lanternfish.fakemodel;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Counts distinct inputs exactly, in many small sets so that growing one never stalls the service.
 * Threads may add side by side, but not while one counts.
 */
final class DistinctInputs {
  private final List<LongOpenHashSet> sets =
      Stream.generate(LongOpenHashSet::new).limit(4096).toList();

  void addAll(Question question) {
    for (Answers row : question.rows) {
      LongOpenHashSet set = sets.get(Math.floorMod(row.fingerprint(), sets.size()));
      synchronized (set) {
        set.add(row.fingerprint());
      }
    }
  }

  long count() {
    return sets.stream().mapToLong(LongOpenHashSet::size).sum();
  }
}
