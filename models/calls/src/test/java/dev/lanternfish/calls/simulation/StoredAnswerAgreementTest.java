package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Resource;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * By default, every query gets the one answer that is stored for its text, though a worker lags and
 * the gateway never repeats itself. {@code -Dseeds=1000} searches further.
 */
class StoredAnswerAgreementTest extends Simulated {
  enum Fault {
    LATE,
    FOUND_SLOW,
    LOADING
  }

  @ParameterizedTest
  @EnumSource
  void eachTextHasOneAnswerBesideAWorkerThatLags(Fault fault) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 6); seed++) {
      start(seed, 3 + seed % 5, new Quota(2000, 0, 0, 0));
      gateway.neverRepeats = true;
      Map<String, Answer> first = new HashMap<>();
      for (Run query : runBeside(fault, world.time.random)) {
        query.outcomes.forEach(first::putIfAbsent);
        assertThat(first).as("seed %d, %s", seed, query.id).containsAllEntriesOf(query.outcomes);
      }

      Run stored = world.query(List.copyOf(first.keySet()));
      stored.cache = ModelSettings.Cache.ONLY;
      assertThat(stored.finish().outcomes).as("seed %d", seed).isEqualTo(first);
    }
  }

  private List<Run> runBeside(Fault fault, SplittableRandom random) {
    World.Node victim = world.workers.get(random.nextInt(world.workers.size()));
    if (fault == Fault.LOADING) {
      victim.disk.loadNanos = Timeline.nanos(random.nextDouble(2, 8));
    }
    List<String> texts = rows("text", 1000);
    List<Run> queries = new ArrayList<>();
    for (int step = 0; step < 16; step++) {
      if (step == 4 && fault != Fault.LOADING) {
        world.network.starvedPeriod = Timeline.nanos(random.nextDouble(0.5, 8));
        world.network.starved = Set.of(victim.member.peer());
      } else if (step == 6 && fault == Fault.FOUND_SLOW) {
        world.control.setSlowedBy(victim.member, Resource.PROCESSOR);
      }
      List<String> asked =
          random.ints(random.nextInt(1, 100), 0, texts.size()).mapToObj(texts::get).toList();
      queries.add(world.query(asked).with(run -> run.hedging = true).start());
      world.time.run(random.nextDouble(1));
    }
    queries.forEach(query -> assertThat(query.finish().error).isNull());
    world.network.starved = Set.of();
    world.control.setSlowedBy(victim.member, null);
    world.time.run(10);
    return queries;
  }
}
