package dev.lanternfish.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.store.StoreGate.Kind;
import dev.lanternfish.store.StoreGate.Turn;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs nodes in simulated time against a store of 64 cores, which needs 30 ms for a request. */
class StoreGateTest {
  private static final int STORE_CORES = 64;
  private static final double REQUEST_NANOS = 30e6;
  private static final double CAPACITY = STORE_CORES * 1e9 / REQUEST_NANOS;
  private static final int PART = 2 << 20;
  private static final long SETTLED_NANOS = 10_000_000_000L;
  private static final int MEASURED_SECONDS = 30;

  private record Event(long nanos, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos));
  private final Random random = new Random(1);
  private long now;
  private long distanceNanos;
  private int atStore;

  /** Readers that each make one request after another. */
  private final class Load {
    final List<Long> delays = new ArrayList<>();

    void read(StoreGate gate, StatementContext statement, int bytes, long pauseNanos) {
      long asked = now;
      Turn turn = gate.ask(statement, bytes);
      turn.granted.thenRun(
          () -> {
            double crowding = Math.max(1, (double) ++atStore / STORE_CORES);
            long work = (long) (REQUEST_NANOS * crowding * random.nextDouble(0.5, 1.5));
            after(() -> atStore--, work);
            after(
                () -> {
                  gate.end(turn, Kind.READ, work + distanceNanos);
                  if (now > SETTLED_NANOS) {
                    delays.add(now - asked);
                  }
                  after(() -> read(gate, statement, bytes, pauseNanos), pauseNanos);
                },
                work + distanceNanos);
          });
    }

    double perSecond() {
      return (double) delays.size() / MEASURED_SECONDS;
    }
  }

  @Test
  void manyScansOnManyNodesLeaveTheStoreQuickAndBusy() {
    Load scans = new Load();
    Load small = new Load();
    Load job = new Load();
    Load otherScan = new Load();
    List<StoreGate> nodes = nodes(80);
    for (StoreGate gate : nodes) {
      for (int i = 0; i < 300; i++) {
        scans.read(gate, statement("scan" + i, "greedy", false), PART, 0);
      }
      for (int driver = 0; driver < 4; driver++) {
        otherScan.read(gate, statement("scan", "modest", false), PART, 0);
      }
      small.read(gate, statement("small", "analyst", false), 1000, 500_000_000);
    }
    job.read(nodes.getFirst(), statement("job", "etl", true), PART, 0);
    simulate();

    assertThat(Collections.max(small.delays)).isLessThan(250_000_000);
    assertThat(scans.perSecond() + otherScan.perSecond()).isGreaterThan(0.7 * CAPACITY);
    assertThat(job.perSecond()).isGreaterThan(10);
    assertThat(otherScan.perSecond()).isGreaterThan(0.25 * CAPACITY);
  }

  @ParameterizedTest
  @CsvSource({"1, 32, 0", "1, 64, 30", "80, 8, 0", "80, 8, 30"})
  void loneScanKeepsItsSpeed(int nodes, int drivers, long distanceMillis) {
    distanceNanos = distanceMillis * 1_000_000;
    Load scan = new Load();
    for (StoreGate gate : nodes(nodes)) {
      for (int i = 0; i < drivers; i++) {
        scan.read(gate, statement("scan", "ann", false), PART, 0);
      }
    }
    simulate();

    double ungated = Math.min(CAPACITY, nodes * drivers * 1e9 / (REQUEST_NANOS + distanceNanos));
    assertThat(scan.perSecond()).isGreaterThan(0.95 * ungated);
  }

  @Test
  void stoppedTaskLeavesTheQueueWithoutItsRequest() {
    StoreGate gate = nodes(1).getFirst();
    StatementContext scan = statement("scan", "ann", false);
    List<Turn> turns = Stream.generate(() -> gate.ask(scan, PART)).limit(200).toList();
    var stopped = new Requester(scan, CompletableFuture.completedFuture(null), Runnable::run);
    List<Integer> sent = new ArrayList<>();

    assertThatThrownBy(
            () ->
                stopped.call(
                    () -> {
                      Requests.forEach(
                          List.of(1, 2), i -> gate.pass(Kind.READ, PART, () -> sent.add(i)));
                      return true;
                    }))
        .hasMessageContaining("the task has ended");
    gate.pass(Kind.READ, PART, () -> sent.add(3));

    assertThat(sent).as("only the request that has no statement").containsExactly(3);
    for (Turn turn : turns) {
      assertThat(turn.granted).isDone();
      gate.end(turn, Kind.READ, 1);
    }
    assertThat(gate.ask(scan, PART).granted).isDone();
  }

  /** Index builds and VACUUM make such requests. */
  @Test
  void requestsWithoutAStatementAreBoundedToo() {
    StoreGate gate = nodes(1).getFirst();
    var replies = new Semaphore(0);
    int requests = 2 * AdaptiveLimit.MOST;
    try {
      for (int i = 0; i < requests; i++) {
        Thread reader =
            Thread.startVirtualThread(
                () -> gate.pass(Kind.READ, PART, replies::acquireUninterruptibly));
        await()
            .pollInterval(Duration.ofMillis(1))
            .until(() -> reader.getState() == Thread.State.WAITING);
      }

      assertThat(replies.getQueueLength()).isLessThanOrEqualTo(AdaptiveLimit.MOST);
    } finally {
      replies.release(requests);
    }
  }

  private List<StoreGate> nodes(int count) {
    List<StoreGate> gates =
        Stream.generate(() -> new StoreGate(() -> now, this::after)).limit(count).toList();
    gates.forEach(gate -> gate.setNodes(count));
    gates.forEach(gate -> gate.noteProbe((long) REQUEST_NANOS + distanceNanos));
    return gates;
  }

  private void after(Runnable action, long nanos) {
    events.add(new Event(now + nanos, action));
  }

  private void simulate() {
    while (now < SETTLED_NANOS + MEASURED_SECONDS * 1_000_000_000L) {
      Event next = events.remove();
      now = next.nanos;
      next.action.run();
    }
  }

  private static StatementContext statement(String id, String user, boolean job) {
    return new StatementContext(
        id,
        "c",
        new Workload("default", 1, user, job),
        Instant.EPOCH,
        ZoneOffset.UTC,
        ModelSettings.DEFAULT);
  }
}
