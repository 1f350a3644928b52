package dev.lanternfish.engine.job;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Defaults;
import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.calls.spending.DailySpending;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.node.ControlPlane;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.engine.Coordinator;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.engine.results.ResultCache;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.ExecutionStats;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Storage;
import io.trino.spi.Page;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator whose plans give no rows and end when the test says so. It runs none of its
 * periodic tasks, so it learns of a change only when it is told or reads the catalog for a commit.
 */
public final class ScriptedCoordinator implements AutoCloseable {
  final Catalog catalog;
  private final BlockingQueue<Plan> started = new LinkedBlockingQueue<>();
  private final Transport transport = new Transport("test", 1);
  private final RpcServer rpc;
  private final ControlPlane cluster;
  public final Coordinator coordinator;

  /** What its ledgers would report to. */
  DailySpending limits;

  /** One that has been started. */
  static final class Plan implements Execution {
    final StatementContext context;
    final Submitter submitter;
    final CompletableFuture<Void> end = new CompletableFuture<>();
    volatile long calls;
    volatile List<List<Long>> rowsByNode = List.of();

    Plan(StatementContext context, Submitter submitter) {
      this.submitter = submitter;
      this.context = context;
    }

    @Override
    public void want(long totalRows) {}

    @Override
    public @Nullable Page nextPage() {
      end.join();
      return null;
    }

    @Override
    public void cancel(SqlException reason) {
      end.completeExceptionally(reason);
    }

    @Override
    public ExecutionStats stats() {
      return new ExecutionStats(
          false,
          Optional.empty(),
          0,
          0,
          0,
          rowsByNode,
          Map.of(0, new CallStats(calls, 0, 0, 0, 0, 0, 0, 0)),
          Map.of());
    }

    @Override
    public void close() {}
  }

  public ScriptedCoordinator(String name, ObjectStore store) {
    catalog = new Catalog(store);
    rpc = RpcServer.start(transport, new RpcServer.Config(name, "127.0.0.1", null, 0, "secret"));
    Member self = new Member(rpc.self(), Member.Role.COORDINATOR, Member.State.ACTIVE, 0, 0);
    cluster = new ControlPlane(rpc, store, catalog, self, () -> NodeLoad.NONE);
    coordinator =
        new Coordinator(
            rpc,
            cluster,
            catalog,
            new Storage(store, S3Settings.NONE),
            (_, context, _, submitter) -> {
              Plan plan = new Plan(context, submitter);
              started.add(plan);
              return plan;
            },
            noCalls(),
            new ResultCache(0));
    Bootstrap.ensure(catalog, "password");
  }

  private ModelCalls noCalls() {
    return (ModelCalls)
        Proxy.newProxyInstance(
            ModelCalls.class.getClassLoader(),
            new Class<?>[] {ModelCalls.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("reportTo")) {
                limits = (DailySpending) arguments[0];
              }
              return method.isDefault()
                  ? InvocationHandler.invokeDefault(proxy, method, arguments)
                  : Defaults.defaultValue(method.getReturnType());
            });
  }

  /** Runs a statement that needs no plan of its own. */
  public void run(String sql) {
    runAs(Bootstrap.ADMINISTRATOR, sql);
  }

  void runAs(String user, String sql) {
    try (LocalSession session = coordinator.openLocal(user, "test")) {
      session.query(sql);
    }
  }

  /** Forms a cluster with another, and from then on does run its periodic tasks. */
  public void joinAndStart(ScriptedCoordinator other) {
    cluster.start();
    awaitJoin(other);
    coordinator.start("password");
  }

  /** Keeps its network thread busy, from before this returns. */
  void answerOnlyAfter(CompletableFuture<?> end) {
    var begun = new CompletableFuture<Void>();
    transport
        .group()
        .execute(
            () -> {
              begun.complete(null);
              end.join();
            });
    begun.join();
  }

  void stopAnswering() {
    rpc.close();
  }

  /** Leads a cluster with another, and runs no periodic task. */
  void lead(ScriptedCoordinator other) {
    cluster.start();
    await().atMost(Duration.ofMinutes(1)).until(() -> cluster.membership().leader().isPresent());
    awaitJoin(other);
  }

  private void awaitJoin(ScriptedCoordinator other) {
    other.cluster.start();
    await().atMost(Duration.ofMinutes(1)).until(() -> cluster.membership().members().size() == 2);
  }

  boolean followsALeader() {
    return seesAnother() && cluster.membership().leader().isPresent();
  }

  boolean seesAnother() {
    return cluster.membership().members().size() > 1;
  }

  /** Falls silent, until the other no longer counts it as a member. */
  public void leave(ScriptedCoordinator other) {
    cluster.close();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> other.cluster.membership().members().size() == 1);
  }

  /** Starts the scheduled runs that are due at a time. */
  void tick(Instant time) {
    catalog.snapshot();
    coordinator.startScheduledJobs(InstantSource.fixed(time)).join();
  }

  Plan nextPlan() throws InterruptedException {
    return started.take();
  }

  /** Those that any of the job's epochs has started here, and that no test has taken yet. */
  List<Plan> takePlansOf(JobEntry job) {
    List<Plan> its =
        started.stream().filter(plan -> plan.context.id().equals(job.queryId())).toList();
    started.removeAll(its);
    return its;
  }

  boolean holds(JobEntry job) {
    return job.holder().equals(rpc.self());
  }

  void takeOver(String name) {
    change(name, job -> job.runningOn(rpc.self()));
  }

  /** Starts and stops its runs, as the catalog now says. Repeat it until that shows. */
  void reconcile() {
    var _ = rpc.call(rpc.self(), Jobs.CHANGED, "").exceptionally(_ -> false).join();
  }

  boolean hasStartedAPlan() {
    return !started.isEmpty();
  }

  public void endNextPlan() throws InterruptedException {
    nextPlan().end.complete(null);
  }

  /** The jobs that another coordinator claims to run. */
  List<JobEntry> claimsOf(ScriptedCoordinator holder) {
    return List.of(rpc.call(holder.rpc.self(), Jobs.CLAIMS, true).join());
  }

  /** The jobs of which another coordinator has a live run. */
  List<JobEntry> runsOf(ScriptedCoordinator holder) {
    return List.of(rpc.call(holder.rpc.self(), Jobs.RUNNING, true).join());
  }

  /** What system.queries would show of this coordinator. */
  public List<QueryInfo> queries() {
    var list = new Method<>("queries.list", Object.class, QueryInfo[].class, Coordinators.TIMEOUT);
    Principal viewer = Principal.of(new CatalogView(catalog.cached()), Bootstrap.ADMINISTRATOR);
    return List.of(rpc.call(rpc.self(), list, Map.of("viewer", viewer, "withPlans", false)).join());
  }

  JobEntry job(String name) {
    return new CatalogView(catalog.snapshot()).require(JobEntry.KEYSPACE, name);
  }

  /** Changes a job behind its holder's back, as another coordinator would. */
  void change(String name, UnaryOperator<JobEntry> change) {
    Edit edit = latest -> latest.update(JobEntry.KEYSPACE, name, change);
    catalog.commit(edit::changeOf);
  }

  @Override
  public void close() {
    coordinator.close();
    cluster.close();
    rpc.close();
    transport.close();
  }
}
