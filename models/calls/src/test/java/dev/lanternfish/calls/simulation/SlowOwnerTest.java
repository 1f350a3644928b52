package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.outcomes.EpochEnded;
import dev.lanternfish.calls.outcomes.OutcomeKey;
import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.cluster.Resource;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.statement.Workload;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An owner that runs for 50 ms in every 500, or that loads its answers slowly. */
class SlowOwnerTest extends Simulated {
  @Test
  void aSlowOwnerHandsOverAndComesBackWithNothingPaidTwiceOrRedone() {
    Run job = world.job(rows("row", 25_000)).with(run -> run.window = 2000).start();
    world.time.run(2);
    World.Node victim = starve();
    world.time.run(4);
    world.control.setSlowedBy(victim.member, Resource.PROCESSOR);
    world.time.run(5);

    int before = gateway.arrivals.size();
    Run query = world.query(rows("asked", 100)).start();
    world.time.run(5);
    assertThat(query.assertRight().seconds).isLessThan(1.5);
    assertThat(gateway.arrivals.subList(before, gateway.arrivals.size()))
        .hasSizeBetween(4750, 5050)
        .noneMatch(arrival -> arrival.worker.equals(victim.member.name()));

    world.network.starved = Set.of();
    world.control.setSlowedBy(victim.member, null);
    assertThat(job.finish().assertRight().replays).isZero();
    assertThat(gateway.arrivals.size()).isEqualTo(25_100);
  }

  @Test
  void outcomesSurviveTheMovesFromASlowHomeAndBack() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 5); seed++) {
      start(seed, 3, new Quota(200, 0, 0, 0));
      gateway.neverRepeats = true;
      List<String> texts = rows("row", 300);
      Run job = world.job(texts).keptOpen();
      World.Node victim = starve();
      for (Resource cause : new Resource[] {Resource.PROCESSOR, null, Resource.PROCESSOR}) {
        world.time.run(world.time.random.nextDouble(3));
        world.control.setSlowedBy(victim.member, cause);
        var again = world.time.await(job.askOn(world.workers.getLast(), texts));
        world.time.runUntil(() -> job.answered == texts.size(), 60);
        assertThat(again).isEqualTo(texts.stream().map(job.outcomes::get).toList());
      }
      assertThat(job.replays).isZero();
      assertThat(gateway.arrivals.size()).isEqualTo(texts.size());
    }
  }

  @Test
  void callsThatWaitedLongForAHomeAreGivenUpCheaply() {
    var statement =
        new StatementContext(
            "query",
            "gone",
            new Workload("default", 1, "ana", false),
            Instant.EPOCH,
            ZoneOffset.UTC,
            ModelSettings.DEFAULT);
    // No coordinator names a home, so the worker asks every 50 ms until it closes the table.
    OutcomeTable table =
        world.workers.getFirst().homes.table(statement, 1, new CacheNamespace(1, "main", "pool"));
    var waiting =
        IntStream.range(0, 300).mapToObj(i -> table.find(new OutcomeKey(i, i, i))).toList();

    // Simulated time does not show computing, so the bytes allocated stand for it.
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    world.time.run(15);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100L << 20);
    assertThat(waiting).allMatch(call -> call.exceptionNow() instanceof EpochEnded);
  }

  @Test
  void aSlowHomeThatCannotHandOverIsFencedOff() {
    Run job = world.job(rows("row", 300)).keptOpen();
    world.time.run(5);
    world.storeNanos = Timeline.nanos(1000);
    world.control.setSlowedBy(starve().member, Resource.DISK);

    world.time.run(9);
    assertThat(job.table.epoch()).isEqualTo(job.epoch);
    world.time.run(4);
    assertThat(job.table.epoch()).isNotEqualTo(job.epoch);

    world.time.run(5);
    assertThat(job.assertRight().replays).isOne();
    assertThat(gateway.arrivals.size()).isEqualTo(300);
  }

  @Test
  void callsThatPileUpAtOneOwnerAreOverflowAndThatOwnerIsNamed() {
    Run job = world.job(rows("row", 20_000)).with(run -> run.window = 1500).start();
    assertThat(reasonsDuring(job, 5)).isEmpty();
    assertThat(job.caller.overflow(job.site(0))).isZero();

    starve();
    world.time.run(12);
    assertThat(job.caller.overflow(job.site(0))).isBetween(1200L, 1500L);
    assertThat(job.ledger.waitingFor())
        .contains("a slow owner: calls queue at worker-0 while other owners idle");

    world.network.starved = Set.of();
    world.control.setSlowedBy(world.workers.getFirst().member, Resource.PROCESSOR);
    world.time.run(4);
    assertThat(job.ledger.waitingFor()).isEmpty();
  }

  @Test
  void aNewEagerQueryDoesNotWaitForASlowWorkerThatIsSecondsBehind() {
    world.job(rows("row", 25_000)).start();
    world.time.run(2);
    world.network.starvedPeriod = Timeline.nanos(8);
    world.control.setSlowedBy(starve().member, Resource.PROCESSOR);

    Run query = world.query(rows("asked", 100)).with(run -> run.eager = true).start();
    assertThat(query.finish().assertRight().seconds).isLessThan(2.5);
  }

  @Test
  void anEagerCallWaitsOnlyOnceForASlowWorker() {
    world.query(rows("earlier", 100)).finish();
    world.network.starvedPeriod = Timeline.nanos(8);
    world.control.setSlowedBy(starve().member, Resource.PROCESSOR);
    world.time.run(1);

    int before = gateway.arrivals.size();
    long asked = world.time.now();
    world.query(rows("asked", 100)).with(run -> run.eager = true).finish().assertRight();

    assertThat(gateway.arrivals.get(before + 99).at - asked)
        .isBetween(Timeline.nanos(0.75), Timeline.nanos(1.1));
  }

  /** Other workers would have to ask the claimant about every key of those shards. */
  @Test
  void lookUpsThatNobodyWaitsForClaimNoShard() {
    world.workers.forEach(worker -> worker.disk.loadNanos = Timeline.nanos(6));
    Run job = world.job(rows("row", 3000)).start();
    world.time.run(2);
    job.cancel();
    world.time.run(10);
    assertThat(world.network.called.keySet()).doesNotContain("answers.claim");

    world.job(rows("row", 3000)).finish().assertRight();
    assertThat(world.network.called.keySet()).contains("answers.claim");
  }

  @Test
  void aSmallQueryDoesNotBuyWhatASlowWorkerHasJustBought() {
    world.store.refusesUploads = true;
    world.query(rows("row", 100)).finish();
    world.network.starvedPeriod = Timeline.nanos(8);
    world.control.setSlowedBy(starve().member, Resource.PROCESSOR);
    world.time.run(1);

    world.query(rows("row", 100)).finish().assertRight();
    assertThat(gateway.arrivals.size()).isEqualTo(100);
  }

  @Test
  void aSlowWorkerIsSentNoOffersAndFewQuestionsWhileItHandsOver() {
    Run job = world.job(rows("row", 25_000)).with(run -> run.window = 6000).start();
    world.time.run(2);
    World.Node victim = starve();
    world.time.run(4);
    world.network.starvedPeriod = Timeline.nanos(30);
    world.network.called.clear();
    world.control.setSlowedBy(victim.member, Resource.PROCESSOR);
    world.time.run(2.5);

    assertThat(world.network.called.get("outcomes.enter")).doesNotContain(victim.member.name());
    assertThat(world.network.called.get("answers.ask-rival"))
        .filteredOn(victim.member.name()::equals)
        .as("at most four from each other owner")
        .hasSizeBetween(1, 8);
    assertThat(job.table.slowHome()).contains(victim.member.name());
    world.network.starved = Set.of();
    job.finish().assertRight();
  }

  @Test
  void aQueryHasNoOverflow() {
    starve();
    Run query = world.query(rows("row", 2000)).start();
    world.time.run(4);
    assertThat(query.caller.unsent(query.site(0))).isGreaterThan(100);
    assertThat(query.caller.overflow(query.site(0))).isZero();
  }

  @Test
  void anOwnerThatLoadsStoredAnswersIsNamedOnceTheQuotaNoLongerBinds() {
    world.workers.getLast().disk.loadNanos = Timeline.nanos(8);
    Run job = world.job(rows("row", 3000)).start();
    assertThat(reasonsDuring(job, 2)).isEmpty();
    world.time.run(4);
    assertThat(job.ledger.waitingFor()).contains("stored answers: worker-2 is loading them");
    world.time.run(3.5);
    assertThat(job.ledger.waitingFor()).isEmpty();
    job.finish().assertRight();
  }

  private World.Node starve() {
    World.Node victim = world.workers.getFirst();
    world.network.starved = Set.of(victim.member.peer());
    return victim;
  }

  private Set<String> reasonsDuring(Run job, int seconds) {
    Set<String> reasons = new HashSet<>();
    for (int step = 0; step < 10 * seconds; step++) {
      world.time.run(0.1);
      job.ledger.waitingFor().ifPresent(reasons::add);
    }
    return reasons;
  }
}
