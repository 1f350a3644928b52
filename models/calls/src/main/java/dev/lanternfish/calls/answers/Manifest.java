package dev.lanternfish.calls.answers;

import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of answers that a namespace should have. It only serves to notice one that is missing:
 * look-ups read whatever the store lists, so losing it hides no answer. Each version is a new file.
 *
 * @param removed hashes of the latest keys that were merged away, whose writers may be late to add
 *     them
 * @param notesExpiry whether expired files are removed from it before they are deleted. Earlier
 *     releases went by the time in a file's name
 */
record Manifest(List<String> files, List<Long> removed, boolean notesExpiry) {
  private static final Logger LOG = LoggerFactory.getLogger(Manifest.class);
  private static final Manifest EMPTY = new Manifest(List.of(), List.of(), true);
  private static final int MOST_REMOVED = 1024;
  private static final int MOST_ATTEMPTS = 100;

  /** Its leading zero puts it before the runs in a listing. */
  private static final Pattern KEY =
      Pattern.compile(CacheNamespace.RUNS + "(\\p{XDigit}{16})/(0\\d{11})\\.manifest");

  static boolean isOurs(String key) {
    return KEY.matcher(key).matches();
  }

  /** Files are added once they exist, and removed before they are deleted. Blocks. */
  static void update(
      ObjectStore store, long namespace, List<String> added, List<String> removed, long nowMillis) {
    String prefix = CacheNamespace.runPrefix(namespace);
    // A write may take a number that was used and deleted, so only the newest version confirms it.
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      List<String> keys = store.list(prefix).stream().map(ObjectStore.Listed::key).toList();
      List<String> versions = keys.stream().filter(Manifest::isOurs).toList();
      Manifest last = versions.isEmpty() ? EMPTY : readToReplace(store, versions.getLast());
      if (last == null) {
        continue;
      }
      Manifest next = last.with(last.stillToAdd(store, namespace, added, keys), removed, nowMillis);
      if (next.equals(last)) {
        versions.reversed().stream().skip(1).forEach(store::delete);
        return;
      }
      long number =
          versions.isEmpty()
              ? 0
              : Long.parseLong(KEY.matcher(versions.getLast()).replaceFirst("$2"));
      store.putIfAbsent(prefix + "%012d.manifest".formatted(number + 1), Sealed.write(next));
    }
    throw StoreException.unclear("other workers keep changing the manifest in " + prefix, null);
  }

  /** Fails if the file is damaged or, if it is the newest version, names a file that is missing. */
  static void verify(ObjectStore store, String key, long nowMillis) {
    Manifest manifest = read(store, key).orElse(EMPTY).with(List.of(), List.of(), nowMillis);
    Set<String> unlisted = new LinkedHashSet<>(manifest.files());
    manifest.files().stream()
        .map(Manifest::folderOf)
        .distinct()
        .forEach(folder -> store.list(folder).forEach(file -> unlisted.remove(file.key())));
    // A merge writes a new version before it deletes anything.
    if (unlisted.isEmpty() || isReplaced(store, key)) {
      return;
    }
    List<String> missing = unlisted.stream().filter(file -> store.stat(file).isEmpty()).toList();
    if (!missing.isEmpty() && !isReplaced(store, key)) {
      throw new SqlException(
          SqlState.UNDEFINED_FILE,
          "%s: restore what is missing, or delete \"%s\" to go on without those answers"
              .formatted(
                  missing.stream()
                      .map(file -> StoreException.missing(store.uri(file)).getMessage())
                      .collect(Collectors.joining(", ")),
                  store.uri(key)));
    }
  }

  private static boolean isReplaced(ObjectStore store, String key) {
    return versions(store, folderOf(key)).stream().anyMatch(other -> other.compareTo(key) > 0);
  }

  private static String folderOf(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }

  /** An error that names the files which the namespace should have and lacks. Blocks. */
  static Optional<SqlException> missingFiles(ObjectStore store, long namespace) {
    try {
      versions(store, CacheNamespace.runPrefix(namespace)).reversed().stream()
          .limit(1)
          .forEach(newest -> verify(store, newest, System.currentTimeMillis()));
      return Optional.empty();
    } catch (SqlException e) {
      if (e.state() != SqlState.UNDEFINED_FILE) {
        throw e;
      }
      return Optional.of(e);
    }
  }

  /**
   * The files that the newest manifest among the keys names: none if there is no sound one. Empty
   * if a newer version has replaced it. Blocks.
   */
  static Optional<List<String>> expectedFiles(ObjectStore store, List<String> keys) {
    List<String> versions = keys.stream().filter(Manifest::isOurs).toList();
    try {
      return (versions.isEmpty() ? Optional.of(EMPTY) : read(store, versions.getLast()))
          .map(
              manifest ->
                  manifest.expected(System.currentTimeMillis() + RunListing.CLOCK_SKEW.toMillis()));
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return Optional.of(List.of());
    }
  }

  /** An empty one if the namespace has no sound one. Blocks. */
  static Manifest newest(ObjectStore store, long namespace) {
    String prefix = CacheNamespace.runPrefix(namespace);
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      List<String> versions = versions(store, prefix);
      Manifest last = versions.isEmpty() ? EMPTY : readToReplace(store, versions.getLast());
      if (last != null) {
        return last;
      }
    }
    throw StoreException.unclear("workers keep changing the manifest in " + prefix, null);
  }

  /** It remembers only the latest. */
  boolean hasRemoved(String key) {
    return removed.contains(ShardAssignment.hash(key));
  }

  /** Once removals are being forgotten, only a listing can tell that a file was merged away. */
  private List<String> stillToAdd(
      ObjectStore store, long namespace, List<String> added, List<String> runs) {
    if (removed.size() < MOST_REMOVED || Set.copyOf(files).containsAll(added)) {
      return added;
    }
    Set<String> listed = new LinkedHashSet<>(runs);
    if (!added.stream().allMatch(CacheNamespace::isRun)) {
      store.list(CacheNamespace.prefix(namespace)).forEach(file -> listed.add(file.key()));
    }
    return added.stream().filter(listed::contains).toList();
  }

  private Manifest with(List<String> added, List<String> gone, long nowMillis) {
    Set<Long> hashes = new LinkedHashSet<>(removed);
    gone.forEach(key -> hashes.add(ShardAssignment.hash(key)));
    return new Manifest(
        Stream.concat(expected(nowMillis).stream(), added.stream())
            .distinct()
            .filter(key -> !hashes.contains(ShardAssignment.hash(key)))
            .toList(),
        hashes.stream().skip(Math.max(0, hashes.size() - MOST_REMOVED)).toList(),
        true);
  }

  private List<String> expected(long nowMillis) {
    return notesExpiry
        ? files
        : files.stream()
            .filter(key -> !isExpired(key, AnswerLifetime.AS_WRITTEN, nowMillis))
            .toList();
  }

  static boolean isExpired(String key, AnswerLifetime lifetime, long nowMillis) {
    return Segment.Name.parse(key).filter(name -> name.expiry(lifetime) <= nowMillis).isPresent();
  }

  private static List<String> versions(ObjectStore store, String prefix) {
    return store.list(prefix).stream()
        .map(ObjectStore.Listed::key)
        .filter(Manifest::isOurs)
        .toList();
  }

  private static Optional<Manifest> read(ObjectStore store, String key) {
    return store.get(key).map(bytes -> Sealed.read(bytes, Manifest.class, store.uri(key)));
  }

  /** Null if a newer version has replaced it. */
  private static @Nullable Manifest readToReplace(ObjectStore store, String key) {
    try {
      return read(store, key).orElse(null);
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      LOG.warn("passing over a manifest of answers: {}", e.getMessage());
      return EMPTY;
    }
  }
}
