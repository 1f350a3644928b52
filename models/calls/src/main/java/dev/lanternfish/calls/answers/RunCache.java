package dev.lanternfish.calls.answers;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The runs of all namespaces that this node uses, and their share of its disk. */
final class RunCache implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunCache.class);

  /**
   * How many reads may be open. Those of stretches and index blocks are fewer, since each takes a
   * megabyte of heap.
   */
  record Slots(Semaphore pages, Semaphore stretches) {
    Slots(int pages, int stretches) {
      this(new Semaphore(pages, true), new Semaphore(stretches, true));
    }
  }

  private static final Duration LATELY = Duration.ofMinutes(5);

  private static final Duration YIELD = Duration.ofMillis(250);

  final Path folder;
  final Slots reads = new Slots(96, 32);
  final Slots smallReads = new Slots(64, 32);
  private final ObjectStore store;
  private final Manifests manifests;
  private final Map<Long, Runs> namespaces = new ConcurrentHashMap<>();
  private final AtomicLong room;
  private volatile long failedAtNanos = System.nanoTime() - LATELY.toNanos();

  RunCache(ObjectStore store, Manifests manifests, Path folder, long mostBytes) {
    this.manifests = manifests;
    this.store = store;
    this.folder = folder;
    room = new AtomicLong(mostBytes);
  }

  Runs of(long namespace) {
    return namespaces.computeIfAbsent(namespace, _ -> new Runs(store, namespace, this, manifests));
  }

  /** Delays a read that nobody waits for, while look-ups have more to read than they may. */
  void yieldToLookUps() {
    if (reads.pages().hasQueuedThreads() || smallReads.pages().hasQueuedThreads()) {
      Uninterruptibles.sleepUninterruptibly(YIELD);
    }
  }

  /** For more pages. Index blocks are always kept. */
  boolean hasRoom() {
    return room.get() > 0;
  }

  void kept(int bytes) {
    room.addAndGet(-bytes);
  }

  /**
   * Returns the bytes that it then has. A full cache keeps the pages of runs that are being read,
   * since a replay that is larger than the disk would evict each page before its next use.
   */
  long limitTo(long cap) {
    List<RunReader> runs =
        namespaces.values().stream().flatMap(each -> each.all().stream()).toList();
    long bytes =
        runs.stream()
            .flatMap(run -> run.copy().stream())
            .mapToLong(copy -> copy.indexBytes() + copy.pageBytes())
            .sum();
    long mostBytes = Math.min(cap, (bytes + folder.toFile().getUsableSpace()) / 2);
    for (RunReader run : runs) {
      boolean idle = System.nanoTime() - run.fetchedAtNanos() > LATELY.toNanos();
      if (bytes >= (idle ? mostBytes : mostBytes + mostBytes / 8)
          && run.copy().orElse(null) instanceof RunCopy copy) {
        bytes -= copy.pageBytes();
        copy.evictPages();
      }
    }
    room.set(mostBytes - bytes);
    return bytes;
  }

  void diskFailed(IOException cause) {
    if (!hasFailedLately()) {
      LOG.warn(
          "the disk refuses the index of answers, so look-ups read the store: {}",
          cause.getMessage());
    }
    failedAtNanos = System.nanoTime();
  }

  boolean hasFailedLately() {
    return System.nanoTime() - failedAtNanos < LATELY.toNanos();
  }

  void erase(long namespace) {
    remove(namespace).ifPresent(Runs::close);
  }

  /** The caller closes them. */
  Optional<Runs> remove(long namespace) {
    return Optional.ofNullable(namespaces.remove(namespace));
  }

  @Override
  public void close() {
    namespaces.values().forEach(Runs::close);
  }
}
