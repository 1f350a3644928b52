package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.simulation.ModelGateway.Arrival;
import dev.lanternfish.core.model.Quota;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A limit on output tokens, for answers that average 500. */
class OutputLimitTest extends Scenario {
  private static final long LIMIT = 1_200_000;

  @ParameterizedTest
  @CsvSource({"1000, 300, 0.95", "1000, 3000, 0.85", "4000, 3000, 0.65"})
  void mostOfTheLimitIsUsed(long cap, long millis, double use) {
    send(1, cap, millis);
    world.time.runFor(180 * SECOND);
    System.out.printf("cap %d, %d ms: %.1f%% used%n", cap, millis, 100 * usedInTwoMinutes());
    assertThat(usedInTwoMinutes()).isGreaterThan(use);
  }

  @ParameterizedTest
  @CsvSource({"300000", "2000000"})
  void aCapNearOrOverAnOwnersShareStillGetsItsTurn(long cap) {
    send(1, cap, 300);
    world.time.runFor(180 * SECOND);
    assertThat(usedInTwoMinutes()).isPositive();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("outputSchedules", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLimitHoldsThroughRandomFaults(long seed) {
    send(seed, 1000, 3000);
    world.time.runFor(40 * SECOND);
    new Faults(world).runFor(70 * SECOND);
    world.time.runFor(200 * SECOND);
    assertThat(usedInTwoMinutes()).isGreaterThan(0.8);
  }

  private void send(long seed, long cap, long millis) {
    var quota = new Quota(15_000, NONE, NONE, LIMIT, NONE, null, null, null);
    world = new World(seed, Bug.NONE, OwnerCount.DEFAULT, quota);
    quotas = new QuotaCheck(world);
    world.gateway.count(_ -> world.time.between(100, 900));
    world.gateway.answerAfter(millis * MILLISECOND);
    Sender.install(world, () -> cap, MILLISECOND);
    world.start(2, 3);
  }

  private double usedInTwoMinutes() {
    return world.gateway.inLast(120 * SECOND).stream().mapToLong(Arrival::tokens).sum()
        / 2.0
        / LIMIT;
  }
}
