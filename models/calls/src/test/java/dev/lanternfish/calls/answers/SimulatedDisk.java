package dev.lanternfish.calls.answers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;

/**
 * A worker's answers in a map. It knows only what it was given or has loaded, and what it spools
 * reaches the store with its next upload, so a kill loses up to a second of that. The store holds
 * real segments and runs, which each worker compacts one step at a time, as if it owned them all.
 */
public final class SimulatedDisk implements AnswerDisk {
  /** What all workers' disks share. Keys differ between namespaces, so one map serves them all. */
  public static final class Store {
    private final ObjectStore files = new InMemoryStore();
    private final ManifestVersions manifest =
        new ManifestVersions(files, 0, InstantSource.fixed(Instant.EPOCH), 16);
    private final Map<String, List<Entry>> decoded = new HashMap<>();

    /** The newest of all that was ever uploaded. */
    public final Map<CallKey, Stored> answers = new HashMap<>();

    public boolean refusesUploads;

    /** The look-ups of this many shards are held, as behind a long load. */
    public int loadingShards;

    public long lookUpNanos;

    /** For planted bugs: how long after its write an answer can be found. */
    public ToLongFunction<Stored> delayNanos = _ -> 0;

    /** Reads the files, and checks that compaction has neither lost nor revived an answer. */
    private Map<CallKey, Stored> read(BitSet shards, long nowMillis) {
      Map<CallKey, Stored> found = new HashMap<>();
      List<AnswerFile> listed = manifest.read().files().values().asList();
      decoded.keySet().retainAll(new HashSet<>(AnswerFile.keys(listed)));
      for (AnswerFile each : listed) {
        for (Entry entry : decoded.computeIfAbsent(each.key(), _ -> decode(each.listed()))) {
          if (shards.get(entry.key().shard())) {
            keep(found, entry.key(), entry.stored());
          }
        }
      }
      answers.forEach(
          (key, newest) -> {
            if (shards.get(key.shard())
                && newest.expiresAtMillis() > nowMillis
                && Stored.timeOf(found.get(key)) != newest.storedAtMillis()) {
              throw new AssertionError("the files lack the newest answer under " + key);
            }
          });
      return found;
    }

    private List<Entry> decode(ObjectStore.Listed file) {
      return ImmutableList.copyOf(new SortedAnswers(files, file, 1 << 20).of(Segment.allShards()));
    }
  }

  private static final CompactionPolicy EAGER = new CompactionPolicy(3, Duration.ofSeconds(5));

  public boolean impaired;

  /** What each load takes at least. */
  public long loadNanos;

  private final Store store;
  private final Loop loop;
  private final Map<CallKey, Stored> known = new HashMap<>();
  private final List<Entry> spooled = new ArrayList<>();
  private final Queue<Runnable> compaction = new ArrayDeque<>();
  private long uploadedAtNanos;

  public SimulatedDisk(Store store, Loop loop) {
    this.store = store;
    this.loop = loop;
    loop.repeat(this::upload, SECONDS.toNanos(1));
  }

  private void upload() {
    if (!store.refusesUploads) {
      spooled.forEach(entry -> keep(store.answers, entry.key(), entry.stored()));
      if (!spooled.isEmpty()) {
        var name = Segment.Name.of(fileTime(), Segment.newSeries(), spooled);
        var file = Map.entry(CacheNamespace.prefix(0) + name, Segment.encode(spooled));
        store.files.put(file.getKey(), file.getValue());
        store.manifest.apply(
            new Manifest.Change(
                Map.of(file.getKey(), (long) file.getValue().length),
                List.of(),
                Manifest.SINCE_UNKNOWN));
        if (compaction.isEmpty()) {
          startCompaction();
        }
      }
      spooled.clear();
      continueCompaction();
      uploadedAtNanos = loop.nanos();
    }
  }

  /**
   * Simulated time begins in 1970, and a file's name has no earlier date for a clock that is
   * behind.
   */
  private long fileTime() {
    return Math.max(0, loop.epochMillis());
  }

  private void startCompaction() {
    long now = fileTime();
    Manifest manifest = store.manifest.read();
    var inputs = EAGER.choose(manifest.files().values(), now);
    if (!inputs.isEmpty()) {
      var merge = new RunMerge(store.files, 0, inputs, now, AnswerLifetime.AS_WRITTEN, () -> false);
      compaction.addAll(merge.steps(CompactionPolicy.outputs(inputs), new Shelf(null)));
      compaction.add(() -> store.manifest.apply(merge.change(manifest.removals())));
    }
  }

  /** Takes a few steps, so that a kill or another worker's steps can come after any of them. */
  private void continueCompaction() {
    try {
      for (int left = 1 + store.answers.size() % 5; left > 0 && !compaction.isEmpty(); left--) {
        compaction.remove().run();
      }
    } catch (StoreException overtaken) {
      assertThat(overtaken.state()).isEqualTo(SqlState.UNDEFINED_FILE);
      compaction.clear();
    }
  }

  private static void keep(Map<CallKey, Stored> map, CallKey key, Stored stored) {
    map.merge(
        key, stored, (old, _) -> old.storedAtMillis() > stored.storedAtMillis() ? old : stored);
  }

  private <T> CompletableFuture<T> within(long nanos, T result) {
    return within(0, nanos, result);
  }

  private <T> CompletableFuture<T> within(long least, long nanos, T result) {
    CompletableFuture<T> done = new CompletableFuture<>();
    loop.schedule(() -> done.complete(result), least + loop.random().nextLong(100_000, nanos));
    return done;
  }

  @Override
  public Reader open(CacheNamespace namespace, Consumer<Lookup> again) {
    return new Reader() {
      /** It finds what the store had when it began, as a listing does. */
      @Override
      public CompletableFuture<Void> load(BitSet shards, Runnable ifSomeAreUnreadable) {
        return within(loadNanos, 20_000_000, store.read(shards, loop.epochMillis()))
            .thenAccept(listed -> listed.forEach((key, stored) -> keep(known, key, stored)));
      }

      /** Look-ups come back in any order, as those that must read the store do. */
      @Override
      public void lookUp(List<Lookup> lookups) {
        for (Lookup lookup : lookups) {
          if (lookup.key().shard() < store.loadingShards) {
            lookup.held();
            loop.schedule(() -> again.accept(lookup), SECONDS.toNanos(1));
          } else {
            Stored found = known.get(lookup.key());
            loop.schedule(
                () -> lookup.found(found),
                store.lookUpNanos + loop.random().nextLong(100_000, 5_000_000));
          }
        }
      }

      @Override
      public CompletableFuture<AnswerPage> find(CallKey[] keys) {
        var page = new AnswerPage(new Stored[keys.length], new BitSet());
        for (int i = 0; i < keys.length; i++) {
          boolean held = keys[i].shard() < store.loadingShards;
          page.stragglers().set(i, held);
          page.answers()[i] = held ? null : known.get(keys[i]);
        }
        return within(store.lookUpNanos, 5_000_000, page);
      }

      @Override
      public int segmentsLeft() {
        return 0;
      }

      @Override
      public CompletableFuture<RelayedReads.Found> readFor(RelayedReads.Wanted wanted) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public CompletableFuture<Long> spool(long namespace, List<Entry> entries) {
    for (Entry entry : entries) {
      Runnable write =
          () -> {
            known.put(entry.key(), entry.stored());
            spooled.add(entry);
          };
      long delay = store.delayNanos.applyAsLong(entry.stored());
      if (delay == 0) {
        write.run();
      } else {
        loop.schedule(write, delay);
      }
    }
    return within(500_000, 0L);
  }

  @Override
  public void adopt(Replicas.Held replica) {
    for (Entry entry : Entry.salvage(replica.records().read())) {
      keep(known, entry.key(), entry.stored());
      spooled.add(entry);
    }
    replica.release();
  }

  @Override
  public CompletableFuture<Void> copy(Forwarder.Answers answers) {
    answers.entries().forEach(entry -> keep(known, entry.key(), entry.stored()));
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<List<Known>> read(long namespace, List<CallKey> keys) {
    return within(500_000, keys.stream().map(key -> new Known(known.get(key), true)).toList());
  }

  @Override
  public long uploadedAtNanos() {
    return uploadedAtNanos;
  }

  @Override
  public void hurry() {
    loop.schedule(this::upload, SECONDS.toNanos(1) / 10);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public boolean isImpaired() {
    return impaired;
  }

  @Override
  public boolean isSound(int generation) {
    return true;
  }

  @Override
  public void onIndexReplaced(IntConsumer listener) {}

  @Override
  public boolean tryClose(long namespace) {
    return false;
  }

  @Override
  public CompletableFuture<Void> erase(long namespace) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void checkForErasures() {}

  @Override
  public void close() {}
}
