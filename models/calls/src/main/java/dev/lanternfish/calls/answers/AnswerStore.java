package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.ObjectStore;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The owner's memory of answers. The loop hands it batches, which one thread applies in order: a
 * look-up sees every earlier put, so no key is paid for twice in the gap after its flight ends.
 */
public final class AnswerStore implements Flusher.Flushable, AutoCloseable {
  private static final long UPLOAD_MILLIS = 1_000;
  private static final long CAP_CHECK_SECONDS = 10;
  private static final long EXPIRY_HOURS = 6;
  private static final long CLOSE_SECONDS = 5;

  private static final int LOOKUPS_PER_BATCH = 1024;

  /** A question that is answered on the loop. */
  public interface Lookup {
    CallKey key();

    /** Whether its statement is large enough to wait for a long load. */
    boolean isOneOfMany();

    void found(@Nullable Stored stored);
  }

  /**
   * @param nativeBytes for RocksDB's caches and buffers
   * @param uploadBytes of the heap, for answers that are not in the store yet
   */
  public record Limits(long nativeBytes, long uploadBytes, long diskBytes) {}

  private final ObjectStore store;
  private final EventLoop loop;
  private final Flusher flusher;
  private final Rpc rpc;
  private final Membership membership;
  private final LocalAnswers local;
  private final SegmentWriter writer;
  private final Forwarder forwarder;
  private final ExecutorService disk = Executors.newSingleThreadExecutor(threads("answers"));
  private final ScheduledExecutorService background =
      Executors.newScheduledThreadPool(2, threads("answers-upkeep"));
  private final Map<Shelf, ShelfGate> gates = new HashMap<>();
  private List<Entry> puts = new ArrayList<>();
  private List<Lookup> lookups = new ArrayList<>();
  private List<byte[]> lookupKeys = new ArrayList<>();

  /** Registers its handlers. */
  public AnswerStore(
      Path directory,
      Limits limits,
      ObjectStore store,
      EventLoop loop,
      Flusher flusher,
      Rpc rpc,
      Membership membership) {
    this.store = store;
    this.loop = loop;
    this.flusher = flusher;
    this.rpc = rpc;
    this.membership = membership;
    try {
      local = LocalAnswers.open(directory, limits.nativeBytes(), limits.diskBytes());
    } catch (IOException | RocksDBException e) {
      throw new SqlException(
          SqlState.IO_ERROR, "cannot keep answers in " + directory + ": " + e.getMessage(), e);
    }
    writer = new SegmentWriter(store, local, limits.uploadBytes());
    forwarder = new Forwarder(rpc, membership, local);
    background.scheduleAtFixedRate(writer::upload, 0, UPLOAD_MILLIS, TimeUnit.MILLISECONDS);
    background.scheduleWithFixedDelay(
        this::keepUnderCap, CAP_CHECK_SECONDS, CAP_CHECK_SECONDS, TimeUnit.SECONDS);
    background.scheduleWithFixedDelay(this::expire, 1, EXPIRY_HOURS, TimeUnit.HOURS);
    rpc.handle(
        Loans.OFFER,
        (_, offer) ->
            CompletableFuture.runAsync(
                () -> gate(offer.shelf()).offered(offer.lendersByShard()), loop));
    rpc.handleBlocking(
        Loans.BORROW, (_, wanted) -> new Loans.Found(local.get(wanted.shelf(), wanted.keys())));
  }

  public void lookUp(Shelf shelf, Lookup lookup) {
    gate(shelf).pass(lookup);
  }

  public void put(Shelf shelf, CallKey key, Stored stored) {
    puts.add(new Entry(shelf, key, stored));
    flusher.later(this);
  }

  public void dealsChanged() {
    gates.values().forEach(ShelfGate::dealChanged);
  }

  /** Completes once the shelf's answers are off this node's disk. */
  public CompletableFuture<Void> erase(Shelf shelf) {
    flush();
    for (Shelf known : List.copyOf(gates.keySet())) {
      if (known.id() == shelf.id() && gates.remove(known) instanceof ShelfGate gate) {
        gate.close();
      }
    }
    return CompletableFuture.runAsync(() -> {}, disk)
        .thenRunAsync(
            () -> {
              writer.discard(shelf);
              local.erase(shelf);
            },
            background);
  }

  /** Blocks. */
  public static void eraseSegments(ObjectStore store, Shelf shelf) {
    store.list(shelf.prefix()).forEach(file -> store.delete(file.key()));
  }

  private ShelfGate gate(Shelf shelf) {
    return gates.computeIfAbsent(shelf, this::newGate);
  }

  private ShelfGate newGate(Shelf shelf) {
    Supplier<Optional<Deal>> deal = () -> membership.deal(shelf.gateway());
    return new ShelfGate(
        loop,
        ShelfGate.ROUND,
        () -> deal.get().map(this::ownedShards).orElseGet(BitSet::new),
        new SegmentLoader(store, local, shelf),
        new Loans(rpc, loop, flusher, shelf, deal),
        lookup -> enqueue(shelf, lookup));
  }

  private BitSet ownedShards(Deal deal) {
    BitSet shards = new BitSet();
    for (int shard = 0; shard < Deal.SHARDS; shard++) {
      shards.set(shard, deal.owner(shard).equals(rpc.self()));
    }
    return shards;
  }

  private void enqueue(Shelf shelf, Lookup lookup) {
    lookups.add(lookup);
    lookupKeys.add(LocalAnswers.key(shelf, lookup.key()));
    if (lookups.size() == 1) {
      flusher.soon(this);
    } else if (lookups.size() == LOOKUPS_PER_BATCH) {
      flush();
    }
  }

  @Override
  public void flush() {
    if (puts.isEmpty() && lookups.isEmpty()) {
      return;
    }
    List<Entry> entries = puts;
    List<Lookup> asked = lookups;
    List<byte[]> keys = lookupKeys;
    puts = new ArrayList<>();
    lookups = new ArrayList<>();
    lookupKeys = new ArrayList<>();
    disk.execute(
        () -> {
          if (!entries.isEmpty()) {
            local.put(entries);
            writer.add(entries);
            forwarder.forward(entries);
          }
          if (!asked.isEmpty()) {
            List<@Nullable Stored> found = local.get(keys);
            loop.execute(() -> answer(asked, found));
          }
        });
  }

  private static void answer(List<Lookup> asked, List<@Nullable Stored> found) {
    for (int i = 0; i < asked.size(); i++) {
      asked.get(i).found(found.get(i));
    }
  }

  private void keepUnderCap() {
    if (local.isOverCap()) {
      local.trim(System.currentTimeMillis());
    }
  }

  private void expire() {
    local.trim(System.currentTimeMillis());
    writer.deleteExpired(System.currentTimeMillis());
  }

  private static ThreadFactory threads(String name) {
    return Thread.ofPlatform().name(name).daemon().factory();
  }

  /** Once the loop has stopped. Gives the last answers a few seconds to reach the store. */
  @Override
  public void close() {
    lookups.clear();
    flush();
    disk.close();
    CompletableFuture.runAsync(writer::upload, Thread::startVirtualThread)
        .completeOnTimeout(null, CLOSE_SECONDS, TimeUnit.SECONDS)
        .join();
    background.shutdownNow();
    local.close();
  }
}
