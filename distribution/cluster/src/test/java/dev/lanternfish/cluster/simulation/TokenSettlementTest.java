package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.simulation.ModelGateway.Arrival;
import dev.lanternfish.core.model.Quota;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A token limit, where the gateway counts more or fewer tokens than a permit was taken for. */
class TokenSettlementTest {
  private static final long LIMIT = 12_000_000;

  @ParameterizedTest
  @CsvSource({
    "400, 170, 210, 300, 0.98",
    "400, 170, 210, 3000, 0.92",
    "210, 170, 210, 3000, 0.98",
    "4200, 170, 210, 300, 0.85",
    "190, 170, 210, 3000, 0.98",
    "150, 170, 210, 3000, 0.96",
    "100, 20, 800, 300, 0.96"
  })
  void fillsTheLimitAsTheGatewayCounts(long estimate, long least, long most, long ms, double use) {
    World world = run(Bug.NONE, estimate, least, most, ms);
    double used =
        world.gateway.inLast(120 * SECOND).stream().mapToLong(Arrival::tokens).sum() / 2.0 / LIMIT;
    System.out.printf(
        "estimate %d, counted %d to %d, %d ms: %.1f%% used%n",
        estimate, least, most, ms, 100 * used);
    assertThat(world.violations).isEmpty();
    assertThat(used).isGreaterThan(use);
  }

  @Test
  void noticesTokensThatAreNotCharged() {
    assertThat(run(Bug.SETTLES_ONLY_DOWN, 150, 170, 210, 3000).violations)
        .anyMatch(violation -> violation.contains("tokens a minute"));
  }

  private static World run(Bug bug, long estimate, long least, long most, long millis) {
    var world = new World(1, bug, OwnerCount.DEFAULT, new Quota(15_000, NONE, LIMIT, NONE));
    var quotas = new QuotaCheck(world);
    world.gateway.count(_ -> world.time.between(least, most));
    world.gateway.answerAfter(millis * MILLISECOND);
    world.start(1, 3);
    Sender.install(world, () -> estimate, MILLISECOND);
    world.time.runFor(150 * SECOND);
    quotas.checkEveryWindow();
    return world;
  }
}
