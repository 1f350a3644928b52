package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How shards and permits move between owners. Each test prints its figures. */
class HandoverTest extends Scenario {
  @ParameterizedTest
  @ValueSource(ints = {20, 45, 90})
  void underAPerMinuteLimitNoOwnerStallsWhenOneRestarts(int after) {
    // A limit that is set later must not leave the owners with the reach that they had without one.
    start(perSecond(100), 2, 8);
    var limit = new Quota(NONE, 240_000, NONE, NONE);
    new Catalog(world.store.truth()).commit(_ -> World.setQuota(World.GATEWAY, limit));
    quotas.readCatalog();
    rate(after);
    Machine victim = workers().getFirst();
    victim.kill(false);
    rate(10);
    victim.start();
    long[] sent = new long[8];
    int[] stalled = new int[8];
    int longest = 0;
    for (int tenth = 0; tenth < 700; tenth++) {
      world.time.runFor(SECOND / 10);
      for (Machine owner : owners()) {
        int i = workers().indexOf(owner);
        long total = owner.node().control.permits(World.GATEWAY).chargedTokens();
        stalled[i] = total > sent[i] ? 0 : stalled[i] + 1;
        sent[i] = total;
        longest = Math.max(longest, stalled[i]);
      }
    }
    System.out.printf("restart after %d s: an owner stalled for %.1f s%n", after, longest / 10.0);
    assertThat(owners()).contains(victim);
    assertThat(longest).isLessThan(25);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestartMovesOnlyThatOwnersShardsThereAndBack(boolean drained) {
    start(perSecond(4000), 1, 20);
    rate(10);
    List<String> before = ownersByShard();
    Machine leaver = owners().getFirst();
    String name = leaver.node().member.name();
    if (drained) {
      leaver.node().control.drain();
      rate(2);
    }
    leaver.kill(false);
    rate(5);

    List<String> meanwhile = ownersByShard();
    String standIn = meanwhile.get(before.indexOf(name));
    assertThat(before).doesNotContain(standIn);
    assertThat(meanwhile)
        .isEqualTo(before.stream().map(each -> each.equals(name) ? standIn : each).toList());
    leaver.start();
    rate(3);
    assertThat(ownersByShard()).isEqualTo(meanwhile);
    rate(5);
    assertThat(ownersByShard()).isEqualTo(before);
  }

  @Test
  void eightyWorkersRestartedInTurn() {
    start(perSecond(15_000), 1, 80);
    rate(10);
    List<String> before = ownersByShard();
    for (int i = 0; i < 80; i++) {
      Machine worker = workers().get(i);
      world.time.after(i * SECOND, () -> worker.node().control.drain());
      world.time.after((i + 2) * SECOND, () -> worker.kill(false));
      world.time.after((i + 4) * SECOND, worker::start);
    }
    assertThat(lost("80 restarts in 80 s", 95, 15_000)).isLessThan(3);
    assertThat(ownersByShard()).isEqualTo(before);
  }

  private List<String> ownersByShard() {
    ShardAssignment assignment =
        world.leader().node().control.assignment(World.GATEWAY).orElseThrow();
    return IntStream.range(0, ShardAssignment.SHARDS)
        .mapToObj(shard -> assignment.owner(shard).name())
        .toList();
  }

  @Test
  void fourWorkersKilledInTurn() {
    start(perSecond(1000), 1, 4);
    for (int kill = 0; kill < 12; kill++) {
      Machine victim = workers().get(kill % 4);
      world.time.after(kill * 10 * SECOND, () -> victim.kill(false));
      world.time.after((kill * 10 + 3) * SECOND, victim::start);
    }
    assertThat(lost("12 kills in 120 s", 120, 1000)).isLessThan(16);
  }

  /** The second has the default count of owners. */
  @ParameterizedTest
  @CsvSource({"15000, 500, 20, 30", "20000, , 6, 10"})
  void newWorkersTakeShardsOnlyWhenWarmAndOneAtATime(
      long quota, Long requestsPerOwner, int atFirst, int atLast) {
    if (requestsPerOwner != null) {
      ownerCount = new OwnerCount(requestsPerOwner);
    }
    start(perSecond(quota), 1, 80);
    List<Machine> later = workers().subList(atFirst, 80);
    later.forEach(worker -> worker.kill(false));
    // A rest, after which no owner stands in for those.
    workers().forEach(worker -> worker.idleUntil = in(8));
    rate(15);
    later.forEach(Machine::start);
    rate(4);
    assertThat(owners()).hasSize(atFirst);
    List<Machine> first = owners();
    double sent = 0;
    for (int second = 0; second < 30; second++) {
      Set<Machine> before = new HashSet<>(owners());
      sent += rate(1);
      assertThat(owners()).filteredOn(owner -> !before.contains(owner)).hasSizeLessThan(2);
    }
    double lost = 30 - sent / quota / 0.992;
    System.out.printf("from %d workers to 80: %.1f s lost%n", atFirst, lost);
    assertThat(owners()).hasSize(atLast).containsAll(first);
    assertThat(lost).isLessThan(1);
  }

  @ParameterizedTest
  @CsvSource({"4000, 0", "0, 240000"})
  void aBacklogGetsTheIdleOwnersPermitsUntilTheyNeedThem(long perSecond, long perMinute) {
    start(new Quota(perSecond, perMinute, NONE, NONE), 1, 8);
    workers().subList(1, 8).forEach(worker -> worker.idleUntil = in(90));
    rate(6);
    double alone = rate(84);
    rate(3);
    Node lender = workers().getLast().node();
    long before = lender.control.permits(World.GATEWAY).chargedTokens();
    double together = rate(10);
    long its = (lender.control.permits(World.GATEWAY).chargedTokens() - before) / 100 / 10;
    System.out.printf("one of 8: %.0f a second; then %.0f, a lender %d%n", alone, together, its);
    assertThat(alone).isGreaterThan(0.7 * 4000);
    assertThat(together).isGreaterThan(0.95 * 4000);
    assertThat(its).isGreaterThan(400);
  }

  @Test
  void shardsStayWhereTheyAreWhileNoWorkerReachesTheGateway() {
    start(perSecond(4000), 1, 40);
    Set<Machine> everOwners = new HashSet<>(owners());
    workers().forEach(worker -> worker.toGateway.cutUntil(in(40)));
    for (int tenth = 0; tenth < 400; tenth++) {
      world.time.runFor(SECOND / 10);
      everOwners.addAll(owners());
    }
    assertThat(everOwners).hasSizeLessThanOrEqualTo(8 + 5);
    rate(3);
    assertThat(rate(5)).isGreaterThan(0.93 * 4000);
  }

  @Test
  void theOnlyOwnerIsReplacedIfItAloneCannotReachTheGateway() {
    start(perSecond(100), 1, 4);
    owners().getFirst().toGateway.cutUntil(in(60));
    rate(6);
    assertThat(rate(10)).isGreaterThan(95);
  }

  @Test
  void largeAnswersCallForMoreOwners() {
    start(perSecond(50), 1, 8);
    assertThat(owners()).hasSize(1);
    for (int tenth = 0; tenth < 100; tenth++) {
      List<Machine> owners = owners();
      owners.forEach(o -> o.node().control.noteAnswers(World.GATEWAY, 2_000_000 / owners.size()));
      world.time.runFor(SECOND / 10);
    }
    assertThat(owners()).hasSizeBetween(5, 7);
    world.leader().kill(false);
    world.leader().start();
    rate(30);
    assertThat(owners()).hasSizeBetween(5, 7);
  }

  @ParameterizedTest
  @CsvSource({"0, 0.91", "75, 0.98", "500, 0.98"})
  void aGatewayAt80MillisecondsIsFilledIfTheDistanceIsVouchedFor(int vouched, double least) {
    var trip = Duration.ofMillis(vouched);
    startIdle(new Quota(4000, NONE, NONE, NONE, Quota.TokenCounting.PROMPT, trip), 1, 8);
    // One worker is next door, and must not be credited with the others' distance.
    workers()
        .subList(vouched == 0 ? 0 : 1, 8)
        .forEach(worker -> worker.distance = 39 * MILLISECOND);
    Sender.install(world, () -> 100, MILLISECOND);
    rate(5);
    double use = rate(10) / 4000;
    System.out.printf("80 ms away, min_round_trip %d ms: %.1f%% used%n", vouched, 100 * use);
    assertThat(use).isGreaterThan(least);
    workers().getLast().kill(false);
    workers().get(1).node().control.drain();
    rate(15);
  }
}
