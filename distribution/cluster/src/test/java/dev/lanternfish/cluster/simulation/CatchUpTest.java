package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.Quota;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job whose calls are hashed to their owners, of which some have fallen behind. */
class CatchUpTest extends Scenario {
  private static final int RATE = 4000;
  private static final int TENTHS = 10;

  private ShardAssignment shards;

  @ParameterizedTest
  @CsvSource({"second, 3", "minute, 1", "tokens, 2"})
  void ownersThatAreAMinuteBehindCatchUpAtLittleCost(String limit, int late) {
    startJob(
        switch (limit) {
          case "second" -> perSecond(RATE);
          case "minute" -> new Quota(NONE, 60 * RATE, NONE, NONE);
          default -> new Quota(NONE, NONE, 100 * 60 * RATE, NONE);
        });
    double calm = ask(limit.equals("second") ? 10 : 65);
    List<Machine> behind = owners().subList(0, late);
    behind.forEach(owner -> owner.queued += 60 * shareOf(owner));

    double meanwhile = ask(90);

    double longest = owners().stream().mapToDouble(this::lagOf).max().orElseThrow();
    double lost = 90 * (calm - meanwhile) / RATE;
    System.out.printf("%s, %d: %.1f s behind, %.1f s lost%n", limit, late, longest, lost);
    assertThat(longest).isLessThan(8);
    assertThat(lost).isLessThan(limit.equals("second") ? 0.5 : 2.5);
  }

  @Test
  void ownersThatKeepUpLoseNothing() {
    startJob(perSecond(RATE));
    assertThat(ask(20)).isGreaterThan(0.985 * RATE);
  }

  @Test
  void burstsAtOneOwnerAfterAnotherMoveNoPermits() {
    start(perSecond(RATE), 1, 8);
    double calm = rate(5);
    for (int burst = 0; burst < 15; burst++) {
      owners().get(burst % owners().size()).claimsQueuedUntil = in(2);
      rate(2);
    }
    double sent = world.gateway.inLast(30 * SECOND).size();
    assertThat(sent / 30).isGreaterThan(0.998 * calm);
  }

  @Test
  void anOwnerThatCannotUseItsOwnShareTakesNoneFromTheOthers() {
    startJob(perSecond(RATE));
    Machine slow = owners().getFirst();
    slow.queued += 60 * shareOf(slow);
    long before = sentByAllBut(slow);
    for (int second = 0; second < 30; second++) {
      slow.idleUntil = world.time.now() + SECOND * 9 / 10;
      ask(1);
    }
    assertThat((sentByAllBut(slow) - before) / 30.0).isGreaterThan(0.98 * (RATE - shareOf(slow)));
  }

  private long sentByAllBut(Machine left) {
    return owners().stream()
            .filter(owner -> owner != left)
            .mapToLong(owner -> owner.node().control.permits(World.GATEWAY).chargedTokens())
            .sum()
        / 100;
  }

  private void startJob(Quota quota) {
    start(quota, 1, 8);
    shards = world.leader().node().control.assignment(World.GATEWAY).orElseThrow();
    assertThat(shards.owners()).hasSizeGreaterThan(4);
    owners().forEach(owner -> owner.queued = shareOf(owner));
  }

  /** Keeps a second's calls at the median owner, as askers do. Returns the requests a second. */
  private double ask(int seconds) {
    List<Machine> owners = owners();
    for (int tenth = 0; tenth < TENTHS * seconds; tenth++) {
      double median =
          owners.stream().mapToDouble(this::lagOf).sorted().toArray()[(owners.size() - 1) / 2];
      LongStream.range(0, Math.round(RATE * (1 - median)))
          .mapToObj(_ -> shards.owner(world.time.random.nextInt(ShardAssignment.SHARDS)))
          .forEach(owner -> world.network.machine(owner.name()).queued++);
      world.time.runFor(SECOND / TENTHS);
    }
    return world.gateway.inLast(seconds * SECOND).size() / (double) seconds;
  }

  private double lagOf(Machine owner) {
    return (double) owner.queued / shareOf(owner);
  }

  private long shareOf(Machine owner) {
    return (long) RATE * shards.shardCount(owner.node().member.peer()) / ShardAssignment.SHARDS;
  }
}
