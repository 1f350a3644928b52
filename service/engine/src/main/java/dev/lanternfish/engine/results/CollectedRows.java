package dev.lanternfish.engine.results;

import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.query.RowStream;
import dev.lanternfish.engine.results.Flight.Advice;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes a leading query's rows on as they come, and gives them to the cache if all came. */
final class CollectedRows {
  private static final long MAX_RESULT_BYTES = 10 << 20;

  private final ResultCache cache;
  private final Flight flight;
  private final TrackedStatement tracked;

  /** Null once they are kept or given up. */
  private @Nullable List<Page> pages = new ArrayList<>();

  private long size;
  private long reserved;

  CollectedRows(ResultCache cache, Flight flight, TrackedStatement tracked) {
    this.cache = cache;
    this.flight = flight;
    this.tracked = tracked;
  }

  RowStream from(Supplier<RowStream> start) {
    tracked.whenTryEnds(this::giveUp);
    RowStream rows = orGiveUp(start);
    flight.beginWaitForClient();
    return new RowStream() {
      @Override
      public @Nullable Page next() {
        if (!isCollecting()) {
          return rows.next();
        }
        flight.endWaitForClient();
        Page page = orGiveUp(rows::next);
        if (page == null) {
          finish();
        } else {
          add(page);
          flight.beginWaitForClient();
        }
        return page;
      }

      @Override
      public void want(long totalRows) {
        rows.want(totalRows);
      }
    };
  }

  private <T extends @Nullable Object> T orGiveUp(Supplier<T> step) {
    try {
      return step.get();
    } catch (RuntimeException | Error e) {
      giveUp();
      throw e;
    }
  }

  private synchronized boolean isCollecting() {
    return pages != null;
  }

  private synchronized void add(Page page) {
    size += page.getSizeInBytes();
    if (pages == null || size > MAX_RESULT_BYTES) {
      giveUp();
      return;
    }
    // A page may be a view of a much larger buffer.
    int count = page.getPositionCount();
    Page copy = page.copyPositions(IntStream.range(0, count).toArray(), 0, count);
    if (cache.reserve(copy.getRetainedSizeInBytes())) {
      reserved += copy.getRetainedSizeInBytes();
      pages.add(copy);
    } else {
      giveUp();
    }
  }

  private synchronized void finish() {
    // A remark, such as that the result is approximate, would not reach a later reader.
    if (pages == null || !tracked.remarks().isEmpty()) {
      giveUp();
      return;
    }
    cache.free(reserved);
    cache.keep(flight, List.copyOf(pages));
    pages = null;
  }

  private synchronized void giveUp() {
    if (pages != null) {
      pages = null;
      cache.free(reserved);
      cache.abandon(flight, tracked.isCancelled() ? Advice.ASK_AGAIN : Advice.RUN_ALONE);
    }
  }
}
