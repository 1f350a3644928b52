package dev.lanternfish.tables.backup;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Migration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** What the layers above tables keep in a store. */
public interface BackupLayout {
  /**
   * How the keys in the folders differ from one backup to the next.
   *
   * @param backup has the files of both
   * @param catalog the next one's
   * @param upgraded whether the last is of a store of an older format
   * @param gone the sound files of the last backup that the next would lack
   * @param earlier all that the last backup has
   * @param sound the sound files of the next
   */
  record Turnover(
      ObjectStore backup,
      CatalogSnapshot catalog,
      boolean upgraded,
      Set<String> gone,
      Set<String> earlier,
      Set<String> sound) {}

  /**
   * Those to copy besides the tables. A file in one never changes. It may be replaced by another at
   * any time, provided that the other is written first, in the same folder or a later one.
   */
  List<String> folders();

  /** Whether a key in those folders is named as Lanternfish names its files. */
  boolean isOurs(String key);

  /**
   * Whether a catalog can reach a key in those folders. A backup lists them after it has read the
   * catalog, and nothing would erase the others from a restored store.
   */
  Predicate<String> knownTo(CatalogSnapshot catalog);

  /** Whether a later catalog lets the cluster erase files that an earlier one reaches unnamed. */
  boolean retires(CatalogSnapshot later, CatalogSnapshot earlier);

  /** The keys in those folders that a catalog names. */
  Set<String> namedBy(CatalogSnapshot catalog);

  /**
   * Whether a key's file only lists others, so that its check names a missing one. A backup leaves
   * it out, since those others change while they are copied, unless one is missing.
   */
  boolean isListing(String key);

  /** The keys that such a file lists: none if it is gone or damaged. */
  List<String> listedIn(ObjectStore store, String listing);

  /** Gives one name to a key and to those of the files in its folder that may replace it. */
  String series(String key);

  /** Reads a file of those folders, and throws if it is damaged. */
  void check(ObjectStore store, ObjectStore.Listed file);

  /** Those of the files that are gone which have neither expired nor got a sound successor. */
  Set<String> unaccountedFor(Turnover turnover);

  /** Small files, by key, whose contents soon move into the catalog. So they are read before it. */
  Map<String, byte[]> readPending(ObjectStore store);

  /** Writes the listings of the files that a restore has copied. */
  void list(ObjectStore store, List<String> keys);

  /** Brings an older catalog to today's format. */
  Migration upgrade();
}
