package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.answers.SegmentListing.Listed;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads back answers that the index has and the disk lacks, and keeps their neighbours too. */
final class SeriesReader implements ReadThrough.Source {
  private final ObjectStore store;
  private final LocalAnswers local;
  private final long namespace;
  private final SegmentListing listing;

  SeriesReader(ObjectStore store, LocalAnswers local, long namespace, SegmentListing listing) {
    this.store = store;
    this.local = local;
    this.namespace = namespace;
    this.listing = listing;
  }

  @Override
  public Map<CallKey, Stored> read(long series, Set<CallKey> keys) {
    try {
      Map<CallKey, Stored> found = readListed(series, keys);
      if (found.size() == keys.size()) {
        return found;
      }
    } catch (StoreException e) {
      // The series may have been merged since it was listed. Any other failure comes again.
    }
    listing.refresh();
    return readListed(series, keys);
  }

  private Map<CallKey, Stored> readListed(long series, Set<CallKey> keys) {
    BitSet shards = new BitSet();
    keys.forEach(key -> shards.set(key.shard()));
    Map<CallKey, Stored> found = new HashMap<>();
    for (Listed segment : listing.of(series)) {
      if (segment.name().mayHoldAny(shards)) {
        new SegmentReader(store, segment.file())
            .entries(shards, entries -> take(series, entries, keys, found));
        if (found.size() == keys.size() && areNewest(keys)) {
          break;
        }
      }
    }
    // Where the newest answer is damaged, the series may still have the one that it replaced.
    List<Entry> entries =
        found.entrySet().stream().map(each -> Entry.of(each.getKey(), each.getValue())).toList();
    return local.unreplaced(namespace, entries).stream()
        .collect(Collectors.toMap(Entry::key, Entry::stored));
  }

  /** Only the answer that the index knows is restored, and a later segment may have that one. */
  private boolean areNewest(Set<CallKey> keys) {
    return local.get(namespace, List.copyOf(keys)).stream()
        .allMatch(LocalAnswers.Found.Here.class::isInstance);
  }

  private void take(
      long series, List<Entry> entries, Set<CallKey> keys, Map<CallKey, Stored> found) {
    for (Entry entry : entries) {
      if (keys.contains(entry.key())) {
        found.merge(
            entry.key(),
            entry.stored(),
            (one, other) -> one.storedAtMillis() > other.storedAtMillis() ? one : other);
      }
    }
    local.restore(namespace, series, entries);
  }
}
