package dev.lanternfish.engine.session;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.engine.activity.StatementRecords;
import dev.lanternfish.engine.query.OutsideSnapshots;
import dev.lanternfish.engine.query.QueryPreview;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.SessionMemory;
import dev.lanternfish.sql.bind.Binder;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a transaction reads and has staged. It is taken late, and renewed as isolation asks. */
final class TransactionSnapshot {
  /** How the session reads the catalog. */
  interface CatalogReader {
    /** Reads the store, and throws as soon as the statement is cancelled. */
    CatalogSnapshot newestCatalog();

    /** Throws, and ends the session, unless it may go on under this catalog. */
    void checkSession(CatalogView committed);
  }

  private final Services services;
  private final CatalogReader session;
  private final SessionMemory.Charge heldRows;
  private final Supplier<Settings> settings;
  private final OutsideSnapshots outside = new OutsideSnapshots();
  private @Nullable SqlTransaction work;

  /** Whether the running statement has yet to read the store. */
  private boolean stale;

  /** Whether the running statement has called {@link #renew}. */
  private boolean renewed;

  /** Whether a statement has run on the snapshot, and not just been described. */
  private boolean used;

  /** Whether the snapshot is only the catalog as last read, which a transaction must not keep. */
  private boolean provisional;

  /** The newest catalog, as the running statement found it, if its snapshot is older. */
  private @Nullable CatalogSnapshot newest;

  TransactionSnapshot(
      Services services,
      CatalogReader session,
      SessionMemory.Charge heldRows,
      Supplier<Settings> settings) {
    this.services = services;
    this.session = session;
    this.heldRows = heldRows;
    this.settings = settings;
  }

  void startStatement() {
    dropProvisionalSnapshot();
    stale = true;
    renewed = false;
    newest = null;
    if (work != null) {
      work.startStatement();
    }
  }

  void noteStatementRan() {
    used = work != null;
  }

  /** Unlike {@link #work}, this never reads the store. */
  Optional<SqlTransaction> ifTaken() {
    return Optional.ofNullable(work);
  }

  /** The store is read only once a statement needs the catalog. */
  SqlTransaction work() {
    if (work != null && !stale) {
      return work;
    }
    if (work == null) {
      work = services.begin(session::newestCatalog);
    } else if (keepsSnapshot()) {
      newest = session.newestCatalog();
    } else {
      work.refresh(session.newestCatalog());
    }
    stale = false;
    session.checkSession(new CatalogView(services.catalog().cached()));
    return work;
  }

  /** See {@link Caller#renewSnapshot}. */
  boolean renew() {
    SqlTransaction current = work();
    if (renewed) {
      return false;
    }
    renewed = true;
    if (!isFixed()) {
      current.refresh(session.newestCatalog());
      newest = null;
      outside.release();
    }
    return true;
  }

  boolean isUsed() {
    return used;
  }

  /** See {@link Caller#hasFixedSnapshot}. */
  boolean isFixed() {
    return used && keepsSnapshot();
  }

  /** See {@link Caller#keptSnapshots}. */
  Optional<OutsideSnapshots> outside() {
    return keepsSnapshot() ? Optional.of(outside) : Optional.empty();
  }

  private boolean keepsSnapshot() {
    return settings.get().get(Setting.TRANSACTION_ISOLATION).equals("repeatable read");
  }

  /**
   * Spares a query a round trip to S3. One that uses nothing of the catalog does not read it, and
   * for one that reads tables the audit's write runs beside that read.
   *
   * @param expectNeeds starts that write
   */
  void preview(
      StatementScope scope,
      Statement statement,
      BiConsumer<Binder, DataStatement.Query> bind,
      Consumer<Set<RequiredPrivilege>> expectNeeds) {
    if (!(statement instanceof DataStatement.Query query)
        || !services.storage().store().isRemote()
        || (work != null && work.hasChanges())) {
      return;
    }
    QueryPreview preview = QueryPreview.of(scope, query, bind);
    // Under repeatable read, any first query fixes what the transaction sees.
    if (!preview.usesCatalog() && !keepsSnapshot()) {
      skipStoreIf(() -> true);
      session.checkSession(new CatalogView(services.catalog().cached()));
    } else if (!preview.callsModels() && StatementRecords.readsRows(preview.needs())) {
      expectNeeds.accept(preview.needs());
    }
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
      close();
    }
  }

  /** See {@link Caller#definitions}. */
  CatalogView definitions() {
    SqlTransaction current = work();
    return newest == null ? current.catalog() : current.definitionsOn(newest);
  }

  /** Writes out the rows that the transaction holds, unless there is memory to spare for them. */
  void chargeHeldRows() {
    if (work != null && !heldRows.trySpare(work.heldBytes())) {
      work.writeHeldRows();
      heldRows.shrinkTo(0);
    }
  }

  void releaseIfUnneeded() {
    if (!keepsSnapshot() && work != null && !work.hasChanges()) {
      close();
    }
  }

  /** Gives up what is staged to a commit that is still running. */
  void closeAfter(CompletableFuture<?> commit) {
    if (work instanceof SqlTransaction staged) {
      var _ = commit.whenComplete((_, _) -> staged.close());
      work = null;
    }
  }

  void close() {
    outside.release();
    heldRows.shrinkTo(0);
    newest = null;
    provisional = false;
    used = false;
    if (work != null) {
      work.close();
      work = null;
    }
  }
}
