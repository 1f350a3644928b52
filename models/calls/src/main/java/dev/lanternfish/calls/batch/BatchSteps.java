package dev.lanternfish.calls.batch;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.batch.BatchTask.Receipt;
import dev.lanternfish.calls.batch.BatchTask.Report;
import dev.lanternfish.calls.batch.BatchTask.Step;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.gateway.batch.BatchApi;
import dev.lanternfish.gateway.batch.BatchException;
import dev.lanternfish.gateway.batch.BatchException.Kind;
import dev.lanternfish.gateway.batch.RemoteBatch;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Takes the steps of batches on a worker, which keeps nothing between them. */
public record BatchSteps(
    ObjectStore store,
    Function<Gateway, BatchApi> apis,
    Supplier<Delivery.Sink> sinks,
    Path scratch) {
  /**
   * Blocks.
   *
   * @param maySend asks the coordinator whether a SEND may go on
   */
  public Report run(BatchTask task, BooleanSupplier maySend) {
    try (BatchApi api = apis.apply(task.gateway())) {
      return run(task, api, maySend);
    } catch (BatchException e) {
      if (e.kind() == Kind.MISSING && (task.step() == Step.POLL || task.step() == Step.CANCEL)) {
        BatchFile file = task.file();
        Receipt most = Receipt.EMPTY.withUnread(file.requests(), file, task.purchase().model());
        return new Report(null, most, e.kind(), e.getMessage());
      }
      return Report.failed(e.kind(), e.getMessage());
    } catch (SqlException e) {
      if (BatchLines.isLost(e)) {
        return Report.failed(Kind.MISSING, e.getMessage());
      }
      if (e instanceof StoreException) {
        // A creation reads all its lines before it sends any.
        return Report.failed(Kind.TRANSIENT, e.getMessage());
      }
      throw e;
    }
  }

  private Report run(BatchTask task, BatchApi api, BooleanSupplier maySend) {
    BatchFile file = task.file();
    String id = task.remote() instanceof RemoteBatch remote ? remote.id() : null;
    return switch (task.step()) {
      case SEND ->
          Report.of(
              api.create(
                  task.tag(),
                  file.operation(),
                  action ->
                      BatchLines.read(
                          store,
                          file,
                          (line, _) ->
                              action.accept(
                                  line.bodyFor(task.purchase().model().route().nameInBatches()))),
                  maySend));
      case FIND ->
          Report.of(api.find(task.tag(), file.requests(), task.triedAt(), task.knownIds()));
      case POLL -> Report.of(api.get(requireNonNull(id)));
      case CANCEL -> {
        if (api.get(requireNonNull(id)).stage() == RemoteBatch.Stage.RUNNING) {
          cancel(api, id);
        }
        yield Report.of(api.get(id));
      }
      case COLLECT -> {
        try (var collector = new BatchCollector(task, sinks.get(), scratch)) {
          yield collector.collect(api, store);
        }
      }
      case DELETE -> {
        if (id == null) {
          api.discard(task.tag());
        } else {
          api.delete(id);
        }
        yield Report.of(null);
      }
    };
  }

  /** A batch that was just seen is not missing, though the gateway may lack a way to cancel it. */
  private static void cancel(BatchApi api, String id) {
    try {
      api.cancel(id);
    } catch (BatchException e) {
      throw e.kind() == Kind.MISSING
          ? new BatchException(Kind.TRANSIENT, "its cancel got " + e.getMessage())
          : e;
    }
  }
}
