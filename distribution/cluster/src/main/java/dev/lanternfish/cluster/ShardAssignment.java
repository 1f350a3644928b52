package dev.lanternfish.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.lanternfish.net.Peer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Which worker owns each shard of one gateway's requests.
 *
 * <p>A shard goes to the owner whose name scores highest for it. So an owner that leaves or joins
 * moves no shards but its own, and one that restarts gets back the shards that its disk knows. An
 * owner that stands in for another scores by that one's name, and so gets just its shards. Nodes
 * may briefly hold different deals: an owner serves whatever it is asked while it has permits.
 */
public final class ShardAssignment {
  public static final int SHARDS = 1024;

  private final List<Peer> owners;
  private final Map<String, String> standIns;
  private final Peer[] byShard = new Peer[SHARDS];
  private final Map<Peer, BitSet> byOwner = new HashMap<>();

  public ShardAssignment(List<Peer> owners) {
    this(owners, Map.of());
  }

  /**
   * @param standIns by an owner's name, the name of the worker that it stands in for
   */
  public ShardAssignment(List<Peer> owners, Map<String, String> standIns) {
    checkArgument(!owners.isEmpty(), "a deal needs an owner");
    this.owners = List.copyOf(owners);
    this.standIns = Map.copyOf(standIns);
    long[] best = new long[SHARDS];
    Arrays.fill(best, Long.MIN_VALUE);
    for (Peer owner : owners) {
      var scores = new SplittableRandom(hash(standIns.getOrDefault(owner.name(), owner.name())));
      for (int shard = 0; shard < SHARDS; shard++) {
        long score = scores.nextLong();
        if (score >= best[shard]) {
          best[shard] = score;
          byShard[shard] = owner;
        }
      }
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      byOwner.computeIfAbsent(byShard[shard], _ -> new BitSet()).set(shard);
    }
  }

  /** The shard of a request, from any 64 well-mixed bits of its key. */
  public static int shardOf(long keyBits) {
    return (int) (keyBits & (SHARDS - 1));
  }

  /** The same on every node and in every release. */
  public static long hash(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong();
  }

  public Peer owner(int shard) {
    return byShard[shard];
  }

  public List<Peer> owners() {
    return owners;
  }

  public Map<String, String> standIns() {
    return standIns;
  }

  /** How many shards the peer owns. Its share of the quota is in proportion. */
  public int shardCount(Peer peer) {
    return byOwner.get(peer) instanceof BitSet shards ? shards.cardinality() : 0;
  }

  /** The peer's shards, in a set that the caller may change. */
  public BitSet shardsOf(Peer peer) {
    BitSet copy = new BitSet();
    if (byOwner.get(peer) instanceof BitSet shards) {
      copy.or(shards);
    }
    return copy;
  }
}
