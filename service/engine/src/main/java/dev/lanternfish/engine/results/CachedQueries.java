package dev.lanternfish.engine.results;

import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.query.BoundQuery;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.engine.query.RowStream;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.results.ResultCache.Turn;
import dev.lanternfish.scheduler.TimeAccount.Step;
import dev.lanternfish.sql.statement.DataStatement;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Answers a client's query from the cache, or else runs it. It is bound either way, which checks
 * its privileges and names its tables for the audit.
 */
public record CachedQueries(ResultCache cache, StatementScope scope) {
  /** See {@link Queries#select}. */
  public Result.Rows select(DataStatement.Query query, long rowLimit) {
    var queries = new Queries(scope);
    BoundQuery bound = queries.bindQuery(query);
    Supplier<RowStream> run = () -> queries.select(bound, rowLimit).stream();
    Optional<ResultKey> key =
        cache.isOn() && scope.caller().settings().isOn(Setting.RESULT_CACHE)
            ? ResultKey.of(scope, query.sql(), bound)
            : Optional.empty();
    return bound.withRows(
        key.map(result -> share(new Flight.Key(result, rowLimit), run)).orElseGet(run));
  }

  private RowStream share(Flight.Key key, Supplier<RowStream> run) {
    while (true) {
      switch (cache.turnOf(key, scope.transaction().catalogVersion())) {
        case Turn.Read(ResultCache.Rows rows) -> {
          return read(rows);
        }
        case Turn.Lead(Flight flight) -> {
          return new CollectedRows(cache, flight, scope.tracked()).from(run);
        }
        case Turn.Wait(Flight flight) when await(flight) == Flight.Advice.ASK_AGAIN -> {}
        case Turn.Wait _, Turn.RunAlone _ -> {
          return run.get();
        }
      }
    }
  }

  private Flight.Advice await(Flight flight) {
    try (var _ = scope.caller().spend(Step.QUEUE)) {
      return flight.await(scope.tracked());
    }
  }

  private RowStream read(ResultCache.Rows rows) {
    TrackedStatement tracked = scope.tracked();
    // A portal outlasts its statement, and must not hold the pages then.
    var unread = new AtomicReference<>(new Reading(rows, rows.pages.iterator()));
    tracked.whenTryEnds(
        () -> {
          if (unread.getAndSet(null) instanceof Reading reading) {
            cache.release(reading.rows());
          }
        });
    tracked.readCachedResult();
    return () -> {
      try (var _ = scope.caller().spend(Step.AUDIT)) {
        tracked.awaitStartRecord();
      }
      tracked.checkNotCancelled();
      Reading reading = unread.get();
      if (reading == null) {
        throw TrackedStatement.cancelledByUser();
      }
      return reading.pages().hasNext() ? reading.pages().next() : null;
    };
  }

  private record Reading(ResultCache.Rows rows, Iterator<Page> pages) {}
}
