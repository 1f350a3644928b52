package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.Deletions;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogSnapshot.Versioned;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog's files: entries, and whole copies of some versions. */
final class CatalogLog {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogLog.class);
  private static final String ENTRIES = "catalog/log/";
  private static final String CHECKPOINTS = "catalog/checkpoints/";
  private static final String BOOKMARKS = "catalog/bookmarks/";
  private static final Pattern NUMBERED = Pattern.compile("00(\\d{18})\\.json");
  private static final Pattern BOOKMARK =
      Pattern.compile(BOOKMARKS + "00(\\d{18})(\\.[0-9a-f-]{36})?\\.json");
  private static final int UNIONS_KEPT = 16;
  private static final int CHECKPOINTS_KEPT = 3;

  /** Stands in for a pruned entry, and stops a node that knows only format 1. */
  static final byte[] BLANK = "{\"format\":2}".getBytes(US_ASCII);

  @JsonIgnoreProperties("format")
  record Checkpoint(long version, @Nullable UUID lastEntry, SortedMap<String, Versioned> entries) {
    static Checkpoint of(CatalogSnapshot snapshot) {
      return new Checkpoint(snapshot.version(), snapshot.lastEntry(), snapshot.entries());
    }

    static byte[] seal(CatalogSnapshot snapshot) {
      return Sealed.write(of(snapshot));
    }

    CatalogSnapshot snapshot() {
      return new CatalogSnapshot(version, lastEntry, entries);
    }
  }

  /** The store names another entry for a number than the one that was read there. */
  static final class OverruledException extends SqlException {
    /** Null if it is of format 1. */
    final @Nullable UUID other;

    private OverruledException(String uri, @Nullable UUID other) {
      super(
          SqlState.DATA_CORRUPTED,
          "\"%s\" and the entry or head beside it are from two different copies of the store"
              .formatted(uri));
      this.other = other;
    }
  }

  private final ObjectStore store;
  private final EntryCopies spares;
  private final RecentEntries recent = new RecentEntries();

  /**
   * By version. Hundreds of jobs may share one, and each would otherwise read all its bookmarks.
   */
  private final Cache<Long, Union> unions =
      CacheBuilder.newBuilder()
          .maximumSize(UNIONS_KEPT)
          .expireAfterAccess(Duration.ofMinutes(1))
          .softValues()
          .build();

  CatalogLog(ObjectStore store) {
    this.store = store;
    spares = new EntryCopies(store);
  }

  static String entryKey(long number) {
    return key(ENTRIES, number);
  }

  static String checkpointKey(long version) {
    return key(CHECKPOINTS, version);
  }

  static String bookmarkKey(long version) {
    return key(BOOKMARKS, version);
  }

  private static String bookmarkKey(long version, PinnedSnapshot bookmark) {
    return bookmarkStem(version)
        + (bookmark instanceof PinnedSnapshot.Named(UUID id) ? id : "*")
        + ".json";
  }

  Optional<Entry> read(long number) {
    return read(entryKey(number), Entry.class);
  }

  /** An entry that is known to exist. */
  Entry require(long number) {
    String key = entryKey(number);
    byte[] entry = store.require(key, () -> store.get(key).or(() -> refill(number)));
    return Sealed.read(entry, Entry.class, store.uri(key));
  }

  /** A store can deny a torn entry for long. The head overrules a spare that had lost its race. */
  private Optional<byte[]> refill(long number) {
    return spares
        .any(number)
        .flatMap(
            spare -> {
              store.putIfAbsent(entryKey(number), spare);
              return store.get(entryKey(number));
            });
  }

  /** The entry that its successor names, unless both have format 1. */
  Entry require(long number, @Nullable UUID id) {
    return withId(number, require(number), id);
  }

  /** The entry that was found if it has this id, or else the spare that has, which is put back. */
  Entry withId(long number, Entry found, @Nullable UUID id) {
    if (id == null || found.id().equals(id)) {
      return found;
    }
    Entry spare = spares.find(number, id).orElseThrow(() -> overruled(number, found.id()));
    if (store.canTear()) {
      // The race may be undecided, and so neither entry may be lost.
      spares.keep(number, found);
      store.replace(entryKey(number), Sealed.write(spare));
      LOG.warn("Put back {}, which a rival had overwritten", store.uri(entryKey(number)));
    }
    return spare;
  }

  /** See {@link EntryCopies}. */
  void keepSpare(long number, Entry entry) {
    spares.keep(number, entry);
  }

  /** The same for a version's last entry, unless a rival has overwritten that since it was read. */
  void keepSpareOf(CatalogSnapshot version) {
    if (store.canTear() && version.lastEntry() != null) {
      Entry found = require(version.version());
      if (!found.id().equals(version.lastEntry())) {
        throw overruled(version.version(), found.id());
      }
      spares.keep(version.version(), found);
    }
  }

  /** Throws unless each entry after one, up to another, names the one before. Null is any id. */
  void requireChain(long first, @Nullable UUID firstId, long last, @Nullable UUID lastId) {
    UUID id = lastId;
    for (long number = last; number > first; number--) {
      id = require(number, id).previous();
    }
    if (id != null && firstId != null && !id.equals(firstId)) {
      throw overruled(first, id);
    }
  }

  CatalogSnapshot apply(Entry entry, CatalogSnapshot before) {
    if (!entry.follows(before)) {
      throw overruled(before.version() + 1, entry.previous());
    }
    recent.add(entry);
    return entry.applyTo(before);
  }

  /** The last entries that were applied. */
  RecentEntries recent() {
    return recent;
  }

  private OverruledException overruled(long number, @Nullable UUID other) {
    return new OverruledException(store.uri(entryKey(number)), other);
  }

  Instant writtenAt(long number) {
    String key = entryKey(number);
    return store.require(key, () -> store.stat(key)).modified();
  }

  boolean putIfAbsent(long number, Entry entry) {
    return store.putIfAbsent(entryKey(number), Sealed.write(entry));
  }

  StoreException missing(long number) {
    return StoreException.missing(store.uri(entryKey(number)));
  }

  long lastListed() {
    List<Long> numbers = numbers(ENTRIES);
    return numbers.isEmpty() ? CatalogSnapshot.ABSENT : numbers.getLast();
  }

  /** Passes over those that are damaged, since the log leads on from an older one too. */
  Optional<CatalogSnapshot> newestCheckpoint() {
    return numbers(CHECKPOINTS).reversed().stream()
        .flatMap(number -> soundCheckpoint(number).stream())
        .findFirst();
  }

  /** The log must be kept from here on. Until there are several, it is what they fall back on. */
  long oldestCheckpoint() {
    List<Long> sound =
        numbers(CHECKPOINTS).stream().filter(n -> soundCheckpoint(n).isPresent()).toList();
    return sound.size() < 2 ? CatalogSnapshot.ABSENT : sound.getFirst();
  }

  List<Long> checkpoints() {
    return numbers(CHECKPOINTS);
  }

  Optional<CatalogSnapshot> readCheckpoint(long version) {
    return readCopy(key(CHECKPOINTS, version), version);
  }

  String checkpointFolder() {
    return store.uri(CHECKPOINTS);
  }

  void checkpoint(CatalogSnapshot snapshot) {
    store.put(key(CHECKPOINTS, snapshot.version()), Checkpoint.seal(snapshot));
    numbers(CHECKPOINTS).reversed().stream()
        .skip(CHECKPOINTS_KEPT)
        .forEach(old -> store.delete(key(CHECKPOINTS, old)));
  }

  /** Jobs that share a version each add a file. */
  UUID bookmark(CatalogSnapshot part) {
    UUID id = UUID.randomUUID();
    store.put(bookmarkKey(part.version(), new PinnedSnapshot.Named(id)), Checkpoint.seal(part));
    return id;
  }

  private static String bookmarkStem(long version) {
    return bookmarkKey(version).replace(".json", ".");
  }

  private record Union(Set<String> keys, CatalogSnapshot parts) {}

  /** What a version's bookmarks hold together, and the first needed file that is missing. */
  private record Bookmarked(Optional<CatalogSnapshot> union, Optional<String> missing) {}

  private Bookmarked readBookmarks(long version, List<PinnedSnapshot> needed) {
    List<String> keys = Lists.transform(store.list(bookmarkStem(version)), ObjectStore.Listed::key);
    Set<String> found = new HashSet<>();
    CatalogSnapshot union = null;
    if (unions.getIfPresent(version) instanceof Union known
        && Set.copyOf(keys).containsAll(known.keys())) {
      found.addAll(known.keys());
      union = known.parts();
    }
    for (String key : keys) {
      if (!found.contains(key)
          && readCopy(key, version).orElse(null) instanceof CatalogSnapshot part) {
        found.add(key);
        union = union == null ? part : union.union(part);
      }
    }
    if (union != null && found.size() > 1) {
      unions.put(version, new Union(Set.copyOf(found), union));
    }
    Optional<CatalogSnapshot> all = Optional.ofNullable(union);
    return new Bookmarked(
        all,
        needed.stream()
            .filter(
                bookmark ->
                    switch (bookmark) {
                      case PinnedSnapshot.Named _ ->
                          !found.contains(bookmarkKey(version, bookmark));
                      case PinnedSnapshot.Unnamed unnamed -> all.filter(unnamed.isIn()).isEmpty();
                    })
            .map(bookmark -> bookmarkKey(version, bookmark))
            .findFirst());
  }

  /** The keys of all of a version's bookmarks, unless a needed one is missing. */
  Optional<CatalogSnapshot> bookmarked(long version, List<PinnedSnapshot> needed) {
    Bookmarked read = readBookmarks(version, needed);
    return read.union().filter(_ -> read.missing().isEmpty());
  }

  CatalogSnapshot requireBookmarks(long version, List<PinnedSnapshot> needed) {
    String key = readBookmarks(version, needed).missing().orElse(bookmarkKey(version));
    return store.require(key, () -> bookmarked(version, needed));
  }

  void deleteBookmarks(LongPredicate versions) {
    for (ObjectStore.Listed file : store.list(BOOKMARKS)) {
      Matcher name = BOOKMARK.matcher(file.key());
      if (name.matches() && versions.test(Long.parseLong(name.group(1)))) {
        store.delete(file.key());
      }
    }
  }

  /** Leaves a blank for the first entry of each format. */
  void deleteUpTo(long floor, long firstOfFormat) {
    List<Long> blanks =
        Stream.of(1L, firstOfFormat).filter(number -> number > 0 && number <= floor).toList();
    Deletions.under(
        store,
        ENTRIES,
        file ->
            numberOf(ENTRIES, file)
                .filter(number -> number <= floor && !blanks.contains(number))
                .isPresent());
    spares.deleteUpTo(floor);
    // Also one that is gone, as after an overwrite that was cut off.
    for (long number : blanks) {
      if (store.stat(entryKey(number)).filter(it -> it.size() == BLANK.length).isEmpty()) {
        store.replace(entryKey(number), BLANK);
      }
    }
  }

  private Optional<CatalogSnapshot> soundCheckpoint(long version) {
    try {
      return readCheckpoint(version);
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      LOG.warn("Passing over a checkpoint: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private Optional<CatalogSnapshot> readCopy(String key, long version) {
    return read(key, Checkpoint.class)
        .map(
            copy -> {
              if (copy.version() != version) {
                throw StoreException.damaged(store.uri(key), null);
              }
              return copy.snapshot();
            });
  }

  private List<Long> numbers(String folder) {
    return store.list(folder).stream().flatMap(file -> numberOf(folder, file).stream()).toList();
  }

  private static Optional<Long> numberOf(String folder, ObjectStore.Listed file) {
    return Optional.of(NUMBERED.matcher(file.key().substring(folder.length())))
        .filter(Matcher::matches)
        .map(name -> Long.parseLong(name.group(1)));
  }

  private <T> Optional<T> read(String key, Class<T> type) {
    return store.get(key).map(bytes -> Sealed.read(bytes, type, store.uri(key)));
  }

  private static String key(String folder, long number) {
    return String.format(Locale.ROOT, "%s%020d.json", folder, number);
  }
}
