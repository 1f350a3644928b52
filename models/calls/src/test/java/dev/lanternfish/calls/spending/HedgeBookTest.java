package dev.lanternfish.calls.spending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.CallStats;
import java.util.List;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;

class HedgeBookTest {
  private final HedgeBook book = new HedgeBook(Long.MAX_VALUE);

  @Test
  void hedgesAreASmallShareOfCallsAcrossAccounts() {
    assertThat(grant(1, 20, site(1000, 0, 0)).allowed()).isEqualTo(20);
    assertThat(grant(2, 20, site(1000, 0, 0)).allowed()).isEqualTo(8);
  }

  @Test
  void pastThatShareOnlyMuchOlderRequestsAreHedgedAndThenNone() {
    assertThat(grant(1, 100, site(1000, 0, 0))).isEqualTo(new Reports.Hedges(900, 28));
    assertThat(grant(1, 100, site(1000, 0, 0))).isEqualTo(new Reports.Hedges(2700, 28));
    assertThat(grant(1, 100, site(1000, 0, 0)).allowed()).isEqualTo(56);
    assertThat(grant(1, 100, site(1000, 0, 0))).isEqualTo(new Reports.Hedges(0, 56));
  }

  @Test
  void hedgingStopsWhenItDoesNotWin() {
    assertThat(grant(1, 5, site(1000, 10, 20)).allowed()).isEqualTo(5);
    assertThat(grant(1, 10, site(1000, 10, 40)).allowed()).isEqualTo(5);
  }

  @Test
  void aLargeSiteHedgesSoonerAndKeepsASmallShareWhileItLoses() {
    assertThat(grant(1, 5, site(100_000, 0, 0))).isEqualTo(new Reports.Hedges(600, 5));
    assertThat(grant(1, 1000, site(100_000, 10, 40)).allowed()).isEqualTo(250);
  }

  @Test
  void aSiteWithNoAnswerYetUsesTheRememberedMedianOrIsNotHedged() {
    List<Reports.Site> fresh = List.of(site(0, 0, 0));
    assertThat(book.grant(1, 0, fresh, OptionalDouble.empty()).afterMillis()).isZero();
    assertThat(book.grant(1, 0, fresh, OptionalDouble.of(1000)).afterMillis()).isEqualTo(3000);
  }

  private Reports.Hedges grant(long account, long wanted, Reports.Site site) {
    return book.grant(account, wanted, List.of(site), OptionalDouble.empty());
  }

  private static Reports.Site site(long calls, long won, long lost) {
    CallStats stats = new CallStats(calls, 0, 0, 0, 0, 0, 0, 0);
    return new Reports.Site(
        0,
        "small",
        "ai_filter",
        stats,
        new Reports.Latency(calls, calls * Math.log1p(300), 0),
        new Reports.Races(0, won, lost),
        Health.IDLE);
  }
}
