package dev.lanternfish.engine.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.engine.batch.BatchEntry.Demand;
import dev.lanternfish.engine.batch.BatchEntry.Phase;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One edit of the catalog, which moves on all the batches that can move. */
final class BatchReview {
  /** A provider's list is given so many polls, and at least so long, to show a new batch. */
  private static final int LAG_POLLS = 10;

  private static final Duration LEAST_LAG = Duration.ofSeconds(15);

  /** No provider keeps a batch's files for longer. */
  private static final Duration RETENTION = Duration.ofDays(31);

  private static final int MOST_POLLS_BETWEEN_TRIES = 8;

  /** A step that has ended, and the batch as it stood when that began. */
  record News(BatchEntry before, Instant began, BatchTask.Report report) {}

  private final CatalogView catalog;
  private final BatchBuyers buyers;
  private final Instant now;
  private final Map<String, BatchEntry> before = new LinkedHashMap<>();
  private final Map<String, BatchEntry> batches;

  BatchReview(CatalogView catalog, BatchBuyers buyers, Instant now) {
    this.catalog = catalog;
    this.buyers = buyers;
    this.now = now;
    BatchEntry.all(catalog).stream()
        .filter(batch -> !batch.hasEnded())
        .forEach(batch -> before.put(batch.key(), batch));
    batches = new LinkedHashMap<>(before);
  }

  static Gateway gateway(CatalogView catalog, BatchEntry batch) {
    BatchOrder order = batch.order(catalog);
    return order.currentGateway(catalog, batch.file()).orElse(order.model(batch.file()).gateway());
  }

  static boolean isWanted(CatalogView catalog, BatchBuyers buyers, BatchEntry batch) {
    BatchOrder order = batch.order(catalog);
    return batch.demand() == Demand.WANTED
        && buyers.standing(catalog, order) == BatchBuyers.Standing.RUNNING
        && order.keepsAnswers(catalog, batch.file())
        && order
            .currentGateway(catalog, batch.file())
            .filter(gateway -> gateway.batching().batch())
            .isPresent();
  }

  /** Passes over news that another commit has overtaken. */
  void hear(News news) {
    BatchEntry then = news.before();
    if (batches.get(then.key()) instanceof BatchEntry batch && batch.tag().equals(then.tag())) {
      boolean lateReply = batch.phase() == Phase.IN_DOUBT && news.report().batch() != null;
      if (batch.phase() == then.phase() || lateReply) {
        Duration lag = Comparators.max(LEAST_LAG, poll(batch).multipliedBy(LAG_POLLS));
        set(
            batch.after(
                news.report(), news.began().isBefore(batch.attempt().since().plus(lag)), now));
      }
    }
  }

  /**
   * Ends what nobody wants, and fences off the workers of an earlier driver.
   *
   * @param sending the tags of the creations whose replies this driver awaits
   */
  void tidy(Set<String> sending) {
    for (BatchEntry was : List.copyOf(batches.values())) {
      BatchEntry batch = isWanted(catalog, buyers, was) ? was : was.withDemand(Demand.WITHDRAWN);
      if (batch.phase() == Phase.WAITING) {
        set(batch.demand() == Demand.WANTED ? batch : batch.in(Phase.ENDED, now));
      } else if (batch.phase() == Phase.SENDING && !sending.contains(batch.tag())) {
        set(batch.in(Phase.IN_DOUBT, now));
      } else {
        boolean hopeless =
            batch.attempt().trouble() != null
                && now.isAfter(batch.attempt().since().plus(RETENTION));
        set(hopeless ? batch.in(Phase.ENDED, now) : batch);
      }
    }
  }

  /** Records the intent to create up to so many batches, and returns their tags. */
  Set<String> admit(int most) {
    Map<String, Long> queued = new HashMap<>();
    batches.values().stream()
        .filter(BatchEntry::mayBeQueued)
        .forEach(batch -> queued.merge(batch.gateway(), batch.file().queueTokens(), Long::sum));
    Map<String, Amount> reserved = reservations();
    List<BatchEntry> billed = billed();
    Map<String, Amount> budgets = new HashMap<>();
    Set<String> admitted = new HashSet<>();
    for (BatchEntry batch : ready()) {
      BatchOrder order = batch.order(catalog);
      Gateway.Batching terms = gateway(catalog, batch).batching();
      long tokens = batch.file().queueTokens();
      Amount price = order.reservation(batch.file());
      Amount left =
          budgets.computeIfAbsent(
              batch.queryId(),
              job -> buyers.budgetLeft(catalog, order).minus(Amount.of(billOf(job, billed))));
      if (!terms.queueHolds(tokens)) {
        set(batch.refused("it was larger than batch_queue_tokens"));
      } else if (!price.fits(left)) {
        set(batch.refused("it could have passed the budget"));
      } else if (admitted.size() < most
          && terms.queueHolds(queued.getOrDefault(batch.gateway(), 0L) + tokens)
          && reserved.getOrDefault(batch.queryId(), Amount.ZERO).plus(price).fits(left)) {
        if (!isInPool(batch, order)) {
          set(batch.refused("the gateway has left the model's pool"));
          continue;
        }
        queued.merge(batch.gateway(), tokens, Long::sum);
        reserved.merge(batch.queryId(), price, Amount::plus);
        BatchEntry sending = batch.sending(now);
        set(sending);
        admitted.add(sending.tag());
      }
    }
    return admitted;
  }

  /** Writes the changes and the jobs' accounts, and returns the batches that it has billed. */
  List<BatchEntry> write() {
    List<BatchEntry> changed =
        batches.values().stream().filter(batch -> !batch.equals(before.get(batch.key()))).toList();
    List<BatchEntry> billed = billed();
    Map<String, BatchOrder> jobs = new TreeMap<>();
    changed.forEach(batch -> jobs.put(batch.queryId(), batch.order(catalog)));
    Map<String, Amount> reserved = reservations();
    changed.forEach(batch -> batch.put(catalog));
    jobs.forEach(
        (job, order) -> {
          if (buyers.standing(catalog, order) == BatchBuyers.Standing.DROPPED) {
            BatchOrder.forget(catalog, job);
          } else {

            buyers.account(
                catalog, order, billOf(job, billed), reserved.getOrDefault(job, Amount.ZERO));
          }
        });
    return billed;
  }

  /** The batches whose bills this review has heard of. Their jobs' accounts lack them so far. */
  private List<BatchEntry> billed() {
    return batches.values().stream()
        .filter(
            batch ->
                batch.receipt() != null
                    && requireNonNull(before.get(batch.key())).receipt() == null)
        .toList();
  }

  private static CallStats billOf(String job, List<BatchEntry> billed) {
    return billed.stream()
        .filter(batch -> batch.queryId().equals(job))
        .map(batch -> requireNonNull(batch.receipt()).bill())
        .reduce(CallStats.ZERO, CallStats::plus);
  }

  /** The waiting batches that have rested since their last try, the most urgent first. */
  private List<BatchEntry> ready() {
    return batches.values().stream()
        .filter(batch -> batch.phase() == Phase.WAITING)
        .filter(
            batch -> {
              int polls = Math.min(batch.attempt().number(), MOST_POLLS_BETWEEN_TRIES);
              return !now.isBefore(batch.attempt().since().plus(poll(batch).multipliedBy(polls)));
            })
        .sorted(Comparator.comparing(batch -> batch.order(catalog).due()))
        .toList();
  }

  private boolean isInPool(BatchEntry batch, BatchOrder order) {
    return catalog
        .require(Keyspace.MODELS, order.model(batch.file()).name())
        .resolve(catalog)
        .pool()
        .routeThrough(batch.gateway())
        .isPresent();
  }

  /** By the job's query id. */
  private Map<String, Amount> reservations() {
    Map<String, Amount> reserved = new HashMap<>();
    batches.values().stream()
        .filter(BatchEntry::mayYetBeBilled)
        .forEach(
            batch ->
                reserved.merge(
                    batch.queryId(), batch.order(catalog).reservation(batch.file()), Amount::plus));
    return reserved;
  }

  private Duration poll(BatchEntry batch) {
    return gateway(catalog, batch).batching().poll();
  }

  private void set(BatchEntry batch) {
    batches.put(batch.key(), batch);
  }
}
