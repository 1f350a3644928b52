package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.LocalAnswers.Found;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.Spool;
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
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's memory of answers. The loop hands it batches, which one thread applies in order: a
 * look-up sees every earlier put, so no key is paid for twice in the gap after its flight ends.
 */
public final class AnswerStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerStore.class);
  private static final int LOOKUPS_PER_BATCH = 1024;
  private static final int PUT_BYTES_PER_BATCH = 1 << 20;

  /** A question that is answered on the loop. */
  public interface Lookup {
    CallKey key();

    /** Whether its statement is large enough to wait for a long load. */
    boolean isOneOfMany();

    /** Whether a false miss would give a wrong result, and not just cost a call. */
    default boolean needsCertainty() {
      return false;
    }

    /** Whether this answer would spare it a call. */
    default boolean accepts(Stored stored) {
      return true;
    }

    /** Whether it would use this answer, and be wrong to if another statement has replaced it. */
    default boolean needsNewest(Stored stored) {
      return true;
    }

    /** Null if there is no answer. */
    void found(@Nullable Stored stored);

    /** The store did not say in time whether it has an answer. */
    default void unknown() {
      found(null);
    }

    /** Its shard's index is being loaded, which may take long. It may hear this more than once. */
    default void held() {}
  }

  /** A call that this node has taken on. */
  public interface Pursuit {
    /**
     * Whether its request is open or about to leave, so that another node should not buy too. If
     * not, it is looked up again before it is sent.
     */
    boolean isWorthAwaiting();
  }

  /**
   * The shards of a shelf in which other workers may store what this node does not have yet.
   *
   * @param number rises whenever they change
   */
  public record Contest(long number, BitSet shards) {
    public static final Contest NONE = new Contest(0, new BitSet());
  }

  /**
   * @param nativeBytes for the latest answers, and the index's caches and buffers
   * @param heapBytes for answers that are not on the disk yet
   * @param diskBytes for the index and the answers; half of it may wait for the store
   */
  public record Limits(long nativeBytes, long heapBytes, long diskBytes) {}

  private final Limits limits;
  private final ObjectStore store;
  private final EventLoop loop;
  private final Flusher flusher;
  private final Rpc rpc;
  private final Membership membership;
  private final LocalAnswers local;
  private final Upkeep upkeep;
  private final Forwarder forwarder;
  private final Detours detours;
  private final Replicator replicator;
  private final Replicas replicas;
  private final Spool scratch;
  private final ExecutorService disk =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("answers").daemon().factory());
  private final Map<Shelf, OpenShelf> shelves = new HashMap<>();
  private final Map<Long, SharedShelf> shared = new HashMap<>();
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private Map<CallKey, ? extends Pursuit> pursued = Map.of();

  /** Completes once all that was flushed is on the disk and on another worker. */
  private CompletableFuture<Void> replicated = CompletableFuture.completedFuture(null);

  private int unflushedPuts;

  /** The index of which the gates know what it has loaded. */
  private int indexGeneration;

  /** Registers its handlers. */
  public AnswerStore(
      Path directory,
      Limits limits,
      ObjectStore store,
      EventLoop loop,
      Flusher flusher,
      Rpc rpc,
      Membership membership) {
    this.limits = limits;
    this.store = store;
    this.loop = loop;
    this.flusher = flusher;
    this.rpc = rpc;
    this.membership = membership;
    try {
      local = new LocalAnswers(directory, limits.nativeBytes(), limits.diskBytes());
    } catch (IOException | RocksDBException e) {
      throw new SqlException(
          SqlState.IO_ERROR, "cannot keep answers in " + directory + ": " + e.getMessage(), e);
    }
    upkeep = new Upkeep(store, local, () -> loop.execute(this::indexReplaced));
    forwarder = new Forwarder(rpc, membership, this::keep);
    detours = new Detours(rpc, membership);
    replicator = new Replicator(rpc, membership);
    scratch = new Spool(directory.resolveSibling(directory.getFileName() + "-replicas"));
    replicas =
        new Replicas(
            rpc,
            loop,
            new Texts(scratch, limits.heapBytes() / 2),
            limits.diskBytes() / 2,
            upkeep.writer::uploadedAtNanos,
            this::adopt);
    detours.handle(
        RollCall.CALL,
        (from, claim) ->
            CompletableFuture.supplyAsync(
                () -> share(claim.shelf()).rivals.answerRollCall(from, claim), loop));
    detours.handle(
        RollCall.ADOPT,
        (_, absent) ->
            CompletableFuture.supplyAsync(
                () -> share(absent.shelf()).rivals.adopt(absent.buyers()), loop));
    rpc.handle(
        Loans.OFFER,
        (_, offer) ->
            CompletableFuture.runAsync(
                () -> open(offer.shelf()).gate.offered(offer.lendersByShard()), loop));
    rpc.handle(
        Loans.BORROW,
        (_, wanted) ->
            CompletableFuture.completedFuture(wanted)
                .thenComposeAsync(_ -> Loans.lend(wanted, open(wanted.shelf())::enqueue), loop));
    rpc.handle(
        RelayedReads.READ,
        (_, wanted) ->
            CompletableFuture.supplyAsync(() -> open(wanted.shelf()).reader, loop)
                .thenApplyAsync(
                    reader -> RelayedReads.serve(wanted, reader), Thread::startVirtualThread));
    detours.handle(
        Rivals.CLAIM,
        (from, claim) ->
            CompletableFuture.runAsync(() -> share(claim.shelf()).rivals.heard(from, claim), loop));
    detours.handle(
        Rivals.ASK,
        (from, question) ->
            CompletableFuture.completedFuture(question)
                .thenComposeAsync(
                    _ -> share(question.claim().shelf()).rivals.reply(from, question), loop));
  }

  /** Takes a live view of the calls that this node has queued or sent, which others wait for. */
  public void pursues(Map<CallKey, ? extends Pursuit> calls) {
    pursued = calls;
  }

  public void lookUp(Shelf shelf, Lookup lookup) {
    OpenShelf open = open(shelf);
    open.whole.rivals.greet();
    open.new Contested(lookup).start();
  }

  public Contest contest(Shelf shelf) {
    return share(shelf.id()).rivals.contest();
  }

  /** Never drops the answer, whether or not there is room. */
  public void put(Shelf shelf, CallKey key, Stored stored) {
    OpenShelf open = open(shelf);
    open.whole.rivals.claim(key.shard());
    open.put(Entry.of(key, stored));
  }

  /** Whether every put would outlive this node, as far as other workers answer. */
  public boolean isReplicated() {
    return unflushedPuts == 0 && replicated.isDone();
  }

  /** Completes on the loop, once that is true of all puts so far. */
  public CompletableFuture<Void> replicate() {
    shelves.values().forEach(OpenShelf::flush);
    return replicated.thenRunAsync(() -> {}, loop);
  }

  /** Completes once the store has every answer that has left this node. Any thread may call it. */
  public CompletableFuture<Void> uploaded() {
    return upkeep.writer.nextUpload();
  }

  long replicaBytes() {
    return replicas.bytes();
  }

  /** Other nodes are about to store answers of this one's shards, and will not pass them on. */
  public void expectOthers(Shelf shelf) {
    open(shelf).gate.catchUpLater();
  }

  /** False while too many answers wait for the disk or the store. No more should be bought then. */
  public boolean hasRoom() {
    return !local.isSpoolFull()
        && unwrittenBytes.get() + upkeep.writer.heapBytes() < limits.heapBytes();
  }

  /** Whether its index has lately failed, so that another worker had better own its shards. */
  public boolean isImpaired() {
    return local.index.hasFailedLately();
  }

  public void dealsChanged() {
    shelves.values().forEach(shelf -> shelf.gate.dealChanged());
    shared.values().forEach(shelf -> shelf.rivals.membersChanged());
    upkeep.mayHaveMissedNews();
  }

  /** Completes once the shelf's answers are off this node's disk. None reaches the store again. */
  public CompletableFuture<Void> erase(Shelf shelf) {
    for (Shelf known : List.copyOf(shelves.keySet())) {
      if (known.id() == shelf.id() && shelves.remove(known) instanceof OpenShelf open) {
        open.flush();
        open.close();
      }
    }
    shared.remove(shelf.id());
    replicas.erase(shelf.id());
    return CompletableFuture.completedFuture(shelf.id()).thenComposeAsync(upkeep::retire, disk);
  }

  /**
   * Deletes a shelf for good, also from workers that are down. Blocks.
   *
   * @param eraseOnWorkers has each worker that can be reached {@link #erase} it, and waits for that
   */
  public static void retire(ObjectStore store, Shelf shelf, Runnable eraseOnWorkers) {
    Retirements.mark(store, shelf.id());
    eraseOnWorkers.run();
    Retirements.eraseSegments(store, shelf.id());
  }

  private void indexReplaced() {
    indexGeneration = local.index.generation();
    for (OpenShelf shelf : List.copyOf(shelves.values())) {
      shelf.gate.unload(Segment.allShards());
      shelf.indexWaits.indexReplaced();
    }
  }

  private OpenShelf open(Shelf shelf) {
    return shelves.computeIfAbsent(shelf, OpenShelf::new);
  }

  private SharedShelf share(long id) {
    return shared.computeIfAbsent(id, SharedShelf::new);
  }

  private void adopt(Replicas.Held held) {
    long shelf = held.shelf().id();
    held.shards().stream().forEach(open(held.shelf()).whole.rivals::claim);
    disk.execute(
        () -> {
          try {
            upkeep.noteUse(shelf);
            List<Entry> entries = local.unreplaced(shelf, Entry.salvage(held.records().read()));
            if (!entries.isEmpty()) {
              upkeep.writer.add(shelf, entries);
            }
          } catch (SqlException diskFailed) {
            LOG.warn("could not read back a lost worker's answers: {}", diskFailed.getMessage());
          } finally {
            held.release();
          }
        });
  }

  private void keep(Forwarder.Answers answers) {
    upkeep.noteUse(answers.shelf());
    local.copy(answers.shelf(), answers.series(), answers.entries());
  }

  /** Once the loop has stopped. */
  @Override
  public void close() {
    for (OpenShelf shelf : shelves.values()) {
      shelf.loader.close();
      shelf.lookups.clear();
      shelf.flush();
    }
    disk.close();
    upkeep.close();
    local.close();
    scratch.close();
  }

  /** One shelf under all the gateways that this node has used it with. */
  private final class SharedShelf implements Rivals.Host {
    private final long id;
    private final List<OpenShelf> byGateway = new ArrayList<>();
    private final Rivals rivals;

    SharedShelf(long id) {
      this.id = id;
      rivals = new Rivals(id, this, detours, membership, loop, flusher);
    }

    @Override
    public BitSet ownedShards() {
      BitSet shards = new BitSet();
      byGateway.forEach(shelf -> shards.or(shelf.ownedShards()));
      return shards;
    }

    @Override
    public Map<CallKey, ? extends Pursuit> pursued() {
      return pursued;
    }

    @Override
    public Replicas replicas() {
      return replicas;
    }

    @Override
    public long uploadedAtNanos() {
      return upkeep.writer.uploadedAtNanos();
    }

    @Override
    public CompletableFuture<List<@Nullable Stored>> read(List<CallKey> keys) {
      CompletableFuture<Void> safe = replicate();
      return CompletableFuture.supplyAsync(
              () ->
                  local.get(id, keys, System.currentTimeMillis()).stream()
                      .<@Nullable Stored>map(
                          found -> found instanceof Found.Here here ? here.stored() : null)
                      .toList(),
              disk)
          .thenCombine(safe, (answers, _) -> answers);
    }

    @Override
    public CompletableFuture<Void> load(BitSet shards) {
      shards.and(ownedShards());
      return shards.isEmpty()
          ? CompletableFuture.completedFuture(null)
          : byGateway.getFirst().loader.load(shards);
    }

    @Override
    public void unload(BitSet shards) {
      byGateway.forEach(shelf -> shelf.gate.unload(shards));
    }
  }

  /** The way of one shelf's puts and look-ups: through its gate, to the disk, to the store. */
  private final class OpenShelf implements Flusher.Flushable {
    private final Shelf shelf;
    private final SharedShelf whole;
    private final SegmentLoader loader;
    private final ShelfGate gate;
    private final SeriesReader reader;
    private final ReadThrough readThrough;
    private final IndexWaits indexWaits = new IndexWaits(loop);
    private List<Entry> puts = new ArrayList<>();
    private long putBytes;
    private List<Lookup> lookups = new ArrayList<>();

    OpenShelf(Shelf shelf) {
      this.shelf = shelf;
      whole = share(shelf.id());
      whole.byGateway.add(this);
      var listing = new SegmentListing(store, shelf.id());
      loader = new SegmentLoader(store, local, shelf.id(), listing);
      var loans = new Loans(rpc, loop, flusher, shelf, this::deal);
      gate = new ShelfGate(loop, ShelfGate.ROUND, this::ownedShards, loader, loans, this::enqueue);
      reader = new SeriesReader(store, local, shelf.id(), listing);
      readThrough =
          new ReadThrough(
              loop,
              ReadThrough.ROUND,
              reader,
              new RelayedReads(rpc, membership, shelf),
              this::enqueue);
    }

    void put(Entry entry) {
      puts.add(entry);
      unflushedPuts++;
      putBytes += entry.bytes().length;
      if (putBytes >= PUT_BYTES_PER_BATCH) {
        flush();
      } else if (puts.size() == 1) {
        flusher.later(this);
      }
    }

    void enqueue(Lookup lookup) {
      lookups.add(lookup);
      if (lookups.size() == 1) {
        whole.byGateway.stream().filter(other -> other != this).forEach(OpenShelf::flush);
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
      List<CallKey> keys = List.copyOf(Lists.transform(asked, Lookup::key));
      long bytes = putBytes;
      puts = new ArrayList<>();
      lookups = new ArrayList<>();
      putBytes = 0;
      unflushedPuts -= entries.size();
      unwrittenBytes.addAndGet(bytes);
      CompletableFuture<Void> written = new CompletableFuture<>();
      if (!entries.isEmpty()) {
        replicated =
            CompletableFuture.allOf(
                    replicated, written.thenCompose(_ -> replicator.replicate(shelf, entries)))
                .exceptionally(_ -> null);
      }
      disk.execute(
          () -> {
            try {
              upkeep.noteUse(shelf.id());
              write(entries);
            } finally {
              unwrittenBytes.addAndGet(-bytes);
              written.complete(null);
            }
            if (!keys.isEmpty()) {
              List<Found> found = find(keys);
              loop.execute(() -> answer(asked, found));
            }
          });
    }

    private void write(List<Entry> entries) {
      if (!entries.isEmpty()) {
        membership.noteAnswers(shelf.gateway(), Entry.size(entries));
        forwarder.forward(shelf, upkeep.writer.add(shelf.id(), entries), entries);
      }
    }

    /** What only an earlier release's files have is stored when it is first used. */
    private List<Found> find(List<CallKey> keys) {
      List<Found> found = local.get(shelf.id(), keys, System.currentTimeMillis());
      List<Entry> rescued = new ArrayList<>();
      for (int i = 0; i < keys.size(); i++) {
        if (found.get(i) instanceof Found.Nowhere
            && local.index.oldAnswer(shelf.id(), keys.get(i)) instanceof Stored old) {
          found.set(i, new Found.Here(old));
          rescued.add(Entry.of(keys.get(i), old));
        }
      }
      write(rescued);
      return found;
    }

    private void answer(List<Lookup> asked, List<Found> found) {
      for (int i = 0; i < asked.size(); i++) {
        switch (found.get(i)) {
          case Found.Here(Stored stored) -> asked.get(i).found(stored);
          case Found.InStore(long series) -> readThrough.add(series, asked.get(i));
          case Found.Nowhere _ when local.index.hasFailed() -> asked.get(i).unknown();
          case Found.Nowhere _ -> asked.get(i).found(null);
        }
      }
      readThrough.start();
    }

    private Optional<Deal> deal() {
      return membership.deal(shelf.gateway());
    }

    private BitSet ownedShards() {
      BitSet shards = new BitSet();
      if (deal().orElse(null) instanceof Deal deal) {
        for (int shard = 0; shard < Deal.SHARDS; shard++) {
          shards.set(shard, deal.owner(shard).equals(rpc.self()));
        }
      }
      return shards;
    }

    void close() {
      gate.close();
      loader.close();
    }

    /** Goes on to the shelf's {@link Rivals} with what this node has found. */
    private final class Contested extends ForwardingLookup {
      private long epoch;
      private int generation;

      Contested(Lookup lookup) {
        super(lookup);
      }

      void start() {
        epoch = whole.rivals.epoch();
        generation = indexGeneration;
        gate.pass(this);
      }

      @Override
      public void found(@Nullable Stored stored) {
        if (stored != null || local.index.isSound(generation)) {
          whole.rivals.complete(lookup, stored, true, epoch, this::start);
        } else {
          unknown();
        }
      }

      @Override
      public void unknown() {
        if (local.index.isSound(generation)) {
          giveUp();
        } else if (local.index.isSound(indexGeneration)) {
          start();
        } else {
          indexWaits.hold(lookup, this::start, this::giveUp);
        }
      }

      private void giveUp() {
        whole.rivals.complete(lookup, null, false, epoch, this::start);
      }
    }
  }
}
