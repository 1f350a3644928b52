package dev.lanternfish.calls.spending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a node has something to tell the ledger. */
class AccountTest {
  private static final StatementContext STATEMENT =
      new StatementContext(
          "q", "coordinator", "ana", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT);

  private static final class OneRequestWaits implements Account.Spender {
    @Override
    public long demand() {
      return 1;
    }

    @Override
    public void resume() {}

    @Override
    public void fail(SqlException error) {}

    @Override
    public void end() {}
  }

  private static final class ValidLease implements StatementLeases.Lease {
    @Override
    public boolean isValid() {
      return true;
    }

    @Override
    public void close() {}
  }

  private int urgentReports;
  private final Account account =
      new Account(1, STATEMENT, new ValidLease(), () -> urgentReports++, _ -> {});

  private boolean reportsAgainAfterAnEmptyGrant() {
    account.granted(account.report(), new Reports.Grant(Amount.ZERO, List.of(), false, 1, null));
    return account.isNews(account.report());
  }

  @Test
  void anAccountRepeatsItselfOnlyWhileItIsShortOfBudget() {
    account.attach(new OneRequestWaits());
    assertThat(reportsAgainAfterAnEmptyGrant()).isFalse();

    account.need(new Amount(1, 100, 0.01));
    assertThat(reportsAgainAfterAnEmptyGrant()).isTrue();
  }

  @Test
  void anAskerThatReachesNoOwnerKeepsSayingSo() {
    var gateway =
        new Gateway(
            "main",
            URI.create("http://127.0.0.1/v1"),
            new Quota(100, 0, 0, 0),
            null,
            Gateway.DEFAULT_TIMEOUT,
            Gateway.Http.AUTO);
    var model =
        new Model("small", gateway, Model.Kind.CHAT, "quill", 1, 2, 0, 0, 1, Duration.ofDays(1), 1);
    account
        .tally(new CallSite(1, ModelFunction.SUMMARIZE, model))
        .stalled(this, "main", "no owner");

    account.granted(
        account.report(),
        new Reports.Grant(Amount.ZERO, List.of(Reports.SiteGrant.NONE), false, 1, null));

    assertThat(account.isNews(account.report())).isTrue();
  }

  @Test
  void aStuckAccountReportsAsSoonAsABillFreesSomeBudget() {
    var request = new Amount(1, 100, 0.01);
    var site = new SiteTally(null);
    account.granted(account.report(), new Reports.Grant(request, List.of(), false, 1, null));
    assertThat(account.isCostLimited()).isTrue();
    account.send(site, SiteTally.Purpose.FIRST, request);
    assertThat(account.covers(request)).isFalse();
    account.need(request);
    int before = urgentReports;

    account.settle(site, request, Bill.NOTHING);
    assertThat(urgentReports).isEqualTo(before + 1);
  }

  @Test
  void anAccountThatHasEndedSendsNothing() {
    assertThat(account.maySend()).isTrue();
    account.end();
    assertThat(account.hasEnded()).isTrue();
    assertThat(account.maySend()).isFalse();
  }
}
