package dev.lanternfish.engine.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.catalog.AfterCommit;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.StagedOutsideWrite;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.coordination.ClientCommit;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.pgwire.Session.Status;
import dev.lanternfish.pgwire.SessionMemory;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TransactionStatement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's transaction, explicit or implicit, from its first statement to its end. */
final class TransactionBlock {
  /** What the block needs from its session. */
  interface Host extends TransactionSnapshot.CatalogReader {
    /** Throws if the client has gone or cancelled. It runs just before the commit point. */
    void checkNotStopped();

    /** Runs a step on another thread, and throws as soon as the statement is cancelled. */
    <T> T unlessCancelled(Supplier<T> step);

    /** Takes the transaction's own view of the catalog. */
    void committed(CatalogView staged);

    /** Counts the portals that the session has made. */
    long portalsMade();

    /** Closes all but the first so many that were made. */
    void closePortalsAfter(long made);

    /** Stops what those portals run. They stay, so that using one says why it cannot be. */
    void stopPortalsAfter(long made);

    /** Lets the cursors WITH HOLD outlive the transaction, which has committed. */
    void holdCursors();

    void notice(Notice notice);
  }

  private final Services services;
  private final Rerun rerun;
  private final Host host;
  private final TransactionSnapshot snapshot;
  private final UncommittedWrites writes;
  private final Savepoints savepoints;
  private Status status = Status.IDLE;
  private volatile SessionSettings settings;

  private @Nullable Instant started;

  /** Why a SAVEPOINT failed, until the client rolls back to before it. */
  private @Nullable SqlException savepointFailure;

  /** Whether the transaction runs again, and has yet to read the clock. */
  private boolean restarted;

  private boolean hasRun;

  /** How many statements that can read {@code now()} have begun to run. */
  private long clockReaders;

  TransactionBlock(Services services, Host host, String user, SessionSettings settings) {
    rerun = new Rerun(services.catalog(), SessionMemory.OF_THIS_NODE.charge(user));
    snapshot =
        new TransactionSnapshot(
            services, host, SessionMemory.OF_THIS_NODE.charge(user), this::settings);
    writes = new UncommittedWrites(services.tracker(), SessionMemory.OF_THIS_NODE.charge(user));
    savepoints = new Savepoints(settings, SessionMemory.OF_THIS_NODE.charge(user));
    this.services = services;
    this.host = host;
    this.settings = settings;
  }

  Status status() {
    return status;
  }

  boolean isOpen() {
    return started != null;
  }

  TransactionSnapshot snapshot() {
    return snapshot;
  }

  UncommittedWrites writes() {
    return writes;
  }

  Rerun rerun() {
    return rerun;
  }

  SessionSettings allSettings() {
    return settings;
  }

  /** Runs a statement again with the settings that it had. */
  <T> T withSettings(SessionSettings earlier, Supplier<T> statement) {
    SessionSettings now = settings;
    settings = earlier;
    try {
      return statement.get();
    } finally {
      settings = now;
    }
  }

  Settings settings() {
    return settings.effective();
  }

  void set(Setting setting, @Nullable String value, boolean local) {
    if (value != null && setting == Setting.TRANSACTION_ISOLATION) {
      setIsolation(value);
      return;
    }
    if (value != null && setting == Setting.TRANSACTION_READ_ONLY) {
      setReadOnly(value);
      return;
    }
    if (value == null) {
      setting.requireChangeable();
    }
    String parsed = value == null ? settings.initial().get(setting) : setting.parse(value);
    change(settings.with(setting, parsed, local));
  }

  /**
   * @param role null for the user who logged in
   */
  void setRole(@Nullable RoleEntry role, boolean local) {
    change(settings.withRole(role, local));
  }

  private void change(SessionSettings changed) {
    savepoints.charge(changed);
    settings = changed;
  }

  void beginToRun(Statement statement) {
    hasRun = true;
    clockReaders += statement instanceof TransactionStatement ? 0 : 1;
    rerun.begin(statement);
  }

  /** Whether it is implicit, and was opened just to describe statements. */
  boolean hasOnlyDescribed() {
    return isOpen() && status == Status.IDLE && !hasRun;
  }

  void resetSettings() {
    settings = settings.reset();
  }

  /** Starts an implicit transaction if none is open, and gives a statement its snapshot. */
  void startStatement() {
    if (started == null) {
      started = Instant.now().truncatedTo(ChronoUnit.MICROS);
      settings = settings.begun();
    }
    snapshot.startStatement();
  }

  Instant started() {
    if (restarted) {
      // The clock is read after the snapshot, so no row that the statement sees is from its future.
      snapshot.work();
      started = Instant.now().truncatedTo(ChronoUnit.MICROS);
      restarted = false;
    }
    return requireNonNull(started);
  }

  /** See {@link Caller#renewSnapshot}. The first statement gets a new {@code now()} too. */
  boolean renewSnapshot() {
    boolean renewed = snapshot.renew();
    restarted |= renewed && !hasFixedClock();
    return renewed;
  }

  /** See {@link Caller#hasFixedClock}. */
  boolean hasFixedClock() {
    return status == Status.IDLE ? snapshot.isUsed() : clockReaders > 1;
  }

  /** See {@link Caller#releaseSnapshot}. */
  void releaseSnapshot() {
    if (status == Status.IDLE) {
      snapshot.releaseIfUnneeded();
    }
  }

  /** Discards what is staged. The next statement takes a new snapshot and a new {@code now()}. */
  void restart() {
    snapshot.close();
    writes.rollBackEnded();
    restarted = true;
  }

  /**
   * Takes any step of a statement, from preparing it to running it. Drivers use one name for a
   * savepoint before each statement. So if a SAVEPOINT fails, its name must not go on to mean an
   * earlier one: a rollback to that would undo statements that the client takes for done.
   */
  void attempt(@Nullable Statement statement, Runnable step) {
    checkMayRun(statement);
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      if (statement instanceof TransactionStatement.Savepoint failed && status != Status.IDLE) {
        savepoints.forget(failed.name());
        savepointFailure = SqlException.from(e);
      }
      throw e;
    }
  }

  /** Fails in a transaction that has failed, unless the statement ends it. */
  private void checkMayRun(@Nullable Statement statement) {
    if (status == Status.FAILED
        && statement != null
        && !(statement instanceof TransactionStatement.Commit
            || statement instanceof TransactionStatement.Rollback
            || statement instanceof TransactionStatement.RollbackToSavepoint)) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  void requireExplicit(String command) {
    if (status == Status.IDLE) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }

  /** Returns the command's tag. */
  String run(TransactionStatement statement) {
    return switch (statement) {
      case TransactionStatement.Begin begin -> {
        if (status != Status.IDLE) {
          warn(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        setModes(begin.modes());
        status = Status.IN_TRANSACTION;
        yield "BEGIN";
      }
      case TransactionStatement.SetTransaction set -> {
        if (set.session()) {
          setDefaultModes(set.modes());
        } else {
          setModes(set.modes());
        }
        yield "SET";
      }
      case TransactionStatement.Commit _ -> {
        refuseIfSavepointFailed();
        yield finish(status != Status.FAILED);
      }
      case TransactionStatement.Rollback _ -> finish(false);
      case TransactionStatement.Savepoint savepoint -> {
        addSavepoint(savepoint.name());
        yield "SAVEPOINT";
      }
      case TransactionStatement.ReleaseSavepoint release -> {
        requireExplicit("a savepoint");
        savepoints.release(release.name());
        yield "RELEASE";
      }
      case TransactionStatement.RollbackToSavepoint rollback -> {
        requireExplicit("a savepoint");
        rollBackTo(savepoints.releaseAfter(rollback.name()));
        yield "ROLLBACK";
      }
    };
  }

  void commitIfImplicit() {
    if (status == Status.IDLE) {
      commit();
    }
  }

  /** See {@link Caller#requireCommitted}. */
  void requireCommitted(String action) {
    if (snapshot.ifTaken().filter(SqlTransaction::differsFromSnapshot).isPresent()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "commit this transaction's changes before "
              + action
              + (status == Status.IDLE
                  ? ": statements that are sent together are one transaction, so send this one separately"
                  : ""));
    }
  }

  void fail() {
    if (status == Status.IDLE) {
      rollBack();
    } else {
      status = Status.FAILED;
      host.stopPortalsAfter(savepoints.portalsAtLast());
    }
  }

  void rollBack() {
    settings = savepoints.settingsAtStart();
    end();
  }

  /** Ends it with its session. */
  void close() {
    savepoints.close();
    rollBack();
  }

  /** A driver hides that it could not recover, so a quiet ROLLBACK would pass for a commit. */
  private void refuseIfSavepointFailed() {
    SqlException failure = savepointFailure;
    if (failure != null) {
      rollBack();
      throw new SqlException(
          SqlState.TRANSACTION_ROLLBACK,
          "the transaction was rolled back, since a SAVEPOINT failed: " + failure.getMessage());
    }
  }

  private String finish(boolean commit) {
    if (status == Status.IDLE) {
      warn(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    // If the commit fails, the transaction is over all the same.
    status = Status.IDLE;
    if (commit) {
      commit();
      return "COMMIT";
    }
    rollBack();
    return "ROLLBACK";
  }

  private void commit() {
    Optional<SqlTransaction> work = snapshot.ifTaken();
    List<Notice> warnings = work.map(this::commitWork).orElse(List.of());
    var after = new AfterCommit();
    after.run(() -> writes.settleAll(QueryInfo.State.FINISHED));
    after.run(
        () ->
            work.filter(SqlTransaction::hasChanges)
                .ifPresent(staged -> host.committed(staged.catalog())));
    after.run(snapshot::close);
    host.holdCursors();
    settings = settings.committed();
    after.run(this::end);
    Iterables.concat(warnings, after.warnings()).forEach(host::notice);
  }

  /** Returns the warnings for the client. */
  private List<Notice> commitWork(SqlTransaction work) {
    work.writeHeldRows(host::unlessCancelled);
    work.pauseWith(this::pause);
    rerun.reservation().ifPresent(work::commitUnder);
    return commit(work, services.audit().keep(work.hasChanges() ? writes.records() : List.of()));
  }

  private List<Notice> commit(SqlTransaction staged, Edit keepRecords) {
    try {
      if (staged.takeOutsideWrite().orElse(null) instanceof StagedOutsideWrite outside) {
        return new OutsideSessionCommit(
                services.catalog(),
                host,
                outside,
                () -> services.audit().keepAsInDoubt(writes.records()),
                this::checkMayCommit)
            .commit(keepRecords);
      }
      return new ClientCommit(services.lostCommits(), host::checkNotStopped, snapshot::closeAfter)
          .run(
              propose ->
                  staged.commit(
                      catalog -> {
                        checkMayCommit();
                        keepRecords.apply(catalog);
                        propose.run();
                      }));
    } catch (SqlException e) {
      if (e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        writes.settleAll(QueryInfo.State.IN_DOUBT);
      }
      throw e;
    }
  }

  private void pause(Duration time) {
    Uninterruptibles.sleepUninterruptibly(time);
    checkMayCommit();
  }

  private void checkMayCommit() {
    host.checkNotStopped();
    host.checkSession(new CatalogView(services.catalog().cached()));
  }

  private void end() {
    try {
      writes.settleAll(QueryInfo.State.ROLLED_BACK);
      host.closePortalsAfter(0);
    } finally {
      savepointFailure = null;
      hasRun = false;
      clockReaders = 0;
      started = null;
      restarted = false;
      status = Status.IDLE;
      rerun.clear();
      savepoints.startAfresh(settings);
      snapshot.close();
    }
  }

  private void setModes(TransactionStatement.Modes modes) {
    if (modes.isolation() != null) {
      setIsolation(spell(modes.isolation()));
    }
    if (modes.readOnly() != null) {
      setReadOnly(modes.readOnly().toString());
    }
  }

  private void setIsolation(String value) {
    String level = Setting.DEFAULT_TRANSACTION_ISOLATION.parse(value);
    if (snapshot.ifTaken().isPresent()
        && !level.equals(settings().get(Setting.TRANSACTION_ISOLATION))) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    settings = settings.with(Setting.TRANSACTION_ISOLATION, level, true);
  }

  private void setReadOnly(String value) {
    String readOnly = Setting.DEFAULT_TRANSACTION_READ_ONLY.parse(value);
    if (snapshot.ifTaken().isPresent()
        && readOnly.equals("off")
        && settings().isOn(Setting.TRANSACTION_READ_ONLY)) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "transaction read-write mode must be set before any query");
    }
    settings = settings.with(Setting.TRANSACTION_READ_ONLY, readOnly, true);
  }

  private void setDefaultModes(TransactionStatement.Modes modes) {
    if (modes.isolation() != null) {
      set(Setting.DEFAULT_TRANSACTION_ISOLATION, spell(modes.isolation()), false);
    }
    if (modes.readOnly() != null) {
      set(Setting.DEFAULT_TRANSACTION_READ_ONLY, modes.readOnly().toString(), false);
    }
  }

  private static String spell(TransactionStatement.Isolation isolation) {
    return isolation.name().replace('_', ' ');
  }

  private void addSavepoint(String name) {
    requireExplicit("SAVEPOINT");
    long bytes = savepoints.reserve(name, settings);
    // A newer snapshot could show a conflict, which is for the next statement to report.
    SqlTransaction staged = snapshot.ifTaken().orElseGet(snapshot::work);
    staged.writeHeldRows(host::unlessCancelled);
    savepoints.add(
        new Savepoints.Savepoint(
            name, staged.mark(), settings, host.portalsMade(), writes.mark(), bytes));
  }

  private void rollBackTo(Savepoints.Savepoint savepoint) {
    snapshot.ifTaken().orElseThrow().rollbackTo(savepoint.work());
    writes.settleAfter(savepoint.writes(), QueryInfo.State.ROLLED_BACK);
    settings = savepoint.settings();
    host.closePortalsAfter(savepoint.portals());
    savepointFailure = null;
    status = Status.IN_TRANSACTION;
  }

  private void warn(SqlState state, String message) {
    host.notice(Notice.warning(state, message));
  }
}
