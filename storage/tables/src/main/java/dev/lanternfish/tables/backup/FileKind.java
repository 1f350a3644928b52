package dev.lanternfish.tables.backup;

import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.iceberg.FileNames;

/** The kinds of files that a backup holds. {@link Source} gives each its check. */
enum FileKind {
  DATA,
  DERIVED,
  LOAD_RECORD,
  /** Iceberg's. It names locations in the store, so a restore writes it afresh. */
  METADATA,
  /** In one of the {@link BackupLayout}'s folders. */
  OUTSIDE_TABLES;

  static FileKind of(String key) {
    if (!key.startsWith(FileNames.ROOT)) {
      return OUTSIDE_TABLES;
    } else if (DerivedFiles.rootOf(key).isPresent()) {
      return DERIVED;
    } else if (key.endsWith(".parquet")) {
      return DATA;
    }
    return key.endsWith(FileNames.LOADED_FILES) ? LOAD_RECORD : METADATA;
  }
}
