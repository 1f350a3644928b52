package dev.lanternfish.calls.spending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.ModelSettings;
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

  private final Account account = new Account(1, STATEMENT, null, () -> {});

  private boolean reportsAgainAfterAnEmptyGrant() {
    account.granted(account.report(), new Reports.Grant(Amount.ZERO, List.of(), false, true, null));
    return account.isNews(account.report());
  }

  @Test
  void anAccountRepeatsItselfOnlyWhileItIsShortOfBudget() {
    account.attach(new OneRequestWaits());
    assertThat(reportsAgainAfterAnEmptyGrant()).isFalse();

    account.need(new Amount(1, 100, 0.01));
    assertThat(reportsAgainAfterAnEmptyGrant()).isTrue();
  }
}
