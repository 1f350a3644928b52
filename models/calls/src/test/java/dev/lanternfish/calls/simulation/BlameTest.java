package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Quota;
import io.airlift.slice.Slices;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row fails only on evidence, and a statement only when nothing works. */
class BlameTest extends Simulated {
  @ParameterizedTest
  @CsvSource({
    "500, 0.3, 0.3",
    "500, 0.5, 10",
    "500, 0.9, 0.3",
    "500, 0.99, 3",
    "400, 0.5, 10",
    "400, 0.9, 0.3",
    "401, 0.5, 0.3",
    "403, 0.9, 3",
    "404, 0.2, 0.3",
    "413, 0.5, 0.3",
    "503, 0.75, 0.3",
    "0, 0.05, 3"
  })
  void aPartialOutageFailsNoGoodRow(int status, double share, double latency) {
    gateway.medianSeconds = latency;
    gateway.failStatus = status;
    Run job = world.job(with(rows("row", 8000), "HTTP400", "HTTP500")).start();
    world.time.run(3);
    gateway.failShare = share;
    world.time.run(40);
    gateway.failShare = 0;

    job.finish().assertRight();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP400", "HTTP401", "HTTP403", "HTTP404", "HTTP302", "HTTP500", "HTTP503", "HANGUP"
      })
  void oneTextThatAlwaysFailsCostsThatRowAloneEvenWhenItIsTheFirstAsked(String bad) {
    world.query(List.of(bad)).finish().assertRight();
    assertThat(gateway.arrivals).hasSizeLessThan(25);

    for (int run = 0; run < 2; run++) {
      world.job(with(rows("row", 2000), bad)).finish().assertRight();
    }
  }

  @Test
  void calmTimesDoNotMakeFailuresInBadOnesLookRare() {
    start(3, new Quota(3000, 0, 0, 0));
    gateway.tailShare = 0.05;
    Run job = world.job(rows("row", 100_000)).with(run -> run.window = 8000).start();
    world.time.run(3);
    gateway.lateFailShare = 0.9;
    world.time.run(15);
    gateway.lateFailShare = 0.05;

    job.finish().assertRight();
  }

  @Test
  void badRowsAmongGoodOnesNeedNoProbeAndFewTries() {
    List<String> texts =
        IntStream.range(0, 20_000)
            .mapToObj(i -> (i % 100 == 0 && i < 10_000 ? "HTTP400 " : "row ") + i)
            .toList();
    gateway.medianSeconds = 2;

    world.job(texts).finish().assertRight();

    assertThat(gateway.arrivals)
        .noneMatch(Service.Arrival::isProbe)
        .filteredOn(each -> each.status == 200)
        .hasSize(19_900);
    long[] tries =
        texts.stream().filter(Service::isBad).mapToLong(gateway::requestsFor).sorted().toArray();
    assertThat(tries[95]).as("the tries of nearly every bad row").isLessThanOrEqualTo(5);
    assertThat(tries[99]).as("the most tries").isLessThanOrEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 401, 402, 403, 404, 413})
  void refusalsOfEverythingInMidJobFailItAndBlameNoRow(int status) {
    Run job = world.job(rows("row", 10_000)).start();
    world.time.run(2);
    gateway.failShare = 1;
    gateway.failStatus = status;

    job.finish().assertRightSoFar();

    assertThat(job.error).hasMessageContaining("HTTP " + status);
    assertThat(job.seconds).isLessThan(15);
  }

  @Test
  void creditThatIsToppedUpBlamesNoRowThatFailedMeanwhile() {
    Run job = world.job(rows("row", 10_000)).start();
    gateway.failStatus = 400;
    for (int i = 0; i < 20; i++) {
      gateway.failShare = i % 2 == 0 ? 1 : 0;
      world.time.run(i % 2 == 0 ? 1.5 : 0.4);
    }

    job.finish().assertRight();
  }

  @Test
  void anOutageCostsAProbeASecondAndTheJobSaysWhatItWaitsFor() {
    Run job = world.job(rows("row", 10_000)).start();
    gateway.failShare = 1;
    world.time.run(5);
    int before = gateway.arrivals.size();
    world.time.run(600);

    assertThat(gateway.arrivals.size() - before).isLessThanOrEqualTo(3 * 600);
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("gateway \"main\"", "HTTP 500");
    gateway.failShare = 0;
    job.finish().assertRight();
  }

  @Test
  void aRateLimitThatNeverEndsIsAnOutageAndIsQuoted() {
    gateway.failShare = 1;
    gateway.failStatus = 429;
    gateway.retryAfter = Duration.ofSeconds(5);
    Run job = world.job(rows("row", 100)).start();
    Run query = world.query(List.of("mine")).finish();

    assertThat(query.error).hasMessageContaining("HTTP 429: Not today.");
    assertThat(query.seconds).isBetween(65.0, 75.0);
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("HTTP 429: Not today.");
    gateway.failShare = 0;
    job.finish().assertRight();
  }

  @Test
  void aLongRetryAfterEndsOnceTheGatewayTakesRequestsAgain() {
    gateway.failShare = 1;
    gateway.failStatus = 429;
    gateway.retryAfter = Duration.ofSeconds(60);
    Run query = world.query(List.of("mine")).start();
    world.time.run(8);
    gateway.failShare = 0;

    assertThat(query.finish().assertRight().seconds).isLessThan(12);
    assertThat(gateway.requestsFor("mine")).isEqualTo(2);
  }

  @Test
  void aLimiterThatAnswers503SlowsTheCluster() {
    gateway.failShare = 0.5;
    gateway.failStatus = 503;

    world.job(rows("row", 2000)).finish().assertRight();

    assertThat(world.quota().refusals).isGreaterThan(1500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aWorkerWithAStaleKeyStandsDown(int owners) {
    world.control.mostOwners = owners;
    world.control.changed();
    gateway.staleWorkers.add("worker-0");

    world.query(rows("few", 10)).finish().assertRight();
    world.job(rows("row", 50_000)).with(run -> run.window = 2000).finish().assertRight();
  }

  @Test
  void aKeyThatIsStaleEverywhereFailsAQueryWithoutTryingEveryWorker() {
    start(20, new Quota(50, 0, 0, 0));
    world.control.mostOwners = 1;
    world.control.changed();
    world.workers.forEach(worker -> gateway.staleWorkers.add(worker.member.name()));

    Run query = world.query(List.of("row")).finish();

    assertThat(query.error).hasMessageContaining("refused the API key");
    assertThat(query.seconds).isLessThan(6);
  }

  @Test
  void aSiteWhoseRowsAllFailFailsItsStatement() {
    gateway.cutsEveryAnswer = true;

    assertThat(world.job(rows("row", 120)).finish().error)
        .hasMessageContainingAll("inputs in a row failed", "cut off");
    assertThat(world.job(rows("more", 100_000)).finish().error).hasMessageContaining("in a row");
    assertThat(gateway.arrivals).hasSizeLessThan(2000);
  }

  @Test
  void aSiteWhoseRowsAllFailFromSomePointOnFailsItsStatement() {
    Run job = world.job(rows("row", 100_000)).start();
    world.time.run(5);
    gateway.cutsEveryAnswer = true;

    assertThat(job.finish().error).hasMessageContaining("inputs in a row failed");
    assertThat(gateway.arrivals).hasSizeLessThan(8000);
  }

  @Test
  void lastNightsFailedRowsMayFailAgain() {
    assertThat(world.job(rows("REFUSED", 500)).finish().error).hasMessageContaining("in a row");

    world.job(amongGoodRows(rows("REFUSED", 500))).finish().assertRight();
    world.job(rows("REFUSED", 500)).finish().assertRight();
  }

  @Test
  void anotherQuestionsAnswersDoNotExcuseASiteWhoseRowsAllFail() {
    Run job = world.job(rows("row", 100));
    translateAfterwards(job, rows("REFUSED", 500)).finish();

    assertThat(job.error).hasMessageContaining("inputs in a row failed");
  }

  @Test
  void failedRowsOfAStatementsSecondQuestionMayFailAgain() {
    translateAfterwards(world.job(rows("row", 100)), amongGoodRows(rows("REFUSED", 500)))
        .finish()
        .assertRight();

    Run retry = world.job(rows("REFUSED", 500));
    retry.function = ModelFunction.TRANSLATE;
    retry.arguments = List.of("French");
    retry.finish().assertRight();
  }

  private static List<String> amongGoodRows(List<String> bad) {
    return IntStream.range(0, bad.size())
        .boxed()
        .flatMap(i -> Stream.of("row " + i, bad.get(i)))
        .toList();
  }

  /** Gives the job a second site, which asks once the first has all its answers. */
  private Run translateAfterwards(Run job, List<String> texts) {
    CompletableFuture<Answer> translated = new CompletableFuture<>();
    job.start().awaits(translated);
    world.time.runUntil(() -> job.answered == job.texts.size(), 60);
    CallSite site = new CallSite(1, ModelFunction.TRANSLATE, job.site(0).model());
    CompletableFuture.allOf(
            texts.stream()
                .map(text -> job.caller.ask(site, List.of(Slices.utf8Slice(text), "French"), 0))
                .toArray(CompletableFuture[]::new))
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                translated.complete(new Answer.Value(""));
              } else {
                job.end(error);
              }
            });
    return job;
  }

  @Test
  void chunksThatAreTooLongAreSplitHoweverManyTheyAre() {
    gateway.mostBytes = 8000;
    Run group = world.job(List.of("row")).start();
    var site = new CallSite(1, ModelFunction.AGGREGATE, group.site(0).model());

    var whole = group.caller.ask(site, List.of(rows("x".repeat(1000), 5000), "Sum up."), 0);
    group.awaits(whole).finish().assertRight();

    assertThat(whole.join()).isInstanceOf(Answer.Value.class);
  }

  @Test
  void failuresThatComeBackFirstAreNotARun() {
    start(3, new Quota(10_000, 0, 0, 0));
    gateway.medianSeconds = 10;

    world
        .job(
            IntStream.range(0, 20_000).mapToObj(i -> (i % 20 == 0 ? "LONG " : "row ") + i).toList())
        .finish()
        .assertRight();
  }

  @Test
  void aBilledFailureIsBoughtOnceInARunAndAgainInTheNext() {
    List<String> texts = IntStream.range(0, 5000).mapToObj(i -> "REFUSED " + i % 10).toList();
    Consumer<Run> job = run -> run.id = "job";
    world
        .job(texts)
        .with(job)
        .with(run -> run.window = 16)
        .with(run -> run.sites = 3)
        .finish()
        .assertRight();
    world.kill(world.workers.getFirst());
    world.job(texts).with(job).finish().assertRight();
    assertThat(gateway.arrivals).hasSize(10);

    world.job(texts).with(job).with(run -> run.resumes = 1).finish().assertRight();
    assertThat(gateway.arrivals).hasSize(20);
  }

  @Test
  void aCutOffUnderOneCapIsNothingToAStatementWithALargerOne() {
    gateway.answerTokens = _ -> 50;
    Run small = world.job(List.of("row")).with(run -> run.maxOutputTokens = 10).start();
    world.time.run(0.1);
    world.query(List.of("row")).finish().assertRight();
    assertThat(small.finish().outcomes.get("row")).isInstanceOf(Answer.RowFailure.class);

    Run replay =
        world
            .job(List.of("row"))
            .with(run -> run.id = small.id)
            .with(run -> run.maxOutputTokens = 10);
    assertThat(replay.finish().outcomes).isEqualTo(small.outcomes);
    assertThat(gateway.arrivals).hasSize(2);
  }

  @Test
  void aTokenLimitThatIsTooLowOnlyDelaysRows() {
    Run job = world.job(rows("row", 5000)).start();
    world.time.run(1);
    Quota usual = world.quota().quota;
    world.quota().quota = new Quota(1000, 0, 200, 0);
    world.time.run(60);

    assertThat(job.ledger.waitingFor().orElseThrow()).contains("tokens_per_minute");
    assertThat(world.query(List.of("mine")).finish().error)
        .hasMessageContaining("tokens_per_minute");
    world.quota().quota = usual;
    job.finish().assertRight();
  }

  @Test
  void aLimitOnTheInputsOfABatchIsLearnedWithoutItsWording() {
    gateway.mostInputs = 100;

    world
        .job(rows("row", 50_000))
        .with(run -> run.function = ModelFunction.EMBED)
        .with(run -> run.window = 3000)
        .finish()
        .assertRight();

    assertThat(gateway.arrivals.stream().filter(each -> each.status != 200)).hasSizeLessThan(60);
  }

  @Test
  void aWriteEndsThoughItsQuotaKeepsChangingAndATenthOfItsTextsGetABare400() {
    gateway.rule = arrival -> !arrival.isProbe() && arrival.bytes() % 10 == 0 ? 400 : 200;
    Run job =
        world
            .job(IntStream.range(0, 2000).mapToObj(i -> (1000 + i) + "x".repeat(i % 10)).toList())
            .start();
    for (int second = 0; second < 60; second += 2) {
      world.quota().quota = new Quota(world.time.random.nextInt(20, 500), 0, 0, 0);
      world.time.run(2);
    }
    assertThat(job.finish().error).isNull();
    assertThat(job.seconds).isLessThan(60);
  }
}
