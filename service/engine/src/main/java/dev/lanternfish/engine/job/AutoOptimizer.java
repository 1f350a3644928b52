package dev.lanternfish.engine.job;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ClusterSetting;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.ViewReuse;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.AutomaticMerge;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.TableEntry;
import dev.lanternfish.tables.TableName;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the small and marked files of tables that have changed, wherever that is known to cost no
 * job and no view anything. For the leader, on one thread, which leaves the copying to workers. See
 * journal/automatic-merges.md.
 */
public final class AutoOptimizer {
  private static final Logger LOG = LoggerFactory.getLogger(AutoOptimizer.class);

  /** The pause between rounds, and how long a round goes on with one table. */
  public static final Duration INTERVAL = Duration.ofSeconds(5);

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMinutes(1);

  /** What is known of one table. */
  private static final class Watch {
    /** That of its catalog entry, after the last round. */
    long version;

    /** Runs from the first change until the table is tidy and its writers have paused. */
    final Stopwatch changing = Stopwatch.createUnstarted();

    Duration pause = Duration.ZERO;
  }

  private final Services services;
  private final MergeWorkers workers;
  private final Map<TableName, Watch> watches = new HashMap<>();

  public AutoOptimizer(Services services, MergeWorkers workers) {
    this.services = services;
    this.workers = workers;
  }

  public void runRound() {
    CatalogSnapshot snapshot = services.catalog().cached();
    Duration delay =
        Quantities.duration(
            ClusterSetting.AUTO_OPTIMIZE_DELAY.get(new CatalogView(snapshot)), ChronoUnit.SECONDS);
    Set<TableName> tables =
        TableEntry.all(snapshot).stream().map(TableEntry::name).collect(Collectors.toSet());
    watches.keySet().retainAll(tables);

    for (TableName table : tables) {
      Watch watch = watches.computeIfAbsent(table, _ -> new Watch());
      boolean quiet = watch.version == version(table);
      watch.version = version(table);
      if (!quiet && !watch.changing.isRunning()) {
        watch.changing.start();
      }
      if (watch.changing.isRunning()
          && watch.changing.elapsed().compareTo(Comparators.max(delay, watch.pause)) >= 0
          && services.coordinators().isLeader()
          && workers.anyIsUp()
          && mayMerge(services.catalog().cached(), table)) {
        merge(table, watch, quiet);
      }
    }
  }

  private void merge(TableName table, Watch watch, boolean quiet) {
    Stopwatch spent = Stopwatch.createStarted();
    watch.pause = Duration.ZERO;
    try {
      while (AutomaticMerge.run(
          services.tables(), table, quiet, catalog -> mayMerge(catalog, table), workers::merge)) {
        if (spent.elapsed().compareTo(INTERVAL) >= 0) {
          return;
        }
      }
      if (quiet) {
        watch.changing.reset();
      }
    } catch (ConflictException e) {
      LOG.debug("A merge of table {} gave way: {}", table, e.getMessage());
    } catch (RuntimeException e) {
      LOG.warn("The files of table {} will be merged later: {}", table, e.toString());
      watch.changing.reset().start();
      watch.pause = PAUSE_AFTER_FAILURE;
    }
  }

  private long version(TableName table) {
    return services.catalog().cached().version(TableEntry.key(table));
  }

  private static boolean mayMerge(CatalogSnapshot snapshot, TableName table) {
    var catalog = new CatalogView(snapshot);
    return catalog.relation(new QualifiedName(table.schema(), table.name())).orElse(null)
            instanceof RelationEntry relation
        && relation.body() instanceof RelationEntry.Stored stored
        && !stored.keepsFiles()
        // A refresh knows its pieces by their files.
        && stored.view() == null
        && !relation.temporary()
        // Whether a new view would pay again is known only once it is committed.
        && Retention.holdersOf(snapshot, table).stream()
            .noneMatch(job -> JobOwners.createsView(catalog, job))
        && ViewReuse.allowsMerging(catalog, relation);
  }
}
