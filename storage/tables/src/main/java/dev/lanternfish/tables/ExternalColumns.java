package dev.lanternfish.tables;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.core.type.Column;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up external tables' columns for the catalogs. Every client reads those, so one source that
 * is broken or hangs must not hold them up.
 */
final class ExternalColumns {
  private static final Logger LOG = LoggerFactory.getLogger(ExternalColumns.class);

  private final Function<String, List<Column>> read;
  private final Duration patience;
  private final Map<String, CompletableFuture<Optional<List<Column>>>> running =
      new ConcurrentHashMap<>();

  ExternalColumns(Function<String, List<Column>> read, Duration patience) {
    this.read = read;
    this.patience = patience;
  }

  /**
   * Empty if the read fails or is late. While a late read goes on, no one waits or starts another.
   */
  Optional<List<Column>> find(String path) {
    return running.computeIfAbsent(path, this::start).join();
  }

  private CompletableFuture<Optional<List<Column>>> start(String path) {
    var result = new CompletableFuture<Optional<List<Column>>>();
    Thread.startVirtualThread(
        () -> {
          Optional<List<Column>> columns = Optional.empty();
          try {
            columns = Optional.of(read.apply(path));
          } catch (RuntimeException e) {
            LOG.debug("Cannot read the columns of {}", path, e);
          } finally {
            running.remove(path);
            result.complete(columns);
          }
        });
    return result.completeOnTimeout(Optional.empty(), patience.toMillis(), MILLISECONDS);
  }
}
