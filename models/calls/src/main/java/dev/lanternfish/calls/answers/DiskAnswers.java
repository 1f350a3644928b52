package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.LocalAnswers.Found;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.Resource;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real {@link AnswerDisk}. One thread applies the loop's writes and reads, in order. */
public final class DiskAnswers implements AnswerDisk {
  private static final Logger LOG = LoggerFactory.getLogger(DiskAnswers.class);

  private final AnswerStore.Limits limits;
  private final ObjectStore store;
  private final AnswerStore.Node node;
  private final LocalAnswers local;
  private final Upkeep upkeep;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("answers").daemon().factory());
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private volatile IntConsumer indexListener = _ -> {};

  public DiskAnswers(
      Path directory, AnswerStore.Limits limits, ObjectStore store, AnswerStore.Node node) {
    this.limits = limits;
    this.store = store;
    this.node = node;
    try {
      local = new LocalAnswers(directory, limits.nativeBytes(), limits.diskBytes());
    } catch (IOException | RocksDBException e) {
      throw new SqlException(
          SqlState.IO_ERROR, "cannot keep answers in " + directory + ": " + e.getMessage(), e);
    }
    upkeep =
        new Upkeep(
            store,
            local,
            () -> node.loop().execute(() -> indexListener.accept(local.index.generation())));
    node.membership().watch(Resource.DISK, thread);
  }

  @Override
  public Reader open(CacheNamespace namespace, Consumer<Lookup> again) {
    return new NamespaceReader(namespace, again);
  }

  @Override
  public CompletableFuture<Long> spool(long namespace, List<Entry> entries) {
    long bytes = Entry.size(entries);
    unwrittenBytes.addAndGet(bytes);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            upkeep.noteUse(namespace);
            return upkeep.writer.add(namespace, entries);
          } finally {
            unwrittenBytes.addAndGet(-bytes);
          }
        },
        thread);
  }

  @Override
  public void adopt(Replicas.Held replica) {
    long namespace = replica.namespace().id();
    thread.execute(
        () -> {
          try {
            upkeep.noteUse(namespace);
            List<Entry> entries =
                local.unreplaced(namespace, Entry.salvage(replica.records().read()));
            if (!entries.isEmpty()) {
              upkeep.writer.add(namespace, entries);
            }
          } catch (SqlException diskFailed) {
            LOG.warn("could not read back a lost worker's answers: {}", diskFailed.getMessage());
          } finally {
            replica.release();
          }
        });
  }

  @Override
  public CompletableFuture<Void> copy(Forwarder.Answers answers) {
    upkeep.noteUse(answers.namespace());
    return CompletableFuture.runAsync(
        () -> local.copy(answers.namespace(), answers.series(), answers.entries()),
        Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<List<@Nullable Stored>> read(long namespace, List<CallKey> keys) {
    return CompletableFuture.supplyAsync(
        () ->
            local.get(namespace, keys, System.currentTimeMillis()).stream()
                .<@Nullable Stored>map(
                    found -> found instanceof Found.Here here ? here.stored() : null)
                .toList(),
        thread);
  }

  @Override
  public long uploadedAtNanos() {
    return node.loop().nanos() - (System.nanoTime() - upkeep.writer.uploadedAtNanos());
  }

  @Override
  public boolean hasRoom() {
    return !local.isSpoolFull()
        && unwrittenBytes.get() + upkeep.writer.heapBytes() < limits.heapBytes();
  }

  @Override
  public boolean isImpaired() {
    return local.index.hasFailedLately();
  }

  @Override
  public boolean isSound(int generation) {
    return local.index.isSound(generation);
  }

  @Override
  public void onIndexReplaced(IntConsumer listener) {
    indexListener = listener;
  }

  @Override
  public CompletableFuture<Void> erase(long namespace) {
    return CompletableFuture.completedFuture(namespace).thenComposeAsync(upkeep::retire, thread);
  }

  @Override
  public void checkForErasures() {
    upkeep.mayHaveMissedNews();
  }

  @Override
  public void close() {
    thread.close();
    upkeep.close();
    local.close();
  }

  private final class NamespaceReader implements Reader {
    private final long id;
    private final SegmentLoader loader;
    private final SeriesReader series;
    private final ReadThrough readThrough;

    NamespaceReader(CacheNamespace namespace, Consumer<Lookup> again) {
      id = namespace.id();
      var listing = new SegmentListing(store, id);
      loader = new SegmentLoader(store, local, id, listing);
      series = new SeriesReader(store, local, id, listing);
      var relay = new RelayedReads(node.rpc(), node.membership(), namespace);
      readThrough = new ReadThrough(node.loop(), ReadThrough.ROUND, series, relay, again);
    }

    @Override
    public CompletableFuture<Void> load(BitSet shards, Runnable ifSomeAreUnreadable) {
      return loader.load(shards, ifSomeAreUnreadable);
    }

    @Override
    public int segmentsLeft() {
      return loader.segmentsLeft();
    }

    @Override
    public Optional<SqlException> unreadReplacement(int shard, Stored stored) {
      return loader.unreadReplacement(shard, stored);
    }

    @Override
    public CompletableFuture<RelayedReads.Found> readFor(RelayedReads.Wanted wanted) {
      return CompletableFuture.supplyAsync(
          () -> RelayedReads.serve(wanted, series), Thread::startVirtualThread);
    }

    @Override
    public void lookUp(List<Lookup> lookups) {
      List<CallKey> keys = List.copyOf(Lists.transform(lookups, Lookup::key));
      thread.execute(
          () -> {
            upkeep.noteUse(id);
            List<Found> found = find(keys);
            node.loop().execute(() -> answer(lookups, found));
          });
    }

    @Override
    public CompletableFuture<AnswerPage> find(CallKey[] keys) {
      return CompletableFuture.supplyAsync(
          () -> {
            upkeep.noteUse(id);
            var page = new AnswerPage(new Stored[keys.length], new BitSet());
            List<Found> found = find(Arrays.asList(keys));
            for (int i = 0; i < keys.length; i++) {
              page.answers()[i] = found.get(i) instanceof Found.Here here ? here.stored() : null;
              page.stragglers().set(i, found.get(i) instanceof Found.InStore);
            }
            return page;
          },
          thread);
    }

    /** What only an earlier release's files have is stored when it is first used. */
    private List<Found> find(List<CallKey> keys) {
      List<Found> found = local.get(id, keys, System.currentTimeMillis());
      List<Entry> rescued = new ArrayList<>();
      for (int i = 0; i < keys.size(); i++) {
        if (found.get(i) instanceof Found.Nowhere
            && local.index.oldAnswer(id, keys.get(i)) instanceof Stored old) {
          found.set(i, new Found.Here(old));
          rescued.add(Entry.of(keys.get(i), old));
        }
      }
      if (!rescued.isEmpty()) {
        upkeep.writer.add(id, rescued);
      }
      return found;
    }

    private void answer(List<Lookup> asked, List<Found> found) {
      for (int i = 0; i < asked.size(); i++) {
        switch (found.get(i)) {
          case Found.Here(Stored stored) -> asked.get(i).found(stored);
          case Found.InStore(long inSeries) -> readThrough.add(inSeries, asked.get(i));
          case Found.Nowhere _ when local.index.hasFailed() -> asked.get(i).unknown();
          case Found.Nowhere _ -> asked.get(i).found(null);
        }
      }
      readThrough.start();
    }

    @Override
    public void close() {
      loader.close();
    }
  }
}
