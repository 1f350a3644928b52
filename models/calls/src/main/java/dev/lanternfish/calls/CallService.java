package dev.lanternfish.calls;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.DiskAnswers;
import dev.lanternfish.calls.batch.BatchSteps;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.calls.batch.Delivery;
import dev.lanternfish.calls.batch.OwnerDeliveries;
import dev.lanternfish.calls.batch.RepeatRemoval;
import dev.lanternfish.calls.batch.SharedInputs;
import dev.lanternfish.calls.batch.Shortfalls;
import dev.lanternfish.calls.flight.Owner;
import dev.lanternfish.calls.flight.VectorSpaceFiles;
import dev.lanternfish.calls.flight.VectorSpaces;
import dev.lanternfish.calls.input.InputReader;
import dev.lanternfish.calls.outcomes.CentralTables;
import dev.lanternfish.calls.outcomes.HomeDirectories;
import dev.lanternfish.calls.outcomes.Homes;
import dev.lanternfish.calls.outcomes.OutcomeStorage;
import dev.lanternfish.calls.outcomes.StatementOutcomes;
import dev.lanternfish.calls.send.HttpTransmitter;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.calls.spending.DailySpending;
import dev.lanternfish.calls.spending.Holdup;
import dev.lanternfish.calls.spending.Ledgers;
import dev.lanternfish.calls.spending.QuotaUse;
import dev.lanternfish.calls.wire.Detours;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frames;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.batch.BatchApis;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.net.Timers;
import dev.lanternfish.net.Transport;
import dev.lanternfish.store.ObjectStore;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's model calls: the {@link CallPath} on a real thread, with real sockets and disks. */
public final class CallService implements ModelCalls, AutoCloseable {
  private static final Method<CacheNamespace, Void> ERASE =
      new Method<>("calls.erase", CacheNamespace.class, Void.class, Duration.ofSeconds(10));

  /**
   * @param directory for a worker's answers
   * @param queueBytes of the heap, for the calls that a worker owns
   * @param answerMemoryBytes of native memory, for the answers on disk
   * @param environment where the gateways' keys are found
   */
  public record Config(
      Path directory,
      long queueBytes,
      long answerMemoryBytes,
      long answerDiskBytes,
      Map<String, String> environment) {

    @Override
    public String toString() {
      return "calls in " + directory;
    }
  }

  private static final Duration TRIM_PERIOD = Duration.ofSeconds(2);
  private static final Duration OPEN_REQUESTS_LIMIT = Duration.ofSeconds(5);

  /** A home that its coordinator has given up is never asked to hand over. */
  private static final Duration HOMES_LIMIT = Duration.ofSeconds(5);

  private static final Duration IDLE_CHECK_PERIOD = Duration.ofMillis(50);

  /** Attachments that have been read take at most one part in so many of the heap. */
  private static final int HEAP_PER_FILE_BYTE = 12;

  private final Rpc rpc;
  private final Cluster cluster;
  private final ObjectStore store;
  private final Transport transport = new Transport("calls", 1);
  private final EventLoop thread = transport.group().next();
  private final Loop loop = Loop.on(thread);
  private final CoreWait coreWait = new CoreWait();
  private final Spool spool;
  private final CallPath path;
  private final HomeDirectories directories;
  private final CentralTables centralTables;

  /** Only a worker has these. */
  private final @Nullable AnswerStore answers;

  private final @Nullable Homes homes;

  /** Registers its handlers, so it must be made before the node joins the cluster. */
  public CallService(
      Rpc rpc, Cluster cluster, ObjectStore store, LocationFiles files, Config config) {
    this.rpc = rpc;
    this.cluster = cluster;
    this.store = store;
    loop.execute(coreWait::followCurrentThread);
    Flusher flusher = new Flusher(loop);
    spool =
        new Spool(config.directory().resolveSibling(config.directory().getFileName() + "-texts"));
    // An idle node must not keep texts and answers that have been erased elsewhere.
    Timers.repeat(thread, TRIM_PERIOD, TRIM_PERIOD, spool::trim);
    var outcomeStorage = new OutcomeStorage(store, Thread::startVirtualThread, rpc, loop);
    directories = new HomeDirectories(rpc, cluster.membership(), loop, outcomeStorage);
    centralTables =
        new CentralTables(rpc, cluster.membership(), loop, flusher, outcomeStorage, spool);
    Owner.Resources worker = null;
    if (cluster.membership().self().role() == Member.Role.WORKER) {
      long uploadBytes = config.queueBytes() / 4;
      var limits =
          new AnswerStore.Limits(config.answerMemoryBytes(), uploadBytes, config.answerDiskBytes());
      var node =
          new AnswerStore.Node(
              loop, flusher, rpc, new Detours(rpc, cluster.membership()), cluster.membership());
      var shortfalls = new Shortfalls(store, Thread::startVirtualThread);
      serveBatches(shortfalls, config);
      var kept =
          new AnswerStore(
              node, new DiskAnswers(config.directory(), limits, store, node), limits, spool);
      answers = kept;
      homes = new Homes(node, kept, outcomeStorage, spool);
      worker =
          new Owner.Resources(
              kept,
              new VectorSpaces(store, Thread::startVirtualThread),
              homes,
              shortfalls,
              (gateway, onReady) ->
                  new HttpTransmitter(transport, gateway, config.environment(), onReady),
              spool,
              config.queueBytes() - uploadBytes);
      rpc.handle(Delivery.AWAIT_UPLOAD, (_, _) -> onLoop(kept::uploaded));
      rpc.handle(ERASE, (_, namespace) -> onLoop(() -> kept.erase(namespace)));

    } else {
      answers = null;
      homes = null;
      Detours.forwardOn(rpc);
    }
    var inputs =
        new InputReader(
            files,
            Thread::startVirtualThread,
            Runtime.getRuntime().maxMemory() / HEAP_PER_FILE_BYTE);
    path = new CallPath(rpc, cluster, loop, flusher, spool, inputs, centralTables, worker);
    rpc.receive(Frames.TOPIC, path, thread);
    cluster.membership().onChange(_ -> loop.execute(path::assignmentsChanged));
  }

  private void serveBatches(Shortfalls shortfalls, Config config) {
    Path scratch = config.directory().resolveSibling(config.directory().getFileName() + "-texts");
    var steps =
        new BatchSteps(
            store,
            new BatchApis(transport, config.environment(), scratch)::open,
            () -> new OwnerDeliveries(rpc, cluster.membership()),
            scratch);
    rpc.handleBlocking(
        BatchTask.RUN,
        (from, task) ->
            steps.run(
                task,
                () ->
                    rpc.call(from, BatchTask.MAY_SEND, task.tag())
                        .exceptionally(_ -> false)
                        .join()));
    rpc.handleBlocking(RepeatRemoval.RUN, (_, removal) -> removal.run(store));
    rpc.handleBlocking(SharedInputs.REMOVE, (_, inputs) -> inputs.remove(store));
    rpc.handle(Shortfalls.CHECK, (_, survey) -> onLoop(() -> shortfalls.check(survey, loop)));
    rpc.handle(Shortfalls.FINISH, (_, survey) -> onLoop(() -> shortfalls.finish(survey)));
    rpc.handle(
        Delivery.KEEP, (_, delivery) -> onLoop(() -> requireNonNull(path.owner).keep(delivery)));
    loop.repeat(
        () -> shortfalls.closeAbandoned(requireNonNull(path.owner).surveys()),
        Duration.ofMinutes(1).toNanos());
  }

  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> start) {
    return CompletableFuture.supplyAsync(start, thread).thenCompose(Function.identity());
  }

  @Override
  public ModelCaller caller(StatementContext statement, long epoch) {
    return path.router.caller(statement, epoch);
  }

  @Override
  public StatementCalls open(StatementContext statement, long maxHedgesPerSite, boolean central) {
    Ledgers.Open ledger = path.ledgers.open(statement, maxHedgesPerSite);
    StatementOutcomes directory = central ? centralTables.open() : directories.open(statement);
    return new StatementCalls() {
      @Override
      public StatementOutcomes outcomes() {
        return directory;
      }

      @Override
      public void runsOn(Peer node) {
        ledger.runsOn(node);
      }

      @Override
      public Map<Integer, CallStats> bySite() {
        return ledger.bySite();
      }

      @Override
      public Optional<String> waitingFor() {
        return ledger
            .waitingFor()
            .or(
                () ->
                    directory
                        .slowHome()
                        .map(home -> new Holdup(Holdup.Kind.SLOW, home).describe()));
      }

      @Override
      public Optional<String> objection() {
        return ledger.objection();
      }

      @Override
      public void close() {
        try (directory) {
          ledger.settle().join();
        }
      }
    };
  }

  @Override
  public void watch(Peer worker) {
    path.router.watch(worker);
  }

  @Override
  public boolean isLate(Peer worker) {
    return path.router.isLate(worker);
  }

  @Override
  public void onLate(Runnable listener) {
    path.router.onLate(listener);
  }

  @Override
  public Bottleneck pace(String statementId) {
    return path.ledgers.pace(statementId);
  }

  @Override
  public long coreWaitNanos() {
    return coreWait.nanos();
  }

  @Override
  public QuotaUse quotaUse(String statementId) {
    return path.ledgers.quotaUse(statementId);
  }

  @Override
  public void reportTo(DailySpending daily) {
    path.ledgers.reportTo(daily);
  }

  /** Has the stragglers among this node's own calls hedged from now on, since it is draining. */
  public void hurry() {
    path.router.hurry();
  }

  /**
   * Completes once this node, which is draining, has passed on the answers to its open requests or
   * given them up, and no statement's table of outcomes depends on it.
   */
  public CompletableFuture<Void> handedOver() {
    if (homes == null) {
      return CompletableFuture.completedFuture(null);
    }
    var answered = new CompletableFuture<Void>();
    loop.execute(() -> completeIfIdle(answered));
    return within(OPEN_REQUESTS_LIMIT, answered)
        .thenCompose(_ -> within(HOMES_LIMIT, requireNonNull(homes).handedOver()));
  }

  private static CompletableFuture<Void> within(Duration limit, CompletableFuture<Void> step) {
    return step.completeOnTimeout(null, limit.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void completeIfIdle(CompletableFuture<Void> done) {
    if (callsInFlight() == 0 && bufferedBytes() == 0) {
      done.complete(null);
    } else if (!done.isDone()) {
      loop.schedule(() -> completeIfIdle(done), IDLE_CHECK_PERIOD.toNanos());
    }
  }

  @Override
  public void erase(CacheNamespace namespace) {
    AnswerStore.retire(store, namespace, () -> eraseOnWorkers(namespace));
    VectorSpaceFiles.erase(store, namespace);
    OutcomeStorage.erase(store, namespace);
  }

  /** A worker that misses this learns of it from the store. */
  private void eraseOnWorkers(CacheNamespace namespace) {
    CompletableFuture.allOf(
            cluster.membership().members().stream()
                .filter(member -> member.role() == Member.Role.WORKER)
                .map(worker -> rpc.call(worker.peer(), ERASE, namespace))
                .toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null)
        .join();
  }

  @Override
  public long callsInFlight() {
    return path.owner == null ? 0 : path.owner.callsInFlight();
  }

  @Override
  public long bufferedBytes() {
    return path.owner == null ? 0 : path.owner.bufferedBytes();
  }

  @Override
  public void close() {
    loop.execute(path.accounts::close);
    transport.close();
    spool.close();
    if (answers != null) {
      answers.close();
    }
  }
}
