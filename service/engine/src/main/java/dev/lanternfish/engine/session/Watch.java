package dev.lanternfish.engine.session;

import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.coordination.Periodic;
import dev.lanternfish.pgwire.Notice;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** While a client waits for a statement: its timeout, and the notices of its progress. */
final class Watch implements AutoCloseable {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(100);

  private final Future<?> timeout;
  private final @Nullable Periodic progress;
  private boolean closed;

  Watch(TrackedStatement tracked, Settings settings, Consumer<Notice> send) {
    timeout = tracked.cancelAfter(settings.duration(Setting.STATEMENT_TIMEOUT));
    Duration interval = settings.duration(Setting.PROGRESS_INTERVAL);
    progress =
        interval.isZero()
            ? null
            : new Periodic(
                "progress",
                Collections.max(List.of(interval, MIN_INTERVAL)),
                () -> report(tracked, send));
  }

  private synchronized void report(TrackedStatement tracked, Consumer<Notice> send) {
    try {
      if (!closed) {
        send.accept(tracked.progressNotice());
      }
    } catch (SqlException _) {
      // The client is gone, which the session learns by itself.
      closed = true;
    }
  }

  /** No notice is sent after this returns. */
  @Override
  public synchronized void close() {
    closed = true;
    timeout.cancel(false);
    if (progress != null) {
      progress.close();
    }
  }
}
