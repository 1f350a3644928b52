package dev.lanternfish.engine.activity;

import dev.lanternfish.core.statement.HeadStart;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.scheduler.ResourceUsage;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One statement, as {@link Admission} follows it. Thread-safe. */
final class Applicant {

  /** One that has had nothing to run for so long gives up its place, and loses no work by that. */
  private static final Duration IDLE_AFTER = Duration.ofSeconds(3);

  /**
   * Of its load, at each review. It fades slowly, since one that resumes takes a while to report.
   */
  private static final double LOAD_KEPT = 0.98;

  private enum State {
    /** It is small, or stalled, and needs no place. */
    FREE,
    /** It needs a place, and runs on until it is refused one. */
    CLAIMING,
    HELD,
    PLACED
  }

  final Workload workload;
  private final TrackedStatement tracked;
  private final CompletableFuture<Void> firstPlaced = new CompletableFuture<>();
  private State state;
  private ResourceUsage demand = ResourceUsage.NONE;
  private boolean large;

  /** The highest load that it has had lately, or before it was held. */
  private double load;

  private boolean expectsManyCalls;

  Applicant(TrackedStatement tracked, Workload workload) {
    this.tracked = tracked;
    this.workload = workload;
    state = workload.job() ? State.CLAIMING : State.FREE;
  }

  void measure() {
    ResourceUsage latest = tracked.demand();
    synchronized (this) {
      demand = latest;
      if (state != State.HELD) {
        load = Math.max(latest.load(), load * LOAD_KEPT);
      }
    }
  }

  synchronized double processorSeconds() {
    return demand.processorSeconds();
  }

  /**
   * Decides whether it needs a place.
   *
   * @param usersSeconds the processor time of this statement and its user's smaller ones. Once that
   *     is a whole head start, it is enough that this one is on course to be large
   */
  synchronized void judge(double usersSeconds) {
    if (workload.job()) {
      return;
    }
    large |=
        demand.calls() >= HeadStart.CALLS
            || demand.processorSeconds() >= HeadStart.PROCESSOR_SECONDS
            || Math.min(usersSeconds, demand.expectedSeconds()) >= HeadStart.PROCESSOR_SECONDS;
    boolean stalled = demand.stalled() || tracked.idleTime().exceeds(IDLE_AFTER);
    if (stalled && state != State.HELD) {
      state = State.FREE;
    } else if (large && state == State.FREE) {
      state = State.CLAIMING;
    }
  }

  /** Whether it is likely to pause in the queue with its memory, or has done so. */
  synchronized boolean mayPause() {
    return expectsManyCalls && state != State.PLACED && !demand.unread();
  }

  /** Notes that it is about to start a plan of many calls, which may have to wait for a place. */
  synchronized void expectManyCalls(boolean needsPlaceFirst) {
    expectsManyCalls = true;
    if (needsPlaceFirst && state == State.FREE) {
      large = true;
      state = State.CLAIMING;
    }
  }

  synchronized boolean isHeld() {
    return state == State.HELD;
  }

  synchronized boolean isPlaced() {
    return state == State.PLACED;
  }

  synchronized boolean lacksPlace() {
    return state == State.CLAIMING || (state == State.HELD && !demand.stalled());
  }

  synchronized Optional<Places.Claim> claim() {
    return lacksPlace() || state == State.PLACED
        ? Optional.of(
            new Places.Claim(tracked.id(), workload, load, demand.rows(), state == State.PLACED))
        : Optional.empty();
  }

  synchronized void place() {
    state = State.PLACED;
    tracked.place();
    firstPlaced.complete(null);
  }

  /** Holds a statement that has a place. A job's is kept for its successor. */
  synchronized void loseItsPlace(String reason) {
    if (state == State.PLACED && !workload.job()) {
      state = State.CLAIMING;
      hold(reason);
    }
  }

  /** Does nothing if it has got a place meanwhile. */
  synchronized void hold(String reason) {
    if (state == State.CLAIMING) {
      state = State.HELD;
      tracked.holdFor(reason);
    }
  }

  CompletableFuture<Void> firstPlaced() {
    return firstPlaced;
  }

  synchronized GroupUse use(String group) {
    int queued = state == State.HELD || demand.lacksMemory() ? 1 : 0;
    return new GroupUse(
        group,
        1 - queued,
        state == State.PLACED ? 1 : 0,
        queued,
        demand.processorSeconds(),
        demand.calls() + tracked.batchedCalls());
  }
}
