package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.StagedOutsideWrite;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.commit.CommitAttempt;
import dev.lanternfish.tables.commit.OutsideCommit;
import dev.lanternfish.tables.commit.OutsideWrite;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run's commit in another system. Only the run that holds the job can store an attempt, and the
 * next run begins with that one. See journal/commits-outside-the-store.md.
 */
final class OutsideJobCommit {
  private static final Duration PATIENCE = Duration.ofHours(1);

  private final Catalog store;
  private final JobEntry job;
  private final Runnable checkNotCancelled;
  private final BiConsumer<Duration, SqlException> pause;
  private OptionalLong committedRows = OptionalLong.empty();

  /** The latest attempt, of this run or an earlier one. */
  private @Nullable OpenCommit recorded;

  OutsideJobCommit(
      Catalog store,
      JobEntry job,
      Runnable checkNotCancelled,
      BiConsumer<Duration, SqlException> pause) {
    this.store = store;
    this.job = job;
    this.checkNotCancelled = checkNotCancelled;
    this.pause = pause;
  }

  /** The count of rows, if this run or an earlier one has committed them. */
  OptionalLong settle(Function<CommitAttempt, OutsideWrite.Outcome> lookUp) {
    if (committedRows.isEmpty()
        && stored(store.cached()).orElse(null) instanceof OpenCommit open
        && protocol(_ -> {}, open::rows).hasLanded(lookUp)) {
      committedRows = OptionalLong.of(open.rows());
    }
    return committedRows;
  }

  /** Returns the count of rows, which is an earlier run's if this one only finished its attempt. */
  long commit(StagedOutsideWrite staged, LongSupplier rows) {
    protocol(staged.beforeSending(), rows).commit(staged.write());
    committedRows =
        OptionalLong.of(recorded == null ? rowsOfOriginal(staged.write()) : recorded.rows());
    return committedRows.getAsLong();
  }

  /** A restored job's original may have seen other rows in other systems. */
  private static long rowsOfOriginal(OutsideWrite write) {
    return write
        .landedRows()
        .orElseThrow(
            () ->
                new OutsideCommit.Failure(
                    SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                    "the write was committed after the backup was made, but it is no longer known with how many rows: drop the job"));
  }

  private Optional<OpenCommit> stored(CatalogSnapshot snapshot) {
    var catalog = new CatalogView(snapshot);
    job.requireHeld(catalog);
    return catalog.get(OpenCommit.KEYSPACE, job.name());
  }

  private OutsideCommit protocol(Edit beforeSending, LongSupplier rows) {
    var host =
        new OutsideCommit.Host() {
          @Override
          public void record(CommitAttempt attempt) {
            var open =
                new OpenCommit(
                    attempt,
                    recorded != null && attempt.sendsSameRowsAs(recorded.attempt())
                        ? recorded.rows()
                        : rows.getAsLong());
            commitIfHeld(
                catalog -> {
                  checkNotCancelled.run();
                  beforeSending.apply(catalog);
                  catalog.put(OpenCommit.KEYSPACE, job.name(), open);
                });
            recorded = open;
          }

          @Override
          public void clear() {
            commitIfHeld(catalog -> OpenCommit.forget(catalog, job.name()));
          }

          @Override
          public Optional<OutsideWrite.Unrecorded> unrecordedSince() {
            return new CatalogView(store.cached())
                .get(JobRestore.Unfinished.KEYSPACE, job.name())
                .map(
                    restored ->
                        new OutsideWrite.Unrecorded(
                            restored.submitted(), restored.startedAfterRestore()));
          }

          @Override
          public void pause(Duration time, SqlException reason) {
            pause.accept(time, reason);
          }
        };
    recorded = stored(store.snapshot()).orElse(null);
    return new OutsideCommit(host, PATIENCE, recorded == null ? null : recorded.attempt());
  }

  private void commitIfHeld(Edit edit) {
    store.commit(job.whileHeld(edit)::changeOf);
  }
}
