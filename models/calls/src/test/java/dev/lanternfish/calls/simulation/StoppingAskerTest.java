package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that stops does not wait out its stragglers, though the job keeps every owner busy. */
class StoppingAskerTest extends Simulated {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsStragglersAreHedged(boolean stops) {
    gateway.tailShare = 0.01;
    Run job = world.job(rows("row", 40_000)).with(run -> run.hedging = true);
    job.window = 1500;
    job.start();
    world.time.run(3);
    World.Node asker = world.workers.getFirst();
    var answers = job.askOn(asker, rows("piece", 1000));
    if (stops) {
      asker.path.router.hurry();
    }
    world.time.run(8);
    assertThat(answers.isDone()).isEqualTo(stops);
    assertThat(job.stats().hedges()).isLessThanOrEqualTo(stops ? 30 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsCallsPassALongQueue(boolean stops) {
    gateway.tailShare = 0;
    Run job = world.job(rows("row", 40_000));
    job.window = 30_000;
    job.start();
    world.time.run(3);
    World.Node asker = world.workers.getFirst();
    var answers = job.askOn(asker, rows("piece", 200));
    if (stops) {
      asker.path.router.hurry();
    }
    world.time.run(6);
    assertThat(answers.isDone()).isEqualTo(stops);
  }
}
