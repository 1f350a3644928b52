package dev.lanternfish.engine.batch;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.lanternfish.calls.batch.BatchFile;
import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.engine.activity.BatchSpending;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the batches of one round of a job share.
 *
 * @param round is the same for the run that takes the job over
 * @param job its name
 * @param models by call site, as seen by the routes that the requests are worded for
 * @param surveyedAt when the search for stored answers began
 * @param due when the round must have ended, with the calls that it buys live
 * @param passSeconds how long the job is allowed for reading the answers, if the batches give all
 * @param rescuable whether there was then time to wait, cancel and buy them all live
 * @param borrowed the keys of other orders' files, whose inputs were left out of this one's
 * @param epoch the job's, when a run last compared the order's models with its own
 */
public record BatchOrder(
    String round,
    String job,
    StatementContext statement,
    Map<Integer, Model> models,
    Instant surveyedAt,
    Instant due,
    double passSeconds,
    boolean rescuable,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> borrowed,
    long epoch) {
  static final Keyspace<BatchOrder> KEYSPACE = Keyspace.of("batch-order", BatchOrder.class);

  public static Optional<BatchOrder> of(CatalogView catalog, String queryId, String round) {
    return catalog.get(KEYSPACE, Keyspace.path(queryId, round));
  }

  /** Forgets the batches of a job that is gone, once they have all ended. */
  public static void forget(CatalogView catalog, String queryId) {
    List<BatchEntry> batches = BatchEntry.ofJob(catalog, queryId);
    if (batches.stream().allMatch(BatchEntry::hasEnded)) {
      remove(catalog, catalog.list(KEYSPACE, queryId), batches);
    }
  }

  /** For a restored store. The batches stay the original's. */
  public static void forgetAll(CatalogView catalog) {
    for (BatchOrder order : catalog.list(KEYSPACE)) {
      BatchSpending.reserve(catalog, order.statement.id(), order.statement.workload(), 0);
    }
    remove(catalog, catalog.list(KEYSPACE), BatchEntry.all(catalog));
  }

  private static void remove(
      CatalogView catalog, List<BatchOrder> orders, List<BatchEntry> batches) {
    catalog.removeAll(KEYSPACE, orders.stream().map(BatchOrder::key).toList());
    catalog.removeAll(BatchEntry.KEYSPACE, batches.stream().map(BatchEntry::key).toList());
  }

  /** The job's run of that epoch has withdrawn the batches that it has no use for. */
  public static void takeOver(CatalogView catalog, String queryId, long epoch) {
    catalog.list(KEYSPACE, queryId).stream()
        .filter(order -> order.epoch != epoch)
        .forEach(order -> catalog.put(KEYSPACE, order.key(), order.in(epoch)));
  }

  private BatchOrder in(long newEpoch) {
    return new BatchOrder(
        round, job, statement, models, surveyedAt, due, passSeconds, rescuable, borrowed, newEpoch);
  }

  /** Records a batch for each file, for the {@link BatchDriver} to send. */
  public void place(CatalogView catalog, List<BatchFile> files) {
    if (!catalog.contains(KEYSPACE, key())) {
      catalog.put(KEYSPACE, key(), this);
      files.forEach(
          file ->
              BatchEntry.waiting(statement.id(), round, model(file).gateway().name(), file)
                  .put(catalog));
    }
  }

  public List<BatchEntry> batches(CatalogView catalog) {
    return BatchEntry.ofJob(catalog, statement.id()).stream()
        .filter(batch -> batch.round().equals(round))
        .toList();
  }

  public Model model(BatchFile file) {
    return requireNonNull(models.get(file.site()));
  }

  /** As seen by the route that the batch takes. */
  Model model(BatchEntry batch) {
    Model worded = model(batch.file());
    return worded.via(worded.pool().routeThrough(batch.gateway()).orElseThrow());
  }

  /** The most that a batch can be billed. */
  Amount reservation(BatchEntry batch) {
    BatchFile file = batch.file();
    Model model = model(batch);
    long tokens = file.worstCase().tokens();
    long input = tokens - file.outputCaps();
    double live = model.prices().mostCost(input, file.outputCaps());
    if (model.prices().longPrompts() != null) {
      // The file knows which of its prompts may be long, but at the prices of its survey's gateway.
      live = Math.max(live, file.worstCase().cost());
    }
    return new Amount(file.requests(), tokens, live * model.gateway().priceShare(Tier.BATCH));
  }

  /** The batch's gateway as it is now defined, unless that is gone or leads elsewhere. */
  Optional<Gateway> currentGateway(CatalogView catalog, BatchEntry batch) {
    Gateway then = model(batch).gateway();
    return catalog
        .get(Keyspace.GATEWAYS, then.name())
        .filter(now -> now.url().equals(then.url()) && now.api() == then.api());
  }

  /** False after CLEAR MODEL CACHE or DROP MODEL. */
  boolean keepsAnswers(CatalogView catalog, BatchFile file) {
    Model model = model(file);
    long generation = (model.common() == null ? model : model.inCommon()).cacheGeneration();
    return catalog
        .get(Keyspace.MODELS, model.name())
        .filter(now -> now.cacheGeneration() == generation)
        .isPresent();
  }

  /** Whether a run that began now could use the file's answers. */
  boolean isOfCurrentModel(CatalogView catalog, BatchFile file) {
    Model ordered = model(file);
    return catalog
        .get(Keyspace.MODELS, ordered.name())
        .filter(now -> now.resolve(catalog).unpacked().sharesAnswersWith(ordered.unpacked()))
        .isPresent();
  }

  private String key() {
    return Keyspace.path(statement.id(), round);
  }
}
