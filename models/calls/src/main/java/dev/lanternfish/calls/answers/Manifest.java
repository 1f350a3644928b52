package dev.lanternfish.calls.answers;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lanternfish.calls.answers.Buyers.Purchase;
import dev.lanternfish.cluster.ShardAssignment;
import java.util.ArrayList;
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
    long removals,
    Buyers buyers) {
  static final int MOST_REMOVED = 1024;

  /** For a writer that cannot say when its files were created. */
  static final long SINCE_UNKNOWN = 0;

  /**
   * Applying it twice does no harm.
   *
   * @param added the sizes of files that exist, by key
   * @param removed keys whose answers are in the added files, or have expired
   * @param since {@link #removals} of a version from before the added files were created
   * @param purchases who bought the added answers, if that is known. A merge has none
   */
  record Change(
      Map<String, Long> added, List<String> removed, long since, List<Purchase> purchases) {
    Change(Map<String, Long> added, List<String> removed, long since) {
      this(added, removed, since, List.of());
    }

    Change boughtBy(List<Purchase> buyers) {
      return new Change(added, removed, since, buyers);
    }

    /** What it adds to the answers, as opposed to moving them. */
    private List<Purchase> additions(List<AnswerFile> newFiles) {
      if (!removed.isEmpty() || newFiles.isEmpty()) {
        return List.of();
      }
      return purchases.isEmpty()
          ? Lists.transform(
              newFiles, file -> Purchase.of(Buyers.UNKNOWN, file.name().possibleShards()))
          : purchases;
    }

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
        (nowMillis << 16) + (1L << 32),
        Buyers.NONE);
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
    List<Purchase> purchases = new ArrayList<>();
    for (Change change : changes) {
      List<AnswerFile> added =
          change.added().entrySet().stream()
              .filter(file -> lacks(file.getKey(), file.getValue()))
              .flatMap(file -> AnswerFile.of(file.getKey(), file.getValue()).stream())
              .toList();
      added.forEach(file -> named.put(file.key(), file));
      purchases.addAll(change.additions(added));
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
        removals + gone.size(),
        // Both rise, and the second differs between histories.
        buyers.with(purchases, version + removals));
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
        removals,
        buyers);
  }

  Manifest asVersion(long number) {
    return new Manifest(number, files, removed, undeleted, removals, buyers);
  }
}
