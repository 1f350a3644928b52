package dev.lanternfish.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardAssignmentTest {
  @Test
  void anOwnerThatLeavesMovesOnlyItsOwnShards() {
    List<Peer> owners = owners(8, 1);
    ShardAssignment before = new ShardAssignment(owners);
    ShardAssignment after = new ShardAssignment(owners.subList(1, 8));
    for (int shard = 0; shard < ShardAssignment.SHARDS; shard++) {
      if (!before.owner(shard).equals(owners.getFirst())) {
        assertThat(after.owner(shard)).isEqualTo(before.owner(shard));
      }
    }
    assertThat(owners).allSatisfy(owner -> assertThat(before.shardCount(owner)).isBetween(96, 160));
  }

  @Test
  void restartedOwnersGetTheirShardsBackInAnyOrder() {
    ShardAssignment before = new ShardAssignment(owners(8, 1));
    ShardAssignment after = new ShardAssignment(owners(8, 2).reversed());
    for (int shard = 0; shard < ShardAssignment.SHARDS; shard++) {
      assertThat(after.owner(shard).name()).isEqualTo(before.owner(shard).name());
    }
  }

  private static List<Peer> owners(int count, long incarnation) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Peer("worker-" + i, incarnation, "host", i))
        .toList();
  }
}
