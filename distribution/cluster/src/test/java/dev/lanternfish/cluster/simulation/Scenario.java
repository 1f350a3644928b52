package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.core.model.Quota;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** One cluster through one story. Whatever the story is, no window may be over the quota. */
abstract class Scenario {
  World world;
  QuotaCheck quotas;
  OwnerCount ownerCount = OwnerCount.DEFAULT;

  @AfterEach
  void noWindowWasOverTheQuota() {
    quotas.checkEveryWindow();
    assertThat(world.violations).isEmpty();
  }

  static Quota perSecond(long requests) {
    return new Quota(requests, NONE, NONE, NONE);
  }

  void startIdle(Quota quota, int coordinators, int workers) {
    world = new World(1, Bug.NONE, ownerCount, quota);
    quotas = new QuotaCheck(world);
    world.start(coordinators, workers);
    world.time.runFor(2 * SECOND);
  }

  void start(Quota quota, int coordinators, int workers) {
    startIdle(quota, coordinators, workers);
    Sender.install(world, () -> 100, MILLISECOND);
    world.time.runFor(6 * SECOND);
  }

  /** Requests a second over the next so many. */
  double rate(int seconds) {
    world.time.runFor(seconds * SECOND);
    return world.gateway.inLast(seconds * SECOND).size() / (double) seconds;
  }

  /** Seconds of the whole quota that go unused in the next so many. */
  double lost(String label, int seconds, long perSecond) {
    double lost = seconds * (1 - rate(seconds) / perSecond / 0.992);
    System.out.printf("%s: %.1f s lost%n", label, lost);
    return lost;
  }

  List<Machine> workers() {
    return world.withRole(Role.WORKER);
  }

  List<Machine> owners() {
    return world.leader().node().control.assignment(World.GATEWAY).orElseThrow().owners().stream()
        .map(owner -> world.network.machine(owner.name()))
        .toList();
  }

  long in(int seconds) {
    return world.time.now() + seconds * SECOND;
  }

  void split(List<Machine> side, int seconds) {
    for (Machine inside : side) {
      for (Machine outside : world.machines) {
        if (!side.contains(outside)) {
          world.network.cut(inside, outside, seconds * SECOND);
          world.network.cut(outside, inside, seconds * SECOND);
        }
      }
    }
  }
}
