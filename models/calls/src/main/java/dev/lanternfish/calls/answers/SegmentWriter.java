package dev.lanternfish.calls.answers;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.Manifest.Change;
import dev.lanternfish.calls.answers.ManifestWriter.Receipt;
import dev.lanternfish.calls.answers.ValueFiles.Spool;
import dev.lanternfish.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes paid answers to the store, by way of the spool on this node's disk. A few go through the
 * manifest's writer, which pools them with other workers'. Many get a segment of their own, and so
 * do any that the writer fails to take. They count as uploaded only once the manifest names their
 * file.
 */
final class SegmentWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);

  /** So many bytes are worth a request of their own. */
  private static final int UNPOOLED_BYTES = 1 << 20;

  private static final int NAMESPACES_AT_ONCE = 16;

  /** Stands for the spool file of answers that the disk refused, and that wait on the heap. */
  private static final int NO_FILE = -1;

  /** Answers that go to the store together. */
  private record Piece(long namespace, int file, long bytes, Supplier<List<Entry>> entries) {}

  /**
   * A piece that is in the store, and not in the manifest yet.
   *
   * @param cleanNanos when the last upload that left nothing behind had begun
   */
  private record Unnamed(Piece piece, Change change, long cleanNanos) {}

  private final ObjectStore store;
  private final LocalAnswers local;
  private final Manifests manifests;
  private final Retirements retirements;

  /** How much of each spool file the store has. */
  private final Map<Integer, Integer> uploadedBytes = new ConcurrentHashMap<>();

  private final Queue<Piece> unspooled = new ConcurrentLinkedQueue<>();
  private final Set<Unnamed> unnamed = ConcurrentHashMap.newKeySet();

  /** The latest {@link Manifest#removals} that each namespace is known to have reached. */
  private final Map<Long, Long> removals = new ConcurrentHashMap<>();

  private final Object uploading = new Object();
  private final Object entering = new Object();
  private final AtomicLong heapBytes = new AtomicLong();
  private final AtomicLong pieces = new AtomicLong();
  private volatile long uploadedAtNanos = System.nanoTime();
  private boolean failing;

  SegmentWriter(
      ObjectStore store, LocalAnswers local, Manifests manifests, Retirements retirements) {
    this.store = store;
    this.local = local;
    this.manifests = manifests;
    this.retirements = retirements;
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
      unspooled.add(new Piece(namespace, NO_FILE, Entry.size(entries), () -> entries));
      return series;
    }
  }

  long heapBytes() {
    return heapBytes.get();
  }

  /**
   * When the last upload that left nothing behind began. Answers count as left behind, and so keep
   * their replicas and claims, until the manifest names their file.
   */
  long uploadedAtNanos() {
    long latest = uploadedAtNanos;
    synchronized (unnamed) {
      return unnamed.stream().map(Unnamed::cleanNanos).reduce(latest, Math::min);
    }
  }

  /** Rises with each upload. */
  long progress() {
    return pieces.get();
  }

  /**
   * Copies all that was added so far, and says whether that worked.
   *
   * @param urgent whether rows wait for it
   */
  boolean upload(boolean urgent) {
    synchronized (uploading) {
      long began = System.nanoTime();
      try {
        List<Piece> onHeap = List.copyOf(unspooled);
        List<Spool> spools = local.values.spools();
        Set<Long> namespaces = new HashSet<>(Lists.transform(onHeap, Piece::namespace));
        namespaces.addAll(Lists.transform(spools, Spool::namespace));
        Concurrently.forEach(
            namespaces, NAMESPACES_AT_ONCE, namespace -> upload(namespace, onHeap, spools, urgent));
        release(spools);
        local.completeSpoolsIfMany();
        noteFailing(false, "");
        uploadedAtNanos = began;
        return true;
      } catch (IOException | RuntimeException e) {
        noteFailing(true, String.valueOf(e.getMessage()));
        return false;
      }
    }
  }

  private void upload(long namespace, List<Piece> onHeap, List<Spool> spools, boolean urgent) {
    List<Piece> own = onHeap.stream().filter(piece -> piece.namespace() == namespace).toList();
    if (!own.isEmpty()) {
      List<Entry> entries = own.stream().flatMap(piece -> piece.entries().get().stream()).toList();
      upload(new Piece(namespace, NO_FILE, Entry.size(entries), () -> entries), urgent);
      unspooled.removeAll(Set.copyOf(own));
    }
    for (Spool spool : spools) {
      int from = uploadedBytes.getOrDefault(spool.file(), 0);
      if (spool.namespace() == namespace && spool.size() > from) {
        upload(
            new Piece(namespace, spool.file(), spool.size() - from, () -> read(spool, from)),
            urgent);
        uploadedBytes.put(spool.file(), spool.size());
      }
    }
  }

  private List<Entry> read(Spool spool, int from) {
    try {
      return Entry.salvage(local.values.read(spool, from));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void upload(Piece piece, boolean urgent) {
    long namespace = piece.namespace();
    List<Entry> entries = retirements.isRetired(namespace) ? List.of() : piece.entries().get();
    if (entries.isEmpty()) {
      forget(piece);
    } else if (piece.bytes() < UNPOOLED_BYTES
        && manifests.pool(namespace, entries, urgent).orElse(null) instanceof Receipt receipt) {
      removals.put(namespace, receipt.removals());
      receipt.parts().forEach(part -> index(namespace, part.key(), part.unshared(), entries));
      forget(piece);
    } else {
      replace(null, new Unnamed(piece, uploadAlone(namespace, entries), uploadedAtNanos));
    }
    pieces.incrementAndGet();
  }

  private Change uploadAlone(long namespace, List<Entry> entries) {
    long since = removals.getOrDefault(namespace, Manifest.SINCE_UNKNOWN);
    List<AnswerFile> files = new ArrayList<>();
    retirements.write(
        namespace, () -> files.addAll(new Pool(namespace, List.of(entries)).upload(store)));
    return Change.of(files, List.of(), since);
  }

  /** Enters the segments that this node has uploaded by itself. Uploads do not wait for that. */
  void enterUploaded(boolean urgent) {
    synchronized (entering) {
      Concurrently.forEach(
          List.copyOf(unnamed).stream()
              .collect(groupingBy(each -> each.piece().namespace()))
              .entrySet(),
          NAMESPACES_AT_ONCE,
          group -> enter(group.getKey(), group.getValue(), urgent));
    }
  }

  private void enter(long namespace, List<Unnamed> group, boolean urgent) {
    if (!retirements.isRetired(namespace)) {
      Map<String, Long> added = new HashMap<>();
      group.forEach(each -> added.putAll(each.change().added()));
      long since = group.stream().mapToLong(each -> each.change().since()).min().orElseThrow();
      List<Buyers.Purchase> purchases =
          added.keySet().stream()
              .map(key -> Segment.Name.parse(key).orElseThrow().possibleShards())
              .map(shards -> Buyers.Purchase.of(manifests.buyer(), shards))
              .toList();
      Receipt receipt =
          manifests.enter(namespace, new Change(added, List.of(), since, purchases), urgent);
      removals.put(namespace, receipt.removals());
      if (!receipt.accepted()) {
        group.forEach(this::uploadAgain);
        return;
      }
      for (Unnamed each : group) {
        List<Entry> entries = each.piece().entries().get();
        each.change()
            .added()
            .keySet()
            .forEach(key -> index(namespace, key, Segment.allShards(), entries));
      }
    }
    for (Unnamed each : group) {
      forget(each.piece());
      replace(each, null);
    }
  }

  /** Its file is gone, and may have been lost. */
  private void uploadAgain(Unnamed old) {
    Piece piece = old.piece();
    replace(
        old,
        new Unnamed(
            piece, uploadAlone(piece.namespace(), piece.entries().get()), old.cleanNanos()));
  }

  private void replace(@Nullable Unnamed old, @Nullable Unnamed next) {
    synchronized (unnamed) {
      Optional.ofNullable(old).ifPresent(unnamed::remove);
      Optional.ofNullable(next).ifPresent(unnamed::add);
    }
  }

  private void index(long namespace, String key, BitSet shards, List<Entry> entries) {
    if (retirements.isRetired(namespace)) {
      return;
    }
    Segment.Name name = Segment.Name.parse(key).orElseThrow();
    local.noteUploaded(
        namespace,
        name,
        entries.stream().filter(each -> each.replaces() == name.replaces()).toList(),
        shards);
  }

  private void forget(Piece piece) {
    heapBytes.addAndGet(piece.file() == NO_FILE ? -piece.bytes() : 0);
  }

  /** Lets the disk evict the complete files whose answers are all in named segments. */
  private void release(List<Spool> spools) throws IOException {
    Set<Integer> needed;
    synchronized (unnamed) {
      needed = unnamed.stream().map(each -> each.piece().file()).collect(toSet());
    }
    for (Spool spool : spools) {
      if (spool.complete() && !needed.contains(spool.file())) {
        local.values.release(spool);
        uploadedBytes.remove(spool.file());
      }
    }
  }

  private void noteFailing(boolean now, String reason) {
    if (now && !failing) {
      LOG.warn("answers wait on this node's disk until the store takes them: {}", reason);
    } else if (failing && !now) {
      LOG.info("the store takes answers again");
    }
    failing = now;
  }
}
