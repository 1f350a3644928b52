package dev.lanternfish.calls.answers;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import dev.lanternfish.store.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The answers that several workers have bought in one round, as a few segments. Each buyer's lie
 * together in one of them, and its replacements in another.
 */
final class Pool {
  private static final int SEGMENT_BYTES = 8 << 20;
  private static final int UPLOADS_AT_ONCE = 4;

  /**
   * A segment that has some of a buyer's answers.
   *
   * @param sharedBits the shards in which it has other buyers' too. The buyer need not read the
   *     rest
   */
  record Part(String key, List<Long> sharedBits) {
    BitSet unshared() {
      return SegmentLoader.missing(Segment.allShards(), BitSet.valueOf(Longs.toArray(sharedBits)));
    }
  }

  private record Share(int buyer, List<Entry> entries, BitSet shards) {}

  private final long namespace;
  private final List<List<Share>> segments = new ArrayList<>();
  private final ListMultimap<Integer, Part> parts =
      Multimaps.synchronizedListMultimap(ArrayListMultimap.create());

  Pool(long namespace, List<List<Entry>> byBuyer) {
    this.namespace = namespace;
    for (boolean replaces : List.of(false, true)) {
      long bytes = SEGMENT_BYTES;
      for (int buyer = 0; buyer < byBuyer.size(); buyer++) {
        List<Entry> entries =
            byBuyer.get(buyer).stream().filter(entry -> entry.replaces() == replaces).toList();
        if (entries.isEmpty()) {
          continue;
        }
        if (bytes >= SEGMENT_BYTES) {
          segments.add(new ArrayList<>());
          bytes = 0;
        }
        segments.getLast().add(new Share(buyer, entries, Entry.shardsOf(entries)));
        bytes += Entry.size(entries);
      }
    }
  }

  /** Blocks. */
  List<AnswerFile> upload(ObjectStore store) {
    Queue<AnswerFile> files = new ConcurrentLinkedQueue<>();
    Concurrently.forEach(segments, UPLOADS_AT_ONCE, shares -> files.add(upload(store, shares)));
    return List.copyOf(files);
  }

  private AnswerFile upload(ObjectStore store, List<Share> shares) {
    List<List<Entry>> groups = Lists.transform(shares, Share::entries);
    List<Entry> all = groups.stream().flatMap(List::stream).toList();
    // Whatever the clock does, a name is no older than its answers.
    long newest = all.stream().mapToLong(Entry::storedAtMillis).max().orElseThrow();
    var name =
        Segment.Name.of(Math.max(newest + 1, System.currentTimeMillis()), Segment.newSeries(), all);
    String key = CacheNamespace.prefix(namespace) + name;
    byte[] content = Segment.encodeGroups(groups);
    store.put(key, content);

    for (Share share : shares) {
      BitSet shared = new BitSet();
      shares.stream()
          .filter(other -> other.buyer() != share.buyer())
          .forEach(other -> shared.or(other.shards()));
      parts.put(share.buyer(), new Part(key, Longs.asList(shared.toLongArray())));
    }
    return new AnswerFile(key, name, content.length);
  }

  /** Takes the buyer's position among those given, once all is uploaded. */
  List<Part> partsOf(int buyer) {
    return List.copyOf(parts.get(buyer));
  }
}
