package dev.lanternfish.engine.session;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.Periodic;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.settings.Setting;
import dev.lanternfish.engine.settings.Settings;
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

  Watch(Activity activity, Settings settings, Consumer<Notice> send) {
    timeout = activity.cancelAfter(settings.duration(Setting.STATEMENT_TIMEOUT));
    Duration interval = settings.duration(Setting.PROGRESS_INTERVAL);
    progress =
        interval.isZero()
            ? null
            : new Periodic(
                "progress",
                Collections.max(List.of(interval, MIN_INTERVAL)),
                () -> report(activity, send));
  }

  private synchronized void report(Activity activity, Consumer<Notice> send) {
    try {
      if (!closed) {
        send.accept(activity.progressNotice());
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
