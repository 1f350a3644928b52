package dev.lanternfish.scheduler.statement;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Resource;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.fakecluster.FakeCluster;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plans on several nodes in one process, over a table of the numbers from 0 in twenty files. */
class SchedulerTest {
  private static final int FILES = 20;
  private static final int FILE_ROWS = 100;
  private static final List<SqlType> TYPES = List.of(SqlType.BIGINT);
  private static final List<List<Long>> ALL_ROWS = rows(0, FILES * FILE_ROWS);
  private static final TableName COPY = new TableName("public", "copy");

  private final ObjectStore store = new InMemoryStore();
  private final Storage storage = new Storage(store, S3Settings.NONE);
  private final Transaction transaction = new Tables(storage, new Catalog(store)).begin();
  private final FakeCluster cluster = new FakeCluster();
  private final TestNode coordinator =
      new TestNode("coordinator", Member.Role.COORDINATOR, cluster, store);
  private final Scheduler scheduler = new Scheduler(coordinator.host);
  private final List<TestNode> workers = new ArrayList<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private Scan numbers;

  private static List<List<Long>> rows(long from, long to) {
    return LongStream.range(from, to).mapToObj(List::of).toList();
  }

  private static ConditionFactory eventually() {
    return await().atMost(Duration.ofMinutes(1));
  }

  @BeforeEach
  void load() {
    TableName name = new TableName("public", "numbers");
    Table table = create(name);
    for (long file = 0; file < FILES; file++) {
      try (PageSink sink = storage.sink(table.writeTarget())) {
        sink.append(Values.page(TYPES, rows(file * FILE_ROWS, (file + 1) * FILE_ROWS)));
        transaction.append(name, sink.finish());
      }
    }
    numbers = scan(name);
  }

  @AfterEach
  void nothingIsLeftOnAnyNode() {
    released.complete(null);
    workers.add(coordinator);
    eventually().until(() -> workers.stream().allMatch(node -> node.memory.usedBytes() == 0));
    workers.forEach(TestNode::close);
    transaction.close();
  }

  private Table create(TableName name) {
    return transaction.create(
        name, List.of(TableColumn.of(new Column("n", SqlType.BIGINT))), Map.of());
  }

  private Scan scan(TableName name) {
    return new Scan(transaction.table(name).orElseThrow().source(), List.of(0), null);
  }

  private TestNode addWorker() {
    TestNode worker = new TestNode("worker-" + workers.size(), Member.Role.WORKER, cluster, store);
    workers.add(worker);
    return worker;
  }

  private Execution start(PlanNode onWorkers, UnaryOperator<PlanNode> onCoordinator) {
    return start(onWorkers, onCoordinator, false);
  }

  private Execution start(PlanNode onWorkers, UnaryOperator<PlanNode> onCoordinator, boolean job) {
    PlanNode root = onCoordinator.apply(new RemoteSource(List.of(0), onWorkers.types(), List.of()));
    return scheduler.start(
        new DistributedPlan(
            List.of(
                new Fragment(0, onWorkers, Fragment.Placement.WORKERS, Partitioning.GATHER),
                new Fragment(1, root, Fragment.Placement.COORDINATOR, Partitioning.GATHER)),
            List.of(),
            Set.of(),
            0),
        new StatementContext(
            UUID.randomUUID().toString(),
            "coordinator",
            "ana",
            job,
            Instant.EPOCH,
            ZoneOffset.UTC,
            ModelSettings.DEFAULT),
        _ -> List.<Page>of().iterator(),
        () -> true);
  }

  private static CompletableFuture<List<List<Object>>> read(
      Execution execution, List<SqlType> types) {
    return CompletableFuture.supplyAsync(
            () -> {
              try (execution) {
                List<List<Object>> rows = new ArrayList<>();
                for (Page page = execution.nextPage(); page != null; page = execution.nextPage()) {
                  rows.addAll(Values.rows(types, page));
                }
                return rows;
              }
            },
            Thread::startVirtualThread)
        .orTimeout(1, MINUTES);
  }

  private CompletableFuture<List<List<Object>>> startCopy() {
    TableWrite write = new TableWrite(numbers, create(COPY).writeTarget());
    return read(start(write, root -> root), write.types());
  }

  private void assertCopied(CompletableFuture<List<List<Object>>> files) {
    transaction.append(
        COPY,
        files.join().stream()
            .map(row -> new WrittenFile((Long) row.get(0), (Slice) row.get(1)))
            .toList());
    workers.forEach(worker -> worker.beforeDataFile = () -> {});
    assertAllRows(read(start(scan(COPY), root -> root), TYPES));
  }

  private static void assertAllRows(CompletableFuture<List<List<Object>>> rows) {
    assertThat(
            rows.join().stream().map(row -> (Long) row.getFirst()).sorted().map(List::of).toList())
        .isEqualTo(ALL_ROWS);
  }

  private static void cutOff() {
    throw StoreException.unclear("the store is silent", null);
  }

  @Test
  void aSmallLimitReadsOneSplitOnOneWorker() {
    for (int i = 0; i < 4; i++) {
      addWorker().beforeDataFile =
          () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
    }
    assertThat(read(start(new Limit(numbers, 0, 5), root -> new Limit(root, 0, 5)), TYPES).join())
        .hasSize(5);
    assertThat(workers.stream().mapToInt(worker -> worker.dataFilesRead.size()).sum()).isEqualTo(1);
  }

  @Test
  void aPieceIsRedoneElsewhereWhenItsWorkerLosesTheStore() {
    AtomicInteger opened = new AtomicInteger();
    addWorker().beforeDataFile = released::join;
    addWorker().beforeDataFile =
        () -> {
          if (opened.incrementAndGet() > 3) {
            released.complete(null);
            cutOff();
          }
        };
    assertCopied(startCopy());
    assertThat(workers.getFirst().dataFilesRead).containsAll(workers.getLast().dataFilesRead);
  }

  @Test
  void aJobThatAdvancesAgainNoLongerWaitsForTheStore() {
    TestNode worker = addWorker();
    worker.beforeDataFile = SchedulerTest::cutOff;
    TableWrite write = new TableWrite(numbers, create(COPY).writeTarget());
    Execution job = start(write, root -> root, true);
    CompletableFuture<List<List<Object>>> files = read(job, write.types());
    eventually().until(() -> job.stats().waitingFor().isPresent());

    AtomicInteger opened = new AtomicInteger();
    worker.beforeDataFile =
        () -> {
          if (opened.incrementAndGet() == FILES / 2) {
            released.join();
          }
        };

    eventually().until(() -> opened.get() >= FILES / 2 && job.stats().waitingFor().isEmpty());
    released.complete(null);
    assertCopied(files);
  }

  @Test
  void aWorkerWithAnotherSecretCountsAsLost() {
    addWorker().rpc.useSecrets(List.of("one that was withdrawn"));
    addWorker();
    assertCopied(startCopy());
  }

  @Test
  void aWorkerWhoseDiskIsFullIsToBlameAndIsNamed() {
    TestNode worker = addWorker();
    try (TaskMemory task = worker.memory.account("q", false)) {
      AssignmentFailure failure =
          AssignmentFailure.of(catchThrowable(() -> task.spill(1, 0)), worker.rpc.self());
      assertThat(failure.cause()).isEqualTo(AssignmentFailure.Cause.DISK);
      assertThat(failure.toFinalException()).hasMessageContaining("worker-0");
    }
  }

  @Test
  void aReplayedWriteDropsTheFilesOfTheLostAttempt() {
    CompletableFuture<Void> stuck = new CompletableFuture<>();
    addWorker().beforeDataFile = stuck::join;
    addWorker().beforeDataFile =
        () -> {
          stuck.complete(null);
          released.join();
          cutOff();
        };
    TableWrite write = new TableWrite(numbers, create(COPY).writeTarget());
    // A node above the write makes it a plan that is replayed whole.
    Execution execution = start(write, root -> new Limit(root, 0, Limit.ALL));
    CompletableFuture<List<List<Object>>> files = read(execution, write.types());
    eventually().until(() -> execution.stats().rowsByNode().getLast().getFirst() > 0);
    released.complete(null);

    assertCopied(files);
  }

  @Test
  void aQueryLeavesAWorkerWhoseStoreNeverAnswers() {
    CompletableFuture<Void> stuck = new CompletableFuture<>();
    addWorker().beforeDataFile =
        () -> {
          stuck.complete(null);
          released.join();
        };
    CompletableFuture<List<List<Object>>> rows =
        read(start(new Limit(numbers, 0, 5), root -> new Limit(root, 0, 5)), TYPES);
    stuck.join();
    TestNode healthy = addWorker();
    assertThat(rows.join()).hasSize(5);
    assertAllRows(read(start(numbers, root -> root), TYPES));
    assertThat(healthy.dataFilesRead).hasSize(FILES);
  }

  @Test
  void aSmallQueryLeavesAWorkerThatIsFoundSlow() {
    CompletableFuture<Void> stuck = new CompletableFuture<>();
    TestNode slow = addWorker();
    slow.beforeDataFile =
        () -> {
          stuck.complete(null);
          released.join();
        };
    CompletableFuture<List<List<Object>>> rows =
        read(start(new Limit(numbers, 0, 5), root -> new Limit(root, 0, 5)), TYPES);
    stuck.join();
    addWorker();
    cluster.setSlowedBy(slow.host.node().cluster().membership().self(), Resource.PROCESSOR);
    assertThat(rows.join()).hasSize(5);
    // It did not have to wait until the worker's store counted as silent.
    assertThat(scheduler.cutOffFromStore).isEmpty();
  }

  @Test
  void aStoreThatNoWorkerReachesFailsTheStatementWithItsOwnError() {
    for (int i = 0; i < 3; i++) {
      addWorker().beforeDataFile = SchedulerTest::cutOff;
    }
    assertThatThrownBy(startCopy()::join).cause().hasMessage("the store is silent");
  }

  @Test
  void aJobWaitsForAStoreThatIsDownOrFullAndSaysSo() {
    TestNode worker = addWorker();
    TableWrite write = new TableWrite(numbers, create(COPY).writeTarget());
    worker.beforeDataFile = SchedulerTest::cutOff;
    Execution job = start(write, root -> root, true);
    CompletableFuture<List<List<Object>>> files = read(job, write.types());
    eventually()
        .until(() -> job.stats().waitingFor().orElse("").equals("the store: the store is silent"));

    // More often than any other failure may strike the same rows.
    AtomicInteger refusals = new AtomicInteger();
    worker.beforeDataFile =
        () -> {
          if (refusals.incrementAndGet() <= 11) {
            throw StoreException.refused(SqlState.DISK_FULL, "full", null);
          }
        };

    assertCopied(files);
  }

  @Test
  void aWorkerThatJoinsTakesSplitsAndOneThatDrainsGetsNoMore() {
    TestNode leaving = addWorker();
    CompletableFuture<Void> reading = new CompletableFuture<>();
    leaving.beforeDataFile =
        () -> {
          reading.complete(null);
          released.join();
        };
    CompletableFuture<List<List<Object>>> files = startCopy();
    reading.join();
    cluster.drainAll();
    released.complete(null);
    leaving.host.drain().orTimeout(1, MINUTES).join();
    TestNode joined = addWorker();
    files.join();
    assertThat(leaving.dataFilesRead).hasSize(1);
    assertThat(joined.dataFilesRead).hasSize(FILES - 1);
    assertCopied(files);
  }

  @Test
  void scansThatWaitForTheStoreLeaveThreadsForOtherWork() {
    TestNode worker = addWorker();
    AtomicInteger held = new AtomicInteger();
    int scans = 2 * Runtime.getRuntime().availableProcessors() + 4;
    worker.beforeDataFile =
        () -> {
          if (held.incrementAndGet() <= scans) {
            released.join();
          }
        };
    for (int i = 0; i < scans; i++) {
      read(start(new Limit(numbers, 0, 5), root -> new Limit(root, 0, 5)), TYPES);
    }
    eventually().until(() -> held.get() >= scans);

    assertAllRows(read(start(numbers, root -> root), TYPES));
  }

  @Test
  void aSmallStatementHasRoomBesideAnyLargeOnes() {
    TestNode worker = addWorker();
    try (TaskMemory large = worker.memory.account("large", false)) {
      large.tryAdmit(worker.memory.capacity());
      assertAllRows(read(start(numbers, root -> root), TYPES));
    }
  }

  @Test
  void statementsQueueForMemoryAndCanBeCancelledThere() {
    TestNode worker = addWorker();
    try (TaskMemory other = worker.memory.account("other", "ana", false, Reserve.SMALL)) {
      other.tryAdmit(worker.memory.capacity());
      Execution first = start(numbers, root -> root);
      Execution second = start(numbers, root -> root);
      CompletableFuture<?> cancelled = read(first, TYPES);
      eventually().until(() -> first.stats().queued());
      CompletableFuture<List<List<Object>>> rows = read(second, TYPES);
      eventually().until(() -> second.stats().queued());
      first.cancel(new SqlException(SqlState.QUERY_CANCELED, "enough"));
      assertThatThrownBy(cancelled::join).cause().hasMessage("enough");
      assertThat(rows).isNotDone();
      other.close();
      assertAllRows(rows);
    }
  }
}
