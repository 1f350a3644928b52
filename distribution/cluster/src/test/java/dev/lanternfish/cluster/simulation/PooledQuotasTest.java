package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.permit.LeasedPermits;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways that share their owners, because pools join them. */
class PooledQuotasTest extends Scenario {
  private final List<QuotaCheck> others = new ArrayList<>();

  @AfterEach
  void eachOtherQuotaHeld() {
    others.forEach(QuotaCheck::checkEveryWindow);
    assertThat(world.violations).isEmpty();
  }

  @Test
  void gatewaysOfOverlappingPoolsShareTheirOwnersAndEachQuotaIsFilled() {
    start(perSecond(2000), 1, 10);
    add("eu", perSecond(700));
    add("tokens", new Quota(NONE, NONE, 1_200_000, NONE));
    add("apart", perSecond(50));
    pool("small", "main", "eu");
    pool("large", "eu", "tokens");
    world.time.runFor(20 * SECOND);

    assertThat(ownersOf("main")).hasSize(6).isEqualTo(ownersOf("eu")).isEqualTo(ownersOf("tokens"));
    assertThat(ownersOf("apart")).hasSize(1);
    assertThat(rate(10)).isGreaterThan(0.98 * 2000);
    assertThat(rateOf("eu", 10)).isGreaterThan(0.97 * 700);
    assertThat(rateOf("tokens", 10)).isGreaterThan(0.97 * 200);

    pool("large", "tokens");
    world.time.runFor(5 * SECOND);
    assertThat(ownersOf("tokens")).hasSize(1);
  }

  @Test
  void aPoolOfFiftyRequestsASecondHasOneOwnerAmongEightyWorkers() {
    start(perSecond(30), 1, 80);
    add("eu", perSecond(20));
    pool("small", "main", "eu");
    world.time.runFor(4 * SECOND);

    assertThat(ownersOf("eu")).hasSize(1).isEqualTo(ownersOf("main"));
    assertThat(rate(10) + rateOf("eu", 10)).isGreaterThan(0.95 * 50);
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 0, 0", "0, 60, 0, 0", "0, 0, 100000, 0", "0, 0, 0, 3"})
  void everyOwnerGetsTurnsAtAQuotaThatIsTooSmallToSplit(
      long perSecond, long perMinute, long tokens, long inFlight) {
    ownerCount = new OwnerCount(500);
    startIdle(perSecond(6000), 1, 12);
    others.add(QuotaCheck.ofNew(world, "tiny", new Quota(perSecond, perMinute, tokens, inFlight)));
    pool("small", "main", "tiny");
    Sender.install(world, "tiny", () -> 10_000, MILLISECOND);
    world.time.runFor(180 * SECOND);

    System.out.printf(
        "turns at %s: %.2f a second%n", others.getLast().quota(), rateOf("tiny", 120));
    assertThat(ownersOf("tiny")).hasSize(12);
    assertThat(workers())
        .extracting(
            worker -> ((LeasedPermits) worker.node().control.permits("tiny")).report().requests())
        .allMatch(sent -> sent > 0);
  }

  @Test
  void noShardMovesForAGatewayThatNobodyReachesWhileAnotherWorks() {
    start(perSecond(2000), 1, 6);
    others.add(QuotaCheck.ofNew(world, "dead", perSecond(500)));
    pool("small", "main", "dead");
    world.time.runFor(10 * SECOND);
    List<Peer> before = ownersOf("main");

    owners().forEach(owner -> owner.node().control.permits("dead").setReachable(false));

    assertThat(rate(20)).isGreaterThan(0.98 * 2000);
    assertThat(ownersOf("main")).isEqualTo(before);
  }

  private void add(String gateway, Quota quota) {
    others.add(QuotaCheck.ofNew(world, gateway, quota));
    Sender.install(world, gateway, () -> 100, MILLISECOND);
  }

  /** Every node must know of it within two seconds. */
  private void pool(String model, String... gateways) {
    world.setPool(model, gateways);
    world.time.runFor(2 * SECOND);
    assertThat(world.machines)
        .extracting(machine -> machine.node().control.pool(model).orElseThrow().gatewayNames())
        .containsOnly(List.of(gateways));
  }

  private List<Peer> ownersOf(String gateway) {
    return world.leader().node().control.assignment(gateway).orElseThrow().owners();
  }

  private double rateOf(String gateway, int lastSeconds) {
    return world.gateway(gateway).inLast(lastSeconds * SECOND).size() / (double) lastSeconds;
  }
}
