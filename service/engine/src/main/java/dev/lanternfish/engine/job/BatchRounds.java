package dev.lanternfish.engine.job;

import static dev.lanternfish.engine.batch.DeadlinePlan.LIVE_TIME_MARGIN;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.batch.BatchFile;
import dev.lanternfish.calls.batch.SharedInputs;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.engine.batch.BatchOrder;
import dev.lanternfish.engine.batch.DeadlinePlan;
import dev.lanternfish.engine.batch.Rounds.Round;
import dev.lanternfish.engine.query.AdvancePurchase;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.planner.PlannedQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Takes one plan of a job through its rounds of batches, within the job's deadline. */
final class BatchRounds {
  /** A pass that reads the answers and writes rows is allowed so many times a survey's time. */
  private static final int SURVEYS_PER_PASS = 2;

  private static final int MOST_COMPARISONS = 10;

  private final StatementScope scope;
  private final Services services;
  private final JobEntry job;
  private final Deadline deadline;
  private final DeadlinePlan plan;
  private final RoundSurveys surveys;
  private final BatchProgress progress;
  private final BatchWait wait;

  /** What the inputs that the latest round left unanswered take at the live quota. */
  private double stragglerSeconds;

  BatchRounds(
      StatementScope scope,
      JobEntry job,
      JobBudget budget,
      PlannedQuery query,
      BiPredicate<DistributedPlan, Deferral> runSurvey) {
    this.scope = scope;
    services = scope.services();
    this.job = job;
    deadline = requireNonNull(job.deadline());
    plan = DeadlinePlan.of(scope, query);
    surveys = new RoundSurveys(scope, job, query.plan(), plan, runSurvey, this::remark);
    progress = new BatchProgress(plan);
    wait = new BatchWait(services.catalog(), job, budget, scope.tracked(), progress);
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
    progress.begin(round);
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
        place(
            round,
            key,
            due,
            surveys.pilotCalls(round),
            scope.caller().settings().models().cache() == ModelSettings.Cache.ON);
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
    List<BatchOrder> orders = settleBorrowed(round, first);
    double liveSeconds =
        wait.await(
            catalog -> orders.stream().flatMap(order -> order.batches(catalog).stream()).toList(),
            first.due(),
            first.passSeconds(),
            first.rescuable());
    String key = first.round() + "-again";
    if (order(key).isEmpty()
        && BatchWait.nearlyAllFailed(first.batches(new CatalogView(services.catalog().cached())))
        && isWorthWaiting(liveSeconds, BatchWait.secondsUntil(first.due()))) {
      place(round, key, first.due(), Math.max(1, surveys.pilotCalls(round)), false);
    }
    return order(key).map(this::await).orElse(liveSeconds);
  }

  /**
   * Waits for the other jobs' batches that an order counts on, for at most half its spare time.
   * What they leave is then ordered in turn.
   *
   * @return the orders that the round has
   */
  private List<BatchOrder> settleBorrowed(Round round, BatchOrder first) {
    String key = first.round() + "-rest";
    if (!first.borrowed().isEmpty() && order(key).isEmpty()) {
      double needed = first.rescuable() ? LIVE_TIME_MARGIN * plan.liveSeconds(round) : 0;
      Duration spare =
          Duration.between(first.surveyedAt(), first.due())
              .minusMillis((long) (1e3 * (needed + deadline.cancelSeconds())));
      if (!wait.awaitOthers(first, first.surveyedAt().plus(spare.dividedBy(2)))) {
        place(round, key, first.due(), 0, false);
      }
    }
    return Stream.concat(Stream.of(first), order(key).stream()).toList();
  }

  private double await(BatchOrder order) {
    return wait.await(order::batches, order.due(), order.passSeconds(), order.rescuable());
  }

  /** An earlier run may have ordered answers of a model that has changed since. */
  private void withdrawOutdated() {
    commit(
        catalog -> {
          BatchEntry.ofJob(catalog, job.queryId()).stream()
              .filter(batch -> batch.isAwaited() && batch.demand() == BatchEntry.Demand.WANTED)
              .filter(batch -> isOutdated(batch.order(catalog).model(batch.file())))
              .forEach(batch -> batch.withDemand(BatchEntry.Demand.WITHDRAWN).put(catalog));
          BatchOrder.takeOver(catalog, job.queryId(), job.epoch());
        });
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

  /**
   * @param borrows whether it may count on other jobs' batches, and not only on this one's
   */
  private void place(Round round, String key, Instant roundEnd, int pilotCalls, boolean borrows) {
    Instant began = Instant.now();
    double live = plan.liveSeconds(round);
    RoundSurveys.Listed listed =
        surveys.list(
            round,
            in(BatchWait.secondsUntil(roundEnd) / 4),
            pilotCalls,
            seconds -> isWorthWaiting(live, BatchWait.secondsUntil(roundEnd) - 2 * seconds));
    List<BatchFile> files = listed.files();
    double pass = SURVEYS_PER_PASS * listed.seconds();
    boolean rescuable = wait.isSafe(live, Deadline.seconds(Duration.between(began, roundEnd)));
    if (rescuable && !files.isEmpty() && !wait.isSafe(live, BatchWait.secondsUntil(roundEnd))) {
      remark("may have bought its calls live, since listing them left no time to wait for batches");
    }
    var rivals =
        new RivalBatches(
            round.models().values(),
            began,
            (batch, theirs) ->
                batch.queryId().equals(job.queryId())
                    || (borrows && mayCountOn(batch, theirs, round, began, roundEnd)));
    Set<String> borrowed = new HashSet<>();
    // Of two jobs that list the same inputs at once, the second to commit compares again.
    for (int tries = 1; order(key).isEmpty(); tries++) {
      List<SharedInputs.Ordered> others =
          rivals.takeNew(new CatalogView(services.catalog().cached()));
      if (!others.isEmpty() && !files.isEmpty()) {
        SharedInputs.Remainder rest = surveys.without(others, round, files);
        files = rest.files();
        borrowed.addAll(rest.borrowed());
      }
      var order =
          new BatchOrder(
              key,
              job.name(),
              scope.context(),
              round.models(),
              began,
              roundEnd,
              pass,
              rescuable,
              Set.copyOf(borrowed),
              job.epoch());
      List<BatchFile> own = files;
      boolean last = tries == MOST_COMPARISONS;
      commit(
          catalog -> {
            if (last || !rivals.anyNew(catalog)) {
              order.place(catalog, own);
            }
          });
    }
  }

  /** An unsent batch has its own job's place in the queue, and answers date from their survey. */
  private static boolean mayCountOn(
      BatchEntry batch, BatchOrder theirs, Round round, Instant began, Instant due) {
    boolean unsent =
        batch.phase() == BatchEntry.Phase.WAITING || batch.phase() == BatchEntry.Phase.DISCARDING;
    Instant aboutAsSoon = due.plus(Duration.between(began, due).dividedBy(10));
    return !(unsent && theirs.due().isAfter(aboutAsSoon))
        && round.models().values().stream()
            .filter(own -> own.name().equals(theirs.model(batch.file()).name()))
            .allMatch(
                own ->
                    own.cacheTtl().isPositive()
                        && theirs.surveyedAt().plus(own.cacheTtl()).isAfter(began));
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
