package dev.lanternfish.engine;

import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.calls.answers.Lifetimes;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.DroppedRelation;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.access.Logins;
import dev.lanternfish.engine.activity.Admission;
import dev.lanternfish.engine.activity.DailyLimits;
import dev.lanternfish.engine.activity.SpendingMeters;
import dev.lanternfish.engine.activity.StatementTracker;
import dev.lanternfish.engine.activity.UsageLedger;
import dev.lanternfish.engine.audit.AuditLog;
import dev.lanternfish.engine.batch.BatchDriver;
import dev.lanternfish.engine.batch.BatchWorkers;
import dev.lanternfish.engine.coordination.CatalogLinks;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.engine.coordination.LostCommits;
import dev.lanternfish.engine.coordination.PeerVersions;
import dev.lanternfish.engine.coordination.Periodic;
import dev.lanternfish.engine.coordination.WorkerCalls;
import dev.lanternfish.engine.job.AutoOptimizer;
import dev.lanternfish.engine.job.IndexUpkeep;
import dev.lanternfish.engine.job.JobBatches;
import dev.lanternfish.engine.job.JobEntry;
import dev.lanternfish.engine.job.JobHistory;
import dev.lanternfish.engine.job.JobMeters;
import dev.lanternfish.engine.job.JobOwners;
import dev.lanternfish.engine.job.Jobs;
import dev.lanternfish.engine.job.Leftovers;
import dev.lanternfish.engine.job.MergeWorkers;
import dev.lanternfish.engine.job.Notifiers;
import dev.lanternfish.engine.job.Schedules;
import dev.lanternfish.engine.notify.Outbox;
import dev.lanternfish.engine.proxy.ProxyStore;
import dev.lanternfish.engine.query.Erasures;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StagedGenerations;
import dev.lanternfish.engine.query.ViewGenerations;
import dev.lanternfish.engine.results.ResultCache;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.engine.session.Sessions;
import dev.lanternfish.engine.system.BuiltInCatalog;
import dev.lanternfish.engine.upgrade.LastSteps;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.pgwire.Backend;
import dev.lanternfish.pgwire.CancelKey;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.planner.Planner;
import dev.lanternfish.scheduler.StatementRunner;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.Chores;
import dev.lanternfish.store.StoreClock;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.RestCatalogServer;
import dev.lanternfish.tables.RowSample;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's SQL service. Any number of them may serve one cluster, and none keeps state that
 * matters.
 */
public final class Coordinator implements Backend, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration LIMIT_INTERVAL = Duration.ofMillis(200);

  private static final Duration FOLLOW_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MOST_CLOCK_LEAD = Duration.ofHours(6);
  private static final Duration CLEANING_INTERVAL = Duration.ofMinutes(30);

  private static final Duration HAND_OVER_INTERVAL = Duration.ofMillis(50);
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(3);

  private final Services services;
  private final Jobs jobs;
  private final Schedules schedules;
  private final Notifiers notifiers;
  private final BatchDriver batches;
  private final AutoOptimizer optimizer;
  private final JobMeters jobMeters;
  private final SpendingMeters spendingMeters = new SpendingMeters();
  private final Sessions sessions;
  private final Revocations revocations;
  private final CatalogWatch watch;
  private final Logins logins;
  private final List<Periodic> tasks = new CopyOnWriteArrayList<>();

  /** Registers its handlers with {@code rpc}, so make it before the node joins the cluster. */
  public Coordinator(
      Rpc rpc,
      Cluster cluster,
      Catalog catalog,
      Storage storage,
      StatementRunner runner,
      ModelCalls calls,
      ResultCache results) {
    var coordinators = new Coordinators(rpc, cluster.membership());
    var usage = new UsageLedger(catalog, coordinators);
    var limits = new DailyLimits(catalog, coordinators, usage);
    var tables = new Tables(storage, catalog);
    var audit = new AuditLog(tables, catalog, storage, coordinators);
    var versions = new PeerVersions(catalog, coordinators);
    logins = new Logins(catalog, audit, coordinators, versions);
    services =
        new Services(
            cluster,
            catalog,
            storage,
            tables,
            new Planner(new Planning(storage, cluster.membership())),
            runner,
            calls,
            coordinators,
            new WorkerCalls(rpc, cluster.membership()),
            new LostCommits(catalog, coordinators),
            new StatementTracker(coordinators, limits, catalog, audit),
            audit,
            usage,
            limits,
            new Admission(catalog, coordinators),
            new BuiltInCatalog());
    calls.reportTo(limits);
    catalog.join(new CatalogLinks(rpc, coordinators));
    jobs = new Jobs(services);
    schedules = new Schedules(services, jobs);
    notifiers = new Notifiers(services, jobs);
    batches =
        new BatchDriver(
            catalog,
            new JobBatches(coordinators::peers),
            new BatchWorkers(rpc, cluster.membership()),
            InstantSource.system());
    coordinators.answer(BatchTask.MAY_SEND, batches::maySend);
    coordinators.answer(
        Lifetimes.GET, _ -> JobEntry.answerLifetimes(new CatalogView(catalog.snapshot())));
    optimizer = new AutoOptimizer(services, new MergeWorkers(services.workers()));
    jobMeters = new JobMeters(jobs);
    sessions = new Sessions(services, jobs, results);
    revocations = new Revocations(services, sessions);
    watch = new CatalogWatch(services, versions, jobs, revocations::enforce);
  }

  private record Planning(Storage storage, Membership membership) implements Planner.Environment {
    @Override
    public TableStatistics statistics(Scan scan) {
      return storage.statistics(scan);
    }

    @Override
    public double sample(Scan scan, Consumer<SourcePage> rows) {
      if (scan.source() instanceof ScanSource.Coordinator) {
        return Double.NaN;
      }
      return scan.source() instanceof ScanSource.Remote remote && remote.copy() == null
          ? storage.catalogs().postgres().sample(scan, rows)
          : RowSample.read(storage, scan, rows);
    }

    @Override
    public double largestSplitShare(Scan scan) {
      LongSummaryStatistics rows =
          storage.splits(scan).stream().mapToLong(Split::rows).summaryStatistics();
      return rows.getSum() == 0 ? 0 : (double) rows.getMax() / rows.getSum();
    }

    @Override
    public int workers() {
      return membership.activeWorkers().size();
    }
  }

  /**
   * Sets up a new cluster's catalog, and starts to look after jobs.
   *
   * @param administratorPassword ignored if the cluster already has its administrator
   */
  public void start(String administratorPassword) {
    Bootstrap.ensure(services.catalog(), administratorPassword);
    try {
      services.tables().renewPin();
    } catch (SqlException e) {
      // A store that is full can still be read. Each clean-up tries again.
      LOG.warn("What this coordinator reads is kept only while it answers: {}", e.getMessage());
    }
    var upgrade = new LastSteps(services);
    upgrade.pinWhatJobsRead();
    LostCommits lostCommits = services.lostCommits();
    lostCommits.introduce();
    lostCommits.settle();
    tasks.add(new Periodic("settle-lost-commits", LIMIT_INTERVAL, lostCommits::settle));
    tasks.add(new Periodic("follow-catalog", CatalogWatch.INTERVAL, watch::follow));
    tasks.add(new Periodic("ask-for-catalog", CatalogWatch.INTERVAL, watch::followWithoutStore));
    tasks.add(new Periodic("probe-store-for-jobs", Jobs.INTERVAL, jobs::probeStore));
    tasks.add(new Periodic("watch-job-holders", Jobs.INTERVAL, jobs::watchHolders));
    tasks.add(new Periodic("start-scheduled-jobs", Schedules.INTERVAL, this::startScheduledJobs));
    tasks.add(new Periodic("send-notifications", Outbox.INTERVAL, notifiers::send));
    tasks.add(new Periodic("save-notifications", Outbox.INTERVAL, notifiers::save));
    tasks.add(new Periodic("drive-batches", BatchDriver.INTERVAL, this::driveBatches));
    tasks.add(new Periodic("save-job-progress", SAVE_INTERVAL, jobs::saveProgress));
    tasks.add(new Periodic("give-up-if-cut-off", LIMIT_INTERVAL, sessions::giveUpIfCutOff));
    tasks.add(new Periodic("admit", Admission.INTERVAL, services.admission()::review));
    tasks.add(new Periodic("renew-limits", LIMIT_INTERVAL, services.limits()::renew));
    tasks.add(new Periodic("renew-budgets", LIMIT_INTERVAL, jobs::renewBudgets));
    tasks.add(new Periodic("save-usage", SAVE_INTERVAL, services.usage()::save));
    tasks.add(new Periodic("enforce-revocations", Revocations.INTERVAL, revocations::enforce));
    tasks.add(new Periodic("look-for-sessions", SAVE_INTERVAL, sessions::noteClaims));
    tasks.add(new Periodic("save-records", AuditLog.FLUSH_INTERVAL, services.audit()::save));
    tasks.add(new Periodic("tidy-records", CLEANING_INTERVAL, this::tidyRecords));
    tasks.add(new Periodic("update-metrics", SAVE_INTERVAL, this::updateMetrics));
    tasks.add(new Periodic("follow-jobs", FOLLOW_INTERVAL, jobMeters::follow));
    tasks.add(new Periodic("merge-files", AutoOptimizer.INTERVAL, optimizer::runRound));
    tasks.add(
        new Periodic("keep-up-indexes", IndexUpkeep.INTERVAL, new IndexUpkeep(services)::runRound));
    tasks.add(new Periodic("erase-answers", Erasures.INTERVAL, this::eraseAnswers));
    tasks.add(new Periodic("clean-up", CLEANING_INTERVAL, this::cleanUp));
    tasks.add(new Periodic("job-history", CLEANING_INTERVAL, this::tidyJobHistory));
    Thread.ofVirtual().name("finish-upgrade").start(upgrade::take);
  }

  @Override
  public Logins logins() {
    return logins;
  }

  @Override
  public void awaitLoginTurn() {
    sessions.awaitLoginTurn();
  }

  @Override
  public Session open(String user, String database, Map<String, String> settings, Client client) {
    if (!database.equals(QualifiedName.DATABASE)) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist: connect to \"%s\""
              .formatted(database, QualifiedName.DATABASE));
    }
    services.coordinators().checkNotCutOff();
    return sessions.open(user, settings, client);
  }

  @Override
  public void cancel(CancelKey key) {
    sessions.cancel(key);
  }

  /** Opens a session for a user whom {@link #logins} has admitted. */
  public LocalSession openLocal(String user, String address) {
    return sessions.openLocal(user, address);
  }

  /** As {@link #openLocal}, for polls, which neither system.queries nor system.audit shows. */
  public LocalSession openUnlisted(String user) {
    return sessions.openUnlisted(user);
  }

  /**
   * Answers a request to the Iceberg REST catalog, which shows the tables that the user may read. A
   * materialized view that was never filled would pass for empty, and is left out.
   */
  public RestCatalogServer.Response icebergCatalog(String user, String method, String target) {
    var catalog = new CatalogView(services.catalog().snapshot());
    Principal principal = Principal.of(catalog, user);
    return new RestCatalogServer(services.tables())
        .handle(
            method,
            target,
            table ->
                principal.mayRead(catalog, table)
                    && catalog
                        .relation(new QualifiedName(table.schema(), table.name()))
                        .filter(RelationEntry::awaitsRefresh)
                        .isEmpty());
  }

  /**
   * Refuses new sessions, and hands its jobs and its lead to a coordinator that stays, if there is
   * one. Completes once that is done, and its statements and transactions have ended.
   */
  public CompletableFuture<Void> drain() {
    var _ = services.cluster().drain();
    sessions.drain(shuttingDown());
    var drained = new CompletableFuture<Void>();
    // Repeated, since a session that is still open may submit a job.
    tasks.add(new Periodic("hand-over", HAND_OVER_INTERVAL, () -> handOver(drained)));
    return drained;
  }

  private void handOver(CompletableFuture<Void> drained) {
    boolean idle = sessions.isEmpty();
    Optional<Peer> successor = services.coordinators().successor();
    boolean handedOver = successor.map(jobs::handOver).orElse(true);
    if (idle && handedOver && (successor.isEmpty() || !services.coordinators().isLeader())) {
      drained.complete(null);
    }
  }

  private static SqlException shuttingDown() {
    return new SqlException(SqlState.ADMIN_SHUTDOWN, "the coordinator is shutting down");
  }

  /** Tells each client that is still there that the coordinator stops. */
  public void endSessions() {
    sessions.terminateAll(shuttingDown());
  }

  /** Ends its statements, saves their records, and leaves its jobs to be taken over. */
  @Override
  public void close() {
    tasks.forEach(Periodic::close);
    SqlException stopping = shuttingDown();
    sessions.terminateAll(stopping);
    jobs.close();
    notifiers.close();
    services.tracker().endAll(STOP_PATIENCE, stopping);
    if (sessions.awaitEnd(STOP_PATIENCE)) {
      services.lostCommits().signOff();
    }
    try {
      services.usage().save();
      services.audit().flush();
      services.tables().removePin();
    } catch (SqlException e) {
      LOG.warn("The last seconds of usage and records were not saved: {}", e.getMessage());
    }
  }

  AuditLog audit() {
    return services.audit();
  }

  Sessions sessions() {
    return sessions;
  }

  private void updateMetrics() {
    var catalog = new CatalogView(services.catalog().cached());
    jobMeters.count(catalog);
    spendingMeters.count(catalog);
  }

  private void driveBatches() {
    if (services.coordinators().isLeader()) {
      batches.advance();
      if (batches.hasFinishedAJob()) {
        jobs.deleteUnusedFilesSoon();
      }
    }
  }

  private void eraseAnswers() {
    if (services.coordinators().isLeader()) {
      Erasures.finish(
          services.catalog(),
          retired -> {
            services.eraseAnswers(retired);
            collectProxies();
          });
    }
  }

  private void collectProxies() {
    new ProxyStore(services.storage().store())
        .collect(services.catalog(), ViewGenerations::keptByViews, Instant.MIN);
  }

  private void tidyRecords() {
    if (services.coordinators().isLeader()) {
      services.audit().maintain(Instant.now());
    }
  }

  /** Transactions are taken to be younger than a day. */
  private static void forgetDroppedRelations(CatalogView catalog) {
    Instant oldest = JobOwners.oldestUnfinished(catalog).orElseGet(Instant::now);
    DroppedRelation.forgetBefore(catalog, oldest.minus(Duration.ofDays(1)));
  }

  /** Any coordinator may, but only the leader does, so that a run is planned once. */
  public CompletableFuture<Void> startScheduledJobs(InstantSource clock) {
    return schedules.startDueRuns(clock);
  }

  private void startScheduledJobs() {
    if (services.coordinators().isLeader()) {
      schedules
          .poll()
          .exceptionally(
              failure -> {
                LOG.warn("A scheduled run stays due: {}", SqlException.from(failure).getMessage());
                return null;
              });
    }
  }

  private void tidyJobHistory() {
    if (services.coordinators().isLeader()) {

      new JobHistory(services).tidy(Instant.now(), JobHistory.RECENT_JOBS);
    }
  }

  private void cleanUp() {
    Chores.runAll(this::cleanUpIfLeader, new LastSteps(services)::take, this::collectOrRenewPin);
  }

  /** A collection lists every file, so only one coordinator makes it. It renews that one's pin. */
  private void collectOrRenewPin() {
    if (services.coordinators().isLeader()) {
      services.tables().collectGarbage();
    } else {
      services.tables().renewPin();
    }
  }

  private void cleanUpIfLeader() {
    if (!services.coordinators().isLeader()) {
      return;
    }
    Chores.runAll(sessions::dropOrphanedRelations, this::forgetWhatIsOld, jobs::deleteUnusedFiles);
  }

  public void collectLeftovers(Instant now) {
    Leftovers.collect(services, now);
  }

  /** These go by this node's clock, so they wait while that is far ahead of the store's. */
  private void forgetWhatIsOld() {
    Instant storesTime = StoreClock.read(services.storage().store());
    if (Instant.now().isAfter(storesTime.plus(MOST_CLOCK_LEAD))) {
      LOG.warn(
          "Nothing expires while this node's clock is ahead of the store's, which shows {}",
          storesTime);
      return;
    }
    Edit forget = Coordinator::forgetDroppedRelations;
    Edit forgetBatches = JobBatches::forgetOld;
    Chores.runAll(
        () -> services.catalog().commit(forget::changeOf),
        services.usage()::expire,
        () -> services.catalog().commit(forgetBatches::changeOf),
        () -> collectLeftovers(Instant.now()),
        () -> StagedGenerations.retire(services.catalog(), _ -> false));
  }
}
