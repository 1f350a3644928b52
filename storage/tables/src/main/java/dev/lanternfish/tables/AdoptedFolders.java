package dev.lanternfish.tables;

import com.google.common.base.Suppliers;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Tells one sweep which folders are our tables'. Those from format 1 or from a backup lack the
 * store's mark, so the catalog remembers them until they are empty.
 */
final class AdoptedFolders {
  private static final String KEY = "collection/adopted";

  private record Adopted(Set<String> folders) {}

  private final Catalog catalog;
  private final String mark;
  private final Supplier<Set<String>> named;
  private final Set<String> recorded;
  private final Set<String> seen = new TreeSet<>();

  /**
   * @param named the folders that the log names. That is costly, so it is asked only about a folder
   *     that is neither marked nor remembered
   */
  AdoptedFolders(Catalog catalog, CatalogSnapshot newest, Supplier<Set<String>> named) {
    this.catalog = catalog;
    this.named = Suppliers.memoize(named::get);
    mark = FileNames.storeMark(newest);
    recorded = new TreeSet<>(newest.get(KEY, Adopted.class).map(Adopted::folders).orElse(Set.of()));
  }

  static Change put(Set<String> folders) {
    return Change.NONE.put(KEY, new Adopted(folders));
  }

  boolean isOurs(String folder) {
    return folder.startsWith(mark) || recorded.contains(folder) || named.get().contains(folder);
  }

  /** Takes a listed key. The sweep may fail later, and the next one reads less of the log. */
  void note(String key) {
    if (!key.startsWith(mark, FileNames.ROOT.length())
        && FileNames.parse(key).orElse(null) instanceof FileNames.Parts file
        && isOurs(file.folder())
        && seen.add(file.folder())
        && !recorded.contains(file.folder())) {
      named.get().stream().filter(folder -> !folder.startsWith(mark)).forEach(recorded::add);
      catalog.commit(_ -> put(recorded));
    }
  }

  /** After the last key. */
  void forgetUnseen() {
    if (!seen.equals(recorded)) {
      catalog.commit(_ -> put(seen));
    }
  }
}
