package dev.lanternfish.tables;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of each table's columns in the catalog, under its folder, so that listing them reads no
 * metadata file.
 */
final class ListedColumns {
  static final String PREFIX = "table-columns/";

  private static final Logger LOG = LoggerFactory.getLogger(ListedColumns.class);
  private static final int TABLES_PER_COMMIT = 50;

  private record Stored(List<TableColumn> columns) {}

  private ListedColumns() {}

  static String key(TableEntry table) {
    return PREFIX + table.folder();
  }

  static Optional<List<TableColumn>> find(CatalogSnapshot catalog, TableEntry table) {
    return catalog.get(key(table), Stored.class).map(Stored::columns);
  }

  static Change put(TableEntry table, List<TableColumn> columns) {
    return Change.NONE.put(key(table), new Stored(columns));
  }

  /**
   * Adds those of an earlier release's tables. A migration cannot, since it reads no files. Returns
   * whether all could be read.
   */
  static boolean addMissing(Catalog log, MetadataFiles files) {
    boolean done = true;

    for (List<TableEntry> tables : Lists.partition(unlisted(log.cached()), TABLES_PER_COMMIT)) {
      Map<TableEntry, Change> found = new HashMap<>();
      for (TableEntry table : tables) {
        try {
          found.put(
              table, put(table, TableSchema.of(files.table(table.metadataLocation())).columns()));
        } catch (SqlException e) {
          done = false;
          LOG.warn(
              "The columns of table {} will be listed later: {}", table.name(), e.getMessage());
        }
      }
      log.commit(
          newest -> {
            // A change of columns since has listed them itself.
            Set<String> missing =
                unlisted(newest).stream().map(ListedColumns::key).collect(Collectors.toSet());
            return Maps.filterKeys(found, table -> missing.contains(key(table))).values().stream()
                .reduce(Change.NONE, Change::and);
          });
    }
    return done;
  }

  private static List<TableEntry> unlisted(CatalogSnapshot catalog) {
    return TableEntry.all(catalog).stream().filter(table -> !catalog.contains(key(table))).toList();
  }
}
