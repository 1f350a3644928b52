package dev.lanternfish.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.fakecluster.FakeCluster;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import io.airlift.slice.Slices;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator and three workers in this process, on real sockets, with the fake model. */
abstract class CallsFixture {
  static final long QUEUE_BYTES = 8 << 20;
  static final ModelSettings NO_HEDGING = settings(true, false, ModelSettings.Budget.UNLIMITED);

  final FakeModel service = FakeModel.start(Map.of("median", "2ms", "tail_share", 0, "quota", 0));
  final FakeModelClient gateway = service.client();
  final CountedPermits permits = new CountedPermits();
  final FakeCluster control =
      new FakeCluster() {
        @Override
        protected Permits permits(Member owner, String gateway) {
          return permits;
        }
      };
  final FaultyStore store = new FaultyStore();
  final List<Node> workers = new ArrayList<>();
  private final Transport transport = new Transport("test", 2);
  private final List<Statement> statements = new ArrayList<>();
  Node coordinator;
  @TempDir private Path directory;

  @BeforeEach
  void startNodes() {
    Awaitility.setDefaultTimeout(Duration.ofSeconds(30));
    Awaitility.setDefaultPollInterval(Duration.ofMillis(10));
    coordinator = new Node("coordinator", Member.Role.COORDINATOR);
    IntStream.range(0, 3).forEach(i -> startWorker("worker-" + i));
  }

  /** Whatever a test did, nothing may be left behind once its statements have ended. */
  @AfterEach
  void stopNodes() {
    try {
      statements.forEach(Statement::finish);
      await().untilAsserted(() -> assertThat(permits.unfinished).hasValue(0));
      await().untilAsserted(() -> assertThat(bufferedBytes()).isZero());
      assertThat(workers).allMatch(worker -> worker.calls.callsInFlight() == 0);
    } finally {
      List.copyOf(workers).forEach(Node::stop);
      coordinator.stop();
      transport.close();
      service.close();
    }
  }

  /** With an empty disk. */
  void startWorker(String name) {
    workers.add(new Node(name, Member.Role.WORKER));
  }

  long bufferedBytes() {
    return workers.stream().mapToLong(worker -> worker.calls.bufferedBytes()).sum();
  }

  static ModelSettings settings(boolean cache, boolean hedging, ModelSettings.Budget budget) {
    return new ModelSettings(
        ModelSettings.ErrorPolicy.ERROR,
        cache ? ModelSettings.Cache.ON : ModelSettings.Cache.OFF,
        hedging ? ModelSettings.Hedging.ON : ModelSettings.Hedging.OFF,
        16,
        budget);
  }

  static List<String> rows(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + " " + i).toList();
  }

  static <T> T get(CompletableFuture<T> future) {
    return future.copy().orTimeout(60, TimeUnit.SECONDS).join();
  }

  static void assertAnswered(List<String> texts, List<CompletableFuture<Answer>> answers) {
    assertThat(answers.stream().map(CallsFixture::get).toList())
        .isEqualTo(texts.stream().map(text -> new Answer.Value(Answers.to(text).text())).toList());
  }

  SiteBuilder site(ModelFunction function) {
    return new SiteBuilder(function);
  }

  CallSite summarize() {
    return site(ModelFunction.SUMMARIZE).build();
  }

  Statement statement() {
    return statement(NO_HEDGING);
  }

  Statement statement(ModelSettings settings) {
    return new Statement(UUID.randomUUID().toString(), false, settings, Long.MAX_VALUE);
  }

  /** Runs a statement to its end, and checks every answer. */
  CallStats run(ModelSettings settings, CallSite site, List<String> texts) {
    Statement statement = statement(settings);
    assertAnswered(texts, statement.askAll(site, texts));
    return statement.finish();
  }

  final class SiteBuilder {
    final ModelFunction function;
    URI url = service.url();
    String apiKeyEnv;
    double temperature;
    int packRows = 1;
    Duration cacheTtl = Duration.ofDays(30);
    long generation;

    SiteBuilder(ModelFunction function) {
      this.function = function;
    }

    CallSite build() {
      Gateway main =
          new Gateway(
              "main",
              url,
              new Quota(0, 0, 0, 0),
              apiKeyEnv,
              Duration.ofSeconds(120),
              Gateway.Http.HTTP_2);
      return new CallSite(
          function.ordinal(),
          function,
          new Model(
              "small",
              main,
              function.modelKind(),
              "quill",
              0.15,
              0.6,
              temperature,
              0,
              packRows,
              cacheTtl,
              generation));
    }
  }

  final class Node {
    final RpcServer rpc;
    final Member member;
    final CallService calls;

    Node(String name, Member.Role role) {
      rpc =
          RpcServer.start(
              transport, new RpcServer.Config(name, "127.0.0.1", null, 0, "a secret for tests"));
      member = new Member(rpc.self(), role, Member.State.ACTIVE, 0, 0);
      var config =
          new CallService.Config(
              directory.resolve(UUID.randomUUID().toString()),
              QUEUE_BYTES,
              16 << 20,
              1 << 30,
              Map.of("MODEL_KEY", "sk-test"));
      calls =
          new CallService(
              rpc, control.seenBy(member), store, LocationFiles.OF_THIS_NODE.get(), config);
      control.join(member);
    }

    void stop() {
      workers.remove(this);
      rpc.close();
      control.leave(member);
      calls.close();
    }
  }

  /** Its rows are on the coordinator, so that any worker can be stopped. */
  final class Statement {
    final StatementContext context;
    final StatementCalls calls;
    private final StatementLeases.Grant grant;
    private ModelCaller caller;
    private long row;
    private boolean finished;

    Statement(String id, boolean job, ModelSettings settings, long maxHedges) {
      context =
          new StatementContext(
              id, "coordinator", "ana", job, Instant.now(), ZoneOffset.UTC, settings);
      grant = control.leases.grant(id);
      calls = coordinator.calls.open(context, maxHedges, false);
      caller = coordinator.calls.caller(context, calls.outcomes().epoch().id());
      statements.add(this);
    }

    CompletableFuture<Answer> ask(CallSite site, Object first, Object... others) {
      List<Object> arguments = new ArrayList<>(List.of(others));
      arguments.addFirst(first instanceof String text ? Slices.utf8Slice(text) : first);
      return caller.ask(site, arguments, row++);
    }

    List<CompletableFuture<Answer>> askAll(CallSite site, List<String> texts) {
      return texts.stream().map(text -> ask(site, text)).toList();
    }

    /** Begins another attempt, as the scheduler does after a loss. */
    Statement replay() {
      caller.close();
      caller = coordinator.calls.caller(context, calls.outcomes().epoch().id());
      return this;
    }

    CallStats finish() {
      if (!finished) {
        finished = true;
        caller.close();
        grant.close();
        calls.close();
      }
      return calls.total();
    }
  }
}
