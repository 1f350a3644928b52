package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Commit;
import dev.lanternfish.store.catalog.Replaced;
import java.time.Instant;

/**
 * Finds a table as it stood at a time, by going from each of its commits to the one before. It
 * follows the table through renames, and never reaches another that once had its name.
 */
final class TimeTravel {
  private TimeTravel() {}

  /** Takes a table as a committed version of the catalog has it. */
  static Replaced<TableEntry> find(
      Catalog catalog, CatalogSnapshot base, TableEntry table, Instant time) {
    CatalogSnapshot newest = catalog.snapshot();
    long horizon = Retention.horizon(newest);
    Instant oldest = horizon == CatalogSnapshot.ABSENT ? time : catalog.commitAt(horizon).time();
    if (time.isBefore(oldest)) {
      throw notKept(table, "the oldest version that is kept is from " + oldest);
    }
    var found =
        new Replaced<>(table, base.version(TableEntry.key(table.name())), base.version() + 1);
    // What is under the horizon was committed before the time, and may have been pruned.
    while (found.since() > horizon) {
      Commit commit = catalog.commitAt(found.since());
      if (!commit.time().isAfter(time)) {
        break;
      }
      if (found.since() <= Retention.horizon(newest, table.folder())) {
        throw notKept(table, "it has been vacuumed since");
      }
      found =
          commit.replaced(TableEntry.PREFIX, TableEntry.class).stream()
              .filter(old -> old.value().folder().equals(table.folder()))
              .findFirst()
              .orElseThrow(() -> notKept(table, "it did not exist yet"));
    }
    return found;
  }

  static SqlException notKept(TableEntry table, String reason) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "table \"" + table.name() + "\" cannot be read as of that time: " + reason);
  }
}
