package dev.lanternfish.engine.job;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Maps;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.net.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Watches the jobs that other coordinators hold, and says which to take over. Being wrong costs a
 * replay and never a second commit, since the old holder's epoch is then refused.
 */
final class Takeovers {
  /** How long a holder may fail to claim its job. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** The same, for a holder that is not a member or whose connections fail at once. */
  private static final Duration PATIENCE_WITH_DEAD = Duration.ofMillis(500);

  /** A longer gap between looks means that this process stood still, and heard nothing for that. */
  private static final Duration OWN_PAUSE = Duration.ofSeconds(2);

  /** The cluster as this coordinator sees it. */
  record View(boolean leader, Set<Peer> coordinators) {}

  /** What is known of one epoch of a job. */
  private static final class Watched {
    JobEntry job;
    long claimedNanos;
    boolean refused;

    Watched(JobEntry job, long claimedNanos) {
      this.job = job;
      this.claimedNanos = claimedNanos;
    }
  }

  private final LongSupplier nanoTime;
  private final Map<String, Watched> watched = new HashMap<>();

  /** The holders that this coordinator has taken for dead, and that may have turned out alive. */
  private final Queue<Peer> presumedDead = EvictingQueue.create(100);

  private long lookedNanos;
  private long excusedNanos;

  Takeovers(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    lookedNanos = nanoTime.getAsLong();
    excusedNanos = lookedNanos;
  }

  /**
   * Returns those of the others' running jobs that are due, with their last known figures.
   *
   * <p>The leader takes any. Others take over from a dead holder too, which saves waiting for a new
   * leader, but only once from each: two coordinators that cannot reach each other would otherwise
   * take turns for ever.
   */
  synchronized List<JobEntry> due(List<JobEntry> jobs, View view) {
    long now = nanoTime.getAsLong();
    Map<String, JobEntry> byName = Maps.uniqueIndex(jobs, JobEntry::name);
    watched
        .values()
        .removeIf(
            each ->
                !(byName.get(each.job.name()) instanceof JobEntry job && job.isHeldBy(each.job)));
    if (now - lookedNanos > OWN_PAUSE.toNanos()) {
      watched.values().forEach(each -> each.claimedNanos = now);
    }
    lookedNanos = now;
    List<JobEntry> due = new ArrayList<>();
    for (JobEntry job : jobs) {
      Watched each = watched.computeIfAbsent(job.name(), _ -> new Watched(job, now));
      boolean dead = each.refused || !view.coordinators().contains(job.holder());
      boolean entitled = view.leader() || (each.refused && !presumedDead.contains(job.holder()));
      long unclaimed = now - each.claimedNanos;
      boolean overdue =
          dead
              ? unclaimed > PATIENCE_WITH_DEAD.toNanos()
              : Math.min(unclaimed, now - excusedNanos) > PATIENCE.toNanos();
      if (entitled && overdue) {
        due.add(each.job);
      }
    }
    due.stream().map(JobEntry::holder).distinct().forEach(presumedDead::add);
    return due;
  }

  /** This coordinator is no better off than they may be, so their time begins again. */
  synchronized void excuseLiveHolders() {
    excusedNanos = nanoTime.getAsLong();
  }

  /** A holder has answered, with the jobs that it runs. */
  synchronized void answered(Peer holder, List<JobEntry> claims) {
    heldBy(holder).forEach(each -> each.refused = false);
    for (JobEntry claim : claims) {
      Watched each = watched.get(claim.name());
      if (each != null && claim.isHeldBy(each.job)) {
        each.job = claim;
        each.claimedNanos = nanoTime.getAsLong();
      }
    }
  }

  /** A question to a holder failed at once, as it does when the process is gone. */
  synchronized void refused(Peer holder) {
    heldBy(holder).forEach(each -> each.refused = true);
  }

  /** The latest figures that the job's holder has given. */
  synchronized Progress progress(JobEntry job) {
    Watched each = watched.get(job.name());
    return (each != null && job.isHeldBy(each.job) ? each.job : job).progress();
  }

  private Stream<Watched> heldBy(Peer holder) {
    return watched.values().stream().filter(each -> each.job.holder().equals(holder));
  }
}
