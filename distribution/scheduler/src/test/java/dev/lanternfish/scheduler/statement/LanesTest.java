package dev.lanternfish.scheduler.statement;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.scheduler.piece.Coverage.Line;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New calls go on beside a replay, however much a fault has left to replay. */
class LanesTest {
  /** Workers are lost too often for most pieces to become durable. */
  private static DealingSimulation badNight(int doublings, boolean tellsLinesApart) {
    var job = new DealingSimulation(0, doublings, tellsLinesApart);
    for (int seconds : new int[] {77, 40, 52, 51}) {
      job.run(seconds);
      job.loseWorker();
    }
    job.run(60);
    return job;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aTakeoverLateInABadNightCostsSecondsOfQuota(int doublings) {
    var job = badNight(doublings, true);
    assertThat(job.askedRows() - job.durableRows()).isGreaterThan(5e6);
    job.takeOver();
    assertThat(job.run(30)).isLessThan(3);
  }

  @Test
  void replaysDoNotPileUpAtOwnersThatCannotKeepThePace() {
    var job = badNight(1, true);
    job.ownersReplay = 5_000;
    job.takeOver();
    job.run(60);
    assertThat(job.replaysUnderWay()).isBetween(1L, 15L);
  }

  @Test
  void withOneLineForAllLostPiecesItCostsFarMore() {
    var job = badNight(3, false);
    job.takeOver();
    assertThat(job.run(30)).isGreaterThan(6);
  }

  @Test
  void lanesGrowOnlyByTheTimeThatTheyWorkWithoutWaitingForTheQuota() {
    var breadth = new WorkerCount(60_000, true, 0);
    breadth.observe(false, false, SECONDS.toNanos(30));
    breadth.observe(true, false, SECONDS.toNanos(31));
    breadth.observe(true, true, SECONDS.toNanos(40));
    breadth.observe(true, false, SECONDS.toNanos(42));
    breadth.observe(false, false, SECONDS.toNanos(50));
    assertThat(breadth.tasks()).isEqualTo(15);
    breadth.observe(true, false, SECONDS.toNanos(51));
    assertThat(breadth.tasks()).isEqualTo(30);
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, FRESH",
    "0, true, FRESH",
    "1, false, HALF_ASKED",
    "500, true, HALF_ASKED",
    "990, false, HALF_ASKED",
    "990, true, LOST"
  })
  void aLostPieceGoesBackByTheRowsThatItHadStarted(long started, boolean exhausted, Line line) {
    assertThat(OpenPiece.lineAfter(1000, started, exhausted)).isEqualTo(line);
  }

  @Test
  void noFaultIdlesTheQuotaForLongOrLosesAUnit() {
    for (int seed = 0; seed < 10; seed++) {
      var random = new Random(seed);
      var job = new DealingSimulation(seed, random.nextInt(4), true);
      job.run(30);
      while (job.askedRows() < 0.85 * DealingSimulation.UNITS * DealingSimulation.UNIT_ROWS) {
        if (random.nextBoolean()) {
          job.takeOver();
        } else {
          job.loseWorker();
        }
        assertThat(job.run(30)).as("seconds of quota lost, with seed %d", seed).isLessThan(6);
        job.run(random.nextInt(60));
      }
      while (job.askedRows() < 0.999 * DealingSimulation.UNITS * DealingSimulation.UNIT_ROWS) {
        job.run(1);
      }
      job.run(10);
      assertThat(job.rowsToReplay()).as("left at the end, with seed %d", seed).isLessThan(1);
      job.run(100);
      assertThat(job.pieces()).isEqualTo(DealingSimulation.UNITS);
    }
  }
}
