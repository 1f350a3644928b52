package dev.lanternfish.tables;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Replaced;
import dev.lanternfish.tables.iceberg.FileNames;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog keys that say which versions keep their files. The horizon is the oldest such
 * version, and a vacuumed table may have a later one. A transaction that began before it can no
 * longer commit, so whatever it wrote is garbage for certain, however long it was paused. A job's
 * pin is the exception: it keeps one version of some tables, and the files written on it.
 */
public final class Retention {
  /** How long a replaced version stays readable without a pin, for other engines too. */
  static final Duration PERIOD = Duration.ofHours(24);

  static final String JOB_PINS = "pin/job/";

  /**
   * The oldest version that each coordinator may be reading. These lapse unless they are renewed.
   */
  static final String NODE_PINS = "pin/node/";

  private static final String HORIZON = "collection/horizon";
  private static final String VACUUMS = "collection/vacuum/";

  /**
   * @param folders those of the tables that the job uses; null if that is not known
   * @param others the versions of tables that it reads besides those in its snapshot
   * @param dropped the last metadata files of those of its tables that have been dropped
   * @param bookmark the id of the job's own; null in format 3, and after a restore, which joins
   *     them
   */
  public record Pin(
      long version,
      @Nullable Set<String> folders,
      List<Held> others,
      List<String> dropped,
      @Nullable UUID bookmark) {
    /** Format 2 began without the lists. */
    public Pin {
      others = requireNonNullElse(others, List.of());
      dropped = requireNonNullElse(dropped, List.of());
    }

    public Pin(long version, @Nullable Set<String> folders, List<Held> others) {
      this(version, folders, others, List.of(), null);
    }

    public Pin(long version, @Nullable Set<String> folders) {
      this(version, folders, List.of());
    }

    Pin adding(Collection<Held> held, List<String> gone) {
      return new Pin(
          version,
          folders,
          Stream.concat(others.stream(), held.stream()).distinct().toList(),
          Stream.concat(dropped.stream(), gone.stream()).toList(),
          bookmark);
    }

    Set<String> droppedFolders() {
      return dropped.stream()
          .flatMap(last -> FileNames.parse(FileNames.key(last)).stream())
          .map(FileNames.Parts::folder)
          .collect(toSet());
    }

    public boolean holds(TableEntry table) {
      return holds(table.folder());
    }

    boolean holds(String folder) {
      return folders == null || folders.contains(folder);
    }
  }

  /**
   * A version of a table that is read apart from a snapshot.
   *
   * @param catalogVersion one that has it
   * @param asOf the time by which it was found, if it was
   */
  public record Held(TableEntry table, long catalogVersion, @Nullable Instant asOf) {
    private Held relocated(Map<String, String> moved) {
      return new Held(table.relocated(moved), catalogVersion, asOf);
    }
  }

  /** One table's horizon, which is short of the one asked for while a transaction is older. */
  private record Vacuum(long wanted, long reached) {}

  private Retention() {}

  static long horizon(CatalogSnapshot catalog) {
    return catalog.get(HORIZON, Long.class).orElse(CatalogSnapshot.ABSENT);
  }

  static long horizon(CatalogSnapshot catalog, String folder) {
    return Math.max(horizon(catalog), vacuumOf(catalog, folder).reached());
  }

  /** Whether a VACUUM has asked to erase what a table had in a version, or that is gone anyway. */
  static boolean isGivenUp(CatalogSnapshot catalog, String folder, long version) {
    return version < Math.max(horizon(catalog), vacuumOf(catalog, folder).wanted());
  }

  /** The latest horizon of any table. No transaction was older when it was set. */
  static long latestHorizon(CatalogSnapshot catalog) {
    return catalog.list(VACUUMS, Vacuum.class).values().stream()
        .mapToLong(Vacuum::reached)
        .reduce(horizon(catalog), Math::max);
  }

  public static Collection<Pin> pins(CatalogSnapshot catalog) {
    return catalog.list(JOB_PINS, Pin.class).values();
  }

  /** The holders of the pins that keep a version of a table. */
  public static Set<String> holdersOf(CatalogSnapshot catalog, TableName name) {
    Optional<TableEntry> table = TableEntry.find(catalog, name);
    return Maps.filterValues(
            catalog.list(JOB_PINS, Pin.class), pin -> table.filter(pin::holds).isPresent())
        .keySet();
  }

  /** The versions of tables that jobs read besides those in their snapshots. */
  public static List<Held> held(CatalogSnapshot catalog) {
    return pins(catalog).stream().flatMap(pin -> pin.others().stream()).toList();
  }

  /** Tells the jobs that use a table what it held at its end. */
  static Change noteDrop(CatalogSnapshot catalog, List<TableEntry> tables) {
    ListMultimap<String, TableEntry> byFolder = Multimaps.index(tables, TableEntry::folder);
    Change change = Change.NONE;
    for (Map.Entry<String, Pin> named : catalog.list(JOB_PINS, Pin.class).entrySet()) {
      Pin pin = named.getValue();
      List<String> gone =
          requireNonNullElse(pin.folders(), Set.<String>of()).stream()
              .flatMap(folder -> byFolder.get(folder).stream())
              .flatMap(table -> lastFiles(table).stream())
              .toList();
      if (!gone.isEmpty()) {
        change = change.put(JOB_PINS + named.getKey(), pin.adding(List.of(), gone));
      }
    }
    return change;
  }

  /** A version's metadata file, and that of the one from which merges alone have made it. */
  private static List<String> lastFiles(TableEntry table) {
    return Stream.of(table.metadataLocation(), table.lastChanged()).distinct().toList();
  }

  /** Does for some jobs what an earlier release did not, as far back as the log is kept. */
  public static void noteEarlierDrops(Catalog log, Collection<String> holders) {
    CatalogSnapshot newest = log.snapshot();
    Set<String> live = TableEntry.all(newest).stream().map(TableEntry::folder).collect(toSet());
    Set<String> gone = new HashSet<>();
    long since = newest.version();
    for (String holder : holders) {
      if (newest.get(JOB_PINS + holder, Pin.class).orElse(null) instanceof Pin pin
          && pin.folders() != null) {
        for (TableEntry table : TableEntry.all(log.snapshotAt(pin.version()))) {
          if (pin.holds(table)
              && !live.contains(table.folder())
              && !pin.droppedFolders().contains(table.folder())) {
            gone.add(table.folder());
            since = Math.min(since, pin.version());
          }
        }
      }
    }
    for (Replaced<TableEntry> old :
        log.replacedSince(
            Math.max(since, horizon(newest)), newest, TableEntry.PREFIX, TableEntry.class)) {
      // The newest come first.
      if (gone.remove(old.value().folder())) {
        log.commit(latest -> noteDrop(latest, List.of(old.value())));
      }
    }
  }

  /** Whether a version that a job has pinned is known to have the last rows of a dropped table. */
  public static boolean wasLast(CatalogSnapshot catalog, Table version) {
    return pins(catalog).stream()
        .anyMatch(pin -> !Collections.disjoint(pin.dropped(), lastFiles(version.entry())));
  }

  /** Whether a job keeps a version of a table that may have been replaced by a catalog version. */
  static boolean isHeldByJob(CatalogSnapshot catalog, TableEntry table, long version) {
    long unchangedSince =
        TableEntry.find(catalog, table.name())
            .filter(now -> now.folder().equals(table.folder()))
            .map(_ -> catalog.version(TableEntry.key(table.name())))
            .orElse(version);
    long bound = Math.min(version, unchangedSince);
    return pins(catalog).stream().anyMatch(pin -> pin.holds(table) && pin.version() < bound)
        || held(catalog).stream()
            .anyMatch(
                old -> old.table().folder().equals(table.folder()) && old.catalogVersion() < bound);
  }

  /**
   * For a restored store, in which each table's version has another metadata file.
   *
   * @param moved the new file of each version that was copied, by its old one
   */
  public static Change relocate(CatalogSnapshot catalog, Map<String, String> moved) {
    Change change = Change.NONE;
    for (Map.Entry<String, Pin> named : catalog.list(JOB_PINS, Pin.class).entrySet()) {
      Pin pin = named.getValue();
      List<Held> others = pin.others().stream().map(old -> old.relocated(moved)).toList();
      // A last version that was not copied is one that no job reads.
      List<String> dropped =
          pin.dropped().stream().filter(moved::containsKey).map(moved::get).toList();
      change =
          change.put(
              JOB_PINS + named.getKey(),
              new Pin(pin.version(), pin.folders(), others, dropped, null));
    }
    return change;
  }

  /** The coordinators' pins that were renewed after a version, by holder. */
  static Map<String, Long> nodePins(CatalogSnapshot catalog, long renewedAfter) {
    return Maps.filterKeys(
        catalog.list(NODE_PINS, Long.class),
        holder -> catalog.version(NODE_PINS + holder) > renewedAfter);
  }

  static boolean isPinned(CatalogSnapshot catalog, long version) {
    return !pinsOf(catalog, version).isEmpty();
  }

  static List<Pin> pinsOf(CatalogSnapshot catalog, long version) {
    return pins(catalog).stream().filter(pin -> pin.version() == version).toList();
  }

  /** Whether a pin keeps a table's version in a catalog version, and the files written on that. */
  static boolean isPinned(CatalogSnapshot catalog, long version, String folder) {
    return pinsOf(catalog, version).stream().anyMatch(pin -> pin.holds(folder));
  }

  static void requireKept(long version, long horizon) {
    if (version < horizon) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "snapshot too old: its files were collected while its coordinator was paused or cut off");
    }
  }

  static Change vacuum(CatalogSnapshot catalog, String folder, long target) {
    Vacuum before = vacuumOf(catalog, folder);
    return Change.NONE.put(
        VACUUMS + folder, new Vacuum(Math.max(before.wanted(), target), before.reached()));
  }

  /**
   * Moves each horizon as near to its target as open transactions allow. Empty if none moves.
   *
   * @param oldestInUse no transaction on any coordinator is now older than this
   */
  static Change advance(CatalogSnapshot catalog, long target, long oldestInUse) {
    long horizon = Math.min(target, oldestInUse);
    Change lapsed = Change.NONE;
    for (Map.Entry<String, Long> pin : catalog.list(NODE_PINS, Long.class).entrySet()) {
      String key = NODE_PINS + pin.getKey();
      if (catalog.version(key) <= target) {
        lapsed = lapsed.delete(key);
      } else {
        horizon = Math.min(horizon, pin.getValue());
      }
    }
    Change moved = horizon > horizon(catalog) ? Change.NONE.put(HORIZON, horizon) : Change.NONE;
    for (Map.Entry<String, Vacuum> table : catalog.list(VACUUMS, Vacuum.class).entrySet()) {
      Vacuum vacuum = table.getValue();
      long reached = Math.min(vacuum.wanted(), oldestInUse);
      if (vacuum.wanted() <= horizon(catalog)) {
        lapsed = lapsed.delete(VACUUMS + table.getKey());
      } else if (reached > vacuum.reached()) {
        moved = moved.put(VACUUMS + table.getKey(), new Vacuum(vacuum.wanted(), reached));
      }
    }
    return moved.isEmpty() ? moved : moved.and(lapsed);
  }

  /**
   * For a restored store, which has no earlier version and none of the original's coordinators.
   *
   * @param folders those of the tables that were copied, which lack the new store's mark
   */
  public static Change startAt(CatalogSnapshot restored, long version, Set<String> folders) {
    return restored.list(NODE_PINS, Long.class).keySet().stream()
        .map(node -> Change.NONE.delete(NODE_PINS + node))
        .reduce(AdoptedFolders.put(folders).put(HORIZON, version), Change::and);
  }

  /** A pin of format 1 is a bare version. */
  public static Change upgrade(CatalogSnapshot old) {
    Change change = Change.NONE;
    for (Map.Entry<String, Long> pin : old.list(JOB_PINS, Long.class).entrySet()) {
      change = change.put(JOB_PINS + pin.getKey(), new Pin(pin.getValue(), null));
    }
    return change;
  }

  private static Vacuum vacuumOf(CatalogSnapshot catalog, String folder) {
    return catalog
        .get(VACUUMS + folder, Vacuum.class)
        .orElse(new Vacuum(CatalogSnapshot.ABSENT, CatalogSnapshot.ABSENT));
  }
}
