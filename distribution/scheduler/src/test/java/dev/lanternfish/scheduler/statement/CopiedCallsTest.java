package dev.lanternfish.scheduler.statement;

import static dev.lanternfish.scheduler.statement.LastReportsTest.stub;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.calls.StatementCalls;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.fakecluster.FakeCluster;
import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.store.InMemoryStore;
import io.trino.spi.Page;
import io.trino.spi.type.VarcharType;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plan asks about one text twice, while its table of outcomes loses a home. */
@Timeout(120)
class CopiedCallsTest {
  private static final Gateway GATEWAY =
      new Gateway(
          "main",
          URI.create("http://127.0.0.1"),
          new Quota(10, 0, 0, 0),
          null,
          Duration.ZERO,
          Gateway.Http.AUTO);
  private static final Model MODEL =
      new Model("small", GATEWAY, Model.Kind.CHAT, "small", 0, 0, 0, 0, 1, Duration.ofDays(1), 0);
  private static final CallSite FIRST = new CallSite(0, ModelFunction.SUMMARIZE, MODEL);
  private static final CallSite SECOND = new CallSite(1, ModelFunction.SUMMARIZE, MODEL);
  private static final CallSite COPY = SECOND.asCopyOf(FIRST.id());

  private final InMemoryStore store = new InMemoryStore();
  private final FakeCluster cluster = new FakeCluster();

  /** Completes with the name of the worker that first reaches the second call. */
  private final CompletableFuture<String> secondAsked = new CompletableFuture<>();

  private final CompletableFuture<Void> secondMayEnd = new CompletableFuture<>();
  private volatile String answer = "no";
  private final FakeOutcomes outcomes = new FakeOutcomes();

  private final TestNode coordinator = node("coordinator", Member.Role.COORDINATOR);
  private final List<TestNode> workers =
      new ArrayList<>(
          Stream.of("w0", "w1", "w2").map(name -> node(name, Member.Role.WORKER)).toList());
  private final List<Execution> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.forEach(Execution::close);
    workers.forEach(TestNode::close);
    coordinator.close();
  }

  @Test
  void bothRunsAgreeThoughTwoWorkersWithNoTaskLeave() throws Exception {
    CompletableFuture<List<String>> answers = read(start(COPY, Optional.empty()));
    String busy = secondAsked.get(60, SECONDS);
    loseTheAnswerWith(name -> !name.equals(busy));
    assertAgreeOrFail(answers);
  }

  @Test
  void bothRunsAgreeThoughTwoWorkersLeaveOfWhichOneHasTheTask() throws Exception {
    CompletableFuture<List<String>> answers = read(start(COPY, Optional.empty()));
    String survivor = secondAsked.get(60, SECONDS).equals("w0") ? "w1" : "w0";
    loseTheAnswerWith(name -> !name.equals(survivor));
    assertAgreeOrFail(answers);
  }

  @Test
  void aJobRedoesAnOpenPieceWhenAHomeIsLost() throws Exception {
    CompletableFuture<List<String>> answers = read(startJob());
    String busy = secondAsked.get(60, SECONDS);

    loseTheAnswerWith(name -> !name.equals(busy));

    assertThat(answers.get(60, SECONDS)).containsExactly("yes", "yes");
  }

  @ParameterizedTest
  @CsvSource({"false, no", "true, yes"})
  void aPieceThatHasEndedCountsOnlyIfItsOutcomesAreSaved(boolean lost, String expected)
      throws Exception {
    outcomes.savesMayEnd = new CompletableFuture<>();
    secondMayEnd.complete(null);
    CompletableFuture<List<String>> answers = read(startJob());
    outcomes.saveAsked.get(60, SECONDS);

    answer = "yes";
    if (lost) {
      outcomes.lose(workers.getFirst().rpc.self());
    }
    outcomes.savesMayEnd.complete(null);

    assertThat(answers.get(60, SECONDS)).containsExactly(expected, expected);
  }

  /** These workers had both copies of the first answer, and the model now gives another. */
  private void loseTheAnswerWith(Predicate<String> leaves) {
    answer = "yes";
    Peer home = null;
    for (TestNode worker : List.copyOf(workers)) {
      if (leaves.test(worker.rpc.self().name())) {
        workers.remove(worker);
        worker.close();
        cluster.leave(worker.host.node().cluster().membership().self());
        home = worker.rpc.self();
      }
    }
    outcomes.lose(home);
    secondMayEnd.complete(null);
  }

  private static void assertAgreeOrFail(CompletableFuture<List<String>> answers) {
    assertThat(answers.handle((_, _) -> true)).succeedsWithin(Duration.ofSeconds(45));
    if (answers.isCompletedExceptionally()) {
      assertThat(answers.exceptionNow())
          .isInstanceOfSatisfying(
              SqlException.class,
              e -> assertThat(e.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    } else {
      assertThat(answers.join()).containsExactly("yes", "yes");
    }
  }

  private Execution startJob() {
    return start(COPY, Optional.of(new PieceLog(store, "job/", 0, List.of(), _ -> {})));
  }

  private static CompletableFuture<List<String>> read(Execution execution) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<String> values = new ArrayList<>();
          for (Page page = execution.nextPage(); page != null; page = execution.nextPage()) {
            for (int row = 0; row < page.getPositionCount(); row++) {
              for (int column = 0; column < page.getChannelCount(); column++) {
                values.add(VarcharType.VARCHAR.getSlice(page.getBlock(column), row).toStringUtf8());
              }
            }
          }
          return values;
        },
        Thread::startVirtualThread);
  }

  /** One task gives one row, of the two calls' answers. With a log, it is a job. */
  private Execution start(CallSite second, Optional<PieceLog> log) {
    var text =
        new ValueRows(
            List.of(SqlType.TEXT), List.of(List.of(new Expr.Constant(SqlType.TEXT, "text"))));
    ModelCall calls = call(call(text, FIRST, List.of(0, 1)), second, List.of(1, 2));
    var plan =
        new DistributedPlan(
            List.of(
                new Fragment(0, calls, Fragment.Placement.SINGLE, Partitioning.GATHER),
                new Fragment(
                    1,
                    new RemoteSource(List.of(0), calls.types(), List.of()),
                    Fragment.Placement.COORDINATOR,
                    Partitioning.GATHER)),
            List.of(FIRST, second),
            Set.of(),
            2);
    var settings =
        new ModelSettings(
            ModelSettings.ErrorPolicy.ERROR,
            ModelSettings.Cache.ON,
            ModelSettings.Hedging.OFF,
            16,
            ModelSettings.Budget.UNLIMITED);
    Execution execution =
        new Scheduler(coordinator.host)
            .start(
                plan,
                new StatementContext(
                    "q",
                    "coordinator",
                    "ana",
                    log.isPresent(),
                    Instant.EPOCH,
                    ZoneOffset.UTC,
                    settings),
                _ -> List.<Page>of().iterator(),
                new Submitter() {
                  @Override
                  public boolean isFresh() {
                    return true;
                  }

                  @Override
                  public Optional<PieceLog> pieces() {
                    return log;
                  }
                });
    started.add(execution);
    return execution;
  }

  private static ModelCall call(PlanNode input, CallSite site, List<Integer> outputs) {
    var ask = new Ask(site, null, List.of(new Expr.ColumnRef(0, SqlType.TEXT)));
    return new ModelCall(
        input,
        List.of(new ModelCall.Step(List.of(ask), null)),
        outputs,
        false,
        Limit.ALL,
        Pace.NONE);
  }

  private TestNode node(String name, Member.Role role) {
    StatementCalls books =
        stub(StatementCalls.class, Map.of("bySite", Map.of(), "outcomes", outcomes));
    ModelCalls others = stub(ModelCalls.class, Map.of("open", books));
    ModelCalls calls =
        Reflection.newProxy(
            ModelCalls.class,
            (_, method, arguments) ->
                method.getName().equals("caller")
                    ? caller(name, (Long) arguments[1])
                    : method.invoke(others, arguments));
    return new TestNode(name, role, cluster, store, calls, rpc -> rpc);
  }

  private ModelCaller caller(String worker, long epoch) {
    return LastReportsTest.callerOf(site -> ask(worker, epoch, site));
  }

  /** As with a real table, a task gets no outcome of a lost shard in its old epoch. */
  private CompletableFuture<Answer> ask(String worker, long epoch, CallSite site) {
    if (site.id() == FIRST.id()) {
      return completedFuture(new Answer.Value(answer));
    }
    secondAsked.complete(worker);
    return secondMayEnd.thenCompose(
        _ ->
            epoch == outcomes.epoch().id()
                ? completedFuture(new Answer.Value(answer))
                : new CompletableFuture<>());
  }
}
