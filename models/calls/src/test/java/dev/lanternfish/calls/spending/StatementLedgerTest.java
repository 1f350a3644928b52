package dev.lanternfish.calls.spending;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a coordinator makes of reports that are late, repeated or missing. */
class StatementLedgerTest {
  private static final StatementContext STATEMENT =
      new StatementContext(
          "q", "coordinator", "ana", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT);
  private static final Reports.Claim NOTHING =
      new Reports.Claim(Amount.ZERO, Amount.ZERO, Amount.ZERO, Amount.ZERO, null);

  private long callsBilled;
  private double forfeited;
  private Amount outstanding;
  private DailySpending.Request requested;
  private DailySpending.Hold dailyHold;
  private final StatementLedger ledger =
      new StatementLedger(
          STATEMENT,
          Long.MAX_VALUE,
          new DailySpending() {
            @Override
            public void add(StatementContext statement, String model, CallStats more) {
              callsBilled += more.calls();
            }

            @Override
            public Hold hold(StatementContext statement, Request request) {
              requested = request;
              return dailyHold;
            }

            @Override
            public void forfeit(StatementContext statement, double more) {
              forfeited += more;
            }

            @Override
            public Deductions deductions(StatementContext statement, Amount left, Amount open) {
              outstanding = open;
              return Deductions.NONE;
            }

            @Override
            public void release(StatementContext statement) {}
          },
          new HashMap<>());

  private static Reports.Report report(long account, long calls, Health health) {
    var site =
        new Reports.Site(
            0,
            "small",
            "ai_filter",
            new CallStats(calls, 0, 0, 0, 0, 0, 0, 0),
            new Reports.Times(Map.of(), 0),
            new Reports.Races(0, 0, 0),
            health,
            QuotaUse.NONE);
    return new Reports.Report("q", account, List.of(site), NOTHING);
  }

  private Reports.Grant hear(long account, Health health, long second) {
    Reports.Report report = report(account, 1, health);
    ledger.record(second, report, SECONDS.toNanos(second));
    return ledger.grant("worker-" + account, report, 2, SECONDS.toNanos(second));
  }

  @Test
  void aReportThatIsRepeatedOrOvertakenChangesNoBill() {
    assertThat(ledger.record(2, report(1, 50, Health.IDLE), 0)).isTrue();
    ledger.record(2, report(1, 50, Health.IDLE), 0);
    assertThat(ledger.record(1, report(1, 20, Health.IDLE), 0)).isFalse();

    assertThat(callsBilled).isEqualTo(50);
    assertThat(ledger.bySite().get(0).calls()).isEqualTo(50);
  }

  @Test
  void anOwnerThatLacksBudgetIsNotCalledSlow() {
    Health behind = Health.IDLE.with(null, Set.of(new Holdup(Holdup.Kind.BEHIND, "worker-2")));
    hear(1, behind, 0);
    dailyHold = new DailySpending.Hold(0, 10, "daily_model_cost");
    var next = new Amount(1, 100, 1);
    var claim = new Reports.Claim(Amount.ZERO, Amount.ZERO, Amount.ZERO, next, next);
    var stuck = new Reports.Report("q", 2, List.of(), claim);
    ledger.grant("worker-2", stuck, 2, 0);
    assertThat(ledger.waitingFor(0)).contains("its budget: what is left is reserved");

    dailyHold = new DailySpending.Hold(10, 10, "daily_model_cost");
    ledger.grant("worker-2", stuck, 2, 0);
    assertThat(ledger.waitingFor(0).orElseThrow()).startsWith("a slow owner");
  }

  @Test
  void nodesAreToldWhileADailyLimitBindsTheStatement() {
    assertThat(hear(1, Health.IDLE, 0).costLimited()).isFalse();
    dailyHold = new DailySpending.Hold(0, 10, "daily_model_cost of \"ana\"");
    assertThat(hear(1, Health.IDLE, 1).costLimited()).isTrue();
  }

  @Test
  void whatASilentNodeHeldCountsAsSpentUntilItReportsAgain() {
    var ten = new Amount(1, 0, 10);
    dailyHold = new DailySpending.Hold(10, 20, "daily_model_cost of \"ana\"");
    var holding =
        new Reports.Report(
            "q", 1, List.of(), new Reports.Claim(Amount.ZERO, Amount.ZERO, ten, ten, null));
    ledger.grant("worker-1", holding, 2, 0);

    hear(2, Health.IDLE, 60);
    assertThat(forfeited).isEqualTo(10);
    assertThat(requested.held()).isZero();

    hear(1, Health.IDLE, 61);
    assertThat(forfeited).isZero();
  }

  private void hold(long account, Amount amount) {
    var claim = new Reports.Claim(Amount.ZERO, Amount.ZERO, amount, amount, null);
    ledger.grant("worker-" + account, new Reports.Report("q", account, List.of(), claim), 2, 0);
  }

  @Test
  void whatASilentNodeHeldTakesNoPartOfAJobsCeiling() {
    hold(1, new Amount(500, 0, 10));

    hear(2, Health.IDLE, 60);

    assertThat(outstanding).isEqualTo(Amount.ZERO);
  }

  @Test
  void whatANodeHeldCountsAsSpentIfTheStatementEndsWithoutItsLastReport() {
    dailyHold = new DailySpending.Hold(20, 20, "daily_model_cost of \"ana\"");
    hold(1, new Amount(1, 0, 10));
    hold(2, new Amount(1, 0, 5));
    ledger.settle(1, report(2, 0, Health.IDLE), 0);

    ledger.close();

    assertThat(forfeited).isEqualTo(10);
  }

  @Test
  void aRequestThatMeetsTheBudgetExactlyIsGrantedOrRefused() {
    var random = new Random(1);
    for (int trial = 0; trial < 1000; trial++) {
      var mine = new Amount(1, 0, 3e-6 * random.nextInt(1, 2000));
      var theirs = new Amount(1, 0, 3e-6 * random.nextInt(1, 2000));
      Amount needed = mine.plus(new Amount(1, 0, 3e-6 * 367));
      double limit = Math.rint((needed.cost() + theirs.cost()) * 1e6) / 1e6;
      ModelSettings usual = ModelSettings.DEFAULT;
      var settings =
          new ModelSettings(
              usual.errorPolicy(),
              usual.cache(),
              ModelSettings.Hedging.OFF,
              usual.subBatch(),
              new ModelSettings.Budget(9, 9, limit));
      var book =
          new BudgetBook(
              new StatementContext(
                  "q", "coordinator", "ana", false, Instant.EPOCH, ZoneOffset.UTC, settings),
              DailySpending.UNTRACKED);
      book.grant(1, new Reports.Claim(theirs, theirs, theirs, theirs, null), 0);

      Amount ceiling = book.grant(2, new Reports.Claim(mine, mine, mine, needed, needed), 0);

      assertThat(needed.fits(ceiling) || book.refusal(0) != null).as("%s", limit).isTrue();
    }
  }

  @Test
  void anOwnersTroubleIsForgottenOnceItFallsSilent() {
    var outage = new Health.Trouble(Health.Kind.OUTAGE, "main", "no route", 0);
    hear(
        1,
        new Health(
            0,
            0,
            0,
            0,
            "",
            Health.Check.NONE,
            Health.Standing.SOUND,
            Bottleneck.NO_CALLS,
            outage,
            Set.of()),
        0);
    hear(2, Health.IDLE, 2);
    assertThat(ledger.waitingFor(0)).hasValue(outage.describe());

    assertThat(hear(2, Health.IDLE, 60).failure()).isNull();
    assertThat(ledger.waitingFor(0)).isEmpty();
  }

  @Test
  void aLostOwnersFailuresCountWhileTheSiteHasHadNoAnswer() {
    Health failing =
        new Health(
            0,
            80,
            80,
            80,
            "cut off",
            Health.Check.FAILED,
            Health.Standing.SOUND,
            Bottleneck.NO_CALLS,
            null,
            Set.of());
    assertThat(hear(1, failing, 0).failure()).isNull();
    assertThat(hear(2, failing, 60).failure()).isNotNull();
  }

  @Test
  void aStatementWithoutALimitIsNotHeldToOne() {
    assertThat(hear(1, Health.IDLE, 0).underLimit()).isFalse();
  }
}
