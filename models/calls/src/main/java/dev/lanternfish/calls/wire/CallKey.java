package dev.lanternfish.calls.wire;

import dev.lanternfish.cluster.ShardAssignment;
import java.nio.ByteBuffer;

/** The SHA-256 of all that shapes an answer. */
public record CallKey(long first, long second, long third, long fourth) {
  public static final int BYTES = 32;

  public static CallKey read(ByteBuffer in) {
    return new CallKey(in.getLong(), in.getLong(), in.getLong(), in.getLong());
  }

  public ByteBuffer write(ByteBuffer out) {
    return out.putLong(first).putLong(second).putLong(third).putLong(fourth);
  }

  /** A key for a note about a whole shard. {@code name} must be a good hash. */
  public static CallKey inShard(int shard, long name) {
    return new CallKey(shard, shard, 0, 0).derive(name);
  }

  /** Another key in the same shard, as for a note about this one. Twice gives this back. */
  public CallKey derive(long name) {
    return new CallKey(first, second ^ name, third ^ name, ~fourth);
  }

  /** The same key, but for the bits that choose its shard. */
  public CallKey inShardOf(long hash) {
    return new CallKey(first - shard() + ShardAssignment.shardOf(hash), second, third, fourth);
  }

  public int shard() {
    return ShardAssignment.shardOf(first);
  }

  // Spelled out because a record's generated methods are slow until they are compiled.
  @Override
  public int hashCode() {
    return (int) second;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CallKey key
        && first == key.first
        && second == key.second
        && third == key.third
        && fourth == key.fourth;
  }
}
