package dev.lanternfish.calls.spending;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a coordinator makes of reports that are late, repeated or missing. */
class LedgerTest {
  private static final StatementContext STATEMENT =
      new StatementContext(
          "q", "coordinator", "ana", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT);
  private static final Reports.Claim NOTHING =
      new Reports.Claim(Amount.ZERO, Amount.ZERO, Amount.ZERO, Amount.ZERO, null);

  private long callsBilled;
  private DailySpending.Hold dailyHold;
  private final Ledger ledger =
      new Ledger(
          STATEMENT,
          Long.MAX_VALUE,
          new DailySpending() {
            @Override
            public void add(StatementContext statement, String model, CallStats more) {
              callsBilled += more.calls();
            }

            @Override
            public Hold hold(StatementContext statement, Request request) {
              return dailyHold;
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
            health);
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
  void nodesAreToldWhileADailyLimitBindsTheStatement() {
    assertThat(hear(1, Health.IDLE, 0).costLimited()).isFalse();
    dailyHold = new DailySpending.Hold(0, 10, "ana");
    assertThat(hear(1, Health.IDLE, 1).costLimited()).isTrue();
  }

  @Test
  void anOwnersTroubleIsForgottenOnceItFallsSilent() {
    var outage = new Health.Trouble(Health.Kind.OUTAGE, "main", "no route", 0);
    hear(
        1,
        new Health(0, 0, 0, 0, "", Health.Check.NONE, Health.Standing.SOUND, Pace.NO_CALLS, outage),
        0);
    hear(2, Health.IDLE, 2);
    assertThat(ledger.waitingFor()).hasValue(outage.describe());

    assertThat(hear(2, Health.IDLE, 60).failure()).isNull();
    assertThat(ledger.waitingFor()).isEmpty();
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
            Pace.NO_CALLS,
            null);
    assertThat(hear(1, failing, 0).failure()).isNull();
    assertThat(hear(2, failing, 60).failure()).isNotNull();
  }

  @Test
  void aStatementWithoutALimitIsNotHeldToOne() {
    assertThat(hear(1, Health.IDLE, 0).underLimit()).isFalse();
  }
}
