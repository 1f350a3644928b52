package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.simulation.ModelGateway.Arrival;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Owners that freeze between checking their lease and writing, and all wake in one moment. */
class FrozenOwnersTest {
  private static final long TOKENS = 1000;

  /**
   * At 15,000 requests a second, this gives 30 owners where the default gives 8. Both are tested:
   * more owners make more late writes, and fewer make larger ones.
   */
  private static final OwnerCount MANY_OWNERS = new OwnerCount(500);

  private World world;

  @ParameterizedTest
  @CsvSource({
    "15000, 0, 0, 80, 1",
    "15000, 0, 0, 80, 2",
    "50, 0, 0, 80, 5",
    "0, 600, 0, 8, 5",
    "0, 0, 1000000, 8, 5"
  })
  void noWindowIsOver(long perSecond, long perMinute, long tokens, int workers, int generations) {
    start(new Quota(perSecond, perMinute, tokens, NONE), workers);
    assertNoWindowIsOver(perSecond, perMinute, tokens, generations);
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void noWindowIsOverWithTheDefaultOwners(int generations) {
    start(1, OwnerCount.DEFAULT, new Quota(15_000, NONE, NONE, NONE), 80);
    assertNoWindowIsOver(15_000, NONE, NONE, generations);
  }

  private void assertNoWindowIsOver(long perSecond, long perMinute, long tokens, int generations) {
    long window = perSecond == NONE ? 60 * SECOND : SECOND;
    long wake = world.time.now() + (generations + 1) * 10 * SECOND + 3 * window;
    for (int generation = 0; generation < generations; generation++) {
      for (Machine owner : owners()) {
        // After a short stall, its next write is a full one.
        owner.node().pause(40 * MILLISECOND);
        owner.freezesWithItsKernel = true;
        owner.freezesAtWriteUntil = wake;
      }
      world.time.runFor(10 * SECOND);
    }
    world.time.runFor(wake - world.time.now());
    List<Arrival> whileFrozen = world.gateway.inLast(window);
    world.time.runFor(100 * MILLISECOND);

    long limit = perSecond + perMinute + tokens / TOKENS;
    List<Arrival> onWaking = world.gateway.inLast(window);
    long late = onWaking.stream().filter(Arrival::late).count();
    System.out.printf(
        "limit of %d requests: %d sent while frozen, %d on waking, %d of them late%n",
        limit, whileFrozen.size(), onWaking.size(), late);
    assertThat(late).isGreaterThanOrEqualTo(generations);
    assertThat(whileFrozen.size()).isGreaterThan((int) (0.85 * limit));
    assertThat(busiest(window)).isLessThanOrEqualTo(limit);
  }

  @Test
  void whatIsKeptForAnOwnerThatNeverReturnsComesBack() {
    start(new Quota(20, NONE, NONE, NONE), 4);
    for (int lost = 0; lost < 3; lost++) {
      owners().forEach(owner -> owner.kill(true));
      world.time.runFor(10 * SECOND);
    }
    assertThat(rate()).isBetween(16.5, 17.0);
    world.time.runFor(20 * SECOND);
    assertThat(rate()).isBetween(17.5, 18.0);

    world.time.runFor(600 * SECOND);
    assertThat(rate()).isBetween(19.5, 20.0);
  }

  @Test
  void aLateWriteStillCountsWhileItsOwnerRejoins() {
    start(new Quota(20, NONE, NONE, NONE), 2);
    for (int round = 0; round < 20; round++) {
      owners().getFirst().freezesAtWriteUntil =
          world.time.now() + 10 * SECOND + round * SECOND / 20;
      world.time.runFor(20 * SECOND);
    }
    assertThat(busiest(SECOND)).isLessThanOrEqualTo(20);
  }

  @Test
  void nothingIsKeptForAnOwnerThatWasRestarted() {
    start(new Quota(20, NONE, NONE, NONE), 2);
    Machine owner = owners().getFirst();
    owner.kill(true);
    world.time.runFor(10 * SECOND);
    owner.start();
    // Long enough for it to warm up and take its shards back.
    world.time.runFor(8 * SECOND);

    assertThat(rate()).isBetween(19.5, 20.0);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a freeze of over ten minutes, 20, 1, 700",
    "many frozen owners, 20, 6, 70",
    "a limit of one, 1, 1, 20",
    "most of a small limit, 3, 2, 28"
  })
  void noWindowIsOverAfterAnyFreeze(String kind, long limit, int owners, long seconds) {
    start(new Quota(limit, NONE, NONE, NONE), 8);
    long wake = world.time.now() + seconds * SECOND;
    for (int frozen = 0; frozen < owners; frozen++) {
      owners().getFirst().freezesAtWriteUntil = wake;
      world.time.runFor(10 * SECOND);
    }

    world.time.runFor(wake + 5 * SECOND - world.time.now());

    assertThat(busiest(SECOND)).as(kind).isLessThanOrEqualTo(limit);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "7, 0, 0", "0, 5, 0", "0, 0, 10000"})
  void noWindowIsOverThroughRandomFreezes(long perSecond, long perMinute, long tokens) {
    long window = perSecond == NONE ? 60 * SECOND : SECOND;
    for (long seed = 0; seed < 12; seed++) {
      start(seed, new Quota(perSecond, perMinute, tokens, NONE), 6);
      for (int freeze = 0; freeze < 4; freeze++) {
        owners().getFirst().freezesAtWriteUntil =
            world.time.now() + world.time.between(0, 50 * SECOND);
        world.time.runFor(world.time.between(5 * SECOND, 20 * SECOND + window));
      }
      world.time.runFor(50 * SECOND + 2 * window);

      assertThat(busiest(window))
          .as("seed %d", seed)
          .isLessThanOrEqualTo(perSecond + perMinute + tokens / TOKENS);
      assertThat(world.gateway.inLast(2 * window)).isNotEmpty();
    }
  }

  @Test
  @KnownBug(value = "K27", failure = "to be less than or equal to: 20L")
  void noWindowIsOverAfterAMachineWasSuspended() {
    start(new Quota(20, NONE, NONE, NONE), 2);
    Machine owner = owners().getFirst();
    owner.freezesWithItsKernel = true;
    owner.freezesAtWriteUntil = world.time.now() + 700 * SECOND;

    world.time.runFor(705 * SECOND);

    assertThat(busiest(SECOND)).isLessThanOrEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"false, 8", "true, 40"})
  void aLimitOfOneIsUsedAgainAfterItsOwnerIsLost(boolean powerLoss, long seconds) {
    start(new Quota(1, NONE, NONE, NONE), 2);
    owners().getFirst().kill(powerLoss);
    world.time.runFor(seconds * SECOND);

    assertThat(rate()).isGreaterThan(0.8);
  }

  @ParameterizedTest
  @CsvSource({"8, 0", "2, 0", "0, 6"})
  void aLimitUnderTenHoldsThroughOneFreeze(long perSecond, long perMinute) {
    start(new Quota(perSecond, perMinute, NONE, NONE), 8);
    long window = perSecond == NONE ? 60 * SECOND : SECOND;
    owners().getFirst().freezesWithItsKernel = true;
    owners().getFirst().freezesAtWriteUntil = world.time.now() + 17 * SECOND + 3 * window;

    world.time.runFor(22 * SECOND + 4 * window);

    assertThat(world.gateway.arrivals).anyMatch(Arrival::late);
    assertThat(busiest(window)).isEqualTo(perSecond + perMinute);
    assertThat(world.gateway.inLast(2 * window)).isNotEmpty();
  }

  @Test
  void aFrozenOwnersOpenRequestsStillTakeTheirSlots() {
    start(new Quota(NONE, NONE, NONE, 10), 2);
    world.gateway.answerAfter(60 * SECOND);
    world.time.runFor(2 * SECOND);

    owners().forEach(owner -> owner.node().pause(15 * SECOND));
    world.time.runFor(14 * SECOND);

    assertThat(
            world.gateway.arrivals.stream()
                .filter(each -> each.answeredAt() > world.time.now())
                .count())
        .as("open requests")
        .isBetween(1L, 10L);
  }

  @Test
  void aFrozenOwnersYoungRequestsThatStraggleStillTakeTheirSlots() {
    assertSlotsHoldThroughAFreeze(60, 25);
  }

  @Test
  @KnownBug(value = "P7", failure = "to be less than or equal to 10 but")
  void soDoThoseThatOutlastTheTimeout() {
    assertSlotsHoldThroughAFreeze(600, 150);
  }

  private void assertSlotsHoldThroughAFreeze(long answerSeconds, long seconds) {
    start(new Quota(NONE, NONE, NONE, 10), 2);
    world.gateway.answerAfter(2 * SECOND);
    world.time.runFor(60 * SECOND);
    world.gateway.answerAfter(answerSeconds * SECOND);
    world.time.runFor(2 * SECOND);
    owners().forEach(owner -> owner.node().pause((seconds + 5) * SECOND));
    world.time.runFor(seconds * SECOND);

    assertThat(world.gateway.arrivals.stream().filter(each -> each.answeredAt() > world.time.now()))
        .hasSizeLessThanOrEqualTo(10);
  }

  @Test
  void aNewLeaderKeepsThoseSlotsToo() {
    world = new World(1, Bug.NONE, OwnerCount.DEFAULT, new Quota(NONE, NONE, NONE, 10));
    world.start(2, 4);
    world.gateway.answerAfter(300 * SECOND);
    Sender.install(world, () -> TOKENS, MILLISECOND);
    world.time.runFor(10 * SECOND);
    owners().forEach(owner -> owner.node().pause(90 * SECOND));
    world.leader().kill(false);
    world.time.runFor(55 * SECOND);

    assertThat(world.gateway.arrivals).hasSize(10);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "when it wakes, 0, 10, 20, 23",
    "after the timeout, 0, 10, 600, 67",
    "at once if it cannot have filled them, 20, 200, 600, 10"
  })
  void aFrozenOwnersSlotsComeBack(
      String when, long perSecond, long slots, long frozen, long seconds) {
    start(new Quota(perSecond, NONE, NONE, slots), 2);
    world.gateway.answerAfter(SECOND);
    world.time.runFor(60 * SECOND);
    owners().forEach(owner -> owner.node().pause(frozen * SECOND));
    world.time.runFor(seconds * SECOND);

    assertThat(rate()).as(when).isGreaterThan(9);
  }

  @Test
  void allSlotsComeBackOnceTheFrozenOwnerIsKilled() {
    start(new Quota(NONE, NONE, NONE, 10), 2);
    world.gateway.answerAfter(60 * SECOND);
    world.time.runFor(10 * SECOND);
    world.gateway.answerAfter(SECOND);
    Machine owner = owners().getFirst();
    owner.node().pause(60 * SECOND);
    world.time.runFor(10 * SECOND);

    owner.kill(false);
    world.time.runFor(3 * SECOND);

    assertThat(rate()).isGreaterThan(9);
  }

  @Test
  void aSlotStaysTakenWhileTheGatewayIsSlowToSeeAHangUp() {
    assertSlotIsTakenAfterAHangUp(SECOND / 2);
  }

  @Test
  @KnownBug(value = "Z2022", failure = "expected: null but was: .*Taken")
  void evenIfThatTakesSeconds() {
    assertSlotIsTakenAfterAHangUp(5 * SECOND);
  }

  private void assertSlotIsTakenAfterAHangUp(long nanos) {
    world = new World(1, Bug.NONE, OwnerCount.DEFAULT, new Quota(NONE, NONE, NONE, 1));
    world.start(1, 1);
    world.time.runFor(5 * SECOND);
    var permits = owners().getFirst().node().control.permits(World.GATEWAY);

    requireNonNull(permits.tryAcquire(TOKENS)).hungUp(TOKENS);
    world.time.runFor(nanos);

    assertThat(permits.tryAcquire(TOKENS)).isNull();
  }

  private void start(Quota quota, int workers) {
    start(1, quota, workers);
  }

  private void start(long seed, Quota quota, int workers) {
    start(seed, MANY_OWNERS, quota, workers);
  }

  private void start(long seed, OwnerCount owners, Quota quota, int workers) {
    world = new World(seed, Bug.NONE, owners, quota);
    world.start(1, workers);
    world.time.runFor(2 * SECOND);
    Sender.install(world, () -> TOKENS, MILLISECOND);
    world.time.runFor(3 * SECOND);
  }

  private List<Machine> owners() {
    var assignment = world.leader().node().control.assignment(World.GATEWAY).orElseThrow();
    return world.withRole(Role.WORKER).stream()
        .filter(worker -> assignment.owners().contains(worker.node().member.peer()))
        .toList();
  }

  private double rate() {
    world.time.runFor(10 * SECOND);
    return world.gateway.inLast(10 * SECOND).size() / 10.0;
  }

  private long busiest(long window) {
    List<Arrival> all = world.gateway.arrivals;
    int most = 0;
    for (int first = 0, last = 0; last < all.size(); last++) {
      while (all.get(first).at() <= all.get(last).at() - window) {
        first++;
      }
      most = Math.max(most, last - first + 1);
    }
    return most;
  }
}
