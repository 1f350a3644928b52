package dev.lanternfish.calls.answers;

import com.google.common.collect.Maps;
import dev.lanternfish.calls.answers.ValueFiles.Spool;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes paid answers to the store, by way of the spool on this node's disk. Each upload adds a
 * small segment to a series. Now and then the whole series replaces them, so that the number of
 * files follows their bytes and not the time.
 */
final class SegmentWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
  private static final int MOST_PARTS = 20;

  /** Parts of this size are not worth merging. */
  private static final int LARGE_PART_BYTES = 1 << 20;

  /** What the store has of one spool file. */
  private static final class Uploaded {
    final List<Segment.Name> parts = new ArrayList<>();
    int bytes;
  }

  /** Answers that the disk refused. */
  private record Unspooled(long namespace, long series, List<Entry> entries) {}

  private record Part(long namespace, Segment.Name name) {
    String key() {
      return CacheNamespace.prefix(namespace) + name;
    }
  }

  private final ObjectStore store;
  private final LocalAnswers local;
  private final LongPredicate retired;
  private final LongConsumer onUpload;
  private final Map<Integer, Uploaded> uploaded = new HashMap<>();
  private final Queue<Unspooled> unspooled = new ConcurrentLinkedQueue<>();
  private final BlockingQueue<Part> replacedParts = new LinkedBlockingQueue<>();
  private final Object deleting = new Object();
  private final Map<String, Long> unrecorded = new ConcurrentHashMap<>();

  /** For each unrecorded segment of replacements, when the last upload before it began. */
  private final Map<String, Long> unprotectedSince = new ConcurrentHashMap<>();

  private final AtomicLong heapBytes = new AtomicLong();
  private final AtomicLong segments = new AtomicLong();
  private volatile long uploadedAtNanos = System.nanoTime();

  private long lastCreated;
  private boolean failing;

  /**
   * @param retired tells the namespaces that must stay out of the store
   * @param onUpload is told the namespace of each attempt
   */
  SegmentWriter(
      ObjectStore store, LocalAnswers local, LongPredicate retired, LongConsumer onUpload) {
    this.store = store;
    this.local = local;
    this.retired = retired;
    this.onUpload = onUpload;
  }

  /** Returns the answers' series. It never waits for the store, and never drops one. */
  long add(long namespace, List<Entry> entries) {
    try {
      return local.spool(namespace, entries);
    } catch (IOException e) {
      LOG.debug("could not spool answers", e);
      long series = Segment.newSeries();
      local.copy(namespace, series, entries);
      heapBytes.addAndGet(Entry.size(entries));
      unspooled.add(new Unspooled(namespace, series, entries));
      return series;
    }
  }

  long heapBytes() {
    return heapBytes.get();
  }

  /**
   * When the last upload that left nothing behind began. Replacements count as left behind, and so
   * keep their replicas, until the loss of their file would be noticed.
   */
  long uploadedAtNanos() {
    long latest = uploadedAtNanos;
    return unprotectedSince.values().stream().reduce(latest, Math::min);
  }

  private void noteRecorded(String key) {
    unrecorded.remove(key);
    unprotectedSince.remove(key);
  }

  /**
   * Hands over, by namespace, the keys of segments whose loss must be noticed, each until that
   * works: those that it will not merge, and all that replace answers.
   */
  void reportLasting(BiConsumer<Long, List<String>> listener) {
    Map<Long, List<String>> byNamespace = new HashMap<>();
    unrecorded.forEach(
        (key, namespace) ->
            byNamespace.computeIfAbsent(namespace, _ -> new ArrayList<>()).add(key));
    byNamespace.forEach(
        (namespace, keys) -> {
          listener.accept(namespace, keys);
          keys.forEach(this::noteRecorded);
        });
  }

  /** How many it has written. */
  long segments() {
    return segments.get();
  }

  /** Copies all that was added so far, and says whether that worked. */
  boolean upload() {
    long began = System.nanoTime();

    try {
      while (unspooled.peek() instanceof Unspooled next) {
        upload(next);
      }
      for (Spool spool : local.values.spools()) {
        upload(spool);
      }
      local.completeSpoolsIfMany();
      noteFailing(false, "");
      uploadedAtNanos = began;

      return true;
    } catch (IOException | RuntimeException e) {
      noteFailing(true, String.valueOf(e.getMessage()));

      return false;
    }
  }

  /**
   * Once this returns, nothing more is written for a namespace that was retired before the call.
   */
  synchronized void awaitOpenUpload() {}

  private synchronized void upload(Unspooled next) {
    if (unspooled.peek() == next) {
      write(next.namespace(), next.series(), next.entries());
      unspooled.remove();
      heapBytes.addAndGet(-Entry.size(next.entries()));
    }
  }

  private synchronized void upload(Spool spool) throws IOException {
    Uploaded so = uploaded.computeIfAbsent(spool.file(), _ -> new Uploaded());
    int parts = so.parts.size() + (spool.size() > so.bytes ? 1 : 0);
    boolean merge =
        parts > MOST_PARTS
            || (spool.complete() && parts > 1 && spool.size() / parts < LARGE_PART_BYTES);
    if (merge || spool.size() > so.bytes) {
      List<Entry> entries = Entry.salvage(local.values.read(spool, merge ? 0 : so.bytes));
      List<Segment.Name> replaced = merge ? List.copyOf(so.parts) : List.of();
      so.parts.addAll(write(spool.namespace(), spool.series(), entries));
      so.bytes = spool.size();
      so.parts.removeAll(replaced);
      // If the disk has damaged an answer, its part has the only sound copy.
      if (Entry.size(entries) == spool.size()) {
        replaced.forEach(part -> replacedParts.add(new Part(spool.namespace(), part)));
      }
    }
    if (spool.complete()) {
      so.parts.forEach(
          part ->
              unrecorded.put(CacheNamespace.prefix(spool.namespace()) + part, spool.namespace()));
      uploaded.remove(spool.file());
      local.values.release(spool);
    }
  }

  /**
   * Replacements get a segment of their own. If that becomes unreadable, it casts doubt only on the
   * shards that they are in.
   */
  private List<Segment.Name> write(long namespace, long series, List<Entry> entries) {
    List<Segment.Name> names = new ArrayList<>();
    for (List<Entry> kind :
        entries.stream().collect(Collectors.partitioningBy(Entry::replaces)).values()) {
      if (!kind.isEmpty() && !retired.test(namespace)) {
        names.add(writeSegment(namespace, series, kind));
      }
    }
    return names;
  }

  private Segment.Name writeSegment(long namespace, long series, List<Entry> entries) {
    int generation = local.index.generation();
    long newest = entries.stream().mapToLong(Entry::storedAtMillis).max().orElseThrow();
    // Whatever the clock does, each name is new, and no older than its answers.
    lastCreated = Math.max(lastCreated + 1, Math.max(newest, System.currentTimeMillis()));
    Segment.Name name = Segment.Name.of(lastCreated, series, entries);
    try {
      store.put(CacheNamespace.prefix(namespace) + name, Segment.encode(entries));
    } finally {
      onUpload.accept(namespace);
    }
    local.index.noteTaken(namespace, name, Segment.allShards(), generation);
    if (name.replaces()) {
      unprotectedSince.put(CacheNamespace.prefix(namespace) + name, uploadedAtNanos);
      unrecorded.put(CacheNamespace.prefix(namespace) + name, namespace);
    }
    segments.incrementAndGet();
    return name;
  }

  /** Apart from the uploads, which must not wait for it. A failure leaves parts to a compaction. */
  void deleteReplaced(Consumer<ManifestWriter.Change> manifest) {
    synchronized (deleting) {
      List<Part> due = new ArrayList<>();
      replacedParts.drainTo(due);
      try {
        due.stream()
            .filter(part -> part.name().replaces())
            .collect(
                Collectors.groupingBy(
                    Part::namespace, Collectors.mapping(Part::key, Collectors.toList())))
            .forEach(
                (namespace, keys) -> {
                  // What they were merged into takes their place in the same version.
                  List<String> added =
                      List.copyOf(Maps.filterValues(unrecorded, namespace::equals).keySet());
                  manifest.accept(new ManifestWriter.Change(namespace, added, keys));
                  added.forEach(this::noteRecorded);
                });
        if (!due.isEmpty()) {
          store.deleteAll(due.stream().map(Part::key).toList());
        }
        due.forEach(part -> local.index.forget(part.namespace(), part.name()));
      } catch (StoreException e) {
        LOG.debug("could not delete the parts of a merged series", e);
      }
    }
  }

  private synchronized void noteFailing(boolean now, String reason) {
    if (now && !failing) {
      LOG.warn("answers wait on this node's disk until the store takes them: {}", reason);
    } else if (failing && !now) {
      LOG.info("the store takes answers again");
    }
    failing = now;
  }
}
