package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.calls.batch.Delivery;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings.Cache;
import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored answer counts as missing exactly if it would fail as a live reply. */
class StoredThoughtsTest extends Simulated {
  private static final String NONE = "";
  private static final List<String> PIECES =
      List.of("", "", "", "</b>", "</i>", "[/url]", "x |> f", "</ponder>", "</think>", "[/THINK]");

  /** So many hits come first that most later asks leave their texts behind. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void storedAnswersPassTheSameTestAsLiveOnes(int seed) {
    start(seed, 2, new Quota(10_000, 0, 0, 0));
    var random = new Random(seed);
    List<String> texts =
        IntStream.range(0, 3000)
            .mapToObj(i -> i + " " + piece(random) + " " + piece(random))
            .toList();
    gateway.writes =
        request -> {
          String text = request.texts.getFirst();
          boolean early = Integer.parseInt(text.substring(0, text.indexOf(' '))) < 2850;
          return early ? "Late." : "Late. " + piece(new Random(text.hashCode() * 31L));
        };
    Run bought = ask(texts, NONE, Cache.ON, seed);
    Run stored = ask(texts, null, seed < 3 ? Cache.ONLY : Cache.ON, seed);
    Run live = ask(texts, null, Cache.OFF, seed);

    List<String> failed = texts.stream().filter(text -> !hasValue(live, text)).toList();
    assertThat(failed).hasSizeBetween(30, 99);
    for (String text : texts) {
      assertThat(hasValue(stored, text)).as(text).isEqualTo(hasValue(live, text));
      if (hasValue(stored, text)) {
        assertThat(stored.outcomes.get(text)).isEqualTo(bought.outcomes.get(text));
      }
    }
    assertThat(stored.stats().cacheHits()).isEqualTo(texts.size() - failed.size());
    // They were kept, so declaring that they hold no thought buys nothing.
    assertThat(ask(texts, NONE, Cache.ON, seed).stats().calls()).isZero();
  }

  private Run ask(List<String> texts, @Nullable String thoughtEnd, Cache cache, int seed) {
    Run run = world.query(texts);
    run.thoughtEnd = thoughtEnd;
    run.cache = cache;
    run.window = 50;
    run.attachments = seed % 3 == 2 ? _ -> List.of(MediaType.PNG) : null;
    assertThat(run.finish().error).isNull();
    return run;
  }

  private static String piece(Random random) {
    return PIECES.get(random.nextInt(PIECES.size()));
  }

  private static boolean hasValue(Run run, String text) {
    return run.outcomes.get(text) instanceof Answer.Value;
  }

  @Test
  void aMarkerThatIsDeclaredLaterReplacesOnlyTheAnswersThatHoldIt() {
    world.query(rows("clean", 10)).finish().assertRight();
    gateway.thought = "Hm. ANSWER: ";
    world.query(rows("leaked", 5)).finish();

    List<String> all = with(rows("clean", 10), rows("leaked", 5).toArray(String[]::new));
    Run declared = world.query(all).with(it -> it.thoughtEnd = "ANSWER:").finish().assertRight();

    assertThat(declared.stats().calls()).isEqualTo(5);
  }

  /** A second run of one job finds the first's random answers, as a refresh finds a view's. */
  @Test
  void aRandomAnswerIsNeverPassedOver() {
    gateway.thought = "Hm.</think>";
    gateway.neverRepeats = true;
    Run first = world.job(rows("row", 20)).with(it -> it.thoughtEnd = NONE);
    Run second = world.job(first.texts).with(it -> it.id = first.id);
    second.resumes = 1;
    for (Run run : List.of(first, second)) {
      run.reuseAnswers = false;
      run.finish();
      world.time.run(10);
    }

    assertThat(second.outcomes).hasSize(20).isEqualTo(first.outcomes);
    assertThat(gateway.arrivals).hasSize(20);
  }

  @Test
  void aModelThatAlwaysThinksStopsAJobThatNamesBothDeclarations() {
    gateway.thought = "<ponder>Hm.</ponder>";
    Run job = world.job(rows("row", 20_000)).with(it -> it.window = 200).finish();

    assertThat(job.error).hasMessageContainingAll("inputs in a row failed", "'none'", "'</think>'");
    assertThat(job.outcomes.values()).noneMatch(Answer.Value.class::isInstance);
  }

  @Test
  void aBatchsAnswersReplaceStoredOnesThatHoldAThought() {
    start(1, new Quota(1000, 0, 0, 0));
    List<String> texts = rows("row", 20);
    gateway.thought = "Hm.</think>";
    gateway.slowdown = _ -> 2;
    Run earlier = world.query(texts).with(it -> it.thoughtEnd = NONE).start();
    world.time.run(1);
    List<CallKey> keys = List.copyOf(world.workers.getFirst().answers.pursued().keySet());
    earlier.finish();

    Run job = world.job(List.of()).keptOpen();
    world.time.run(1);
    Instant surveyed = job.context.now();
    Model model = job.site(0).model();
    var purchase =
        new BatchTask.Purchase(job.context, model, surveyed, surveyed.plus(Duration.ofHours(1)));
    List<Delivery.Item> items =
        keys.stream().map(key -> new Delivery.Item(key, new byte[] {'a'}, null, false, 0)).toList();
    var delivery = new Delivery(purchase, job.function.question(List.of()), "", false, items);
    world.time.await(world.workers.getFirst().path.owner.keep(delivery));

    assertThat(world.time.await(job.askOn(world.coordinator, texts)))
        .containsOnly(new Answer.Value("a"));
    assertThat(gateway.arrivals).hasSameSizeAs(texts);
  }
}
