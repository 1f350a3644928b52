package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.simulation.ModelGateway.Arrival;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway's real limit falls to half the quota, while every process stalls now and then. */
class HalvedLimitTest {
  private static final int QUOTA = 501;
  private static final int SEEDS = Integer.getInteger("schedules", 50);

  @ParameterizedTest
  @CsvSource({"1, 0.95", "60, 0.93", "300, 0.8"})
  void refusalsAreRareFromTenSecondsOn(int longestStallMillis, double leastUse) {
    var refused = new LongSummaryStatistics();
    var use = new DoubleSummaryStatistics();
    for (int seed = 0; seed < SEEDS; seed++) {
      World world = new World(seed, Bug.NONE, OwnerCount.DEFAULT, Scenario.perSecond(QUOTA));
      world.start(2, 2);
      world.time.runFor(2 * SECOND);
      Sender.install(world, () -> 100, MILLISECOND);
      stallNowAndThen(world, longestStallMillis * MILLISECOND);
      world.time.runFor(world.time.between(3 * SECOND, 9 * SECOND));
      world.gateway.limit(QUOTA / 2, false);
      world.time.runFor(10 * SECOND);
      for (int stretch = 0; stretch < 3; stretch++) {
        world.time.runFor(6 * SECOND);
        List<Arrival> arrivals = world.gateway.inLast(6 * SECOND);
        long count = arrivals.stream().filter(Arrival::refused).count();
        refused.accept(count);
        use.accept((arrivals.size() - count) / 6.0 / (QUOTA / 2));
      }
    }
    System.out.printf(
        "stalls of up to %d ms: %.1f refused in 6 s, %d at worst; %.1f%% used%n",
        longestStallMillis, refused.getAverage(), refused.getMax(), 100 * use.getAverage());
    assertThat(refused.getMax()).as("the most refused of 1,500").isLessThan(15);
    assertThat(refused.getAverage()).isLessThan(2);
    assertThat(use.getAverage()).isGreaterThan(leastUse);
  }

  /** A gateway that stalls takes in at once what was sent meanwhile. */
  private static void stallNowAndThen(World world, long longest) {
    long stall = world.time.between(0, longest);
    if (world.time.chance(0.2)) {
      world.withRole(Role.WORKER).forEach(w -> w.toGateway.cutUntil(world.time.now() + stall));
    } else {
      world.time.anyOf(world.machines).node().pause(stall);
    }
    world.time.after(world.time.between(0, SECOND), () -> stallNowAndThen(world, longest));
  }
}
