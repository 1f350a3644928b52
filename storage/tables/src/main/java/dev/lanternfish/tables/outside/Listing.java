package dev.lanternfish.tables.outside;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A catalog's tables and their columns, for the system's own listings. Every client reads those, so
 * this is fetched in the background, and is waited for only while the catalog answers promptly.
 */
final class Listing {
  private static final Logger LOG = LoggerFactory.getLogger(Listing.class);
  private static final int MAX_TABLES = 2_000;
  private static final int LOADS_AT_ONCE = 8;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A listing is kept for this many times as long as it took, which spares a large catalog. */
  private static final int REST_FACTOR = 20;

  private static final Duration LONGEST_REST = Duration.ofMinutes(5);
  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(5);

  private final Supplier<OutsideCatalog> catalog;
  private volatile Map<OutsideName, List<Column>> tables = Map.of();
  private CompletableFuture<Boolean> awaited = CompletableFuture.completedFuture(true);
  private volatile boolean whole;
  private boolean fetching;
  private boolean prompt = true;
  private long dueNanos = System.nanoTime();

  Listing(Supplier<OutsideCatalog> catalog) {
    this.catalog = catalog;
  }

  /** As they were last fetched. */
  Map<OutsideName, List<Column>> tables() {
    return tables;
  }

  /** Whether the last fetch succeeded, and left no table out. */
  boolean isWhole() {
    return whole;
  }

  /** Starts a fetch if one is due. Completes once it has ended, or is not worth waiting for. */
  synchronized CompletableFuture<?> refresh() {
    if (!fetching && System.nanoTime() - dueNanos >= 0) {
      fetching = true;
      if (prompt) {
        awaited =
            new CompletableFuture<Boolean>()
                .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
      }
      Thread.startVirtualThread(this::fetch);
    }
    return awaited;
  }

  private void fetch() {
    Stopwatch watch = Stopwatch.createStarted();
    Duration rest = REST_AFTER_FAILURE;
    try {
      OutsideCatalog client = catalog.get();
      tables = client.listWithColumns(MAX_TABLES).orElseGet(() -> loadEach(client));
      whole = tables.size() < MAX_TABLES;
      rest = Comparators.min(watch.elapsed().multipliedBy(REST_FACTOR), LONGEST_REST);
    } catch (SqlException e) {
      whole = false;
      LOG.warn("Cannot list a catalog's tables: {}", e.getMessage());
    } finally {
      end(watch.elapsed(), rest);
    }
  }

  private Map<OutsideName, List<Column>> loadEach(OutsideCatalog client) {
    return client.list(MAX_TABLES).stream()
        .gather(
            Gatherers.mapConcurrent(LOADS_AT_ONCE, name -> Map.entry(name, columns(client, name))))
        .collect(toImmutableMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first));
  }

  private List<Column> columns(OutsideCatalog client, OutsideName name) {
    try {
      return client.table(name).map(ScanSource::columns).orElse(List.of());
    } catch (SqlException e) {
      LOG.debug("Cannot read the columns of {}", name, e);
      return tables.getOrDefault(name, List.of());
    }
  }

  private synchronized void end(Duration took, Duration rest) {
    fetching = false;
    prompt = took.compareTo(PATIENCE) < 0;
    dueNanos = System.nanoTime() + rest.toNanos();
    awaited.complete(true);
  }
}
