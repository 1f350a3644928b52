package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that drains hands over its lead while it still runs. */
class PlannedStopTest extends Scenario {
  private static final int QUOTA = 2000;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void theLeadMovesWithinASecondAndTheQuotaStaysFull(int coordinators) {
    start(perSecond(QUOTA), coordinators, 6);
    for (int restart = 0; restart < 10; restart++) {
      world.time.runFor(world.time.between(0, SECOND));
      Machine leaver = world.leader();
      leaver.node().control.drain();
      world.time.after(
          SECOND,
          () -> {
            assertThat(world.leader()).isNotSameAs(leaver);
            assertThat(leaver.node().control.leader()).contains(world.leader().name);
            leaver.kill(false);
          });
      world.time.after(3 * SECOND, leaver::start);
      assertThat(lost("a leader's restart", 8, QUOTA)).isLessThan(0.2);
    }
  }

  @Test
  void theLeadStaysWhenEveryCoordinatorDrains() {
    start(perSecond(QUOTA), 3, 6);
    Machine leader = world.leader();
    world.withRole(Role.COORDINATOR).forEach(each -> each.node().control.drain());
    assertThat(lost("all coordinators drain", 5, QUOTA)).isLessThan(0.2);
    assertThat(world.leader()).isSameAs(leader);
  }

  @Test
  void aDrainingCoordinatorLeadsAgainIfItsSuccessorDies() {
    start(perSecond(QUOTA), 2, 6);
    Machine leaver = world.leader();
    leaver.node().control.drain();
    world.time.runFor(900 * MILLISECOND);
    assertThat(world.leader()).isNotSameAs(leaver);
    world.leader().kill(false);
    assertThat(lost("the successor dies", 10, QUOTA)).isLessThan(1);
    assertThat(world.leader()).isSameAs(leaver);
  }
}
