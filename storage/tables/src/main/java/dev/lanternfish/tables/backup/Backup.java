package dev.lanternfish.tables.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.StoreFormat;
import dev.lanternfish.store.catalog.StoreIdentity;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.iceberg.FileNames;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Copies one committed version of a store while its cluster runs. It takes no lock and no pin: the
 * version's files are kept for a day after they are replaced.
 */
public final class Backup {
  static final String CLAIM = "backup/source.json";
  private static final int MAX_LISTINGS = 20;
  private static final int MAX_ATTEMPTS = 20;

  /**
   * @param held the files that the backup now has
   * @param copied those that this run added
   * @param warnings a line for each file that the store lacks or has damaged, and the backup too
   */
  public record Outcome(long version, Totals held, Totals copied, List<String> warnings) {}

  /**
   * What a run's attempts hand on, so that each is shorter than the last.
   *
   * @param checked the copies that were made or found sound
   * @param copied the keys of those that were made
   * @param suspected the keys that seemed to be lost
   */
  private record Progress(
      Map<Source.File, Inventory.File> checked, Set<String> copied, Set<String> suspected) {}

  private final Source source;
  private final Progress progress;
  private final ObjectStore target;
  private final BackupLayout layout;
  private final Map<String, Inventory.File> previous = new HashMap<>();
  private final Set<String> previousVersions = new HashSet<>();
  private final Map<String, Long> present = new HashMap<>();
  private final Map<String, Inventory.File> held = new TreeMap<>();

  private final Map<String, SqlException> flaws = new ConcurrentSkipListMap<>();

  /** Whether a restore of the last backup would bring a key back. */
  private Predicate<String> wasKnown = _ -> false;

  /** Whether the last backup is of a store of an older format. */
  private boolean upgraded;

  private Backup(Source source, ObjectStore target, BackupLayout layout, Progress progress) {
    this.source = source;
    this.progress = progress;
    this.target = target;
    this.layout = layout;
  }

  /** The backup that was there stays whole until this one is. */
  public static Outcome run(ObjectStore store, ObjectStore target, BackupLayout layout) {
    var progress =
        new Progress(new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet(), new HashSet<>());
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Instant taken = Instant.now();
      Source source = new Source(store, layout, Source::fail);
      TargetClaim.make(CLAIM, store, null, target);
      Optional<Outcome> outcome = new Backup(source, target, layout, progress).attempt(taken);
      if (outcome.isPresent()) {
        return outcome.get();
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "stored answers are erased faster than they are copied: run the backup again");
  }

  /** Empty if it must begin again from the newest version. */
  private Optional<Outcome> attempt(Instant taken) {
    long number = Inventory.lastNumber(target) + 1;
    restorable().ifPresent(this::carryOn);
    // Other programs may share the place, and only what is noted here is ever deleted.
    note(FileNames.ROOT, key -> FileNames.parse(key).isPresent());
    note(Inventory.FOLDER, Inventory.KEYS.asMatchPredicate());
    note(Inventory.VERSIONS, Inventory.KEYS.asMatchPredicate());
    layout.folders().forEach(folder -> note(folder, layout::isOurs));
    List<Source.File> tableFiles = source.tableFiles(Source::fail);
    if (makeRoom(number, Iterables.concat(tableFiles, source.otherFiles()))) {
      number++;
    }

    Map<Long, String> versions = new TreeMap<>();
    source.forEachPinned(version -> versions.put(version.version(), addVersion(version)));
    addAll(tableFiles);
    addOtherFiles();
    Set<String> lost = lostCopies();
    // A merge during the copy can look like a loss, so one stands only if it shows twice.
    if (isOvertaken() || (!lost.isEmpty() && Collections.disjoint(lost, progress.suspected()))) {
      progress.suspected().addAll(lost);
      return Optional.empty();
    }
    if (!lost.isEmpty()) {
      throw loss(lost);
    }
    Problems warnings = new Problems();
    flaws.values().forEach(warnings);
    source.checkNamedFiles(held.keySet(), warnings);
    source.checkRecords(warnings);

    JsonNode catalog = CatalogCopies.toJson(source.catalog());
    List<Inventory.File> files = List.copyOf(held.values());
    take(
        number,
        Sealed.write(
            new Inventory(number, taken, catalog, List.of(), versions, source.pending(), files)));
    delete(
        Sets.difference(
            present.keySet(), Sets.union(held.keySet(), Set.copyOf(versions.values()))));
    List<Inventory.File> copied =
        files.stream().filter(file -> progress.copied().contains(file.key())).toList();
    return Optional.of(
        new Outcome(
            source.catalog().version(), Totals.of(files), Totals.of(copied), warnings.lines()));
  }

  /**
   * Whether a later commit may have had files erased that this version needs, before they were
   * copied. The cluster erases only what a commit has given up.
   */
  private boolean isOvertaken() {
    CatalogSnapshot newest = source.newestCatalog();
    Set<String> uncopied = Sets.difference(layout.namedBy(source.catalog()), held.keySet());
    return layout.retires(newest, source.catalog())
        || !layout.namedBy(newest).containsAll(uncopied);
  }

  private String addVersion(CatalogSnapshot version) {
    byte[] content = CatalogCopies.seal(version);
    String key = Inventory.newVersionKey(version.version(), content);
    byte[] copy = target.get(key).orElse(null);
    if (copy == null) {
      target.put(key, content);
    } else if (!Arrays.equals(copy, content)) {
      target.replace(key, content);
    }
    return key;
  }

  /**
   * A file that the store has lost can be put back only while the last backup has it. So a sound
   * copy goes only once its content is in another, or this version does not need it.
   */
  private Set<String> lostCopies() {
    List<String> candidates =
        Sets.difference(previous.keySet(), held.keySet()).stream()
            .filter(this::isIrreplaceable)
            .filter(wasKnown.and(layout.knownTo(source.catalog())))
            .toList();
    Set<String> gone =
        Parallel.map(candidates, this::soundCopy).stream()
            .flatMap(Optional::stream)
            .map(Inventory.File::key)
            .collect(Collectors.toSet());
    Set<String> sound = Sets.difference(held.keySet(), flaws.keySet());
    return layout.unaccountedFor(
        new BackupLayout.Turnover(
            target, source.catalog(), upgraded, gone, previous.keySet(), sound));
  }

  private SqlException loss(Set<String> lost) {
    Problems causes = new Problems();
    flaws.values().forEach(causes);
    return new SqlException(
        SqlState.UNDEFINED_FILE,
        "the store has lost what the backup holds in %s: first copy that back from \"%s\", or back up to an empty place%s"
            .formatted(
                String.join(", ", new TreeSet<>(lost)),
                target.uri(""),
                causes.lines().stream().map(line -> "\n" + line).collect(Collectors.joining())));
  }

  /** The catalog says which files of tables are needed. */
  private boolean isIrreplaceable(String key) {
    return FileKind.of(key) == FileKind.OUTSIDE_TABLES
        && layout.isOurs(key)
        && !layout.isListing(key);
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
    Retention.pins(catalog)
        .forEach(pin -> previousVersions.add(last.versionKey(catalog, pin.version())));
    upgraded = StoreFormat.isOfOlderRelease(catalog);
    wasKnown = layout.knownTo(StoreFormat.upgraded(catalog, layout.upgrade()));
  }

  private SqlException refusal(String what) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "\"%s\" holds a backup of %s: restore it, or choose an empty place"
            .formatted(target.uri(""), what));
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
  private void addOtherFiles() {
    addAll(source.filesToCopy(""));
    layout.folders().forEach(this::addFolder);
  }

  /**
   * A file that is merged away, before it is read or while it is listed, has a successor in its
   * series. So all are listed twice, and after that only the series that lost a file are copied
   * again. What the others gain meanwhile is newer than the backup.
   */
  private void addFolder(String folder) {
    Predicate<String> unfinished = _ -> true;
    for (int listing = 0; listing < MAX_LISTINGS; listing++) {
      Predicate<String> wanted = unfinished;
      List<Source.File> files =
          source.filesToCopy(folder).stream()
              .filter(file -> wanted.test(layout.series(file.key())))
              .sorted(Comparator.comparing(file -> layout.series(file.key())))
              .toList();
      addAll(files);
      Set<String> lost =
          files.stream()
              .map(Source.File::key)
              .filter(key -> !held.containsKey(key))
              .map(layout::series)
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
      Inventory.File copy = progress.checked().get(file);
      if (copy == null || present.getOrDefault(file.key(), -1L) != copy.size()) {
        copy = keepOrCopy(file);
      }
      if (!flaws.containsKey(file.key())) {
        progress.checked().put(file, copy);
      }
      return Optional.of(copy);
    } catch (SqlException e) {
      if (file.canBeLeftOut(e) || source.wasReplaced(file)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private Inventory.File keepOrCopy(Source.File file) {
    Inventory.File last = soundCopy(file.key()).orElse(null);
    if (last != null && new Source.File(last).equals(file)) {
      return last;
    }
    // Outside the tables, a file that cannot be put back must not stop all backups.
    SqlException flaw = source.flawOf(source.store(), file).orElse(null);
    boolean mustStay = last != null && isIrreplaceable(file.key());
    if (flaw != null && (mustStay || file.kind() != FileKind.OUTSIDE_TABLES)) {
      throw flaw;
    }
    Inventory.File copy =
        present.getOrDefault(file.key(), -1L) == file.size() ? source.read(file, _ -> {}) : null;
    if (copy == null || !Source.hasCopy(target, copy)) {
      if (mustStay) {
        throw new SqlException(
            SqlState.DATA_CORRUPTED,
            "file \"%s\" has changed: copy it back from \"%s\", or back up to an empty place"
                .formatted(source.store().uri(file.key()), target.uri("")));
      }
      copy = source.copy(file, target, () -> {});
      progress.copied().add(file.key());
    }
    if (flaw != null) {
      flaws.put(file.key(), flaw);
    }
    return copy;
  }

  /** The last backup's, unless it was damaged then or has been since. */
  private Optional<Inventory.File> soundCopy(String key) {
    return Optional.ofNullable(previous.get(key))
        .filter(
            file ->
                present.getOrDefault(key, file.size()) == file.size()
                    && Source.hasCopy(target, file))
        .filter(file -> source.flawOf(target, new Source.File(file)).isEmpty());
  }

  private void take(long number, byte[] content) {
    String key = Inventory.key(number);
    boolean acknowledged = target.putIfAbsent(key, content);
    if (Inventory.lastNumber(target) != number
        || !Arrays.equals(content, target.require(key, () -> target.get(key)))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "another backup to \"" + target.uri("") + "\" overtook this one");
    }
    if (!acknowledged) {
      // An attempt that was cut off may have left it torn. The last inventory still stands.
      target.replace(key, content);
    }
  }
}
