package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Texts that take more tokens for their length than the model's earlier ones did. */
class DenseTextsTest extends Simulated {
  @Test
  void theirFirstRequestsTakeAsManyPermitsAsTheGatewayCounts() {
    start(1, new Quota(0, 0, 10_000_000, 0));
    world.job(rows("word ".repeat(800), 1000)).finish().assertRight();
    gateway.arrivals.clear();
    world.quota().takenTokens = 0;
    gateway.tokensPerByte = _ -> 0.5;
    gateway.medianSeconds = 10;

    world.query(rows("0x1f ".repeat(800), 100)).start();
    world.time.run(1);

    assertThat(gateway.arrivals).isNotEmpty();
    assertThat(world.quota().takenTokens)
        .isGreaterThanOrEqualTo(
            gateway.arrivals.stream().mapToLong(each -> each.inputTokens + each.cap).sum());
  }

  @Test
  void soDoThoseThatFollowThinnerTextsOfTheSameCallSite() {
    start(1, new Quota(100, 0, 100_000_000, 0));
    world.job(rows("word ".repeat(800), 3000)).start();
    world.time.run(10);
    gateway.tokensPerByte = _ -> 0.5;
    gateway.medianSeconds = 30;
    gateway.spread = 0;
    world.time.run(1.5);
    gateway.arrivals.clear();
    world.quota().takenTokens = 0;
    world.time.run(1);

    assertThat(world.quota().takenTokens)
        .isGreaterThanOrEqualTo(
            gateway.arrivals.stream().mapToLong(each -> each.inputTokens + each.cap).sum());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noMinuteIsOverHoweverTheDensityChanges(long seed) {
    var random = new Random(seed * 7919);
    start(seed, 1 + random.nextInt(3), new Quota(0, 0, 300_000, 0));
    gateway.medianSeconds = random.nextDouble(1, 10);
    gateway.tokensPerByte = text -> text.startsWith("word") ? 0.25 : 1;
    List<String> texts = new ArrayList<>();
    for (int run = 0; run < 10; run++) {
      String word = run % 2 == 0 ? "word " : "0x1f ";
      texts.addAll(
          rows(
              word.repeat(random.nextInt(200, 800)) + run,
              random.nextInt(20, run % 2 == 0 ? 900 : 100)));
    }

    Run job = world.job(texts).start();
    world.time.run(300);

    job.finish().assertRight();
    assertThat(busiestMinute()).isBetween(200_000L, 300_000L);
  }

  @Test
  void norIfTheDenseOnesAreNeverAnswered() {
    start(1, new Quota(0, 0, 300_000, 0));
    gateway.tokensPerByte = text -> text.startsWith("word") ? 0.25 : 1;
    gateway.medianSeconds = 50;
    Run dense = world.query(rows("0x1f ".repeat(800), 30)).start();
    world.time.run(10);
    dense.cancel();
    gateway.medianSeconds = 0.3;

    world.job(rows("word ".repeat(800), 400)).finish().assertRight();

    assertThat(busiestMinute()).isBetween(250_000L, 300_000L);
  }

  @Test
  @KnownBug(value = "Z4121", failure = "to be less than: 45.0")
  void longTextsThatFitOneMinuteTogetherTakeNoLonger() {
    start(1, new Quota(0, 0, 30_000, 0));

    assertThat(world.job(rows("word ".repeat(6000), 2)).finish().assertRight().seconds)
        .isLessThan(45);
  }

  private long busiestMinute() {
    List<Service.Arrival> all = gateway.arrivals;
    long most = 0;
    long sum = 0;
    int first = 0;
    for (Service.Arrival last : all) {
      sum += last.inputTokens + last.cap;
      for (; all.get(first).at <= last.at - Timeline.nanos(60); first++) {
        sum -= all.get(first).inputTokens + all.get(first).cap;
      }
      most = Math.max(most, sum);
    }
    return most;
  }

  @Test
  void aTextOfHalfTheTokenLimitIsSent() {
    start(3, new Quota(1000, 0, 30_000, 0));
    world.job(with(rows("row", 10), "word ".repeat(12_000))).finish().assertRight();
  }
}
