package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Owners that the leader hears, and that another node's calls do not get through to. */
class ComplaintsTest extends Scenario {
  @Test
  void anotherWorkerTakesOverAndKeepsTheGateway() {
    start(perSecond(100), 1, 3);
    Machine first = owners().getFirst();

    complainOf(first);

    assertThat(owners()).hasSize(1).doesNotContain(first);
    assertThat(rate(60)).isGreaterThan(95);
    assertThat(owners()).doesNotContain(first);
  }

  @Test
  void everyWorkerHasTurnsIfNoneSuitsAll() {
    start(perSecond(100), 1, 3);
    for (int round = 0; round < 3; round++) {
      Set<Machine> tried = new HashSet<>();
      for (int turn = 0; turn < 3; turn++) {
        tried.addAll(owners());
        complainOf(owners().getFirst());
      }
      assertThat(tried).hasSize(3);
    }
  }

  @Test
  void aGatewayThatNeedsEveryWorkerLosesOnlyOne() {
    start(perSecond(2000), 1, 4);

    workers().forEach(this::complainOf);

    assertThat(owners()).hasSize(3);
  }

  private void complainOf(Machine owner) {
    workers().getFirst().node().control.complainOf(owner.node().member.peer());
    world.time.runFor(3 * SECOND);
  }
}
