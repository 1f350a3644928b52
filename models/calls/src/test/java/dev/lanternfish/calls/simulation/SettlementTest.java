package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Whom a statement's end involves. */
class SettlementTest extends Simulated {
  @Test
  void aReplyIsCountedInFullAfterItsBuyerWasCancelled() {
    gateway.slowdown = _ -> 3;
    List<String> texts = List.of("CUTOFF row");
    Run buyer = world.query(texts).start();
    world.time.run(0.5);
    Run heir =
        world
            .query(texts)
            .with(run -> run.budget = new ModelSettings.Budget(0, Long.MAX_VALUE, 1e9))
            .start();
    world.time.run(0.5);
    buyer.cancel();
    heir.finish();
    world.time.run(5);
    assertThat(gateway.arrivals).singleElement().matches(Service.Arrival::wasRead);
    assertThat(world.daily.outputTokens())
        .as("output tokens")
        .isEqualTo(gateway.arrivals.getFirst().outputTokens);
  }

  @Test
  void oneRowInvolvesItsOwnerAloneAmongEightyWorkers() {
    start(80, new Quota(15_000, 0, 0, 0));

    assertThat(world.query(rows("row", 1)).finish().assertRight().stats().calls()).isOne();

    assertThat(world.network.called.get("calls.settle-2")).hasSize(2).contains("coordinator");
  }

  @Test
  void ownersThatAnswerBeforeTheyHaveReportedAreCountedToo() {
    start(20, new Quota(15_000, 0, 0, 0));
    List<String> texts = rows("row", 200);
    world.query(texts).finish().assertRight();
    world.network.lost = Set.of("calls.report-2");

    assertThat(world.query(texts).finish().assertRight().stats().cacheHits()).isEqualTo(200);
  }
}
