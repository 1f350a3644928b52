package dev.lanternfish.calls.answers;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lanternfish.cluster.ShardAssignment;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The files that hold a namespace's answers. Readers open no others. See
 * journal/answers-without-listings.md.
 *
 * @param version its number in the store, or 0 if it was made from a listing and is not written yet
 * @param removed hashes of the keys that left it last, oldest first. A late addition of one of
 *     these is ignored
 * @param undeleted those among them whose files may still exist. They are not forgotten
 * @param removals rises by one with each removal
 */
record Manifest(
    long version,
    ImmutableMap<String, AnswerFile> files,
    ImmutableSet<Long> removed,
    ImmutableSet<Long> undeleted,
    long removals) {
  static final int MOST_REMOVED = 1024;

  /** For a writer that cannot say when its files were created. */
  static final long SINCE_UNKNOWN = 0;

  /**
   * Applying it twice does no harm.
   *
   * @param added the sizes of files that exist, by key
   * @param removed keys whose answers are in the added files, or have expired
   * @param since {@link #removals} of a version from before the added files were created
   */
  record Change(Map<String, Long> added, List<String> removed, long since) {
    static Change of(Collection<AnswerFile> added, List<String> removed, long since) {
      return new Change(
          added.stream().collect(ImmutableMap.toImmutableMap(AnswerFile::key, AnswerFile::size)),
          removed,
          since);
    }
  }

  /**
   * The start of a new history. Its count of removals lies far from that of any other, so no change
   * that was begun in one passes for a recent one in the other.
   */
  static Manifest first(Collection<Long> removed, long nowMillis) {
    return new Manifest(
        0,
        ImmutableMap.of(),
        ImmutableSet.copyOf(removed),
        ImmutableSet.copyOf(removed),
        (nowMillis << 16) + (1L << 32));
  }

  static long hash(String key) {
    return ShardAssignment.hash(key);
  }

  boolean isWritten() {
    return version > 0;
  }

  boolean names(String key) {
    return files.containsKey(key);
  }

  /** It remembers only the latest. */
  boolean hasRemoved(String key) {
    return removed.contains(hash(key));
  }

  boolean knows(String key) {
    return names(key) || hasRemoved(key);
  }

  /** Whether it still has every removal that followed that count. */
  boolean remembers(long since) {
    return since <= removals && removals - since <= removed.size();
  }

  List<AnswerFile> runs() {
    return files.values().stream().filter(AnswerFile::isRun).toList();
  }

  List<AnswerFile> segments() {
    return files.values().stream().filter(file -> !file.isRun()).toList();
  }

  /** Whether the change would leave it as it is. */
  boolean has(Change change) {
    return change.removed().stream().allMatch(this::hasRemoved)
        && change.added().entrySet().stream()
            .noneMatch(file -> lacks(file.getKey(), file.getValue()));
  }

  /** A file may have been cut off when it was entered, so its size can rise. */
  private boolean lacks(String key, long size) {
    return files.get(key) instanceof AnswerFile named ? named.size() < size : !hasRemoved(key);
  }

  /** The caller has made sure that the added files were not removed and forgotten. */
  Manifest with(Collection<Change> changes) {
    Map<String, AnswerFile> named = new LinkedHashMap<>(files);
    Set<Long> gone = new LinkedHashSet<>();
    for (Change change : changes) {
      change.added().entrySet().stream()
          .filter(file -> lacks(file.getKey(), file.getValue()))
          .flatMap(file -> AnswerFile.of(file.getKey(), file.getValue()).stream())
          .forEach(file -> named.put(file.key(), file));
    }
    for (Change change : changes) {
      change.removed().forEach(named::remove);
      change.removed().stream().filter(key -> !hasRemoved(key)).forEach(key -> gone.add(hash(key)));
    }
    return new Manifest(
        version,
        ImmutableMap.copyOf(named),
        Sets.union(removed, gone).immutableCopy(),
        Sets.union(undeleted, gone).immutableCopy(),
        removals + gone.size());
  }

  /** Notes that the files with these hashes are deleted, and forgets the oldest such removals. */
  Manifest withDeleted(Set<Long> deleted, int remembered) {
    ImmutableSet<Long> left = Sets.difference(undeleted, deleted).immutableCopy();
    long forgotten =
        removed.stream()
            .limit(Math.max(0, removed.size() - remembered))
            .takeWhile(hash -> !left.contains(hash))
            .count();
    return new Manifest(
        version,
        files,
        ImmutableSet.copyOf(Iterables.skip(removed, (int) forgotten)),
        left,
        removals);
  }

  Manifest asVersion(long number) {
    return new Manifest(number, files, removed, undeleted, removals);
  }
}
