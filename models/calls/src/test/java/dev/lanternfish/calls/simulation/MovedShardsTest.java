package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Slow requests that are open at an owner when it loses its shards, and so its permits. */
class MovedShardsTest extends Simulated {
  private static final int ROWS = 8;

  @Test
  void theNewOwnerHedgesThem() {
    Run query = strand(Long.MAX_VALUE).finish().assertRight();

    assertThat(query.seconds).isLessThan(3);
    assertThat(query.stats().calls()).isEqualTo(2 * ROWS);
    assertThat(query.stats().hedges()).isEqualTo(ROWS);
  }

  @Test
  void thatCountsAgainstTheStatementsHedges() {
    assertThat(strand(2).finish().assertRight().stats().calls()).isEqualTo(ROWS + 2);
  }

  private Run strand(long maxHedges) {
    world.query(rows("earlier", 100)).finish();
    gateway.tailShare = 1;
    Run query = world.query(rows("row", ROWS));
    query.hedging = true;
    query.maxHedges = maxHedges;
    query.start();
    world.time.run(0.3);
    gateway.tailShare = 0;
    world.control.mostOwners = 1;
    world.control.changed();
    return query;
  }
}
