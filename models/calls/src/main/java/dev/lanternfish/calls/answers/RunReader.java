package dev.lanternfish.calls.answers;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Striped;
import dev.lanternfish.calls.answers.RunDirectory.IndexBlock;
import dev.lanternfish.calls.answers.RunDirectory.Page;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up keys in one run. It needs nothing on this node to begin with: it reads the directory, an
 * index block and a page when they are first needed, and keeps them in a {@link RunCopy}.
 */
final class RunReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunReader.class);

  /** Few, so that look-ups get most of the store's connections. */
  static final int WARMING_READS = 8;

  /** An index block is fetched for a look-up only once more of its pages than this were wanted. */
  private static final int PAGES_BEFORE_BLOCK = 4;

  final AnswerFile file;

  /**
   * For each shard, a time after which its answers are in the node's index of segments too. So a
   * look-up that has one from that time or later need not search it.
   */
  private final AtomicLongArray indexedAfterMillis;

  private final ObjectStore store;
  private final RunCache cache;
  private final Runnable onFetch;
  private final Striped<Lock> fetchingBlock = Striped.lazyWeakLock(1 << 16);
  private final Striped<Lock> fetchingPages = Striped.lazyWeakLock(1 << 16);
  private final Map<RunDirectory.Stretch, Integer> wantedPages = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> wantedOfBlock = new ConcurrentHashMap<>();
  private final Lock opening = new ReentrantLock();
  private final AtomicBoolean warned = new AtomicBoolean();
  private volatile @Nullable RunCopy copy;
  private volatile boolean closed;
  private volatile long fetchedAtNanos = System.nanoTime();

  RunReader(
      ObjectStore store,
      AnswerFile file,
      RunCache cache,
      Runnable onFetch,
      long[] indexedAfterMillis) {
    this.store = store;
    this.file = file;
    this.indexedAfterMillis = new AtomicLongArray(indexedAfterMillis);
    this.cache = cache;
    this.onFetch = onFetch;
  }

  /** As {@link RunCopy#find}, but it may pass over an answer that is no newer than the time. */
  @Nullable Entry find(CallKey key, long afterMillis) {
    if (indexedAfterMillis.get(key.shard()) <= afterMillis) {
      return null;
    }
    if (copy instanceof RunCopy open) {
      return open.directory.newestMillis <= afterMillis ? null : open.find(key);
    }
    return RunCopy.UNREAD;
  }

  /**
   * Blocks. Both listeners hear on any thread.
   *
   * @param lost hears the keys whose answers damage may have cost, and the newest time they can
   *     have
   */
  void read(
      List<CallKey> keys,
      RunCache.Slots slots,
      Consumer<Entry> found,
      BiConsumer<CallKey, Long> lost) {
    RunCopy open = open();
    RunDirectory directory = open.directory;
    Map<Integer, List<CallKey>> byPage = new HashMap<>();
    for (CallKey key : keys) {
      byPage
          .computeIfAbsent(directory.pageOf(RunDirectory.position(key)), _ -> new ArrayList<>())
          .add(key);
    }
    byPage.remove(-1);
    List<Page> pages = byPage.keySet().stream().map(directory.pages::get).toList();
    pages.stream()
        .filter(page -> !open.hasBlock(page.block()))
        .forEach(page -> wantedOfBlock.merge(page.block(), 1, Integer::sum));
    Concurrently.forEach(
        lackingBlocks(open, pages.stream().filter(page -> isWorthItsBlock(directory, page))),
        slots.stretches(),
        block -> fetchBlock(open, block));
    Predicate<CallKey> settledHere =
        key -> {
          Entry entry = open.find(key);
          if (entry != null && !RunCopy.UNREAD.equals(entry)) {
            found.accept(entry);
          }
          return !RunCopy.UNREAD.equals(entry);
        };
    byPage.values().forEach(wanted -> wanted.removeIf(settledHere));
    byPage.values().removeIf(List::isEmpty);
    Concurrently.forEach(
        byPage.keySet().stream()
            .filter(page -> open.hasBlock(directory.pages.get(page).block()))
            .collect(groupingBy(directory::stretchOf))
            .entrySet(),
        slots.stretches(),
        stretch -> {
          // Another look-up may be fetching the same pages, or have done so meanwhile.
          Lock lock = fetchingPages.get(stretch.getKey());
          lock.lock();
          try {
            List<List<CallKey>> lists =
                Lists.transform(stretch.getValue(), page -> byPage.getOrDefault(page, List.of()));
            lists.forEach(wanted -> wanted.removeIf(settledHere));
            int lacking = (int) lists.stream().filter(wanted -> !wanted.isEmpty()).count();
            if (lacking > 0 && fetchIfPopular(open, stretch.getKey(), lacking)) {
              lists.forEach(wanted -> wanted.removeIf(settledHere));
            }
          } finally {
            lock.unlock();
          }
        });
    byPage.values().removeIf(List::isEmpty);
    Concurrently.forEach(
        byPage.entrySet(),
        slots.pages(),
        page -> {
          page.getValue().removeIf(settledHere);
          Set<CallKey> wanted = new HashSet<>(page.getValue());
          if (!wanted.isEmpty() && !fetchPage(open, page.getKey(), wanted, found)) {
            warnOfDamage();
            wanted.forEach(key -> lost.accept(key, directory.newestMillis));
          }
        });
  }

  /**
   * A page settles its keys by itself. So a new owner's first look-ups read their pages, in one
   * round trip, and leave a large block to {@link #warm}.
   */
  private boolean isWorthItsBlock(RunDirectory directory, Page page) {
    int wanted = wantedOfBlock.getOrDefault(page.block(), 0);
    return wanted > PAGES_BEFORE_BLOCK
        || directory.blocks.get(page.block()).bytes() <= (long) PAGES_BEFORE_BLOCK * page.bytes();
  }

  /**
   * Fetches and keeps all of a stretch once a quarter of its pages have been wanted, as they are at
   * once when a job is replayed. Says whether it has.
   */
  private boolean fetchIfPopular(RunCopy open, RunDirectory.Stretch stretch, int pagesWanted) {
    List<Page> pages = open.directory.pages.subList(stretch.firstPage(), stretch.endPage());
    if (!cache.hasRoom()
        || wantedPages.merge(stretch, pagesWanted, Integer::sum) * 4 < pages.size()) {
      return false;
    }
    wantedPages.remove(stretch);
    fetchedAtNanos = System.nanoTime();
    long start = pages.getFirst().offset();
    byte[] bytes =
        fetch(
            Fetch.STRETCH,
            start,
            Math.toIntExact(pages.getLast().offset() + pages.getLast().bytes() - start));
    try {
      for (int i = 0; i < pages.size(); i++) {
        int from = (int) (pages.get(i).offset() - start);
        byte[] records = Arrays.copyOfRange(bytes, from, from + pages.get(i).bytes());
        if (Records.scan(records, Records.Kind.ANSWER, _ -> {})) {
          open.keepPage(stretch.firstPage() + i, records);
          cache.kept(records.length);
        }
      }
    } catch (IOException e) {
      LOG.debug("could not keep answers on disk", e);
    }
    return true;
  }

  /** Brings the shards' index to this node's disk, so that a miss reads nothing. Blocks. */
  void warm(BitSet shards, Semaphore slots) {
    if (file.name().shards().intersects(shards)) {
      RunCopy open = open();
      Concurrently.forEach(
          lackingBlocks(open, open.directory.pagesOf(shards).stream()),
          slots,
          block -> {
            cache.yieldToLookUps();
            fetchBlock(open, block);
          });
    }
  }

  private RunCopy open() {
    opening.lock();
    try {
      RunCopy open = copy;
      if (open == null) {
        open =
            new RunCopy(
                unlessMissing(() -> file.read(store, whole -> RunDirectory.read(store, whole)))
                    .keptIn(cache.folder),
                cache.folder);
        copy = open;
        if (closed) {
          open.close();
        }
      }
      return open;
    } finally {
      opening.unlock();
    }
  }

  private static List<Integer> lackingBlocks(RunCopy open, Stream<Page> pages) {
    return pages.map(Page::block).distinct().filter(block -> !open.hasBlock(block)).toList();
  }

  /** Without its index block, every look-up in a page reads that page. */
  private void fetchBlock(RunCopy open, int number) {
    Lock lock = fetchingBlock.get(number);
    lock.lock();
    try {
      if (!closed && !open.hasBlock(number)) {
        IndexBlock block = open.directory.blocks.get(number);
        byte[] record = fetch(Fetch.INDEX, block.offset(), block.bytes());
        if (Records.is(Records.Kind.FINGERPRINTS, record)) {
          open.keepBlock(number, record);
        } else {
          warnOfDamage();
        }
      }
    } catch (IOException e) {
      cache.diskFailed(e);
    } finally {
      lock.unlock();
    }
  }

  /** Removes the keys that it finds, and says whether the page was sound. */
  private boolean fetchPage(RunCopy open, int number, Set<CallKey> wanted, Consumer<Entry> found) {
    Page page = open.directory.pages.get(number);
    boolean keep = cache.hasRoom();
    fetchedAtNanos = System.nanoTime();
    if (!keep && page.uniform() && open.hasBlock(page.block()) && wanted.size() == 1) {
      int bytes = page.bytes() / page.count();
      long offset = page.offset() + (long) bytes * open.likelySlot(page, wanted.iterator().next());
      Entry.pick(fetch(Fetch.PAGE, offset, bytes), wanted, found);
      if (wanted.isEmpty()) {
        return true;
      }
    }
    byte[] records = fetch(Fetch.PAGE, page.offset(), page.bytes());
    boolean sound = Entry.pick(records, wanted, found);
    if (sound && keep) {
      try {
        open.keepPage(number, records);
        cache.kept(records.length);
      } catch (IOException e) {
        LOG.debug("could not keep answers on disk", e);
      }
    }
    return sound;
  }

  private byte[] fetch(Fetch reason, long offset, int length) {
    byte[] bytes = unlessMissing(() -> reason.from(store, file.listed(), offset, length));
    onFetch.run();
    return bytes;
  }

  private <T> T unlessMissing(Supplier<T> read) {
    try {
      return read.get();
    } catch (StoreException e) {
      throw e.state() == SqlState.UNDEFINED_FILE ? new MissingRun(store, file.key()) : e;
    }
  }

  /** None of its answers in the shard that the index may lack is newer than this. */
  long newestUnindexedMillis(int shard) {
    return Math.min(
        indexedAfterMillis.get(shard),
        copy instanceof RunCopy open ? open.directory.newestMillis : Long.MAX_VALUE);
  }

  /** From now on, every look-up in these shards searches it. Says whether any did not before. */
  boolean search(BitSet shards) {
    return shards.stream()
            .filter(shard -> indexedAfterMillis.getAndSet(shard, Long.MAX_VALUE) != Long.MAX_VALUE)
            .count()
        > 0;
  }

  /** Those of the shards in which a miss must search it. */
  BitSet unindexed(BitSet shards) {
    BitSet unindexed = new BitSet();
    shards.stream()
        .filter(shard -> indexedAfterMillis.get(shard) > Long.MIN_VALUE)
        .forEach(unindexed::set);
    return unindexed;
  }

  private void warnOfDamage() {
    if (!warned.getAndSet(true)) {
      LOG.warn("{} is damaged: the answers that are not will be used", store.uri(file.key()));
    }
  }

  Optional<RunCopy> copy() {
    return Optional.ofNullable(copy);
  }

  /** When it last needed a page from the store. */
  long fetchedAtNanos() {
    return fetchedAtNanos;
  }

  @Override
  public void close() {
    closed = true;
    copy().ifPresent(RunCopy::close);
  }
}
