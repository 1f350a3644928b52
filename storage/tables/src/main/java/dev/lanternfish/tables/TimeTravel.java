package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Commit;
import dev.lanternfish.store.catalog.Replaced;
import dev.lanternfish.tables.Retention.Held;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Finds a table as it stood at a time, by going from each of its commits to the one before. It
 * follows the table through renames, and never reaches another that once had its name.
 */
final class TimeTravel {
  private final Catalog catalog;
  private final MetadataFiles files;
  private final CatalogSnapshot base;
  private final TableEntry table;

  /** Takes a table as a snapshot has it, whose files the caller holds. */
  TimeTravel(Catalog catalog, MetadataFiles files, CatalogSnapshot base, TableEntry table) {
    this.catalog = catalog;
    this.files = files;
    this.base = base;
    this.table = table;
  }

  /**
   * Takes a time that has passed, for which no commit that is still on its way will count. The
   * result is the same from any snapshot.
   *
   * @param own the versions that the reader's job holds. Another job's may be older than the log,
   *     which alone tells who could read them
   */
  Held find(Instant time, List<Held> own) {
    return own.stream()
        .filter(pinned -> time.equals(pinned.asOf()) && isSameTable(pinned.table()))
        .findFirst()
        .orElseGet(() -> search(catalog.snapshot(), time));
  }

  private Held search(CatalogSnapshot newest, Instant time) {
    long horizon = Retention.horizon(newest);
    Instant oldest = horizon == CatalogSnapshot.ABSENT ? time : catalog.commitAt(horizon).time();
    if (time.isBefore(oldest)) {
      throw notKept(table, "the oldest version that is kept is from " + oldest);
    }
    Replaced<TableEntry> found = lastVersion(newest);
    // What is under the horizon was committed before the time, and may have been pruned.
    while (found.since() > horizon) {
      Commit commit = catalog.commitAt(found.since());
      if (!commit.time().isAfter(time)) {
        break;
      }
      found =
          ours(commit.replaced(TableEntry.PREFIX, TableEntry.class))
              .orElseThrow(() -> notKept(table, "it did not exist yet"));
    }
    if (!found.value().equals(table)
        && found.until() <= Retention.horizon(newest, table.folder())) {
      throw notKept(table, "it has been vacuumed since");
    }
    return new Held(found.value(), found.until() - 1, time);
  }

  private Replaced<TableEntry> lastVersion(CatalogSnapshot newest) {
    long since = Math.max(base.version(), Retention.horizon(newest));
    return TableEntry.all(newest).stream()
        .filter(this::isSameTable)
        .findFirst()
        .map(
            last ->
                new Replaced<>(
                    last, newest.version(TableEntry.key(last.name())), newest.version() + 1))
        .or(() -> ours(catalog.replacedSince(since, newest, TableEntry.PREFIX, TableEntry.class)))
        .orElseThrow(() -> notKept(table, "it has been dropped since"));
  }

  /** Reads no metadata, which may have been vacuumed, unless tables share the folder. */
  private Optional<Replaced<TableEntry>> ours(List<Replaced<TableEntry>> versions) {
    List<Replaced<TableEntry>> inFolder =
        versions.stream().filter(old -> old.value().folder().equals(table.folder())).toList();
    boolean shared = inFolder.stream().map(old -> old.value().name()).distinct().count() > 1;
    return inFolder.stream().filter(old -> !shared || isSameTable(old.value())).findFirst();
  }

  /** A stored folder may hold two tables, if jobs made them under one name in two schemas. */
  private boolean isSameTable(TableEntry other) {
    return other.folder().equals(table.folder()) && id(other).equals(id(table));
  }

  private String id(TableEntry entry) {
    return files.table(entry.metadataLocation()).uuid();
  }

  static SqlException notKept(TableEntry table, String reason) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "table \"" + table.name() + "\" cannot be read as of that time: " + reason);
  }
}
