package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.refresh.SourceChanges;
import dev.lanternfish.planner.refresh.TracedSource;
import dev.lanternfish.tables.spi.Split;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which rows of its source a materialized view was made from, as counts by first file. All rows of
 * one first file arrive in one commit, and from then on can only be deleted. So equal counts mean
 * the same rows, wherever merges have moved them, and two censuses tell a table's changes without
 * its older files.
 *
 * @param files by location
 */
record SourceCensus(SortedMap<String, Counts> files) {
  /** The coordinator holds a census, and a plan may name all its files. */
  private static final int MOST_COUNTS = 200_000;

  static final SourceCensus EMPTY = new SourceCensus(new TreeMap<>());

  /**
   * @param deletes the data file's delete files
   * @param rows its relevant rows, by first file
   */
  record Counts(List<String> deletes, Map<String, Long> rows) {}

  /** Reads only the files that differ from this census. Empty if there would be too many counts. */
  Optional<SourceCensus> update(TracedSource source, StatementScope scope) {
    SortedMap<String, Counts> present = new TreeMap<>();
    SortedSet<String> unread = new TreeSet<>();
    for (Split chain : scope.services().storage().splits(source.pruned())) {
      for (Split split : Iterables.concat(List.of(chain), chain.following())) {
        String file = split.file().uri();
        List<String> deletes = split.deletes().stream().map(delete -> delete.file().uri()).toList();
        if (files.get(file) instanceof Counts known && known.deletes.equals(deletes)) {
          present.put(file, known);
        } else if (unread.add(file)) {
          present.put(file, new Counts(deletes, new TreeMap<>()));
        }
      }
    }
    if (present.size() > MOST_COUNTS) {
      return Optional.empty();
    }
    if (!unread.isEmpty()) {
      Query census = source.census(unread);
      var bounded = new Query(new Rel.Limit(census.rel(), 0, MOST_COUNTS + 1), census.outputs());
      for (var row : new Queries(scope).collectAside(bounded)) {
        requireNonNull(present.get((String) row.get(0)))
            .rows
            .put((String) requireNonNull(row.get(1)), (Long) requireNonNull(row.get(2)));
      }
    }
    return present.values().stream().mapToLong(counts -> counts.rows.size()).sum() > MOST_COUNTS
        ? Optional.empty()
        : Optional.of(new SourceCensus(present));
  }

  /**
   * Empty if rows have come back, as they may in a table that is read {@code AS OF} a time.
   *
   * @param redone first files whose rows count as deleted and added again
   * @param retried first files with rows whose calls failed
   * @param marksAreFinal whether a row that is marked as deleted is surely in no other file
   */
  Optional<SourceChanges> changesSince(
      SourceCensus earlier, Set<String> redone, Set<String> retried, boolean marksAreFinal) {
    Map<String, Long> before = earlier.totals();
    Map<String, Long> now = totals();
    MapDifference<String, Long> difference =
        Maps.difference(Maps.filterKeys(before, file -> !redone.contains(file)), now);
    if (now.entrySet().stream()
        .anyMatch(file -> file.getValue() > before.getOrDefault(file.getKey(), Long.MAX_VALUE))) {
      return Optional.empty();
    }
    // What the counts would be if the new marks were all that had happened.
    Map<String, Long> afterMarks = new HashMap<>(before);
    SortedSet<String> markedFiles = new TreeSet<>();
    earlier.files.forEach(
        (file, then) -> {
          if (files.get(file) instanceof Counts counts && !counts.equals(then)) {
            markedFiles.add(file);
            then.rows.forEach(
                (first, rows) ->
                    afterMarks.merge(first, counts.rows.getOrDefault(first, 0L) - rows, Long::sum));
          }
        });
    Set<String> smaller = difference.entriesDiffering().keySet();
    SortedSet<String> marked =
        new TreeSet<>(
            Sets.filter(
                smaller,
                first -> marksAreFinal && Objects.equals(afterMarks.get(first), now.get(first))));
    return Optional.of(
        new SourceChanges(
            select(difference.entriesOnlyOnRight().keySet()),
            new TreeSet<>(Sets.union(difference.entriesOnlyOnLeft().keySet(), redone)),
            new TracedSource.Selection(marked, markedFiles),
            select(Sets.difference(smaller, marked)),
            select(Sets.intersection(retried, now.keySet()))));
  }

  long rowsLostSince(SourceCensus earlier) {
    Map<String, Long> now = totals();
    return earlier.totals().entrySet().stream()
        .mapToLong(file -> file.getValue() - now.getOrDefault(file.getKey(), 0L))
        .sum();
  }

  long rowsFirstIn(Set<String> firstFiles) {
    return Maps.filterKeys(totals(), firstFiles::contains).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** Those of the rows that these data files hold. */
  SortedSet<String> firstFilesIn(Set<String> dataFiles) {
    SortedSet<String> firstFiles = new TreeSet<>();
    Maps.filterKeys(files, dataFiles::contains)
        .values()
        .forEach(counts -> firstFiles.addAll(counts.rows.keySet()));
    return firstFiles;
  }

  private Map<String, Long> totals() {
    Map<String, Long> totals = new HashMap<>();
    files
        .values()
        .forEach(
            counts -> counts.rows.forEach((file, rows) -> totals.merge(file, rows, Long::sum)));
    return totals;
  }

  private TracedSource.Selection select(Set<String> firstFiles) {
    return new TracedSource.Selection(
        new TreeSet<>(firstFiles),
        new TreeSet<>(
            Maps.filterValues(
                    files, counts -> counts.rows.keySet().stream().anyMatch(firstFiles::contains))
                .keySet()));
  }
}
