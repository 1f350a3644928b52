package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A model behind two gateways: "main" with 1,000 requests a second, and "spare" with 300. */
class PoolTest extends Simulated {
  private Service spare;

  @BeforeEach
  void makeThemUnequal() {
    spare = world.spare;
    spare.medianSeconds = 1.5;
    limitSpare(new Quota(300, 0, 0, 0));
  }

  @Test
  void quotasAddUpAndEachInputIsPaidForOnceAtItsGatewaysPrice() {
    List<String> texts = rows("row", 13_000);
    Run job = pooled(world.job(texts)).with(run -> run.sparePrice = 3).start();
    Run twin = pooled(world.job(texts)).with(run -> run.sparePrice = 3).start();
    world.time.run(3);

    assertThat(answersPerSecond(4)).isGreaterThan(0.97 * 1300);
    job.finish().assertRight();
    twin.finish().assertRight();
    assertThat(gateway.arrivals.size() + spare.arrivals.size()).isEqualTo(texts.size());
    assertThat(world.daily.cost())
        .isCloseTo((tokens(gateway) + 3 * tokens(spare)) / 1e6, within(1e-9));
    assertThat(job.stats().gatewaysDown()).isEmpty();
  }

  @Test
  void aSmallQueryTakesTheQuickerGatewayAndTheJobBesideItFillsBoth() {
    pooled(world.job(rows("row", 30_000))).start();
    world.time.run(5);

    for (int i = 0; i < 10; i++) {
      Run query = pooled(world.query(rows("small " + i, 100))).with(run -> run.user = "ben");
      assertThat(query.finish().assertRight().seconds).isLessThan(1.5);
    }

    assertThat(answersPerSecond(4)).isGreaterThan(0.97 * 1300);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 2})
  void theCheapestIsUsedWhileItHasRoom(double sparePrice) {
    pooled(world.query(rows("row", 200)))
        .with(run -> run.sparePrice = sparePrice)
        .with(run -> run.window = 20)
        .finish()
        .assertRight();

    assertThat((sparePrice < 1 ? gateway : spare).arrivals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"unreachable", "500", "503", "429", "401", "400", "0", "stalled"})
  void aGatewayThatDiesAndReturnsCostsOnlyItsShare(String fault) {
    Run job = pooled(world.job(rows("row", 50_000))).with(run -> run.sparePrice = 0.5).start();
    world.time.run(2);

    switch (fault) {
      case "unreachable" -> spare.unreachable = true;
      case "stalled" -> spare.slowdown = _ -> 14;
      default -> fail(spare, Integer.parseInt(fault));
    }
    world.time.run(9);
    int before = spare.arrivals.size();
    assertThat(answersPerSecond(2)).isGreaterThan(0.97 * 1000);
    assertThat(spare.arrivals.subList(before, spare.arrivals.size()))
        .hasSizeLessThan(10)
        .allMatch(Service.Arrival::isProbe);
    assertThat(job.ledger.waitingFor()).isEmpty();
    assertThat(job.stats().gatewaysDown()).containsExactly("spare");

    spare.unreachable = false;
    spare.slowdown = _ -> 0;
    spare.failShare = 0;
    world.time.run(7);
    assertThat(answersPerSecond(2)).isGreaterThan(0.95 * 1300);
    job.assertRightSoFar();
    assertThat(job.error).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 429, 401, 400, 404, Service.HANG_UP})
  void oneRowGetsPastACheaperGatewayThatRefusesEverything(int status) {
    fail(spare, status);

    Run query = pooled(world.query(List.of("row"))).with(run -> run.sparePrice = 0.5).finish();

    assertThat(query.assertRight().seconds).isLessThan(status == 429 ? 7 : 3);
  }

  @Test
  void aQueryFailsOnlyOnceEveryGatewayDoes() {
    fail(gateway, 401);
    fail(spare, 500);
    assertThat(pooled(world.query(rows("row", 50))).finish().error)
        .hasMessageContaining("\"spare\" has been unavailable");

    fail(spare, 401);
    assertThat(pooled(world.job(rows("row", 50))).finish().error).hasMessageContaining("401");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowGetsThroughWhicheverOfTwoDeadGatewaysReturns(boolean mainReturns) {
    fail(gateway, 500);
    fail(spare, 500);
    Run job = pooled(world.job(List.of("row"))).start();
    world.time.run(20);

    (mainReturns ? gateway : spare).failShare = 0;

    assertThat(job.finish().assertRight().seconds).isLessThan(30);
  }

  @ParameterizedTest
  @CsvSource({"0.5, 1, 0", "0.5, 10000, 0", "1, 10000, 0", "1, 10000, 3"})
  void aGatewayThatBillsForRefusingEverythingFailsNoRow(double price, int rows, int from) {
    spare.refusesAll = from == 0;
    Run job = pooled(world.job(rows("row", rows))).with(run -> run.sparePrice = price).start();
    world.time.run(from);
    spare.refusesAll = true;

    job.finish().assertRight();

    // For one row, see Z3150's test.
    if (rows > 1) {
      assertThat(job.stats().gatewaysDown()).containsExactly("spare");
    }
    assertThat(spare.arrivals).hasSizeLessThan(300 * (from + 6));
  }

  @ParameterizedTest
  @CsvSource({"100, 0.2", "5000, 2"})
  void aGatewayThatTakesRequestsOutOfOrderAsItBeginsToRefuseFailsNoRow(int rows, double from) {
    long turnsAt = world.time.now() + Timeline.nanos(from);
    spare.refuses =
        arrival -> arrival.at + Timeline.nanos(world.time.random.nextDouble(0.2)) > turnsAt;

    Run job = pooled(world.job(rows("row", rows))).with(run -> run.sparePrice = 0.5).finish();

    assertThat(job.assertRight().stats().gatewaysDown()).containsExactly("spare");
  }

  @Test
  @KnownBug(value = "Z3150", failure = "could not find the following elements: .\"spare\"")
  void aGatewayThatBillsForRefusingTheOnlyRowIsNamed() {
    spare.refusesAll = true;
    Run job = pooled(world.job(rows("row", 1))).with(run -> run.sparePrice = 0.5).finish();
    assertThat(job.stats().gatewaysDown()).containsExactly("spare");
  }

  @Test
  void aShortSpellFailsNoRowThoughNoOtherGatewayHasRowsToCompare() {
    Run job = pooled(world.job(rows("row", 60))).with(run -> run.sparePrice = 0.5).start();
    spare.refuses = arrival -> arrival.at < spare.arrivals.getFirst().at + Timeline.nanos(0.1);

    job.finish().assertRight();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void oneGatewayThatRefusesAtRandomChangesNoRow(int seed) {
    var random = new Random(seed);
    double share = random.nextDouble();
    long from = world.time.now() + Timeline.nanos(random.nextDouble(0.5));
    long until = from + Timeline.nanos(random.nextDouble(3));
    (random.nextBoolean() ? gateway : spare).refuses =
        each -> each.at > from && each.at < until && random.nextDouble() < share;
    List<String> texts =
        IntStream.range(0, 1500).mapToObj(i -> (i % 50 == 0 ? "REFUSED " : "row ") + i).toList();
    Run twin = pooled(world.job(texts)).start();
    pooled(world.job(texts)).with(run -> run.hedging = seed % 2 == 0).finish().assertRight();
    twin.finish().assertRight();
  }

  @Test
  void aGatewayThatRefusesAndThenGoesDownFailsNoRow() {
    spare.refusesAll = true;
    spare.rule = _ -> spare.arrivals.size() > 3 ? 503 : 200;
    pooled(world.job(rows("row", 500))).with(run -> run.sparePrice = 0.5).finish().assertRight();
  }

  @Test
  void aRefusedRowWaitsForTheSecondGatewayAndSaysSo() {
    fail(spare, 500);
    Run job = pooled(world.job(with(rows("row", 50), "REFUSED"))).start();
    world.time.run(90);
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("spare");
    spare.failShare = 0;
    job.finish().assertRight();
  }

  @Test
  void aRefusedRowFailsOnceTheGatewayThatItWaitsForIsDropped() {
    spare.unreachable = true;
    Run job = pooled(world.job(with(rows("row", 50), "REFUSED"))).start();
    world.time.run(20);
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("spare");
    job.setGateways("main");
    job.finish().assertRight();
    assertThat(gateway.requestsFor("REFUSED")).isOne();
  }

  @Test
  void longRunsOfRefusedRowsAreBoughtOnceAtEachGateway() {
    gateway.spread = 0;
    spare.spread = 0;
    List<String> texts =
        IntStream.range(0, 12_000)
            .mapToObj(i -> (i / 600 % 3 == 1 ? "REFUSED " : "row ") + i)
            .toList();
    pooled(world.job(texts)).finish().assertRight();

    assertThat(
            Stream.concat(gateway.arrivals.stream(), spare.arrivals.stream())
                .filter(each -> !each.isProbe())
                .count())
        .isEqualTo(
            texts.size() + texts.stream().filter(text -> text.startsWith("REFUSED")).count());
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "0, 1", "1, 0.5", "1.5, 2", "0.5, 3"})
  void aGatewayThatRefusesEverythingForASecondFailsNoRow(double from, double seconds) {
    Run job = pooled(world.job(rows("row", 6000))).start();
    world.time.run(from);
    spare.refusesAll = true;
    world.time.run(seconds);
    spare.refusesAll = false;

    job.finish().assertRight();
  }

  @Test
  void refusedRowsAmongGoodOnesAreBoughtTwiceAndCostFewProbes() {
    gateway.spread = 0;
    spare.spread = 0;
    List<String> texts =
        IntStream.range(0, 8000).mapToObj(i -> (i % 20 == 0 ? "REFUSED " : "row ") + i).toList();

    pooled(world.job(texts)).finish().assertRight();

    var arrivals = Stream.concat(gateway.arrivals.stream(), spare.arrivals.stream()).toList();
    long probes = arrivals.stream().filter(Service.Arrival::isProbe).count();
    assertThat(arrivals.size() - probes).isEqualTo(texts.size() + texts.size() / 20);
    assertThat(probes).as("two for each worker and gateway").isLessThanOrEqualTo(12);
  }

  @Test
  void aGatewayThatBilledForRefusalsIsNoStandInUntilItAnswersAgain() {
    spare.refusesAll = true;
    Run job = pooled(world.job(rows("row", 12_000))).start();
    world.time.run(8);
    fail(gateway, 500);
    world.time.run(30);
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("main");

    spare.refusesAll = false;
    job.finish().assertRight();
  }

  @Test
  void aQueryFailsInAnOutageThoughAnotherGatewayBillsForRefusals() {
    spare.refusesAll = true;
    Run query = pooled(world.query(rows("row", 12_000))).start();
    world.time.run(8);
    fail(gateway, 500);

    assertThat(query.finish().error).hasMessageContaining("\"main\" has been unavailable");
    query.assertRightSoFar();
  }

  @Test
  void aQuestionThatEveryGatewayRefusesIsPaidForOnceARowAtEach() {
    gateway.refusesAll = true;
    spare.refusesAll = true;
    List<String> texts = rows("row", 500);

    assertThat(pooled(world.job(texts)).finish().error).hasMessageContaining("in a row failed");
    assertThat(texts)
        .allMatch(text -> gateway.requestsFor(text) <= 1 && spare.requestsFor(text) <= 1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 5})
  void aGatewayThatIsAddedAgainHasItsNewOptions(double secondsAway) {
    Run job = pooled(world.job(rows("row", 12_000))).start();
    world.time.run(2);
    job.setGateways("main");
    world.time.run(secondsAway);
    long before = tokens(spare);

    job.sparePrice = 3;
    job.setGateways("main", "spare");
    job.finish().assertRight();

    long after = tokens(spare) - before;
    assertThat(after).isPositive();
    assertThat(world.daily.cost())
        .isCloseTo((tokens(gateway) + before + 3 * after) / 1e6, withinPercentage(0.1));
  }

  @Test
  void badRowsFailAloneWhicheverGatewayMeetsThem() {
    pooled(world.job(with(rows("row", 2000), Service.BAD_WORDS.toArray(String[]::new))))
        .finish()
        .assertRight();

    assertThat(List.of(gateway, spare)).allMatch(each -> each.requestsFor("REFUSED") == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTextThatIsTooLongForOneGatewayGoesToAnother(boolean forItsTokenLimit) {
    if (forItsTokenLimit) {
      limitSpare(new Quota(300, 0, 2000, 0));
    } else {
      spare.rule = arrival -> arrival.bytes() > 5000 ? 500 : 200;
    }

    pooled(world.query(with(rows("row", 3), "x".repeat(20_000))))
        .with(run -> run.sparePrice = 0.5)
        .finish()
        .assertRight();
  }

  @Test
  void aTextThatIsTooLongForAllEndsAQueryAndNamesTheOption() {
    spare.rule = arrival -> arrival.bytes() > 5000 ? 500 : 200;
    gateway.rule = spare.rule;

    assertThat(pooled(world.query(with(rows("row", 3), "x".repeat(20_000)))).finish().error)
        .hasMessageContaining("max_input_bytes");
  }

  @Test
  void aRunningJobFollowsItsPoolAndLosesNoOpenRequest() {
    Run job = world.job(rows("row", 8000)).with(run -> run.window = 4000).start();
    world.time.run(1);

    job.setGateways("main", "spare");
    world.time.run(1);
    assertThat(answersPerSecond(2)).isGreaterThan(0.97 * 1300);

    job.setGateways("spare");
    world.control.dropped.add("main");
    world.control.changed();
    world.time.run(0.1);
    int before = gateway.arrivals.size();

    job.finish().assertRight();
    assertThat(gateway.arrivals).hasSize(before);
    assertThat(spare.arrivals).hasSize(8000 - before);
  }

  @Test
  void rowsThatAStalledGatewayHoldsAreHedgedOnAnother() {
    spare.slowdown = _ -> 100;
    limitSpare(new Quota(10, 0, 0, 0));

    Run job = pooled(world.job(rows("row", 10_000))).with(run -> run.hedging = true).finish();

    assertThat(job.assertRight().seconds).isLessThan(15);
  }

  @Test
  @KnownBug(value = "Z1149", failure = "to be less than: 60.0")
  void rowsThatAStalledGatewayHoldsMoveOnWithoutHedges() {
    spare.slowdown = _ -> 100;
    Run job = pooled(world.job(rows("row", 3000))).with(run -> run.hedging = false).finish();
    assertThat(job.assertRight().seconds).isLessThan(60);
  }

  @Test
  void aLongRunOfRowsThatGetErrorsIsNoSilence() {
    world.control.quotas.get("main").quota = new Quota(300, 0, 0, 0);
    gateway.slowdown = _ -> 1;
    spare.slowdown = _ -> 1;
    List<String> texts =
        IntStream.range(0, 9000).mapToObj(i -> (i % 3 == 0 ? "HTTP400 " : "row ") + i).toList();
    pooled(world.job(texts)).finish().assertRight();

    pooled(world.job(texts)).finish().assertRight();
  }

  @Test
  void aLoneGatewaysRefusalsAreReportedAndTheNextStatementAsksAgain() {
    gateway.refuses = arrival -> arrival.at < gateway.arrivals.getFirst().at + Timeline.nanos(0.02);
    List<String> texts = rows("row", 600);

    Run first = world.job(texts).finish();

    long refused = gateway.arrivals.stream().filter(gateway.refuses).count();
    assertThat(refused).isPositive();
    assertThat(gateway.arrivals).hasSameSizeAs(texts);
    assertThat(first.outcomes.values())
        .filteredOn(
            outcome ->
                outcome instanceof Answer.RowFailure failure
                    && failure.reason() == Answer.Reason.REFUSED)
        .hasSize((int) refused);
    first.outcomes.values().removeIf(Answer.RowFailure.class::isInstance);
    first.assertRight();

    world.job(texts).finish().assertRight();
    assertThat(gateway.arrivals).hasSize(texts.size() + (int) refused);
  }

  @Test
  @KnownBug(value = "Z3323", failure = "to be less than: 30.0")
  void refusedRowsDoNotHoldAJobToTheSmallestQuota() {
    limitSpare(new Quota(1, 0, 0, 0));
    List<String> texts =
        IntStream.range(0, 1200).mapToObj(i -> (i % 20 == 0 ? "REFUSED " : "row ") + i).toList();
    assertThat(pooled(world.job(texts)).finish().assertRight().seconds).isLessThan(30);
  }

  @Test
  void aSpentKeyIsLeftAloneThoughAnotherOnItsUrlIsAnswered() {
    world.hasOneUrl = true;
    fail(spare, 429);
    world.job(rows("healthy", 20_000)).with(run -> run.window = 1000).start();
    world.job(rows("spent", 1000)).with(run -> run.gateways = List.of("spare")).start();
    world.time.run(4);
    int before = spare.arrivals.size();

    world.time.run(4);

    assertThat(spare.arrivals.size() - before).isLessThan(20);
  }

  @Test
  void aRefusedRowCostsOneRequestAtEachGateway() {
    pooled(world.query(List.of("REFUSED"))).finish().assertRight();
    assertThat(List.of(gateway, spare)).allMatch(each -> each.arrivals.size() == 1);
  }

  @Test
  void secondOpinionsDoNotQueueAtATinyQuotaBesideALargerOne() {
    limitSpare(new Quota(1, 0, 0, 0));
    world.control.quotas.put("third", new Allowance(world.time, new Quota(100, 0, 0, 0)));
    world.control.changed();
    List<String> texts =
        IntStream.range(0, 1200).mapToObj(i -> (i % 20 == 0 ? "REFUSED " : "row ") + i).toList();
    Run job = world.job(texts).with(run -> run.gateways = List.of("main", "spare", "third"));
    assertThat(job.finish().assertRight().seconds).isLessThan(10);
  }

  private static Run pooled(Run run) {
    run.gateways = List.of("main", "spare");
    run.window = 6000;
    return run;
  }

  private void limitSpare(Quota quota) {
    world.control.quotas.get("spare").quota = quota;
  }

  private static void fail(Service service, int status) {
    service.failShare = 1;
    service.failStatus = status;
  }

  private static long tokens(Service service) {
    return service.arrivals.stream().mapToLong(each -> each.inputTokens + each.outputTokens).sum();
  }

  private double answersPerSecond(int seconds) {
    long from = world.time.now();
    world.time.run(seconds);
    return Stream.concat(gateway.arrivals.stream(), spare.arrivals.stream())
            .filter(each -> each.at >= from && each.status == 200 && !each.isProbe())
            .count()
        / (double) seconds;
  }
}
