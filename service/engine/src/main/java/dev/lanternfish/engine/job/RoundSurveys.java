package dev.lanternfish.engine.job;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lanternfish.calls.batch.BatchFile;
import dev.lanternfish.calls.batch.Listing;
import dev.lanternfish.calls.batch.RepeatRemoval;
import dev.lanternfish.calls.batch.SharedInputs;
import dev.lanternfish.calls.batch.Shortfalls;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.BatchSpending;
import dev.lanternfish.engine.batch.DeadlinePlan;
import dev.lanternfish.engine.batch.NeededSurveys;
import dev.lanternfish.engine.batch.Rounds.Round;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.planner.explain.SiteEstimate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;

/** Has the workers list the calls of a job's rounds, in files that each fit in a batch. */
final class RoundSurveys {
  private static final int SURVEY_TRIES = 3;

  /** Each is a record in the catalog. */
  private static final int MOST_BATCHES = 5000;

  /** A budget is reserved at the worst case, so it takes several batches to use it up. */
  private static final int BATCHES_PER_BUDGET = 8;

  // A pilot is a hundredth of a large round, up to what it takes to prove a schema.
  private static final int LEAST_CALLS_FOR_A_PILOT = 50_000;
  private static final double PILOT_SHARE = 0.01;
  private static final int MOST_PILOT_CALLS = 512;

  /**
   * @param seconds what the listing would have taken if no worker had been lost
   */
  record Listed(List<BatchFile> files, double seconds) {}

  private final StatementScope scope;
  private final Services services;
  private final JobEntry job;
  private final DeadlinePlan plan;
  private final NeededSurveys needed;
  private final BiPredicate<DistributedPlan, Deferral> runSurvey;
  private final Consumer<String> remark;

  RoundSurveys(
      StatementScope scope,
      JobEntry job,
      DistributedPlan whole,
      DeadlinePlan plan,
      BiPredicate<DistributedPlan, Deferral> runSurvey,
      Consumer<String> remark) {
    this.scope = scope;
    services = scope.services();
    this.job = job;
    this.plan = plan;
    needed = new NeededSurveys(whole, plan.rounds());
    this.runSurvey = runSurvey;
    this.remark = remark;
  }

  /**
   * A lost worker takes its part of the list with it. The others keep theirs, and the rows are read
   * again for that part alone. If the deadline leaves no time for that, it is bought live.
   *
   * @param hasTimeFor whether so many more seconds may be spent on listing
   */
  Listed list(Round round, Instant flexUntil, int pilotCalls, DoublePredicate hasTimeFor) {
    Instant start = Instant.now();
    var live = new Deferral(flexUntil.toEpochMilli(), true, null);
    List<DistributedPlan> plans = needed.of(round, part -> runSurvey.test(part, live));
    Deferral.Survey survey = newSurvey(round, pilotCalls);
    Set<Peer> listers = new HashSet<>(workers());
    Set<Peer> lost = new HashSet<>();
    Map<Peer, CompletableFuture<Optional<Listing>>> parts;
    boolean whole = false;
    Instant firstPass = Instant.now();
    Duration repeated = Duration.ZERO;
    try {
      for (int tries = 1; !whole; tries++) {
        Instant began = Instant.now();
        boolean ended =
            pass(plans, new Deferral(flexUntil.toEpochMilli(), true, survey), tries < SURVEY_TRIES);
        repeated = ended ? Duration.between(firstPass, began) : repeated;
        listers.addAll(workers());
        whole = !lost.addAll(silentAmong(Sets.difference(listers, lost), survey)) && ended;
        if (tries == SURVEY_TRIES || !hasTimeFor.test(-BatchWait.secondsUntil(began))) {
          break;
        }
      }
    } finally {
      // One that was only silent may be back.
      listers.removeAll(lost);
      listers.addAll(workers());
      parts = askAll(listers, Shortfalls.FINISH, survey);
    }
    List<Listing> listings = new ArrayList<>();
    for (Map.Entry<Peer, CompletableFuture<Optional<Listing>>> part : parts.entrySet()) {
      Optional<Listing> listing = scope.tracked().await(part.getValue());
      listing.ifPresent(listings::add);
      whole &= listing.isPresent() || lost.contains(part.getKey());
    }
    if (!whole) {
      remark.accept("may have bought calls live that a worker failed to list for its batches");
    }
    if (listings.stream().anyMatch(own -> own.files().size() >= survey.mostFiles())) {
      remark.accept(
          "may have bought calls live, since a round has at most " + MOST_BATCHES + " batches");
    }
    List<BatchFile> files = withoutRepeats(new RepeatRemoval(survey, round.models(), listings));
    return new Listed(files, -BatchWait.secondsUntil(start.plus(repeated)));
  }

  /** False if a lost worker cut it short. Its plans return rows, so the scheduler cannot replay. */
  private boolean pass(List<DistributedPlan> plans, Deferral listing, boolean mayRepeat) {
    try {
      for (DistributedPlan part : plans) {
        var _ = runSurvey.test(part, listing);
      }
      return true;
    } catch (SqlException e) {
      if (e.state() != SqlState.SERIALIZATION_FAILURE || !mayRepeat) {
        throw e;
      }
      scope.tracked().checkNotCancelled();
      return false;
    }
  }

  private Set<Peer> silentAmong(Set<Peer> workers, Deferral.Survey survey) {
    return Set.copyOf(
        Maps.filterValues(
                askAll(workers, Shortfalls.CHECK, survey),
                reply -> !scope.tracked().await(reply).orElse(false))
            .keySet());
  }

  private <R> Map<Peer, CompletableFuture<Optional<R>>> askAll(
      Set<Peer> workers, Method<String, R> method, Deferral.Survey survey) {
    return Maps.toMap(workers, worker -> services.coordinators().ask(worker, method, survey.id()));
  }

  /**
   * If no worker can remove them, repeats at half the price still cost less than all calls live.
   */
  private List<BatchFile> withoutRepeats(RepeatRemoval removal) {
    if (Listing.overlap(removal.listings())) {
      if (onAnyWorker(RepeatRemoval.RUN, removal).orElse(null) instanceof BatchFile[] files) {
        return List.of(files);
      }
      remark.accept(
          "may have paid twice for repeated texts, since no worker could compare its batches");
    }
    return removal.listings().stream().flatMap(own -> own.files().stream()).toList();
  }

  /** Takes out the inputs of other jobs' batches, unless no worker can. */
  SharedInputs.Remainder without(
      List<SharedInputs.Ordered> others, Round round, List<BatchFile> files) {
    var removal =
        new SharedInputs(scope.context(), newSurvey(round, 0), round.models(), files, others);
    return onAnyWorker(SharedInputs.REMOVE, removal)
        .orElseGet(() -> new SharedInputs.Remainder(files, Set.of()));
  }

  private <Q, R> Optional<R> onAnyWorker(Method<Q, R> method, Q request) {
    return workers().stream()
        .limit(SURVEY_TRIES)
        .flatMap(
            worker ->
                scope
                    .tracked()
                    .await(services.coordinators().ask(worker, method, request))
                    .stream())
        .findFirst();
  }

  private Deferral.Survey newSurvey(Round round, int pilotCalls) {
    return new Deferral.Survey(
        UUID.randomUUID().toString(),
        JobFiles.folder(job) + "batch-",
        round.routes(),
        pilotCalls,
        Math.ceilDiv(MOST_BATCHES, writers(round)),
        batchBudget());
  }

  int pilotCalls(Round round) {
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
}
