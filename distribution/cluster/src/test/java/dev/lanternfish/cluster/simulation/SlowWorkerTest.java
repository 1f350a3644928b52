package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Resource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Machines that are slow without being silent. */
class SlowWorkerTest extends Scenario {
  private static final int QUOTA = 2000;

  enum Ailment {
    STARVED,
    LONG_PAUSES,
    PAUSES_PAST_MEMBERSHIP,
    SLOW_DISK,
    LOSSY_LINK
  }

  @ParameterizedTest
  @CsvSource({
    "STARVED, PROCESSOR, 5",
    "LONG_PAUSES, PROCESSOR, 15",
    "PAUSES_PAST_MEMBERSHIP, PROCESSOR, 30",
    "SLOW_DISK, DISK, 6",
    "LOSSY_LINK, NETWORK, 20"
  })
  void aSlowOwnerIsLeftOutUntilItRecovers(Ailment ailment, Resource cause, int foundWithin) {
    startWarm(QUOTA, 6);
    List<Machine> before = owners();
    Machine victim = before.getFirst();
    afflict(victim, ailment, foundWithin + 30);

    assertThat(slowDuring(foundWithin)).isEqualTo(Map.of(victim.name, cause));
    world.time.runFor(5 * SECOND);
    assertThat(rate(20)).isGreaterThan(0.98 * QUOTA);
    assertThat(owners()).hasSameSizeAs(before).doesNotContain(victim);

    world.time.runFor(80 * SECOND);
    assertThat(slow()).isEmpty();
    assertThat(owners()).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void aStarvedOwnerHoldsCallsForUnderTenSecondsOnBusyMachines() {
    startWarm(100, 6);
    Machine victim = owners().getFirst();
    workers().stream()
        .filter(other -> other != victim)
        .forEach(other -> other.stutter(() -> 325 * MILLISECOND, () -> 175 * MILLISECOND, in(60)));
    world.time.runFor(20 * SECOND);

    afflict(victim, Ailment.STARVED, 40);
    world.time.runFor(10 * SECOND);

    assertThat(owners()).doesNotContain(victim);
  }

  @Test
  void withNoWorkerToSpareTheOtherOwnersFillTheQuota() {
    startWarm(QUOTA, 4);
    afflict(owners().getFirst(), Ailment.STARVED, 60);
    assertThat(lost("An owner of 4 runs 50 ms in 500", 10, QUOTA)).isLessThan(2);
    assertThat(rate(20)).isGreaterThan(0.98 * QUOTA);
  }

  @ParameterizedTest
  @EnumSource
  void nobodyIsSlowWhereAllWorkersSufferAlike(Ailment ailment) {
    startWarm(100, 12);
    workers().forEach(worker -> afflict(worker, ailment, 200));
    assertThat(slowDuring(220)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"20, 20", "35, 35", "50, 60"})
  void aStarvedWorkerIsLeftOutAndKeptOutWhereTheOthersStallToo(int percent, int foundWithin) {
    startWarm(100, 6);
    for (Machine other : workers().subList(1, 6)) {
      other.stutter(
          () -> (100 - percent) * 5 * MILLISECOND, () -> percent * 5 * MILLISECOND, in(300));
    }
    world.time.runFor(20 * SECOND);
    Machine victim = workers().getFirst();
    afflict(victim, Ailment.STARVED, 280);

    assertThat(slowDuring(foundWithin)).containsOnlyKeys(victim.name);
    for (int second = 0; second < 150; second++) {
      assertThat(slowDuring(1)).containsOnlyKeys(victim.name);
    }
  }

  @Test
  void overloadedOwnersAreNotComparedWithIdleWorkers() {
    startWarm(QUOTA, 20);
    owners().forEach(owner -> afflict(owner, Ailment.STARVED, 30));
    assertThat(slowDuring(40)).isEmpty();
  }

  @Test
  void onePauseOrCutOfAnyLengthIsForgiven() {
    startWarm(100, 4);
    for (int seconds : List.of(1, 3, 10, 60)) {
      workers().getFirst().node().pause(seconds * SECOND);
      split(List.of(workers().getLast()), seconds);
      assertThat(slowDuring(seconds + 15)).isEmpty();
    }
  }

  @Test
  void aNewProcessHasTimeToWarmUp() {
    startWarm(100, 4);
    Machine restarted = workers().getFirst();
    restarted.kill(false);
    restarted.start();
    afflict(restarted, Ailment.STARVED, 20);
    assertThat(slowDuring(30)).isEmpty();
  }

  @Test
  void aWorkerThatIsSlowOnlyUnderLoadIsTriedEverMoreRarely() {
    startWarm(100, 4);
    Machine victim = owners().getFirst();
    int secondsAsOwner = 0;
    for (int second = 0; second < 1400; second++) {
      if (owners().contains(victim)) {
        afflict(victim, Ailment.SLOW_DISK, 1);
        secondsAsOwner++;
      }
      world.time.runFor(SECOND);
    }
    // Four turns of about 4 s, with 60, 240 and 960 s between them.
    assertThat(secondsAsOwner).isBetween(12, 24);
  }

  /** Whoever gets the dead owner's shards stalls until it has had them for so long. */
  @ParameterizedTest
  @CsvSource({"12, 0", "60, 1", "1000, 2"})
  void stallsThatFollowADeadOwnersShardsDoNotCostOneWorkerAfterAnother(int loading, int mostSlow) {
    startWarm(QUOTA, 20);
    world.time.runFor(30 * SECOND);
    List<Machine> before = owners();
    before.getFirst().kill(false);
    world.time.runFor(SECOND);
    Map<Machine, Integer> secondsLoading = new HashMap<>();
    Map<String, Resource> leftOut = new HashMap<>();
    for (int second = 0; second < 200; second++) {
      for (Machine owner : owners()) {
        if (!before.contains(owner) && secondsLoading.merge(owner, 1, Integer::sum) <= loading) {
          afflict(owner, Ailment.SLOW_DISK, 1);
        }
      }
      leftOut.putAll(slowDuring(1));
    }
    assertThat(secondsLoading).isNotEmpty();
    assertThat(leftOut).hasSize(mostSlow);
  }

  @Test
  void atMostAQuarterOfTheWorkersAreLeftOut() {
    startWarm(100, 8);
    workers().subList(0, 3).forEach(worker -> afflict(worker, Ailment.STARVED, 60));
    assertThat(slowDuring(60)).hasSize(2);
  }

  @Test
  void theLastWorkerIsUsedHoweverSlow() {
    startWarm(100, 2);
    afflict(workers().getFirst(), Ailment.STARVED, 60);
    assertThat(slowDuring(10)).hasSize(1);
    workers().getLast().kill(false);
    world.time.runFor(2 * SECOND);
    assertThat(slowDuring(20)).isEmpty();
    assertThat(owners()).containsExactly(workers().getFirst());
  }

  @Test
  void aNewLeaderKeepsTheVerdictAndLiftsItInTime() {
    startWarm(100, 4);
    Machine victim = owners().getFirst();
    afflict(victim, Ailment.STARVED, 40);
    world.time.runFor(10 * SECOND);
    world.leader().kill(false);
    for (int step = 0; step < 300; step++) {
      world.time.runFor(100 * MILLISECOND);
      assertThat(slow()).containsOnlyKeys(victim.name);
    }
    world.time.runFor(65 * SECOND);
    assertThat(slow()).isEmpty();
  }

  @Test
  void aSlowWorkerCanDrain() {
    startWarm(100, 4);
    Machine victim = owners().getFirst();
    afflict(victim, Ailment.STARVED, 60);
    assertThat(slowDuring(10)).hasSize(1);
    var drained = victim.node().control.drain();
    world.time.runFor(3 * SECOND);
    assertThat(drained).isCompleted();
    assertThat(world.leader().node().control.member(victim.name).map(Member::state))
        .contains(Member.State.DRAINING);
  }

  private void startWarm(int quota, int workers) {
    start(perSecond(quota), 2, workers);
    world.time.runFor(15 * SECOND);
  }

  private void afflict(Machine machine, Ailment ailment, int seconds) {
    long until = in(seconds);
    switch (ailment) {
      case STARVED -> machine.stutter(() -> 50 * MILLISECOND, () -> 450 * MILLISECOND, until);
      case LONG_PAUSES -> machine.stutter(() -> seconds(1, 3), () -> seconds(1, 3), until);
      case PAUSES_PAST_MEMBERSHIP ->
          machine.stutter(() -> seconds(2, 4), () -> seconds(5, 6), until);
      case SLOW_DISK -> machine.slowDiskUntil = until;
      case LOSSY_LINK -> machine.lossyUntil = until;
    }
  }

  private long seconds(int least, int most) {
    return world.time.between(least * SECOND, most * SECOND);
  }

  /** Every worker that is slow at some time in the next so many seconds. */
  private Map<String, Resource> slowDuring(int seconds) {
    Map<String, Resource> seen = new HashMap<>();
    for (int second = 0; second < seconds; second++) {
      world.time.runFor(SECOND);
      seen.putAll(slow());
    }
    return seen;
  }

  private Map<String, Resource> slow() {
    Map<String, Resource> slow = new HashMap<>();
    world.leader().node().control.members().stream()
        .filter(Member::isSlow)
        .forEach(member -> slow.put(member.name(), member.slowedBy()));
    return slow;
  }
}
