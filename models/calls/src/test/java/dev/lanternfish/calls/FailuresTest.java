package dev.lanternfish.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.LocalPorts;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelFunction;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FailuresTest extends CallsFixture {
  private static final List<String> TEXTS = rows("row", 300);

  @Test
  void aRowFailsAloneAndItsFailureIsNotKept() {
    gateway.configure(Map.of("retry_after", ""));
    Map<String, Answer.Reason> reasons =
        Map.of(
            "POISON", Answer.Reason.INPUT_TOO_LONG,
            "BLOCKEDROW", Answer.Reason.FILTERED,
            "FILTEREDROW", Answer.Reason.FILTERED,
            "REFUSEDROW", Answer.Reason.REFUSED,
            "CUTOFFROW", Answer.Reason.CUT_OFF);
    for (int run = 1; run <= 2; run++) {
      Statement statement = statement();
      reasons.forEach(
          (text, reason) -> {
            long before = gateway.stats().arrivals;
            long triesBefore = gateway.stats().tag(text).arrivals;
            assertThat(reason(statement.ask(summarize(), text + " [tag:" + text + "]")))
                .isEqualTo(reason);
            long requests = gateway.stats().arrivals - before;
            if (text.equals("POISON") || text.equals("BLOCKEDROW")) {
              // A refusal needs proof. A finished reply is its own.
              long tries = gateway.stats().tag(text).arrivals - triesBefore;
              assertThat(tries).isBetween(3L, 10L);
              assertThat(requests - tries).as("probes").isLessThanOrEqualTo(tries + 4);
            } else {
              assertThat(requests).isOne();
            }
          });
      long before = gateway.stats().arrivals;
      assertAnswered(TEXTS, statement.askAll(summarize(), TEXTS));
      assertThat(gateway.stats().arrivals - before).isEqualTo(run == 1 ? 300 : 0);
    }
  }

  @Test
  void aLoneRowThatAlwaysGetsA500IsNotTakenForAnOutage() {
    assertThat(reason(statement().ask(summarize(), "BROKENROW [tag:broken]")))
        .isEqualTo(Answer.Reason.ATTEMPTS_USED_UP);
    assertThat(gateway.stats().tag("broken").arrivals).isBetween(6L, 10L);
    gateway.configure(Map.of("retry_after", ""));
    assertThat(reason(statement().ask(summarize(), "HUGEROW")))
        .isEqualTo(Answer.Reason.INPUT_TOO_LONG);
  }

  @Test
  void passingFailuresAndRateLimitsOnlyDelayRows() {
    gateway.configure(
        Map.of(
            "share_500",
            0.01,
            "share_reset",
            0.01,
            "share_malformed",
            0.01,
            "share_429",
            0.5,
            "retry_after",
            ""));

    CallStats stats = run(NO_HEDGING, summarize(), TEXTS);

    assertThat(stats.calls()).isEqualTo(gateway.stats().arrivals);
    assertThat(stats.retries()).isEqualTo(stats.calls() - 300).isGreaterThan(100);
  }

  @Test
  void whatIsWrongForEveryRowFailsTheStatement() {
    Map.of(
            "unauthorized", "refused the API key",
            "insufficient_quota", "no credit left",
            "unknown_model", "does not know the model \"quill\"",
            "bad_request", "rejected the request")
        .forEach(
            (refusal, message) -> {
              gateway.configure(Map.of("fail_with", refusal));
              for (var answer : statement().askAll(summarize(), rows(refusal, 300))) {
                assertThatThrownBy(() -> get(answer)).hasMessageContaining(message);
              }
            });
  }

  @Test
  void theKeyComesFromTheWorkersEnvironment() {
    gateway.configure(Map.of("api_key", "sk-test"));
    SiteBuilder site = site(ModelFunction.SUMMARIZE);
    site.apiKeyEnv = "UNSET_KEY";
    assertThatThrownBy(() -> get(statement().ask(site.build(), "row")))
        .hasMessageContaining("no usable UNSET_KEY");

    site.apiKeyEnv = "MODEL_KEY";
    assertThat(run(NO_HEDGING, site.build(), TEXTS).calls()).isEqualTo(300);
  }

  @Test
  void learnsThatAModelWantsMaxCompletionTokens() {
    gateway.configure(Map.of("reject_parameter", "max_tokens"));
    run(NO_HEDGING, summarize(), TEXTS);
    assertThat(run(NO_HEDGING, summarize(), rows("more", 100)).calls()).isEqualTo(100);
  }

  @Test
  void anOutagePausesAJobAndFailsInteractiveStatementsWithItsCause() throws Exception {
    gateway.configure(Map.of("fail_with", "unavailable"));
    SiteBuilder unreachable = site(ModelFunction.SUMMARIZE);
    unreachable.url = URI.create("http://127.0.0.1:" + LocalPorts.reserve(1) + "/v1");
    var job = new Statement("job", true, NO_HEDGING, 0).askAll(summarize(), TEXTS);
    var down = statement().ask(summarize(), "mine");
    var refused = statement().ask(unreachable.build(), "mine");

    assertThatThrownBy(() -> get(down)).hasMessageContainingAll("unavailable for 10 s", "HTTP 503");
    assertThatThrownBy(() -> get(refused))
        .hasMessageContainingAll("cannot reach 127.0.0.1", "refused");
    assertThat(job).noneMatch(CompletableFuture::isDone);
    assertThat(gateway.stats().arrivals).isLessThan(1000);

    gateway.configure(Map.of("fail_with", "none"));
    assertAnswered(TEXTS, job);
  }

  @Test
  void callsOfALostOwnerAreAskedElsewhere() {
    gateway.configure(Map.of("stalled", true));
    Statement statement = statement();
    statement.askAll(summarize(), TEXTS);
    var epoch = statement.calls.outcomes().epoch();
    await().until(() -> gateway.stats().inFlight == 300);
    long lost = workers.getFirst().calls.callsInFlight();

    workers.getFirst().stop();
    get(epoch.ended());
    var answers = statement.replay().askAll(summarize(), TEXTS);
    gateway.configure(Map.of("stalled", false));

    assertAnswered(TEXTS, answers);
    assertThat(gateway.stats().arrivals).isEqualTo(300 + lost);
  }

  @Test
  void queuedCallsFollowTheirShardsToANewOwner() {
    permits.left.drainPermits();
    var answers = statement().askAll(summarize(), TEXTS);
    await().until(() -> bufferedBytes() > 300 * (256 + 128));

    startWorker("newcomer");
    await().until(() -> workers.getLast().calls.bufferedBytes() > 0);
    permits.left.release(1000);

    assertAnswered(TEXTS, answers);
    assertThat(gateway.stats().arrivals).isEqualTo(300);
  }

  private static Answer.Reason reason(CompletableFuture<Answer> answer) {
    return ((Answer.RowFailure) get(answer)).reason();
  }
}
