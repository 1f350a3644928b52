package dev.lanternfish.calls.answers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Detours;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker's part in the cluster's stored answers. A look-up sees every earlier put, so no key is
 * paid for twice just after its flight ends. It lives on the loop, and
 * docs/internals/answer-store.md describes its protocol.
 */
public final class AnswerStore implements AutoCloseable {

  /**
   * @param nativeBytes for the latest answers, and the index's caches and buffers
   * @param heapBytes for answers that are not on the disk yet
   * @param diskBytes for the index and the answers; half of it may wait for the store
   */
  public record Limits(long nativeBytes, long heapBytes, long diskBytes) {
    /** About the most heap that a small namespace takes, with its manifest. */
    private static final int NAMESPACE_BYTES = 128 << 10;

    /** How many stay open while nothing uses them. */
    int namespaces() {
      return (int) Math.max(4, heapBytes / 2 / NAMESPACE_BYTES);
    }
  }

  /** The worker's loop, and its ways to the others. */
  public record Node(Loop loop, Flusher flusher, Rpc rpc, Detours detours, Membership membership) {}

  /** Has a worker upload its answers at once, and returns when the store has them. */
  public static final Method<Boolean, Void> UPLOAD =
      new Method<>("answers.upload", Boolean.class, Void.class, Duration.ofMinutes(5));

  private static final long UPLOAD_POLL_NANOS = 50_000_000;
  private static final long REVIEW_NANOS = 1_000_000_000;

  final Node node;
  final AnswerDisk disk;
  final Replicas replicas;
  private final Forwarder forwarder;
  private final Replicator replicator;
  private final Map<CacheNamespace, OpenNamespace> namespaces = new HashMap<>();

  /** From the least recently used on. */
  private final Map<Long, SharedNamespace> shared = new LinkedHashMap<>(16, 0.75f, true);

  private final Multiset<Long> held = HashMultiset.create();
  private final int mostNamespaces;
  private final Set<CacheNamespace> withUnflushedOverrides = new HashSet<>();
  private Map<CallKey, ? extends Pursuit> pursued = Map.of();

  /** Completes once all that was flushed is on the disk and on another worker. */
  private CompletableFuture<Void> replicated = completedFuture(null);

  /** Whether an irreplaceable answer has been put since the last upload that was awaited. */
  private boolean hasIrreplaceablePuts;

  private CompletableFuture<Void> irreplaceableUploaded = completedFuture(null);
  private int unflushedPuts;
  private int indexGeneration;
  private long lives;
  private boolean reviewDue;

  /**
   * Registers its handlers.
   *
   * @param scratch for the replicas that do not fit in memory
   */
  public AnswerStore(Node node, AnswerDisk disk, Limits limits, Spool scratch) {
    this.node = node;
    this.disk = disk;
    mostNamespaces = limits.namespaces();
    disk.onIndexReplaced(this::indexReplaced);
    forwarder = new Forwarder(node.rpc(), node.membership(), disk::copy);
    replicator = new Replicator(node.rpc(), node.membership(), node.loop());
    replicas =
        new Replicas(
            node.rpc(),
            node.loop(),
            new Texts(scratch, limits.heapBytes() / 2),
            limits.diskBytes() / 2,
            disk::uploadedAtNanos,
            this::adopt);
    handleClaims(node.detours(), node.loop());
    handleReads(node.rpc(), node.loop());
    node.rpc()
        .handle(
            UPLOAD,
            (_, _) -> completedFuture(true).thenComposeAsync(_ -> uploadAll(), node.loop()));
  }

  private void handleClaims(Detours rpc, Loop loop) {
    rpc.handle(
        RollCall.CALL,
        (from, claim) ->
            CompletableFuture.supplyAsync(
                () -> writers(claim.namespace()).answerRollCall(from, claim), loop));
    rpc.handle(
        RollCall.ADOPT,
        (_, absent) ->
            CompletableFuture.supplyAsync(
                () -> writers(absent.namespace()).adopt(absent.buyers()), loop));
    rpc.handle(
        PeerWriters.CLAIM,
        (from, claim) ->
            CompletableFuture.runAsync(() -> writers(claim.namespace()).heard(from, claim), loop));
    rpc.handle(
        PeerWriters.ASK,
        (from, question) ->
            completedFuture(question.claim())
                .thenComposeAsync(claim -> writers(claim.namespace()).reply(from, question), loop));
  }

  private void handleReads(Rpc rpc, Loop loop) {
    rpc.handle(
        Loans.OFFER,
        (_, offer) ->
            CompletableFuture.runAsync(
                () -> open(offer.namespace()).gate.offered(offer.lendersByShard()), loop));
    rpc.handle(
        Loans.BORROW,
        (_, wanted) ->
            completedFuture(wanted.namespace())
                .thenComposeAsync(namespace -> open(namespace).lend(wanted), loop));
    rpc.handle(
        RelayedReads.READ,
        (_, wanted) ->
            completedFuture(wanted.namespace())
                .thenComposeAsync(namespace -> open(namespace).reader.readFor(wanted), loop));
  }

  /** Takes a live view of the calls that this node has queued or sent, which others wait for. */
  public void pursues(Map<CallKey, ? extends Pursuit> calls) {
    pursued = calls;
  }

  public Map<CallKey, ? extends Pursuit> pursued() {
    return pursued;
  }

  /** Keeps a namespace open, and its claim standing, for a statement that may ask or buy there. */
  public void hold(CacheNamespace namespace) {
    held.add(namespace.id());
  }

  public void release(CacheNamespace namespace) {
    held.remove(namespace.id());
    if (shared.get(namespace.id()) instanceof SharedNamespace used) {
      used.noteUse();
    }
  }

  public void lookUp(CacheNamespace namespace, Lookup lookup) {
    open(namespace).lookUp(lookup);
  }

  /**
   * After a miss, an error that names the missing or damaged file which may have had the key. The
   * next look-up then tries that file again.
   */
  public Optional<SqlException> lossOf(CacheNamespace namespace, CallKey key) {
    OpenNamespace open = open(namespace);
    Optional<SqlException> loss = open.reader.lossOf(key);
    loss.ifPresent(_ -> open.gate.unload(Segment.allShards()));
    return loss;
  }

  /**
   * Looks up many keys with no object for each. The listener hears once, later, on the loop. Before
   * it buys a replacement for an answer that was found, it must look that key up singly, since
   * another worker may be buying one too.
   */
  public void lookUp(CacheNamespace namespace, CallKey[] keys, Consumer<AnswerPage> listener) {
    open(namespace).lookUp(keys, listener);
  }

  /** Puts each answer that is not null under the key at its position. */
  public void put(CacheNamespace namespace, CallKey[] keys, @Nullable Stored[] answers) {
    OpenNamespace open = open(namespace);
    for (int i = 0; i < keys.length; i++) {
      if (answers[i] instanceof Stored stored) {
        unflushedPuts++;
        open.put(keys[i], stored);
      }
    }
  }

  /** Whether look-ups there wait for a long load of its index. */
  public boolean isLoading(CacheNamespace namespace) {
    return namespaces.get(namespace) instanceof OpenNamespace open && open.gate.holdsUp();
  }

  /** Never drops the answer, whether or not there is room. */
  public void put(CacheNamespace namespace, CallKey key, Stored stored) {
    unflushedPuts++;
    open(namespace).put(key, stored);
  }

  /**
   * Puts an answer in the place of one that is still usable. Its loss would bring that one back, so
   * if no other worker takes it, it counts as replicated only once the store has it.
   */
  public void override(CacheNamespace namespace, CallKey key, Stored stored) {
    withUnflushedOverrides.add(namespace);
    put(namespace, key, stored);
  }

  /** Spools a group of puts, and then sends them to their shards' owners and to a second worker. */
  void write(CacheNamespace namespace, List<Entry> entries) {
    unflushedPuts -= entries.size();
    node.membership().noteAnswers(namespace.currentGateway(node.membership()), Entry.size(entries));
    boolean overrides = withUnflushedOverrides.remove(namespace);
    CompletableFuture<Void> held =
        disk.spool(namespace.id(), entries)
            .thenCompose(
                series -> {
                  forwarder.forward(namespace, series, entries);
                  return replicator.replicate(namespace, entries);
                })
            .thenCompose(taken -> overrides && !taken ? uploadNow() : completedFuture(null));
    replicated = CompletableFuture.allOf(replicated, held).exceptionally(_ -> null);
  }

  /** Whether every put would outlive this node, as far as other workers answer. */
  public boolean isReplicated() {
    return unflushedPuts == 0 && replicated.isDone();
  }

  /** Completes on the loop, once that is true of all puts so far. */
  public CompletableFuture<Void> replicate() {
    namespaces.values().forEach(OpenNamespace::flush);
    return replicated.thenRunAsync(() -> {}, node.loop());
  }

  /** Completes on the loop, once the store has all puts so far. */
  public CompletableFuture<Void> uploaded() {
    var done = new CompletableFuture<Void>();
    replicate().thenRun(() -> awaitUpload(node.loop().nanos(), done));
    return done;
  }

  /** Notes that the last put was of a view's random answer, which must never be bought twice. */
  public void noteIrreplaceablePut() {
    hasIrreplaceablePuts = true;
  }

  /** As {@link #uploaded}, for only those puts. */
  public CompletableFuture<Void> irreplaceableUploaded() {
    if (hasIrreplaceablePuts) {
      hasIrreplaceablePuts = false;
      irreplaceableUploaded = uploadAll();
    }
    return irreplaceableUploaded;
  }

  private CompletableFuture<Void> uploadAll() {
    return replicate().thenCompose(_ -> uploadNow());
  }

  private CompletableFuture<Void> uploadNow() {
    var done = new CompletableFuture<Void>();
    node.loop()
        .execute(
            () -> {
              awaitUpload(node.loop().nanos(), done);
              disk.hurry();
            });
    return done;
  }

  private void awaitUpload(long since, CompletableFuture<Void> done) {
    if (disk.uploadedAtNanos() > since) {
      done.complete(null);
    } else {
      node.loop().schedule(() -> awaitUpload(since, done), UPLOAD_POLL_NANOS);
    }
  }

  long replicaBytes() {
    return replicas.bytes();
  }

  /** False while too many answers wait for the disk or the store. No more should be bought then. */
  public boolean hasRoom() {
    return disk.hasRoom();
  }

  /**
   * Whether its index has lately failed or cannot load, so that another had better own its shards.
   */
  public boolean isImpaired() {
    return disk.isImpaired() || namespaces.values().stream().anyMatch(open -> open.gate.isStuck());
  }

  public void assignmentsChanged() {
    namespaces.values().forEach(namespace -> namespace.gate.assignmentChanged());
    List.copyOf(shared.values()).forEach(namespace -> namespace.peerWriters.membersChanged());
    disk.checkForErasures();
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
    return disk.erase(namespace.id());
  }

  /** Whether the store has any of a namespace's files, if only a manifest. Blocks. */
  public static boolean hasFiles(ObjectStore store, CacheNamespace namespace) {
    return !store.list(CacheNamespace.runPrefix(namespace.id())).isEmpty()
        || !store.list(CacheNamespace.prefix(namespace.id())).isEmpty();
  }

  /**
   * Deletes a namespace for good, also from workers that are down. Blocks.
   *
   * @param eraseOnWorkers has each worker that can be reached {@link #erase} it, and waits for that
   */
  public static void retire(ObjectStore store, CacheNamespace namespace, Runnable eraseOnWorkers) {
    Retirements.mark(store, namespace.id());
    eraseOnWorkers.run();
    Retirements.eraseFiles(store, namespace.id());
  }

  /** The generation of the index that the gates have loaded their shards into. */
  int indexGeneration() {
    return indexGeneration;
  }

  private void indexReplaced(int generation) {
    indexGeneration = generation;
    List.copyOf(namespaces.values()).forEach(OpenNamespace::indexReplaced);
  }

  private OpenNamespace open(CacheNamespace namespace) {
    SharedNamespace whole = share(namespace.id());
    return namespaces.computeIfAbsent(namespace, _ -> new OpenNamespace(this, whole, namespace));
  }

  private SharedNamespace share(long id) {
    SharedNamespace whole = shared.get(id);
    if (whole == null) {
      whole = new SharedNamespace(this, id, ++lives);
      shared.put(id, whole);
      reviewIfTooMany();
    }
    whole.noteUse();
    return whole;
  }

  private void reviewIfTooMany() {
    if (!reviewDue && shared.size() > mostNamespaces) {
      reviewDue = true;
      node.loop().schedule(this::closeIdle, REVIEW_NANOS);
    }
  }

  /** A namespace that is used again is then loaded from the store, as after a restart. */
  private void closeIdle() {
    reviewDue = false;
    for (SharedNamespace whole : List.copyOf(shared.values())) {
      if (shared.size() > mostNamespaces
          && !held.contains(whole.id)
          && whole.isIdle()
          && disk.tryClose(whole.id)) {
        shared.remove(whole.id);
        for (OpenNamespace open : whole.byGateway) {
          namespaces.remove(open.namespace);
          open.close();
        }
      }
    }
    reviewIfTooMany();
  }

  int openNamespaces() {
    return shared.size();
  }

  private PeerWriters writers(long namespace) {
    return share(namespace).peerWriters;
  }

  private void adopt(Replicas.Held replica) {
    replica.shards().stream().forEach(open(replica.namespace()).whole.peerWriters::claim);
    disk.adopt(replica);
  }

  /** Once the loop has stopped. */
  @Override
  public void close() {
    for (OpenNamespace namespace : namespaces.values()) {
      namespace.close();
      namespace.flushPuts();
    }
    disk.close();
  }
}
