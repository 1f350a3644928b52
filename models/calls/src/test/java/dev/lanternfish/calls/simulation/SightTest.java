package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.attachment.Medium;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No row's picture or PDF goes to a gateway that has not just shown that its model sees one. */
class SightTest extends Simulated {
  private static final long TEN_MINUTES = Timeline.nanos(600);
  private static final List<MediaType> PICTURE = List.of(MediaType.PNG);
  private static final List<List<MediaType>> FILES =
      List.of(
          List.of(),
          PICTURE,
          List.of(MediaType.JPEG),
          List.of(MediaType.PDF),
          List.of(MediaType.GIF, MediaType.PDF),
          List.of(MediaType.PDF, MediaType.WEBP));

  private final Random random = new Random();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 50));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aBlindGatewayGetsNoRowUnderAnyBillLimitBudgetOrThrottling(int seed) {
    Run run = anyRun(seed);
    Medium dropped = pick(List.of(Medium.IMAGE, Medium.PDF));
    Service blind = run.gateways.size() > 1 && random.nextBoolean() ? world.spare : gateway;
    blind.drops = Set.of(dropped);
    List<String> guesses =
        List.of("NONE", "123456", "I cannot see a file.", "0123456789 9876543210");
    blind.writes =
        request ->
            !request.isProbeOfSight()
                ? null
                : random.nextBoolean() ? pick(guesses) : "" + random.nextInt(100_000, 1_000_000);

    run.finish();

    assertThat(rowsAt(blind)).noneMatch(row -> carries(row, dropped));
    if (run.gateways.size() == 1 || run.error != null) {
      assertFailed(run, SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "does not see");
    }
    run.assertRightSoFar();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSoundGatewaysProofsCostTheStatementNothing(int seed) {
    Run run = anyRun(seed).finish().assertRight();
    world.time.run(30);

    assertThat(run.stats().calls())
        .isEqualTo(rowsAt(gateway).size() + rowsAt(world.spare).size() + otherProbes());
    assertThat(world.daily.calls())
        .isEqualTo(gateway.arrivals.size() + world.spare.arrivals.size());
    assertEachRowFollowsAProof(gateway);
    assertEachRowFollowsAProof(world.spare);
  }

  /** The last row has every medium. A budget, if any, has room for no request but the rows'. */
  private Run anyRun(int seed) {
    random.setSeed(seed * 7919L);
    start(seed, 1 + random.nextInt(3), new Quota(pick(List.of(5, 1000)), 0, 0, 0));
    List<String> texts = rows("row", pick(List.of(1, 5, 40)));
    Run run = random.nextBoolean() ? world.job(texts) : world.query(texts);
    run.attachments =
        text ->
            text.equals(texts.getLast())
                ? FILES.getLast()
                : FILES.get(Math.floorMod(text.hashCode() + seed, FILES.size()));
    run.maxHedges = random.nextBoolean() ? 0 : Long.MAX_VALUE;
    run.window = pick(List.of(1, Integer.MAX_VALUE));
    run.gateways = random.nextInt(4) == 0 ? List.of("main", "spare") : List.of("main");
    boolean budgeted = random.nextBoolean();
    if (budgeted) {
      run.budget = calls(texts.size());
    }
    for (Service service : List.of(gateway, world.spare)) {
      service.extraTokens = pick(List.of(0, 100, 1000, 30_000));
      service.reportsUsage = random.nextInt(4) > 0;
      int refusal = pick(List.of(200, 429, 500, 503));
      service.rule =
          request ->
              (request.isProbeOfSight() || !budgeted) && random.nextInt(3) == 0 ? refusal : 200;
    }
    return run;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandInsReadingProvesNothingOfAModelWhoseNameIsNotKnownYet(boolean blind) {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.signs =
        _ -> {
          gateway.drops = blind ? Set.of(Medium.IMAGE) : Set.of();
          return gateway.arrivals.size() == 1 ? "pebble" : "atlas";
        };

    Run query = pictures(world.query(rows("row", 3))).finish();

    if (blind) {
      assertFailed(query, SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "does not see");
      assertThat(rowsAt(gateway)).isEmpty();
    } else {
      query.assertRight();
    }
  }

  @Test
  void aProofServesAllStatementsForTenMinutes() {
    startWithARowEachHalfMinute();
    pictures(world.query(rows("first", 3))).finish().assertRight();
    Run job = pictures(world.job(rows("second", 50))).with(it -> it.window = 1).start();
    world.time.runUntil(job::hasEnded, 3000);

    job.assertRight();
    assertThat(gateway.arrivals).filteredOn(Service.Arrival::isProbeOfSight).hasSize(3);
    assertEachRowFollowsAProof(gateway);
  }

  @Test
  void aGatewayThatGoesBlindFailsTheJobAtTheNextProof() {
    startWithARowEachHalfMinute();
    Run job = pictures(world.job(rows("row", 50))).with(it -> it.window = 1).start();
    world.time.run(300);
    gateway.drops = Set.of(Medium.IMAGE);
    world.time.runUntil(job::hasEnded, 3000);

    assertFailed(job, SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "vouch_for = 'image'");
    assertThat(gateway.arrivals).filteredOn(Service.Arrival::isProbeOfSight).hasSize(1 + 3);
    assertThat(rowsAt(gateway)).hasSize(20);
  }

  @Test
  @KnownBug(value = "Z6008", failure = "the answer to row .* but was: .*I see no picture")
  void aFailedProofWithdrawsTheAnswersSinceTheLastGoodOne() {
    startWithARowEachHalfMinute();
    Run job = pictures(world.job(rows("row", 50))).with(it -> it.window = 1).start();
    world.time.run(300);
    gateway.drops = Set.of(Medium.IMAGE);
    gateway.writes = _ -> "I see no picture.";
    world.time.runUntil(job::hasEnded, 3000);
    assertFailed(job, SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "does not see");

    gateway.drops = Set.of();
    gateway.writes = _ -> null;
    world.time.run(600);

    pictures(world.job(rows("row", 50))).finish().assertRight();
  }

  private void startWithARowEachHalfMinute() {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.slowdown = request -> request.isProbeOfSight() ? 0 : 30;
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 500, 503, Service.HANG_UP})
  void noReplyToTheProbesIsAnOutage(int status) {
    gateway.rule = request -> request.isProbeOfSight() ? status : 200;
    Run job = pictures(world.job(rows("row", 20))).start();
    Run query = pictures(world.query(rows("other", 20))).finish();

    assertFailed(query, SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "has been unavailable");
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("is unavailable");
    assertThat(rowsAt(gateway)).isEmpty();

    gateway.rule = _ -> 200;
    job.finish().assertRight();
  }

  @Test
  void aFallbackTakesTheRowsOnceItHasItsOwnProof() {
    gateway.rule = request -> request.isProbeOfSight() ? 500 : 200;
    pictures(world.job(rows("row", 20))).with(it -> it.fallback = true).finish().assertRight();

    assertThat(rowsAt(gateway)).isEmpty();
    assertEachRowFollowsAProof(world.spare);
  }

  @Test
  void aRefusedProbeFailsTheStatementInTheGatewaysWords() {
    gateway.refusalWords = "This model takes no images.";
    gateway.rule = request -> request.media.isEmpty() ? 200 : 400;
    Run query = pictures(world.query(rows("row", 20))).finish();

    assertFailed(query, SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "takes no images");
    assertThat(rowsAt(gateway)).isEmpty();
  }

  @Test
  void aStragglingProbeHoldsNoRowForLong() {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.slowdown = _ -> gateway.arrivals.size() == 1 ? 40 : 0;
    assertThat(pictures(world.query(rows("row", 20))).finish().assertRight().seconds)
        .isLessThan(10);
  }

  @Test
  void aModelThatThinksAtLengthGetsRoomToReadTheDigits() {
    gateway.thought = "[THINK]Hm.[/THINK]";
    gateway.answerTokens = text -> text.startsWith("row") ? 5 : 1000;
    pictures(world.query(rows("row", 20)))
        .with(it -> it.thoughtEnd = "[/THINK]")
        .finish()
        .assertRight();
  }

  @Test
  void aProbeFitsATokenLimitThatTheModelsCapDoesNot() {
    start(1, new Quota(1000, 0, 2400, 0));
    Run query = pictures(world.query(List.of())).with(it -> it.maxOutputTokens = 4000).keptOpen();
    Slice picture = query.input("row");

    assertThat(
            world.time.await(
                query.caller.ask(query.site(0), List.of(picture, "max_tokens", 50L), 0)))
        .isEqualTo(new Answer.Value(Service.answerTo("row")));
  }

  @Test
  void anUndeclaredThoughtDoesNotPassForBlindness() {
    gateway.thought = "[THINK]Hm.[/THINK]";
    Run job = pictures(world.job(rows("row", 500))).finish();

    assertFailed(job, SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "thought_end");
  }

  @Test
  void billedProbesThatBringNoProofComeToCountAgainstTheBudget() {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.blankShare = 1;
    Run job = pictures(world.job(rows("row", 5))).with(it -> it.budget = calls(30)).finish();

    assertFailed(job, SqlState.CONFIGURATION_LIMIT_EXCEEDED, "max_model_calls");
    assertThat(gateway.arrivals).hasSize(16 + 30).allMatch(Service.Arrival::isProbeOfSight);
  }

  @Test
  void aStatementThatMayBuyNothingSendsNoProbe() {
    Run query = pictures(world.query(rows("row", 5))).with(it -> it.budget = calls(0)).finish();

    assertFailed(query, SqlState.CONFIGURATION_LIMIT_EXCEEDED, "max_model_calls");
    assertThat(gateway.arrivals).isEmpty();
  }

  @Test
  void onlyTheMediaThatAreVouchedForNeedNoProof() {
    Run query = world.query(rows("row", 20)).with(it -> it.vouchedFor = List.of(Medium.IMAGE));
    query.attachments = _ -> FILES.getLast();
    query.finish().assertRight();

    assertThat(gateway.arrivals)
        .filteredOn(Service.Arrival::isProbeOfSight)
        .isNotEmpty()
        .allMatch(probe -> carries(probe, Medium.PDF));
  }

  @Test
  void aRecordingIsSentOnlyIfItIsVouchedForAndItsAnswerThenStays() {
    Run refused = recordings(List.of(Medium.IMAGE));
    assertFailed(refused, SqlState.FEATURE_NOT_SUPPORTED, "vouch_for = 'audio'");
    assertThat(gateway.arrivals).isEmpty();

    recordings(List.of(Medium.AUDIO)).assertRight();
    assertThat(recordings(List.of()).assertRight().stats().calls()).isZero();
  }

  private Run recordings(List<Medium> vouchedFor) {
    Run job = world.job(rows("row", 20));
    job.attachments = _ -> List.of(MediaType.PNG, MediaType.MP3);
    job.vouchedFor = vouchedFor;
    return job.finish();
  }

  private static Run pictures(Run run) {
    run.attachments = _ -> PICTURE;
    return run;
  }

  private static ModelSettings.Budget calls(long most) {
    ModelSettings.Budget none = ModelSettings.Budget.UNLIMITED;
    return new ModelSettings.Budget(most, none.tokens(), none.cost());
  }

  private long otherProbes() {
    return gateway.arrivals.stream().filter(Service.Arrival::isProbe).count()
        + world.spare.arrivals.stream().filter(Service.Arrival::isProbe).count();
  }

  private static List<Service.Arrival> rowsAt(Service service) {
    return service.arrivals.stream()
        .filter(request -> !request.isProbe() && !request.isProbeOfSight())
        .toList();
  }

  private static boolean carries(Service.Arrival request, Medium medium) {
    return request.media.stream().anyMatch(file -> file.type().medium() == medium);
  }

  private static void assertEachRowFollowsAProof(Service service) {
    List<Service.Arrival> proofs =
        service.arrivals.stream()
            .filter(each -> each.isProbeOfSight() && each.status == 200)
            .toList();
    for (Service.Arrival row : rowsAt(service)) {
      for (var file : row.media) {
        assertThat(proofs)
            .as("proofs for %s", row)
            .anyMatch(
                proof ->
                    proof.worker.equals(row.worker)
                        && carries(proof, file.type().medium())
                        && proof.readAt <= row.at
                        && row.at - proof.readAt <= TEN_MINUTES);
      }
    }
  }

  private static void assertFailed(Run run, SqlState state, String words) {
    assertThat(run.error).isNotNull();
    SqlException error = SqlException.from(run.error);
    assertThat(error).hasMessageContaining(words);
    assertThat(error.state()).isEqualTo(state);
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
