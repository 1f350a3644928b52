package dev.lanternfish.gateway.http;

import dev.lanternfish.core.model.Gateway;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's key from a file. Half a key looks like a whole one, so while the gateway refuses the
 * file's, the last that it accepted serves on. Thread-safe.
 */
final class KeyFile {
  private static final long RETRY_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long EARLY_RETRY_NANOS = Duration.ofSeconds(10).toNanos();

  private record Use(String gateway, long placedAtMillis, String path) {}

  /** For the whole node, since an idle gateway's credentials are dropped. */
  private static final Map<Use, KeyFile> ALL = new ConcurrentHashMap<>();

  private @Nullable String newest;
  private @Nullable String accepted;
  private @Nullable String refused;
  private long refusedAt;
  private long retriedAt = System.nanoTime() - EARLY_RETRY_NANOS;

  private KeyFile() {}

  static KeyFile of(Gateway gateway, String path) {
    return ALL.computeIfAbsent(
        new Use(gateway.name(), gateway.placedAtMillis(), path), _ -> new KeyFile());
  }

  /** The key to send, given the one that is in the file now, if any. */
  synchronized @Nullable String choose(@Nullable String read) {
    newest = read == null ? newest : read;
    boolean inDoubt =
        Objects.equals(newest, refused) && System.nanoTime() - refusedAt < RETRY_NANOS;
    return inDoubt && accepted != null ? accepted : newest;
  }

  Target.StatusListener listenerFor(String key) {
    return new Target.StatusListener() {
      @Override
      public void drew(int status) {
        note(key, status);
      }

      @Override
      public boolean excuses(int status) {
        return isOutOfDate(key, status);
      }
    };
  }

  /** The accepted key's 400 or 403 is passed on, or a bad row would go to and fro for ever. */
  private synchronized boolean isOutOfDate(String key, int status) {
    return (status == 401 || (mayRefuseKey(status) && !key.equals(accepted)))
        && !key.equals(choose(null));
  }

  private synchronized void note(String key, int status) {
    if (status == 200 && key.equals(newest)) {
      accepted = key;
      refused = null;
    } else if (status == 401 && key.equals(accepted)) {
      accepted = null;
    } else if (mayRefuseKey(status) && key.equals(accepted)) {
      // Either the row is bad, or this key was revoked and the file's now works.
      if (refused != null && System.nanoTime() - retriedAt >= EARLY_RETRY_NANOS) {
        refused = null;
        retriedAt = System.nanoTime();
      }
    } else if (mayRefuseKey(status) && key.equals(newest)) {
      refused = key;
      refusedAt = System.nanoTime();
    }
  }

  static boolean mayRefuseKey(int status) {
    return status == 400 || status == 401 || status == 403;
  }
}
