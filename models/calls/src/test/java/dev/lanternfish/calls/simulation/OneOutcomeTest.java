package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.outcomes.OutcomeStorage;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings.Cache;
import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tables of outcomes, with a model that never repeats itself. Each {@link Run} checks every row
 * against the first with its text. {@code -Dseeds=1000} searches further.
 */
class OneOutcomeTest extends Simulated {
  private static final List<String> TEXTS = rows("row", 120);

  @Test
  void eachStatementHasOneOutcomeForATextUnderRandomFaults() {
    int replays = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 20); seed++) {
      start(seed, 3, new Quota(200, 0, 0, 0));
      assertThatCode(this::runUnderFaults).as("seed " + seed).doesNotThrowAnyException();
      replays +=
          world.runs.stream().filter(run -> !run.kept.isEmpty()).mapToInt(run -> run.replays).sum();
    }
    assertThat(replays).as("losses after a save").isPositive();
  }

  private void runUnderFaults() {
    SplittableRandom random = world.time.random;
    gateway.neverRepeats = true;
    gateway.refusesAtFirst = true;
    world.newsNanos = Timeline.nanos(0.5);
    for (int i = 0; i < 4; i++) {
      List<String> texts = random.ints(400, 0, TEXTS.size()).mapToObj(TEXTS::get).toList();
      Run run = i % 2 == 0 ? world.job(texts) : world.query(texts);
      run.cache = i == 0 ? Cache.ON : Cache.values()[random.nextInt(3)];
      run.window = run.cache == Cache.ONLY ? 1 : 4;
      run.sites = 2;
      run.central = i == 3;
      run.keptOpen();
    }
    for (int step = 0; step < 12; step++) {
      world.time.run(random.nextDouble(random.nextBoolean() ? 0.1 : 2));
      strike(world.runs.get(2 * random.nextInt(2)), random);
    }
    world.network.lost = Set.of();
    for (Run run : world.runs) {
      world.time.runUntil(() -> run.answered == run.texts.size(), 300);
      assertThat(run.answered)
          .as("the rows of %s, which ended with %s", run.id, run.error)
          .isEqualTo(run.texts.size());
      assertThat(run.central && run.replays > 0).as("a small query is replayed").isFalse();
      run.cancel();
    }
    world.time.run(3);
    assertThat(world.workers).allMatch(worker -> worker.homes.isEmpty());
  }

  private void strike(Run job, SplittableRandom random) {
    World.Node worker = world.workers.get(random.nextInt(world.workers.size()));
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> job.save();
      case 3 -> job.takeOver();
      case 4, 5 -> {
        world.control.mostOwners = random.nextInt(1, 4);
        world.control.changed();
      }
      case 6 -> {
        for (World.Node lost : List.copyOf(world.workers.subList(0, random.nextInt(1, 4)))) {
          world.addWorker();
          world.kill(lost);
        }
      }
      case 7 -> worker.cutOffFromStore = true;
      case 8 -> world.control.leases.lapse(job.id);
      default ->
          world.network.lost =
              Set.of(
                  "outcomes." + List.of("claim", "enter", "save", "ended").get(random.nextInt(4)));
    }
  }

  @Test
  void aSmallQueryKeepsItsOutcomesThoughEveryWorkerIsLost() {
    gateway.neverRepeats = true;
    Run query = answered(world.query(TEXTS).keptOpen());
    world.query(TEXTS).with(run -> run.cache = Cache.OFF).finish();
    List<World.Node> old = List.copyOf(world.workers);
    world.addWorker();
    old.forEach(world::kill);
    world.time.run(2);

    for (World.Node asker : List.of(world.coordinator, world.workers.getFirst())) {
      assertThat(world.time.await(query.askOn(asker, TEXTS)))
          .isEqualTo(TEXTS.stream().map(query.outcomes::get).toList());
    }
    assertThat(query.replays).isZero();
    assertThat(gateway.arrivals).hasSize(2 * TEXTS.size());
    assertThat(world.network.called.keySet()).doesNotContain("outcomes.claim");
  }

  @Test
  void askersOnManyNodesGetOneOutcomeFromOwnersThatDisagree() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 20); seed++) {
      start(seed, 3, new Quota(200, 0, 0, 0));
      SplittableRandom random = world.time.random;
      gateway.neverRepeats = true;
      Run query = world.query(List.of()).keptOpen();
      List<CompletableFuture<List<Answer>>> asked = new ArrayList<>();
      for (World.Node asker : world.workers) {
        world.network.lost = random.nextBoolean() ? Set.of("outcomes.enter-centrally") : Set.of();
        asked.add(query.askOn(asker, TEXTS));
        world.time.run(random.nextDouble(1));
        world.network.lost = random.nextBoolean() ? Set.of("outcomes.enter-centrally") : Set.of();
        world.query(TEXTS).with(run -> run.cache = Cache.OFF).finish();
      }
      asked.add(query.askOn(world.coordinator, TEXTS));
      world.network.lost = Set.of();

      assertThat(asked.stream().map(world.time::await).distinct()).as("seed " + seed).hasSize(1);
    }
  }

  @Test
  void aWorkerThatIsCutOffFromTheStoreSavesAndLoadsThroughTheCoordinator() {
    gateway.neverRepeats = true;
    world.workers.getFirst().cutOffFromStore = true;
    Run job = answered(world.job(TEXTS).keptOpen());
    double before = world.time.seconds();

    world.time.await(job.save());

    assertThat(world.time.seconds() - before).isLessThan(4);
    assertThat(job.kept).hasSameSizeAs(TEXTS);
    world.query(TEXTS).with(run -> run.cache = Cache.OFF).finish();
    job.takeOver();
    assertThat(answered(job).outcomes).isEqualTo(job.kept);
  }

  @Test
  void asksThatWaitForALoadGoOnThoughTheirWorkerForgetsTheTable() {
    Run job = answered(world.job(TEXTS).keptOpen());
    world.time.await(job.save());
    world.storeNanos = Timeline.nanos(60);
    world.network.lost = Set.of("outcomes.ended");

    job.takeOver();
    world.time.run(15);
    world.storeNanos = Timeline.nanos(0.02);
    world.network.lost = Set.of();

    assertThat(answered(job).outcomes).isEqualTo(job.kept);
  }

  @ParameterizedTest
  @EnumSource(names = {"ON", "OFF"})
  void afterATakeoverOnlyNewCallsAreBoughtWhileTheTableLoads(Cache cache) {
    gateway.neverRepeats = true;
    Run job = answered(world.job(TEXTS).with(run -> run.cache = cache).keptOpen());
    world.time.await(job.save());
    world.query(TEXTS).with(run -> run.cache = Cache.OFF).finish();
    int before = gateway.arrivals.size();
    world.storeNanos = Timeline.nanos(2.5);
    world.network.lost = Set.of("outcomes.ended");

    job.takeOver();
    List<String> fresh = rows("fresh", 50);
    var answers = job.askOn(world.coordinator, fresh);
    world.time.run(2);

    assertThat(gateway.arrivals).hasSize(before + fresh.size());
    assertThat(answers).isNotDone();
    assertThat(job.answered).isZero();
    assertThat(answered(job).outcomes).isEqualTo(job.kept);
    assertThat(world.time.await(answers)).allMatch(Answer.Value.class::isInstance);
    assertThat(gateway.arrivals).hasSize(before + fresh.size());
  }

  @Test
  void aHomeThatDoesNotAnswerIsFencedOff() {
    Run job = answered(world.job(TEXTS).keptOpen());
    world.network.lost = Set.of("outcomes.save");

    world.time.await(job.save());
    world.time.run(0.1);

    assertThat(job.kept).isEmpty();
    assertThat(answered(job).replays).isOne();
    assertThat(gateway.arrivals).hasSameSizeAs(TEXTS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20, -1})
  void aDamagedFileOfOutcomesFailsTheJobByName(int position) {
    gateway.neverRepeats = true;
    Run job = answered(world.job(TEXTS).keptOpen());
    world.time.await(job.save());
    world.query(TEXTS).with(run -> run.cache = Cache.OFF).finish();
    String file = world.objects.list("jobs/").getFirst().key();
    byte[] bytes = world.objects.get(file).orElseThrow();
    bytes[Math.floorMod(position, bytes.length)] ^= 1;
    world.objects.replace(file, bytes);

    job.takeOver();

    assertThat(job.finish().error).hasMessageContaining(file).hasMessageContaining("is damaged");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeTableSpillsToTheStoreAndLeavesNothingThere(boolean central) {
    gateway.neverRepeats = true;
    gateway.suffix = "x".repeat(50_000);
    List<String> texts = rows("row", 400);
    Run query = answered(world.query(texts).with(run -> run.central = central).keptOpen());
    assertThat(world.objects.list("outcomes/")).isNotEmpty();
    world.query(texts).with(run -> run.cache = Cache.OFF).finish();

    List<Answer> again = world.time.await(query.askOn(world.coordinator, texts));

    assertThat(again.equals(texts.stream().map(query.outcomes::get).toList())).isTrue();
    query.cancel();
    world.time.run(2);
    assertThat(world.objects.list("outcomes/")).isEmpty();
  }

  @Test
  void erasingAModelsAnswersErasesThoseThatAStoppedJobKept() {
    Run job = answered(world.job(TEXTS).keptOpen());
    Run other = world.job(TEXTS).with(run -> run.view = new Model.Cache(7, Duration.ofDays(1)));
    world.time.await(job.save());
    world.time.await(answered(other.keptOpen()).save());
    job.cancel();

    OutcomeStorage.erase(world.objects, CacheNamespace.of(job.site(0).model()));

    assertThat(world.objects.list("jobs/"))
        .isNotEmpty()
        .allMatch(file -> file.key().startsWith("jobs/" + other.id + "/"));
  }

  private Run answered(Run run) {
    assertThat(world.time.runUntil(() -> run.answered == run.texts.size(), 60)).isTrue();
    return run;
  }
}
