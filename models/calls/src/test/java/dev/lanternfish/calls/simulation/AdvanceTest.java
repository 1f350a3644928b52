package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A small statement's owners send on the advance that comes with its calls. */
class AdvanceTest extends Simulated {
  private static final int OWNERS = 30;
  private static final String REPORT = "calls.report-2";

  @BeforeEach
  void startManyOwners() {
    start(OWNERS, new Quota(60_000, 0, 0, 0));
  }

  private Run query(String question) {
    return world.query(rows(question, 100)).with(run -> run.hedging = true);
  }

  @Test
  void noRequestWaitsForAReportAndAllAreCounted() {
    world.network.lost = Set.of(REPORT);
    assertThat(query("new").finish().assertRight().stats().calls()).isEqualTo(100);
    assertThat(world.daily.calls()).isEqualTo(100);
  }

  @Test
  void aStatementWithABudgetGetsNone() {
    world.network.lost = Set.of(REPORT);
    query("new")
        .with(run -> run.budget = new ModelSettings.Budget(500, Long.MAX_VALUE, 1e9))
        .start();
    world.time.run(3);
    assertThat(gateway.arrivals).isEmpty();
  }

  @Test
  void anOwnerReportsAQueryAtMostOnce() {
    query("first").finish();
    world.network.called.clear();
    query("second").finish().assertRight();
    assertThat(world.network.called.get(REPORT)).hasSizeLessThanOrEqualTo(OWNERS);
  }

  @Test
  void aStragglerIsHedgedAsSoonAsWithAGrant() {
    query("first").finish();
    int before = gateway.arrivals.size();
    gateway.slowdown = arrival -> gateway.arrivals.indexOf(arrival) == before ? 30 : 0;
    Run advanced = query("second").finish().assertRight();
    int between = gateway.arrivals.size();
    gateway.slowdown = arrival -> gateway.arrivals.indexOf(arrival) == between ? 30 : 0;
    Run granted = query("third").with(run -> run.central = false).finish().assertRight();
    assertThat(advanced.stats().hedges()).isPositive();
    assertThat(advanced.seconds).isLessThan(granted.seconds + 0.3);
  }

  /** Ten calls use up the first hedges, and one of those straggles too. */
  @Test
  void theLastStragglerIsHedgedSoonThoughTheFirstHedgesAreUsedUp() {
    query("first").finish();
    int before = gateway.arrivals.size();
    gateway.slowdown =
        arrival -> {
          int number = gateway.arrivals.indexOf(arrival) - before;
          return number < 10 || number == 100 ? 30 : 0;
        };
    Run query = query("second").finish().assertRight();
    assertThat(query.stats().hedges()).isGreaterThan(10);
    assertThat(query.seconds).isLessThan(2.5);
  }

  /** The lease outlasts the settlement, as a vouched one does. An owner that asks gets nothing. */
  @Test
  void whateverIsSentIsCountedThoughTheSettlementOvertakesTheCalls() {
    for (int seed = 0; seed < 60; seed++) {
      start(seed, 8, new Quota(60_000, 0, 0, 0));
      world.network.lost = Set.of(REPORT);
      world.network.bytesPerSecond = seed % 2 == 0 ? 20_000 : 1e9;
      Run query = query("new").start();
      world.time.run(world.time.random.nextDouble(0.1));
      var _ = query.ledger.settle();
      world.time.run(0.25);
      query.cancel();
      world.time.run(3);
      List<Service.Arrival> sent = gateway.arrivals;
      assertThat(world.daily.calls()).as("seed %d", seed).isEqualTo(sent.size());
    }
  }
}
