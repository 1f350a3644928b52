package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every wait ends: with the rows, or with an error. */
class WaitsTest extends Simulated {
  @Test
  void aQueryEndsThoughOneRowAlwaysGetsA429() {
    gateway.retryAfter = Duration.ofSeconds(1);

    world.query(List.of("fine", "HTTP429")).finish();
  }

  @Test
  @KnownBug(value = "Z6022", failure = "ends; it has 1 of 2 rows")
  void aJobEndsThoughALongTextIsRefusedInUnknownWords() {
    gateway.rule = request -> request.bytes() > 1000 ? 400 : 200;
    world.job(List.of("row", "word ".repeat(600))).finish();
  }

  @Test
  @KnownBug(value = "Z6022", failure = "ends; it has 0 of 1 rows")
  void aJobEndsThoughSpentCreditComesAsA429InUnknownWords() {
    gateway.refusalWords = "Your purse is empty.";
    gateway.rule = _ -> 429;
    assertThat(world.job(List.of("row")).finish().error).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSmallQueryDoesNotSitOutAnHoursRetryAfter(boolean fallback) {
    gateway.failShare = 1;
    gateway.failStatus = 503;
    gateway.retryAfter = Duration.ofHours(1);

    Run query = world.query(List.of("row")).with(run -> run.fallback = fallback).finish();

    assertThat(query.seconds).isLessThan(30);
    assertThat(query.answered).isEqualTo(fallback ? 1 : 0);
  }

  @Test
  void aJobLeavesADeadFallbackOnceItsOwnGatewayIsBack() {
    world.spare.failShare = 1;
    world.spare.failStatus = 503;
    gateway.failStatus = 503;
    Run job = world.job(rows("row", 5000)).with(run -> run.fallback = true).start();
    world.time.run(1);
    gateway.failShare = 1;
    assertThat(world.time.runUntil(() -> world.spare.arrivals.size() > 20, 60)).isTrue();

    gateway.failShare = 0;

    job.finish().assertRight();
  }

  @Test
  void aViewCopiesStoredAnswersThatFillItsLink() {
    start(1, new Quota(1000, 0, 0, 0));
    gateway.dimensions = 8192;
    List<String> texts = rows("row", 3000);
    Consumer<Run> embed = run -> run.function = ModelFunction.EMBED;
    world.query(texts).with(embed).finish().assertRight();
    world.network.bytesPerSecond = 2e6;

    world
        .query(texts)
        .with(embed)
        .with(run -> run.view = new Model.Cache(7, Duration.ofDays(365)))
        .finish()
        .assertRight();
  }

  @Test
  void aBudgetThatEndsAmongReplacedStragglersFailsItsQuery() {
    for (long calls = 44; calls <= 48; calls++) {
      start(1, new Quota(0, 0, 0, 4));
      gateway.medianSeconds = 0.02;
      Run query = world.query(rows("row", 200)).with(run -> run.hedging = true);
      query.budget = new ModelSettings.Budget(calls, Long.MAX_VALUE, Double.POSITIVE_INFINITY);
      query.start();
      world.time.runUntil(() -> gateway.arrivals.size() >= 40, 60);
      gateway.tailShare = 1;
      world.time.runUntil(() -> gateway.arrivals.size() >= 44, 60);
      gateway.tailShare = 0;

      assertThat(query.finish().error).hasMessageContaining("max_model_calls");
    }
  }

  /** The first 25 requests take 4 s, and so ask for every hedge. The last takes 40 s. */
  @Test
  void aStragglerIsHedgedThoughAStallCameFirst() {
    start(8, new Quota(1000, 0, 0, 0));
    world.query(rows("earlier", 2000)).with(run -> run.hedging = true).finish();
    for (int i = 0; i < 20; i++) {
      int first = gateway.arrivals.size();
      gateway.slowdown =
          arrival -> {
            int number = gateway.arrivals.indexOf(arrival) - first;
            return number == 99 ? 40 : number < 25 || (number > 99 && number < 125) ? 4 : 0;
          };
      Run query = world.query(rows("new " + i, 100)).with(run -> run.hedging = true).finish();

      assertThat(query.assertRight().seconds).isLessThan(15);
    }
  }

  @Test
  void aQueryEndsThoughAllItsRowsAndItsProbesFail() {
    start(2, new Quota(1000, 0, 0, 0));
    world.query(rows("earlier", 2000)).finish().assertRight();
    gateway.mostBytes = 0;

    for (int count = 101; count <= 130; count++) {
      world.query(rows("new " + count, count)).finish();
    }
  }

  @Test
  void oneImpossibleUsageStopsNoLaterCall() {
    start(1, new Quota(0, 0, 1_000_000, 0));
    gateway.tokensPerByte = _ -> 1e7;
    world.query(List.of("a")).finish();
    gateway.tokensPerByte = _ -> 0.25;

    assertThat(world.query(List.of("b")).finish().assertRight().seconds).isLessThan(65);
  }

  /** The leader still hears the owner, so it stays a member and keeps its shards. */
  @Test
  void aQueryEndsThoughItCannotReachTheOnlyOwner() {
    start(1, new Quota(100, 0, 0, 0));
    world.network.detach(world.workers.getFirst().member.peer());

    assertThat(world.query(rows("row", 50)).finish().seconds).isLessThan(30);
  }

  @Test
  void aJobThatCannotReachItSaysSo() {
    start(1, new Quota(100, 0, 0, 0));
    world.network.detach(world.workers.getFirst().member.peer());
    Run job = world.job(rows("row", 50)).start();
    world.time.run(30);

    for (int second = 0; second < 30; second++) {
      assertThat(job.ledger.waitingFor().orElseThrow()).contains("no worker is available");
      world.time.run(1);
    }
    world.addWorker();
    job.finish().assertRight();
  }

  @Test
  void anotherWorkerTakesOverFromAnOnlyOwnerThatAJobCannotReach() {
    start(2, new Quota(100, 0, 0, 0));
    world.control.mostOwners = 1;
    world.control.changed();
    world.network.detach(world.control.assignment("main").orElseThrow().owner(0));
    Run job = world.job(rows("row", 50)).start();
    world.time.run(120);

    assertThat(job.answered).isEqualTo(50);
  }

  @Test
  void aQueryEndsThoughItsOwnerKeepsLosingItsLease() {
    start(1, new Quota(100, 0, 0, 0));
    world.network.lost = Set.of("calls.report-2");
    Run query = world.query(rows("row", 50)).start();
    for (int second = 4; second < 600; second += 4) {
      world.time.after(Timeline.nanos(second), () -> world.control.leases.lapse(query.id));
    }

    assertThat(query.finish().seconds).isLessThan(30);
  }

  @Test
  void aModelThatIsShutOutStopsSlowingItsGateway() {
    gateway.failShare = 1;
    gateway.failStatus = 429;
    Run job = world.job(rows("row", 5000)).start();
    world.time.run(4);
    long refusals = world.quota().refusals;
    int arrivals = gateway.arrivals.size();
    world.time.run(20);

    assertThat(world.quota().refusals).isEqualTo(refusals);
    assertThat(gateway.arrivals.size() - arrivals).isLessThanOrEqualTo(3 * 21);
    gateway.failShare = 0;
    assertThat(job.finish().assertRight().seconds).isLessThan(40);
  }

  @Test
  void aModelWithALowerLimitOfItsOwnStopsSlowingItsGateway() {
    start(1, new Quota(100, 0, 0, 0));
    RateWindow large = new RateWindow(5);
    gateway.rule =
        request -> request.texts.getFirst().startsWith("small") || large.admits() ? 200 : 429;
    Run healthy = world.job(rows("small", 10_000)).start();
    Run limited = world.job(rows("large", 10_000)).with(run -> run.remoteName = "large").start();
    world.time.run(40);

    assertThat(world.quota().refusals).as("those that slow the gateway").isLessThan(40);
    assertThat(healthy.answered).isGreaterThan(40 * 85);
    assertThat(limited.answered).isGreaterThan(40 * 4);
  }

  @Test
  void aLimitOnBothModelsSlowsTheirGateway() {
    start(1, new Quota(100, 0, 0, 0));
    gateway.failShare = 0.1;
    gateway.failStatus = 429;
    world.job(rows("small", 10_000)).start();
    world.job(rows("large", 10_000)).with(run -> run.remoteName = "large").start();
    world.time.run(40);

    long refused = gateway.arrivals.stream().filter(each -> each.status == 429).count();
    assertThat(world.quota().refusals).isGreaterThan(refused * 95 / 100);
  }

  private final class RateWindow {
    private final Deque<Double> admitted = new ArrayDeque<>();
    private final int perSecond;

    RateWindow(int perSecond) {
      this.perSecond = perSecond;
    }

    boolean admits() {
      admitted.removeIf(at -> at < world.time.seconds() - 1);
      return admitted.size() < perSecond && admitted.add(world.time.seconds());
    }
  }

  @Test
  void aJobNamesAGatewayThatAnswersNothingAndAQueryOutwaitsIt() {
    Run job = world.job(rows("row", 5000)).start();
    world.time.run(1);
    gateway.slowdown = _ -> 60;
    Run query = world.query(rows("other", 50)).start();
    world.time.run(20);
    assertThat(job.ledger.waitingFor().orElseThrow()).contains("gateway \"main\"", "answered none");

    gateway.slowdown = _ -> 0;
    query.finish().assertRight();
    job.finish().assertRight();
  }

  @Test
  @KnownBug(value = "Z4500", failure = "to contain: \"answered none\"")
  void aJobNamesAGatewayThatOnlyRefusesItsBadRows() {
    assertThat(reasonAtAStalledGateway("LONG")).contains("answered none");
  }

  @Test
  void aJobNamesAGatewayThatStallsFromItsStart() {
    assertThat(reasonAtAStalledGateway("row")).contains("answered none");
  }

  /** One row in 29 begins with the word. A bad one is refused at once. */
  private String reasonAtAStalledGateway(String word) {
    start(1, new Quota(100, 0, 0, 0));
    gateway.slowdown = arrival -> arrival.status == 200 ? 100 : 0;
    Run job =
        world
            .job(IntStream.range(0, 5000).mapToObj(i -> (i % 29 == 0 ? word : "row") + i).toList())
            .start();
    world.time.run(35);
    return job.ledger.waitingFor().orElse("");
  }
}
