package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.protocol.Message;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

/** What the control plane sends in a large cluster, as the JSON that it would put on the wire. */
class ControlTrafficTest {
  /** Per second, over the whole cluster. */
  private record Traffic(long messages, long bytes, double ledgers, long ledgerBytes) {}

  @Test
  void growsInStepWithTheWorkers() {
    Traffic small = measure("80 workers", cluster(80, 15_000), 2);
    World world = cluster(800, 150_000);
    Traffic large = measure("800 workers", world, 2);
    assertThat(large.messages()).isLessThan(11 * small.messages());
    assertThat(large.bytes()).isLessThan(11 * small.bytes());
    assertThat(large.ledgers()).isLessThanOrEqualTo(1);

    world.leader().kill(false);
    world.withRole(Role.WORKER).getFirst().kill(false);
    Traffic failing = measure("800 workers, one of them and the leader lost", world, 4);
    assertThat(failing.bytes()).isLessThan(3 * large.bytes());
    assertThat(world.machines.getLast().node().control.members()).hasSize(801);
  }

  @Test
  void doesNotGrowWithTheStatementsHeld() {
    World world = cluster(8, 15_000);
    holdEverywhere(world, 0, 1);
    Traffic one = measure("8 workers that hold 1 statement", world, 4);
    holdEverywhere(world, 1, 1000);
    Traffic many = measure("8 workers that hold 1,000 statements", world, 4);
    assertThat(many.bytes()).isLessThan(one.bytes() * 11 / 10);
  }

  @Test
  void vouchedLeasesCostNoMessages() {
    World world = cluster(8, 15_000);
    holdEverywhere(world, 0, 1);
    Traffic idle = measure("8 workers that hold 1 statement", world, 4);
    Node coordinator = world.machines.getFirst().node();
    StatementLeases granting = coordinator.control.leases();
    for (int number = 1; number < 150; number++) {
      StatementContext statement = statement(coordinator, "q" + number);
      coordinator.after(
          number * 20 * MILLISECOND,
          () -> {
            coordinator.after(100 * MILLISECOND, granting.grant(statement.id())::close);
            var voucher = granting.vouchFor(statement.id()).orElseThrow();
            for (Machine worker : world.withRole(Role.WORKER)) {
              var lease = worker.node().control.leases().hold(statement, voucher, _ -> {});
              worker
                  .node()
                  .after(50 * MILLISECOND, () -> world.check(lease.isValid(), "not valid"));
              worker.node().after(SECOND / 2, () -> world.check(!lease.isValid(), "still valid"));
            }
          });
    }
    Traffic busy = measure("8 workers that take 50 statements a second", world, 4);
    assertThat(busy.messages()).isLessThan(idle.messages() * 11 / 10);
  }

  private static StatementContext statement(Node coordinator, String id) {
    return new StatementContext(
        id,
        coordinator.member.name(),
        "ana",
        false,
        Instant.EPOCH,
        ZoneOffset.UTC,
        ModelSettings.DEFAULT);
  }

  private static World cluster(int workers, long perSecond) {
    var world = new World(1, Bug.NONE, OwnerCount.DEFAULT, new Quota(perSecond, NONE, NONE, NONE));
    world.start(3, workers);
    world.time.runFor(3 * SECOND);
    for (Machine worker : world.withRole(Role.WORKER)) {
      // One request makes an owner report its usage from then on.
      var permit = worker.node().control.permits(World.GATEWAY).tryAcquire(100);
      if (permit != null) {
        permit.finished();
      }
    }
    return world;
  }

  private static void holdEverywhere(World world, int from, int to) {
    Node coordinator = world.machines.getFirst().node();
    for (int number = from; number < to; number++) {
      String id = "q" + number;
      coordinator.control.leases().grant(id);
      StatementContext statement = statement(coordinator, id);
      for (Machine worker : world.withRole(Role.WORKER)) {
        worker.node().control.leases().hold(statement, end -> world.check(false, "%s", end));
      }
    }
    world.time.runFor(100 * MILLISECOND);
  }

  private static Traffic measure(String label, World world, int seconds) {
    long[] messagesAndBytes = new long[2];
    long ledgers = world.store.ledgerWrites();
    long ledgerBytes = world.store.ledgerBytes();
    world.network.observe(
        message -> {
          byte[] json = Json.write(message);
          assertThat(Json.read(json, Message.class)).isEqualTo(message);
          messagesAndBytes[0]++;
          messagesAndBytes[1] += json.length;
        });
    world.time.runFor(seconds * SECOND);
    world.network.observe(_ -> {});
    var traffic =
        new Traffic(
            messagesAndBytes[0] / seconds,
            messagesAndBytes[1] / seconds,
            (world.store.ledgerWrites() - ledgers) / (double) seconds,
            (world.store.ledgerBytes() - ledgerBytes) / seconds);
    System.out.printf("%s: %s a second%n", label, traffic);
    assertThat(world.violations).isEmpty();
    return traffic;
  }
}
