package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.Quota;
import org.junit.jupiter.api.Test;

/** Calls that are under way when an owner loses its shards, and so its permits. */
class MovedShardsTest extends Simulated {
  private static final int ROWS = 8;

  @Test
  void theNewOwnerHedgesSlowOnes() {
    Run query = strand(Long.MAX_VALUE).finish().assertRight();

    // The last hedges that are granted wait for nine medians. Unhedged, a call takes 20 to 40 s.
    assertThat(query.seconds).isLessThan(4);
    assertThat(gateway.arrivals.subList(100, 100 + ROWS)).noneMatch(Service.Arrival::wasRead);
    assertThat(query.stats().calls()).isEqualTo(2 * ROWS);
    assertThat(query.stats().hedges()).isEqualTo(ROWS);
  }

  @Test
  void thatCountsAgainstTheStatementsHedges() {
    assertThat(strand(2).finish().assertRight().stats().calls()).isEqualTo(ROWS + 2);
  }

  /** A new owner that is told not to wait buys the call, and may get another outcome. */
  @Test
  void aNewOwnerIsToldToWaitUntilASlowCallsFailureIsStored() {
    gateway.medianSeconds = 5;
    gateway.spread = 0;
    Run job = world.job(with(rows("row", ROWS), "CUTOFF row")).start();

    boolean toldToBuy =
        world.time.runUntil(() -> world.pursuits().anyMatch(call -> !call.isWorthAwaiting()), 60);

    job.finish().assertRight();
    assertThat(toldToBuy).as("a rival is told to buy a call that was paid for").isFalse();
  }

  @Test
  void aWorkerThatCannotLookUpAnswersGivesUpItsShards() {
    world.workers.getFirst().disk.impaired = true;

    world.job(rows("row", 5000)).finish().assertRight();

    assertThat(gateway.arrivals.subList(3000, 5000))
        .noneMatch(each -> each.worker.equals("worker-0"));
  }

  /** The unsent calls are what a task keeps few of, so these would soon stop all its others. */
  @Test
  void aJobsCallsThatWaitForALoadAreNotCountedAsUnsent() {
    world.store.loadingShards = ShardAssignment.SHARDS / 8;
    Run job = world.job(rows("row", 800)).start();
    world.time.run(10);

    assertThat(job.answered).isBetween(600, 750);
    assertThat(job.caller.unsent(job.site(0))).isZero();
    world.store.loadingShards = 0;
    assertThat(job.finish().assertRight().stats().calls()).isEqualTo(800);
  }

  @Test
  void callsThatWaitForALoadAtAnIdleOwnerAreNotCountedAsUnsent() {
    world.store.loadingShards = ShardAssignment.SHARDS;
    Run job = world.job(rows("row", 100)).start();
    world.time.run(0.5);

    assertThat(job.caller.unsent(job.site(0))).isZero();
    world.store.loadingShards = 0;
    job.finish().assertRight();
  }

  @Test
  void aJobOnEightyWorkersGoesOnWhenAnOwnerDies() {
    start(80, new Quota(2000, 0, 0, 0));
    Run job = world.job(rows("row", 30_000)).start();
    world.time.run(3);
    world.kill(world.workers.get(40));
    world.time.run(3);
    int before = gateway.arrivals.size();
    world.time.run(3);

    assertThat(gateway.arrivals.size() - before).isGreaterThan(5000);
    job.finish().assertRight();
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
