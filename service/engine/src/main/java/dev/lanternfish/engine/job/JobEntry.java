package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.answers.Lifetimes;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.activity.Failure;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.activity.StatementTimeout;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.query.Erasures;
import dev.lanternfish.net.Peer;
import dev.lanternfish.tables.WriteClaim;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a job stands. Only a run that holds the current epoch may commit or fail it.
 *
 * @param queryId the same for all its runs
 * @param epoch grows at each cancel, resumption and takeover
 * @param holder the coordinator that runs it, or last did
 * @param progress as last saved
 * @param spentByEpoch what each run added to the spending; null until the first has saved it
 */
public record JobEntry(
    String name,
    String queryId,
    String user,
    Instant submitted,
    State state,
    long epoch,
    Peer holder,
    Progress progress,
    @Nullable Failure failure,
    @Nullable Instant ended,
    @Nullable Map<Long, CallStats> spentByEpoch,
    @Nullable Deadline deadline) {
  /** Stands for an epoch in the accounts of the job's batches, which belong to no one run. */
  static final long BATCHES = -1;

  /** The same for what they are billed while the job is not running. */
  private static final long LATE_BATCHES = -2;

  public static final Keyspace<JobEntry> KEYSPACE = Keyspace.of("job", JobEntry.class);

  public enum State {
    RUNNING,
    COMMITTED,
    FAILED,
    CANCELLED
  }

  JobEntry(
      String name,
      String queryId,
      String user,
      Instant submitted,
      State state,
      long epoch,
      Peer holder,
      Progress progress,
      @Nullable Failure failure,
      @Nullable Instant ended) {
    this(
        name, queryId, user, submitted, state, epoch, holder, progress, failure, ended, null, null);
  }

  static JobEntry submitted(String name, String user, Peer holder, Instant time) {
    return new JobEntry(
        name,
        TrackedStatement.newId(),
        user,
        time,
        State.RUNNING,
        1,
        holder,
        Progress.NONE,
        null,
        null);
  }

  /** The jobs, after the earlier runs of schedules. */
  static Stream<JobEntry> allRuns(CatalogView catalog) {
    return Stream.concat(catalog.list(Schedule.RUNS).stream(), catalog.list(KEYSPACE).stream());
  }

  /** The runs that may still commit. */
  static Set<String> liveRuns(CatalogView catalog) {
    return catalog.list(KEYSPACE).stream()
        .filter(JobEntry::isRunning)
        .map(JobEntry::run)
        .collect(Collectors.toSet());
  }

  /** When answers may be deleted, given the jobs that run or can be resumed. */
  public static Lifetimes answerLifetimes(CatalogView catalog) {
    Lifetimes lifetimes = Erasures.lifetimes(catalog);
    return catalog.list(KEYSPACE).stream()
        .filter(job -> job.state != State.COMMITTED)
        .map(JobEntry::submitted)
        .min(Instant::compareTo)
        .map(lifetimes::sparingJobOf)
        .orElse(lifetimes);
  }

  /** Names the run that holds this epoch. */
  String run() {
    return queryId + " " + epoch;
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  /** Whether a run that started from {@code started} still has the job. */
  boolean isHeldBy(JobEntry started) {
    return isRunning() && queryId.equals(started.queryId) && epoch == started.epoch;
  }

  /** The job as it stands, for a run that started from this entry, unless that has lost it. */
  Optional<JobEntry> held(CatalogView catalog) {
    return catalog.get(KEYSPACE, name).filter(now -> now.isHeldBy(this));
  }

  JobEntry requireHeld(CatalogView catalog) {
    return held(catalog).orElseThrow(JobEntry::superseded);
  }

  /** An edit that fails once the run which started from this entry has lost the job. */
  Edit whileHeld(Edit edit) {
    return catalog -> {
      requireHeld(catalog);
      edit.apply(catalog);
    };
  }

  static SqlException superseded() {
    return new SqlException(SqlState.QUERY_CANCELED, "the job was cancelled or taken over");
  }

  JobEntry runningOn(Peer coordinator) {
    return new JobEntry(
        name,
        queryId,
        user,
        submitted,
        State.RUNNING,
        epoch + 1,
        coordinator,
        progress,
        null,
        null,
        spentByEpoch,
        deadline);
  }

  /** Unlike one that is taken over, it waits for its turn again. */
  JobEntry resumedOn(Peer coordinator) {
    return with(progress.withoutPlace(), spending()).runningOn(coordinator);
  }

  JobEntry ownedBy(String heir) {
    return new JobEntry(
        name,
        queryId,
        heir,
        submitted,
        state,
        epoch + 1,
        holder,
        progress,
        failure,
        ended,
        spentByEpoch,
        deadline);
  }

  /** What its batches were billed, which is a part of its spending. */
  public CallStats batched() {
    return batchedInRuns().plus(spending().getOrDefault(LATE_BATCHES, CallStats.ZERO));
  }

  CallStats batchedInRuns() {
    return spending().getOrDefault(BATCHES, CallStats.ZERO);
  }

  JobEntry billedForBatches(CallStats bill) {
    Map<Long, CallStats> spent = spending();
    spent.merge(isRunning() ? BATCHES : LATE_BATCHES, bill, CallStats::plus);
    return with(progress.withSpending(progress.calls().plus(bill)), spent);
  }

  public boolean isLate(Instant now) {
    return deadline != null
        && deadline.at().isBefore(state == State.COMMITTED ? requireNonNull(ended) : now);
  }

  JobEntry dueIn(@Nullable Duration length) {
    return with(Deadline.after(submitted, length));
  }

  JobEntry with(@Nullable Deadline due) {
    return new JobEntry(
        name,
        queryId,
        user,
        submitted,
        state,
        epoch,
        holder,
        progress,
        failure,
        ended,
        spentByEpoch,
        due);
  }

  JobEntry committed() {
    return ended(State.COMMITTED, null);
  }

  /** Fails or cancels the job, and lets other writers at its target. */
  void stop(CatalogView catalog, SqlException error) {
    JobEntry stopped = stoppedBy(OpenCommit.qualify(catalog, name, error));
    catalog.put(KEYSPACE, name, stopped);
    if (error.state() != SqlState.QUERY_CANCELED || error instanceof StatementTimeout) {
      JobNotices.failed(catalog, stopped);
    }
    releaseClaim(catalog);
  }

  void releaseClaim(CatalogView catalog) {
    catalog.apply(latest -> WriteClaim.release(name, latest));
  }

  JobEntry stoppedBy(SqlException error) {
    return ended(
        error.state() == SqlState.QUERY_CANCELED ? State.CANCELLED : State.FAILED,
        Failure.of(error));
  }

  /** With the figures of the run that started from this entry, which include this entry's. */
  JobEntry withProgress(Progress latest) {
    Map<Long, CallStats> spent = spending();
    spent.merge(epoch, latest.calls().minus(progress.calls()), CallStats::plus);
    return with(latest, spent);
  }

  /**
   * Takes in what a run reports, which it made with {@link #withProgress}. Any run's spending
   * counts, but the other figures are only those of the latest, and a commit makes them final.
   */
  JobEntry updatedBy(JobEntry report) {
    if (!queryId.equals(report.queryId)) {
      return this;
    }
    Map<Long, CallStats> spent = spending();
    CallStats reported = report.spending().getOrDefault(report.epoch, CallStats.ZERO);
    spent.merge(report.epoch, reported, (known, now) -> now.calls() < known.calls() ? known : now);
    boolean latest =
        isRunning() ? epoch == report.epoch : state != State.COMMITTED && epoch == report.epoch + 1;
    // A report can be older than what was saved.
    double furthest = Math.max(progress.fraction(), report.progress.fraction());
    Progress figures = latest ? report.progress.withFraction(furthest) : progress;
    CallStats total = spent.values().stream().reduce(CallStats.ZERO, CallStats::plus);
    return with(figures.withSpending(total), spent);
  }

  /** With the other's fraction and each of its runs' spending, where those are higher. */
  JobEntry atLeast(JobEntry other) {
    Map<Long, CallStats> spent = spending();
    other
        .spending()
        .forEach(
            (run, calls) ->
                spent.merge(run, calls, (own, its) -> own.calls() < its.calls() ? its : own));
    CallStats total = spent.values().stream().reduce(CallStats.ZERO, CallStats::plus);
    double furthest = Math.max(progress.fraction(), other.progress.fraction());
    return with(progress.withFraction(furthest).withSpending(total), spent);
  }

  /** Its own fraction and spending, with a run's other figures. */
  JobEntry withNewsOf(Progress live) {
    return with(live.withFraction(progress.fraction()).withSpending(progress.calls()), spending());
  }

  Map<Long, CallStats> spending() {
    return new TreeMap<>(spentByEpoch == null ? Map.of(0L, progress.calls()) : spentByEpoch);
  }

  private JobEntry with(Progress figures, Map<Long, CallStats> spent) {
    return new JobEntry(
        name, queryId, user, submitted, state, epoch, holder, figures, failure, ended, spent,
        deadline);
  }

  /** Whether the run that started from {@code started} committed the job. */
  boolean wasCommittedBy(JobEntry started) {
    return state == State.COMMITTED
        && queryId.equals(started.queryId)
        && epoch == started.epoch + 1;
  }

  private JobEntry ended(State outcome, @Nullable Failure error) {
    return new JobEntry(
        name,
        queryId,
        user,
        submitted,
        outcome,
        epoch + 1,
        holder,
        progress,
        error,
        Instant.now(),
        spentByEpoch,
        deadline);
  }
}
