package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;

/** Texts that take more tokens for their length than the model's earlier ones did. */
class DenseTextsTest extends Simulated {
  @Test
  void theirFirstRequestsTakeAsManyPermitsAsTheGatewayCounts() {
    start(1, new Quota(0, 0, 10_000_000, 0));
    world.job(rows("word ".repeat(800), 1000)).finish().assertRight();
    gateway.arrivals.clear();
    world.quota().countedTokens = 0;
    gateway.tokensPerByte = 0.5;
    gateway.medianSeconds = 10;

    world.query(rows("0x1f ".repeat(800), 100)).start();
    world.time.run(1);

    assertThat(gateway.arrivals).isNotEmpty();
    assertThat(world.quota().countedTokens)
        .isGreaterThanOrEqualTo(
            gateway.arrivals.stream().mapToLong(each -> each.inputTokens + each.cap).sum());
  }

  @Test
  @KnownBug("Z2022")
  void soDoThoseThatFollowThinnerTextsOfTheSameCallSite() {
    start(1, new Quota(100, 0, 100_000_000, 0));
    world.job(rows("word ".repeat(800), 3000)).start();
    world.time.run(10);
    gateway.tokensPerByte = 0.5;
    gateway.medianSeconds = 30;
    gateway.spread = 0;
    world.time.run(1.5);
    gateway.arrivals.clear();
    world.quota().countedTokens = 0;
    world.time.run(1);

    assertThat(world.quota().countedTokens)
        .isGreaterThanOrEqualTo(
            gateway.arrivals.stream().mapToLong(each -> each.inputTokens + each.cap).sum());
  }

  @Test
  void aTextOfHalfTheTokenLimitIsSent() {
    start(3, new Quota(1000, 0, 30_000, 0));
    world.job(with(rows("row", 10), "word ".repeat(12_000))).finish().assertRight();
  }
}
