package dev.lanternfish.tables.iceberg;

import static java.util.stream.Collectors.toMap;

import com.google.common.cache.Cache;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.iceberg.ManifestIndex.Candidate;
import dev.lanternfish.tables.io.Flights;
import dev.lanternfish.tables.spi.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.FileScanTask;

/**
 * Cuts the files of a scan into splits. Those of a manifest that is read whole are kept, so scans
 * share them, whatever their filters and through later commits. See journal/storms.md.
 */
final class SplitLists {
  private static final int SPLIT_BYTES = 300;

  /** A data file without its bounds, which for all of a table's files would not fit in memory. */
  record Uncut(
      ScanSource.File file,
      long rows,
      SplitRanges.Layout layout,
      List<Split.DeleteFile> deletes,
      List<Integer> partitionFields) {}

  /** A manifest never changes, and the columns that are read decide how its files are cut. */
  private record Key(String manifest, List<Integer> readFields, SplitRanges ranges) {}

  private final Cache<Key, List<Split>> kept =
      ManifestIndex.leastRecentlyUsed(Runtime.getRuntime().maxMemory() / 12 / SPLIT_BYTES)
          .<Key, List<Split>>weigher((_, splits) -> splits.size())
          .build();
  private final Flights<Key, List<Split>> flights = new Flights<>();
  private final ListingTurns turns = new ListingTurns(Runtime.getRuntime().availableProcessors());

  /** Gives what {@link #cut(List)} does for all the files that the manifests yield. */
  List<Split> of(
      List<Candidate> manifests, List<Integer> readFields, Function<FileScanTask, Uncut> describe) {
    List<Candidate> whole = new ArrayList<>();
    List<Candidate> partial = new ArrayList<>();
    manifests.forEach(each -> (each.isReadWhole().getAsBoolean() ? whole : partial).add(each));
    Function<Candidate, List<Uncut>> list =
        manifest -> manifest.files().get().map(describe).toList();
    Map<String, List<Uncut>> listed =
        inTurn(partial, () -> partial.stream().collect(toMap(Candidate::path, list)));
    var ranges =
        SplitRanges.of(
            whole.stream().mapToLong(each -> each.summary().rowGroups()).sum()
                + listed.values().stream().mapToLong(SplitLists::rowGroups).sum());
    Function<Candidate, Key> key = each -> new Key(each.path(), readFields, ranges);
    whole.removeIf(each -> kept.asMap().containsKey(key.apply(each)));
    Function<Candidate, List<Split>> splitsOf =
        each ->
            listed.get(each.path()) instanceof List<Uncut> files
                ? cut(files, ranges)
                : ManifestIndex.cached(
                    kept, flights, key.apply(each), () -> cut(list.apply(each), ranges));
    List<List<Split>> parts = inTurn(whole, () -> manifests.stream().map(splitsOf).toList());
    List<Split> splits = new ArrayList<>(parts.stream().mapToInt(List::size).sum());
    parts.forEach(splits::addAll);
    return splits;
  }

  private <T> T inTurn(List<Candidate> toList, Supplier<T> listing) {
    return turns.list(toList.stream().mapToLong(each -> each.summary().files()).sum(), listing);
  }

  /** Takes all the files of a scan. */
  static List<Split> cut(List<Uncut> files) {
    return cut(files, SplitRanges.of(rowGroups(files)));
  }

  private static long rowGroups(List<Uncut> files) {
    return files.stream().mapToLong(file -> file.layout.rowGroupEnds().length()).sum();
  }

  private static List<Split> cut(List<Uncut> files, SplitRanges ranges) {
    List<Split> splits = new ArrayList<>();
    for (Uncut each : files) {
      // The ranges cover the whole file, so each row group is read once whatever the offsets say.
      long start = 0;
      for (long end : ranges.ends(each.layout)) {
        long rows = Math.max(1, Math.round((double) each.rows * (end - start) / each.file.bytes()));
        splits.add(
            new Split(
                each.file,
                start,
                end - start,
                rows,
                each.deletes,
                List.of(),
                each.partitionFields));
        start = end;
      }
    }
    return splits;
  }
}
