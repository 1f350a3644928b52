package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Pursuit;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.flight.VectorSpaceFiles;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who shares an answer and who pays for it, and gateways that go away or change their model. */
class GatewaysTest extends Simulated {
  private static final List<String> TEXTS = rows("row", 100);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theFallbackIsUsedOnlyWhileTheFirstGatewayIsDown(boolean unreachable) {
    List<String> texts = rows("row", 60_000);
    Run job =
        world.job(texts).with(run -> run.fallback = true).with(run -> run.window = 2000).start();
    world.time.run(3);
    assertThat(world.spare.arrivals).isEmpty();

    gateway.unreachable = unreachable;
    gateway.failShare = 1;
    world.query(rows("mine", 5)).with(run -> run.fallback = true).finish().assertRight();
    world.time.run(20);
    assertThat(world.spare.arrivals).hasSizeGreaterThan(15_000);

    gateway.unreachable = false;
    gateway.failShare = 0;
    world.time.run(12);
    int borrowed = world.spare.arrivals.size();
    job.finish().assertRight();
    assertThat(world.spare.arrivals).hasSize(borrowed);
    assertThat(world.query(texts).finish().assertRight().stats().calls()).isZero();
  }

  @Test
  void aQueuedCallThatARivalWasToldNotToWaitForTakesTheRivalsAnswer() {
    start(1, new Quota(20, 0, 0, 0));
    Run job =
        world.job(rows("row", 200)).with(run -> run.function = ModelFunction.COMPLETE).start();
    world.time.run(5);
    Stored model =
        world.store.answers.values().stream()
            .filter(each -> each.value().length > 5)
            .findAny()
            .orElseThrow();
    var theirs =
        new Stored(model.storedAtMillis(), model.expiresAtMillis(), 1, "theirs".getBytes(UTF_8));

    Set<CallKey> overtaken = new HashSet<>();
    AnswerStore answers = world.workers.getLast().answers;
    answers
        .pursued()
        .forEach(
            (key, call) -> {
              if (!call.isWorthAwaiting() && overtaken.add(key) && overtaken.size() % 2 == 0) {
                answers.put(CacheNamespace.of(job.site(0).model()), key, theirs);
              }
            });
    job.finish();

    assertThat(overtaken).hasSizeGreaterThan(50);
    assertThat(job.answered).isEqualTo(200);
    assertThat(gateway.arrivals).hasSize(200 - overtaken.size() / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aViewAndAJobBuyEachTextOnceThoughTheirQueuesAreLong(boolean viewFirst) {
    start(1, new Quota(50, 0, 0, 0));
    gateway.medianSeconds = 1;
    List<String> texts = rows("row", 1000);
    Run view = world.job(texts).with(run -> run.view = new Model.Cache(7, Duration.ofDays(365)));
    Run job = world.job(texts);

    (viewFirst ? view : job).start();
    world.time.run(5);
    (viewFirst ? job : view).finish().assertRight();
    (viewFirst ? view : job).finish().assertRight();

    assertThat(gateway.arrivals.size()).isEqualTo(texts.size());
    assertThat(world.time.seconds()).isLessThan(35);
  }

  @Test
  void nothingIsBoughtThatAnotherStatementStoredDuringTheLookUp() {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.medianSeconds = 1;
    gateway.spread = 0;
    Run view =
        world.job(TEXTS).with(run -> run.view = new Model.Cache(7, Duration.ofDays(365))).start();
    world.time.run(0.6);
    world.store.lookUpNanos = Timeline.nanos(1);

    world.job(TEXTS).finish().assertRight();
    view.finish().assertRight();

    assertThat(gateway.arrivals.size()).isEqualTo(TEXTS.size());
  }

  @Test
  void aJobWhoseGatewayIsDroppedFailsAndSaysSo() {
    Run job = world.job(rows("row", 10_000)).start();
    world.time.run(1);
    world.control.dropped.add("main");
    world.control.changed();

    assertThat(job.finish().error).hasMessageContaining("gateway \"main\" was dropped");
  }

  @Test
  void answersCanBeKeptToEachUser() {
    for (String user : List.of("ana", "bo", "ana")) {
      world
          .query(TEXTS)
          .with(run -> run.user = user)
          .with(run -> run.sharing = Model.Sharing.USER)
          .finish()
          .assertRight();
    }

    assertThat(gateway.arrivals).hasSize(200);
  }

  @Test
  void withoutReuseEachRowIsAskedEvenAtTemperatureZero() {
    world
        .query(Collections.nCopies(20, "same"))
        .with(run -> run.reuseAnswers = false)
        .finish()
        .assertRight();

    assertThat(gateway.arrivals).hasSize(20);
  }

  @Test
  void aSharerPaysForTheAnswersOfASenderThatLeft() {
    gateway.medianSeconds = 5;
    Run sender = world.query(TEXTS).start();
    world.time.run(0.5);
    Run sharer = world.query(TEXTS).start();
    world.time.run(0.5);
    sender.cancel();
    sharer.finish().assertRight();

    assertThat(gateway.arrivals).hasSize(100);
    assertThat(world.daily.inputTokens())
        .isEqualTo(gateway.arrivals.stream().mapToLong(each -> each.inputTokens).sum());
    assertThat(sharer.stats().outputTokens()).isEqualTo(500);
  }

  @Test
  void abandonedRequestsAreBilled() {
    gateway.medianSeconds = 5;
    Run query = world.query(TEXTS).start();
    world.time.run(0.5);
    query.cancel();
    query.finish();

    assertThat(world.daily.inputTokens())
        .isPositive()
        .isEqualTo(gateway.arrivals.stream().mapToLong(each -> each.inputTokens).sum());
  }

  @Test
  void aCostLimitRefusesAModelWithoutPricesButNotItsStoredAnswers() {
    Consumer<Run> limited =
        run -> run.budget = new ModelSettings.Budget(Long.MAX_VALUE, Long.MAX_VALUE, 5);
    assertThat(world.query(TEXTS).with(run -> run.price = 0).with(limited).finish().error)
        .hasMessageContaining("no input_price");
    assertThat(gateway.arrivals).isEmpty();

    world.query(TEXTS).with(run -> run.price = 0).finish().assertRight();
    world.query(TEXTS).with(run -> run.price = 0).with(limited).finish().assertRight();
  }

  /** Each step may lose one of the two folders, and is served by a worker that knows nothing. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void noLostRecordLetsAnotherModelsVectorsIn(int seed) {
    start(seed, 1, new Quota(1000, 0, 0, 0));
    var random = new Random(seed * 7919L);
    for (int step = 0; step < 8; step++) {
      boolean other = step > 0 && random.nextBoolean();
      gateway.dimensions = other ? 8 : 4;

      Run run = world.query(List.of("text " + step));
      run.function = ModelFunction.EMBED;
      if (other) {
        assertThat(run.finish().error).hasMessageContaining("cannot be compared");
      } else {
        run.finish().assertRight();
      }

      String lost = VectorSpaceFiles.FOLDERS.get(random.nextInt(2));
      world.objects.list(lost).forEach(file -> world.objects.delete(file.key()));
      List.copyOf(world.workers).forEach(world::kill);
      world.addWorker();
      world.time.run(5);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void vectorsOfAnotherModelOrSizeAreNeverMixedWithTheStoredOnes(boolean size) {
    Consumer<Run> embed = run -> run.function = ModelFunction.EMBED;
    world.query(List.of("my parcel")).with(embed).finish().assertRight();
    List.copyOf(world.workers).forEach(world::kill);
    world.addWorker();
    gateway.dimensions = size ? 8 : 4;
    gateway.servedBy = size ? "quill-1" : "quill-2";

    assertThat(world.query(List.of("my password")).with(embed).finish().error)
        .hasMessageContaining("CLEAR MODEL CACHE");

    gateway.dimensions = 4;
    gateway.servedBy = "quill-1";
    assertThat(
            world.query(List.of("my password")).with(embed).finish().assertRight().stats().calls())
        .isOne();
  }

  @Test
  void aStoredVectorThatAViewCannotUseIsNotBoughtUnderModelCacheOnly() {
    Consumer<Run> embed = run -> run.function = ModelFunction.EMBED;
    Consumer<Run> view = run -> run.view = new Model.Cache(7, Duration.ofDays(365));
    world.query(List.of("my parcel")).with(embed).finish().assertRight();
    gateway.dimensions = 8;
    world.query(List.of("my password")).with(embed.andThen(view)).finish();
    int arrivals = gateway.arrivals.size();

    Run reader = world.query(List.of("my parcel")).with(embed.andThen(view));
    reader.cache = ModelSettings.Cache.ONLY;

    assertThat(reader.finish().error).isNull();
    assertThat(gateway.arrivals).hasSize(arrivals);
  }

  @Test
  void answersWaitForASlowLinkWithinBounds() {
    gateway.dimensions = 1536;
    world.network.bytesPerSecond = 2e6;
    world.quota().quota = new Quota(10, 0, 0, 0);
    for (int pass = 0; pass < 2; pass++) {
      Run job =
          world.job(rows("row", 30_000)).with(run -> run.function = ModelFunction.EMBED).start();
      while (!job.hasEnded()) {
        world.time.run(0.1);
        assertThat(world.bufferedBytes()).isLessThan(3 * World.MEMORY_BYTES / 2);
      }
      job.assertRight();
    }

    assertThat(world.network.mostQueuedBytes).isLessThan(2 << 20);
  }

  @Test
  void askingAfreshReplacesAnswersThatWereStoredWhileAClockWasAhead() {
    long ahead = Duration.ofHours(2).toMillis();
    world.time.clockSkewMillis = ahead;
    world.query(TEXTS).finish();
    world.time.clockSkewMillis = 0;

    Run afresh = world.query(TEXTS).with(run -> run.cache = ModelSettings.Cache.OFF).finish();

    assertThat(afresh.assertRight().stats().calls()).isEqualTo(TEXTS.size());
    world.time.run(1);
    assertThat(world.store.answers.values())
        .filteredOn(stored -> stored.replaces() && stored.storedAtMillis() > ahead)
        .hasSize(TEXTS.size());
  }

  @Test
  void aVectorThatWaitsForTheStoreIsNotAskedForAgain() {
    world.storeNanos = Timeline.nanos(20);

    world
        .query(TEXTS)
        .with(run -> run.function = ModelFunction.EMBED)
        .with(run -> run.hedging = true)
        .finish()
        .assertRight();
    int withASlowStore = gateway.arrivals.size();
    start();
    world
        .query(TEXTS)
        .with(run -> run.function = ModelFunction.EMBED)
        .with(run -> run.hedging = true)
        .finish()
        .assertRight();

    assertThat(withASlowStore).isEqualTo(gateway.arrivals.size());
  }

  @Test
  void anAnswerDatesFromItsRequestSoALateOneReplacesNoOther() {
    gateway.slowdown = _ -> 30;
    world.job(List.of("row")).finish().assertRight();
    long receivedAt = world.time.loop(() -> true, _ -> 0).epochMillis();
    world.time.run(1);

    assertThat(world.store.answers.values())
        .filteredOn(stored -> stored.value().length > 1)
        .singleElement()
        .matches(stored -> stored.storedAtMillis() < receivedAt - 29_000);
  }

  @Test
  void noOtherWorkerWaitsForCallsThatAreQueuedBehindAnOutage() {
    gateway.unreachable = true;
    world.job(TEXTS).start();
    world.time.run(10);

    assertThat(world.pursuits()).hasSize(TEXTS.size()).noneMatch(Pursuit::isWorthAwaiting);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aViewAndAQueryAtOneMomentPayOnce(boolean viewFirst) {
    gateway.medianSeconds = 3;
    Run view = world.job(TEXTS).with(run -> run.view = new Model.Cache(7, Duration.ofDays(365)));
    Run query = world.query(TEXTS);
    (viewFirst ? view : query).start();
    world.time.run(0.02);
    (viewFirst ? query : view).finish().assertRight();
    (viewFirst ? view : query).finish().assertRight();

    assertThat(gateway.arrivals).hasSize(TEXTS.size());
  }

  @Test
  void aQueryBuysForItselfOnceTheViewThatItWaitedForIsCancelled() {
    gateway.slowdown = _ -> 100;
    Run view =
        world.job(TEXTS).with(run -> run.view = new Model.Cache(7, Duration.ofDays(365))).start();
    world.time.run(2);
    gateway.slowdown = _ -> 0;
    Run query = world.query(TEXTS).start();
    world.time.after(Timeline.nanos(1), view::cancel);

    assertThat(query.finish().assertRight().seconds).isLessThan(5);
  }
}
