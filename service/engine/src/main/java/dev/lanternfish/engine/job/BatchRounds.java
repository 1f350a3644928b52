package dev.lanternfish.engine.job;

import static dev.lanternfish.engine.batch.DeadlinePlan.LIVE_TIME_MARGIN;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lanternfish.calls.batch.BatchFile;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.calls.batch.Listing;
import dev.lanternfish.calls.batch.RepeatRemoval;
import dev.lanternfish.calls.batch.Shortfalls;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.BatchSpending;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.engine.batch.BatchOrder;
import dev.lanternfish.engine.batch.DeadlinePlan;
import dev.lanternfish.engine.batch.Rounds.Round;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.explain.SiteEstimate;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Takes one plan of a job through its rounds of batches, within the job's deadline. */
final class BatchRounds {
  /** A pass that reads the answers and writes rows is allowed so many times a survey's time. */
  private static final int SURVEYS_PER_PASS = 2;

  private static final int SURVEY_TRIES = 3;

  /** Each is a record in the catalog. */
  private static final int MOST_BATCHES = 5000;

  /** A budget is reserved at the worst case, so it takes several batches to use it up. */
  private static final int BATCHES_PER_BUDGET = 8;

  // A pilot is a hundredth of a large round, up to what it takes to prove a schema.
  private static final int LEAST_CALLS_FOR_A_PILOT = 50_000;
  private static final double PILOT_SHARE = 0.01;
  private static final int MOST_PILOT_CALLS = 512;

  private final StatementScope scope;
  private final Services services;
  private final JobEntry job;
  private final Deadline deadline;
  private final DeadlinePlan plan;
  private final BiConsumer<DistributedPlan, Deferral> runSurvey;
  private final BatchWait wait;

  /** What the inputs that the latest round left unanswered take at the live quota. */
  private double stragglerSeconds;

  BatchRounds(
      StatementScope scope,
      JobEntry job,
      JobBudget budget,
      PlannedQuery query,
      BiConsumer<DistributedPlan, Deferral> runSurvey) {
    this.scope = scope;
    services = scope.services();
    this.job = job;
    deadline = requireNonNull(job.deadline());
    plan = DeadlinePlan.of(scope, query);
    this.runSurvey = runSurvey;
    wait = new BatchWait(services.catalog(), job, budget, scope.tracked());
  }

  /** See {@link AdvancePurchase#buy}. */
  Deferral buy() {
    withdrawOutdated();
    plan.obstacle()
        .ifPresent(reason -> remark("did not send its calls in batches, since " + reason));
    if (plan.hasNoDiscount()) {
      remark("bought its calls live, since none of their gateways has batch or flex on");
    }
    for (int i = 0; i < plan.rounds().size(); i++) {
      buy(i);
    }
    double live = stragglerSeconds + plan.liveSecondsAfter(plan.rounds().size());
    double spare = secondsLeft() - deadline.cancelSeconds() - LIVE_TIME_MARGIN * live;
    return new Deferral(
        plan.mayUseFlex() ? in(spare).toEpochMilli() : 0, !plan.rounds().isEmpty(), null);
  }

  private void buy(int index) {
    Round round = plan.rounds().get(index);
    // After RESUME, what the cancelled batches left goes in new ones.
    String key = round.key() + "-" + deadline.at().toEpochMilli();
    if (order(key).isEmpty()) {
      Instant due = in(secondsFor(index));
      // Otherwise the survey would list inputs that earlier batches are about to answer.
      // Those include the batches of a dropped job of this name, and of a schedule's last run.
      var _ =
          wait.await(
              catalog ->
                  BatchEntry.all(catalog).stream()
                      .filter(BatchEntry::isAwaited)
                      .filter(batch -> batch.order(catalog).job().equals(job.name()))
                      .toList(),
              due,
              0,
              false);
      if (isWorthWaiting(plan.liveSeconds(round), BatchWait.secondsUntil(due))) {
        place(round, key, due, pilotCalls(round));
      } else {
        remark("did not send its calls in batches, since its deadline left no time to wait");
      }
    }
    stragglerSeconds =
        order(key)
            .map(order -> awaitOrRepeat(round, order))
            .orElseGet(() -> stragglerSeconds + plan.liveSeconds(round));
  }

  /**
   * If nearly all lines failed unbilled, the model may want its requests in another form. Each
   * worker then learns that from a live call, and the round is sent once more.
   */
  private double awaitOrRepeat(Round round, BatchOrder first) {
    double liveSeconds = await(first);
    String key = first.round() + "-again";
    if (order(key).isEmpty()
        && nearlyAllFailed(first.batches(new CatalogView(services.catalog().cached())))
        && isWorthWaiting(liveSeconds, BatchWait.secondsUntil(first.due()))) {
      place(round, key, first.due(), Math.max(1, pilotCalls(round)));
    }
    return order(key).map(this::await).orElse(liveSeconds);
  }

  private double await(BatchOrder order) {
    return wait.await(order::batches, order.due(), order.passSeconds(), order.rescuable());
  }

  private static boolean nearlyAllFailed(List<BatchEntry> batches) {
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

  /** An earlier run may have ordered answers of a model that has changed since. */
  private void withdrawOutdated() {
    commit(
        catalog ->
            BatchEntry.ofJob(catalog, job.queryId()).stream()
                .filter(batch -> batch.isAwaited() && batch.demand() == BatchEntry.Demand.WANTED)
                .filter(batch -> isOutdated(batch.order(catalog).model(batch.file())))
                .forEach(batch -> batch.withDemand(BatchEntry.Demand.WITHDRAWN).put(catalog)));
  }

  private boolean isOutdated(Model ordered) {
    return plan.estimates().stream()
        .map(each -> each.site().model())
        .anyMatch(
            now ->
                now.name().equals(ordered.name())
                    && !now.unpacked().sharesAnswersWith(ordered.unpacked()));
  }

  /** Each round gets the time that it needs live, and an equal part of what is over. */
  private double secondsFor(int index) {
    int rounds = plan.rounds().size() - index;
    double spare =
        secondsLeft() - LIVE_TIME_MARGIN * (stragglerSeconds + plan.liveSecondsAfter(index));
    double own = LIVE_TIME_MARGIN * (stragglerSeconds + plan.liveSeconds(plan.rounds().get(index)));
    return spare > 0 ? own + spare / rounds : secondsLeft() / rounds;
  }

  /** It is if live calls could still follow in time, and also if they would be late even now. */
  private boolean isWorthWaiting(double liveSeconds, double seconds) {
    return wait.isSafe(liveSeconds, seconds)
        || (liveSeconds > BatchWait.secondsUntil(deadline.at()) && wait.isSafe(0, seconds));
  }

  private void place(Round round, String key, Instant roundEnd, int pilotCalls) {
    Instant began = Instant.now();
    List<BatchFile> files = survey(round, in(BatchWait.secondsUntil(roundEnd) / 4), pilotCalls);
    double pass = SURVEYS_PER_PASS * -BatchWait.secondsUntil(began);
    var order =
        new BatchOrder(
            key,
            job.name(),
            scope.context(),
            round.models(),
            began,
            roundEnd,
            pass,
            wait.isSafe(
                plan.liveSeconds(round), Deadline.seconds(Duration.between(began, roundEnd))));
    if (order.rescuable()
        && !files.isEmpty()
        && !wait.isSafe(plan.liveSeconds(round), BatchWait.secondsUntil(roundEnd))) {
      remark("may have bought its calls live, since listing them left no time to wait for batches");
    }
    commit(catalog -> order.place(catalog, files));
  }

  /**
   * A lost worker takes its part of the list with it. After a few tries, that part is bought live.
   */
  private List<BatchFile> survey(Round round, Instant flexUntil, int pilotCalls) {
    for (int tries = 1; ; tries++) {
      var survey =
          new Deferral.Survey(
              UUID.randomUUID().toString(),
              JobFiles.folder(job) + "batch-",
              round.routes(),
              pilotCalls,
              Math.ceilDiv(MOST_BATCHES, writers(round)),
              batchBudget());
      Set<Peer> workers = new HashSet<>(workers());
      List<CompletableFuture<Optional<Listing>>> parts;
      try {
        round
            .surveys()
            .forEach(
                part ->
                    runSurvey.accept(part, new Deferral(flexUntil.toEpochMilli(), true, survey)));
      } finally {
        workers.addAll(workers());
        parts =
            workers.stream()
                .map(worker -> services.coordinators().ask(worker, Shortfalls.FINISH, survey.id()))
                .toList();
      }
      List<Listing> listings =
          parts.stream().flatMap(part -> scope.tracked().await(part).stream()).toList();
      if (listings.size() == workers.size() || tries == SURVEY_TRIES) {
        if (listings.size() < workers.size()) {
          remark("bought calls live that a worker failed to list for its batches");
        }
        if (listings.stream().anyMatch(own -> own.files().size() >= survey.mostFiles())) {
          remark(
              "may have bought calls live, since a round has at most " + MOST_BATCHES + " batches");
        }
        return withoutRepeats(new RepeatRemoval(survey, round.models(), listings));
      }
    }
  }

  /**
   * If no worker can remove them, repeats at half the price still cost less than all calls live.
   */
  private List<BatchFile> withoutRepeats(RepeatRemoval removal) {
    if (Listing.overlap(removal.listings())) {
      for (Peer worker : Iterables.limit(workers(), SURVEY_TRIES)) {
        Optional<BatchFile[]> files =
            scope.tracked().await(services.coordinators().ask(worker, RepeatRemoval.RUN, removal));
        if (files.isPresent()) {
          return List.of(files.get());
        }
      }
      remark("may have paid twice for repeated texts, since no worker could compare its batches");
    }
    return removal.listings().stream().flatMap(own -> own.files().stream()).toList();
  }

  private int pilotCalls(Round round) {
    double calls =
        plan.estimates().stream()
            .filter(each -> round.routes().containsKey(each.site().id()))
            .mapToDouble(SiteEstimate::calls)
            .sum();
    double each = PILOT_SHARE * calls / writers(round);
    return calls < LEAST_CALLS_FOR_A_PILOT ? 0 : Math.clamp((long) each, 1, MOST_PILOT_CALLS);
  }

  private int writers(Round round) {
    return Math.max(1, workers().size()) * round.routes().size();
  }

  private ModelSettings.Budget batchBudget() {
    ModelSettings.Budget whole = scope.caller().settings().models().budget();
    double underLimits =
        BatchSpending.room(new CatalogView(services.catalog().cached()), scope.context().workload())
            .map(BatchSpending.Room::whole)
            .orElse(whole.cost());
    return new ModelSettings.Budget(
        whole.calls() / BATCHES_PER_BUDGET,
        whole.tokens() / BATCHES_PER_BUDGET,
        Math.clamp(underLimits, 0, whole.cost()) / BATCHES_PER_BUDGET);
  }

  private List<Peer> workers() {
    return services.cluster().membership().members().stream()
        .filter(member -> member.role() == Member.Role.WORKER)
        .map(Member::peer)
        .toList();
  }

  private Optional<BatchOrder> order(String key) {
    return BatchOrder.of(new CatalogView(services.catalog().snapshot()), job.queryId(), key);
  }

  private void remark(String remark) {
    commit(
        catalog ->
            catalog.update(
                JobEntry.KEYSPACE,
                job.name(),
                now -> now.with(requireNonNull(now.deadline()).with(remark))));
  }

  private void commit(Edit edit) {
    Edit ifHeld =
        catalog -> {
          job.requireHeld(catalog);
          edit.apply(catalog);
        };
    services.catalog().commit(ifHeld::changeOf);
  }

  private double secondsLeft() {
    return BatchWait.secondsUntil(deadline.at()) - deadline.endingSeconds();
  }

  private static Instant in(double seconds) {
    return Instant.now().plusMillis((long) (Math.max(0, seconds) * 1e3));
  }
}
