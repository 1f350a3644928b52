package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.cluster.protocol.Timing.TICK;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.Resource;
import dev.lanternfish.cluster.leader.LedgerLog;
import dev.lanternfish.cluster.leader.Quotas;
import dev.lanternfish.cluster.node.ControlNode;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One process: the real control plane, on a clock of its own that starts anywhere and drifts. */
final class Node implements Environment {
  private static final double MOST_DRIFT = 0.0005;

  /** Short, so that a leader can sleep until its next number is deleted. */
  private static final int LEDGER_STRIDE = 16;

  final Machine machine;
  final Member member;
  final ObjectStore store;
  final ControlNode control;
  private final World world;
  private final long clockOrigin;
  private final double drift;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private Catalog catalog;
  private long diedAt = Long.MAX_VALUE;
  private long pausedUntil;
  private long lastTaskAt;

  Node(World world, Machine machine, Member member) {
    this.world = world;
    this.machine = machine;
    this.member = member;
    this.clockOrigin = world.time.between(0, 1_000_000 * SECOND);
    this.drift = world.time.random.nextDouble(-MOST_DRIFT, MOST_DRIFT);
    this.store = machine.copyOfStore == null ? world.store.seenFrom(this) : machine.copyOfStore;
    this.control =
        new ControlNode(
            this,
            member,
            new LedgerLog(this, store, LedgerLog.FOLDER, LEDGER_STRIDE),
            this::quotas,
            world.ownerCount,
            () -> NodeLoad.NONE);
    control.watch(Resource.DISK, this::useDisk);
    after(0, this::tick);
  }

  private void useDisk(Runnable task) {
    if (world.time.now() < machine.slowDiskUntil) {
      after(world.time.between(100 * MILLISECOND, SECOND), task);
    } else {
      task.run();
    }
  }

  boolean isAlive() {
    return diedAt == Long.MAX_VALUE;
  }

  long diedAt() {
    return diedAt;
  }

  void die() {
    diedAt = world.time.now();
  }

  long pausedUntil() {
    return pausedUntil;
  }

  void pause(long nanos) {
    pausedUntil = Math.max(pausedUntil, world.time.now() + nanos);
  }

  /** Runs a step later, if the process still lives, and not while it is paused. */
  void after(long nanos, Runnable step) {
    world.time.after(
        nanos,
        () -> {
          if (!isAlive()) {
            return;
          }
          if (world.time.now() < pausedUntil) {
            after(pausedUntil - world.time.now(), step);
          } else {
            step.run();
          }
        });
  }

  @Override
  public long now() {
    return clockOrigin + world.time.now() + (long) (world.time.now() * drift);
  }

  @Override
  public long cpuNanos(Thread thread) {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    // Tasks keep their order, but a busy thread may read messages first.
    long lag = world.time.chance(0.1) ? world.time.between(0, 20 * MILLISECOND) : 0;
    lastTaskAt = Math.max(lastTaskAt, world.time.now() + lag);
    tasks.add(task);
    after(lastTaskAt - world.time.now(), () -> tasks.remove().run());
  }

  @Override
  public void send(Peer to, Message message) {
    world.network.send(this, to, message);
  }

  @Override
  public <T> CompletableFuture<T> background(Supplier<T> work) {
    var result = new CompletableFuture<T>();
    after(
        world.store.latency(machine),
        () -> {
          Runnable outcome;
          try {
            T value = work.get();
            outcome = () -> result.complete(value);
          } catch (RuntimeException e) {
            outcome = () -> result.completeExceptionally(e);
          }
          after(world.store.latency(machine), outcome);
        });
    return result;
  }

  @Override
  public CompletableFuture<Boolean> writesReach(Peer leader) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<Boolean> hasEnded(Peer peer) {
    return CompletableFuture.completedFuture(world.network.machine(peer.name()).refuses(peer));
  }

  @Override
  public boolean isVacant(Peer peer) {
    return world.time.now() >= machine.oldPortHeldUntil
        && peer.host().equals(member.peer().host())
        && peer.port() != member.peer().port();
  }

  @Override
  public CompletableFuture<Map<String, NodeLoad>> loads(Peer leader) {
    throw new UnsupportedOperationException("loads are not simulated");
  }

  private Quotas quotas() {
    catalog = catalog == null ? new Catalog(store) : catalog;
    var newest = catalog.snapshot();
    return Quotas.of(newest).with(List.copyOf(newest.list("pool/", Pool.class).values()));
  }

  private void tick() {
    control.tick();
    after(TICK + world.time.between(0, MILLISECOND), this::tick);
  }
}
