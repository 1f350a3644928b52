package dev.lanternfish.tables;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.backup.BackupLayout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** One folder of files that pass any check and may vanish. A successor's name adds a plus sign. */
class PlainLayout implements BackupLayout {
  @Override
  public List<String> folders() {
    return List.of("answers/");
  }

  @Override
  public boolean isOurs(String key) {
    return !key.endsWith(".csv");
  }

  @Override
  public Predicate<String> knownTo(CatalogSnapshot catalog) {
    return _ -> true;
  }

  @Override
  public boolean retires(CatalogSnapshot later, CatalogSnapshot earlier) {
    return false;
  }

  @Override
  public Set<String> namedBy(CatalogSnapshot catalog) {
    return Set.of();
  }

  @Override
  public boolean isListing(String key) {
    return false;
  }

  @Override
  public List<String> listedIn(ObjectStore store, String listing) {
    return List.of();
  }

  @Override
  public String series(String key) {
    return key.replace("+", "");
  }

  @Override
  public void check(ObjectStore store, ObjectStore.Listed file) {}

  @Override
  public Set<String> unaccountedFor(BackupLayout.Turnover turnover) {
    return Set.of();
  }

  @Override
  public Map<String, byte[]> readPending(ObjectStore store) {
    return Map.of();
  }

  @Override
  public void list(ObjectStore store, List<String> keys) {}

  @Override
  public Migration upgrade() {
    return Migration.NONE;
  }
}
