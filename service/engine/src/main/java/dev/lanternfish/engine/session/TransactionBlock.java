package dev.lanternfish.engine.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.audit.PendingRecord;
import dev.lanternfish.engine.coordination.LostCommits;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.pgwire.Session.Status;
import dev.lanternfish.pgwire.SessionMemory;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TransactionStatement;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's transaction, explicit or implicit, with its savepoints and settings. */
final class TransactionBlock {
  private static final int MAX_SAVEPOINTS = 10_000;

  /**
   * @param bytes what it and the savepoints before it take
   */
  private record Savepoint(
      String name, SqlTransaction.Mark work, SessionSettings settings, long portals, long bytes) {}

  /** What the block needs from its session. */
  interface Host {
    /** Throws if the client has gone or cancelled. It runs just before the commit point. */
    void checkNotStopped();

    /** Reads the store, and throws as soon as the statement is cancelled. */
    CatalogSnapshot newestCatalog();

    /** Runs a step on another thread, and throws as soon as the statement is cancelled. */
    <T> T unlessCancelled(Supplier<T> step);

    /** Throws, and ends the session, unless it may go on under this catalog. */
    void checkSession(CatalogView committed);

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
  private final SessionMemory.Charge heldRows;
  private final SessionMemory.Charge settingsAndSavepoints;
  private final Host host;
  private final List<Savepoint> savepoints = new ArrayList<>();

  /** Those of its statements other than queries, which its commit carries unless they are saved. */
  private final Deque<PendingRecord> records = new ArrayDeque<>();

  private Status status = Status.IDLE;
  private volatile SessionSettings settings;
  private SessionSettings settingsAtStart;
  private @Nullable Instant started;
  private @Nullable SqlTransaction work;

  /** Why a SAVEPOINT failed, until the client rolls back to before it. */
  private @Nullable SqlException savepointFailure;

  /** Whether the transaction runs again, and has yet to read the clock. */
  private boolean restarted;

  private boolean hasRun;

  /** Whether the running statement has yet to read the store. */
  private boolean stale;

  /** Whether the snapshot is only the catalog as last read, which a transaction must not keep. */
  private boolean provisional;

  /** The newest catalog, as the running statement found it, if its snapshot is older. */
  private @Nullable CatalogSnapshot newest;

  TransactionBlock(Services services, Host host, String user, SessionSettings settings) {
    rerun = new Rerun(SessionMemory.OF_THIS_NODE.charge(user));
    heldRows = SessionMemory.OF_THIS_NODE.charge(user);
    settingsAndSavepoints = SessionMemory.OF_THIS_NODE.charge(user);
    this.services = services;
    this.host = host;
    this.settings = settings;
    this.settingsAtStart = settings;
  }

  Status status() {
    return status;
  }

  boolean isOpen() {
    return started != null;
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
    SessionSettings changed = settings.with(setting, parsed, local);
    settingsAndSavepoints.require(bytesWith(changed));
    settings = changed;
  }

  /** What these settings take, with all those that a rollback can restore. */
  private long bytesWith(SessionSettings current) {
    return savepoints.isEmpty()
        ? Footprints.of(settingsAtStart) + Footprints.ofChanges(settingsAtStart, current)
        : savepoints.getLast().bytes()
            + Footprints.ofChanges(savepoints.getLast().settings(), current);
  }

  void beginToRun(Statement statement) {
    hasRun = true;
    rerun.begin(statement);
  }

  /** Whether it is implicit, and was opened just to describe statements. */
  boolean hasOnlyDescribed() {
    return isOpen() && status == Status.IDLE && !hasRun;
  }

  /** Writes out the rows that the transaction holds, unless there is memory to spare for them. */
  void chargeHeldRows() {
    if (work != null && !heldRows.trySpare(work.heldBytes())) {
      work.writeHeldRows();
      heldRows.shrinkTo(0);
    }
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
    dropProvisionalSnapshot();
    stale = true;
    newest = null;
    if (work != null) {
      work.startStatement();
    }
  }

  void commitWith(PendingRecord record) {
    while (!records.isEmpty() && records.getFirst().isSettled()) {
      records.removeFirst();
    }
    records.add(record);
  }

  Instant started() {
    if (restarted) {
      // The clock is read after the snapshot, so no row that the statement sees is from its future.
      work();
      started = Instant.now().truncatedTo(ChronoUnit.MICROS);
      restarted = false;
    }
    return requireNonNull(started);
  }

  /** See {@link Caller#releaseSnapshot}. */
  void releaseSnapshot() {
    if (status == Status.IDLE && !keepsSnapshot() && work != null && !work.hasChanges()) {
      closeWork();
    }
  }

  /** Discards what is staged. The next statement takes a new snapshot and a new {@code now()}. */
  void restart() {
    closeWork();
    restarted = true;
  }

  /** The store is read only once a statement needs the catalog. */
  SqlTransaction work() {
    if (work != null && !stale) {
      return work;
    }
    if (work == null) {
      work = services.begin(host::newestCatalog);
    } else if (keepsSnapshot()) {
      newest = host.newestCatalog();
    } else {
      work.refresh(host.newestCatalog());
    }
    stale = false;
    host.checkSession(new CatalogView(services.catalog().cached()));
    return work;
  }

  private boolean keepsSnapshot() {
    return settings().get(Setting.TRANSACTION_ISOLATION).equals("repeatable read");
  }

  /** Lets the statement do without the store, if it passes a test on the catalog as last read. */
  void skipStoreIf(BooleanSupplier test) {
    if (work == null) {
      work = services.begin(services.catalog()::cached);
      provisional = keepsSnapshot();
    } else if (keepsSnapshot()) {
      newest = services.catalog().cached();
    }
    stale = false;
    boolean passed = false;
    try {
      passed = test.getAsBoolean();
    } finally {
      stale = !passed;
      if (!passed) {
        dropProvisionalSnapshot();
      }
    }
  }

  private void dropProvisionalSnapshot() {
    if (provisional) {
      closeWork();
    }
  }

  /** See {@link Caller#definitions}. */
  CatalogView definitions() {
    SqlTransaction current = work();
    return newest == null ? current.catalog() : current.definitionsOn(newest);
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
        savepoints.removeIf(earlier -> earlier.name().equals(failed.name()));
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
        savepoints.subList(indexOf(release.name()), savepoints.size()).clear();
        yield "RELEASE";
      }
      case TransactionStatement.RollbackToSavepoint rollback -> {
        rollBackTo(indexOf(rollback.name()));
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
    if (work != null && work.differsFromSnapshot()) {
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
      host.stopPortalsAfter(savepoints.isEmpty() ? 0 : savepoints.getLast().portals());
    }
  }

  void rollBack() {
    settings = settingsAtStart;
    end();
  }

  /** Ends it with its session. */
  void close() {
    settingsAndSavepoints.shrinkTo(0);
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
    commitWork();
    host.holdCursors();
    settings = settings.committed();
    end();
  }

  private void commitWork() {
    if (work != null) {
      work.writeHeldRows(host::unlessCancelled);
      Edit keepRecords = services.audit().keep(work.hasChanges() ? records : List.of());
      List<Notice> warnings = commit(work, keepRecords);
      if (work.hasChanges()) {
        host.committed(work.catalog());
      }
      closeWork();
      rerun.clear();
      warnings.forEach(host::notice);
    }
  }

  private List<Notice> commit(SqlTransaction staged, Edit keepRecords) {
    try {
      return staged.commit(
          catalog -> {
            host.checkNotStopped();
            host.checkSession(new CatalogView(services.catalog().cached()));
            keepRecords.apply(catalog);
          });
    } catch (SqlException e) {
      if (e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        LostCommits.announce(services.catalog(), services.coordinators());
      }
      throw e;
    }
  }

  private void end() {
    host.closePortalsAfter(0);
    closeWork();
    rerun.clear();
    savepoints.clear();
    records.clear();
    savepointFailure = null;
    settingsAtStart = settings;
    settingsAndSavepoints.shrinkTo(Footprints.of(settings));
    hasRun = false;
    started = null;
    restarted = false;
    status = Status.IDLE;
  }

  private void closeWork() {
    heldRows.shrinkTo(0);
    newest = null;
    provisional = false;
    if (work != null) {
      work.close();
      work = null;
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
    if (work != null && !level.equals(settings().get(Setting.TRANSACTION_ISOLATION))) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    settings = settings.with(Setting.TRANSACTION_ISOLATION, level, true);
  }

  private void setReadOnly(String value) {
    String readOnly = Setting.DEFAULT_TRANSACTION_READ_ONLY.parse(value);
    if (work != null && readOnly.equals("off") && settings().isOn(Setting.TRANSACTION_READ_ONLY)) {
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
    if (savepoints.size() >= MAX_SAVEPOINTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + MAX_SAVEPOINTS + " savepoints");
    }
    long bytes = bytesWith(settings) + Footprints.ENTRY_BYTES + Footprints.of(name);
    settingsAndSavepoints.require(bytes);
    // A newer snapshot could show a conflict, which is for the next statement to report.
    SqlTransaction staged = work == null ? work() : work;
    staged.writeHeldRows(host::unlessCancelled);
    savepoints.add(new Savepoint(name, staged.mark(), settings, host.portalsMade(), bytes));
  }

  private void rollBackTo(int index) {
    Savepoint savepoint = savepoints.get(index);
    requireNonNull(work).rollbackTo(savepoint.work());
    settings = savepoint.settings();
    host.closePortalsAfter(savepoint.portals());
    savepoints.subList(index + 1, savepoints.size()).clear();
    savepointFailure = null;
    status = Status.IN_TRANSACTION;
  }

  private int indexOf(String savepoint) {
    requireExplicit("a savepoint");
    int index = Lists.transform(savepoints, Savepoint::name).lastIndexOf(savepoint);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION,
          "savepoint \"" + savepoint + "\" does not exist");
    }
    return index;
  }

  private void warn(SqlState state, String message) {
    host.notice(Notice.warning(state, message));
  }
}
