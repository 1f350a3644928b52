package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.calls.batch.Delivery;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.ModelSettings.Cache;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import io.airlift.slice.Slices;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose answers another replaces, at owners that have never heard of them. */
class ReplacedAnswersTest extends Simulated {
  private static final List<String> TEXTS = rows("row", 50);

  @ParameterizedTest
  @CsvSource({"true, ON", "true, OFF", "false, ON", "false, OFF"})
  void aStatementKeepsWhatItBought(boolean job, Cache cache) {
    assertKeepsItsOutcomes(open(job, cache));
  }

  @ParameterizedTest
  @CsvSource({"ON", "ONLY"})
  void aJobKeepsWhatItFoundStored(Cache cache) {
    askAfresh();
    assertKeepsItsOutcomes(open(true, cache));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQueryKeepsWhatItFoundStored(boolean central) {
    askAfresh();
    assertKeepsItsOutcomes(world.query(List.of()).with(run -> run.central = central).keptOpen());
  }

  @Test
  void aJobThatBuysNothingKeepsItsMisses() {
    assertKeepsItsOutcomes(open(true, Cache.ONLY));
  }

  @ParameterizedTest
  @CsvSource({"0", "-9", "-7200"})
  void aLaterJobGetsTheNewAnswersThoughItsClockIsBehind(int seconds) {
    askAfresh();
    List<Answer> fresh = askAfresh();
    Run job = world.job(List.of());
    // Where the difference is large, the worker that stored them had the wrong time.
    world.time.clockSkewMillis = seconds < -10 ? 1000L * seconds : 0;
    job.clockSkewMillis = 1000L * seconds;

    assertThat(ask(keptOpen(job))).isEqualTo(fresh);
  }

  @ParameterizedTest
  @CsvSource({"0", "-9", "-60", "-7200"})
  void aLaterQueryGetsTheNewAnswersHoweverFarBehindItsClockIs(int seconds) {
    askAfresh();
    List<Answer> fresh = askAfresh();
    Run query = world.query(List.of());
    query.clockSkewMillis = 1000L * seconds;

    assertThat(ask(keptOpen(query))).isEqualTo(fresh);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 4", "2, 0", "2, 4"})
  void replacementsOutliveAWorkerThatIsLostAsTheirStatementEnds(int workers, int secondsOfOutage) {
    for (int seed = 0; seed < 5; seed++) {
      start(seed, workers, new Quota(1000, 0, 0, 0));
      askAfresh();
      world.time.run(2 + world.time.random.nextDouble());
      world.store.refusesUploads = true;
      world.time.after(Timeline.nanos(secondsOfOutage), () -> world.store.refusesUploads = false);
      List<Answer> fresh = askAfresh();

      world.kill(world.workers.getFirst());
      world.addWorker();
      world.time.run(5);

      assertThat(ask(open(false, Cache.ON))).isEqualTo(fresh);
    }
  }

  @Test
  void aLargeQueryThatHasLostAHomeIsStoppedBeforeItGetsOtherOutcomes() {
    Run query = world.query(List.of()).with(run -> run.central = false).keptOpen();
    ask(query);
    List<World.Node> old = List.copyOf(world.workers);
    world.addWorker();
    old.forEach(world::kill);
    world.time.run(5);
    assertThat(query.replays).as("while it needs no lost shard").isZero();

    var again = query.askOn(world.coordinator, TEXTS.subList(0, 1));
    world.time.run(5);

    assertThat(query.replays).isOne();
    assertThat(again).isCompletedExceptionally();
  }

  @Test
  void aBatchsAnswerIsKeptUntilItsJobsDeadline() {
    Model model = open(true, Cache.ON).site(0).model();
    Instant now = Instant.now();
    Instant deadline = now.plus(model.cacheTtl()).plus(Duration.ofDays(10_000));
    var statement =
        new StatementContext("job", "c", "ana", true, now, ZoneOffset.UTC, ModelSettings.DEFAULT);
    var key = new CallKey(1, 2, 3, 4);
    World.Node owner = world.workers.getFirst();
    world.time.await(
        owner.path.owner.keep(
            new Delivery(
                new BatchTask.Purchase(statement, model, now, deadline),
                ModelFunction.SUMMARIZE.question(List.of()),
                "",
                false,
                List.of(new Delivery.Item(key, new byte[] {'a'}, null, false, 0)))));

    world.time.run(0.1);
    var stored = owner.disk.read(CacheNamespace.of(model).id(), List.of(key));
    world.time.await(stored);
    assertThat(stored.join().getFirst().newest().expiresAtMillis())
        .isGreaterThan(deadline.toEpochMilli());
  }

  /** A job's workers are killed once it has saved its outcomes. A query's are drained. */
  private void assertKeepsItsOutcomes(Run run) {
    List<Answer> first = ask(run);
    List<World.Node> old = List.copyOf(world.workers);
    world.addWorker();
    if (run.job) {
      world.time.await(run.save());
    } else {
      world.control.owners.put("main", List.of(world.workers.getLast().member.peer()));
      world.control.changed();
      old.forEach(worker -> world.time.await(worker.homes.handedOver()));
    }
    old.forEach(world::kill);
    world.time.run(20);
    if (run.job) {
      run.takeOver();
    }

    askAfresh();
    List<Answer> last = askAfresh();

    assertThat(ask(run)).isEqualTo(first).isNotEqualTo(last);
    assertThat(ask(open(true, Cache.ON))).isEqualTo(last);
  }

  private List<Answer> askAfresh() {
    gateway.suffix += "!";
    Run query = open(false, Cache.OFF);
    List<Answer> answers = ask(query);
    query.cancel();
    return answers;
  }

  private Run open(boolean job, Cache cache) {
    return keptOpen(
        (job ? world.job(List.of()) : world.query(List.of())).with(it -> it.cache = cache));
  }

  private static Run keptOpen(Run run) {
    return run.awaits(new CompletableFuture<>()).start();
  }

  private List<Answer> ask(Run run) {
    List<CompletableFuture<Answer>> asks =
        TEXTS.stream()
            .map(text -> run.caller.ask(run.site(0), List.of(Slices.utf8Slice(text)), 0))
            .toList();
    assertThat(world.time.runUntil(() -> asks.stream().allMatch(CompletableFuture::isDone), 60))
        .isTrue();
    return asks.stream().map(CompletableFuture::join).toList();
  }
}
