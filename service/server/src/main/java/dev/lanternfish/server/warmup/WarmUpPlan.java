package dev.lanternfish.server.warmup;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.core.attachment.LocationFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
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

  private static final Duration LONGEST = Duration.ofSeconds(20);

  /** It makes way once this worker has so many real requests open. */
  private static final long OWN_CALLS = 100;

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
   * For a worker that has just joined. If many calls flow, it blocks for the first seconds of the
   * warm-up. Otherwise that waits for a large quota.
   */
  public void start() {
    long open =
        membership.loads().join().values().stream().mapToLong(NodeLoad::callsInFlight).sum();
    if (open >= MANY_CALLS) {
      Uninterruptibles.joinUninterruptibly(begin(), LONGEST_BEFORE_READY);
    } else {
      membership.onChange(_ -> beginIfAQuotaIsLarge());
      beginIfAQuotaIsLarge();
    }
  }

  private void beginIfAQuotaIsLarge() {
    if (membership.mostOwners() >= OWNERS_OF_A_LARGE_QUOTA && begun.compareAndSet(false, true)) {
      var _ = begin();
    }
  }

  private Thread begin() {
    return Thread.ofPlatform().name("warm-up").daemon().start(this::run);
  }

  private void run() {
    try {
      int calls = WarmUp.run(scratch, files, LONGEST, () -> ownCalls.getAsLong() < OWN_CALLS);
      LOG.info("Warmed up with {} calls to a stub", calls);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not warm up, so the first calls will be slow", e);
    }
  }
}
