package dev.lanternfish.tables;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The versions of tables that a transaction has read, whose files the collector must keep. */
public final class ReadSet {
  private final Tables tables;
  private final FileNames names;
  private final Set<String> foldersUsed = new TreeSet<>();
  private final Set<Retention.Held> held = new LinkedHashSet<>();

  private final Set<Long> jobVersions = new HashSet<>();

  /** The oldest version whose files it may read. */
  private long oldestRead;

  private @Nullable UUID bookmark;

  ReadSet(Tables tables, FileNames names) {
    this.tables = tables;
    this.names = names;
    oldestRead = names.catalogVersion();
    if (names.forJob()) {
      jobVersions.add(names.catalogVersion());
    }
  }

  /** Lets it read the past that its job has pinned on an earlier snapshot. */
  public void continueJobOf(long version) {
    jobVersions.add(version);
  }

  List<Retention.Held> heldByOwnJob() {
    return Retention.pins(tables.catalog().cached()).stream()
        .filter(pin -> jobVersions.contains(pin.version()))
        .flatMap(pin -> pin.others().stream())
        .toList();
  }

  /**
   * Notes a table that was looked up. A job that lists the catalog reads tables that its pin lacks,
   * so it holds its whole snapshot.
   */
  void add(TableEntry table, CatalogSnapshot snapshot) {
    long version = names.catalogVersion();
    if (foldersUsed.add(table.folder())
        && names.forJob()
        && snapshot.contains(TableEntry.key(table.name()))
        && !Retention.isPinned(tables.catalog().cached(), version, table.folder())) {
      holdSnapshot();
    }
  }

  /** Notes a version that is read apart from the snapshot, and returns its entry. */
  TableEntry read(Retention.Held version) {
    held.add(version);
    oldestRead = Math.min(oldestRead, version.catalogVersion());
    if (!names.forJob() || !Retention.held(tables.catalog().cached()).contains(version)) {
      tables.reach(this, version.catalogVersion());
    }
    return version.table();
  }

  void holdSnapshot() {
    tables.reach(this, names.catalogVersion());
  }

  /** Adds to its {@link #pin} the versions that another has read apart from its snapshot. */
  public void addPastOf(ReadSet other) {
    held.addAll(other.held);
  }

  /** Keeps the files that have been read so far, even after the transaction is closed. */
  public Tables.Hold hold() {
    return tables.hold(oldestRead);
  }

  /** Stores some keys of the snapshot for a job, whose {@link #pin} then names them. */
  public void bookmark(Predicate<String> keys) {
    bookmark = tables.catalog().bookmark(names.catalogVersion(), keys);
  }

  /** Once committed, keeps the versions of the tables that were looked up so far, for a job. */
  public Change pin(String holder) {
    return Change.NONE.put(
        Retention.JOB_PINS + holder,
        new Retention.Pin(
            names.catalogVersion(), foldersUsed, List.copyOf(held), List.of(), bookmark));
  }

  boolean has(TableEntry table) {
    return foldersUsed.contains(table.folder());
  }

  /** Adds to a holder's pin, if it has one, the versions that were read apart from the snapshot. */
  public Change addPastToPin(String holder, CatalogSnapshot catalog) {
    String key = Retention.JOB_PINS + holder;
    return catalog
        .get(key, Retention.Pin.class)
        .filter(pin -> pin.version() == names.catalogVersion() && !pin.others().containsAll(held))
        .map(pin -> Change.NONE.put(key, pin.adding(held, List.of())))
        .orElse(Change.NONE);
  }

  void release() {
    tables.forget(this);
  }
}
