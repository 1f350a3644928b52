package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.Optional;

/** What the catalog holds for a table: where its current Iceberg metadata file is. */
public record TableEntry(TableName name, String metadataLocation) {
  static final String PREFIX = "table/";

  public static String key(TableName name) {
    return PREFIX
        + URLEncoder.encode(name.schema(), UTF_8)
        + "/"
        + URLEncoder.encode(name.name(), UTF_8);
  }

  static Optional<TableEntry> find(CatalogSnapshot catalog, TableName name) {
    return catalog.get(key(name), TableEntry.class);
  }

  public static Collection<TableEntry> all(CatalogSnapshot catalog) {
    return catalog.list(PREFIX, TableEntry.class).values();
  }

  /** The name of the folder that has the table's files. It stays the same through renames. */
  String folder() {
    return FileNames.parse(FileNames.key(metadataLocation)).orElseThrow().folder();
  }

  public Change put() {
    return Change.NONE.put(key(name), this);
  }
}
