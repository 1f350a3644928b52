package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.ModelSettings.Cache;
import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Small eager queries go round an owner that is late, before the leader has found it slow. {@code
 * -Dseeds=1000} searches further.
 */
class LateOwnerTest extends Simulated {
  private static final int SEEDS = Integer.getInteger("seeds", 15);
  private static final int QUOTA = 2000;

  @BeforeEach
  void startEightOwners() {
    start(8, new Quota(QUOTA, 0, 0, 0));
  }

  private Run query(List<String> texts) {
    return world.query(texts).with(run -> run.eager = true);
  }

  /** The owner then runs for a tenth of each period. */
  private World.Node starve(double periodSeconds) {
    World.Node victim = world.workers.getFirst();
    world.network.starvedPeriod = Timeline.nanos(periodSeconds);
    world.network.starved = Set.of(victim.member.peer());
    return victim;
  }

  /** Starts a query of new texts every half second, and gives their waits. */
  private List<Double> waitsOfQueries(int count, Consumer<Run> options) {
    List<Run> queries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      queries.add(query(rows("question " + world.runs.size(), 100)).with(options).start());
      world.time.run(0.5);
    }
    return queries.stream().map(run -> run.finish().assertRight().seconds).toList();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 4, 30})
  void queriesSoonStopWaitingForALateOwner(double periodSeconds) {
    double calm = waitsOfQueries(8, _ -> {}).stream().max(Double::compare).orElseThrow();
    world.time.run(30 - world.time.seconds() % 30 + periodSeconds / 10);
    starve(periodSeconds);

    List<Double> waits = waitsOfQueries(20, _ -> {});

    assertThat(waits).allMatch(wait -> wait < calm + 3);
    assertThat(waits.subList(5, 20)).allMatch(wait -> wait < calm + 1.2);
    world.network.starved = Set.of();
  }

  @Test
  void withoutFaultsEveryAnswerIsStoredAndNoneBoughtTwice() {
    for (int seed = 0; seed < SEEDS; seed++) {
      start(seed, 2 + seed % 7, new Quota(QUOTA, 0, 0, 0));
      world.job(rows("row", 3000)).start();
      query(rows("asked", 300)).finish().assertRight();

      assertThat(query(rows("asked", 300)).finish().stats().calls()).isZero();
      assertThat(world.network.called.keySet()).doesNotContain("calls.take-hedges");
    }
  }

  @Test
  void anOwnerThatRecoversGetsItsCallsAgain() {
    starve(0.5);
    waitsOfQueries(8, _ -> {});
    world.network.starved = Set.of();
    world.time.run(3);

    query(rows("asked", 300)).finish();

    assertThat(query(rows("asked", 300)).finish().stats().calls()).isZero();
  }

  @Test
  void ownersThatAreAllLateAreWaitedFor() {
    world.network.starved =
        world.workers.stream().map(node -> node.member.peer()).collect(Collectors.toSet());
    waitsOfQueries(8, _ -> {});

    assertThat(world.workers).noneMatch(this::isLate);
    world.network.starved = Set.of();
  }

  @Test
  void aStatementThatMustNotPayForAStoredAnswerWaitsForItsOwner() {
    List<String> texts = rows("asked", 200);
    Model.Cache view = new Model.Cache(7, Duration.ofDays(1));
    query(texts).with(run -> run.view = view).finish();
    World.Node victim = starve(0.5);
    Map<String, Consumer<Run>> kinds =
        Map.of(
            "unhedged", run -> run.eager = false,
            "by default",
                run -> {
                  run.eager = false;
                  run.hedging = true;
                },
            "stored answers only", run -> run.cache = Cache.ONLY,
            "with a budget", run -> run.budget = new ModelSettings.Budget(0, Long.MAX_VALUE, 1e9),
            "of a view", run -> run.view = view,
            "large", run -> run.central = false);

    kinds.forEach(
        (kind, options) -> {
          waitsOfQueries(8, _ -> {});
          assertThat(isLate(victim)).isTrue();
          assertThat(query(texts).with(options).finish().assertRight().stats().calls())
              .as(kind)
              .isZero();
        });
    world.network.starved = Set.of();
  }

  @Test
  void aQueryWhoseAnswersAreStoredWaitsForALateOwner() {
    query(rows("asked", 200)).finish();
    World.Node victim = starve(0.5);
    waitsOfQueries(8, _ -> {});
    assertThat(isLate(victim)).isTrue();

    assertThat(query(rows("asked", 200)).finish().assertRight().stats().calls()).isZero();
    world.network.starved = Set.of();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 400})
  void aNewQuestionDoesNotWaitForAnOwnerThatLoadsItsAnswers(int calls) {
    world.workers.getFirst().disk.loadNanos = Timeline.nanos(8);
    List<Run> queries =
        IntStream.range(0, 1 + 40 / calls)
            .mapToObj(
                i -> query(rows("question " + i, calls)).with(run -> run.maxHedges = 0).start())
            .toList();

    assertThat(queries).allMatch(query -> query.finish().assertRight().seconds < 4);
    assertThat(queries).anyMatch(query -> query.seconds > 1.5);
    world.time.run(10);
    assertThat(gateway.arrivals).hasSize(queries.size() * calls);
  }

  @Test
  void newQuestionsHardlyWaitForTheHeirsOfALostOwner() {
    query(rows("stored", 200)).finish();
    double calm = waitsOfQueries(8, _ -> {}).stream().max(Double::compare).orElseThrow();
    world.time.run(70);
    world.workers.forEach(worker -> worker.disk.loadNanos = Timeline.nanos(4));
    Run open = query(rows("open", 100)).start();
    world.time.run(0.05);
    world.kill(world.workers.getFirst());
    Run repeated = query(rows("stored", 200)).start();

    assertThat(waitsOfQueries(8, _ -> {})).allMatch(wait -> wait < calm + 0.7);
    assertThat(open.finish().assertRight().seconds).isLessThan(calm + 0.7);
    assertThat(repeated.finish().assertRight().stats().calls()).isZero();
    assertThat(repeated.seconds).isGreaterThan(4);
  }

  @Test
  void anOwnerThatLoadsForASecondWithNoLossIsWaitedFor() {
    world.workers.getFirst().disk.loadNanos = Timeline.nanos(1.3);
    query(rows("asked", 200)).finish();

    assertThat(query(rows("asked", 200)).finish().stats().calls()).isZero();
  }

  @Test
  void aQueryWhoseAnswersAreStoredWaitsForAnOwnerThatLoadsThem() {
    query(rows("asked", 200)).finish();
    world.time.run(5);
    List<World.Node> old = List.copyOf(world.workers);
    for (int i = 0; i < 3; i++) {
      world.addWorker();
      world.workers.getLast().disk.loadNanos = Timeline.nanos(i == 0 ? 0 : 8);
    }
    old.forEach(world::kill);
    world.time.run(2);

    Run again = query(rows("asked", 200)).finish().assertRight();

    assertThat(again.seconds).isGreaterThan(5);
    assertThat(again.stats().calls()).isZero();
  }

  @Test
  void aSubstituteLeavesTheStoredAnswerAsItWas() {
    gateway.neverRepeats = true;
    List<String> texts = rows("asked", 200);
    Run first = query(texts).finish();
    starve(0.5);
    query(rows("other", 100)).keptOpen();
    world.time.run(4);

    List<String> mostlyNew = Stream.concat(rows("new", 1600).stream(), texts.stream()).toList();
    assertThat(query(mostlyNew).finish().stats().calls()).isBetween(1601L, 1650L);
    world.network.starved = Set.of();
    world.time.run(4);

    assertThat(query(texts).finish().outcomes).isEqualTo(first.outcomes);
  }

  /** Each {@link Run} checks every row against the first with its text. */
  @Test
  void outcomesLimitsCancelsAndTheQuotaHoldUnderRandomFaults() {
    long hedges = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      start(seed, 3 + seed % 6, new Quota(QUOTA / 4, 0, 0, 0));
      List<Run> queries = runUnderFaults(world.time.random);
      for (Run query : queries) {
        checkPromises(query, "seed %d, %s".formatted(seed, query.id));
        hedges += query.stats().hedges();
      }
      assertThat(world.quota().unfinished).as("permits are given back").isZero();
    }
    assertThat(hedges).isPositive();
  }

  private List<Run> runUnderFaults(SplittableRandom random) {
    gateway.neverRepeats = true;
    List<Run> queries = new ArrayList<>();
    for (int step = 0; step < 24; step++) {
      List<String> own = rows("question " + step + " of", 60);
      Run query =
          query(
              random.nextBoolean()
                  ? own
                  : random.ints(120, 0, own.size()).mapToObj(own::get).toList());
      query.maxHedges = random.nextInt(8);
      query.window = random.nextBoolean() ? 10 : 120;
      query.sites = random.nextInt(1, 3);
      queries.add(query.start());
      if (random.nextInt(4) == 0) {
        world.time.after(Timeline.nanos(random.nextDouble(3)), query::cancel);
      }
      if (step % 6 == 0) {
        World.Node victim = world.workers.get(random.nextInt(world.workers.size()));
        world.network.starvedPeriod = Timeline.nanos(random.nextBoolean() ? 0.5 : 1.5);
        world.network.starved = Set.of(victim.member.peer());
      }
      world.time.run(random.nextDouble(1));
    }
    queries.forEach(Run::finish);
    world.network.starved = Set.of();
    world.time.run(10);
    return queries;
  }

  /** A LIMIT allows each row a call, and each site its hedges. */
  private void checkPromises(Run query, String name) {
    Set<String> texts = Set.copyOf(query.texts);
    List<Service.Arrival> arrivals =
        gateway.arrivals.stream().filter(each -> texts.contains(each.texts.getFirst())).toList();
    assertThat(query.replays).as(name).isZero();
    assertThat(arrivals.size())
        .as("the calls of " + name)
        .isLessThanOrEqualTo(query.texts.size() + query.sites * (int) query.maxHedges);
    assertThat(arrivals)
        .as("the end of " + name)
        .allMatch(each -> each.at <= Timeline.nanos(query.endedAt() + 2));
  }

  private boolean isLate(World.Node worker) {
    return world.coordinator.path.router.isLate(worker.member.peer());
  }
}
