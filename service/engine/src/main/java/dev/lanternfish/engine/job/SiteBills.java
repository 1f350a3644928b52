package dev.lanternfish.engine.job;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.store.catalog.Catalog;

/** What each call site's batches have been billed since a job's run began. Thread-safe. */
final class SiteBills {
  private final Catalog catalog;
  private final JobEntry job;

  // By model and call site.
  private final Table<String, Integer, CallStats> before;
  private volatile Table<String, Integer, CallStats> latest = HashBasedTable.create();

  SiteBills(Catalog catalog, JobEntry job) {
    this.catalog = catalog;
    this.job = job;
    before = read();
  }

  CallStats of(CallSite site) {
    return in(read(), site).minus(in(before, site));
  }

  private static CallStats in(Table<String, Integer, CallStats> bills, CallSite site) {
    return bills.row(site.model().name()).getOrDefault(site.id(), CallStats.ZERO);
  }

  /** It keeps the last figures once the batches are forgotten. */
  private Table<String, Integer, CallStats> read() {
    var view = new CatalogView(catalog.cached());
    Table<String, Integer, CallStats> bills = HashBasedTable.create();
    for (BatchEntry batch : BatchEntry.ofJob(view, job.queryId())) {
      if (batch.receipt() instanceof BatchTask.Receipt receipt) {
        bills
            .row(batch.order(view).model(batch.file()).name())
            .merge(batch.file().site(), receipt.bill(), CallStats::plus);
      }
    }
    if (!bills.isEmpty()) {
      latest = bills;
    }
    return latest;
  }
}
