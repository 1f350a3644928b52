package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.LocalAnswers.Found;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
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
   * The shards of a namespace in which other workers may store what this node does not have yet.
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
  private final Map<CacheNamespace, OpenNamespace> namespaces = new HashMap<>();
  private final Map<Long, SharedNamespace> shared = new HashMap<>();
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
                () -> share(claim.namespace()).peerWriters.answerRollCall(from, claim), loop));
    detours.handle(
        RollCall.ADOPT,
        (_, absent) ->
            CompletableFuture.supplyAsync(
                () -> share(absent.namespace()).peerWriters.adopt(absent.buyers()), loop));
    rpc.handle(
        Loans.OFFER,
        (_, offer) ->
            CompletableFuture.runAsync(
                () -> open(offer.namespace()).gate.offered(offer.lendersByShard()), loop));
    rpc.handle(
        Loans.BORROW,
        (_, wanted) ->
            CompletableFuture.completedFuture(wanted)
                .thenComposeAsync(
                    _ -> Loans.lend(wanted, open(wanted.namespace())::enqueue), loop));
    rpc.handle(
        RelayedReads.READ,
        (_, wanted) ->
            CompletableFuture.supplyAsync(() -> open(wanted.namespace()).reader, loop)
                .thenApplyAsync(
                    reader -> RelayedReads.serve(wanted, reader), Thread::startVirtualThread));
    detours.handle(
        PeerWriters.CLAIM,
        (from, claim) ->
            CompletableFuture.runAsync(
                () -> share(claim.namespace()).peerWriters.heard(from, claim), loop));
    detours.handle(
        PeerWriters.ASK,
        (from, question) ->
            CompletableFuture.completedFuture(question)
                .thenComposeAsync(
                    _ -> share(question.claim().namespace()).peerWriters.reply(from, question),
                    loop));
  }

  /** Takes a live view of the calls that this node has queued or sent, which others wait for. */
  public void pursues(Map<CallKey, ? extends Pursuit> calls) {
    pursued = calls;
  }

  public void lookUp(CacheNamespace namespace, Lookup lookup) {
    OpenNamespace open = open(namespace);
    open.whole.peerWriters.greet();
    open.new Contested(lookup).start();
  }

  public Contest contest(CacheNamespace namespace) {
    return share(namespace.id()).peerWriters.contest();
  }

  /** Never drops the answer, whether or not there is room. */
  public void put(CacheNamespace namespace, CallKey key, Stored stored) {
    OpenNamespace open = open(namespace);
    open.whole.peerWriters.claim(key.shard());
    open.put(Entry.of(key, stored));
  }

  /** Whether every put would outlive this node, as far as other workers answer. */
  public boolean isReplicated() {
    return unflushedPuts == 0 && replicated.isDone();
  }

  /** Completes on the loop, once that is true of all puts so far. */
  public CompletableFuture<Void> replicate() {
    namespaces.values().forEach(OpenNamespace::flush);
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
  public void expectOthers(CacheNamespace namespace) {
    open(namespace).gate.catchUpLater();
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

  public void assignmentsChanged() {
    namespaces.values().forEach(namespace -> namespace.gate.assignmentChanged());
    shared.values().forEach(namespace -> namespace.peerWriters.membersChanged());
    upkeep.mayHaveMissedNews();
  }

  /**
   * Completes once the namespace's answers are off this node's disk. None reaches the store again.
   */
  public CompletableFuture<Void> erase(CacheNamespace namespace) {
    for (CacheNamespace known : List.copyOf(namespaces.keySet())) {
      if (known.id() == namespace.id() && namespaces.remove(known) instanceof OpenNamespace open) {
        open.flush();
        open.close();
      }
    }
    shared.remove(namespace.id());
    replicas.erase(namespace.id());
    return CompletableFuture.completedFuture(namespace.id()).thenComposeAsync(upkeep::retire, disk);
  }

  /**
   * Deletes a namespace for good, also from workers that are down. Blocks.
   *
   * @param eraseOnWorkers has each worker that can be reached {@link #erase} it, and waits for that
   */
  public static void retire(ObjectStore store, CacheNamespace namespace, Runnable eraseOnWorkers) {
    Retirements.mark(store, namespace.id());
    eraseOnWorkers.run();
    Retirements.eraseSegments(store, namespace.id());
  }

  private void indexReplaced() {
    indexGeneration = local.index.generation();
    for (OpenNamespace namespace : List.copyOf(namespaces.values())) {
      namespace.gate.unload(Segment.allShards());
      namespace.indexWaits.indexReplaced();
    }
  }

  private OpenNamespace open(CacheNamespace namespace) {
    return namespaces.computeIfAbsent(namespace, OpenNamespace::new);
  }

  private SharedNamespace share(long id) {
    return shared.computeIfAbsent(id, SharedNamespace::new);
  }

  private void adopt(Replicas.Held held) {
    long namespace = held.namespace().id();
    held.shards().stream().forEach(open(held.namespace()).whole.peerWriters::claim);
    disk.execute(
        () -> {
          try {
            upkeep.noteUse(namespace);
            List<Entry> entries = local.unreplaced(namespace, Entry.salvage(held.records().read()));
            if (!entries.isEmpty()) {
              upkeep.writer.add(namespace, entries);
            }
          } catch (SqlException diskFailed) {
            LOG.warn("could not read back a lost worker's answers: {}", diskFailed.getMessage());
          } finally {
            held.release();
          }
        });
  }

  private void keep(Forwarder.Answers answers) {
    upkeep.noteUse(answers.namespace());
    local.copy(answers.namespace(), answers.series(), answers.entries());
  }

  /** Once the loop has stopped. */
  @Override
  public void close() {
    for (OpenNamespace namespace : namespaces.values()) {
      namespace.loader.close();
      namespace.lookups.clear();
      namespace.flush();
    }
    disk.close();
    upkeep.close();
    local.close();
    scratch.close();
  }

  /** One namespace under all the gateways that this node has used it with. */
  private final class SharedNamespace implements PeerWriters.Host {
    private final long id;
    private final List<OpenNamespace> byGateway = new ArrayList<>();
    private final PeerWriters peerWriters;

    SharedNamespace(long id) {
      this.id = id;
      peerWriters = new PeerWriters(id, this, detours, membership, loop, flusher);
    }

    @Override
    public BitSet ownedShards() {
      BitSet shards = new BitSet();
      byGateway.forEach(namespace -> shards.or(namespace.ownedShards()));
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
      byGateway.forEach(namespace -> namespace.gate.unload(shards));
    }
  }

  /** The way of one namespace's puts and look-ups: through its gate, to the disk, to the store. */
  private final class OpenNamespace implements Flusher.Flushable {
    private final CacheNamespace namespace;
    private final SharedNamespace whole;
    private final SegmentLoader loader;
    private final NamespaceGate gate;
    private final SeriesReader reader;
    private final ReadThrough readThrough;
    private final IndexWaits indexWaits = new IndexWaits(loop);
    private List<Entry> puts = new ArrayList<>();
    private long putBytes;
    private List<Lookup> lookups = new ArrayList<>();

    OpenNamespace(CacheNamespace namespace) {
      this.namespace = namespace;
      whole = share(namespace.id());
      whole.byGateway.add(this);
      var listing = new SegmentListing(store, namespace.id());
      loader = new SegmentLoader(store, local, namespace.id(), listing);
      var loans = new Loans(rpc, loop, flusher, namespace, this::assignment);
      gate =
          new NamespaceGate(
              loop, NamespaceGate.ROUND, this::ownedShards, loader, loans, this::enqueue);
      reader = new SeriesReader(store, local, namespace.id(), listing);
      readThrough =
          new ReadThrough(
              loop,
              ReadThrough.ROUND,
              reader,
              new RelayedReads(rpc, membership, namespace),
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
        whole.byGateway.stream().filter(other -> other != this).forEach(OpenNamespace::flush);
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
                    replicated, written.thenCompose(_ -> replicator.replicate(namespace, entries)))
                .exceptionally(_ -> null);
      }
      disk.execute(
          () -> {
            try {
              upkeep.noteUse(namespace.id());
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
        membership.noteAnswers(namespace.gateway(), Entry.size(entries));
        forwarder.forward(namespace, upkeep.writer.add(namespace.id(), entries), entries);
      }
    }

    /** What only an earlier release's files have is stored when it is first used. */
    private List<Found> find(List<CallKey> keys) {
      List<Found> found = local.get(namespace.id(), keys, System.currentTimeMillis());
      List<Entry> rescued = new ArrayList<>();
      for (int i = 0; i < keys.size(); i++) {
        if (found.get(i) instanceof Found.Nowhere
            && local.index.oldAnswer(namespace.id(), keys.get(i)) instanceof Stored old) {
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

    private Optional<ShardAssignment> assignment() {
      return membership.assignment(namespace.gateway());
    }

    private BitSet ownedShards() {
      BitSet shards = new BitSet();
      if (assignment().orElse(null) instanceof ShardAssignment assignment) {
        for (int shard = 0; shard < ShardAssignment.SHARDS; shard++) {
          shards.set(shard, assignment.owner(shard).equals(rpc.self()));
        }
      }
      return shards;
    }

    void close() {
      gate.close();
      loader.close();
    }

    /** Goes on to the namespace's {@link PeerWriters} with what this node has found. */
    private final class Contested extends ForwardingLookup {
      private long epoch;
      private int generation;

      Contested(Lookup lookup) {
        super(lookup);
      }

      void start() {
        epoch = whole.peerWriters.epoch();
        generation = indexGeneration;
        gate.pass(this);
      }

      @Override
      public void found(@Nullable Stored stored) {
        if (stored != null || local.index.isSound(generation)) {
          whole.peerWriters.complete(lookup, stored, true, epoch, this::start);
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
        whole.peerWriters.complete(lookup, null, false, epoch, this::start);
      }
    }
  }
}
