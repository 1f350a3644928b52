package dev.lanternfish.calls.answers;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.calls.answers.Manifest.Change;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The versions of one namespace's {@link Manifest} in the store. Each is a new file, put if absent,
 * so any number of workers may race. Methods block, and any thread may use them.
 */
final class ManifestVersions {
  private static final Logger LOG = LoggerFactory.getLogger(ManifestVersions.class);

  private static final int MOST_ATTEMPTS = 100;

  /** A version that is listed so often and never given was torn, and not replaced. */
  private static final int MOST_DENIALS = 3;

  private static final int CHECKS_AT_ONCE = 8;

  /**
   * What one look at the store has found.
   *
   * @param listed the versions, oldest first
   */
  private record Seen(List<ObjectStore.Listed> listed, Manifest manifest) {
    long lastNumber() {
      return listed.isEmpty() ? 0 : ManifestFile.versionOf(listed.getLast().key());
    }
  }

  /**
   * @param refused the changes that were left out, because a file that they add does not exist
   */
  record Committed(Manifest manifest, Set<Change> refused) {}

  private final ObjectStore store;
  private final long namespace;
  private final InstantSource clock;
  private final int remembered;

  /** The hashes of the files that this object has deleted, which the next version will record. */
  private final Set<Long> deleted = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Seen last;
  private volatile long looksBegun;
  private long lookEnded;

  /**
   * @param remembered how many removals a version keeps, once their files are deleted
   */
  ManifestVersions(ObjectStore store, long namespace, InstantSource clock, int remembered) {
    this.remembered = remembered;
    this.store = store;
    this.namespace = namespace;
    this.clock = clock;
  }

  ManifestVersions(ObjectStore store, long namespace) {
    this(store, namespace, InstantSource.system(), Manifest.MOST_REMOVED);
  }

  /**
   * Has every change that was committed before this call. Callers share a look at the store. If no
   * sound version of today's format is the newest, or a newer one is seen to be lost, it is made
   * from a listing of all files.
   */
  Manifest read() {
    return sharedLook().manifest();
  }

  /** The same for a worker that may not have seen a version which the store has since lost. */
  Manifest readWithUnnamed() {
    Manifest named = read();
    List<AnswerFile> unnamed =
        named.isWritten()
            ? AnswerFile.list(store, namespace).stream()
                .filter(file -> !named.knows(file.key()))
                .toList()
            : List.of();
    return unnamed.isEmpty()
        ? named
        : named.with(List.of(Change.of(unnamed, List.of(), named.removals()))).asVersion(0);
  }

  private Seen sharedLook() {
    long before = looksBegun;
    synchronized (this) {
      return lookEnded > before && last instanceof Seen seen ? seen : look(null);
    }
  }

  /** The written version that was seen last. It asks nothing of the store. */
  Optional<Manifest> lastSeen() {
    return Optional.ofNullable(last).map(Seen::manifest).filter(Manifest::isWritten);
  }

  /** When that was written, by the store's clock. */
  Instant lastWritten() {
    return last instanceof Seen seen && !seen.listed().isEmpty()
        ? seen.listed().getLast().modified()
        : Instant.EPOCH;
  }

  /**
   * @param own what this object has just written, which need not be read back
   */
  private synchronized Seen look(@Nullable Manifest own) {
    looksBegun = looksBegun + 1;
    Multiset<String> denied = HashMultiset.create();
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      List<ObjectStore.Listed> listed = list();
      if (newest(listed, own, denied) instanceof Manifest newest) {
        Manifest whole = newest.isWritten() ? newest : withListedFiles(newest);
        // A listing of the files may miss some while a newer version has them deleted.
        if (newest.isWritten() || list().equals(listed)) {
          var seen = new Seen(listed, whole);
          last = seen;
          lookEnded = looksBegun;
          return seen;
        }
      }
    }
    throw contended();
  }

  private List<ObjectStore.Listed> list() {
    return store.list(ManifestFile.prefix(namespace)).stream()
        .filter(file -> ManifestFile.isOurs(file.key()))
        .toList();
  }

  /** Null if the store does not give it, as when a newer version has replaced it. */
  private @Nullable Manifest newest(
      List<ObjectStore.Listed> listed, @Nullable Manifest own, Multiset<String> denied) {
    if (listed.isEmpty()) {
      return Manifest.first(List.of(), clock.millis());
    }
    String key = listed.getLast().key();
    if (own != null && own.version() == ManifestFile.versionOf(key)) {
      return own;
    }
    if (last instanceof Seen seen
        && seen.manifest().isWritten()
        && seen.listed().getLast().equals(listed.getLast())) {
      return seen.manifest();
    }
    try {
      Optional<Manifest> found = fetch(store, key, clock.millis());
      if (found.isPresent() && last instanceof Seen seen && lacksFiles(found.get(), seen)) {
        LOG.warn("a later manifest of answers than {} is missing", store.uri(key));
        Set<Long> removed = Sets.union(found.get().removed(), seen.manifest().removed());
        // What it names stays named, so that a missing file is still noticed.
        return Manifest.first(removed, clock.millis())
            .with(List.of(Change.of(found.get().files().values(), List.of(), 0)));
      }
      if (found.isPresent() || denied.add(key, 1) < MOST_DENIALS) {
        return found.orElse(null);
      }
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
    }
    LOG.warn("passing over a damaged manifest of answers: {}", store.uri(key));
    // Another worker may be about to delete what an earlier version has removed.
    Set<Long> removed =
        listed.reversed().stream()
            .skip(1)
            .flatMap(earlier -> fetchIfSound(store, earlier.key()).stream())
            .findFirst()
            .map(Manifest::removed)
            .orElse(ImmutableSet.of());
    return Manifest.first(removed, clock.millis());
  }

  /**
   * Whether a version has never heard of a file that an earlier look found, which means that the
   * store has lost another. A removal is forgotten only once its file is deleted.
   */
  private boolean lacksFiles(Manifest found, Seen earlier) {
    Set<String> unknown =
        Sets.filter(earlier.manifest().files().keySet(), key -> !found.knows(key));
    return found.isWritten()
        && !unknown.isEmpty()
        && AnswerFile.list(store, namespace).stream()
            .anyMatch(file -> unknown.contains(file.key()));
  }

  /** Empty if the version is gone. Fails if it is damaged. */
  static Optional<Manifest> fetch(ObjectStore store, String key, long nowMillis) {
    return store
        .get(key)
        .map(bytes -> Sealed.read(bytes, ManifestFile.class, store.uri(key)).manifest(nowMillis));
  }

  static Optional<Manifest> fetchIfSound(ObjectStore store, String key) {
    try {
      return fetch(store, key, System.currentTimeMillis());
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Manifest withListedFiles(Manifest start) {
    return start.with(List.of(Change.of(AnswerFile.list(store, namespace), List.of(), 0)));
  }

  /** Returns once the newest version has the changes, or has refused them. */
  @CanIgnoreReturnValue
  Committed commit(List<Change> changes) {
    return commit(changes, sharedLook(), true);
  }

  /** The same, but it saves a listing if no other worker has written since the last look. */
  Committed commitOnLastSeen(List<Change> changes) {
    return last instanceof Seen seen && seen.manifest().isWritten()
        ? commit(changes, seen, false)
        : commit(changes);
  }

  /** A write may take a number that was used and deleted, so only a listing confirms it. */
  private Committed commit(List<Change> changes, Seen start, boolean isNewest) {
    Seen base = start;
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      Manifest old = base.manifest();
      Set<Change> refused = new HashSet<>();
      List<Change> due = new ArrayList<>();
      changes.stream()
          .filter(change -> !old.has(change))
          .forEach(change -> (mayApply(change, old) ? due : refused).add(change));
      Manifest own = null;
      if (!due.isEmpty() || !(old.isWritten() || old.files().isEmpty())) {
        Manifest next =
            old.with(due).withDeleted(deleted, remembered).asVersion(base.lastNumber() + 1);
        String key = ManifestFile.key(namespace, next.version());
        own = store.putIfAbsent(key, ManifestFile.seal(next)) ? next : null;
      } else if (isNewest || attempt > 0) {
        deleted.retainAll(old.undeleted());
        return new Committed(old, refused);
      }
      base = look(own);
    }
    throw contended();
  }

  /** A late change may add a file that has been merged away, deleted and forgotten since. */
  private boolean mayApply(Change change, Manifest base) {
    if (base.remembers(change.since())) {
      return true;
    }
    var allExist = new AtomicBoolean(true);
    Concurrently.forEach(
        change.added().keySet().stream().filter(key -> !base.knows(key)).toList(),
        CHECKS_AT_ONCE,
        key -> allExist.compareAndSet(store.stat(key).isEmpty(), false));
    return allExist.get();
  }

  /**
   * What a listing of all files has found.
   *
   * @param leftOver the keys of files that were removed, and are not deleted yet
   * @param missing the keys that the manifest names and the listing lacks
   */
  record Sweep(Manifest manifest, List<String> leftOver, List<String> missing) {}

  /** Enters the files whose writers were lost before they could. It never deletes one. */
  Sweep sweep() {
    Manifest before = read();
    if (!before.isWritten() && before.files().isEmpty()) {
      return new Sweep(before, List.of(), List.of());
    }
    List<AnswerFile> files = AnswerFile.list(store, namespace);
    Set<String> keys = Set.copyOf(AnswerFile.keys(files));
    deleted.addAll(
        Sets.difference(before.undeleted(), keys.stream().map(Manifest::hash).collect(toSet())));
    // One change for each, so that a file which has gone meanwhile holds back no other.
    List<Change> changes =
        files.stream()
            .filter(file -> !before.hasRemoved(file.key()))
            .map(file -> Change.of(List.of(file), List.of(), before.removals()))
            .toList();
    Manifest after = commitOnLastSeen(changes).manifest();
    return new Sweep(
        after,
        keys.stream().filter(after::hasRemoved).toList(),
        Sets.difference(before.files().keySet(), keys).stream().filter(after::names).toList());
  }

  /**
   * Deletes files that have left the manifest. The versions that name them go first, so that the
   * loss of a newer one does not make them look missing.
   *
   * @param removedBy a version that lacks them
   */
  void delete(List<String> keys, long removedBy) {
    Seen now = sharedLook();
    if (now.manifest().isWritten()) {
      deleteVersions(now, removedBy);
      List<String> gone = keys.stream().filter(now.manifest()::hasRemoved).toList();
      store.deleteAll(gone);
      gone.forEach(key -> deleted.add(Manifest.hash(key)));
    }
  }

  /** How many versions the last look found. */
  int count() {
    return last instanceof Seen seen ? seen.listed().size() : 0;
  }

  /** Deletes all but so many of the newest versions. */
  void keepNewest(int count) {
    if (last instanceof Seen seen && seen.manifest().isWritten()) {
      deleteVersions(seen, seen.lastNumber() - count + 1);
    }
  }

  private void deleteVersions(Seen seen, long before) {
    long first = Math.min(before, seen.lastNumber());
    Map<Boolean, List<ObjectStore.Listed>> isOld =
        seen.listed().stream()
            .collect(partitioningBy(file -> ManifestFile.versionOf(file.key()) < first));
    List<ObjectStore.Listed> old = isOld.getOrDefault(true, List.of());
    if (!old.isEmpty()) {
      store.deleteAll(Lists.transform(old, ObjectStore.Listed::key));
      synchronized (this) {
        if (seen.equals(last)) {
          last = new Seen(isOld.getOrDefault(false, List.of()), seen.manifest());
        }
      }
    }
  }

  /** For tools, while no worker reads the removed files: commits, and deletes them at once. */
  void apply(Change change) {
    Committed committed = commit(List.of(change));
    if (!committed.refused().isEmpty()) {
      throw StoreException.missing(store.uri(change.added().keySet().iterator().next()));
    }
    delete(change.removed(), committed.manifest().version());
  }

  private StoreException contended() {
    return StoreException.unclear(
        "other workers keep changing the manifest in " + CacheNamespace.runPrefix(namespace), null);
  }
}
