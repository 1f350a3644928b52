package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A job with a deadline of 300 s waits for 40 batches, whose inputs take 35 s at the live quota.
 */
class BatchPatienceTest {
  private static final int SEEDS = 200;
  private static final int BATCHES = 40;
  private static final double LIVE_SECONDS = 35;
  private static final Deadline DEADLINE =
      new Deadline(Instant.EPOCH, Duration.ofSeconds(300), List.of());
  private static final double DUE = 300 - DEADLINE.endingSeconds();

  /**
   * @param at the second in which the job stopped waiting
   */
  private record Waited(int at, double answeredShare) {
    double priceShare() {
      return 1 - answeredShare / 2;
    }

    /** With a cancel that takes all its time. */
    double endAfter(int passes, double passSeconds) {
      return at
          + DEADLINE.cancelSeconds()
          + LIVE_SECONDS * (1 - answeredShare)
          + passSeconds * (answeredShare + passes - 1);
    }
  }

  /** The batches are sent when the listing ends, and a pass takes twice as long as that. */
  private static Waited await(int seed, int listedAt, int stalled) {
    var random = new Random(seed);
    double[] took =
        IntStream.range(0, BATCHES - stalled)
            .mapToDouble(_ -> 19 * Math.exp(0.5 * random.nextGaussian()))
            .sorted()
            .toArray();
    var patience = new BatchPatience(DEADLINE, 2 * listedAt, true);
    for (int second = listedAt; ; second++) {
      int age = second - listedAt;
      int ended = (int) Arrays.stream(took).filter(each -> each <= age).count();
      double share = (double) ended / BATCHES;
      var round =
          new BatchPatience.Standing(
              share,
              LIVE_SECONDS * (1 - share),
              ended == 0 ? 0 : age - took[ended - 1],
              ended == 0 ? 0 : took[ended / 2]);
      if (ended == BATCHES || !patience.mayWait(round, DUE - second)) {
        return new Waited(second, share);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 35, 45})
  void batchesThatAreStillComingAreNotGivenUpForASecondPass(int listedAt) {
    for (int seed = 0; seed < SEEDS; seed++) {
      assertThat(await(seed, listedAt, 2).priceShare()).as("seed %d", seed).isLessThan(0.551);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void stalledBatchesLeaveTimeForALostPass(int stalled) {
    for (int seed = 0; seed < SEEDS; seed++) {
      assertThat(await(seed, 20, stalled).endAfter(2, 40)).as("seed %d", seed).isLessThan(300);
    }
  }

  @Test
  void howeverManyStallOnePassEndsInTime() {
    for (int seed = 0; seed < SEEDS; seed++) {
      int listedAt = 5 + seed % 45;
      assertThat(await(seed, listedAt, seed % (BATCHES + 1)).endAfter(1, 2 * listedAt))
          .as("seed %d", seed)
          .isLessThan(DUE + 5);
    }
  }

  @Test
  void aJobThatCouldNeverBuyAllLiveWaitsUntilItsLastPass() {
    var patience = new BatchPatience(DEADLINE, 40, false);
    var round = new BatchPatience.Standing(0.95, 1000, 100, 10);
    assertThat(patience.mayWait(round, 71)).isTrue();
    assertThat(patience.mayWait(round, 69)).isFalse();
  }
}
