package dev.lanternfish.engine.job;

import com.google.common.base.Stopwatch;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.coordination.IndexWorkers;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.IndexBuilder;
import dev.lanternfish.tables.TableEntry;
import dev.lanternfish.tables.TableIndex;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Transaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does for indexes what writes do not: it learns codebooks as tables grow, and makes the files that
 * are missing. For the leader, on one thread.
 */
public final class IndexUpkeep {
  private static final Logger LOG = LoggerFactory.getLogger(IndexUpkeep.class);
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  /** Files can be lost from a table that does not change. */
  private static final Duration UNCHANGED_PAUSE = Duration.ofMinutes(1);

  /** A table that keeps changing rests so many times as long as its last look took. */
  private static final int REST = 4;

  private static final int THREADS = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);

  /** The last look at a table, when its entry had this version. */
  private record Look(long version, Duration took, Stopwatch since) {
    boolean isDue(long newest) {
      Duration rested = since.elapsed().minus(took.multipliedBy(REST));
      return rested.compareTo(newest == version ? UNCHANGED_PAUSE : Duration.ZERO) >= 0;
    }
  }

  private final Services services;
  private final Map<TableName, Look> looks = new HashMap<>();

  public IndexUpkeep(Services services) {
    this.services = services;
  }

  public void runRound() {
    CatalogSnapshot catalog = services.catalog().cached();
    Set<TableName> tables =
        TableIndex.all(catalog).stream()
            .map(index -> index.table(catalog))
            .collect(Collectors.toSet());
    looks.keySet().retainAll(tables);
    for (TableName table : tables) {
      long version = catalog.version(TableEntry.key(table));
      Look last = looks.get(table);
      if ((last == null || last.isDue(version)) && services.coordinators().isLeader()) {
        Stopwatch spent = Stopwatch.createStarted();
        keepUp(table);
        looks.put(table, new Look(version, spent.elapsed(), Stopwatch.createStarted()));
      }
    }
  }

  private void keepUp(TableName table) {
    try (Transaction transaction = services.tables().begin()) {
      if (transaction.contains(table)
          && new IndexBuilder(services.storage(), transaction, table, THREADS, () -> {})
              .sharingOut(tasks -> new IndexWorkers(services.workers()).run(tasks, () -> {}))
              .keepUp()) {
        transaction.commit();
      }
    } catch (SqlException e) {
      LOG.warn(
          "The indexes of table {} will be brought up to date later: {}", table, e.getMessage());
    }
  }
}
