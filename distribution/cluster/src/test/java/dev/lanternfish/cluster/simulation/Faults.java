package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.QUOTA_LEASE;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.Permits;
import java.util.ArrayList;
import java.util.List;

/** Draws faults at random. They overlap, and each ends by itself. */
final class Faults {
  private static final long LONGEST = 12 * SECOND;
  private static final long UNTIL_LEDGERS_ARE_DELETED = 40 * SECOND;

  private enum Kind {
    KILL,
    KILL_ALL,
    STOP,
    PAUSE,
    FREEZE_AT_WRITE,
    ISOLATE,
    SPLIT,
    ONE_WAY_CUT,
    LEADER_SPLIT_OFF,
    LEADER_SLEEPS,
    CUT_AT_LEASE_END,
    GATEWAY_CUT,
    GATEWAY_CUT_THEN_KILL,
    GATEWAY_CUT_FOR_ALL,
    STORE_CUT,
    STORE_CUT_FOR_ALL,
    FLAKY_STORE,
    ERRATIC_NETWORK,
    IDLE,
    WALL_CLOCK_STEP
  }

  final List<String> history = new ArrayList<>();
  private final World world;
  private final Timeline time;
  private final List<Kind> kinds = new ArrayList<>();
  private long quietAt;

  /** Each schedule uses only some kinds, so that rare pairs of them meet often. */
  Faults(World world) {
    this.world = world;
    this.time = world.time;
    for (long count = time.between(1, 6); count > 0; count--) {
      kinds.add(time.anyOf(List.of(Kind.values())));
    }
  }

  /** Injects faults for so long, and then runs on until the last is over. */
  void runFor(long nanos) {
    long end = time.now() + nanos;
    long meanGap = nanos / time.between(3, 12);
    while (time.now() < end) {
      inject(time.anyOf(kinds));
      time.runFor(time.between(0, 2 * meanGap));
    }
    time.runFor(Math.max(0, quietAt - time.now()));
  }

  private void inject(Kind kind) {
    Machine victim = time.chance(0.3) ? world.leader() : time.anyOf(world.machines);
    long lasts = time.between(10 * MILLISECOND, time.chance(0.5) ? 3 * SECOND : LONGEST);
    long until = time.now() + lasts;
    quietAt = Math.max(quietAt, until);
    history.add(
        "%.3f s: %s %s for %.3f s".formatted(time.now() / 1e9, kind, victim.name, lasts / 1e9));
    if (world.faultsLeaveQueues) {
      victim.claimsQueuedUntil = until + LONGEST / 2;
    }
    switch (kind) {
      case KILL -> kill(victim, lasts);
      case KILL_ALL -> world.machines.forEach(machine -> kill(machine, time.between(0, lasts)));
      case STOP -> stop(victim, lasts);
      case PAUSE -> victim.node().pause(lasts);
      case FREEZE_AT_WRITE ->
          world.machines.stream()
              .filter(_ -> time.chance(0.7))
              .forEach(machine -> machine.freezesAtWriteUntil = until);
      case ISOLATE -> {
        separate(List.of(victim), lasts);
        victim.toGateway.cutUntil(time.chance(0.5) ? until : 0);
        victim.toStore.cutUntil(time.chance(0.5) ? until : 0);
      }
      case SPLIT -> separate(world.machines.stream().filter(_ -> time.chance(0.5)).toList(), lasts);
      case LEADER_SPLIT_OFF -> splitOffLeader(LONGEST + lasts / 2, LONGEST + lasts / 2);
      case LEADER_SLEEPS ->
          splitOffLeader(UNTIL_LEDGERS_ARE_DELETED, UNTIL_LEDGERS_ARE_DELETED + lasts);
      case CUT_AT_LEASE_END -> cutAtLeaseEnd(victim);
      case ONE_WAY_CUT -> world.network.cut(victim, time.anyOf(world.machines), lasts);
      case GATEWAY_CUT -> victim.toGateway.cutUntil(until);
      case GATEWAY_CUT_THEN_KILL -> {
        victim.toGateway.cutUntil(until);
        time.after(lasts / 4, () -> kill(victim, lasts / 2));
      }
      case GATEWAY_CUT_FOR_ALL -> world.machines.forEach(all -> all.toGateway.cutUntil(until));
      case STORE_CUT -> victim.toStore.cutUntil(until);
      case STORE_CUT_FOR_ALL -> world.machines.forEach(all -> all.toStore.cutUntil(until));
      case FLAKY_STORE -> world.store.makeFlaky(time.random.nextDouble(0.05, 0.6), lasts);
      case IDLE ->
          world.machines.forEach(all -> all.idleUntil = time.now() + time.between(0, lasts));
      case ERRATIC_NETWORK -> world.network.makeErratic(lasts);
      case WALL_CLOCK_STEP -> world.store.stepWallClock(time.between(-3600, 3600) * SECOND);
    }
  }

  private void kill(Machine machine, long downFor) {
    machine.kill(time.chance(0.3));
    time.after(downFor, machine::start);
  }

  private void stop(Machine machine, long downFor) {
    Node node = machine.node();
    Runnable exit =
        () -> {
          if (machine.node() == node) {
            machine.kill(false);
          }
        };
    node.control.drain().thenRun(exit);
    time.after(downFor, exit);
    time.after(downFor, machine::start);
  }

  /** The leader keeps some workers and loses the store, so that there are two leaders. */
  private void splitOffLeader(long fromStore, long fromOthers) {
    Machine leader = world.leader();
    leader.toStore.cutUntil(time.now() + fromStore);
    separate(
        world.machines.stream()
            .filter(
                machine -> machine == leader || (machine.role == Role.WORKER && time.chance(0.5)))
            .toList(),
        fromOthers);
  }

  /** The last requests under a lost owner's lease arrive as late as they can. */
  private void cutAtLeaseEnd(Machine owner) {
    separate(List.of(owner), LONGEST);
    long lastSend = QUOTA_LEASE - time.between(0, SECOND / 2);
    long held = Permits.DELIVERY_TIMEOUT.toNanos() - time.between(0, SECOND / 2);
    time.after(lastSend - SECOND / 2, () -> owner.toGateway.cutUntil(time.now() + held));
  }

  private void separate(List<Machine> side, long nanos) {
    quietAt = Math.max(quietAt, time.now() + nanos);
    for (Machine inside : side) {
      for (Machine outside : world.machines) {
        if (!side.contains(outside)) {
          world.network.cut(inside, outside, nanos);
          world.network.cut(outside, inside, nanos);
        }
      }
    }
  }
}
