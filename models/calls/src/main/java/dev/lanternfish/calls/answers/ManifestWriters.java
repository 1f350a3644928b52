package dev.lanternfish.calls.answers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.lanternfish.calls.answers.Manifest.Change;
import dev.lanternfish.calls.answers.ManifestWriter.Receipt;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.ObjectStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each request to its namespace's {@link ManifestWriter}, which is on the active worker that
 * scores highest for it, and serves those of other workers. No request depends on that worker: a
 * read then goes to the store, a change to the next worker, and answers go up by themselves.
 */
final class ManifestWriters implements Manifests {
  private static final Logger LOG = LoggerFactory.getLogger(ManifestWriters.class);

  /** Look-ups wait for a read, and it costs a worker only two requests to make its own. */
  private static final Duration READ_PATIENCE = Duration.ofSeconds(1);

  /** Answers wait so long for the pool, on their buyer and its replica alone. */
  private static final Duration POOL_PATIENCE = Duration.ofSeconds(2);

  /** Long, since many workers that write for themselves would fill a store that is slow already. */
  private static final Duration ENTER_PATIENCE = Duration.ofSeconds(10);

  /** How long a worker that failed a request gets no more of that kind for its namespace. */
  private static final Duration AVOID = Duration.ofSeconds(5);

  private static final Method<Long, byte[]> READ =
      new Method<>("answers.read-manifest", Long.class, byte[].class, READ_PATIENCE);
  private static final Method<Known, byte[]> PEEK =
      new Method<>("answers.peek-manifest", Known.class, byte[].class, Duration.ofSeconds(3));
  private static final Method<Entering, Receipt> ENTER =
      new Method<>("answers.enter", Entering.class, Receipt.class, ENTER_PATIENCE);
  private static final Method<byte[], Receipt> POOL =
      new Method<>("answers.pool", byte[].class, Receipt.class, POOL_PATIENCE);

  record Known(long namespace, long removals) {}

  record Entering(long namespace, Change change, boolean urgent) {}

  private record Failure(Peer peer, String method, long namespace) {}

  private final ObjectStore store;
  private final Rpc rpc;
  private final Membership membership;
  private final Retirements retirements;
  private final int mostWriters;
  private final Map<Long, ManifestWriter> writers = new ConcurrentHashMap<>();

  /** Many workers ask for one version at once. */
  private final LoadingCache<Manifest, byte[]> packed =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ManifestFile::pack));

  private final Cache<Failure, Boolean> failures =
      CacheBuilder.newBuilder().expireAfterWrite(AVOID).build();

  private volatile boolean closed;

  /** Registers its handlers. */
  ManifestWriters(
      ObjectStore store, AnswerStore.Node node, Retirements retirements, int mostWriters) {
    this.mostWriters = mostWriters;
    this.store = store;
    this.retirements = retirements;
    rpc = node.rpc();
    membership = node.membership();

    rpc.handleBlocking(READ, (_, namespace) -> packed.getUnchecked(serving(namespace).read()));
    rpc.handleBlocking(
        PEEK, (_, known) -> peekHere(known).map(packed::getUnchecked).orElse(new byte[0]));
    rpc.handle(ENTER, (_, sent) -> serving(sent.namespace()).enter(sent.change(), sent.urgent()));
    rpc.handleBlocking(POOL, (from, frame) -> poolHere(from, ByteBuffer.wrap(frame)));
  }

  /** The caller may have missed an erasure, and looks for its marker when it is refused. */
  private ManifestWriter serving(long namespace) {
    retirements.requireInUse(namespace);
    return here(namespace);
  }

  private ManifestWriter here(long namespace) {
    return writers.compute(
        namespace,
        (_, known) -> {
          var writer = known == null ? new ManifestWriter(store, namespace, retirements) : known;
          writer.noteUse();
          return writer;
        });
  }

  /** The writers on this worker, whether or not it is the first choice for them. */
  Map<Long, ManifestWriter> here() {
    return Collections.unmodifiableMap(writers);
  }

  boolean isWriterOf(long namespace) {
    return candidates(namespace).getFirst().equals(rpc.self());
  }

  boolean isDeputyOf(long namespace) {
    List<Peer> candidates = candidates(namespace);
    return candidates.size() > 2 && candidates.get(1).equals(rpc.self());
  }

  /** The writer, its deputy, and this worker. One that is stopping has no network any more. */
  private List<Peer> candidates(long namespace) {
    Stream<Peer> workers =
        closed ? Stream.of() : membership.activeWorkers().stream().map(Member::peer);
    Comparator<Peer> byScore =
        Comparator.comparingLong(peer -> ShardAssignment.hash(namespace + " " + peer.name()));
    return Stream.concat(
            workers.sorted(byScore.thenComparingLong(Peer::incarnation)).limit(2),
            Stream.of(rpc.self()))
        .toList();
  }

  private <Q, R> Optional<R> ask(Peer peer, long namespace, Method<Q, R> method, Q request) {
    var failure = new Failure(peer, method.name(), namespace);
    if (failures.getIfPresent(failure) != null) {
      return Optional.empty();
    }
    try {
      return Optional.of(rpc.call(peer, method, request).join());
    } catch (CompletionException e) {
      LOG.debug("{} did not serve {}", peer, method.name(), e);
      failures.put(failure, true);
      retirements.checkLater(List.of(namespace));
      return Optional.empty();
    }
  }

  @Override
  public long buyer() {
    return rpc.self().incarnation();
  }

  @Override
  public Manifest read(long namespace) {
    if (retirements.isRetired(namespace)) {
      return Manifest.first(List.of(), 0);
    }
    Peer writer = candidates(namespace).getFirst();
    ManifestWriter own = here(namespace);
    Optional<Manifest> served =
        writer.equals(rpc.self())
            ? readHere(own)
            : ask(writer, namespace, READ, namespace).map(ManifestFile::unpack);
    return served.orElseGet(own.versions::readWithUnnamed);
  }

  /** Its first read also writes, which a store may refuse or be slow to do while it gives reads. */
  private static Optional<Manifest> readHere(ManifestWriter writer) {
    return CompletableFuture.supplyAsync(
            () -> Optional.of(writer.read()), Thread::startVirtualThread)
        .completeOnTimeout(Optional.empty(), READ_PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(_ -> Optional.empty())
        .join();
  }

  @Override
  public Optional<Manifest> peek(long namespace, Manifest known) {
    Peer writer = candidates(namespace).getFirst();
    var question = new Known(namespace, known.removals());
    return writer.equals(rpc.self())
        ? peekHere(question)
        : ask(writer, namespace, PEEK, question)
            .filter(bytes -> bytes.length > 0)
            .map(ManifestFile::unpack);
  }

  private Optional<Manifest> peekHere(Known known) {
    return serving(known.namespace())
        .versions
        .lastSeen()
        .filter(manifest -> manifest.removals() != known.removals());
  }

  @Override
  public Receipt enter(long namespace, Change change, boolean urgent) {
    var request = new Entering(namespace, change, urgent);
    return candidates(namespace).stream()
        .takeWhile(peer -> !peer.equals(rpc.self()))
        .flatMap(peer -> ask(peer, namespace, ENTER, request).stream())
        .findFirst()
        .orElseGet(() -> await(serving(namespace).enter(change, urgent || closed)));
  }

  @Override
  public Optional<Receipt> pool(long namespace, List<Entry> answers, boolean urgent) {
    if (closed) {
      return Optional.empty();
    }
    ByteBuffer frame = ByteBuffer.allocate(Math.toIntExact(Long.BYTES + 1 + Entry.size(answers)));
    frame.putLong(namespace).put((byte) (urgent ? 1 : 0));
    answers.forEach(entry -> frame.put(entry.bytes()));
    return ask(candidates(namespace).getFirst(), namespace, POOL, frame.array())
        .filter(Receipt::accepted);
  }

  private Receipt poolHere(Peer buyer, ByteBuffer frame) {
    ManifestWriter writer = serving(frame.getLong());
    boolean urgent = frame.get() == 1;
    List<Entry> answers = new ArrayList<>();
    if (!Entry.scan(Arrays.copyOfRange(frame.array(), frame.position(), frame.limit()), answers)) {
      throw new SqlException(SqlState.DATA_CORRUPTED, "answers were damaged on their way");
    }
    return await(writer.pool(buyer.incarnation(), answers, urgent));
  }

  private static Receipt await(CompletableFuture<Receipt> receipt) {
    try {
      return receipt.join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  /** A writer that is needed again starts from the store, as its successor would. */
  void forgetIdle() {
    writers.entrySet().stream()
        .map(each -> Map.entry(each.getKey(), each.getValue().usedAtNanos()))
        .sorted(Map.Entry.comparingByValue())
        .takeWhile(_ -> writers.size() > mostWriters)
        .forEach(
            each ->
                writers.computeIfPresent(
                    each.getKey(), (_, writer) -> writer.isIdle() ? null : writer));
  }

  void forget(long namespace) {
    writers.remove(namespace);
  }

  void close() {
    closed = true;
  }
}
