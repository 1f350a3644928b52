package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member.Role;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's hold and its ledgers, when the store is slow, down or damaged. */
class HoldTest extends Scenario {
  private static final long RATE = 2000;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void callsGoOnWhileTheStoreStalls(int coordinators) {
    start(perSecond(RATE), coordinators, 8);
    stallStore(45);
    assertThat(lost("the store stalls for 45 s", 60, RATE)).isLessThan(0.2);
  }

  @Test
  void aLeaderThatPausesDuringAStallGetsItsHoldBack() {
    start(perSecond(RATE), 1, 8);
    stallStore(45);
    world.leader().node().pause(10 * SECOND);
    rate(12);
    assertThat(rate(20)).isGreaterThan(0.98 * RATE);
  }

  @Test
  void votesCarryItForAMinuteAtMost() {
    start(perSecond(RATE), 1, 4);
    stallStore(70);
    rate(61);
    assertThat(rate(8)).isZero();
    rate(4);
    assertThat(rate(4)).isGreaterThan(0.98 * RATE);
  }

  @Test
  void nodesThatAllHearTheirLeaderAreNotCutOffWhenItCannotWrite() {
    start(perSecond(100), 2, 4);
    stallStore(100);
    rate(75);
    assertThat(world.machines).noneMatch(each -> each.node().control.isCutOff());

    Machine leader = world.leader();
    split(List.of(leader, workers().getFirst()), 20);
    rate(12);
    assertThat(leader.node().control.isCutOff()).isTrue();
  }

  @Test
  void aWorkerThatOutlivesTheLedgersAsksToBeStartedAgain() {
    start(perSecond(100), 1, 2);
    rate(60);
    Machine leader = world.leader();
    leader.kill(true);
    rate(2);
    world.store.truth().list("keeper/").forEach(file -> world.store.truth().delete(file.key()));
    leader.start();
    rate(20);
    assertThat(workers()).allMatch(each -> each.node().control.stranded().isDone());
    assertThat(leader.node().control.stranded()).isNotDone();
  }

  @Test
  void aLeaderWithTheMajorityAndOneWithTheStoreShareTheQuota() {
    start(perSecond(RATE), 2, 4);
    Machine first = world.leader();
    first.toStore.cutUntil(in(90));
    split(List.of(first, workers().get(0), workers().get(1), workers().get(2)), 90);
    assertThat(rate(55)).isGreaterThan(0.9 * RATE);
    assertThat(world.leader()).isNotSameAs(first);
    rate(15);
    assertThat(rate(15)).isGreaterThan(0.97 * RATE);
  }

  @Test
  void theLeadersSideOfASplitGoesOnAtTheFullRate() {
    start(perSecond(4000), 3, 8);
    Machine leader = world.leader();
    split(List.of(leader, workers().get(0), workers().get(1), workers().get(2)), 40);
    rate(7);
    assertThat(rate(30)).isGreaterThan(0.97 * 4000);
    assertThat(world.leader()).isSameAs(leader);
    assertThat(world.withRole(Role.COORDINATOR))
        .allMatch(each -> each.node().control.isCutOff() == (each != leader));
  }

  @Test
  void aNodeThatWasPausedDoesNotTakeItselfForCutOff() {
    start(perSecond(100), 2, 1);
    Node other = workers().getFirst().node();
    other.pause(10 * SECOND);
    world.time.runFor(10 * SECOND + MILLISECOND / 100);
    assertThat(other.control.isCutOff()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, 5", "true, 64"})
  void afterACrashOfAllItWaitsAMinuteOnlyForMachinesThatAreGone(boolean replaced, int most) {
    start(perSecond(RATE), 2, 8);
    world.machines.forEach(replaced ? Machine::replace : machine -> machine.kill(true));
    world.machines.forEach(Machine::start);
    assertThat(lost(replaced ? "all replaced" : "all restarted", 80, RATE)).isLessThan(most);
  }

  @Test
  void aNodeSpeaksForAnEarlierProcessThatExitsAfterItHasJoined() {
    start(perSecond(RATE), 2, 20);
    workers().forEach(worker -> worker.oldPortHeldUntil = in(5));
    world.machines.forEach(machine -> machine.kill(false));
    world.machines.forEach(Machine::start);
    assertThat(lost("the old workers exit late", 20, RATE)).isLessThan(12);
  }

  @Test
  void callsSoonGoOnWhenAllNodesAreStoppedAndReplaced() {
    start(perSecond(RATE), 2, 4);
    world.machines.forEach(machine -> machine.node().control.drain());
    rate(1);
    world.machines.forEach(Machine::replace);
    world.machines.forEach(Machine::start);
    assertThat(lost("all stopped and replaced", 20, RATE)).isLessThan(12);
  }

  /** The old leader has a majority only with them, and the new one counts on their word. */
  @Test
  void nodesThatBeganToStopKeepNoCutOffLeaderInOffice() {
    start(perSecond(RATE), 2, 5);
    Machine first = world.leader();
    workers().subList(0, 2).forEach(worker -> worker.node().control.drain());
    rate(5);
    first.toStore.cutUntil(in(90));
    split(List.of(first, workers().get(0), workers().get(1), workers().get(2)), 90);
    rate(20);

    assertThat(rate(20)).isBetween(0.97 * RATE, 1.0 * RATE);
  }

  @Test
  void workersThatWaitToJoinLeaveTheStoreAloneWhileTheLeaderCannotWrite() {
    start(perSecond(100), 1, 20);
    List<Machine> late = workers().subList(2, 20);
    late.forEach(worker -> worker.kill(false));
    rate(3);
    world.leader().toStore.cutUntil(in(20));
    rate(2);
    late.forEach(Machine::start);
    rate(2);
    long probes = world.store.ledgerProbes();
    rate(10);
    assertThat(world.store.ledgerProbes()).isEqualTo(probes);
    rate(8);
    assertThat(world.leader().node().control.members()).hasSize(21);
  }

  @Test
  void nothingIsListedAndOldLedgersGo() {
    start(perSecond(100), 2, 2);
    long listings = world.store.ledgerListings();
    rate(100);
    Machine leader = world.leader();
    leader.kill(false);
    workers().getFirst().kill(false);
    rate(5);
    world.machines.forEach(Machine::start);
    rate(5);
    assertThat(leader.node().control.members()).hasSize(4);
    assertThat(world.store.ledgerListings()).isEqualTo(listings);
    assertThat(world.store.truth().list("keeper/")).hasSizeLessThan(25);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut off", "flipped", "no floor", "all empty"})
  void aDamagedLedgerDoesNotHoldUpAStart(String damage) {
    start(perSecond(RATE), 1, 4);
    world.machines.forEach(machine -> machine.kill(true));
    rate(1);
    var store = world.store.truth();
    String newest = world.store.newestLedger().orElseThrow();
    byte[] bytes = store.get(newest).orElseThrow().clone();
    bytes[bytes.length / 2] ^= 1;
    switch (damage) {
      case "cut off" -> store.replace(newest, Arrays.copyOf(bytes, bytes.length / 2));
      case "flipped" -> store.replace(newest, bytes);
      case "no floor" -> {
        assertThat(store.cell("keeper/floor")).isPresent();
        store.delete("keeper/floor");
      }
      default -> store.list("keeper/0").forEach(file -> store.replace(file.key(), new byte[0]));
    }
    world.machines.forEach(Machine::start);
    rate(4);
    assertThat(world.machines).allMatch(machine -> machine.node().control.joined().isDone());
    rate(8);
    assertThat(rate(4)).isGreaterThan(0.98 * RATE);
  }

  @ParameterizedTest
  @CsvSource({"WORKER", "COORDINATOR"})
  void aNodeOnACopyOfTheStoreNeverJoinsAndChangesNothing(Role role) {
    start(perSecond(100), 2, 2);
    Machine stray =
        world.withRole(role).stream()
            .filter(each -> each != world.leader())
            .findFirst()
            .orElseThrow();
    stray.kill(false);
    rate(2);
    stray.copyOfStore = world.store.copy();
    var before = stray.copyOfStore.list("");
    stray.start();
    for (int tenth = 0; tenth < 150; tenth++) {
      world.time.runFor(SECOND / 10);
      assertThat(world.leader().node().control.member(stray.name)).isEmpty();
    }
    assertThat(stray.node().control.joined())
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("another store");
    assertThat(stray.copyOfStore.list("")).isEqualTo(before);
  }

  private void stallStore(int seconds) {
    world.machines.forEach(machine -> machine.toStore.cutUntil(in(seconds)));
  }
}
