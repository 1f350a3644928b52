package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.calls.simulation.Service.Arrival;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each answer depends on its text and its question, so the oracle sees any that goes astray. */
class FusedRequestsTest extends Simulated {
  private static final Pattern TOPIC = Pattern.compile("\\|\\d+");

  private double missingShare;

  static IntStream seeds() {
    int first = Integer.getInteger("seed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyQuestionGetsItsOwnAnswerThroughFaults(int seed) {
    var random = new Random(seed * 1_000_003L);
    start(seed, 2 + random.nextInt(3), new Quota(random.nextBoolean() ? 100 : 2000, 0, 0, 0));
    gateway.failShare = random.nextInt(3) * 0.15;
    gateway.failStatus = OddReplies.pick(random, List.of(429, 500, 503, Service.HANG_UP));
    gateway.tailShare = random.nextInt(2) * 0.02;
    missingShare = random.nextInt(3) * 0.1;
    List<String> texts = with(rows("row", 300), OddReplies.pick(random, Service.BAD_WORDS) + " x");
    boolean hedges = random.nextBoolean();
    Run job = ask(world.job(questions(texts, 5)), 5).with(run -> run.hedging = hedges).start();
    int fewer = random.nextInt(1, 8);
    Run rival = ask(world.query(questions(texts.subList(1, 200), fewer)), fewer).start();
    world.time.run(random.nextDouble(2));
    switch (random.nextInt(5)) {
      case 0 -> world.kill(world.workers.getFirst());
      case 1 -> world.addWorker();
      case 2 -> job.takeOver();
      case 3 -> rival.cancel();
      default -> {}
    }
    job.finish().assertRight();
    rival.finish().assertRightSoFar();
    ask(world.query(questions(texts.subList(1, 301), 5)), 5).finish().assertRight();
  }

  @Test
  void aTextTakesOneRequestAndALaterQuestionPaysOnlyForItself() {
    ask(world.job(questions(rows("row", 500), 4)), 4).finish().assertRight();
    assertThat(gateway.arrivals).hasSize(500).allMatch(request -> topics(request).size() == 4);
    gateway.arrivals.clear();
    ask(world.job(questions(rows("row", 500), 6)), 6).finish().assertRight();
    assertThat(gateway.arrivals)
        .hasSize(500)
        .allMatch(request -> topics(request).equals(List.of("|4", "|5")));
  }

  @Test
  void moreThanSixteenQuestionsTakeSeveralRequests() {
    ask(world.job(questions(rows("row", 50), 20)), 20).finish().assertRight();
    assertThat(gateway.arrivals).hasSize(100).allMatch(request -> topics(request).size() <= 16);
  }

  @Test
  void rateLimitsFaultsAndHedgesDoNotPartTheQuestions() {
    gateway.rule =
        _ -> List.of(429, 500, 200, 200, 200, 200, 200, 200).get(world.time.random.nextInt(8));
    gateway.tailShare = 0.01;
    ask(world.job(questions(rows("row", 1000), 5)), 5)
        .with(run -> run.hedging = true)
        .finish()
        .assertRight();
    assertThat(gateway.arrivals.stream().filter(request -> request.status == 200).count())
        .isBetween(1001L, 1030L);
  }

  @Test
  void aGatewayThatRefusesEveryFusedRequestSoonGetsFew() {
    start(1, new Quota(100, 0, 0, 0));
    gateway.rule = request -> topics(request).size() > 1 ? 400 : 200;
    ask(world.job(questions(rows("row", 1000), 3)), 3).finish().assertRight();
    assertThat(gateway.arrivals.stream().filter(request -> request.status == 400).count())
        .isLessThan(200);
  }

  @Test
  void anOpenRequestOutlivesItsStatementForAnotherThatWantsOnePart() {
    gateway.slowdown = _ -> 5;
    Run first = ask(world.query(questions(rows("row", 20), 3)), 3).start();
    world.time.run(1);
    List<String> lastParts = rows("row", 20).stream().map(text -> text + "|2").toList();
    Run second = ask(world.query(lastParts), 1).start();
    world.time.run(1);
    first.cancel();
    second.finish().assertRight();
    assertThat(gateway.arrivals).hasSize(20);
  }

  @Test
  void aQuestionThatNeverGetsAnAnswerFailsTheStatement() {
    Run job = ask(world.job(questions(rows("row", 500), 3)), 3);
    missingShare = 1;
    gateway.refuses = request -> topics(request).equals(List.of("|1"));
    assertThat(job.finish().error).hasMessageContaining("in a row failed");
  }

  @Test
  @KnownBug(value = "Z6406", failure = "requests with one question.* less than or equal to: 108L")
  void hedgesOfFusedRequestsStayWithinALimitsSlack() {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.tailShare = 0.3;
    Run query = ask(world.query(questions(rows("row", 100), 8)), 8);
    query.hedging = true;
    query.maxHedges = 8;
    query.finish().assertRight();

    assertThat(gateway.arrivals.stream().filter(request -> topics(request).contains("|0")).count())
        .as("requests with one question")
        .isLessThanOrEqualTo(100 + query.maxHedges);
  }

  @Test
  @KnownBug(value = "Z6036", failure = "requests for rows.* expected: 20L but was: 40L")
  void repliesThatWaitForTheGatewaysNameAtACancelAreNotBoughtAgain() {
    gateway.signs = _ -> "atlas-large";
    gateway.slowdown = request -> request.isProbe() ? 5 : 0;
    List<String> asked = questions(rows("row", 20), 3);
    Run first = ask(world.query(asked), 3).start();
    world.time.run(2);
    assertThat(gateway.arrivals).filteredOn(row -> !row.isProbe() && row.wasRead()).hasSize(20);
    first.cancel();
    world.time.run(10);

    ask(world.query(asked), 3).finish().assertRight();

    assertThat(gateway.arrivals.stream().filter(request -> !request.isProbe()).count())
        .as("requests for rows")
        .isEqualTo(20);
  }

  private static List<String> questions(List<String> texts, int each) {
    return texts.stream()
        .flatMap(text -> IntStream.range(0, each).mapToObj(topic -> text + "|" + topic))
        .toList();
  }

  private Run ask(Run run, int sites) {
    gateway.writes = this::write;
    run.fuses = true;
    run.sites = sites;
    return run;
  }

  private static List<String> topics(Arrival request) {
    return TOPIC.matcher(request.instruction).results().map(MatchResult::group).toList();
  }

  private String write(Arrival request) {
    String text = request.texts.getFirst();
    List<String> topics = topics(request);
    if (topics.size() == 1) {
      return Service.answerTo(text + topics.getFirst());
    }
    Map<String, String> parts = new HashMap<>();
    for (int i = 0; i < topics.size(); i++) {
      if (i != 1 || world.time.random.nextDouble() >= missingShare) {
        parts.put("q" + (i + 1), Service.answerTo(text + topics.get(i)));
      }
    }
    return new String(Json.write(parts), UTF_8);
  }
}
