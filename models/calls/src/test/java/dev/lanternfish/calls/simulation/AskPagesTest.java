package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.ModelSettings.Cache;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.model.RowKey;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Whole pages of calls, of which owners answer most from the store without a flight. */
class AskPagesTest extends Simulated {
  private static final List<String> STORED = rows("stored", 1500);

  @Test
  void aReplayNeedsNoFlights() {
    Asking replay = replaying();
    AtomicLong flights = new AtomicLong();

    replay.ask(STORED);
    world.time.runUntil(
        () -> {
          flights.addAndGet(world.pursuits().count());
          return replay.open == 0;
        },
        10);

    replay.finish().assertRight();
    assertThat(flights).hasValue(0);
    assertThat(gateway.arrivals).hasSameSizeAs(STORED);
  }

  @Test
  void anAskThatIsWithdrawnWhileItsPageIsLookedUpIsNotBought() {
    Asking replay = replaying();

    List<CallPages.OpenCall> calls = replay.ask(with(STORED, "unwanted", "wanted"));
    calls.getFirst().withdraw();
    replay.open--;

    replay.finish().assertRight();
    assertThat(gateway.requestsFor("unwanted")).isZero();
    assertThat(gateway.requestsFor("wanted")).isOne();
  }

  @Test
  void aPageGivesAStatementItsFirstOutcomesThoughTheyHaveBeenReplaced() {
    gateway.neverRepeats = true;
    Asking replay = replaying();
    replay.ask(STORED);
    Map<String, Answer> first = Map.copyOf(replay.finish().answers);
    Run renewal = world.query(STORED).with(run -> run.cache = Cache.OFF).finish();

    replay.ask(STORED);

    assertThat(replay.finish().answers).isEqualTo(first).isNotEqualTo(renewal.outcomes);
  }

  @Test
  void hitsAndMissesGetTheirOwnAnswersThroughRandomFaults() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 10); seed++) {
      start(seed, 3, new Quota(1000, 0, 0, 0));
      SplittableRandom random = world.time.random;
      Asking replay = replaying();
      for (int step = 0; step < 8; step++) {
        List<String> texts =
            random
                .ints(500, 0, STORED.size())
                .mapToObj(i -> random.nextInt(10) == 0 ? "new " + i : STORED.get(i))
                .toList();
        List<CallPages.OpenCall> calls = replay.ask(texts);
        world.time.run(random.nextDouble(0.003));
        strike(replay.run, calls.get(random.nextInt(calls.size())), random);
        world.time.run(random.nextDouble(1));
      }
      replay.finish().assertRight();
      replay.run.cancel();
      world.time.run(5);
      assertThat(world.bufferedBytes()).as("seed " + seed).isZero();
    }
  }

  private void strike(Run run, CallPages.OpenCall call, SplittableRandom random) {
    switch (random.nextInt(4)) {
      case 0 -> call.hedge();
      case 1 -> world.control.leases.lapse(run.id);
      case 2 -> world.addWorker();
      default -> {
        world.control.mostOwners = random.nextInt(1, 4);
        world.control.changed();
      }
    }
  }

  /** A job whose owners have all had enough hits to expect more. */
  private Asking replaying() {
    List<String> first = rows("first", 300);
    world.query(STORED).finish();
    int bought = gateway.arrivals.size();
    world.query(first).finish();
    gateway.arrivals.subList(bought, gateway.arrivals.size()).clear();
    Run job = world.job(first).keptOpen();
    assertThat(world.time.runUntil(() -> job.answered == first.size(), 10)).isTrue();
    return new Asking(job);
  }

  private final class Asking implements CallPages.Listener<String> {
    final Run run;
    final Map<String, Answer> answers = new HashMap<>();
    int open;
    private final CallPages<String> pages;

    Asking(Run run) {
      this.run = run;
      pages = run.caller.open(run.site(0), this);
    }

    List<CallPages.OpenCall> ask(List<String> texts) {
      List<CallPages.OpenCall> calls = new ArrayList<>();
      open += texts.size();
      texts.forEach(
          text -> calls.add(pages.add(text, List.of(Slices.utf8Slice(text)), RowKey.NONE)));
      pages.send();
      return calls;
    }

    Asking finish() {
      world.time.runUntil(() -> open == 0, 120);
      world.time.run(1);
      assertThat(open).as("the calls without exactly one answer").isZero();
      return this;
    }

    void assertRight() {
      answers.forEach(
          (text, answer) -> assertThat(answer).isEqualTo(new Answer.Value(Service.answerTo(text))));
    }

    @Override
    public void answered(List<String> rows, List<Answer> given) {
      open -= rows.size();
      for (int i = 0; i < rows.size(); i++) {
        answers.put(rows.get(i), given.get(i));
      }
    }

    @Override
    public void failed(SqlException error) {
      throw new AssertionError(error);
    }
  }
}
