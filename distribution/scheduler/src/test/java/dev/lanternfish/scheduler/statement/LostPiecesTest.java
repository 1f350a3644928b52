package dev.lanternfish.scheduler.statement;

import static dev.lanternfish.scheduler.statement.LastReportsTest.stub;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.calls.StatementCalls;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.Json;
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
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.fakecluster.FakeCluster;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.piece.Begun;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSink;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Real tasks ask about a table whose files are a piece each, until the gateway stalls. */
class LostPiecesTest {
  private static final int FILES = 5;
  private static final int FILE_ROWS = (int) SplitRequest.PIECE_ROWS;
  private static final Answer ANSWER = new Answer.Value(Slices.utf8Slice("answer"));

  private final InMemoryStore store = new InMemoryStore();
  private final Storage storage = new Storage(store, S3Settings.NONE);
  private final Transaction transaction = new Tables(storage, new Catalog(store)).begin();
  private final FakeCluster cluster = new FakeCluster();
  private final FakeOutcomes outcomes = new FakeOutcomes();
  private final List<AutoCloseable> open = new ArrayList<>();
  private final Scheduler scheduler =
      new Scheduler(addNode("coordinator", Member.Role.COORDINATOR).host);
  private final AtomicLong answersLeft = new AtomicLong();

  /** The first texts of the pieces that were opened since this was set. Each names its file. */
  private volatile Queue<String> begun = new ConcurrentLinkedQueue<>();

  private final Set<String> hurried = ConcurrentHashMap.newKeySet();

  /** The texts of the files whose pieces get every answer but their first. */
  private volatile Set<String> straggling = Set.of();

  private volatile List<String> links = List.of();
  private DistributedPlan plan;

  private static ConditionFactory eventually() {
    return await().atMost(Duration.ofMinutes(1));
  }

  @BeforeEach
  void load() {
    var name = new TableName("public", "texts");
    Table table =
        transaction.create(
            name, List.of(TableColumn.of(new Column("body", SqlType.TEXT))), Map.of());
    for (int file = 0; file < FILES; file++) {
      try (PageSink sink = storage.sink(table.writeTarget())) {
        List<Slice> row = List.of(Slices.utf8Slice(("file " + file).repeat(40)));
        sink.append(Values.page(List.of(SqlType.TEXT), Collections.nCopies(FILE_ROWS, row)));
        transaction.append(name, sink.finish());
      }
    }
    plan = summaries(new Scan(transaction.table(name).orElseThrow().source(), List.of(0), null));
    // No piece becomes durable.
    outcomes.savesMayEnd = new CompletableFuture<>();
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : open.reversed()) {
      each.close();
    }
    transaction.close();
  }

  @Test
  void aSuccessorAsksAboutTheFirstUntouchedFileBesideTheOthers() {
    Execution first = stallInSecondFile();
    List<String> earlier = List.copyOf(begun);
    first.close();
    begun = new ConcurrentLinkedQueue<>();

    addNode("second", Member.Role.WORKER);
    start();
    // The half-asked file and a fresh one have a lane each, and the replay is beside them.
    eventually().until(() -> begun.size() >= 3);
    assertThat(begun).hasSize(3).doesNotHaveDuplicates().containsAll(earlier);
  }

  @Test
  void afterALostHomeTheHalfAskedFileGoesOnBesideTheReplay() {
    stallInSecondFile();
    List<String> earlier = List.copyOf(begun);
    begun = new ConcurrentLinkedQueue<>();
    outcomes.lose(((TestNode) open.getFirst()).rpc.self());
    eventually().until(() -> begun.size() >= 2);
    assertThat(begun).containsExactlyInAnyOrderElementsOf(earlier);
  }

  @Test
  void onlyAReplayHasItsStragglersHedged() {
    stallInSecondFile();
    List<String> earlier = List.copyOf(begun);
    straggling = Set.copyOf(earlier);
    outcomes.lose(((TestNode) open.getFirst()).rpc.self());
    eventually().until(() -> !hurried.isEmpty() && begun.size() >= 5);
    assertThat(hurried).containsExactly(earlier.getFirst());
  }

  @Test
  void aStoppingWorkerDoesNotWaitForAPieceThatItCannotFinish() {
    TestNode worker = addNode("first", Member.Role.WORKER);
    start();
    eventually().until(() -> !begun.isEmpty());
    cluster.drainAll();
    assertThat(worker.host.drain()).succeedsWithin(1, MINUTES);
  }

  /** Returns once the log says that the first file is lost, and the second half asked. */
  private Execution stallInSecondFile() {
    addNode("first", Member.Role.WORKER);
    answersLeft.set(FILE_ROWS * 3 / 2);
    Execution execution = start();
    String noted = new String(Json.write(new Begun("Ag==", "AQ==")), UTF_8);
    eventually()
        .until(
            () ->
                answersLeft.get() < 0
                    && !links.isEmpty()
                    && new String(store.get(links.getLast()).orElseThrow(), UTF_8).contains(noted));
    assertThat(begun).hasSize(2);
    return execution;
  }

  private Execution start() {
    var log = new PieceLog(store, "job/", 0, links, linked -> links = linked);
    Execution execution =
        scheduler.start(
            plan,
            new StatementContext(
                UUID.randomUUID().toString(),
                "coordinator",
                "ana",
                true,
                Instant.EPOCH,
                ZoneOffset.UTC,
                ModelSettings.DEFAULT),
            _ -> List.<Page>of().iterator(),
            new Submitter() {
              @Override
              public boolean isFresh() {
                return true;
              }

              @Override
              public Optional<PieceLog> pieces() {
                return Optional.of(log);
              }
            });
    open.add(execution);
    var _ = CompletableFuture.runAsync(execution::nextPage, Thread::startVirtualThread);
    return execution;
  }

  private static DistributedPlan summaries(Scan texts) {
    var gateway =
        new Gateway(
            "main",
            URI.create("http://127.0.0.1"),
            new Quota(10_000, 0, 0, 0),
            null,
            Duration.ZERO,
            Gateway.Http.AUTO);
    var model =
        new Model("small", gateway, Model.Kind.CHAT, "small", 0, 0, 0, 0, 1, Duration.ofDays(1), 0);
    var site = new CallSite(0, ModelFunction.SUMMARIZE, model);
    var ask = new Ask(site, null, List.of(new Expr.ColumnRef(0, SqlType.TEXT)));
    var steps = List.of(new ModelCall.Step(List.of(ask), null));
    var calls = new ModelCall(texts, steps, List.of(1), false, Limit.ALL, Pace.NONE);
    var all = new RemoteSource(List.of(0), calls.types(), List.of());
    return new DistributedPlan(
        List.of(
            new Fragment(0, calls, Fragment.Placement.WORKERS, Partitioning.GATHER),
            new Fragment(1, all, Fragment.Placement.COORDINATOR, Partitioning.GATHER)),
        List.of(site),
        Set.of(),
        FILES * FILE_ROWS);
  }

  private TestNode addNode(String name, Member.Role role) {
    var books = stub(StatementCalls.class, Map.of("bySite", Map.of(), "outcomes", outcomes));
    ModelCalls idle = stub(ModelCalls.class, Map.of("open", books));
    ModelCalls calls =
        Reflection.newProxy(
            ModelCalls.class,
            (_, method, arguments) ->
                method.getName().equals("caller") ? new Caller() : method.invoke(idle, arguments));
    var node = new TestNode(name, role, cluster, store, calls, rpc -> rpc);
    open.add(node);
    return node;
  }

  /** Answers at once while answers are left, and then never. */
  private final class Caller implements ModelCaller {
    private final Queue<String> firstTexts = begun;
    private volatile String first = "";
    private final AtomicLong asked = new AtomicLong();
    private final AtomicLong unsent = new AtomicLong();

    @Override
    public <R> CallPages<R> open(CallSite site, CallPages.Listener<R> listener) {
      return new CallPages<>() {
        @Override
        public OpenCall add(R row, List<Object> arguments, RowKey key) {
          boolean isFirst = asked.getAndIncrement() == 0;
          if (isFirst) {
            first = ((Slice) arguments.getFirst()).toStringUtf8();
            firstTexts.add(first);
          }
          if (straggling.contains(first) ? !isFirst : answersLeft.decrementAndGet() >= 0) {
            listener.answered(List.of(row), List.of(ANSWER));
          } else {
            unsent.incrementAndGet();
          }
          return OpenCall.ENDED;
        }

        @Override
        public void send() {}
      };
    }

    @Override
    public void answeredByProxy(CallSite site, int rows) {}

    @Override
    public long unsent(CallSite site) {
      return unsent.get();
    }

    @Override
    public long heldBytes() {
      return 0;
    }

    @Override
    public long paidAnswers(CallSite site) {
      return 0;
    }

    @Override
    public void hurry() {
      hurried.add(first);
    }

    @Override
    public void close() {}
  }
}
