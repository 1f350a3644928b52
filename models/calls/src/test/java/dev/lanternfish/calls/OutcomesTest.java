package dev.lanternfish.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.ModelSettings.Cache;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call has one outcome in a statement, though the model never repeats itself. */
class OutcomesTest extends CallsFixture {
  private static final List<String> TEXTS = rows("row", 60);
  private static final List<String> LABELS = rows("label", 50);
  private static final List<String> CUT_OFF = rows("CUTOFFROW", 60);

  private final SiteBuilder classify = site(ModelFunction.CLASSIFY);

  @BeforeEach
  void answerAtRandom() {
    gateway.configure(Map.of("share_noise", 1));
  }

  private Statement statement(Cache cache) {
    return statement(
        new ModelSettings(
            ModelSettings.ErrorPolicy.ERROR,
            cache,
            ModelSettings.Hedging.OFF,
            16,
            ModelSettings.Budget.UNLIMITED));
  }

  private List<CompletableFuture<Answer>> send(Statement statement) {
    CallSite site = classify.build();
    return TEXTS.stream().map(text -> statement.ask(site, text, LABELS)).toList();
  }

  private static List<Answer> receive(List<CompletableFuture<Answer>> answers) {
    return answers.stream().map(CallsFixture::get).toList();
  }

  private List<Answer> ask(Statement statement) {
    return receive(send(statement));
  }

  private List<Answer> askOnce(Cache cache) {
    Statement statement = statement(cache);
    List<Answer> answers = ask(statement);
    statement.finish();
    return answers;
  }

  @Test
  void aStatementKeepsTheAnswersThatOthersReplace() {
    List<Answer> first = askOnce(Cache.ON);
    Statement open = statement(Cache.ON);
    assertThat(ask(open)).isEqualTo(first);

    askOnce(Cache.OFF);
    List<Answer> last = askOnce(Cache.OFF);

    assertThat(ask(open)).isEqualTo(first).isNotEqualTo(last);
    assertThat(askOnce(Cache.ON)).isEqualTo(last);
  }

  @Test
  void aStatementThatBuysNothingKeepsItsMisses() {
    Statement open = statement(Cache.ONLY);
    List<Answer> none = ask(open);

    List<Answer> bought = askOnce(Cache.ON);

    assertThat(ask(open)).isEqualTo(none).allMatch(Answer.RowFailure.class::isInstance);
    assertThat(askOnce(Cache.ONLY)).isEqualTo(bought);
  }

  @Test
  void twoStatementsThatAskAfreshEachKeepTheirOwnAnswers() {
    Statement one = statement(Cache.OFF);
    Statement other = statement(Cache.OFF);
    List<Answer> ones = ask(one);
    List<Answer> others = ask(other);

    assertThat(ask(one)).isEqualTo(ones);
    assertThat(ask(other)).isEqualTo(others);
    assertThat(gateway.stats().arrivals).isEqualTo(2L * TEXTS.size());
  }

  @Test
  void anAnswerIsKeptThroughReplacementsThatItsStatementCouldNotUse() {
    Statement open = statement(Cache.OFF);
    List<Answer> own = ask(open);

    askOnce(Cache.OFF);
    askOnce(Cache.OFF);

    assertThat(ask(open)).isEqualTo(own);
  }

  @Test
  void statementsThatAskAfreshAtOnceEachSeeOneAnswer() {
    for (int round = 0; round < 5; round++) {
      List<Statement> all = Stream.generate(() -> statement(Cache.OFF)).limit(4).toList();
      Multimap<Statement, List<CompletableFuture<Answer>>> sent = ArrayListMultimap.create();
      for (int pass = 0; pass < 20; pass++) {
        all.forEach(statement -> sent.put(statement, send(statement)));
      }
      for (Statement statement : all) {
        assertThat(sent.get(statement).stream().map(OutcomesTest::receive).distinct()).hasSize(1);
        statement.finish();
      }
    }
  }

  @Test
  void ageCountsFromAStatementsStartAndNotFromItsTransactions() {
    List<Answer> first = askOnce(Cache.ON);
    classify.cacheTtl = Duration.ofSeconds(2);
    Statement ofAnOldTransaction = statement(Cache.ON);
    Instant expiry = Instant.now().plus(classify.cacheTtl);
    await().until(() -> Instant.now().isAfter(expiry));

    assertThat(ask(ofAnOldTransaction)).isNotEqualTo(first);
  }

  @Test
  void aStatementThatAsksAfreshKeepsAnAnswerThatItShared() {
    gateway.configure(Map.of("stalled", true));
    var paid = send(statement(Cache.ON));
    await().until(() -> gateway.stats().inFlight == TEXTS.size());
    Statement afresh = statement(Cache.OFF);
    long alone = bufferedBytes();
    var shared = send(afresh);
    await().until(() -> bufferedBytes() >= alone + TEXTS.size() * 128L);
    gateway.configure(Map.of("stalled", false));

    assertThat(receive(shared)).isEqualTo(receive(paid));
    assertThat(ask(afresh)).isEqualTo(receive(shared));
  }

  @Test
  void anAnswerDoesNotExpireDuringAStatement() {
    List<Answer> first = askOnce(Cache.ON);
    classify.cacheTtl = Duration.ofSeconds(5);
    Statement open = statement(Cache.ON);
    List<Answer> seen = ask(open);
    Instant expiry = Instant.now().plus(classify.cacheTtl);
    await().until(() -> Instant.now().isAfter(expiry));

    assertThat(ask(open)).isEqualTo(seen);
    assertThat(askOnce(Cache.ON)).isNotEqualTo(first);
  }

  @Test
  void aNewOwnerFindsTheAnswersThatAreNotInTheStoreYet() {
    store.refusesWrites = true;
    Statement open = statement(Cache.ON);
    List<Answer> first = ask(open);

    startWorker("new-1");
    startWorker("new-2");

    assertThat(ask(open)).isEqualTo(first);
    assertThat(gateway.stats().arrivals).isEqualTo(TEXTS.size());
    store.refusesWrites = false;
  }

  @Test
  void aNewOwnerWaitsForTheRequestsThatTheLastOneHasOpen() {
    gateway.configure(Map.of("stalled", true));
    Statement open = statement(Cache.ON);
    var first = send(open);
    await().until(() -> gateway.stats().inFlight == TEXTS.size());

    startWorker("new-1");
    var second = send(open);
    await().during(Duration.ofSeconds(1)).until(() -> gateway.stats().arrivals == TEXTS.size());
    gateway.configure(Map.of("stalled", false));

    assertThat(receive(second)).isEqualTo(receive(first));
  }

  @Test
  void aNewOwnerTakesTheFailuresThatItWaitedFor() {
    gateway.configure(Map.of("stalled", true));
    Statement open = statement(Cache.ON);
    var first = open.askAll(summarize(), CUT_OFF);
    await().until(() -> gateway.stats().inFlight == CUT_OFF.size());

    startWorker("new-1");
    var second = open.askAll(summarize(), CUT_OFF);
    await().during(Duration.ofSeconds(1)).until(() -> gateway.stats().arrivals == CUT_OFF.size());
    gateway.configure(Map.of("stalled", false));

    assertThat(receive(second))
        .isEqualTo(receive(first))
        .allMatch(Answer.RowFailure.class::isInstance);
    assertThat(gateway.stats().arrivals).isEqualTo(CUT_OFF.size());
  }

  @Test
  void aNewOwnerTakesTheFailuresThatCameAfterItsFirstLookUpInTheirShard() {
    List<String> stored = rows("stored", 2000);
    run(NO_HEDGING, summarize(), stored);
    gateway.configure(Map.of("stalled", true));
    Statement open = statement(Cache.ON);
    var first = open.askAll(summarize(), CUT_OFF);
    await().until(() -> gateway.stats().inFlight == CUT_OFF.size());

    startWorker("new-1");
    assertAnswered(stored, open.askAll(summarize(), stored));
    gateway.configure(Map.of("stalled", false));
    List<Answer> failures = receive(first);

    assertThat(receive(open.askAll(summarize(), CUT_OFF))).isEqualTo(failures);
    assertThat(gateway.stats().arrivals).isEqualTo(stored.size() + CUT_OFF.size());
  }

  @Test
  void anOwnerThatIsLostBeforeItsUploadChangesNoAnswer() {
    store.refusesWrites = true;
    Statement open = statement(Cache.ON);
    List<Answer> first = ask(open);

    workers.getFirst().stop();
    store.refusesWrites = false;

    assertThat(ask(open.replay())).isEqualTo(first);
  }

  @Test
  void aLostOwnersAnswersAreFoundByAWorkerThatNeverKnewIt() {
    store.refusesWrites = true;
    Statement open = statement(Cache.ON);
    List<Answer> first = ask(open);

    workers.getLast().stop();
    rows("new", 3).forEach(this::startWorker);

    assertThat(ask(open.replay())).isEqualTo(first);
    assertThat(gateway.stats().arrivals).isEqualTo(TEXTS.size());
    store.refusesWrites = false;
  }

  @Test
  void theCopiesOfALostOwnersAnswersReachTheStore() {
    store.refusesWrites = true;
    List<Answer> first = askOnce(Cache.ON);
    workers.getFirst().stop();
    assertThat(askOnce(Cache.ON)).isEqualTo(first);
    store.refusesWrites = false;

    List.copyOf(workers).forEach(Node::stop);
    startWorker("new");

    assertThat(askOnce(Cache.ON)).isEqualTo(first);
  }

  @Test
  void aStatementThatBuysNothingWaitsForTheStoreAndThenFails() {
    List<Answer> stored = askOnce(Cache.ON);
    List.copyOf(workers).forEach(Node::stop);
    store.listingsAllowed = new CompletableFuture<>();
    try {
      startWorker("new");
      assertThatThrownBy(() -> askOnce(Cache.ONLY))
          .cause()
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.IO_ERROR));
    } finally {
      store.listingsAllowed.complete(null);
    }

    await().ignoreExceptions().until(() -> askOnce(Cache.ONLY).equals(stored));
  }

  @Test
  void aSmallStatementOutwaitsASilentStoreAndBuysNoStoredAnswer() {
    List<Answer> stored = askOnce(Cache.ON);
    long arrivals = gateway.stats().arrivals;
    List.copyOf(workers).forEach(Node::stop);
    store.listingsAllowed = new CompletableFuture<>();
    CompletableFuture<List<Answer>> again;
    try {
      startWorker("new");
      again = CompletableFuture.supplyAsync(() -> askOnce(Cache.ON), Thread::startVirtualThread);
      await().during(Duration.ofSeconds(15)).until(() -> !again.isDone());
    } finally {
      store.listingsAllowed.complete(null);
    }

    assertThat(get(again)).isEqualTo(stored);
    assertThat(gateway.stats().arrivals).isEqualTo(arrivals);
  }
}
