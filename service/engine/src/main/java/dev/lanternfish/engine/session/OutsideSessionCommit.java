package dev.lanternfish.engine.session;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.catalog.AfterCommit;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.StagedOutsideWrite;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.commit.CommitAttempt;
import dev.lanternfish.tables.commit.OutsideCommit;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * A session's commit in another system. Nobody takes it over, so its attempts are not stored.
 *
 * @param keepAsInDoubt stores the audit records that stand if this coordinator is lost meanwhile
 * @param stillWanted throws if the client has gone or cancelled
 */
record OutsideSessionCommit(
    Catalog store,
    TransactionBlock.Host session,
    StagedOutsideWrite staged,
    Runnable keepAsInDoubt,
    Runnable stillWanted)
    implements OutsideCommit.Host {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Returns a warning if it committed, but its audit records could not be stored at once. */
  List<Notice> commit(Edit keepRecords) {
    try {
      new OutsideCommit(this, PATIENCE, null).commit(staged.write());
    } catch (SqlException e) {
      if (e.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        staged.write().discard();
      }
      throw e;
    }
    var after = new AfterCommit();
    after.run(() -> store.commit(keepRecords::changeOf));
    return after.warnings();
  }

  @Override
  public void record(CommitAttempt attempt) {
    keepAsInDoubt.run();
    var _ = session.unlessCancelled(() -> store.commit(staged.beforeSending()::changeOf));
    stillWanted.run();
  }

  @Override
  public void clear() {}

  @Override
  public void pause(Duration time, SqlException reason) {
    var _ =
        await(
            () -> {
              Uninterruptibles.sleepUninterruptibly(time);
              return true;
            });
  }

  @Override
  public <T> T await(Supplier<T> step) {
    return session.unlessCancelled(step);
  }
}
