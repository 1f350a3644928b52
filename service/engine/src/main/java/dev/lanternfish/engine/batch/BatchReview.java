package dev.lanternfish.engine.batch;

import com.google.common.collect.Comparators;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.engine.batch.BatchBuyers.Allowance;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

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

  // By key: as the catalog has them, and as they are to be.
  private final Map<String, BatchEntry> before = new LinkedHashMap<>();
  private final Map<String, BatchEntry> batches;

  private final Map<Model, List<String>> gateways = new HashMap<>();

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
    return order.currentGateway(catalog, batch).orElse(order.model(batch).gateway());
  }

  static boolean isWanted(CatalogView catalog, BatchBuyers.Standing job, BatchEntry batch) {
    BatchOrder order = batch.order(catalog);
    return batch.demand() == Demand.WANTED
        && job == BatchBuyers.Standing.RUNNING
        && order.keepsAnswers(catalog, batch.file())
        && order
            .currentGateway(catalog, batch)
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
        set(batch.after(news.report(), news.began(), lag, now));
      }
    }
  }

  /**
   * Ends what nobody wants, and fences off the workers of an earlier driver.
   *
   * @param sending the tags of the creations whose replies this driver awaits
   */
  void tidy(Set<String> sending) {
    Map<String, BatchBuyers.Standing> jobs = new HashMap<>();
    for (BatchEntry was : List.copyOf(batches.values())) {
      BatchBuyers.Standing job =
          jobs.computeIfAbsent(was.queryId(), _ -> buyers.standing(catalog, was.order(catalog)));
      BatchEntry batch = isWanted(catalog, job, was) ? was : was.withDemand(Demand.WITHDRAWN);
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
    write();
  }

  /** Records the intent to create up to so many batches, and returns their tags. */
  Set<String> admit(int most) {
    Map<String, Long> queued = new HashMap<>();
    batches.values().stream()
        .filter(BatchEntry::mayBeQueued)
        .forEach(batch -> queued.merge(batch.gateway(), batch.file().queueTokens(), Long::sum));
    Set<String> troubled =
        batches.values().stream()
            .filter(BatchEntry::wasTurnedAway)
            .map(BatchEntry::gateway)
            .collect(Collectors.toSet());
    Map<String, Allowance> allowances = new HashMap<>();
    Set<String> admitted = new HashSet<>();
    for (BatchEntry batch : ready()) {
      if (admitted.size() >= most) {
        break;
      }
      BatchOrder order = batch.order(catalog);
      Allowance allowance =
          allowances.computeIfAbsent(
              batch.queryId(),
              job ->
                  buyers.allowance(catalog, order, reservations().getOrDefault(job, Amount.ZERO)));
      List<BatchEntry> choices = choices(batch, troubled);
      Optional<BatchEntry> chosen =
          choices.stream()
              .filter(each -> fitsQueue(each, queued.getOrDefault(each.gateway(), 0L)))
              .filter(each -> order.reservation(each).fits(allowance.free()))
              .findFirst();
      if (chosen.isPresent()) {
        BatchEntry sending = chosen.get().sending(now);
        if (batch.phase() == Phase.DISCARDING) {
          set(batch.remnant());
        }
        set(sending);
        admitted.add(sending.tag());
        queued.merge(sending.gateway(), sending.file().queueTokens(), Long::sum);
        // Other jobs may be under the same limits.
        buyers.reserve(catalog, order, reservations().getOrDefault(batch.queryId(), Amount.ZERO));
        allowances.clear();
      } else if (batch.phase() == Phase.WAITING) {
        obstacle(choices, order, allowance).ifPresent(cause -> set(batch.refused(cause)));
      }
    }
    write();
    return admitted;
  }

  /** The batch at each gateway that may get it, cheapest first and troubled ones last. */
  private List<BatchEntry> choices(BatchEntry batch, Set<String> troubled) {
    return gateways
        .computeIfAbsent(
            batch.order(catalog).model(batch.file()), model -> gatewaysLeft(model, batch))
        .stream()
        .filter(gateway -> batch.phase() == Phase.WAITING || !troubled.contains(gateway))
        .sorted(Comparator.comparing(troubled::contains))
        .map(batch::at)
        .toList();
  }

  /** Those that took the model's batches when they were ordered, and still do. */
  private List<String> gatewaysLeft(Model ordered, BatchEntry batch) {
    List<String> pool =
        catalog.require(Keyspace.MODELS, ordered.name()).resolve(catalog).pool().gatewayNames();
    return BatchRoutes.of(ordered).stream()
        .map(Route::gatewayName)
        .filter(pool::contains)
        .filter(gateway -> isWanted(catalog, BatchBuyers.Standing.RUNNING, batch.at(gateway)))
        .toList();
  }

  private boolean fitsQueue(BatchEntry batch, long queuedTokens) {
    return gateway(catalog, batch).batching().queueHolds(queuedTokens + batch.file().queueTokens());
  }

  /** Why it is no use to wait for other batches to end. */
  private Optional<String> obstacle(
      List<BatchEntry> choices, BatchOrder order, Allowance allowance) {
    List<BatchEntry> fitting = choices.stream().filter(each -> fitsQueue(each, 0)).toList();
    if (choices.isEmpty()) {
      return Optional.of("the gateway has left the model's pool");
    } else if (fitting.isEmpty()) {
      return Optional.of("it was larger than batch_queue_tokens");
    } else if (fitting.stream()
        .noneMatch(each -> order.reservation(each).fits(allowance.whole()))) {
      return Optional.of("it could have passed the budget, or a daily or monthly limit");
    }
    return Optional.empty();
  }

  /** Writes the changes so far, with their bills and the jobs' reservations. */
  private void write() {
    List<BatchEntry> changed =
        batches.values().stream().filter(batch -> !batch.equals(before.get(batch.key()))).toList();
    Map<String, BatchOrder> jobs = new TreeMap<>();
    for (BatchEntry batch : changed) {
      BatchOrder order = batch.order(catalog);
      jobs.put(batch.queryId(), order);
      BatchTask.Receipt earlier =
          before.put(batch.key(), batch) instanceof BatchEntry was ? was.receipt() : null;
      if (batch.receipt() instanceof BatchTask.Receipt receipt && !receipt.equals(earlier)) {
        // The results of a batch that was written off take the place of its estimate.
        CallStats bill = earlier == null ? receipt.bill() : receipt.bill().minus(earlier.bill());
        buyers.bill(catalog, order, order.model(batch).name(), bill);
      }
    }
    changed.forEach(batch -> batch.put(catalog));
    jobs.forEach(
        (job, order) -> {
          buyers.reserve(catalog, order, reservations().getOrDefault(job, Amount.ZERO));
          if (buyers.standing(catalog, order) == BatchBuyers.Standing.DROPPED) {
            BatchOrder.forget(catalog, job);
          }
        });
  }

  /** The unsent batches that have rested since their last try, the most urgent first. */
  private List<BatchEntry> ready() {
    return batches.values().stream()
        .filter(batch -> batch.demand() == Demand.WANTED)
        .filter(batch -> batch.phase() == Phase.WAITING || batch.wasTurnedAway())
        .filter(
            batch -> {
              int polls = Math.min(batch.attempt().number(), MOST_POLLS_BETWEEN_TRIES);
              return !now.isBefore(batch.attempt().since().plus(poll(batch).multipliedBy(polls)));
            })
        .filter(this::willBeUsed)
        .sorted(Comparator.comparing(batch -> batch.order(catalog).due()))
        .toList();
  }

  /** A run keeps the model that it began with, and the next takes the newest. */
  private boolean willBeUsed(BatchEntry batch) {
    BatchOrder order = batch.order(catalog);
    return buyers.hasLiveRun(catalog, order) || order.isOfCurrentModel(catalog, batch.file());
  }

  /** By the job's query id. */
  private Map<String, Amount> reservations() {
    Map<String, Amount> reserved = new HashMap<>();
    batches.values().stream()
        .filter(BatchEntry::mayYetBeBilled)
        .forEach(
            batch ->
                reserved.merge(
                    batch.queryId(), batch.order(catalog).reservation(batch), Amount::plus));
    return reserved;
  }

  private Duration poll(BatchEntry batch) {
    return gateway(catalog, batch).batching().poll();
  }

  private void set(BatchEntry batch) {
    batches.put(batch.key(), batch);
  }
}
