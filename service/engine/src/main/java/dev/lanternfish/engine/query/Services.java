package dev.lanternfish.engine.query;

import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.engine.activity.Admission;
import dev.lanternfish.engine.activity.DailyLimits;
import dev.lanternfish.engine.activity.StatementTracker;
import dev.lanternfish.engine.activity.UsageLedger;
import dev.lanternfish.engine.audit.AuditLog;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.engine.coordination.LostCommits;
import dev.lanternfish.engine.coordination.WorkerCalls;
import dev.lanternfish.planner.Planner;
import dev.lanternfish.scheduler.StatementRunner;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Tables;
import java.util.function.Supplier;

/** The parts of a coordinator that its statements share. */
public record Services(
    Cluster cluster,
    Catalog catalog,
    Storage storage,
    Tables tables,
    Planner planner,
    StatementRunner runner,
    ModelCalls calls,
    Coordinators coordinators,
    WorkerCalls workers,
    LostCommits lostCommits,
    StatementTracker tracker,
    AuditLog audit,
    UsageLedger usage,
    DailyLimits limits,
    Admission admission,
    SystemCatalog system) {
  /**
   * The statements that use them are stopped first, or one could end with two answers to a text.
   */
  public void eraseAnswers(CacheNamespace retired) {
    tracker.cancelRevokedEverywhere();
    calls.erase(retired);
  }

  public SqlTransaction begin() {
    return begin(catalog::snapshot);
  }

  /** See {@link Tables#begin(Supplier)}. */
  public SqlTransaction begin(Supplier<CatalogSnapshot> newest) {
    return new SqlTransaction(tables.begin(newest), storage);
  }

  /** Starts a transaction on a version of the catalog that is pinned. */
  public SqlTransaction beginAt(long catalogVersion) {
    return new SqlTransaction(tables.beginAt(catalogVersion), storage);
  }
}
