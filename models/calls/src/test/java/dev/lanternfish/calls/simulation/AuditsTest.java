package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Quota;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A model that has passed its trial of packs. */
class AuditsTest extends Simulated {
  private static final int SEEDS = Integer.getInteger("seeds", 4);
  private static final int PACK = 16;

  @Test
  void aStatementWhosePacksAreAllAnsweredBeforeItsAuditsLeavesNoSwappedAnswer() {
    for (int seed = 0; seed < SEEDS; seed++) {
      trust(seed, 1, 300);
      gateway.spread = 0.01;
      gateway.swappedRows = PACK;
      packed(rows("later", 4 * PACK)).finish();
      packed(rows("later", 4 * PACK)).finish().assertRight();
    }
  }

  @Test
  void aLongGoodRecordThinsNoLaterStatementsAudits() {
    trust(1, 1, 20_000);
    gateway.swappedRows = PACK;
    packed(rows("later", 2 * PACK)).finish();
    packed(rows("later", 2 * PACK)).finish().assertRight();
  }

  @Test
  void aCancelKeepsTheAnswersThatWaitForAnAudit() {
    trust(1, 1, 300);
    gateway.slowdown = request -> request.texts.size() == 1 ? 20 : 0;
    List<String> texts = rows("later", 4 * PACK);
    Run cancelled = packed(texts).start();
    world.time.run(5);
    cancelled.cancel();
    world.time.run(5);

    packed(texts).finish().assertRight();
    assertThat(texts).filteredOn(text -> gateway.requestsFor(text) > 1).hasSizeBetween(4, 5);
  }

  @Test
  void rowsThatWaitForAuditsGetTheirAnswersThroughFaults() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      trust(seed, 3, 900);
      for (Service each : List.of(world.main, world.spare)) {
        each.tailShare = random.nextDouble(0.2);
        each.failShare = random.nextDouble(0.2);
      }
      List<String> texts = with(rows("later", random.nextInt(100, 2000)), "REFUSED");
      Run first = packed(texts).start();
      Run second = packed(texts.reversed());
      second.hedging = true;
      second.window = random.nextInt(100, 2000);
      second.start();
      world.time.run(random.nextDouble(2));
      switch (seed % 4) {
        case 0 -> first.cancel();
        case 1 -> world.kill(world.workers.getFirst());
        case 2 -> world.addWorker();
        default -> second.setGateways("spare", "main");
      }
      second.finish().assertRight();
    }
  }

  private void trust(int seed, int workers, int rows) {
    start(seed, workers, new Quota(1000, 0, 0, 0));
    packed(rows("early", rows)).finish().assertRight();
  }

  private Run packed(List<String> texts) {
    return world.job(texts).with(run -> run.packRows = PACK);
  }
}
