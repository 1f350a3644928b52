package dev.lanternfish.calls.answers;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import dev.lanternfish.cluster.ShardAssignment;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The part of a {@link Manifest} that tells a worker whether any other has added answers to a shard
 * since it last looked. If none has, the shard's new files hold only what that worker bought.
 *
 * @param slots for each shard its last buyer, the stamp of the last addition, and that of the last
 *     addition by any other buyer
 */
record Buyers(ImmutableLongArray slots) {
  /** The buyer of a file that a listing has found. No worker takes it for itself. */
  static final long UNKNOWN = 0;

  private static final int FOR_A_SHARD = 3;

  static final Buyers NONE =
      new Buyers(ImmutableLongArray.copyOf(new long[FOR_A_SHARD * ShardAssignment.SHARDS]));

  /**
   * @param buyer a worker's incarnation
   */
  record Purchase(long buyer, List<Long> shardBits) {
    static Purchase of(long buyer, BitSet shards) {
      return new Purchase(buyer, Longs.asList(shards.toLongArray()));
    }
  }

  /** A number that changes whenever another worker than this one adds to the shard. */
  long stampOfOthers(int shard, long worker) {
    int at = FOR_A_SHARD * shard;
    return slots.get(worker != UNKNOWN && slots.get(at) == worker ? at + 2 : at + 1);
  }

  /** Whether the worker was the last to add to any shard, as an owner mostly is. */
  boolean includes(long worker) {
    return IntStream.range(0, ShardAssignment.SHARDS)
        .anyMatch(shard -> slots.get(FOR_A_SHARD * shard) == worker);
  }

  /** Takes a stamp that no earlier version has used. */
  Buyers with(List<Purchase> purchases, long stamp) {
    long[] next = slots.toArray();
    for (Purchase purchase : purchases) {
      for (int shard : BitSet.valueOf(Longs.toArray(purchase.shardBits())).stream().toArray()) {
        int at = FOR_A_SHARD * shard;
        if (next[at] != purchase.buyer()) {
          next[at] = purchase.buyer();
          next[at + 2] = next[at + 1];
        }
        next[at + 1] = stamp;
      }
    }
    return new Buyers(ImmutableLongArray.copyOf(next));
  }

  void write(DataOutput out) throws IOException {
    for (long slot : slots.toArray()) {
      out.writeLong(slot);
    }
  }

  static Buyers read(DataInput in) throws IOException {
    long[] slots = new long[NONE.slots.length()];
    for (int i = 0; i < slots.length; i++) {
      slots[i] = in.readLong();
    }
    return new Buyers(ImmutableLongArray.copyOf(slots));
  }
}
