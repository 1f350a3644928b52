package dev.lanternfish.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.simulation.Schedule.Outcome;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dschedules=N} runs more seeds, and {@code -DfirstSeed=S} starts elsewhere. */
class FaultScheduleTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
  private static final long SCHEDULES = Long.getLong("schedules", 3000);
  private static final int AT_ONCE = 32;

  @Test
  void everyPromiseHoldsAndTheRateReturns() {
    assertThat(firstWith("", Bug.NONE)).isEmpty();
    assertThat(Schedule.run(11065, Bug.NONE).violations()).isEmpty();
  }

  @Test
  void eachQuotaOfAChangingPoolHolds() {
    assertThat(
            LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES / 10)
                .boxed()
                .gather(Gatherers.mapConcurrent(AT_ONCE, Schedule::runPooled))
                .filter(outcome -> !outcome.violations().isEmpty()))
        .isEmpty();
  }

  /** This seed is far beyond those that the other tests run. */
  @Test
  @KnownBug(value = "Z5520", failure = "is used after the faults", intermittent = true)
  void aTokenLimitIsUsedInEveryMinuteThoughRequestsAreLarge() {
    assertThat(Schedule.runWithQueues(4911, true).violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theQuotaHoldsWhilePermitsAreLentToOwnersThatAreBehind(boolean pooled) {
    assertThat(
            LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES / 10)
                .boxed()
                .gather(
                    Gatherers.mapConcurrent(AT_ONCE, seed -> Schedule.runWithQueues(seed, pooled)))
                .filter(outcome -> !outcome.violations().isEmpty()))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {5804, 6440, 13676})
  void theQuotaIsKeptAndUsedForASeedThatOnceFailed(long seed) {
    assertThat(Schedule.run(seed, Bug.NONE).violations()).isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 0; seed < 16; seed++) {
      assertThat(Schedule.run(seed, Bug.NONE)).isEqualTo(Schedule.run(seed, Bug.NONE));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "COOL_FROM_SEND, over the quota",
    "NO_DELIVERY_TIMEOUT, over the quota",
    "ENDLESS_QUOTA_LEASE, over the quota",
    "QUOTA_LEASE_FROM_RECEIPT, over the quota",
    "COOLING_NOT_REPORTED, is used after the faults",
    "SETTLES_TOO_LOW, tokens a minute",
    "ONE_VOTE_IS_A_MAJORITY, over the quota",
    "SUCCESSOR_DOES_NOT_WAIT_FOR_VOTERS, over the quota",
    "ALTER_RETURNS_EARLY, over the quota",
    "STATEMENT_LEASE_FROM_RECEIPT, after its statement ended",
    "TWO_WINNERS, sees [Member",
    "UNCLEAR_WRITE_IS_FAILURE, a commit that failed is visible"
  })
  void catchesAPlantedBug(Bug bug, String symptom) {
    Optional<Outcome> caught = firstWith(symptom, bug);
    assertThat(caught).isPresent();
    System.out.printf("%s is caught by seed %d%n", bug, caught.get().seed());
  }

  @Test
  void theQuotaHoldsWhenALongCutOfTheGatewayHeals() {
    assertThat(Schedule.run(13164, Bug.NONE).violations()).isEmpty();
  }

  private static Optional<Outcome> firstWith(String symptom, Bug bug) {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES)
        .boxed()
        .gather(Gatherers.mapConcurrent(AT_ONCE, seed -> Schedule.run(seed, bug)))
        .filter(outcome -> outcome.violations().stream().anyMatch(found -> found.contains(symptom)))
        .findFirst();
  }
}
