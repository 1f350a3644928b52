package dev.lanternfish.engine.activity;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.activity.QueryInfo.State;
import dev.lanternfish.engine.audit.AuditLog;
import dev.lanternfish.engine.audit.AuditRecord;
import dev.lanternfish.engine.audit.PendingRecord;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides when a statement's record is stored, and who waits for that. Thread-safe. */
final class StatementRecorder {
  private static final Duration RECORD_PATIENCE = Duration.ofSeconds(5);
  private static final Duration CANCEL_PATIENCE = Duration.ofMillis(500);

  /** A store that has answered no read for so long is not waited for. */
  private static final Duration SILENCE = Duration.ofSeconds(2);

  /**
   * @param ifSucceeded its last state unless it fails, which a write learns from its transaction
   */
  record Running(
      long userId,
      Origin origin,
      PendingRecord record,
      boolean isWrite,
      CompletableFuture<State> ifSucceeded) {
    boolean hasCommitted() {
      return isWrite && ifSucceeded.getNow(State.UNCOMMITTED) == State.FINISHED;
    }
  }

  private final AuditLog audit;
  private final Catalog catalog;
  private final String coordinator;

  /** The writes that have ended in transactions which have not. */
  private final Set<Running> uncommitted = ConcurrentHashMap.newKeySet();

  StatementRecorder(AuditLog audit, Catalog catalog, String coordinator) {
    this.audit = audit;
    this.catalog = catalog;
    this.coordinator = coordinator;
  }

  /**
   * @param outcome null unless the statement is a write in a session's transaction
   */
  Running open(
      TrackedStatement tracked, Origin origin, @Nullable CompletableFuture<State> outcome) {
    long userId = RoleEntry.idOf(new CatalogView(catalog.cached()), tracked.user());
    PendingRecord record =
        audit.open(
            () ->
                StatementRecords.of(
                    tracked.info(coordinator, false).finished(), tracked.needs(), origin, userId));
    if (!tracked.isJob()) {
      audit.awaitRoom();
      tracked.onFirstRead(
          new StartRecord(tracked, needs -> recordStart(tracked, needs, origin, userId, record)));
    }
    return new Running(
        userId,
        origin,
        record,
        outcome != null,
        requireNonNullElse(outcome, CompletableFuture.completedFuture(State.FINISHED)));
  }

  boolean hasUncommittedWrites() {
    return !uncommitted.isEmpty();
  }

  /** For a coordinator that stops. A commit that is under way carries its own records. */
  void rollBackUncommittedWrites() {
    uncommitted.stream()
        .filter(write -> !write.record().isInCommit())
        .forEach(write -> write.ifSucceeded().complete(State.ROLLED_BACK));
  }

  /**
   * If the store does not take it, only an administrator may read on, since they must repair that.
   */
  private CompletableFuture<?> recordStart(
      TrackedStatement tracked,
      Set<RequiredPrivilege> needs,
      Origin origin,
      long userId,
      PendingRecord record) {
    QueryInfo started = tracked.info(coordinator, false);
    AuditRecord standIn = StatementRecords.ofStart(started, needs, origin, userId);
    CompletableFuture<?> write =
        tracked.isCalling()
            ? audit.keepStandInUnhurried(record, standIn)
            : audit.keepStandIn(record, standIn);
    tracked.recordIsKeptBy(write);
    if (Principal.of(new CatalogView(catalog.cached()), tracked.user()).administrator()) {
      return write
          .orTimeout(RECORD_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(_ -> null);
    }
    return write.exceptionally(
        failure -> {
          SqlException cause = SqlException.from(failure);
          throw new SqlException(
              cause.state(),
              "no table can be read until its audit record is stored: " + cause.getMessage(),
              cause);
        });
  }

  void recordEnd(TrackedStatement tracked, Running run, QueryInfo ended) {
    PendingRecord pending = run.record();
    AuditRecord record = StatementRecords.of(ended, tracked.needs(), run.origin(), run.userId());
    Function<State, AuditRecord> in = state -> record.copy().with(AuditRecord.Field.STATE, state);
    State state =
        ended.failure() == null ? run.ifSucceeded().getNow(State.UNCOMMITTED) : ended.state();
    if (state == State.UNCOMMITTED) {
      audit.setIfCommitted(pending, record);
      if (mustOutliveUs(tracked, ended)) {
        tracked.recordIsKeptBy(audit.keepStandIn(pending, in.apply(State.LOST)));
      }
      uncommitted.add(run);
      var _ =
          run.ifSucceeded()
              .thenAccept(
                  last -> {
                    audit.add(pending, in.apply(last));
                    uncommitted.remove(run);
                  });
      return;
    }
    audit.add(pending, in.apply(state));
    if (mustOutliveUs(tracked, ended) && !(state == State.FINISHED && pending.isInCommit())) {
      tracked.recordIsKeptBy(audit.keepSoon(pending));
    }
  }

  /** A job's run has a record in the catalog all along. */
  private static boolean mustOutliveUs(TrackedStatement tracked, QueryInfo ended) {
    return !tracked.isJob()
        && (tracked.hasActed()
            || ended.sites().stream().anyMatch(site -> site.stats().calls() > 0));
  }

  /**
   * Waits until the record of a statement that has ended would outlive this coordinator, if it read
   * a table, paid for calls or acted outside its transaction. Returns false if the store did not
   * take it in time.
   */
  boolean awaitRecord(TrackedStatement tracked) {
    CompletableFuture<Boolean> kept = tracked.recordKept();
    Stopwatch waited = Stopwatch.createStarted();
    while (!kept.isDone()
        && waited.elapsed().compareTo(tracked.isCancelled() ? CANCEL_PATIENCE : RECORD_PATIENCE) < 0
        && catalog.silence().compareTo(SILENCE) < 0) {
      kept.copy()
          .completeOnTimeout(false, CANCEL_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    return kept.getNow(false);
  }
}
