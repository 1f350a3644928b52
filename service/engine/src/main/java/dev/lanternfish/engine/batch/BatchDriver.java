package dev.lanternfish.engine.batch;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.calls.batch.BatchFile;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.calls.batch.BatchTask.Report;
import dev.lanternfish.calls.batch.BatchTask.Step;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.batch.BatchEntry.Demand;
import dev.lanternfish.gateway.batch.BatchException;
import dev.lanternfish.gateway.batch.RemoteBatch;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the cluster's batches to their ends. It decides from the catalog alone and has workers take
 * the steps, so it sees no line, and a new one can start at any time. The leader runs it. Two at
 * once only delay each other. It belongs to one thread.
 */
public final class BatchDriver {
  /** How often {@link #advance} should be called. */
  public static final Duration INTERVAL = Duration.ofMillis(100);

  /** How many steps of one kind a worker takes at once. */
  private static final int STEPS_PER_WORKER = 4;

  /** A job may be waiting for a cancel, whatever the gateway's batch_poll is. */
  private static final Duration CANCEL_POLL = Duration.ofSeconds(5);

  private static final int MOST_CANCEL_REPEATS = 4;

  /** The cluster's workers. */
  public interface Workers {
    int count();

    CompletableFuture<Report> run(BatchTask task);
  }

  private record Running(
      Step step, BatchEntry batch, Instant began, CompletableFuture<Report> report) {}

  private final Catalog catalog;
  private final BatchBuyers buyers;
  private final Workers workers;
  private final InstantSource clock;

  // By batch.
  private final Map<String, Running> running = new LinkedHashMap<>();
  private final Map<String, Running> previous = new HashMap<>();

  private final Map<CompletableFuture<Report>, Integer> repeatedCancels = new HashMap<>();

  // What the latest review has decided.
  private Set<String> admitted = Set.of();

  private Set<String> jobsWithOpenBatches = Set.of();

  public BatchDriver(Catalog catalog, BatchBuyers buyers, Workers workers, InstantSource clock) {
    this.catalog = catalog;
    this.buyers = buyers;
    this.workers = workers;
    this.clock = clock;
  }

  /** Answers {@link BatchTask#MAY_SEND} from the newest catalog. Any thread may call it. */
  public boolean maySend(String tag) {
    var newest = new CatalogView(catalog.snapshot());
    return BatchEntry.all(newest).stream()
        .anyMatch(
            batch ->
                batch.phase() == BatchEntry.Phase.SENDING
                    && batch.tag().equals(tag)
                    && BatchReview.isWanted(
                        newest, buyers.standing(newest, batch.order(newest)), batch));
  }

  /** Records what the workers have done, in one commit, and starts the steps that are due. */
  public void advance() {
    Instant now = clock.instant();
    List<Running> ended = running.values().stream().filter(each -> each.report.isDone()).toList();
    Edit review = latest -> review(new BatchReview(latest, buyers, now), ended);
    CatalogSnapshot snapshot = catalog.cached();
    if (!review.changeOf(snapshot).isEmpty()) {
      snapshot = catalog.commit(review::changeOf);
    }
    var view = new CatalogView(snapshot);
    for (Running each : ended) {
      running.remove(each.batch.key());
      previous.put(each.batch.key(), each);
    }
    startSteps(view, now);
  }

  /** Whether some job's last open batch has ended since this was last asked. */
  public boolean hasFinishedAJob() {
    Set<String> before = jobsWithOpenBatches;
    jobsWithOpenBatches =
        BatchEntry.all(new CatalogView(catalog.cached())).stream()
            .filter(batch -> !batch.hasEnded())
            .map(BatchEntry::queryId)
            .collect(Collectors.toSet());
    return !jobsWithOpenBatches.containsAll(before);
  }

  private void review(BatchReview review, List<Running> ended) {
    ended.forEach(
        each -> review.hear(new BatchReview.News(each.batch, each.began, each.report.join())));
    Set<String> sending =
        running.values().stream()
            .filter(each -> each.step == Step.SEND && !ended.contains(each))
            .map(each -> each.batch.tag())
            .collect(Collectors.toSet());
    review.tidy(sending);
    admitted = review.admit(mostAtOnce() - sending.size());
  }

  private void startSteps(CatalogView view, Instant now) {
    List<BatchEntry> open =
        BatchEntry.all(view).stream()
            .filter(batch -> !batch.hasEnded())
            .sorted(
                Comparator.comparing(
                    batch ->
                        previous.get(batch.key()) instanceof Running last
                            ? last.began
                            : Instant.MIN))
            .toList();
    previous.keySet().retainAll(open.stream().map(BatchEntry::key).collect(Collectors.toSet()));
    Multiset<Step> busy =
        HashMultiset.create(running.values().stream().map(Running::step).toList());
    int most = mostAtOnce();
    repeatedCancels
        .keySet()
        .retainAll(running.values().stream().map(Running::report).collect(Collectors.toSet()));
    for (BatchEntry batch : open) {
      if (running.get(batch.key()) instanceof Running cancel && cancel.step == Step.CANCEL) {
        repeatIfSlow(view, cancel, now);
      }
      if (nextStep(batch) instanceof Step step
          && (step == Step.SEND || (busy.count(step) < most && isDue(view, batch, step, now)))) {
        busy.add(step);
        // A worker that does not report may have done anything.
        var report =
            workers
                .run(task(view, batch, step))
                .exceptionally(
                    e ->
                        Report.failed(
                            BatchException.Kind.IN_DOUBT, SqlException.from(e).getMessage()));
        running.put(batch.key(), new Running(step, batch, now, report));
      }
    }
  }

  /** Its worker may be frozen. The provider may just be slow, so any try's success counts. */
  private void repeatIfSlow(CatalogView view, Running cancel, Instant now) {
    int repeats = repeatedCancels.getOrDefault(cancel.report, 0);
    if (repeats < MOST_CANCEL_REPEATS && now.isAfter(cancel.began.plusSeconds(1L << repeats))) {
      repeatedCancels.put(cancel.report, repeats + 1);
      var _ =
          workers
              .run(task(view, cancel.batch, Step.CANCEL))
              .thenApply(report -> report.fault() == null && cancel.report.complete(report));
    }
  }

  private @Nullable Step nextStep(BatchEntry batch) {
    return switch (batch.phase()) {
      case WAITING, ENDED -> null;
      case SENDING -> admitted.contains(batch.tag()) ? Step.SEND : null;
      case IN_DOUBT -> Step.FIND;
      case OPEN -> batch.demand() == Demand.WANTED ? Step.POLL : Step.CANCEL;
      case COLLECTING -> Step.COLLECT;
      case DISCARDING, DELETING -> Step.DELETE;
    };
  }

  private boolean isDue(CatalogView view, BatchEntry batch, Step step, Instant now) {
    if (running.get(batch.key()) instanceof Running open) {
      // A cancel does not wait for a poll, whose worker may be frozen.
      return open.step == Step.POLL && step == Step.CANCEL;
    }
    Duration poll = BatchReview.gateway(view, batch).batching().poll();
    Duration pause =
        step == Step.CANCEL && batch.demand() == Demand.WITHDRAWN
            ? Comparators.min(poll, CANCEL_POLL)
            : poll;
    return !(previous.get(batch.key()) instanceof Running last)
        || last.step != step
        || Duration.between(last.began, now).abs().compareTo(pause) >= 0;
  }

  private BatchTask task(CatalogView view, BatchEntry batch, Step step) {
    BatchOrder order = batch.order(view);
    BatchFile file = batch.file();
    return new BatchTask(
        step,
        new BatchTask.Purchase(
            order.statement(),
            order.model(batch),
            order.surveyedAt(),
            buyers.deadline(view, order)),
        BatchReview.gateway(view, batch),
        file,
        batch.tag(),
        batch.attempt().began(),
        batch.attempt().remote(),
        step == Step.FIND ? knownIds(view) : Set.of(),
        order.keepsAnswers(view, file));
  }

  private static Set<String> knownIds(CatalogView view) {
    return BatchEntry.all(view).stream()
        .flatMap(batch -> Stream.ofNullable(batch.attempt().remote()))
        .map(RemoteBatch::id)
        .collect(Collectors.toSet());
  }

  private int mostAtOnce() {
    return STEPS_PER_WORKER * workers.count();
  }
}
