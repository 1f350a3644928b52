package dev.lanternfish.calls.answers;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import dev.lanternfish.store.ObjectStore;
import java.util.Comparator;
import java.util.List;

/** One namespace's segments, as the store last listed them. */
final class SegmentListing {
  record Listed(Segment.Name name, ObjectStore.Listed file) {
    static final Comparator<Listed> SMALLEST_FIRST =
        Comparator.comparingLong(each -> each.file.size());

    static List<String> keys(List<Listed> files) {
      return files.stream().map(each -> each.file.key()).toList();
    }
  }

  private final ObjectStore store;
  private final long namespace;
  private volatile ImmutableListMultimap<Long, Listed> bySeries = ImmutableListMultimap.of();
  private volatile long begun;
  private long succeeded;

  SegmentListing(ObjectStore store, long namespace) {
    this.store = store;
    this.namespace = namespace;
  }

  static List<Listed> list(ObjectStore store, String prefix) {
    return parse(store.list(prefix));
  }

  /** Those of the files that are segments or runs. */
  static List<Listed> parse(List<ObjectStore.Listed> files) {
    return files.stream()
        .flatMap(file -> Segment.Name.parse(file.key()).map(n -> new Listed(n, file)).stream())
        .toList();
  }

  List<Listed> of(long series) {
    return bySeries.get(series);
  }

  /** From a listing that begins after this call, and that callers share. Oldest first. Blocks. */
  List<Listed> refresh() {
    long before = begun;
    synchronized (this) {
      if (succeeded <= before) {
        begun++;
        bySeries =
            Multimaps.index(
                list(store, CacheNamespace.prefix(namespace)), each -> each.name().series());
        succeeded = begun;
      }
      return bySeries.values().asList();
    }
  }
}
