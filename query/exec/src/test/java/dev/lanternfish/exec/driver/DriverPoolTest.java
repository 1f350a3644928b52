package dev.lanternfish.exec.driver;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.SourceOperator;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.TestTask;
import dev.lanternfish.exec.memory.MemoryPool;
import dev.lanternfish.exec.stream.PagesSource;
import dev.lanternfish.knownbugs.KnownBug;
import io.trino.spi.Page;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DriverPoolTest {
  /** Each page takes longer than a time slice, so pages count slices. */
  private static DriverGroup slices(
      StatementContext statement, int drivers, long each, AtomicLong taken) {
    Pipeline pipeline =
        new Pipeline(drivers)
            .then(
                _ ->
                    new PagesSource(
                        LongStream.range(0, each)
                            .peek(_ -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(11)))
                            .peek(_ -> taken.incrementAndGet())
                            .mapToObj(_ -> new Page(1))
                            .iterator()));
    return group(statement, pipeline);
  }

  private static DriverGroup group(StatementContext statement, Pipeline pipeline) {
    return new DriverGroup(List.of(pipeline), 0, task(statement));
  }

  private static TaskContext task(StatementContext statement) {
    return new TaskContext(
        statement, new MemoryPool(0).account(statement.id(), false), Path.of("unused"));
  }

  private static StatementContext query(String id) {
    return TestTask.statement(id, ModelSettings.DEFAULT);
  }

  private static StatementContext job(String group, int weight) {
    return new StatementContext(
        group,
        "c",
        new Workload(group, weight, group, true),
        Instant.EPOCH,
        ZoneOffset.UTC,
        ModelSettings.DEFAULT);
  }

  @Test
  void weightsHoldEvenIfEachStatementCouldHaveAThread() throws Exception {
    try (DriverPool pool = new DriverPool(1, 4)) {
      AtomicLong lightSlices = new AtomicLong();
      DriverGroup light = slices(job("light", 1), 1, Long.MAX_VALUE, lightSlices);
      DriverGroup heavy = slices(job("heavy", 10), 1, 100, new AtomicLong());
      heavy.start(pool);
      light.start(pool);

      heavy.done().get(60, SECONDS);
      light.done().cancel(false);
      // A thread each would give it 100.
      assertThat(lightSlices.get()).isBetween(1L, 50L);
    }
  }

  @Test
  @KnownBug(value = "Z2253", failure = "each has a thread")
  void driversThatWaitForTheirTurnAtTheStoreShareAFewThreads() throws Exception {
    var turn = new CompletableFuture<Void>();
    Set<Thread> waiting = ConcurrentHashMap.newKeySet();
    var tooMany = new CountDownLatch(100);
    Supplier<Page> read =
        () -> {
          if (waiting.add(Thread.currentThread())) {
            tooMany.countDown();
          }
          Requester.current().orElseThrow().blocker().accept(turn::join);
          return new Page(1);
        };
    try (DriverPool pool = new DriverPool(1)) {
      group(
              query("scan"),
              new Pipeline(100)
                  .then(_ -> new PagesSource(Stream.generate(read).limit(1).iterator())))
          .start(pool);

      assertThat(tooMany.await(60, SECONDS)).as("each has a thread").isFalse();
    } finally {
      turn.complete(null);
    }
  }

  @Test
  void driversThatWaitForTheirTurnAtTheStoreHoldUpNoOther() throws Exception {
    var turn = new CompletableFuture<Void>();
    var waiting = new CountDownLatch(20);
    Supplier<Page> read =
        () -> {
          waiting.countDown();
          Requester.current().orElseThrow().blocker().accept(turn::join);
          return new Page(1);
        };
    try (DriverPool pool = new DriverPool(1)) {
      DriverGroup scan =
          group(
              query("scan"),
              new Pipeline(20)
                  .then(_ -> new PagesSource(Stream.generate(read).limit(1).iterator())));
      scan.start(pool);
      assertThat(waiting.await(60, SECONDS)).isTrue();

      DriverGroup small = slices(query("small"), 1, 1, new AtomicLong());
      small.start(pool);
      small.done().get(60, SECONDS);

      assertThat(scan.done()).isNotDone();
      turn.complete(null);
      scan.done().get(60, SECONDS);
    }
  }

  @Test
  @Timeout(60)
  void aStatementThatRunsAloneWakesNoBackgroundThread() throws Exception {
    Set<Thread> others = Thread.getAllStackTraces().keySet();
    try (DriverPool pool = new DriverPool(1)) {
      Thread background =
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> !others.contains(thread))
              .filter(thread -> thread.getName().startsWith("driver-background-"))
              .findAny()
              .orElseThrow();
      while (background.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      long before = timesParked(background);

      DriverGroup alone = slices(query("alone"), 2, 30, new AtomicLong());
      alone.start(pool);
      alone.done().get();

      assertThat(timesParked(background)).isEqualTo(before);
      // One that has been woken may still be waiting for a core.
      assertThat(background.getState()).isEqualTo(Thread.State.TIMED_WAITING);
    }
  }

  private static long timesParked(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId()).getWaitedCount();
  }

  /** Runs until it is cancelled, and reports for each slice whether it was in the background. */
  private static DriverGroup reporting(StatementContext statement, Queue<Boolean> inBackground) {
    Supplier<Page> slice =
        () -> {
          inBackground.add(Thread.currentThread().getName().startsWith("driver-background-"));
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(11));
          return new Page(1);
        };
    return group(
        statement, new Pipeline(2).then(_ -> new PagesSource(Stream.generate(slice).iterator())));
  }

  @Test
  @Timeout(60)
  void onlyLargeQueriesThatCompeteForTheCoresYieldToOtherThreads() throws Exception {
    try (DriverPool pool = new DriverPool(1, 2)) {
      var ofLarge = new LinkedBlockingQueue<Boolean>();
      DriverGroup large = reporting(query("large"), ofLarge);
      large.start(pool);
      assertThat(List.of(ofLarge.take(), ofLarge.take(), ofLarge.take())).containsOnly(false);

      var ofJob = new LinkedBlockingQueue<Boolean>();
      DriverGroup rival = reporting(job("rival", 1), ofJob);
      rival.start(pool);
      while (!ofLarge.take()) {}

      var ofSmall = new LinkedBlockingQueue<Boolean>();
      DriverGroup small = reporting(query("small"), ofSmall);
      small.start(pool);
      assertThat(ofSmall.take()).isFalse();
      assertThat(ofJob).containsOnly(false);

      small.done().cancel(false);
      rival.done().cancel(false);
      ofLarge.clear();
      while (ofLarge.take()) {}
      large.done().cancel(false);
    }
  }

  /** A slower machine only takes longer. */
  @Test
  @Timeout(60)
  void backgroundTurnsGetAQuarterOfTheCoresWhileCallsQueueForOne() throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    var inBackground = new Semaphore(0);
    Supplier<Page> computing =
        () -> {
          long end = threads.getCurrentThreadCpuTime() + Duration.ofMillis(10).toNanos();
          while (threads.getCurrentThreadCpuTime() < end) {}
          if (Thread.currentThread().getName().startsWith("driver-background-")) {
            inBackground.release();
          }
          return new Page(1);
        };
    try (DriverPool pool = new DriverPool(1, 2)) {
      LongStream.rangeClosed(1, 10)
          .forEach(n -> pool.makeRoomForCalls(Duration.ofHours(n).toNanos()));
      DriverGroup large =
          group(
              query("large"),
              new Pipeline(2).then(_ -> new PagesSource(Stream.generate(computing).iterator())));
      DriverGroup rival = reporting(job("rival", 1), new LinkedBlockingQueue<>());
      long start = System.nanoTime();
      large.start(pool);
      rival.start(pool);

      inBackground.acquire(40);

      // These 400 ms need 1.6 s, less what the two threads may take on credit.
      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .isGreaterThan(Duration.ofMillis(1300));
      large.done().cancel(false);
      rival.done().cancel(false);
    }
  }

  @Test
  void aSinkThatGetsRoomJustBeforeTheDriverSleepsGetsItsPage() throws Exception {
    AtomicLong rows = new AtomicLong();
    Operator alwaysWaiting =
        new SourceOperator() {
          private final CompletableFuture<Void> never = new CompletableFuture<>();

          @Override
          public Page getOutput() {
            return new Page(1);
          }

          @Override
          public CompletableFuture<?> blocked() {
            return never;
          }

          @Override
          public boolean isFinished() {
            return rows.get() == 3;
          }
        };
    Operator fullEveryOtherTime =
        new Operator() {
          private boolean hasRoom = true;
          private boolean ended;

          @Override
          public boolean needsInput() {
            boolean had = hasRoom;
            hasRoom = true;
            return had;
          }

          @Override
          public void addInput(Page page) {
            rows.addAndGet(page.getPositionCount());
            hasRoom = false;
          }

          @Override
          public void finish() {
            ended = true;
          }

          @Override
          public Page getOutput() {
            return null;
          }

          @Override
          public boolean isFinished() {
            return ended;
          }
        };
    try (DriverPool pool = new DriverPool(1)) {
      DriverGroup drivers =
          group(
              query("query"),
              new Pipeline(1).then(_ -> alwaysWaiting).then(_ -> fullEveryOtherTime));
      drivers.start(pool);
      drivers.done().get(20, SECONDS);
      assertThat(rows).hasValue(3);
    }
  }

  /** A task that ends stops its drivers, and may go on to encode its report on the same thread. */
  @Test
  void whatFollowsADriversEndIsNotStoppedWithIt() {
    Pipeline empty = new Pipeline(1).then(_ -> new PagesSource(Collections.emptyIterator()));
    Driver driver = new Driver(empty, 0, task(query("job")), new AtomicLongArray(0));
    CompletableFuture<Void> report =
        driver.done().thenRun(driver::stop).thenRun(() -> CancellationCheck.spend(1));

    driver.run(System.nanoTime() + SECONDS.toNanos(60), () -> {}, Runnable::run);

    report.join();
  }

  @Test
  void timeIsSharedByStatementAndNotByDriver() throws Exception {
    try (DriverPool pool = new DriverPool(1)) {
      AtomicLong largeSlices = new AtomicLong();
      DriverGroup large = slices(query("large"), 50, Long.MAX_VALUE, largeSlices);
      DriverGroup small = slices(query("small"), 1, 20, new AtomicLong());
      small.start(pool);
      large.start(pool);
      small.done().get(60, SECONDS);
      large.done().cancel(false);
      // Turns by driver would give it 1,000.
      assertThat(largeSlices.get()).isLessThan(300);
    }
  }
}
