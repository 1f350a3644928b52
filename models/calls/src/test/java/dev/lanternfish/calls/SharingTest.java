package dev.lanternfish.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.fakemodel.Stats;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;

class SharingTest extends CallsFixture {
  private static final List<String> TEXTS = rows("row", 300);

  @Test
  void equalInputsArePaidForOnceAndTheBooksMatchTheBill() {
    Statement statement = statement();
    for (int round = 0; round < 4; round++) {
      assertAnswered(TEXTS, statement.askAll(summarize(), TEXTS));
    }
    CallStats first = statement.finish();
    Stats bill = gateway.stats();

    assertThat(bill.arrivals).isEqualTo(300);
    assertThat(first.boughtAnswers()).isEqualTo(300);
    assertThat(first)
        .usingRecursiveComparison()
        .ignoringFields("boughtAnswers")
        .isEqualTo(
            new CallStats(300, 0, 0, 900, 0, bill.inputTokens, bill.outputTokens, first.cost()));
    assertThat(first.cost()).isCloseTo(bill.bill, Offset.offset(1e-12));
    assertThat(run(NO_HEDGING, summarize(), TEXTS))
        .isEqualTo(new CallStats(0, 0, 0, 0, 300, 0, 0, 0));
  }

  @Test
  void aReplayThatAsksByKeyStillPaysForNewInputsOnce() {
    List<String> stored = rows("stored", 2000);
    List<String> more = rows("more", 200);
    run(NO_HEDGING, summarize(), stored);
    run(NO_HEDGING, summarize(), more);
    Statement replay = statement();
    assertAnswered(stored, replay.askAll(summarize(), stored));

    List<String> mixed = Stream.of(TEXTS, more, TEXTS).flatMap(List::stream).toList();
    assertAnswered(mixed, replay.askAll(summarize(), mixed));

    CallStats stats = replay.finish();
    assertThat(List.of(stats.calls(), stats.sharedCalls(), stats.cacheHits()))
        .containsExactly(300L, 300L, 2200L);
    assertThat(gateway.stats().arrivals).isEqualTo(2500);
  }

  @Test
  void askingByKeyFindsNothingOlderThanAStatementWithTheCacheOff() {
    List<String> own = rows("own", 2000);
    run(NO_HEDGING, summarize(), TEXTS);
    Statement statement = statement(settings(false, false, ModelSettings.Budget.UNLIMITED));
    assertAnswered(own, statement.askAll(summarize(), own));
    assertAnswered(own, statement.askAll(summarize(), own));

    assertAnswered(TEXTS, statement.askAll(summarize(), TEXTS));

    assertThat(statement.finish().calls()).isEqualTo(2300);
  }

  @Test
  void aSharedCallOutlivesTheStatementThatStartedIt() {
    gateway.configure(Map.of("stalled", true));
    Statement first = statement();
    Statement second = statement();
    first.askAll(summarize(), TEXTS);
    await().until(() -> gateway.stats().inFlight == 300);
    long alone = bufferedBytes();
    var answers = second.askAll(summarize(), TEXTS.subList(0, 100));
    await().until(() -> bufferedBytes() == alone + 100 * 128);

    first.finish();
    await().until(() -> gateway.stats().abandoned == 200);
    gateway.configure(Map.of("stalled", false));

    assertAnswered(TEXTS.subList(0, 100), answers);
    assertThat(gateway.stats().arrivals).isEqualTo(300);
  }

  @Test
  void withTheCacheOffAStatementSharesOnlyWithinItself() {
    ModelSettings off = settings(false, false, ModelSettings.Budget.UNLIMITED);
    run(NO_HEDGING, summarize(), TEXTS);
    Statement statement = statement(off);

    assertAnswered(TEXTS, statement.askAll(summarize(), TEXTS));
    assertAnswered(TEXTS, statement.askAll(summarize(), TEXTS));

    assertThat(statement.finish().cacheHits()).isZero();
    assertThat(gateway.stats().arrivals).isEqualTo(600);
  }

  @Test
  void anExpiredOrErasedAnswerIsNotUsed() {
    run(NO_HEDGING, summarize(), TEXTS);
    SiteBuilder expired = site(ModelFunction.SUMMARIZE);
    expired.cacheTtl = Duration.ZERO;
    SiteBuilder cleared = site(ModelFunction.SUMMARIZE);
    cleared.generation = 1;

    assertThat(run(NO_HEDGING, expired.build(), TEXTS).calls()).isEqualTo(300);
    await().until(() -> !store.list("answers/").isEmpty());
    coordinator.calls.erase(CacheNamespace.of(summarize().model()));

    assertThat(store.list("answers/")).isEmpty();
    assertThat(run(NO_HEDGING, cleared.build(), TEXTS).calls()).isEqualTo(300);
    assertThat(run(NO_HEDGING, summarize(), TEXTS).calls()).isEqualTo(300);
  }

  @Test
  void eachRowGetsItsOwnSampleAndAReplayFindsItAgain() {
    SiteBuilder builder = site(ModelFunction.SUMMARIZE);
    builder.temperature = 0.7;
    CallSite sampled = builder.build();
    List<String> same = Collections.nCopies(20, "same");

    for (String id : List.of("job", "job", "another")) {
      Statement statement = new Statement(id, true, NO_HEDGING, 0);
      assertAnswered(same, statement.askAll(sampled, same));
      statement.finish();
    }

    assertThat(gateway.stats().arrivals).isEqualTo(40);
  }

  @Test
  void newOwnersBorrowWhatTheyHaveNotLoadedYet() {
    run(NO_HEDGING, summarize(), TEXTS);
    store.listingsAllowed = new CompletableFuture<>();
    try {
      startWorker("new-1");
      Statement job = new Statement("job", true, NO_HEDGING, 0);
      assertAnswered(TEXTS, job.askAll(summarize(), TEXTS));
      startWorker("new-2");
      assertAnswered(TEXTS, job.askAll(summarize(), TEXTS));

      assertThat(gateway.stats().arrivals).isEqualTo(300);
    } finally {
      store.listingsAllowed.complete(null);
    }
  }

  @Test
  void answersSurviveTheLossOfEveryDisk() {
    run(NO_HEDGING, summarize(), TEXTS);

    List.copyOf(workers).forEach(Node::stop);
    startWorker("new-1");
    startWorker("new-2");

    assertThat(run(NO_HEDGING, summarize(), TEXTS).cacheHits()).isEqualTo(300);
    workers.getFirst().stop();
    assertThat(run(NO_HEDGING, summarize(), TEXTS).cacheHits()).isEqualTo(300);
  }

  @Test
  void longTextsAmongShortOnesCrossTheLinksWhole() {
    gateway.configure(Map.of("context_tokens", 1_000_000));
    List<String> texts =
        IntStream.range(0, 40).mapToObj(i -> (i + " ").repeat(i % 4 == 0 ? 700_000 : 3)).toList();
    run(NO_HEDGING, summarize(), texts);
  }
}
