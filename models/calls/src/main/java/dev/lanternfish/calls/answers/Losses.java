package dev.lanternfish.calls.answers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which of one namespace's misses may be due to a missing or damaged file. Most answers are then
 * bought again, but an {@linkplain Lookup#isIrreplaceable irreplaceable} one must not be. Any
 * thread may use it.
 */
final class Losses {
  /** A key is kept only for the look-ups that wait for its read. */
  private static final int MOST_KEYS = 1 << 16;

  private record Unindexed(BitSet shards, SqlException cause) {}

  private final Map<Segment.Name, Unindexed> segments = new ConcurrentHashMap<>();
  private final Cache<CallKey, SqlException> keys =
      CacheBuilder.newBuilder()
          .maximumSize(MOST_KEYS)
          .expireAfterWrite(Duration.ofMinutes(1))
          .build();

  /** The index lacks some of what a segment had in these shards. */
  void noteUnindexed(Segment.Name segment, BitSet shards, SqlException cause) {
    BitSet hit = segment.possibleShards();
    hit.and(shards);
    segments.compute(
        segment,
        (_, earlier) -> {
          if (earlier != null) {
            hit.or(earlier.shards);
          }
          return new Unindexed(hit, cause);
        });
  }

  void noteIndexed(Segment.Name segment, BitSet shards) {
    segments.computeIfPresent(
        segment,
        (_, earlier) ->
            new Unindexed(SegmentLoader.missing(earlier.shards, shards), earlier.cause));
  }

  /** Forgets the segments that the manifest no longer names. */
  void retain(Collection<Segment.Name> named) {
    segments.keySet().retainAll(named);
  }

  /** A read did not find a key where it may have been. */
  void noteUnread(CallKey key, SqlException cause) {
    keys.put(key, cause);
  }

  /** An error that names the file which may have had this key. */
  Optional<SqlException> of(CallKey key) {
    return Optional.ofNullable(keys.getIfPresent(key))
        .or(
            () ->
                segments.values().stream()
                    .filter(each -> each.shards.get(key.shard()))
                    .map(Unindexed::cause)
                    .findAny());
  }
}
