package dev.lanternfish.calls.answers;

import com.google.common.collect.Sets;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads back answers that the index has and the disk lacks, and keeps their neighbours too. */
final class SeriesReader {
  private final ObjectStore store;
  private final LocalAnswers local;
  private final long namespace;
  private final RunCache cache;

  SeriesReader(ObjectStore store, LocalAnswers local, long namespace, RunCache cache) {
    this.store = store;
    this.local = local;
    this.namespace = namespace;
    this.cache = cache;
  }

  /**
   * The newest answers to keys that the index has in a series. That may be newer than the manifest
   * that this node has, or merged into a run since. Blocks, and fails if it cannot tell.
   */
  Map<CallKey, Stored> read(long series, Set<CallKey> keys) {
    try {
      Map<CallKey, Stored> found = readWithRuns(runs().segmentsOf(series), keys);
      if (areNewest(keys, found)) {
        return found;
      }
    } catch (StoreException e) {
      // Any failure but that of a merged segment comes again.
    }
    Manifest manifest = runs().refresh();
    List<AnswerFile> segments = runs().segmentsOf(series);
    Map<CallKey, Stored> found = readWithRuns(segments, keys);
    // An answer that its buyer has passed on bears the series of that buyer's spool.
    return segments.isEmpty() && !areNewest(keys, found)
        ? readWithRuns(manifest.segments().reversed(), keys)
        : found;
  }

  private Runs runs() {
    return cache.of(namespace);
  }

  private static BitSet shardsOf(Set<CallKey> keys) {
    BitSet shards = new BitSet();
    keys.forEach(key -> shards.set(key.shard()));
    return shards;
  }

  private boolean areNewest(Set<CallKey> keys, Map<CallKey, Stored> found) {
    return keys.stream()
        .allMatch(
            key ->
                found.get(key) instanceof Stored stored
                    && !local.isReplaced(namespace, key, stored.storedAtMillis()));
  }

  private Map<CallKey, Stored> readWithRuns(List<AnswerFile> segments, Set<CallKey> keys) {
    Map<CallKey, Stored> found = readSegments(segments, keys);
    if (found.size() < keys.size()) {
      runs().search(shardsOf(keys));
    }
    return runs().read(keys, found);
  }

  private Map<CallKey, Stored> readSegments(List<AnswerFile> segments, Set<CallKey> keys) {
    BitSet shards = shardsOf(keys);
    Map<CallKey, Stored> found = new HashMap<>();
    for (AnswerFile segment : segments) {
      if (segment.name().mayHoldAny(shards) && !areNewest(keys, found)) {
        readSegment(segment, shards, entries -> take(segment.name().series(), entries, keys, found))
            .ifPresent(
                loss ->
                    Sets.difference(keys, found.keySet())
                        .forEach(key -> runs().losses.noteUnread(key, loss)));
      }
    }
    // Where the newest answer is damaged, the series may still have the one that it replaced.
    List<Entry> entries =
        found.entrySet().stream().map(each -> Entry.of(each.getKey(), each.getValue())).toList();
    return local.unreplaced(namespace, entries).stream()
        .collect(Collectors.toMap(Entry::key, Entry::stored));
  }

  /** Returns an error that names it, if it is missing or damaged. */
  private Optional<SqlException> readSegment(
      AnswerFile segment, BitSet shards, Consumer<List<Entry>> reader) {
    try {
      return segment.read(store, file -> new SegmentReader(store, file).entries(shards, reader))
          ? Optional.empty()
          : Optional.of(StoreException.damaged(store.uri(segment.key()), null));
    } catch (StoreException e) {
      if (e.state() != SqlState.UNDEFINED_FILE
          || !runs().refresh().names(segment.key())
          || !AnswerFile.isMissing(store, segment.key())) {
        throw e;
      }
      return Optional.of(e);
    }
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
