package dev.lanternfish.server.warmup;

import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.core.attachment.LocationFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a worker has its one {@link WarmUp}. That costs some seconds of a core, which only a
 * large quota repays: there a worker gets its full share of the calls at once, when a job starts or
 * an owner is lost.
 */
public final class WarmUpPlan {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpPlan.class);

  /** While calls flow, the leader gives a new worker no shards for 5 s. */
  private static final Duration LONGEST_BEFORE_READY = Duration.ofSeconds(4);

  private static final Duration LONGEST_WHILE_IDLE = Duration.ofSeconds(20);

  /** Open requests, in the whole cluster. Even a cold worker keeps up with its share of fewer. */
  private static final long MANY_CALLS = 1000;

  private static final int OWNERS_OF_A_LARGE_QUOTA = 8;

  private final Membership membership;
  private final LongSupplier ownCalls;
  private final Path scratch;
  private final LocationFiles files;
  private final AtomicBoolean begun = new AtomicBoolean();

  /**
   * @param ownCalls the real requests that this worker has open
   */
  public WarmUpPlan(
      Membership membership, LongSupplier ownCalls, Path scratch, LocationFiles files) {
    this.membership = membership;
    this.ownCalls = ownCalls;
    this.scratch = scratch;
    this.files = files;
  }

  /**
   * For a worker that has just joined. If many calls flow, it blocks for the warm-up. Otherwise
   * that waits for a large quota, and makes way for real calls.
   */
  public void start() {
    long open =
        membership.loads().join().values().stream().mapToLong(NodeLoad::callsInFlight).sum();
    if (open >= MANY_CALLS) {
      run(LONGEST_BEFORE_READY, () -> true);
    } else {
      membership.onChange(_ -> startIfAQuotaIsLarge());
      startIfAQuotaIsLarge();
    }
  }

  private void startIfAQuotaIsLarge() {
    if (membership.mostOwners() >= OWNERS_OF_A_LARGE_QUOTA && begun.compareAndSet(false, true)) {
      Thread.ofPlatform()
          .name("warm-up")
          .daemon()
          .start(() -> run(LONGEST_WHILE_IDLE, () -> ownCalls.getAsLong() < MANY_CALLS / 10));
    }
  }

  private void run(Duration longest, BooleanSupplier wanted) {
    try {
      LOG.info("Warmed up with {} calls to a stub", WarmUp.run(scratch, files, longest, wanted));
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not warm up, so the first calls will be slow", e);
    }
  }
}
