package dev.lanternfish.server;

import com.google.common.io.Closer;
import dev.lanternfish.calls.CallRehearsal;
import dev.lanternfish.calls.CallService;
import dev.lanternfish.calls.flight.VectorSpaceFiles;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.node.ControlPlane;
import dev.lanternfish.cluster.node.OlderCluster;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.engine.Coordinator;
import dev.lanternfish.engine.coordination.IndexWorkers;
import dev.lanternfish.engine.job.MergeWorkers;
import dev.lanternfish.engine.results.ResultCache;
import dev.lanternfish.exec.memory.MemoryPool;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.pgwire.PgServer;
import dev.lanternfish.pgwire.ServerTls;
import dev.lanternfish.scheduler.statement.Scheduler;
import dev.lanternfish.scheduler.task.NodeServices;
import dev.lanternfish.scheduler.task.TaskHost;
import dev.lanternfish.scheduler.task.TaskWarmUp;
import dev.lanternfish.server.cache.CacheErasure;
import dev.lanternfish.server.cache.CachePeers;
import dev.lanternfish.server.console.Console;
import dev.lanternfish.server.console.GatewayCounters;
import dev.lanternfish.server.console.GatewayHistory;
import dev.lanternfish.server.http.HttpServer;
import dev.lanternfish.server.warmup.WarmUpPlan;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.RestoredStore;
import dev.lanternfish.store.catalog.StoreIdentity;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.io.DiskCache;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.RangeCache;
import dev.lanternfish.tables.outside.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator or worker: its services, started in the order of their needs and closed in
 * reverse.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final Closer services = Closer.create();
  private final NodeMetrics metrics = new NodeMetrics();
  private final Endpoints endpoints = new Endpoints(metrics);
  private final ControlPlane cluster;
  private final Rotation rotation;
  private final TaskHost tasks;
  private final CallService calls;
  private final Supplier<CompletableFuture<Void>> drain;

  /**
   * Returns once the node has joined its cluster and serves. A failure leaves threads behind, so
   * the process must end.
   */
  public static Node start(NodeConfig config) throws IOException {
    try {
      return new Node(config);
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  private Node(NodeConfig config) throws IOException {
    // Ports come first, so that a taken one changes nothing.
    NodeConfig.Addresses addresses = config.addresses();
    rotation = own(new Rotation(config.secrets()));
    Supplier<ServerTls> tls =
        config.role() == Member.Role.COORDINATOR
            ? rotation.certificate(config.certificate())
            : null;
    PgServer sql =
        tls == null
            ? null
            : new PgServer(new InetSocketAddress(addresses.listenHost(), addresses.sqlPort()), tls);
    HttpServer http =
        own(new HttpServer(addresses.listenHost(), addresses.httpPort(), tls, endpoints));
    Transport transport =
        own(new Transport("rpc", Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4)));
    RpcServer rpc =
        own(
            RpcServer.start(
                transport,
                new RpcServer.Config(
                    config.name(),
                    addresses.listenHost(),
                    addresses.advertiseHost(),
                    addresses.port(),
                    config.secrets().clusterSecrets().get())));
    rotation.keepSecretsOf(rpc);

    Thread.ofPlatform().name("rehearsal").daemon().start(TaskWarmUp::run);
    Thread.ofPlatform().name("call-rehearsal").daemon().start(CallRehearsal::run);
    NodeDirectory directory = own(new NodeDirectory(config.dir()));
    S3Settings s3 = new S3Settings(config.store().s3Endpoint(), System.getenv());
    ObjectStore place = own(ObjectStores.open(config.store().location(), s3));
    ObjectStore store = RetryDeadline.untilAnswered(() -> RestoredStore.orPlace(place));
    Catalog catalog =
        sql == null
            ? Catalogs.open(store, Upgrade.of(store))
            : Catalogs.openAndUpgrade(
                store,
                Upgrade.of(store),
                old -> {
                  OlderCluster.awaitStop(rpc, store, old, endpoints::notReadySince);
                  VectorSpaceFiles.addCopies(store);
                });
    RangeCache dataCache =
        Location.isRemote(store)
            ? own(new DiskCache(directory.data(), config.dataDiskBytes()))
            : RangeCache.NONE;
    var environment =
        new NodeEnvironment(
            config.secrets().apiKeys()::get, Secrets.OWN, new OwnFiles(config, catalog));
    Storage storage = own(new Storage(store, s3, dataCache, environment));
    LocationFiles.OF_THIS_NODE.set(storage.locationFiles());
    storage
        .catalogs()
        .follow(
            name -> CatalogEntry.configIn(new CatalogView(catalog.snapshot()), name),
            name -> CatalogEntry.foldersIn(new CatalogView(catalog.snapshot()), name));
    StoreIdentity.firstLocation(catalog.cached()).ifPresent(storage::wasFirstAt);
    MemoryPool memory = new MemoryPool(config.memory().operatorBytes());

    CompletableFuture<CallService> started = new CompletableFuture<>();
    Supplier<NodeLoad> load = () -> load(started.join(), memory);
    Member self =
        new Member(
            rpc.self(),
            config.role(),
            Member.State.ACTIVE,
            sql == null ? 0 : sql.port(),
            http.port());
    cluster = own(new ControlPlane(rpc, store, catalog, self, load, ModelEntry::sharedPools));
    calls =
        own(
            new CallService(
                rpc,
                cluster,
                store,
                storage.locationFiles(),
                new CallService.Config(
                    directory.answers(catalog.identity().id()),
                    config.memory().callQueueBytes(),
                    config.memory().answerStoreBytes(),
                    config.answerDiskBytes(),
                    config.secrets().apiKeys())));
    started.complete(calls);
    tasks =
        own(
            new TaskHost(
                new NodeServices(rpc, cluster, storage, calls, memory, directory.spill())));
    metrics.watch(load, () -> cluster.membership().members().size());
    GatewayCounters.serve(rpc);
    var results = new ResultCache(config.resultCacheBytes());
    CacheErasure.serve(rpc, dataCache, results);
    own(CacheErasure.clearWhileDropped(cluster, dataCache, results));
    storage.eraseCopiesWith(keys -> CacheErasure.erase(rpc, cluster.membership(), keys));

    if (sql == null) {
      if (dataCache != RangeCache.NONE) {
        CachePeers peers = own(new CachePeers(rpc, storage, dataCache));
        // Without a cache it must still answer the others, who cannot know that it has none.
        if (config.dataDiskBytes() > 0) {
          cluster
              .membership()
              .onChange(
                  now -> peers.shareAmong(now.activeWorkers().stream().map(Member::peer).toList()));
        }
      }
      MergeWorkers.serve(rpc, storage::mergeForOther);
      IndexWorkers.serve(rpc, storage);
      drain = this::drainWorker;
      join();
      new WarmUpPlan(
              cluster.membership(),
              calls::callsInFlight,
              directory.spill().resolve("warm-up"),
              storage.locationFiles())
          .start();
    } else {
      Coordinator coordinator =
          own(
              new Coordinator(
                  rpc, cluster, catalog, storage, new Scheduler(tasks), calls, results));
      drain = coordinator::drain;
      rotation.requireCurrentSecret(catalog);
      var lastLedgerWrite = cluster.lastLedgerWrite();
      join();
      coordinator.start(config.secrets().adminPassword());
      rotation.keepSecretsIn(catalog, cluster.membership());
      own(sql).serve(coordinator);
      // Runs before the sockets close, so that the clients hear why.
      services.register(
          () -> {
            coordinator.endSessions();
            sql.awaitFarewells();
          });
      GatewayHistory history = own(new GatewayHistory(rpc, cluster.membership(), catalog));
      endpoints.serveConsole(
          new Console(coordinator, history, cluster.membership(), rpc, lastLedgerWrite));
    }
    Runnable readStore = () -> storage.store().probe(catalog::checkStore);
    endpoints.readyUnless(
        own(new Readiness(cluster.membership(), readStore, storage::storeSilence, tls))::obstacle);
    LOG.info(
        "{} serves nodes on port {} and HTTP on {}{}",
        config.name(),
        rpc.self().port(),
        http.port(),
        sql == null ? "" : ", and SQL on " + sql.port());
  }

  public Member self() {
    return cluster.membership().self();
  }

  /** Completes with the reason if the node is of no more use until it is started again. */
  public CompletableFuture<SqlException> stranded() {
    return cluster.stranded().applyToEither(rotation.outdated(), reason -> reason);
  }

  /** Drains first, for as long as {@link DrainLimit} allows. */
  @Override
  public void close() {
    endpoints.notReadySince("it is stopping");
    LOG.info("Draining");
    DrainLimit.await(drain.get(), cluster.membership());
    try {
      services.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    LOG.info("Stopped");
  }

  private CompletableFuture<Void> drainWorker() {
    calls.hurry();
    return CompletableFuture.allOf(cluster.drain(), tasks.drain())
        .thenRun(() -> LOG.info("Its tasks have ended; handing over its calls"))
        .thenCompose(_ -> calls.handedOver());
  }

  private void join() {
    LOG.info("Joining the cluster; this waits for a coordinator");
    cluster.start();
    cluster.joined().join();
  }

  private <T extends AutoCloseable> T own(T service) {
    services.register(
        () -> {
          try {
            service.close();
          } catch (Exception e) {
            throw new IOException(e);
          }
        });
    return service;
  }

  private static NodeLoad load(CallService calls, MemoryPool memory) {
    Runtime jvm = Runtime.getRuntime();
    return new NodeLoad(
        calls.callsInFlight(),
        calls.bufferedBytes() + memory.usedBytes(),
        jvm.totalMemory() - jvm.freeMemory());
  }
}
