package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two workers buy in one shard. */
class PeerWritersTest extends Simulated {
  private static final List<String> TEXTS = rows("row", 200);

  @Test
  void aClaimThatWasLostIsSentAgain() {
    // Worker 0 only reads, so it has held its roll call, and has no claim that others would ask
    // about.
    for (int worker : List.of(2, 0)) {
      moveShardsTo(worker);
      world.query(rows("earlier", 10)).finish();
      world.time.run(15);
    }
    gateway.slowdown = arrival -> arrival.isProbe() ? 0 : 30;
    world.network.lost = Set.of("answers.claim", "answers.deliver");
    moveShardsTo(1);
    Run first = world.job(TEXTS).start();
    world.time.run(8);
    world.network.lost = Set.of();
    world.time.run(3);

    moveShardsTo(0);
    world.job(TEXTS).finish().assertRight();

    first.finish().assertRight();
    assertThat(TEXTS).allMatch(text -> gateway.requestsFor(text) == 1);
  }

  /** The second statement's look-ups reach the last owner while its requests are open. */
  @Test
  void twoStatementsThatShareFailingCallsEachHaveOneOutcomeWhileShardsMove() {
    gateway.medianSeconds = 4;
    gateway.spread = 0;
    gateway.refusesAtFirst = true;
    World.Node late = world.workers.getLast();
    moveShardsTo(0);
    Run one = world.job(List.of()).keptOpen();
    var before = one.askOn(late, TEXTS);
    world.time.run(0.5);

    world.newsNanos = Timeline.nanos(1e6);
    moveShardsTo(1);
    var after = one.askOn(world.coordinator, TEXTS);
    world.time.run(0.5);
    world.job(List.of()).keptOpen().askOn(late, TEXTS);
    world.time.run(1);

    int requests = gateway.arrivals.size();
    assertThat(world.time.await(after)).isEqualTo(world.time.await(before));
    assertThat(requests).isEqualTo(TEXTS.size());
  }

  private void moveShardsTo(int worker) {
    world.control.owners.put("main", List.of(world.workers.get(worker).member.peer()));
    world.control.changed();
    world.time.run(0.1);
  }
}
