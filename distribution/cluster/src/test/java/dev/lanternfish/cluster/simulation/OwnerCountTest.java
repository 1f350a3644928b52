package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.Permits.Permit;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the number of owners does to the wait for a permit, on 80 workers. */
class OwnerCountTest {
  /**
   * What one deal does.
   *
   * @param burstMillis how long an idle cluster takes to send 100 requests
   * @param p99Millis the wait with random arrivals at 90% of the quota
   * @param largestShare the part of the quota and the stored answers that one death can take
   */
  private record Figures(int owners, long burstMillis, long p99Millis, double largestShare) {}

  @Test
  void oneOwnerServesASmallQuotaBest() {
    Figures chosen = new Run(50, OwnerCount.DEFAULT).measure(120);
    Figures five = new Run(50, new OwnerCount(10)).measure(120);
    Figures many = new Run(50, new OwnerCount(3)).measure(120);
    assertThat(chosen.owners()).isEqualTo(1);
    assertThat(chosen.burstMillis()).isLessThan(2100).isLessThan(five.burstMillis());
    assertThat(chosen.p99Millis()).isLessThan(five.p99Millis()).isLessThan(many.p99Millis());
  }

  @Test
  void moreOwnersOfALargeQuotaWaitLongerAndRiskLess() {
    Figures few = new Run(15_000, new OwnerCount(5000)).measure(4);
    Figures chosen = new Run(15_000, OwnerCount.DEFAULT).measure(4);
    Figures all = new Run(15_000, new OwnerCount(100)).measure(4);
    assertThat(chosen.owners()).isEqualTo(8);
    assertThat(chosen.largestShare()).isLessThan(few.largestShare() / 2);
    assertThat(chosen.p99Millis()).isLessThan(all.p99Millis());
  }

  @Test
  void beyondEightOwnersEachHasAFullLoad() {
    assertThat(new Run(2000, OwnerCount.DEFAULT).assignment.owners()).hasSize(4);
    assertThat(new Run(60_000, OwnerCount.DEFAULT).assignment.owners()).hasSize(30);
  }

  private static final class Run {
    private final long perSecond;
    private final World world;
    private final ShardAssignment assignment;
    private final Map<Peer, Deque<Long>> queues = new HashMap<>();
    private final List<Long> waits = new ArrayList<>();

    Run(long perSecond, OwnerCount ownerCount) {
      this.perSecond = perSecond;
      world = new World(1, Bug.NONE, ownerCount, new Quota(perSecond, NONE, NONE, NONE));
      world.start(1, 80);
      world.time.runFor(4 * SECOND);
      assignment = world.leader().node().control.assignment(World.GATEWAY).orElseThrow();
    }

    Figures measure(int seconds) {
      for (int i = 0; i < 100; i++) {
        request();
      }
      world.time.runFor(perSecond < 1000 ? 20 * SECOND : SECOND);
      long burst = waits.getLast();
      waits.clear();
      for (long end = world.time.now() + seconds * SECOND; world.time.now() < end; ) {
        request();
        world.time.runFor((long) (world.time.random.nextExponential() * SECOND / perSecond / 0.9));
      }
      waits.sort(null);
      int mostShards =
          assignment.owners().stream().mapToInt(assignment::shardCount).max().orElseThrow();
      var figures =
          new Figures(
              assignment.owners().size(),
              burst / MILLISECOND,
              waits.get(waits.size() * 99 / 100) / MILLISECOND,
              mostShards / (double) ShardAssignment.SHARDS);
      System.out.printf("%d a second: %s%n", perSecond, figures);
      return figures;
    }

    private void request() {
      Peer owner = assignment.owner(ShardAssignment.shardOf(world.time.random.nextLong()));
      Deque<Long> queue = queues.computeIfAbsent(owner, _ -> new ArrayDeque<>());
      queue.add(world.time.now());
      if (queue.size() == 1) {
        send(world.network.machine(owner.name()).node(), queue);
      }
    }

    private void send(Node owner, Deque<Long> queue) {
      Permits permits = owner.control.permits(World.GATEWAY);
      for (Permit permit; !queue.isEmpty() && (permit = permits.tryAcquire(1)) != null; ) {
        waits.add(world.time.now() - queue.remove());
        owner.after(2 * MILLISECOND, permit::finished);
      }
      if (!queue.isEmpty()) {
        owner.after(permits.nanosUntilRetry(1), () -> send(owner, queue));
      }
    }
  }
}
