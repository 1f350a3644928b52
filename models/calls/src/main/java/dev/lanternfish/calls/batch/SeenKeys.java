package dev.lanternfish.calls.batch;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import dev.lanternfish.calls.wire.CallKey;
import java.util.ArrayList;
import java.util.List;

/**
 * A set of keys in about four bytes each. A key that it wrongly contains is left out of the
 * batches, and so bought live. Past 16 million keys it takes no more, and repeats of later ones are
 * bought again.
 */
final class SeenKeys {
  private static final int FIRST_CAPACITY = 1 << 16;
  private static final int MOST_FILTERS = 8;
  private static final double FALSE_POSITIVES = 1e-7;

  /** Each holds twice as many as the one before. */
  private final List<BloomFilter<Long>> filters = new ArrayList<>();

  private int room;

  boolean contains(CallKey key) {
    return filters.stream().anyMatch(filter -> filter.mightContain(key.third()));
  }

  void add(CallKey key) {
    if (room == 0 && filters.size() < MOST_FILTERS) {
      room = FIRST_CAPACITY << filters.size();
      filters.add(BloomFilter.create(Funnels.longFunnel(), room, FALSE_POSITIVES));
    }
    if (room > 0) {
      room--;
      filters.getLast().put(key.third());
    }
  }
}
