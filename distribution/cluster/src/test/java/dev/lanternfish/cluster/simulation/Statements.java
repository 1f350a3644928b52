package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.cluster.StatementLeases.End;
import dev.lanternfish.cluster.StatementLeases.Lease;
import dev.lanternfish.cluster.StatementLeases.Voucher;
import dev.lanternfish.cluster.protocol.Timing;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import java.time.Instant;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Statements that come and go on each coordinator, and workers that watch their leases. */
final class Statements {
  private static final long PROBE = 200 * MILLISECOND;

  private final World world;
  private final Timeline time;
  private final long meanGap;
  private final int holdersEach;
  private long calmSince = Long.MAX_VALUE;
  private int lastId;

  Statements(World world, long meanGap, int holdersEach) {
    this.world = world;
    this.time = world.time;
    this.meanGap = meanGap;
    this.holdersEach = holdersEach;
    world.install(
        node -> {
          if (node.member.role() == Role.COORDINATOR) {
            node.control.joined().thenRun(() -> begin(node));
          }
        });
  }

  /** From now on nothing fails, so leases must be valid and ends must be prompt. */
  void expectCalm() {
    calmSince = time.now();
  }

  private void begin(Node coordinator) {
    var statement = new Running(coordinator);
    for (int i = 0; i < holdersEach; i++) {
      Machine worker = time.anyOf(world.withRole(Role.WORKER));
      if (worker.isUp()) {
        Node holder = worker.node();
        long delay = time.chance(0.5) ? 0 : time.between(0, SECOND);
        holder.after(delay, () -> new Watch(holder, statement, null).probe());
        if (i == 0) {
          vouchLater(coordinator, holder, statement);
        }
      }
    }
    coordinator.after(time.between(0, 2 * meanGap), () -> begin(coordinator));
  }

  /** The voucher is often among the statement's last acts, and may be seconds on its way. */
  private void vouchLater(Node coordinator, Node holder, Running statement) {
    long lifetime = statement.closesAt - time.now();
    coordinator.after(
        Math.max(0, lifetime - time.between(0, time.chance(0.5) ? PROBE : 6 * SECOND)),
        () -> {
          Voucher voucher =
              coordinator.control.leases().vouchFor(statement.context.id()).orElse(null);
          holder.after(
              time.between(0, time.chance(0.5) ? PROBE : 4 * SECOND),
              () -> new Watch(holder, statement, voucher).probe());
        });
  }

  private final class Running {
    final Node coordinator;
    final StatementContext context;
    final long startedAt = time.now();
    final long closesAt;
    long closedAt = Long.MAX_VALUE;
    long staleAt = Long.MAX_VALUE;

    Running(Node coordinator) {
      this.coordinator = coordinator;
      boolean job = time.chance(0.1);
      String id = "q" + ++lastId;
      context =
          new StatementContext(
              id,
              coordinator.member.name(),
              "ana",
              job,
              Instant.EPOCH,
              ZoneOffset.UTC,
              ModelSettings.DEFAULT);
      StatementLeases leases = coordinator.control.leases();
      var grant = job ? leases.grant(id, () -> time.now() < staleAt) : leases.grant(id);
      if (job) {
        staleAt = time.now() + time.between(0, 6 * SECOND);
      }
      closesAt = time.now() + time.between(0, 6 * SECOND);
      coordinator.after(
          closesAt - time.now(),
          () -> {
            closedAt = time.now();
            grant.close();
          });
    }

    long endedAt() {
      return Math.min(closedAt, coordinator.diedAt());
    }
  }

  private final class Watch implements StatementLeases.Listener {
    private final Node holder;
    private final Running statement;
    private final Lease lease;
    private final long heldAt = time.now();
    private final long endHeardWithin;
    private boolean announced;
    private boolean ended;

    Watch(Node holder, Running statement, @Nullable Voucher voucher) {
      endHeardWithin = voucher == null ? PROBE : PROBE + Timing.HEARTBEAT;
      this.holder = holder;
      this.statement = statement;
      this.lease = holder.control.leases().hold(statement.context, voucher, this);
    }

    @Override
    public void onValid() {
      announced = true;
    }

    @Override
    public void onEnded(End end) {
      world.check(!ended, "a lease ended twice");
      ended = true;
      boolean over = statement.endedAt() <= time.now();
      world.check(over || end == End.LAPSED, "a running statement's lease was revoked");
      world.check(over || !isCalm(), "a lease lapsed in calm");
    }

    void probe() {
      long now = time.now();
      long sinceEnd = now - Math.max(statement.endedAt(), heldAt);
      long sinceStop = now - Math.min(statement.endedAt(), statement.staleAt);
      if (lease.isValid()) {
        world.check(sinceStop < 2 * SECOND, "a lease is valid 2 s after its statement ended");
        world.check(announced && !ended, "a lease is valid and its listener was not told so");
      } else {
        announced = false;
        boolean due = isCalm() && sinceStop < 0 && now - heldAt >= PROBE;
        world.check(!due, "a running statement's lease is not valid in calm");
      }
      if (ended) {
        return;
      }
      boolean awake = now - holder.pausedUntil() > PROBE;
      world.check(sinceEnd < 5 * SECOND || !awake, "work is kept 5 s after its statement ended");
      world.check(sinceEnd < endHeardWithin || !isCalm(), "the end of a statement was not pushed");
      holder.after(PROBE, this::probe);
    }

    private boolean isCalm() {
      return statement.startedAt >= calmSince;
    }
  }
}
