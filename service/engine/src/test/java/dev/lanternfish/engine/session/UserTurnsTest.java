package dev.lanternfish.engine.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UserTurnsTest {
  private static final int BURST = 100 * Runtime.getRuntime().availableProcessors();
  private static final Duration PLANNING = Duration.ofMillis(10);

  private final UserTurns turns = new UserTurns();
  private final UserTurns.Line ana = turns.of("ana");

  @AutoClose("shutdownNow")
  private final ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor();

  @Test
  void aStatementIsPlannedBeforeMostOfAnotherUsersEarlierBurst() throws Exception {
    assertThat(begunBefore(_ -> ana.awaitTurn(), () -> turns.of("bo").awaitTurn()))
        .isLessThan(BURST / 2);
  }

  @Test
  void theNodesOwnWorkRunsBeforeMostOfManyUsersEarlierBurst() throws Exception {
    assertThat(begunBefore(i -> turns.of("user" + i).awaitTurn(), () -> {})).isLessThan(BURST / 2);
  }

  @Test
  void aStatementIsPlannedBeforeMostOfAnEarlierBurstOfLogins() throws Exception {
    assertThat(begunBefore(_ -> turns.awaitLoginTurn(), ana::awaitTurn)).isLessThan(BURST / 2);
  }

  @Test
  void aLoginComesBeforeMostOfManyUsersEarlierBurst() throws Exception {
    assertThat(begunBefore(i -> turns.of("user" + i).awaitTurn(), turns::awaitLoginTurn))
        .isLessThan(BURST / 2);
  }

  /** How many of a burst have had their turn when a later thread has had its own. */
  private int begunBefore(IntConsumer turnInBurst, Runnable laterTurn) throws Exception {
    var allArrived = new AtomicBoolean();
    var begun = new AtomicInteger();
    for (int i = 0; i < BURST; i++) {
      int number = i;
      sessions.execute(
          () -> {
            // Keeps the carriers busy, so that the whole burst is in the run queue first.
            while (!allArrived.get()) {
              Thread.onSpinWait();
            }
            turnInBurst.accept(number);
            begun.incrementAndGet();
            plan();
          });
    }
    Future<Integer> begunBefore =
        sessions.submit(
            () -> {
              laterTurn.run();
              return begun.get();
            });
    allArrived.set(true);
    return begunBefore.get();
  }

  /** Computes without ever giving up its carrier. */
  private static void plan() {
    long start = System.nanoTime();
    while (System.nanoTime() - start < PLANNING.toNanos()
        && !Thread.currentThread().isInterrupted()) {
      Thread.onSpinWait();
    }
  }

  @Test
  void statementsThatHangAfterTheirTurnHoldUpNoneOfTheirUsersOthers() throws Exception {
    var begun = new CountDownLatch(BURST);
    for (int i = 0; i < BURST; i++) {
      var _ =
          sessions.submit(
              () -> {
                ana.awaitTurn();
                begun.countDown();
                new CountDownLatch(1).await();
                return true;
              });
    }

    assertThat(begun.await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void anInterruptedSessionGetsItsTurnAndStaysInterrupted() throws Exception {
    Future<Boolean> interrupted =
        sessions.submit(
            () -> {
              Thread.currentThread().interrupt();
              ana.awaitTurn();
              return Thread.interrupted();
            });

    assertThat(interrupted.get()).isTrue();
  }

  @Test
  void aUsersSessionsShareOneLine() {
    assertThat(turns.of("ana")).isSameAs(ana).isNotSameAs(turns.of("bo"));
  }
}
