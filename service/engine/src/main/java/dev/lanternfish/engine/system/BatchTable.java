package dev.lanternfish.engine.system;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.engine.job.JobBatches;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.gateway.batch.RemoteBatch;
import java.util.List;
import java.util.Optional;

/** system.batches. Only administrators see the batches of a job that has been dropped. */
final class BatchTable {
  private record Batch(String job, BatchEntry entry) {
    Optional<RemoteBatch> remote() {
      return Optional.ofNullable(entry.attempt().remote());
    }
  }

  private BatchTable() {}

  static BuiltInTable<Batch> table() {
    return BuiltInTable.inSystem("batches", BatchTable::batches)
        .text("job", Batch::job)
        .text("gateway", batch -> batch.entry().gateway())
        .text("provider_id", batch -> batch.remote().map(RemoteBatch::id).orElse(null))
        .bigint("requests", batch -> (long) batch.entry().file().requests())
        .text("state", batch -> batch.remote().map(RemoteBatch::state).orElse(null))
        .text("phase", batch -> batch.entry().phase())
        .bigint("paid_twice", batch -> (long) batch.entry().paidTwice())
        .text(
            "error",
            batch ->
                batch.entry().refusal() instanceof String refusal
                    ? refusal
                    : batch.entry().attempt().trouble())
        .text("query_id", batch -> batch.entry().queryId());
  }

  private static List<Batch> batches(StatementScope scope) {
    var catalog = new CatalogView(scope.services().catalog().snapshot());
    Principal viewer = scope.sessionUser();
    return BatchEntry.all(catalog).stream()
        .filter(
            batch ->
                JobBatches.job(catalog, batch.order(catalog))
                    .map(job -> viewer.oversees(job.user()))
                    .orElse(viewer.administrator()))
        .map(batch -> new Batch(batch.order(catalog).job(), batch))
        .toList();
  }
}
