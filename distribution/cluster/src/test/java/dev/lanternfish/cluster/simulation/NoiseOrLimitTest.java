package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.simulation.ModelGateway.Arrival;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tells refusals at any rate from a limit, on many seeds, since one can pass by luck. */
class NoiseOrLimitTest {
  private static final int SEEDS = 6;
  private static final int MEASURED_SECONDS = 180;

  private record Result(long seed, double sentPerSecond, double refusedShare) {}

  @ParameterizedTest
  @CsvSource({"200, 0.95", "50, 0.9", "10, 0.9", "50, 0.5", "50, 0.25", "5, 0.1"})
  void noiseLeavesMuchOfTheQuotaInUse(long quota, double share) {
    assertThat(results(quota, 1, world -> world.gateway.refuseAtRandom(share)))
        .allMatch(each -> each.sentPerSecond() > quota / 2.0);
  }

  @ParameterizedTest
  @CsvSource({"20, 0, 1, false", "20, 0, 1, true", "50, 0.5, 25, false", "100, 0.9, 10, true"})
  void aLimitIsFoundWhateverCameBefore(long quota, double noise, long limit, boolean counts) {
    Consumer<World> noiseThenLimit =
        world -> {
          world.gateway.refuseAtRandom(noise);
          world.time.runFor(180 * SECOND);
          world.gateway.refuseAtRandom(0);
          world.gateway.limit(limit, counts);
        };
    assertThat(results(quota, 1, noiseThenLimit))
        .allMatch(each -> each.refusedShare() < 0.1 && each.sentPerSecond() > 0.8 * limit);
  }

  @Test
  void aLimitIsFoundAmidNoise() {
    Consumer<World> both =
        world -> {
          world.gateway.refuseAtRandom(0.5);
          world.gateway.limit(50, false);
        };
    assertThat(results(300, 1, both))
        .allMatch(each -> each.sentPerSecond() > 25 && each.sentPerSecond() < 100);
  }

  @Test
  void aNoisyGatewayThatShutsIsLeftAlone() {
    Consumer<World> shutting =
        world -> {
          world.gateway.refuseAtRandom(0.9);
          world.time.runFor(180 * SECOND);
          world.gateway.limit(0, false);
        };
    assertThat(results(100, 1, shutting)).allMatch(each -> each.sentPerSecond() < 2);
  }

  @ParameterizedTest
  @CsvSource({"0.5, 10", "0.8, 10", "0.9, 5"})
  void briefNoiseLeavesNoLongSilence(double share, long seconds) {
    assertThat(LongStream.range(0, 30).map(seed -> silentSecondsAfter(seed, share, seconds)))
        .allMatch(silent -> silent < 8);
  }

  @Test
  void briefNoiseLeavesNoLongCrawl() {
    for (long seed = 0; seed < 30; seed++) {
      World world = afterNoise(seed, 0.5, 10);
      world.time.runFor(30 * SECOND);
      assertThat(world.gateway.inLast(30 * SECOND).size()).as("seed %d", seed).isGreaterThan(60);
    }
  }

  @Test
  void severalOwnersKeepToALimitOfOneRequestASecond() {
    assertThat(results(2000, 4, world -> world.gateway.limit(1, false)))
        .allMatch(each -> each.refusedShare() < 0.1);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 10", "20, 60", "5, 60", "40, 60"})
  void aLimitUnderOneRequestASecondIsFound(long requests, long seconds) {
    assertThat(results(20, 1, world -> world.gateway.takeInAny(requests, seconds)))
        .allMatch(
            each -> each.refusedShare() < 0.2 && each.sentPerSecond() > 0.6 * requests / seconds);
  }

  @ParameterizedTest
  @CsvSource({"20, 1, 3", "2000, 4, 1", "2000, 4, 3"})
  void theQuotaIsUsedAgainOnceATinyLimitLifts(long quota, int workers, long seconds) {
    Consumer<World> lifting =
        world -> {
          world.gateway.takeInAny(1, seconds);
          world.time.runFor(300 * SECOND);
          world.gateway.limit(Long.MAX_VALUE, false);
          world.time.runFor(150 * SECOND);
        };
    for (long seed = 0; seed < 2; seed++) {
      assertThat(after(seed, quota, workers, lifting).gateway.inLast(SECOND))
          .hasSizeGreaterThan((int) (0.9 * quota));
    }
  }

  private static World afterNoise(long seed, double share, long seconds) {
    var world = new World(seed, Bug.NONE, OwnerCount.DEFAULT, Scenario.perSecond(20));
    world.start(1, 2);
    world.gateway.refuseAfter(300 * MILLISECOND);
    Sender.install(world, () -> 100, MILLISECOND);
    world.time.runFor(8 * SECOND);
    world.gateway.refuseAtRandom(share);
    world.time.runFor(seconds * SECOND);
    world.gateway.refuseAtRandom(0);
    return world;
  }

  /** The most seconds in a row without a request, once the noise is over. */
  private static long silentSecondsAfter(long seed, double share, long seconds) {
    World world = afterNoise(seed, share, seconds);
    long silent = 0;
    long longest = 0;
    for (int second = 0; second < 30; second++) {
      world.time.runFor(SECOND);
      silent = world.gateway.inLast(SECOND).isEmpty() ? silent + 1 : 0;
      longest = Math.max(longest, silent);
    }
    return longest;
  }

  private static List<Result> results(long quota, int workers, Consumer<World> trouble) {
    return LongStream.range(0, SEEDS).mapToObj(seed -> run(seed, quota, workers, trouble)).toList();
  }

  private static World after(long seed, long quota, int workers, Consumer<World> trouble) {
    var world = new World(seed, Bug.NONE, OwnerCount.DEFAULT, Scenario.perSecond(quota));
    world.start(1, workers);
    Sender.install(world, () -> 100, MILLISECOND);
    world.time.runFor(8 * SECOND);
    trouble.accept(world);
    return world;
  }

  private static Result run(long seed, long quota, int workers, Consumer<World> trouble) {
    World world = after(seed, quota, workers, trouble);
    world.time.runFor(2 * MEASURED_SECONDS * SECOND);
    List<Arrival> sent = world.gateway.inLast(MEASURED_SECONDS * SECOND);
    double refused = sent.stream().filter(Arrival::refused).count();
    return new Result(seed, sent.size() / (double) MEASURED_SECONDS, refused / sent.size());
  }
}
