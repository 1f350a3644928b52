package dev.lanternfish.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.ModelSettings.Budget;
import dev.lanternfish.fakemodel.Stats;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SpendingTest extends CallsFixture {
  private static final List<String> TEXTS = rows("row", 300);
  private static final long ANY = Long.MAX_VALUE;
  private static final ModelSettings HEDGING = settings(true, true, Budget.UNLIMITED);

  @Test
  void aBudgetOfCallsIsExactAcrossOwners() {
    assertThat(run(budget(300, ANY, 1e9), summarize(), TEXTS).calls()).isEqualTo(300);
    gateway.reset();

    assertRefused(
        statement(budget(299, ANY, 1e9)).askAll(summarize(), rows("more", 300)),
        "max_model_calls = 299");

    assertThat(gateway.stats().arrivals).isEqualTo(299);
  }

  @Test
  void budgetsOfTokensAndMoneyAreNearlyUsedAndNeverPassed() {
    assertRefused(statement(budget(ANY, 3000, 1e9)).askAll(summarize(), TEXTS), "max_model_tokens");
    Stats stats = gateway.reset();
    assertThat(stats.inputTokens + stats.outputTokens).isBetween(2600L, 3000L);

    assertRefused(
        statement(budget(ANY, ANY, 0.001)).askAll(summarize(), rows("more", 500)),
        "max_model_cost = 0.001");
    assertThat(gateway.stats().bill).isBetween(0.0008, 0.001);
  }

  @Test
  void anEndedStatementSendsNothingMoreAndHangsUp() {
    gateway.configure(Map.of("stalled", true));
    permits.left.drainPermits();
    permits.left.release(100);
    Statement statement = statement();
    statement.askAll(summarize(), TEXTS);
    await().until(() -> gateway.stats().inFlight == 100);

    assertThat(statement.finish().calls()).isEqualTo(100);
    permits.left.release(1000);

    await().until(() -> gateway.stats().abandoned == 100 && bufferedBytes() == 0);
    assertThat(permits.left.availablePermits()).isEqualTo(1000);
  }

  @Test
  void aWithdrawnCallIsNotSent() {
    permits.left.drainPermits();
    var answers = statement().askAll(summarize(), TEXTS);
    await().until(() -> bufferedBytes() > 300 * (256 + 128));

    answers.forEach(answer -> answer.cancel(false));

    await().until(() -> bufferedBytes() == 0);
    permits.left.release(1000);
    assertThat(run(NO_HEDGING, summarize(), TEXTS.subList(0, 5)).calls()).isEqualTo(5);
    assertThat(gateway.stats().arrivals).isEqualTo(5);
  }

  @Test
  void nothingIsSentWithoutALeaseAndWorkResumesAfterItLapsed() {
    control.leases.paused = true;
    Statement statement = statement();
    var answers = statement.askAll(summarize(), TEXTS);
    await().during(Duration.ofMillis(300)).until(() -> bufferedBytes() > 0);
    assertThat(gateway.stats().arrivals).isZero();

    control.leases.lapse(statement.context.id());
    control.leases.paused = false;

    assertAnswered(TEXTS, answers);
    assertThat(gateway.stats().arrivals).isEqualTo(300);
  }

  @Test
  void longTextsWaitOnDiskAndLeaveRoomForASmallStatement() {
    gateway.configure(Map.of("stalled", true));
    List<String> wide = rows("x".repeat(100_000), 400);
    var job = new Statement("job", true, NO_HEDGING, 0).askAll(summarize(), wide);
    await().until(() -> gateway.stats().inFlight == 400);

    statement().askAll(summarize(), rows("[tag:small]", 50));
    await().until(() -> gateway.stats().tag("small").inFlight == 50);
    assertThat(workers).allMatch(worker -> worker.calls.bufferedBytes() < QUEUE_BYTES / 4);

    gateway.configure(Map.of("stalled", false));
    assertAnswered(wide, job);
    assertThat(gateway.stats().arrivals).isEqualTo(450);
  }

  @Test
  void stragglersAreHedged() {
    run(NO_HEDGING, summarize(), TEXTS);
    gateway.configure(Map.of("tail_share", 1, "tail_min", 600, "tail_max", 600));
    permits.left.drainPermits();
    permits.left.release(5);
    Statement statement = statement(HEDGING);
    var answers = statement.askAll(summarize(), rows("slow", 5));
    await().until(() -> gateway.stats().inFlight == 5);

    gateway.configure(Map.of("tail_share", 0));
    permits.left.release(5);

    assertAnswered(rows("slow", 5), answers);
    CallStats stats = statement.finish();
    assertThat(stats.hedges()).isEqualTo(5);
    assertThat(stats.calls()).isEqualTo(10);
    await().until(() -> gateway.stats().abandoned == 5);
  }

  @Test
  void hedgesStayWithinTheSlackOfALimit() {
    run(NO_HEDGING, summarize(), TEXTS);
    gateway.configure(Map.of("stalled", true));
    gateway.reset();

    new Statement("limited", false, HEDGING, 3).askAll(summarize(), rows("slow", 50));

    await().during(Duration.ofSeconds(1)).until(() -> gateway.stats().arrivals == 53);
  }

  private static ModelSettings budget(long calls, long tokens, double cost) {
    return settings(true, false, new Budget(calls, tokens, cost));
  }

  private static void assertRefused(List<CompletableFuture<Answer>> answers, String message) {
    assertThatThrownBy(() -> answers.forEach(CallsFixture::get)).hasMessageContaining(message);
  }
}
