package dev.lanternfish.tables.load;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The catalog's entry for what a table has loaded with {@code only_new}. The files are listed in
 * segments, which lie among the table's files and never change. See journal/loading-once.md.
 *
 * @param segments oldest first. A later one overrides what an earlier one says of a file or a
 *     column.
 * @param feeds those that 0.4.0 kept here, which any segment overrides
 */
public record LoadRecord(List<Segment> segments, List<FormerFeed> feeds) {
  /** The table's folder follows, which a rename or a TRUNCATE keeps. */
  public static final String PREFIX = "loaded-files/";

  public static final LoadRecord EMPTY = new LoadRecord(List.of(), List.of());

  private static final int MERGED_AT_ONCE = 8;

  /** A list of so many files, under a key of the store. */
  public record Segment(String key, int files, long bytes) {}

  public static LoadRecord of(CatalogSnapshot catalog, String folder) {
    return catalog.get(PREFIX + folder, LoadRecord.class).orElse(EMPTY);
  }

  /** The segments of all tables. */
  public static List<Segment> segmentsIn(CatalogSnapshot catalog) {
    return catalog.list(PREFIX, LoadRecord.class).values().stream()
        .flatMap(each -> each.segments.stream())
        .toList();
  }

  public static Change drop(CatalogSnapshot catalog, String folder) {
    return catalog.contains(PREFIX + folder) ? Change.NONE.delete(PREFIX + folder) : Change.NONE;
  }

  /**
   * The last segments, if there are enough to merge. One is rewritten only once as many files have
   * followed it, so a file is rewritten a logarithmic number of times.
   */
  List<Segment> dueForMerge() {
    int first = segments.size();
    long later = 0;
    for (int i = segments.size() - 1; i >= 0; i--) {
      first = segments.get(i).files <= later ? i : first;
      later += segments.get(i).files;
    }
    return segments.size() - first < MERGED_AT_ONCE
        ? List.of()
        : segments.subList(first, segments.size());
  }

  /** Unchanged if another writer has merged some of the parts first. */
  LoadRecord merging(List<Segment> parts, Segment merged) {
    int start = Collections.indexOfSubList(segments, parts);
    if (start < 0) {
      return this;
    }
    List<Segment> fewer = new ArrayList<>(segments);
    fewer.subList(start, start + parts.size()).clear();
    fewer.add(start, merged);
    return new LoadRecord(fewer, feeds);
  }

  LoadRecord adding(Segment segment) {
    return new LoadRecord(Stream.concat(segments.stream(), Stream.of(segment)).toList(), feeds);
  }
}
