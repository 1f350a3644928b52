package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A small query beside the large ones of 50 users, who would each get 20 calls a second. */
class CrowdTest extends Simulated {
  @BeforeEach
  void startLargeQueries() {
    for (int user = 0; user < 50; user++) {
      Run large = world.query(rows("large " + user, 2000));
      large.user = "user " + user;
      large.window = 100;
      large.start();
    }
    world.time.run(2);
  }

  /** Size is judged by use, so until then nothing tells them from small ones. */
  private void letThemOutgrowNewStatements() {
    world.time.run(13);
  }

  @Test
  void itWaitsForNoneOfThemNotEvenItsOwnUsers() {
    letThemOutgrowNewStatements();
    Run small = world.query(rows("small", 100));
    small.user = "user 0";

    assertThat(small.finish().assertRight().seconds).isLessThan(1.5);
  }

  @Test
  void itsReportsDoNotBringTheirsAlong() {
    long alone = requestBytesInASecond(0);

    assertThat(requestBytesInASecond(20)).isLessThan(2 * alone);
  }

  private long requestBytesInASecond(int queries) {
    long before = world.network.requestBytes;
    for (int step = 0; step < 20; step++) {
      if (step < queries) {
        world.query(rows("small " + step, 1)).start();
      }
      world.time.run(0.05);
    }
    return world.network.requestBytes - before;
  }

  @Test
  void oneThatProvesLargeTakesItsTurnLikeThem() {
    letThemOutgrowNewStatements();
    Run mistaken = world.query(rows("mistaken", 10_000));

    mistaken.start();
    world.time.run(8);

    assertThat(mistaken.answered).isBetween(250, 600);
  }
}
