package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.engine.batch.BatchEntry.Demand;
import dev.lanternfish.engine.batch.BatchOrder;
import dev.lanternfish.engine.batch.DeadlinePlan;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A job's wait for some of its batches. It watches the catalog, and holds nothing on any worker.
 */
record BatchWait(
    Catalog catalog,
    JobEntry job,
    JobBudget budget,
    TrackedStatement tracked,
    BatchProgress progress) {
  private static final Logger LOG = LoggerFactory.getLogger(BatchWait.class);
  private static final Duration POLL = Duration.ofMillis(100);

  static double secondsUntil(Instant time) {
    return Deadline.seconds(Duration.between(Instant.now(), time));
  }

  /** Whether there is time to cancel batches, and then to make calls that take so long. */
  boolean isSafe(double liveSeconds, double secondsLeft) {
    return BatchPatience.isSafe(requireNonNull(job.deadline()), liveSeconds, secondsLeft);
  }

  /**
   * Has the batches cancelled when {@link BatchPatience} says so, and gives up on a cancel that
   * takes too long.
   *
   * @param passSeconds see {@link BatchOrder}
   * @param wasSafe whether there has been a safe moment
   * @return how long the inputs that are still unanswered take at the live quota
   */
  double await(
      Function<CatalogView, List<BatchEntry>> batches,
      Instant due,
      double passSeconds,
      boolean wasSafe) {
    var patience = new BatchPatience(requireNonNull(job.deadline()), passSeconds, wasSafe);
    Instant lastWanted = Instant.now();
    while (true) {
      var view = new CatalogView(catalog.cached());
      List<BatchEntry> all = batches.apply(view);
      List<BatchEntry> open = all.stream().filter(BatchEntry::isAwaited).toList();
      double live = DeadlinePlan.liveSecondsLeft(view, all);
      if (open.isEmpty()) {
        // They may have ended because the job has, and then nothing is to be bought.
        job.requireHeld(view);
        budget.recount(view);
        return live;
      }
      tracked.waitFor(describe(all, open));
      tracked.batchesAnswered(progress.with(answers(all), inputs(all)));
      BatchPatience.Standing round = standing(all, live);
      boolean safe = patience.mayWait(round, secondsUntil(due));
      if (open.stream()
          .anyMatch(batch -> batch.demand() == Demand.WANTED && batch.receipt() == null)) {
        if (!safe) {
          LOG.info(
              "Job {} stops waiting for batches {} s before its round ends, with {} s for a pass: {}",
              job.name(),
              Math.round(secondsUntil(due)),
              Math.round(passSeconds),
              round);
          lower(batches, Demand.WITHDRAWN);
        } else if (!clogging(all).isEmpty()) {
          lower(batches.andThen(this::clogging), Demand.WITHDRAWN);
        }
        // The provider's time begins after that commit, however long it took.
        lastWanted = Instant.now();
      } else if (-secondsUntil(lastWanted) > cancelSeconds()) {
        lower(batches, Demand.ABANDONED);
        budget.recount(new CatalogView(catalog.cached()));
        return live;
      }
      tracked.pause(POLL);
    }
  }

  /**
   * Waits for the batches that an order has borrowed, and for a job that buys their inputs live.
   *
   * @return whether they left no more than failed lines, which are bought live
   */
  boolean awaitOthers(BatchOrder order, Instant until) {
    while (true) {
      var view = new CatalogView(catalog.cached());
      List<BatchEntry> all =
          BatchEntry.all(view).stream()
              .filter(
                  batch ->
                      order.borrowed().contains(batch.file().key()) && batch.file().inputs() > 0)
              .toList();
      List<BatchEntry> open =
          all.stream().filter(batch -> batch.isAwaited() || isBoughtLive(view, batch)).toList();
      if (open.isEmpty() || secondsUntil(until) <= 0) {
        // A dropped job's entries go as they end.
        return all.size() >= order.borrowed().size()
            && all.stream()
                .allMatch(batch -> batch.demand() == Demand.WANTED && batch.receipt() != null)
            && !nearlyAllFailed(all);
      }
      tracked.waitFor(
          "batches: %d that another job has sent have some of its calls".formatted(open.size()));
      tracked.pause(POLL);
    }
  }

  /** Whether its job has withdrawn it, and is still within that round's time. */
  private boolean isBoughtLive(CatalogView view, BatchEntry batch) {
    BatchOrder theirs = batch.order(view);
    return batch.demand() != Demand.WANTED
        && batch.refusal() == null
        && secondsUntil(theirs.due()) > 0
        && !batch.queryId().equals(job.queryId())
        && JobBatches.job(view, theirs).filter(JobEntry::isRunning).isPresent();
  }

  static boolean nearlyAllFailed(List<BatchEntry> batches) {
    long sent = 0;
    long billed = 0;
    for (BatchEntry batch : batches) {
      if (batch.demand() == BatchEntry.Demand.WANTED
          && batch.receipt() instanceof BatchTask.Receipt receipt) {
        sent += batch.file().requests();
        billed += receipt.bill().calls();
      }
    }
    return billed < sent / 10;
  }

  private static BatchPatience.Standing standing(List<BatchEntry> all, double liveSeconds) {
    List<BatchEntry.Attempt> ended =
        all.stream().filter(batch -> batch.receipt() != null).map(BatchEntry::attempt).toList();
    double[] took =
        ended.stream()
            .mapToDouble(each -> Deadline.seconds(Duration.between(each.began(), each.since())))
            .sorted()
            .toArray();
    return new BatchPatience.Standing(
        (double) answers(all) / inputs(all),
        liveSeconds,
        ended.stream().mapToDouble(each -> -secondsUntil(each.since())).min().orElse(0),
        took.length == 0 ? 0 : took[took.length / 2]);
  }

  private static long answers(List<BatchEntry> all) {
    return all.stream()
        .mapToLong(batch -> batch.receipt() == null ? 0 : batch.receipt().answers())
        .sum();
  }

  private static long inputs(List<BatchEntry> all) {
    return all.stream().mapToLong(batch -> batch.file().inputs()).sum();
  }

  /**
   * The stalled batches, once they are most of the job's part of the queue and others wait for
   * room. Their rows cost the full price, but so would those of all that never got a turn.
   */
  private List<BatchEntry> clogging(List<BatchEntry> all) {
    ListMultimap<BatchEntry.Phase, BatchEntry> wanted =
        Multimaps.index(
            all.stream().filter(batch -> batch.demand() == Demand.WANTED).toList(),
            BatchEntry::phase);
    Duration longest =
        wanted.get(BatchEntry.Phase.ENDED).stream()
            .map(batch -> Duration.between(batch.attempt().began(), batch.attempt().since()))
            .reduce(Duration.ZERO, Comparators::max);
    if (longest.isZero() || !wanted.containsKey(BatchEntry.Phase.WAITING)) {
      return List.of();
    }
    Instant oldest =
        Instant.now()
            .minus(
                Comparators.max(
                    longest.multipliedBy(2), requireNonNull(job.deadline()).length().dividedBy(8)));
    List<BatchEntry> open = wanted.get(BatchEntry.Phase.OPEN);
    List<BatchEntry> stalled =
        open.stream().filter(batch -> batch.attempt().since().isBefore(oldest)).toList();
    return 2 * stalled.size() > open.size() + wanted.get(BatchEntry.Phase.SENDING).size()
        ? stalled
        : List.of();
  }

  private void lower(Function<CatalogView, List<BatchEntry>> batches, Demand demand) {
    Edit edit =
        latest -> {
          job.requireHeld(latest);
          batches.apply(latest).stream()
              .filter(BatchEntry::isAwaited)
              .forEach(batch -> batch.withDemand(demand).put(latest));
        };
    catalog.commit(edit::changeOf);
  }

  private double cancelSeconds() {
    return requireNonNull(job.deadline()).cancelSeconds();
  }

  private static String describe(List<BatchEntry> all, List<BatchEntry> open) {
    BatchEntry telling =
        open.stream()
            .filter(batch -> batch.attempt().trouble() != null)
            .findFirst()
            .orElse(open.getFirst());
    return "batches: %d of %d are open at gateway \"%s\"%s"
        .formatted(
            open.size(),
            all.size(),
            telling.gateway(),
            telling.attempt().trouble() instanceof String trouble ? " (" + trouble + ")" : "");
  }
}
