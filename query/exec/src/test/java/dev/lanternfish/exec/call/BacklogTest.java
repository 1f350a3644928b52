package dev.lanternfish.exec.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.RowKey;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One operator and its owners, in turns of 50 ms on a simulated clock. No paid answer ever comes.
 */
class BacklogTest {
  private static final CallSite SITE =
      new CallSite(0, ModelFunction.SUMMARIZE, CallOperatorTest.MODEL);
  private static final int TURNS_A_SECOND = 20;

  private final ArrayDeque<CompletableFuture<Answer>> queue = new ArrayDeque<>();

  /** The asks that have gone to an owner which sends none. */
  private long stuck;

  private final ModelCaller owners =
      new ModelCaller() {
        @Override
        public <R> CallPages<R> open(CallSite site, CallPages.Listener<R> listener) {
          return new FuturePages<>(
              listener,
              _ -> {
                queue.add(new CompletableFuture<>());
                return queue.getLast();
              });
        }

        @Override
        public void answeredByProxy(CallSite site, int rows) {}

        @Override
        public long unsent(CallSite site) {
          return queue.size() + stuck;
        }

        @Override
        public long overflow(CallSite site) {
          return stuck;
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
        public void close() {}
      };

  /** It expects an eightieth of the quota. */
  private Backlog backlog = new Backlog(owners, List.of(SITE), 200, 16, false);

  private CallPages<WaitingRow> pages = backlog.open(SITE, new Inbox().listener(0));
  private final WaitingRow row = new WaitingRow(0);
  private long now;

  /** Gives how many asks left the queue. */
  private long run(int seconds, int perSecond, boolean stored) {
    long left = 0;
    for (int turn = 0; turn < seconds * TURNS_A_SECOND; turn++) {
      for (int i = 0; i < perSecond / TURNS_A_SECOND && !queue.isEmpty(); i++, left++) {
        CompletableFuture<Answer> asked = queue.remove();
        if (stored) {
          asked.complete(new Answer.Value("stored"));
        }
      }
      backlog.update(now += 1_000_000_000 / TURNS_A_SECOND);
      while (backlog.room() > 0) {
        backlog.add(new Backlog.Call(pages, row, List.of(), RowKey.NONE, 0, _ -> {}));
      }
      backlog.send();
    }
    return left;
  }

  @Test
  void idlePermitsPullRowsBeforeAnyAnswerHasCome() {
    run(1, 16_000, false);
    assertThat(run(1, 16_000, false)).isEqualTo(16_000);
  }

  @Test
  void aboutASecondOfAsksWaitsAndFollowsTheRateDown() {
    run(10, 16_000, false);
    assertThat(queue).hasSizeBetween(14_000, 18_000);
    assertThat(backlog.waitsForQuota()).isTrue();

    run(30, 1000, false);
    assertThat(queue).hasSizeBetween(800, 1200);
  }

  @Test
  void aStalledOwnerKeepsNoRowsFromTheOthersUntilItHoldsFourSecondsOfAsks() {
    run(10, 1000, false);
    for (int second = 0; second < 10; second++) {
      assertThat(secondInWhich300GetStuck()).isEqualTo(1000);
    }
    for (int second = 0; second < 30; second++) {
      secondInWhich300GetStuck();
    }
    assertThat(stuck).isBetween(4000L, 5200L);
  }

  @Test
  void anOperatorThatHasSlowedDownSpeedsUpAgainThoughAnOwnerStillHoldsItsAsks() {
    run(10, 20, false);
    stuck = 500;
    run(10, 1000, false);
    assertThat(run(1, 1000, false)).isEqualTo(1000);
  }

  @ParameterizedTest
  @CsvSource({"8000, 1", "4000, 1", "1000, 2", "200, 3"})
  void anOperatorOfAJobThatIsBelowItsShareKeepsALongerQueue(int perSecond, double seconds) {
    backlog = new Backlog(owners, List.of(SITE), 4000, 16, true);
    pages = backlog.open(SITE, new Inbox().listener(0));
    run(30, perSecond, false);
    assertThat((double) queue.size() / perSecond).isBetween(0.9 * seconds, 1.1 * seconds);
  }

  @ParameterizedTest
  @CsvSource({"false, 20000, 22700", "true, 0, 2700"})
  void aJobThatCannotFillItsQuotaKeepsFewMoreAsks(boolean stored, int least, int most) {
    backlog = new Backlog(owners, List.of(SITE), 200_000, 16, true);
    pages = backlog.open(SITE, new Inbox().listener(0));
    run(30, 20_000, stored);
    assertThat(queue).hasSizeBetween(least, most);
  }

  /** Each piece of a job has new operators, which end after a second or two. */
  @Test
  void aNewOperatorAsksForFewRowsUnderAQuotaThatItCannotFillAndSoonGoesAtFullSpeed() {
    backlog = new Backlog(owners, List.of(SITE), 500_000, 16, true);
    pages = backlog.open(SITE, new Inbox().listener(0));

    assertThat(backlog.room()).isLessThan(7_000);
    assertThat(run(1, 100_000, false)).isGreaterThan(90_000);
  }

  private long secondInWhich300GetStuck() {
    for (int i = 0; i < 300 && queue.pollLast() != null; i++) {
      stuck++;
    }
    return run(1, 1000, false);
  }

  @Test
  void aReplayRunsFastAndLeavesAShortQueueWhenItEnds() {
    run(5, 100_000, true);
    assertThat(run(1, 100_000, true)).isEqualTo(100_000);
    assertThat(backlog.waitsForQuota()).isFalse();

    run(5, 0, false);
    assertThat(queue).hasSizeLessThan(8300);
  }
}
