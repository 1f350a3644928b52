package dev.lanternfish.scheduler.statement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.calls.StatementCalls;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.model.RowKey;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.fakecluster.FakeCluster;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import dev.lanternfish.store.InMemoryStore;
import io.trino.spi.Page;
import java.lang.reflect.InvocationHandler;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A statement ends only once it knows how many of its answers became NULL. */
@Timeout(60)
class LastReportsTest {
  private static final int ROWS = 4;

  /** A statement that expects so many is not small, and returns its rows as they come. */
  private static final long MANY_CALLS = 1_000_000;

  private static final Answer CUT_OFF = new Answer.RowFailure(Answer.Reason.CUT_OFF, "cut off");

  private final InMemoryStore store = new InMemoryStore();
  private final FakeCluster cluster = new FakeCluster();

  /** The worker's reports reach the coordinator once this completes, or fail with it. */
  private volatile CompletableFuture<Void> reportsPass = new CompletableFuture<>();

  @AutoClose
  private final TestNode coordinator =
      new TestNode(
          "coordinator",
          Member.Role.COORDINATOR,
          cluster,
          store,
          failingCalls(),
          this::holdingReports);

  @AutoClose
  private final TestNode worker =
      new TestNode("worker", Member.Role.WORKER, cluster, store, failingCalls(), rpc -> rpc);

  @Test
  void aLateReportStillFailsAStatementWithTooManyNulls() {
    CompletableFuture<?> end = readAllRows(0.5);
    assertThatThrownBy(() -> end.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    reportsPass.complete(null);
    assertThatThrownBy(end::join).cause().hasMessageContaining("4 of 4 model calls failed");
  }

  @Test
  void aLostReportFailsAStatementThatHasReturnedItsRows() {
    CompletableFuture<?> end = readAllRows(1);
    reportsPass.completeExceptionally(new PeerLostException(worker.rpc.self(), "it was killed"));
    assertThatThrownBy(end::join)
        .cause()
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
  }

  @Test
  void aSmallStatementThatLosesItsLastReportIsReplayed() {
    Execution execution = start(1, ROWS);
    var first = CompletableFuture.supplyAsync(execution::nextPage, Thread::startVirtualThread);
    await().until(() -> execution.stats().bufferedBytes() > 0);

    CompletableFuture<Void> lost = reportsPass;
    reportsPass = completedFuture(null);
    lost.completeExceptionally(new PeerLostException(worker.rpc.self(), "it was cut off"));

    int rows = 0;
    for (Page page = first.join(); page != null; page = execution.nextPage()) {
      rows += page.getPositionCount();
    }
    assertThat(rows).isEqualTo(ROWS);
  }

  @Test
  @KnownBug(value = "Z6353", failure = "it was cut off")
  void soIsOneWhoseCallsThePlannerHasOverestimated() {
    Execution execution = start(1, 3000);
    var first = CompletableFuture.supplyAsync(execution::nextPage, Thread::startVirtualThread);
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> first.isDone() || execution.stats().bufferedBytes() > 0);
    // Rows that are not held leave at once, and must do so before the loss.
    first.copy().completeOnTimeout(null, 15, TimeUnit.SECONDS).join();

    CompletableFuture<Void> lost = reportsPass;
    reportsPass = completedFuture(null);
    lost.completeExceptionally(new PeerLostException(worker.rpc.self(), "it was cut off"));

    int rows = 0;
    for (Page page = first.join(); page != null; page = execution.nextPage()) {
      rows += page.getPositionCount();
    }
    assertThat(rows).isEqualTo(ROWS);
  }

  /** Returns the outcome of asking for one more page. */
  private CompletableFuture<?> readAllRows(double maxFailureRate) {
    Execution execution = start(maxFailureRate, MANY_CALLS);
    for (int rows = 0; rows < ROWS; ) {
      rows += requireNonNull(execution.nextPage()).getPositionCount();
    }
    return CompletableFuture.supplyAsync(execution::nextPage, Thread::startVirtualThread);
  }

  private Execution start(double maxFailureRate, long estimatedCalls) {
    var gateway =
        new Gateway(
            "main",
            URI.create("http://127.0.0.1"),
            new Quota(10, 0, 0, 0),
            null,
            Duration.ZERO,
            Gateway.Http.AUTO);
    var site =
        new CallSite(
            0,
            ModelFunction.SUMMARIZE,
            new Model(
                "small", gateway, Model.Kind.CHAT, "small", 0, 0, 0, 0, 1, Duration.ofDays(1), 0));
    var texts =
        new ValueRows(
            List.of(SqlType.TEXT),
            Collections.nCopies(ROWS, List.of(new Expr.Constant(SqlType.TEXT, "text"))));
    var ask = new Ask(site, null, List.of(new Expr.ColumnRef(0, SqlType.TEXT)));
    var calls =
        new ModelCall(
            texts,
            List.of(new ModelCall.Step(List.of(ask), null)),
            List.of(1),
            false,
            Limit.ALL,
            Pace.NONE);
    var plan =
        new DistributedPlan(
            List.of(
                new Fragment(0, calls, Fragment.Placement.WORKERS, Partitioning.GATHER),
                new Fragment(
                    1,
                    new RemoteSource(List.of(0), calls.types(), List.of()),
                    Fragment.Placement.COORDINATOR,
                    Partitioning.GATHER)),
            List.of(site),
            Set.of(),
            estimatedCalls);
    var settings =
        new ModelSettings(
            ModelSettings.ErrorPolicy.NULL,
            ModelSettings.Cache.ON,
            ModelSettings.Hedging.OFF,
            16,
            ModelSettings.Budget.UNLIMITED);
    return new Scheduler(coordinator.host)
        .start(
            plan,
            new StatementContext(
                "q", "coordinator", "ana", false, Instant.EPOCH, ZoneOffset.UTC, settings),
            _ -> List.<Page>of().iterator(),
            new Submitter() {
              @Override
              public boolean isFresh() {
                return true;
              }

              @Override
              public double maxFailureRate() {
                return maxFailureRate;
              }
            });
  }

  private Rpc holdingReports(Rpc rpc) {
    return Reflection.newProxy(
        Rpc.class,
        (_, method, arguments) -> {
          Object result = method.invoke(rpc, arguments);
          return result instanceof CompletableFuture<?> reply
                  && arguments[1].equals(TaskMethods.POLL)
              ? reply.thenCombine(reportsPass, (report, _) -> report)
              : result;
        });
  }

  /** Every answer is cut off. */
  private static ModelCalls failingCalls() {
    ModelCaller caller = callerOf(_ -> completedFuture(CUT_OFF));
    StatementCalls books =
        stub(StatementCalls.class, Map.of("bySite", Map.of(), "outcomes", new FakeOutcomes()));
    return stub(ModelCalls.class, Map.of("caller", caller, "open", books));
  }

  static ModelCaller callerOf(Function<CallSite, CompletableFuture<Answer>> ask) {
    ModelCaller idle = stub(ModelCaller.class, Map.of());
    return Reflection.newProxy(
        ModelCaller.class,
        (_, method, arguments) ->
            method.getName().equals("open")
                ? pages(
                    (CallPages.Listener<?>) arguments[1], () -> ask.apply((CallSite) arguments[0]))
                : method.invoke(idle, arguments));
  }

  private static <R> CallPages<R> pages(
      CallPages.Listener<R> listener, Supplier<CompletableFuture<Answer>> ask) {
    return new CallPages<>() {
      @Override
      public OpenCall add(R row, List<Object> arguments, RowKey key) {
        ask.get().thenAccept(answer -> listener.answered(List.of(row), List.of(answer)));
        return OpenCall.ENDED;
      }

      @Override
      public void send() {}
    };
  }

  static <T> T stub(Class<T> type, Map<String, Object> results) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) ->
            method.isDefault()
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : results.getOrDefault(
                    method.getName(), Defaults.defaultValue(method.getReturnType())));
  }
}
