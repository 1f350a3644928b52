package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.OddReplies.chat;
import static dev.lanternfish.calls.simulation.OddReplies.pick;
import static dev.lanternfish.calls.simulation.OddReplies.reply;
import static dev.lanternfish.calls.simulation.OddReplies.standIn;
import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.lanternfish.calls.simulation.Service.Arrival;
import dev.lanternfish.calls.simulation.Service.CachedStart;
import dev.lanternfish.calls.simulation.Service.Odd;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Gateways whose replies are not what they seem, or mean nothing that is known. {@code
 * -Dseeds=10000} searches further, and {@code -Dseed=N} starts there.
 */
class OddGatewaysTest extends Simulated {
  private static final String LONG_TEXT = "The parcel is late. ".repeat(150);
  private static final List<String> NAMES =
      List.of("quill", "", "acme/Quill-2026-03-01", "us.acme.quill-20260301", "atlas-large");

  private enum Victims {
    SOME,
    LONG,
    ALL
  }

  static IntStream seeds() {
    int first = Integer.getInteger("seed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 100));
  }

  static IntStream fewerSeeds() {
    return seeds().limit(Integer.getInteger("seeds", 30));
  }

  /** The oracle is the same job at a gateway that has no spell, and the gateway's own books. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aSpellOfOddRepliesCostsNoRowAndIsExplainedAndCounted(int seed) {
    var random = new Random(seed * 1_000_003L);
    start(seed, 1 + random.nextInt(3), new Quota(300, 0, 0, 0));
    String name = pick(random, NAMES);
    gateway.signs = _ -> name;
    Function<Arrival, Odd> odd = OddReplies.any(random);
    Victims victims = pick(random, List.of(Victims.values()));
    double share = random.nextDouble(0.05, 0.7);
    int seconds = pick(random, List.of(3, 20, 150));
    world.job(rows("earlier", 50)).finish().assertRight();
    // Only a declaration tells a stand-in from a model that has never been named.
    List<String> servedAs = name.isEmpty() ? List.of("quill") : List.of();

    int before = gateway.arrivals.size();
    double end = world.time.seconds() + seconds;
    Predicate<Arrival> isVictim =
        request ->
            switch (victims) {
              case SOME -> world.time.random.nextDouble() < share;
              case LONG -> request.bytes() > 1000;
              case ALL -> true;
            };
    gateway.oddly =
        request -> world.time.seconds() < end && isVictim.test(request) ? odd.apply(request) : null;
    List<String> texts =
        IntStream.range(0, 200)
            .mapToObj(i -> (i % 40 == 0 ? LONG_TEXT : i == 99 ? "REFUSED " : "row ") + i)
            .toList();
    Run job = world.job(texts).with(run -> run.servedAs = servedAs).start();
    for (int spans = 1; spans <= seconds / 30 - 1; spans++) {
      int answered = job.answered;
      boolean explained =
          world.time.runUntil(
              () ->
                  job.hasEnded() || job.answered > answered || job.ledger.waitingFor().isPresent(),
              30);
      assertThat(explained).as("a reason for half a minute without a row").isTrue();
      world.time.run(end - seconds + 30 * spans - world.time.seconds());
    }

    job.finish().assertRightSoFar();
    if (victims == Victims.ALL && job.error != null) {
      assertFailedFor(job, "gateway");
    } else {
      job.assertRight();
      List<Arrival> bought = gateway.arrivals.subList(before, gateway.arrivals.size());
      assertThat(job.stats().outputTokens())
          .as("the tokens counted")
          .isGreaterThanOrEqualTo(
              bought.stream().filter(Arrival::wasRead).mapToLong(each -> each.outputTokens).sum());
    }
    gateway.oddly = _ -> null;
    world.job(texts).finish().assertRight();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aTextThatWasCutFailsAndNoOtherDoes(int seed) {
    var random = new Random(seed * 1_000_003L);
    gateway.contextTokens = pick(random, List.of(512, 2048, 4096));
    if (seed % 2 == 0) {
      // A long text whose cut cannot show must not vouch for others of its length.
      gateway.contextTokens = pick(random, List.of(128, 256, 512, 2048));
      world
          .job(rows("QUJD".repeat(20_000), 20))
          .with(run -> run.function = ModelFunction.EMBED)
          .finish();
    }
    int fitting = (int) gateway.contextTokens * 4 / 20 - 1;
    List<String> texts =
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    "The parcel is late. "
                            .repeat(
                                i % 30 == 7
                                    ? fitting * random.nextInt(3, 8)
                                    : random.nextInt(fitting))
                        + i)
            .toList();
    Run job = world.job(texts);
    job.function = seed % 2 == 0 ? ModelFunction.EMBED : ModelFunction.SUMMARIZE;

    assertThat(job.finish().error).isNull();
    assertThat(texts)
        .allMatch(
            text ->
                job.outcomes.get(text) instanceof Answer.Value
                    == text.length() <= 4 * gateway.contextTokens);
  }

  @Test
  @KnownBug(value = "Z6007", failure = "a third was cut.* Value.* to be an instance of.*RowFailure")
  void aTextThatLostAThirdFailsToo() {
    gateway.contextTokens = 2000;
    String text = "The parcel is late. ".repeat(600);

    Run job = world.job(with(rows("row", 20), text)).finish();

    assertThat(job.error).isNull();
    assertThat(job.outcomes.get(text))
        .as("the outcome of a text of which a third was cut")
        .isInstanceOf(Answer.RowFailure.class);
  }

  /** The oracle is the server's own context. Another client has filled its cache. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void aCachedStartThatIsNotCountedIsNoCutAndNoRowIsBoughtTwice(int seed) {
    var random = new Random(seed * 1_000_003L);
    start(seed, 1 + random.nextInt(3), new Quota(300, 0, 0, 0));
    gateway.cachedStart = CachedStart.OMITTED;
    gateway.contextTokens = seed % 2 == 0 ? 12_000 : Long.MAX_VALUE;
    gateway.failShare = seed % 3 == 0 ? 0.3 : 0;
    String rules = "A rule is here. ".repeat(random.nextInt(700, 2000));
    gateway.arrivals.add(new Arrival("another", List.of(rules), 1, 0));
    List<String> texts =
        IntStream.range(0, 40)
            .mapToObj(
                i ->
                    rules
                        + i
                        + " The parcel is late."
                            .repeat(i % 10 == 7 ? 9000 : random.nextInt(110, 200)))
            .toList();
    Run job = world.job(texts);
    job.function = ModelFunction.COMPLETE;
    assertThat(job.finish().error).isNull();
    assertThat(texts)
        .allMatch(
            text ->
                job.outcomes.get(text) instanceof Answer.Value
                    == text.length() / 4 <= gateway.contextTokens);
    assertThat(gateway.arrivals)
        .filteredOn(request -> !request.isProbe() && request.status == 200)
        .hasSize(1 + texts.size());
  }

  /** The oracle is the server's own context, however it counts what it has cached. */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void noWayOfCountingACachedStartHidesACutOrCostsAGoodRow(int seed) {
    var random = new Random(seed * 1_000_003L);
    start(seed, 1 + random.nextInt(3), new Quota(300, 0, 0, 0));
    gateway.cachedStart = pick(random, List.of(CachedStart.values()));
    gateway.contextTokens = pick(random, List.of(2048, 8192));
    boolean startIsCut = random.nextBoolean();
    // A rule has four tokens, so the start has 0.6 to 0.8 contexts, or 2.2 to 3.
    double contexts = startIsCut ? random.nextDouble(2.2, 3) : random.nextDouble(0.6, 0.8);
    String rules = "A rule is here. ".repeat((int) (contexts * gateway.contextTokens / 4));
    if (random.nextBoolean()) {
      gateway.arrivals.add(new Arrival("another", List.of(rules), 1, 0));
    }
    List<String> texts =
        IntStream.range(0, 30)
            .mapToObj(
                i -> (i % 3 == 0 ? "" : rules) + i + " It is late.".repeat(random.nextInt(50)))
            .toList();
    Run job = world.job(texts);
    job.function = ModelFunction.COMPLETE;

    assertThat(job.finish().error).isNull();
    for (String text : texts) {
      assertThat(job.outcomes.get(text) instanceof Answer.Value)
          .as(
              "an answer about %d bytes, with a start that is %s",
              text.length(), gateway.cachedStart)
          .isEqualTo(text.length() / 4 <= gateway.contextTokens);
      assertThat(gateway.requestsFor(text)).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "10, 1", "10, 4"})
  void aGatewayThatDoesNotReallyCountCostsOneProbeAndNoRow(int count, int packRows) {
    start(1, new Quota(300, 0, 0, 0));
    gateway.constantCount = count;
    List<String> texts = rows(LONG_TEXT.repeat(packRows == 1 ? 3 : 1), 40);
    world.job(texts).with(run -> run.packRows = packRows).finish().assertRight();
    assertThat(gateway.arrivals).filteredOn(Arrival::isProbe).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 21})
  void aProbeOfTheContextIsInsideTheBudget(int calls) {
    start(1, new Quota(300, 0, 0, 0));
    gateway.constantCount = 10;
    Run query = world.query(rows(LONG_TEXT.repeat(3), 20));
    query.budget = new ModelSettings.Budget(calls, Long.MAX_VALUE, Double.MAX_VALUE);
    query.finish();
    assertThat(gateway.arrivals.size()).isLessThanOrEqualTo(calls);
    assertThat(query.error == null).as("it ends well").isEqualTo(calls == 21);
  }

  @ParameterizedTest
  @CsvSource({"quill, 2", "quill, 50", "atlas, 3", "atlas, 200"})
  void aRouterThatGivesSomeTextsToAnUndeclaredModelFailsTheStatementAndNoRow(
      String usual, int oneIn) {
    gateway.signs = _ -> usual;
    world.job(rows("earlier", 50)).finish().assertRight();
    gateway.oddly =
        request ->
            request.texts.getFirst().hashCode() % oneIn == 0
                ? standIn("pebble").apply(request)
                : null;
    Run job = world.job(rows("row", 1000)).finish();
    job.assertRightSoFar();
    assertFailedFor(job, "\"pebble\"", "served_as");
  }

  @Test
  void aGatewaysOwnNameForTheModelCostsAFewProbesOnceAndNoRowTwice() {
    gateway.signs = _ -> "atlas-large";
    world.job(rows("row", 2000)).finish().assertRight();
    world.query(rows("more", 10)).finish().assertRight();

    assertThat(gateway.arrivals).filteredOn(Arrival::isProbe).hasSize(3 * 4);
    assertThat(gateway.arrivals).hasSize(2010 + 3 * 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aStandInThatWritesSomeOfTheFirstRepliesIsNotTakenForTheModel(int seed) {
    start(seed, 3, new Quota(1000, 0, 0, 0));
    gateway.signs = _ -> "atlas-large";
    gateway.oddly =
        request -> world.time.random.nextInt(5) == 0 ? standIn("pebble").apply(request) : null;
    world.job(rows("row", 500)).finish().assertRight();
  }

  @ParameterizedTest
  @ValueSource(strings = {"quill", "atlas-large"})
  void onceTheNameIsKnownAStandInForEverythingFailsTheStatementUntilItIsDeclared(String name) {
    gateway.signs = _ -> name;
    world.job(rows("earlier", 50)).finish().assertRight();
    gateway.signs = _ -> "pebble-mini";

    Run job = world.job(rows("row", 50)).finish();

    assertFailedFor(job, "\"pebble-mini\"", "served_as");
    assertThat(job.outcomes).isEmpty();
    world
        .job(rows("row", 50))
        .with(run -> run.servedAs = List.of("pebble-mini"))
        .finish()
        .assertRight();
  }

  @Test
  void aBudgetWithRoomOnlyForTheRowsIsEnoughToLearnAName() {
    gateway.signs = _ -> "atlas-large";
    Run query = world.query(rows("row", 20));
    query.budget = new ModelSettings.Budget(20, Long.MAX_VALUE, Double.MAX_VALUE);

    assertThat(query.finish().assertRight().stats().calls()).isEqualTo(20);
  }

  @Test
  void theRowsRepliesVoteIfTheGatewayRefusesProbes() {
    gateway.signs = _ -> "atlas-large";
    gateway.rule = request -> request.isProbe() ? 400 : 200;
    world.query(rows("row", 60)).finish().assertRight();
    assertThat(gateway.arrivals).filteredOn(request -> !request.isProbe()).hasSize(60);
  }

  @Test
  void aNoticeThatEchoesTheRequestedNameDoesNotUnseatTheGatewaysOwn() {
    gateway.signs = _ -> "atlas-large";
    world.job(rows("earlier", 50)).finish().assertRight();
    var notice = new HashMap<>(chat("Blocked.", "stop", "quill"));
    notice.put("usage", Map.of("prompt_tokens", 0, "completion_tokens", 0));
    gateway.oddly =
        request ->
            Service.isBad(request.texts.getFirst())
                ? reply(200, notice, false).apply(request)
                : null;

    world.job(rows("CUTOFF", 10)).finish().assertRight();
    world.job(rows("later", 50)).finish().assertRight();
  }

  @Test
  void aDeclaredMaxInputBytesEndsTheCheckForCuts() {
    gateway.contextTokens = 600;
    world
        .job(List.of(LONG_TEXT.repeat(9)))
        .with(run -> run.maxInputBytes = 99_000)
        .finish()
        .assertRight();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void aGatewayThatRefusesStoreWithoutNamingItIsAskedWithout(int rows) {
    gateway.rule = request -> request.forbidsStoring ? 400 : 200;
    world.query(rows("row", rows)).finish().assertRight();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void noSpellOfRefusalsSendsARowThatTheProviderMayKeep(int refusals) {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.rule = _ -> gateway.arrivals.size() <= refusals ? 400 : 200;
    world.job(List.of("row")).finish().assertRight();
    world.job(rows("later", 5)).finish().assertRight();
    assertThat(gateway.arrivals).allMatch(request -> request.forbidsStoring || request.isProbe());
  }

  @Test
  void probesAgreeOnNoNameWhereOneIsDeclared() {
    gateway.signs = _ -> "pebble-mini";
    Run job = world.job(rows("row", 50)).with(run -> run.servedAs = List.of("atlas")).finish();
    assertFailedFor(job, "\"pebble-mini\"");
  }

  @Test
  void probesDoNotAgreeOnAGuardrailThatCountsNoTokens() {
    var notice = new HashMap<>(chat("Blocked.", "stop", "guardrail"));
    notice.put("usage", Map.of("prompt_tokens", 0, "completion_tokens", 0));
    gateway.oddly = reply(200, notice, false)::apply;

    Run query = world.query(rows("row", 50)).finish();

    assertFailedFor(query, "\"guardrail\"");
    assertThat(query.outcomes).isEmpty();
  }

  @Test
  void aTextThatOnlyAGuardrailAnswersFailsAlone() {
    var notice = new HashMap<>(chat("Blocked.", "stop", "guardrail"));
    notice.put("usage", Map.of("prompt_tokens", 0, "completion_tokens", 0));
    gateway.oddly =
        request ->
            request.texts.contains("CUTOFF") ? reply(200, notice, false).apply(request) : null;
    world.job(with(rows("row", 200), "CUTOFF")).finish().assertRight();
  }

  @ParameterizedTest
  @CsvSource({"quill, 1", "atlas, 1", "quill, 4", "atlas, 4"})
  void aTextThatOnlyADeclaredGuardrailAnswersFailsAlone(String usual, int packRows) {
    gateway.signs = _ -> usual;
    gateway.oddly =
        request -> request.texts.contains("CUTOFF") ? standIn("guardrail").apply(request) : null;
    Run job = world.job(with(rows("row", 200), "CUTOFF"));
    job.guardrails = List.of("acme/guardrail");
    job.packRows = packRows;
    assertThat(job.finish().assertRight().outcomes.get("CUTOFF")).asString().contains("FILTERED");
  }

  /** Its notice cannot be told from the answer of a router's other model. */
  @Test
  void anUndeclaredGuardrailThatBillsFailsTheStatementAndNamesTheOption() {
    gateway.oddly =
        request -> request.texts.contains("CUTOFF") ? standIn("shield").apply(request) : null;
    assertFailedFor(
        world.job(with(rows("row", 200), "CUTOFF")).finish(), "\"shield\"", "guardrails");
  }

  @Test
  void aDeclaredGuardrailThatAnswersEverythingFailsTheStatementAndNoRow() {
    gateway.oddly = standIn("shield")::apply;
    Run query =
        world.query(rows("row", 50)).with(run -> run.guardrails = List.of("shield")).finish();
    assertFailedFor(query, "guardrail");
    assertThat(query.outcomes).isEmpty();
  }

  @Test
  void aCancelWhileRepliesAreHeldBackLeavesAnotherStatementItsAnswers() {
    gateway.signs = _ -> "atlas-large";
    gateway.slowdown = request -> request.isProbe() ? 5 : 0;
    Run first = world.query(rows("row", 50)).start();
    Run second = world.query(rows("row", 50)).start();
    world.time.run(2);
    assertThat(first.outcomes).isEmpty();

    first.cancel();

    second.finish().assertRight();
  }

  @Test
  void repliesThatWereHeldBackAtACancelAreNotBoughtAgain() {
    gateway.signs = _ -> "atlas-large";
    gateway.slowdown = request -> request.isProbe() ? 5 : 0;
    Run first = world.query(rows("row", 50)).start();
    world.time.run(2);
    assertThat(gateway.arrivals).filteredOn(row -> !row.isProbe() && row.wasRead()).hasSize(50);

    first.cancel();
    world.time.run(10);

    world.query(rows("row", 50)).finish().assertRight();
    assertThat(gateway.arrivals.stream().filter(request -> !request.isProbe()).toList().size())
        .as("requests for rows")
        .isEqualTo(50);
  }

  /** The oracle is the gateway's books, and a query that nothing disturbs. */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void afterAnyCancelsOnlyTheModelsRepliesCountAndNoneIsBoughtTwice(int seed) {
    var random = new Random(seed * 1_000_003L);
    start(seed, 1 + random.nextInt(3), new Quota(1000, 0, 0, 0));
    gateway.signs = _ -> "atlas-large";
    gateway.slowdown = request -> request.isProbe() ? 5 : 0;
    Set<Arrival> standIns = new HashSet<>();
    boolean hasStandIn = random.nextBoolean();
    gateway.oddly =
        request ->
            hasStandIn
                    && !request.isProbe()
                    && gateway.arrivals.size() < 60
                    && random.nextInt(3) == 0
                    && standIns.add(request)
                ? standIn("pebble").apply(request)
                : null;
    for (int cancels = 1 + random.nextInt(3); cancels > 0; cancels--) {
      Run early = world.query(rows("row", 1 + random.nextInt(50))).start();
      world.time.run(3);
      early.cancel();
      world.time.run(random.nextInt(3, 30));
    }

    world.query(rows("row", 50)).finish().assertRight();
    for (String text : rows("row", 50)) {
      assertThat(gateway.arrivals)
          .filteredOn(
              request ->
                  request.texts.contains(text) && request.wasRead() && !standIns.contains(request))
          .as(text)
          .hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cache off", "another user", "an hour later"})
  void aReplyThatWasHeldBackIsNotForEveryLaterStatement(String how) {
    gateway.signs = _ -> "atlas-large";
    gateway.slowdown = request -> request.isProbe() ? 5 : 0;
    List<String> texts = rows("row", 60);
    Run first = world.query(texts).with(run -> run.sharing = Model.Sharing.USER).start();
    world.time.run(2);
    first.cancel();
    world.time.run(how.equals("an hour later") ? 3600 : 10);

    Run second = world.query(texts).with(run -> run.sharing = Model.Sharing.USER);
    second.user = how.equals("another user") ? "bo" : first.user;
    second.cache = how.equals("cache off") ? ModelSettings.Cache.OFF : first.cache;
    second.finish().assertRight();
    assertThat(texts).allMatch(text -> gateway.requestsFor(text) == 2);
  }

  @Test
  void repliesFromBeforeACancelVoteIfTheGatewayRefusesProbes() {
    gateway.signs = _ -> "atlas-large";
    gateway.slowdown = request -> request.isProbe() ? 5 : 0;
    gateway.rule = request -> request.isProbe() ? 400 : 200;
    Run first = world.query(rows("row", 60)).start();
    world.time.run(2);
    first.cancel();
    world.time.run(10);
    world.query(rows("row", 60)).finish().assertRight();
    assertThat(gateway.arrivals).filteredOn(request -> !request.isProbe()).hasSize(60);
  }

  @Test
  void aSchemaThatWasNotMetIsTriedOnceMore() {
    Function<Arrival, Odd> missed = reply(200, chat("{", "schema_enforcement_failed", ""), true);
    gateway.oddly =
        request ->
            request.texts.contains("CUTOFF")
                    || (request.texts.contains("row 7") && gateway.requestsFor("row 7") == 1)
                ? missed.apply(request)
                : null;

    Run job = world.job(with(rows("row", 50), "CUTOFF")).finish().assertRight();

    assertThat(gateway.arrivals).hasSize(51 + 2);
    assertThat(job.outcomes.get("CUTOFF")).asString().contains("OFF_SCHEMA");
  }

  @Test
  void aBadKeyBehindARouterThatMostlyAnswers429FailsTheJob() {
    gateway.refusalWords = "No deployments available for selected model, Try again in 5 seconds.";
    // LiteLLM passes on three refusals, and then rests the deployment.
    List<Double> refusedAt = new ArrayList<>();
    gateway.rule =
        _ -> {
          double now = world.time.seconds();
          boolean rests = refusedAt.size() >= 3 && now - refusedAt.get(refusedAt.size() - 3) < 5;
          return !rests && refusedAt.add(now) ? 401 : 429;
        };
    assertFailedFor(world.job(rows("row", 50)).finish(), "refused the API key");
  }

  @Test
  void aLimitInUnknownWordsIsQuotedWhileItsRowWaits() {
    gateway.refusalWords = "Body over 1 kB.";
    gateway.rule = request -> request.bytes() > 1000 ? 400 : 200;
    Run job = world.job(List.of("row", LONG_TEXT)).start();
    world.time.run(100);
    assertThat(job.ledger.waitingFor().orElseThrow())
        .contains("Body over 1 kB.", "max_input_bytes");
  }

  private static void assertFailedFor(Run run, String... words) {
    assertThat(run.error).hasMessageContainingAll(words);
    assertThat(Throwables.getRootCause(run.error))
        .isInstanceOfSatisfying(
            SqlException.class,
            error ->
                assertThat(error.state())
                    .isEqualTo(SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION));
  }

  @Test
  @KnownBug(value = "Z6006", failure = "expected: 20L but was: 0L")
  void aFallbackThatWritesTheFirstRepliesIsNotStoredAsTheModel() {
    gateway.signs = _ -> "pebble";
    world.query(rows("row", 20)).finish();
    gateway.signs = _ -> "quill";

    assertThat(world.query(rows("row", 20)).finish().stats().calls()).isEqualTo(20L);
  }
}
