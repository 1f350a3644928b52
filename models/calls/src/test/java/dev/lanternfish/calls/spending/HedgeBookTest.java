package dev.lanternfish.calls.spending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.CallStats;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HedgeBookTest {
  private HedgeBook book = new HedgeBook(Long.MAX_VALUE);
  private long sent;

  @Test
  void hedgesAreASmallShareOfCallsAcrossAccounts() {
    assertThat(grant(1, 20, site(1000, 0, 0)).allowed()).isEqualTo(20);
    assertThat(grant(2, 20, site(1000, 0, 0)).allowed()).isEqualTo(8);
  }

  @Test
  void pastThatShareOnlyMuchOlderRequestsAreHedgedAndThenNone() {
    Reports.Hedges early = grant(1, 100, site(1000, 0, 0));
    assertThat(early.allowed()).isEqualTo(28);
    assertThat(early.afterMillis()).isBetween(850L, 950L);
    assertThat(grant(1, 100, site(1000, 0, 0)))
        .isEqualTo(new Reports.Hedges(3 * early.afterMillis(), 28));
    assertThat(grant(1, 100, site(1000, 0, 0)).allowed()).isEqualTo(56);
    assertThat(grant(1, 100, site(1000, 0, 0))).isEqualTo(new Reports.Hedges(0, 56));
  }

  @Test
  void hedgingStopsWhenItDoesNotWin() {
    assertThat(grant(1, 5, site(1000, 10, 20)).allowed()).isEqualTo(5);
    assertThat(grant(1, 10, site(1000, 10, 40)).allowed()).isEqualTo(5);
  }

  @Test
  void anOldStragglerIsHedgedHoweverManyEarlyHedgesHaveLost() {
    assertThat(grant(1, 100, site(5000, 0, 0)).allowed()).isEqualTo(100);
    Reports.Hedges losing = grant(1, 101, site(5000, 5, 95));

    assertThat(losing.afterMillis()).isBetween(2500L, 2900L);
    assertThat(grant(1, 101, site(5000, 5, 95)).allowed()).isEqualTo(101);
  }

  @Test
  void theLastFewStragglersAreHedgedAfterAStallHasUsedUpBothCaps() {
    for (int report = 0; report < 5; report++) {
      grant(1, 3000, site(5000, 0, 0));
    }
    assertThat(grant(1, 216, site(5000, 0, 0)).allowed()).isEqualTo(216);

    assertThat(grant(1, 219, site(5000, 0, 0)).allowed()).isEqualTo(219);
  }

  @Test
  void aStragglerIsHedgedAfterALateOwnerAndAStallHaveHadAllThatTheyCanOfALimitsSlack() {
    book = new HedgeBook(32);
    assertThat(book.move(100)).isEqualTo(28);
    for (int report = 0; report < 5; report++) {
      assertThat(grant(1, 30, site(100, 0, 0)).allowed()).isZero();
    }

    assertThat(grant(1, 1, site(100, 0, 0)).allowed()).isEqualTo(1);
  }

  @Test
  void aLargeSiteHedgesSoonerAndKeepsASmallShareWhileItLoses() {
    assertThat(grant(1, 5, site(100_000, 0, 0, 0.35)).afterMillis()).isBetween(580L, 640L);
    assertThat(grant(1, 1000, site(100_000, 10, 40)).allowed()).isEqualTo(250);
  }

  @Test
  void steadyLatenciesAreHedgedSoonerButNotOnTheFirstAnswersAlone() {
    assertThat(grant(1, 0, site(2000, 0, 0, 0.2)).afterMillis()).isBetween(520L, 620L);

    SiteTotals young = totals(site(50, 0, 0, 0.05));
    assertThat(book.grant(1, 0, young, Optional.empty()).afterMillis()).isBetween(850L, 950L);
    Optional<Latency> remembered =
        HedgeBook.remember(totals(site(2000, 0, 0, 0.2)), Optional.empty());
    assertThat(book.grant(1, 0, young, remembered).afterMillis()).isBetween(520L, 620L);
  }

  @Test
  void aSiteWithNoAnswerYetUsesTheRememberedMedianOrIsNotHedged() {
    SiteTotals fresh = totals(site(0, 0, 0));
    assertThat(book.grant(1, 0, fresh, Optional.empty()).afterMillis()).isZero();
    assertThat(book.grant(1, 0, fresh, Optional.of(new Latency(1000, 1))).afterMillis())
        .isEqualTo(3000);
  }

  private Reports.Hedges grant(long account, long wanted, Reports.Site site) {
    var races = new Reports.Races(wanted, site.races().won(), site.races().lost());
    CallStats stats = site.stats().plus(new CallStats(sent, 0, sent, 0, 0, 0, 0, 0));
    var reported =
        new Reports.Site(
            0, "small", "ai_filter", stats, site.times(), races, Health.IDLE, QuotaUse.NONE);
    Reports.Hedges granted = book.grant(account, wanted, totals(reported), Optional.empty());
    sent = granted.allowed();
    return granted;
  }

  /** Each has an earlier report, which must leave no trace. */
  private static SiteTotals totals(Reports.Site site) {
    var totals = new SiteTotals();
    Reports.Site earlier = site(40, 3, 20, 2);
    totals.replace(null, earlier);
    totals.replace(earlier, site);
    return totals;
  }

  /** Log-normal around 300 ms, with 1% that take 30 s. */
  private static Map<Integer, Long> times(long calls, double spread) {
    Random random = new Random(1);
    return LongStream.range(0, calls)
        .mapToDouble(i -> i % 100 == 99 ? 30e9 : 300e6 * Math.exp(spread * random.nextGaussian()))
        .boxed()
        .collect(
            Collectors.groupingBy(
                nanos -> Latency.stepOf(nanos.longValue()), Collectors.counting()));
  }

  private static Reports.Site site(long calls, long won, long lost) {
    return site(calls, won, lost, 0.5);
  }

  private static Reports.Site site(long calls, long won, long lost, double spread) {
    CallStats stats = new CallStats(calls, 0, 0, 0, 0, 0, 0, 0);
    return new Reports.Site(
        0,
        "small",
        "ai_filter",
        stats,
        new Reports.Times(times(calls, spread), 0),
        new Reports.Races(0, won, lost),
        Health.IDLE,
        QuotaUse.NONE);
  }

  @Test
  void evenAnswersThatNeverVaryGetSomeTimeBeyondTheMedian() {
    assertThat(
            book.grant(1, 0, totals(site(0, 0, 0)), Optional.of(new Latency(1000, 0)))
                .afterMillis())
        .isEqualTo(1300);
  }
}
