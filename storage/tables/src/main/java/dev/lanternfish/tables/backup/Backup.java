package dev.lanternfish.tables.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.StoreIdentity;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.iceberg.FileNames;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * Copies one committed version of a store while its cluster runs. It takes no lock and no pin: the
 * version's files are kept for a day after they are replaced.
 */
public final class Backup {
  private static final String CLAIM = "backup/source.json";
  private static final int MAX_LISTINGS = 20;

  /** Of the files that the backup now has, and of those that this run added. */
  public record Outcome(long version, Totals held, Totals copied) {}

  private final Source source;
  private final ObjectStore target;
  private final Map<String, Inventory.File> previous = new HashMap<>();
  private final Set<String> previousVersions = new HashSet<>();
  private final Map<String, Long> present = new HashMap<>();
  private final Map<String, Inventory.File> held = new TreeMap<>();
  private final Queue<Inventory.File> copied = new ConcurrentLinkedQueue<>();

  private Backup(Source source, ObjectStore target) {
    this.source = source;
    this.target = target;
  }

  /** The backup that was there stays whole until this one is. */
  public static Outcome run(ObjectStore store, ObjectStore target, BackupLayout layout) {
    Instant taken = Instant.now();
    Source source = new Source(store, layout, Source::fail);
    TargetClaim.make(CLAIM, store, target);
    return new Backup(source, target).run(taken, layout);
  }

  private Outcome run(Instant taken, BackupLayout layout) {
    long number = Inventory.lastNumber(target) + 1;
    restorable().ifPresent(this::carryOn);
    // A file that the store has lost can be put back only while the last backup has it.
    source.checkNamedFiles(previous::containsKey, Source::fail);
    source.requireIfListed(previous.keySet());
    // Other programs may share the place, and only what is noted here is ever deleted.
    note(FileNames.ROOT, key -> FileNames.parse(key).isPresent());
    note(Inventory.FOLDER, Inventory.KEYS.asMatchPredicate());
    note(Inventory.VERSIONS, Inventory.KEYS.asMatchPredicate());
    layout.folders().forEach(folder -> note(folder, layout.isOurs()));
    List<Source.File> tableFiles = source.tableFiles(Source::fail);
    if (makeRoom(number, Iterables.concat(tableFiles, source.otherFiles()))) {
      number++;
    }

    source.forEachPinned(
        version ->
            target.replace(
                Inventory.versionKey(source.catalog(), version.version()),
                CatalogCopies.seal(version)));
    addAll(tableFiles);
    addOtherFiles(layout);

    JsonNode catalog = CatalogCopies.toJson(source.catalog());
    take(
        number,
        Sealed.write(new Inventory(number, taken, catalog, List.of(), List.copyOf(held.values()))));
    delete(
        Sets.difference(
            present.keySet(), Sets.union(held.keySet(), versionKeys(source.catalog()))));
    return new Outcome(source.catalog().version(), Totals.of(held.values()), Totals.of(copied));
  }

  /** Notes the files that earlier runs left in a folder, and discards their unfinished uploads. */
  private void note(String folder, Predicate<String> namedAsOurs) {
    Predicate<String> ours = namedAsOurs.or(previous::containsKey);
    target.discardUploads(folder, ours);
    target.list(folder).stream()
        .filter(file -> ours.test(file.key()))
        .forEach(file -> present.put(file.key(), file.size()));
  }

  /** Nothing can be restored through a damaged inventory, so this run takes its place. */
  private Optional<Inventory> restorable() {
    try {
      return Inventory.newest(target);
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Refuses to replace a backup that has commits which the source lacks. */
  private void carryOn(Inventory last) {
    CatalogSnapshot catalog = CatalogCopies.fromJson(last.catalog());
    long shared =
        StoreIdentity.lastShared(source.catalog(), catalog)
            .orElseThrow(() -> refusal("another store that had this name"));
    if (shared < catalog.version()) {
      throw refusal(
          "version "
              + catalog.version()
              + ", and the store comes from the older version "
              + shared);
    }
    last.files().forEach(file -> previous.put(file.key(), file));
    previousVersions.addAll(versionKeys(catalog));
  }

  private SqlException refusal(String what) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "\"%s\" holds a backup of %s: restore it, or choose an empty place"
            .formatted(target.uri(""), what));
  }

  private static Set<String> versionKeys(CatalogSnapshot catalog) {
    return Retention.pins(catalog).stream()
        .map(pin -> Inventory.versionKey(catalog, pin.version()))
        .collect(Collectors.toSet());
  }

  /**
   * Deletes what failed runs copied in vain, which may be what filled the disk. If there is any, it
   * first takes this number with an empty file, so that no run that still counts on those copies
   * can finish, and returns true.
   */
  private boolean makeRoom(long number, Iterable<Source.File> wanted) {
    Set<String> spare = new HashSet<>(present.keySet());
    spare.removeAll(Sets.union(previous.keySet(), previousVersions));
    spare.removeIf(key -> key.startsWith(Inventory.FOLDER));
    wanted.forEach(file -> spare.remove(file.key()));
    if (spare.isEmpty()) {
      return false;
    }
    take(number, new byte[0]);
    present.put(Inventory.key(number), 0L);
    delete(spare);
    present.keySet().removeAll(spare);
    return true;
  }

  private void delete(Set<String> keys) {
    Parallel.map(
        keys,
        key -> {
          target.delete(key);
          return key;
        });
  }

  /** Contents move only to later folders. */
  private void addOtherFiles(BackupLayout layout) {
    addAll(source.filesToCopy(""));
    layout.folders().forEach(folder -> addFolder(folder, layout.series()));
  }

  /**
   * A file that is merged away, before it is read or while it is listed, has a successor in its
   * series. So all are listed twice, and after that only the series that lost a file are copied
   * again. What the others gain meanwhile is newer than the backup.
   */
  private void addFolder(String folder, UnaryOperator<String> series) {
    Predicate<String> unfinished = _ -> true;
    for (int listing = 0; listing < MAX_LISTINGS; listing++) {
      Predicate<String> wanted = unfinished;
      List<Source.File> files =
          source.filesToCopy(folder).stream()
              .filter(file -> wanted.test(series.apply(file.key())))
              .sorted(Comparator.comparing(file -> series.apply(file.key())))
              .toList();
      addAll(files);
      Set<String> lost =
          files.stream()
              .map(Source.File::key)
              .filter(key -> !held.containsKey(key))
              .map(series)
              .collect(Collectors.toSet());
      if (lost.isEmpty()) {
        return;
      }
      unfinished = lost::contains;
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE, "stored answers are replaced faster than they are copied");
  }

  /** Leaves out the files that have been replaced. */
  private void addAll(List<Source.File> files) {
    Parallel.map(files.stream().filter(file -> !held.containsKey(file.key())).toList(), this::add)
        .forEach(added -> added.ifPresent(file -> held.put(file.key(), file)));
  }

  private Optional<Inventory.File> add(Source.File file) {
    try {
      if (present.getOrDefault(file.key(), -1L) == file.size()) {
        Inventory.File known = previous.get(file.key());
        Inventory.File wanted =
            known != null && known.size() == file.size() && known.modified().equals(file.modified())
                ? known
                : source.read(file, _ -> {});
        if (hasSoundCopy(wanted)) {
          return Optional.of(wanted);
        }
      }
      Inventory.File copy = source.copy(file, target, () -> {});
      copied.add(copy);
      return Optional.of(copy);
    } catch (SqlException e) {
      if (file.canBeLeftOut(e) || source.wasReplaced(file)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private boolean hasSoundCopy(Inventory.File file) {
    CRC32C crc = new CRC32C();
    try {
      Source.readAsItIs(target, file.key(), file.size(), crc::update);
    } catch (StoreException e) {
      if (e.isUnclear()) {
        throw e;
      }
      return false;
    }
    return (int) crc.getValue() == file.crc32c();
  }

  private void take(long number, byte[] content) {
    String key = Inventory.key(number);
    target.putIfAbsent(key, content);
    if (Inventory.lastNumber(target) != number
        || !Arrays.equals(content, target.require(key, () -> target.get(key)))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "another backup to \"" + target.uri("") + "\" overtook this one");
    }
  }
}
