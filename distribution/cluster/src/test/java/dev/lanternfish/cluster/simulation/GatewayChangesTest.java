package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gateways that are created, altered and dropped under load. */
class GatewayChangesTest {
  private static final Quota PER_MINUTE = new Quota(NONE, 60_000, NONE, NONE);

  private final World world = new World(1, Bug.NONE, OwnerCount.DEFAULT, PER_MINUTE);
  private final Catalog catalog = new Catalog(world.store.truth());

  @BeforeEach
  void runAtFullRate() {
    world.start(1, 4);
    world.time.runFor(2 * SECOND);
    Sender.install(world, () -> 100, MILLISECOND);
    world.time.runFor(5 * SECOND);
  }

  @Test
  void aDroppedGatewayGetsNoPermitsAndOneCreatedAgainDoes() {
    commit(Change.NONE.delete("gateway/" + World.GATEWAY));
    assertThat(arrivalsIn(2)).isZero();
    assertThat(coordinator().control.assignment(World.GATEWAY)).isEmpty();

    commit(World.setQuota(World.GATEWAY, PER_MINUTE));
    assertThat(arrivalsIn(2)).isBetween(1950, 2050);
  }

  @Test
  void aLimitCanBeAddedAndRemoved() {
    commit(World.setQuota(World.GATEWAY, new Quota(NONE, 60_000, 600_000, NONE)));
    assertThat(arrivalsIn(60)).isBetween(1, 6000);
    assertThat(arrivalsIn(60)).isBetween(5800, 6000);

    commit(World.setQuota(World.GATEWAY, new Quota(3000, NONE, NONE, NONE)));
    world.time.runFor(2 * SECOND);
    assertThat(arrivalsIn(2)).isBetween(5900, 6000);
  }

  @Test
  void anotherGatewayHasPermitsOfItsOwn() {
    commit(World.setQuota("other", new Quota(NONE, NONE, NONE, 3)));
    int taken = 0;
    for (Machine worker : world.withRole(Role.WORKER)) {
      while (worker.node().control.permits("other").tryAcquire(1) != null) {
        taken++;
      }
    }
    assertThat(taken).isEqualTo(3);
    assertThat(arrivalsIn(2)).isBetween(1950, 2050);
  }

  @Test
  void aSenderThatWaitsForASlotIsToldOnce() {
    commit(World.setQuota("other", new Quota(NONE, NONE, NONE, 1)));
    String owner = coordinator().control.assignment("other").orElseThrow().owner(0).name();
    Permits permits = world.network.machine(owner).node().control.permits("other");
    var told = new AtomicInteger();

    Permits.Permit first = requireNonNull(permits.tryAcquire(1));
    permits.onFreeSlot(told::incrementAndGet);
    first.delivered();
    assertThat(told).hasValue(0);

    first.finished();
    requireNonNull(permits.tryAcquire(1)).finished();
    assertThat(told).hasValue(1);
  }

  /** Returns as soon as the statement would, which must be within a second. */
  private void commit(Change change) {
    CompletableFuture<Void> inForce =
        coordinator().control.quotasInForce(catalog.commit(_ -> change).version());
    for (int millis = 0; millis < 1000 && !inForce.isDone(); millis++) {
      world.time.runFor(MILLISECOND);
    }
    assertThat(inForce).isCompleted();
  }

  private Node coordinator() {
    return world.machines.getFirst().node();
  }

  private int arrivalsIn(int seconds) {
    world.time.runFor(seconds * SECOND);
    return world.gateway.inLast(seconds * SECOND).size();
  }
}
