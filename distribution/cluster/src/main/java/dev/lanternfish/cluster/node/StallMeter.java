package dev.lanternfish.cluster.node;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.cluster.protocol.Timing.TICK;

import dev.lanternfish.cluster.Resource;
import dev.lanternfish.cluster.protocol.Environment;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the time for which this node's machine has kept it waiting. Being busy with its own work
 * is no stall, since that work would be as slow anywhere else.
 */
final class StallMeter {
  /** A thread that starts a task later than this has been kept waiting. */
  private static final long LATE_START = 50 * MILLISECOND;

  /** A thread that runs for one part in so many of the time is busy, however long its queue. */
  private static final int BUSY_ONE_IN = 5;

  /** Under TCP's shortest retransmission timeout, so that every lost packet shows. */
  private static final long LATE_ANSWER = 150 * MILLISECOND;

  /** Heartbeats are few among a link's packets, so a late one stands for this long a stall. */
  private static final long STALL_PER_LATE_ANSWER = 2 * HEARTBEAT;

  private static final double RECENT = 2.0 * SECOND;

  private final Environment environment;
  private final List<Probe> probes = new CopyOnWriteArrayList<>();
  private final Map<Resource, Long> totals = new EnumMap<>(Resource.class);
  private long tickedAt = NEVER;
  private volatile double recentShare;
  private long wokeAt = NEVER;
  private long lateAnswerAt = NEVER;

  StallMeter(Environment environment) {
    this.environment = environment;
  }

  /** Any thread. */
  void watch(Resource resource, Executor thread) {
    probes.add(new Probe(resource, thread));
  }

  /** The leader has answered the heartbeat of that time. */
  void answered(long askedAt) {
    long now = environment.now();
    if (now - Math.max(askedAt, wokeAt) > LATE_ANSWER && !isTickLate(now)) {
      lateAnswerAt = now;
    }
  }

  void tick() {
    long now = environment.now();
    tickedAt = tickedAt == NEVER ? now : tickedAt;
    Set<Resource> awaited = EnumSet.noneOf(Resource.class);
    if (isTickLate(now)) {
      wokeAt = now;
      awaited.add(Resource.PROCESSOR);
    }
    if (now - lateAnswerAt < STALL_PER_LATE_ANSWER) {
      awaited.add(Resource.NETWORK);
    }
    for (Probe probe : probes) {
      probe.sampleIfDue(now);
      if (probe.stalled) {
        awaited.add(probe.resource);
      }
    }
    if (!awaited.isEmpty()) {
      totals.merge(awaited.iterator().next(), now - tickedAt, Long::sum);
    }
    double kept = Math.exp((tickedAt - now) / RECENT);
    recentShare = kept * recentShare + (awaited.isEmpty() ? 0 : 1 - kept);
    tickedAt = now;
  }

  /** Any thread. */
  boolean isStalling() {
    return recentShare > 1.0 / 3;
  }

  private boolean isTickLate(long now) {
    return now - tickedAt > TICK + LATE_START;
  }

  /** Nanoseconds since the node started. No moment counts twice. */
  Map<Resource, Long> totals() {
    return new EnumMap<>(totals);
  }

  /** Gives one thread an empty task now and then, and sees how long that waits. */
  private final class Probe {
    final Resource resource;
    boolean stalled;

    private final Executor executor;
    private long sampledAt = NEVER;
    private long cpuNanos;
    private long sentAt = NEVER;
    private volatile long ranAt = NEVER;
    private volatile @Nullable Thread thread;

    Probe(Resource resource, Executor executor) {
      this.resource = resource;
      this.executor = executor;
    }

    void sampleIfDue(long now) {
      if (now - sampledAt < HEARTBEAT) {
        return;
      }
      long cpuBefore = cpuNanos;
      cpuNanos = thread instanceof Thread known ? environment.cpuNanos(known) : 0;
      boolean busy = BUSY_ONE_IN * (cpuNanos - cpuBefore) > now - sampledAt;
      stalled = !busy && Math.min(ranAt, now) - sentAt > LATE_START;
      sampledAt = now;
      if (ranAt != Long.MAX_VALUE) {
        send(now);
      }
    }

    private void send(long now) {
      sentAt = now;
      ranAt = Long.MAX_VALUE;
      try {
        executor.execute(
            () -> {
              thread = Thread.currentThread();
              ranAt = environment.now();
            });
      } catch (RejectedExecutionException nodeIsStopping) {
        probes.remove(this);
      }
    }
  }
}
