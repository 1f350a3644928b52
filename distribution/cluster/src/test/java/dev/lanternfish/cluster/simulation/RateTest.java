package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.simulation.ModelGateway.Arrival;
import dev.lanternfish.core.model.Quota;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How much of the quota is used, in simulated time. Each test prints its figures. */
class RateTest {
  private static final long FULL = 15_000;

  private World world;
  private QuotaCheck quotas;

  @AfterEach
  void noWindowWasOverTheQuota() {
    quotas.checkEveryWindow();
    assertThat(world.violations).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"15000, 8, 0.99", "15000, 80, 0.99", "50, 80, 0.97", "1, 3, 0.95"})
  void usesTheQuota(long perSecond, int workers, double least) {
    start(perSecond(perSecond), workers, () -> 100);
    double use = run(20).size() / 20.0 / perSecond;
    report("%d a second on %d workers: %.2f%% used", perSecond, workers, 100 * use);
    assertThat(use).isGreaterThanOrEqualTo(least);
  }

  @Test
  void staysEvenAndFullThroughShortStalls() {
    start(perSecond(FULL), 8, () -> 100);
    long sent = 0;
    long busiest = 0;
    for (int tenth = 0; tenth < 200; tenth++) {
      Node worker = world.time.anyOf(world.withRole(Role.WORKER)).node();
      worker.pause(world.time.between(MILLISECOND, 30 * MILLISECOND));
      world.time.runFor(SECOND / 10);
      long arrived = world.gateway.inLast(SECOND / 10).size();
      sent += arrived;
      busiest = Math.max(busiest, arrived);
    }
    double use = sent / 20.0 / FULL;
    report("with stalls: %.2f%% used, at most %d in 100 ms", 100 * use, busiest);
    assertThat(use).isGreaterThan(0.985);
    assertThat(busiest).isLessThan(FULL / 10 * 5 / 4);
  }

  /** Each worker stalls about once a second, as one does whose collector is short of cores. */
  @Test
  void permitsThatALateWorkerMissedAreUsedAfterwards() {
    start(perSecond(FULL), 8, () -> 100);
    long sent = 0;
    long busiest = 0;
    for (int tenth = 0; tenth < 200; tenth++) {
      Node worker = world.time.anyOf(world.withRole(Role.WORKER)).node();
      worker.pause(world.time.between(50 * MILLISECOND, 200 * MILLISECOND));
      world.time.runFor(SECOND / 10);
      long arrived = world.gateway.inLast(SECOND / 10).size();
      sent += arrived;
      busiest = Math.max(busiest, arrived);
    }
    double use = sent / 20.0 / FULL;
    report("with long stalls: %.2f%% used, at most %d in 100 ms", 100 * use, busiest);
    assertThat(use).isGreaterThan(0.92);
    assertThat(busiest).isLessThan(FULL / 10 * 3 / 2);
  }

  @ParameterizedTest
  @CsvSource({"30000, 300", "1000000, 20000", "60000000, 300000"})
  void usesATokenLimitWithSomeHeavyRequests(long perMinute, long heavy) {
    start(
        new Quota(FULL, NONE, perMinute, NONE),
        80,
        () -> world.time.chance(0.002) ? heavy : world.time.between(1, heavy / 50));
    double use = run(120).stream().mapToLong(Arrival::tokens).sum() / 2.0 / perMinute;
    report("%d tokens a minute: %.2f%% used", perMinute, 100 * use);
    assertThat(use).isGreaterThan(0.97);
  }

  /** A burst at the start would leave a gap as long a minute later, and in each minute after. */
  @Test
  void aTokenLimitIsSpreadEvenlyOverTheMinute() {
    startIdle(new Quota(FULL, NONE, 16_000_000, NONE), 4);
    run(5);
    beginSending(() -> world.time.between(50, 500));
    var seconds = new LongSummaryStatistics();
    for (int second = 0; second < 130; second++) {
      seconds.accept(run(1).stream().mapToLong(Arrival::tokens).sum());
    }
    double even = 16_000_000 / 60.0;
    report(
        "a second's tokens: %.0f%% to %.0f%% of an even share",
        100 * seconds.getMin() / even, 100 * seconds.getMax() / even);
    assertThat(seconds.getMin() / even).isGreaterThan(0.75);
    assertThat(seconds.getMax() / even).isLessThan(1.25);
  }

  @Test
  void sendsARequestThatTakesNearlyAWholeMinutesTokens() {
    start(new Quota(NONE, NONE, 10_000, NONE), 3, () -> 9_900);
    assertThat(run(125)).hasSize(2);
    assertThat(world.machines)
        .anyMatch(machine -> machine.node().control.permits("main").heaviestRequest() == 9_990);
  }

  @ParameterizedTest
  @CsvSource({"kill, 1", "powerLoss, 1", "pause, 1", "loseStore, 1", "kill, 60"})
  void losingTheLeaderDoesNotDipTheRate(String fault, int window) {
    start(perWindow(2000, window), 8, () -> 100);
    for (int round = 0; round < 10; round++) {
      Machine leader = world.leader();
      switch (fault) {
        case "pause" -> leader.node().pause(8 * SECOND);
        case "loseStore" -> leader.toStore.cutUntil(world.time.now() + 8 * SECOND);
        default -> leader.kill(fault.equals("powerLoss"));
      }
      assertThat(run(7).size() / 7.0 / 2000).isGreaterThan(0.985);
      assertThat(world.leader()).isNotSameAs(leader);
      assertThat(leader.node().control.leader()).isNotEqualTo(Optional.of(leader.name));
      leader.start();
      world.time.runFor(world.time.between(3 * SECOND, 4 * SECOND));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0.96", "60, 0.95"})
  void aWorkerKilledEveryHalfMinuteCostsLittle(int window, double least) {
    long perSecond = 4000;
    start(perWindow(perSecond, window), 8, () -> 1);
    long sent = 0;
    for (Machine worker : world.withRole(Role.WORKER).subList(0, 6)) {
      worker.kill(false);
      world.time.after(3 * SECOND, worker::start);
      sent += run(30).size();
    }
    double use = sent / 180.0 / perSecond;
    report("a kill every 30 s, window of %d s: %.2f%% used", window, 100 * use);
    assertThat(use).isGreaterThan(least);
  }

  @Test
  void anIdleClusterStartsAtFullPaceAndHasPermitsSoonAfterACrash() {
    startIdle(perSecond(FULL), 8);
    world.machines.forEach(machine -> machine.kill(true));
    world.machines.forEach(Machine::start);
    run(4);
    assertThat(world.withRole(Role.WORKER))
        .allSatisfy(
            worker ->
                Objects.requireNonNull(worker.node().control.permits(World.GATEWAY).tryAcquire(1))
                    .finished());

    run(16);
    beginSending(() -> 100);
    assertThat(run(1).size()).isGreaterThan((int) (0.98 * FULL));
  }

  @Test
  void anOwnerWithoutTheGatewayIsDealtOut() {
    start(perSecond(1000), 2, () -> 100);
    world.withRole(Role.WORKER).getFirst().toGateway.cutUntil(world.time.now() + 60 * SECOND);
    run(5);
    assertThat(run(10).size() / 10.0 / 1000).isGreaterThan(0.985);
  }

  @ParameterizedTest
  @CsvSource({
    "15000, 7500, false",
    "15000, 7500, true",
    "2000, 1000, false",
    "2000, 1000, true",
    "2000, 1800, false",
    "2000, 200, false",
    "100, 50, false",
    "100, 50, true"
  })
  void settlesNearALowerRealLimitAndClimbsBack(long quota, long real, boolean refusalsCount) {
    start(perSecond(quota), 8, () -> 100);
    world.gateway.limit(real, refusalsCount);
    List<Arrival> settling = run(10);
    List<Arrival> settled = run(40);
    double use = (settled.size() - refused(settled)) / 40.0 / real;
    double refusedShare = refused(settled) / (double) settled.size();

    world.gateway.limit(Long.MAX_VALUE, false);
    int seconds = 1;
    while (run(1).size() < 0.98 * quota && seconds < 60) {
      seconds++;
    }
    report(
        "%d of %d, refusals count %b: %d refused in 10 s, then %.1f%% used and %.2f%% refused;"
            + " back in %d s",
        real, quota, refusalsCount, refused(settling), 100 * use, 100 * refusedShare, seconds);
    assertThat(use).isGreaterThan(0.9);
    assertThat(refusedShare).isLessThan(0.01);
    assertThat(seconds).isLessThan(30);
  }

  @ParameterizedTest
  @CsvSource({"2000, 0.002", "2000, 0.02", "2000, 0.2", "50, 0.01", "50, 0.1"})
  void randomRefusalsDoNotThrottleIt(long quota, double share) {
    start(perSecond(quota), 8, () -> 100);
    world.gateway.refuseAtRandom(share);
    double use = run(120).size() / 120.0 / quota;
    report("%d a second, %.1f%% refused at random: %.1f%% used", quota, 100 * share, 100 * use);
    assertThat(use).isGreaterThan(0.9);
  }

  @Test
  void mostlyRefusingAtAnyRateDoesNotStopIt() {
    start(perSecond(500), 8, () -> 100);
    world.gateway.refuseAtRandom(0.7);
    run(60);
    assertThat(run(60).size() / 60.0).as("requests a second").isGreaterThan(50);
  }

  @ParameterizedTest
  @CsvSource({"2000, 0.35", "2000, 0.5", "500, 0.7", "50, 0.5", "10, 0.6"})
  void theRateReturnsUnderHeavyNoiseAndThenFindsARealLimit(long quota, double share) {
    start(perSecond(quota), 8, () -> 100);
    world.gateway.refuseAtRandom(share);
    run(180);
    double use = run(120).size() / 120.0 / quota;

    world.gateway.refuseAtRandom(0);
    run(10);
    world.gateway.limit(quota / 2, false);
    run(30);
    List<Arrival> limited = run(40);

    report("%d a second, %.0f%% refused at random: %.1f%% used", quota, 100 * share, 100 * use);
    assertThat(use).isGreaterThan(0.7);
    assertThat(refused(limited) / (double) limited.size()).isLessThan(0.1);
  }

  @Test
  void aRealLimitThatFollowsHeavyNoiseAtOnceIsFound() {
    start(perSecond(300), 8, () -> 100);
    world.gateway.refuseAtRandom(0.5);
    run(180);
    world.gateway.refuseAtRandom(0);
    world.gateway.limit(150, false);
    run(60);
    List<Arrival> limited = run(40);

    assertThat(refused(limited) / (double) limited.size()).as("share refused").isLessThan(0.1);
  }

  @Test
  void aRealLimitOfOneRequestASecondIsFound() {
    start(perSecond(20), 8, () -> 100);
    world.gateway.limit(1, false);
    run(60);
    List<Arrival> limited = run(240);

    assertThat(refused(limited) / (double) limited.size()).as("share refused").isLessThan(0.1);
  }

  @Test
  void refusingNineInTenAtAnyRateDoesNotStopIt() {
    start(perSecond(500), 8, () -> 100);
    world.gateway.refuseAtRandom(0.9);
    run(60);
    assertThat(run(60).size() / 60.0).as("requests a second").isGreaterThan(50);
  }

  @Test
  void twoRefusalsInASlowSecondCostLittle() {
    start(perSecond(520), 8, () -> 100);
    world.gateway.limit(0, false);
    while (refused(world.gateway.inLast(SECOND)) < 2) {
      world.time.runFor(MILLISECOND);
    }
    world.gateway.limit(Long.MAX_VALUE, false);
    world.machines.forEach(machine -> machine.idleUntil = world.time.now() + 900 * MILLISECOND);
    run(2);
    assertThat(run(10).size() / 10.0 / 520).isGreaterThan(0.93);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void recoversFromAGatewayThatRefusedEverything(int seconds) {
    start(perSecond(2000), 8, () -> 100);
    world.gateway.limit(0, false);
    int refused = run(seconds).size();
    world.gateway.limit(Long.MAX_VALUE, false);
    int recovery = 1;
    while (run(1).size() < 0.98 * 2000 && recovery < 60) {
      recovery++;
    }
    report("all refused for %d s: %d sent, back in %d s", seconds, refused, recovery);
    assertThat(refused).isLessThan(2000);
    assertThat(recovery).isLessThan(30);
  }

  private static Quota perSecond(long requests) {
    return new Quota(requests, NONE, NONE, NONE);
  }

  private static Quota perWindow(long perSecond, int window) {
    return window == 1 ? perSecond(perSecond) : new Quota(NONE, 60 * perSecond, NONE, NONE);
  }

  private void start(Quota quota, int workers, LongSupplier tokens) {
    startIdle(quota, workers);
    beginSending(tokens);
    run(6);
  }

  private void startIdle(Quota quota, int workers) {
    world = new World(1, Bug.NONE, OwnerCount.DEFAULT, quota);
    quotas = new QuotaCheck(world);
    world.start(2, workers);
    run(2);
  }

  private void beginSending(LongSupplier tokens) {
    Sender.install(world, tokens, MILLISECOND);
  }

  private List<Arrival> run(int seconds) {
    world.time.runFor(seconds * SECOND);
    return world.gateway.inLast(seconds * SECOND);
  }

  private static long refused(List<Arrival> arrivals) {
    return arrivals.stream().filter(Arrival::refused).count();
  }

  private static void report(String format, Object... figures) {
    System.out.printf(format + "%n", figures);
  }
}
