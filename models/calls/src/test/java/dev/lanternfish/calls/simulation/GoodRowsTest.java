package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import io.airlift.slice.Slices;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways whose failures look like a row's own, and are not. */
class GoodRowsTest extends Simulated {
  private static final String LONG_TEXT = "word ".repeat(1200);

  /** One row in a hundred is long. */
  private static List<String> mixed(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> (i % 100 == 0 ? LONG_TEXT : "row ") + i)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 402, 503})
  void aCachedAnswerToAProbeProvesNothing(int status) {
    // The cache knows every text that it has seen, and the first that it sees is a probe.
    world.query(List.of("HTTP400")).finish().assertRight();
    List<List<String>> cached = gateway.arrivals.stream().map(each -> each.texts).toList();
    gateway.rule = request -> cached.contains(request.texts) ? 200 : status;
    Run query = world.query(rows("row", 12)).finish();
    query.assertRightSoFar();
    assertThat(query.error).hasMessageContaining("HTTP " + status);
  }

  @Test
  void creditThatCoversOnlyShortRequestsFailsTheStatement() {
    gateway.rule = request -> request.bytes() > 1000 ? 402 : 200;
    Run job = world.job(mixed(1000)).finish();
    job.assertRightSoFar();
    assertThat(job.error).hasMessageContaining("no credit left");
  }

  @ParameterizedTest
  @CsvSource({"503, 1", "529, 1", "402, 1", "503, 0", "529, 0", "401, 0", "404, 0"})
  void aLimiterThatHasNoRoomForLongRowsOnlyDelaysThem(int status, int retryAfter) {
    gateway.retryAfter = Duration.ofSeconds(retryAfter);
    gateway.rule = request -> request.bytes() > 1000 && world.time.seconds() < 30 ? status : 200;
    world.query(mixed(1000)).finish().assertRight();
  }

  @Test
  void aLimiterWhoseRoomComesAndGoesOnlyDelaysLongRows() {
    gateway.rule =
        request -> request.bytes() > 1000 && world.time.random.nextInt(10) > 0 ? 503 : 200;
    world.job(mixed(10_000)).finish().assertRight();
  }

  @ParameterizedTest
  @CsvSource({"429, 1", "503, 1", "503, 0"})
  void aRowThatIsTurnedAwayForGoodEndsAQueryAndIsNamedByAJob(int status, int retryAfter) {
    gateway.retryAfter = Duration.ofSeconds(retryAfter);
    gateway.rule = request -> request.bytes() > 1000 ? status : 200;
    Run job = world.job(List.of("job", LONG_TEXT + "job")).start();
    Run query = world.query(mixed(50)).finish();
    query.assertRightSoFar();
    assertThat(query.error).hasMessageContaining("HTTP " + status);
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("HTTP " + status);
    gateway.rule = _ -> 200;
    job.finish().assertRight();
  }

  @Test
  void aLongTextThatAloneDrawsA503FailsOnlyItsRow() {
    world.job(with(mixed(300), "HTTP503 " + LONG_TEXT)).finish().assertRight();
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 500", "2, 1, 401", "3, 2, 500", "4, 3, 400", "6, 5, 500", "8, 4, 500"})
  void brokenReplicasThatAreTakenInTurnFailNoRow(int replicas, int broken, int status) {
    start(1, new Quota(1000, 0, 0, 0));
    AtomicInteger turn = new AtomicInteger();
    gateway.rule = _ -> turn.getAndIncrement() % replicas < broken ? status : 200;
    for (int run = 0; run < 20; run++) {
      world.job(rows("run " + run, 20)).finish().assertRight();
    }
  }

  @Test
  void aGatewaysWordThatARowIsTooLongIsNotProof() {
    gateway.failStatus = 413;
    gateway.failShare = 0.2;
    world.query(rows("row", 50)).finish().assertRight();
  }

  @Test
  void rowsThatFillASharedContextOnlyTogetherAreSentAlone() {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.refusalWords = "Context size has been exceeded.";
    gateway.rule = request -> request.bytes() > 1000 && gateway.open > 0 ? 500 : 200;
    Run busy = world.job(rows("other", 100_000)).with(run -> run.window = 50).start();
    world.query(mixed(500)).finish().assertRight();
    busy.assertRightSoFar();
  }

  @Test
  void aBlankReplyThatIsNotFinishedIsAskedForAgain() {
    gateway.blankShare = 0.02;
    world.query(rows("row", 1000)).finish().assertRight();
  }

  @Test
  void roomForReasoningIsGivenUpIfTheContextCannotHoldIt() {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.thought = "<think>Hm.</think>";
    gateway.refusalWords = "This model's maximum context length is 4096 tokens.";
    gateway.rule = request -> request.bytes() / 4 + request.cap > 4096 ? 400 : 200;
    world.query(List.of("CUTOFF")).finish().assertRight();
    world.query(with(rows("row", 50), LONG_TEXT, "HTTP400")).finish().assertRight();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 3000})
  void aCapOverTheModelsLimitIsLowered(int answerTokens) {
    gateway.refusalWords = "max_tokens is too large.";
    gateway.rule = request -> request.cap > 4096 ? 400 : 200;
    gateway.answerTokens = _ -> answerTokens;
    translation(rows("word ".repeat(600), 5)).finish().assertRight();
  }

  @Test
  void aCapThatWasLoweredByMistakeCutsNoAnswerOff() {
    gateway.failStatus = 400;
    gateway.failShare = 0.6;
    gateway.answerTokens = _ -> 4000;
    translation(rows("word ".repeat(600), 200)).finish().assertRight();
  }

  private Run translation(List<String> texts) {
    Run job = world.job(texts);
    job.function = ModelFunction.TRANSLATE;
    job.arguments = List.of("French");
    return job;
  }

  @Test
  void aRefusalUnderALearnedCapIsAskedAgainWithTheFullOne() {
    start(1, new Quota(1000, 0, 1_500_000, 0));
    gateway.answerTokens = text -> text.endsWith("999") ? 150 : 20;
    gateway.rule =
        request ->
            request.cap < gateway.answerTokens.applyAsInt(request.texts.getFirst()) ? 400 : 200;
    world.job(rows("row", 10_000)).finish().assertRight();
    assertThat(gateway.arrivals).anyMatch(request -> request.status == 400);
  }

  @Test
  void aTextOverTheWholeTokenLimitFailsItsRowUnsent() {
    start(1, new Quota(0, 0, 100_000, 0));
    String huge = "LONG " + "word ".repeat(100_000);
    world.job(with(rows("row", 40), huge)).finish().assertRight();
    assertThat(gateway.requestsFor(huge)).isZero();
  }

  @Test
  void textsTooShortToHalveCountAmongRowsThatAllFail() {
    Run job = world.job(List.of("row")).start();
    world.time.runUntil(() -> !gateway.arrivals.isEmpty(), 10);
    gateway.rule = _ -> 413;
    var site = new CallSite(1, ModelFunction.AGGREGATE, job.site(0).model());
    List<CompletableFuture<Answer>> groups =
        rows("group", 1000).stream()
            .map(text -> job.caller.ask(site, List.of(List.of(text), "Sum up."), 0))
            .toList();
    job.awaits(groups.getLast()).finish();
    assertThat(groups).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void newRowsThatAllFailAreNotExcusedByLastNightsAnswers() {
    world.job(rows("row", 500)).finish().assertRight();
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(world.job(rows("CUTOFF", 3000)).with(run -> run.window = 300).finish().error)
          .hasMessageContaining("inputs in a row failed");
    }
  }

  @Test
  void aCutOffUnderOneCapFailsNoCallThatHasAnother() {
    gateway.answerTokens = _ -> 100;
    Run job = world.job(List.of("CUTOFF")).with(run -> run.maxOutputTokens = 50).start();
    job.askWithCap(1, "row", 5);
    CompletableFuture<Answer> large = job.askWithCap(1, "row", 500);
    // A call that names the function's usual cap outranks the model's, which the first one met.
    CompletableFuture<Answer> named =
        job.caller
            .ask(job.site(2), List.of(Slices.utf8Slice("other")), 0)
            .thenCompose(_ -> job.askWithCap(3, "other", 256));
    job.awaits(large.thenCompose(_ -> named)).finish();
    assertThat(large.join()).isEqualTo(new Answer.Value(Service.answerTo("row")));
    assertThat(named.join()).isEqualTo(new Answer.Value(Service.answerTo("other")));
  }

  @ParameterizedTest
  @CsvSource({
    "500, true, 30",
    "400, true, 240",
    "502, true, 240",
    "500, false, 30",
    "400, false, 30"
  })
  void aPassingErrorForAllLongTextsOnlyDelaysThem(int status, boolean job, int seconds) {
    gateway.rule =
        request -> request.bytes() > 1000 && world.time.seconds() < seconds ? status : 200;
    (job ? world.job(mixed(1000)) : world.query(mixed(1000))).finish().assertRight();
  }

  @Test
  void whereSuchTextsHaveHadAnswersItIsAnOutage() {
    world.job(rows(LONG_TEXT + "last night", 30)).finish().assertRight();
    gateway.rule = request -> request.bytes() > 1000 ? 500 : 200;
    Run job = world.job(mixed(1000)).start();

    Run query = world.query(List.of("mine", LONG_TEXT)).finish();
    query.assertRightSoFar();
    assertThat(query.error).hasMessageContaining("HTTP 500");
    world.time.run(3000);
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("HTTP 500");
    gateway.rule = _ -> 200;
    job.finish().assertRight();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 500})
  void noSpellOfErrorsForAllLongTextsIsLongEnoughToFailThem(int status) {
    gateway.rule = request -> request.bytes() > 1000 ? status : 200;
    Run job = world.job(mixed(1000)).start();
    world.time.run(4000);

    job.assertRightSoFar();
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("HTTP " + status, "max_input_bytes");
    gateway.rule = _ -> 200;
    job.finish().assertRight();
  }

  @ParameterizedTest
  @CsvSource({"500, true, 340", "400, false, 90"})
  void aStatementThatOutlastsSuchASpellHasEveryAnswer(int status, boolean job, int seconds) {
    start(3, new Quota(30, 0, 0, 0));
    gateway.rule =
        request -> request.bytes() > 1000 && world.time.seconds() < seconds ? status : 200;
    List<String> texts = with(rows("row", 30 * (seconds + 60)), LONG_TEXT);

    (job ? world.job(texts) : world.query(texts)).with(it -> it.window = 12).finish().assertRight();
  }

  @Test
  void aRowThatReallyIsTooLongDoesNotHideTheEndOfASpell() {
    start(1, new Quota(30, 0, 0, 0));
    gateway.rule =
        request -> request.bytes() > (world.time.seconds() < 40 ? 1000 : 50_000) ? 400 : 200;

    Run job = world.job(with(rows("row", 200), LONG_TEXT.repeat(10), LONG_TEXT)).start();
    world.time.run(80);

    job.assertRightSoFar();
    assertThat(job.outcomes).hasSize(201).containsKey(LONG_TEXT);
  }

  @Test
  void probesOfARealLimitFailNoStatementForItsBudget() {
    start(1, new Quota(30, 0, 0, 0));
    gateway.rule = request -> request.bytes() > 1000 ? 400 : 200;
    Run job = world.job(with(rows("row", 5000), LONG_TEXT.repeat(20)));
    job.window = 12;
    job.budget = new ModelSettings.Budget(Long.MAX_VALUE, 250_000, Double.MAX_VALUE);

    job.start();
    world.time.run(600);

    assertThat(job.error).isNull();
    assertThat(job.answered).isEqualTo(5000);
  }

  @Test
  void aDenseTextFailsItsRowWhereProbesOfItsLengthPass() {
    String dense = "1234 ".repeat(1100);
    AtomicInteger longProbes = new AtomicInteger();
    gateway.rule =
        request -> {
          if (request.isProbe() && request.bytes() > 1000 && longProbes.incrementAndGet() == 1) {
            return 503;
          }
          return request.texts.contains(dense) ? 400 : 200;
        };

    Run query = world.query(with(rows("row", 2000), dense)).finish();

    assertThat(query.error).isNull();
    assertThat(query.outcomes.get(dense)).isInstanceOf(Answer.RowFailure.class);
  }

  private static List<String> ofManyLengths() {
    return IntStream.range(0, 3000)
        .mapToObj(i -> (i % 10 == 0 ? LONG_TEXT + "x".repeat(i) : "row ") + i)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 500})
  void aLimitThatIsNotNamedFailsAQueryWithTheLengthAndTheOption(int status) {
    gateway.rule = request -> request.bytes() > 1000 ? status : 200;
    Run query = world.query(ofManyLengths()).finish();

    query.assertRightSoFar();
    assertThat(query.seconds).isLessThan(90);
    assertThat(query.error)
        .hasMessageMatching(
            ".*texts of 6\\d{3} bytes or more.*HTTP " + status + ".*max_input_bytes");
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "true, 100"})
  void textsOverMaxInputBytesFailTheirRowsUnsent(boolean job, int packRows) {
    List<String> texts = ofManyLengths();
    Run run = job ? world.job(texts) : world.query(texts);
    run.maxInputBytes = 100;
    run.packRows = packRows;

    assertThat(run.finish().error).isNull();
    assertThat(run.seconds).isLessThan(15);
    assertThat(texts)
        .allMatch(text -> run.outcomes.get(text) instanceof Answer.Value == text.length() <= 100);
    assertThat(gateway.arrivals).allMatch(request -> request.bytes() <= 100);
  }

  @Test
  void aStoredAnswerIsUsedWhateverMaxInputBytesIs() {
    world.query(List.of(LONG_TEXT)).finish().assertRight();
    world
        .query(List.of(LONG_TEXT, "LONG text"))
        .with(run -> run.maxInputBytes = 5)
        .finish()
        .assertRight();
    assertThat(gateway.arrivals).hasSize(1);
  }

  @Test
  void aMaxInputBytesThatNoTextFitsFailsTheJob() {
    assertThat(world.job(rows("row", 1000)).with(run -> run.maxInputBytes = 1).finish().error)
        .hasMessageContainingAll("inputs in a row failed", "max_input_bytes");
  }

  @Test
  void aBadLongTextDoesNotWaitOnceSuchASpellIsOver() {
    gateway.rule = request -> request.bytes() > 1000 && world.time.seconds() < 20 ? 500 : 200;
    Run job = world.job(List.of("row", "HTTP500 " + LONG_TEXT)).finish().assertRight();
    assertThat(job.seconds).isLessThan(40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rowsThatWaitOutALimitAreNotSentMeanwhile(boolean job) {
    gateway.rule = request -> request.bytes() > 1000 ? 400 : 200;
    List<String> texts =
        IntStream.range(0, 1000).mapToObj(i -> (i % 20 == 0 ? LONG_TEXT : "row ") + i).toList();

    Run run = (job ? world.job(texts) : world.query(texts)).start();
    world.time.run(360);

    assertThat(run.answered).isEqualTo(950);
    assertThat(gateway.arrivals.size()).isLessThan(1000 + 50 * 15);
  }

  @Test
  void rowsOfManyLengthsAllGoOnOnceTheSpellIsOver() {
    world.job(rows("word ".repeat(10_000), 30)).finish().assertRight();
    double end = world.time.seconds() + 60;
    gateway.rule = request -> request.bytes() > 2000 && world.time.seconds() < end ? 500 : 200;
    List<String> texts =
        IntStream.range(0, 1000)
            .mapToObj(i -> (i % 10 == 0 ? "word ".repeat(9000 - 8 * i) : "row ") + i)
            .toList();

    assertThat(world.job(texts).with(run -> run.window = 200).finish().assertRight().seconds)
        .isLessThan(90);
  }

  private Run sampling(List<String> texts) {
    return world.job(texts).with(run -> run.reuseAnswers = false);
  }

  @Test
  void lastNightsFailedSamplesMayFailAgain() {
    List<String> texts =
        IntStream.range(0, 2000)
            .mapToObj(i -> i % 4 > 0 ? "row " + i : i % 8 > 0 ? "REFUSED " + i : "REFUSED")
            .toList();
    sampling(texts).finish().assertRight();
    sampling(texts.stream().filter(Service::isBad).toList()).finish().assertRight();
  }

  @Test
  void aFewFailedSamplesOfATextDoNotExcuseThemAll() {
    sampling(with(rows("row", 100), "CUTOFF", "CUTOFF", "CUTOFF")).finish().assertRight();
    assertThat(sampling(Collections.nCopies(1000, "CUTOFF")).finish().error)
        .hasMessageContaining("inputs in a row failed");
  }

  @Test
  void newSamplesThatAllFailAreNotExcusedEither() {
    world.job(rows("row", 500)).with(run -> run.reuseAnswers = false).finish().assertRight();
    assertThat(world.job(rows("CUTOFF", 3000)).with(run -> run.reuseAnswers = false).finish().error)
        .hasMessageContaining("inputs in a row failed");
  }

  @Test
  void aLongRetryAfterOfA503EndsOnceTheGatewayTakesRequestsAgain() {
    gateway.retryAfter = Duration.ofSeconds(120);
    gateway.rule = _ -> world.time.seconds() < 2 ? 503 : 200;
    assertThat(world.query(List.of("row")).finish().assertRight().seconds).isLessThan(10);
  }

  @Test
  void aPackThatIsRefusedAsTooManyInputsIsHalved() {
    gateway.refusalWords = "Too many inputs.";
    gateway.mostInputs = 2;
    world.job(rows("row", 100)).with(run -> run.packRows = 16).finish().assertRight();
  }

  @Test
  @KnownBug(value = "Z1780", failure = "to contain only: .1L")
  void aRefusedRowOfAPackIsBoughtOnce() {
    List<String> texts =
        IntStream.range(0, 5000)
            .mapToObj(i -> (i % 1000 == 500 ? "REFUSED " : "row ") + i)
            .toList();
    world.job(texts).with(run -> run.packRows = 16).finish().assertRight();
    assertThat(texts.stream().filter(text -> text.startsWith("REFUSED")).map(gateway::requestsFor))
        .containsOnly(1L);
  }

  /** It needs 400 tokens to think in, and its gateway refuses what it would cut off. */
  private void reasonBehindAGatewayThatRefusesCutOffs(ToIntFunction<Service.Arrival> otherwise) {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.thought = "<think>Hm.</think>";
    world.query(List.of("CUTOFF")).finish();
    gateway.rule = request -> request.cap < 400 ? 400 : otherwise.applyAsInt(request);
  }

  @Test
  void aProbeHasTheRoomToReasonThatRowsHave() {
    reasonBehindAGatewayThatRefusesCutOffs(_ -> 200);
    world.query(List.of("row", "HTTP400")).finish().assertRight();
  }

  @Test
  void aSpellOfRefusalsLowersNoCapForGood() {
    AtomicInteger refusals = new AtomicInteger(300);
    reasonBehindAGatewayThatRefusesCutOffs(_ -> refusals.getAndDecrement() > 0 ? 403 : 200);
    world.job(rows("row", 2000)).finish().assertRight();
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP500", "HTTP503"})
  void aTextThatAloneDrawsAFaultWithRetryAfterFailsOnlyItsRow(String bad) {
    gateway.retryAfter = Duration.ofSeconds(1);
    world.query(with(rows("row", 200), bad + LONG_TEXT)).finish().assertRight();
  }

  @Test
  void textsThatAServerFindsTooLargeHoldUpNoOthers() {
    start(1, new Quota(100, 0, 0, 0));
    gateway.refusalWords = "input (9000 tokens) is too large to process";
    gateway.tailShare = 0.02;
    List<String> texts =
        IntStream.range(0, 2000).mapToObj(i -> (i % 100 == 0 ? "HTTP500 " : "row ") + i).toList();
    assertThat(world.job(texts).finish().assertRight().seconds).isLessThan(75);
  }

  @Test
  void rowsThatFailedBeforeTheFirstAnswerMayFailAgain() {
    List<String> texts =
        IntStream.range(0, 1000).mapToObj(i -> (i % 5 == 0 ? "REFUSED " : "row ") + i).toList();
    gateway.slowdown = request -> request.texts.getFirst().startsWith("row") ? 4 : 0;
    world.job(texts).finish().assertRight();
    world.job(texts.stream().filter(Service::isBad).toList()).finish().assertRight();
  }

  @Test
  void aBurstOfBadRowsAmongAnswersFailsOnlyThose() {
    List<String> texts =
        IntStream.range(0, 6000).mapToObj(i -> (i / 1000 == 3 ? "REFUSED " : "row ") + i).toList();
    world.job(texts).with(run -> run.window = 200).finish().assertRight();
  }

  @Test
  void aHopelessJobIsNotExcusedByBeingRunAgain() {
    world.job(rows("row", 500)).finish().assertRight();
    List<String> texts = with(rows("REFUSED", 500), rows("row", 500).toArray(String[]::new));
    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(world.job(texts).with(run -> run.window = 20).finish().error)
          .hasMessageContaining("inputs in a row failed");
    }
  }

  @Test
  void aTokenLimitThatIsTooLowForEveryTextOnlyDelaysThem() {
    start(1, new Quota(0, 0, 1000, 0));
    world.query(List.of("row")).finish().assertRight();
    Run job = world.job(rows(LONG_TEXT, 50)).start();
    world.time.run(60);
    world.quota().quota = new Quota(0, 0, 1_000_000, 0);
    job.finish().assertRight();
  }

  @Test
  void aRowWhoseOwnQuestionIsFilteredFailsAlone() {
    gateway.refusalWords = "content_filter";
    gateway.rule = request -> request.instruction.contains("Klingon") ? 400 : 200;
    Run job = world.job(List.of("row")).start();
    var site = new CallSite(1, ModelFunction.TRANSLATE, job.site(0).model());
    var filtered = job.caller.ask(site, List.of(Slices.utf8Slice("row"), "Klingon"), 0);
    job.awaits(filtered).finish();
    assertThat(filtered.join()).isInstanceOf(Answer.RowFailure.class);
  }
}
