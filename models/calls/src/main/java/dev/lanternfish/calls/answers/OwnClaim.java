package dev.lanternfish.calls.answers;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.cluster.ShardAssignment;
import java.util.BitSet;

/** The shards of one namespace in which this node may be buying answers that the store lacks. */
final class OwnClaim {
  /** An answer has reached the spool so long after it was put, at the latest. */
  static final long SPOOLED_NANOS = SECONDS.toNanos(2);

  private final BitSet shards = new BitSet();
  private final long[] usedAtNanos = new long[ShardAssignment.SHARDS];

  BitSet shards() {
    return (BitSet) shards.clone();
  }

  /** Notes a miss or a put. Says whether the shard is new to the claim. */
  boolean use(int shard, long nowNanos) {
    usedAtNanos[shard] = nowNanos;
    return !shards.get(shard);
  }

  /** Takes all the shards that this node owns at once, so that the claim seldom grows. */
  void add(int shard, BitSet owned, long nowNanos) {
    SegmentLoader.missing(owned, shards).stream().forEach(each -> usedAtNanos[each] = nowNanos);
    shards.or(owned);
    shards.set(shard);
  }

  /**
   * Gives up the shards whose answers are all in the store.
   *
   * @param pursued the shards with calls that are queued or under way
   * @param uploadedAtNanos when the last upload that left nothing behind began
   */
  void shrink(BitSet owned, BitSet pursued, long uploadedAtNanos) {
    BitSet kept = (BitSet) pursued.clone();
    shards.stream()
        .filter(shard -> uploadedAtNanos - usedAtNanos[shard] < SPOOLED_NANOS)
        .forEach(kept::set);
    if (kept.intersects(owned)) {
      kept.or(owned);
    }
    shards.and(kept);
  }
}
