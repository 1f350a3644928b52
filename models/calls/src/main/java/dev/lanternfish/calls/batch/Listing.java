package dev.lanternfish.calls.batch;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one owner has written for a survey.
 *
 * @param shards those that its keys are in, by the id of the model's pool
 */
public record Listing(List<BatchFile> files, Map<String, Set<Integer>> shards) {
  /** Whether a shard has moved between two of them, so that both may have listed one input. */
  public static boolean overlap(List<Listing> listings) {
    return !sharedShards(listings).isEmpty();
  }

  static Set<Integer> sharedShards(List<Listing> listings) {
    SetMultimap<String, Integer> seen = HashMultimap.create();
    Set<Integer> shared = new HashSet<>();
    for (Listing listing : listings) {
      listing.shards.forEach(
          (pool, shards) -> {
            shared.addAll(Sets.intersection(shards, seen.get(pool)));
            seen.putAll(pool, shards);
          });
    }
    return shared;
  }

  long inputs() {
    return files.stream().mapToLong(BatchFile::inputs).sum();
  }
}
