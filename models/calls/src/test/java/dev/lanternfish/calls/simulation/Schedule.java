package dev.lanternfish.calls.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;

/** A job and some queries over the same texts, under the faults that a seed picks. */
final class Schedule {
  private static final double FAULT_SECONDS = 20;

  private final World world;
  private final SplittableRandom random;
  private final List<String> pool = new ArrayList<>();
  private final ModelFunction function;
  private final int packRows;
  private final boolean pooled;
  private final boolean central;
  private boolean killed;

  /** Whether asks can have met two owners, or lost what their owner knew. */
  private boolean rerouted;

  private Schedule(World world, boolean pooled, boolean central) {
    this.pooled = pooled;
    this.central = central;
    this.world = world;
    random = world.time.random;
    function = random.nextInt(4) == 0 ? ModelFunction.EMBED : ModelFunction.SUMMARIZE;
    packRows = random.nextInt(4) == 0 ? 8 : 1;
    for (int i = 0; i < 300; i++) {
      String word = random.nextInt(25) == 0 ? pick(Service.BAD_WORDS) : "good";
      pool.add(word + " " + i + " " + "x".repeat(random.nextInt(10) == 0 ? 2000 : 20));
    }
  }

  /** Returns a digest of all that reached the gateway. */
  static long check(long seed, Bug bug, Path directory) {
    return check(seed, bug, directory, false, true);
  }

  /**
   * @param pooled whether the model has two unequal gateways, which fail, leave and join
   * @param central whether the queries' outcomes are kept by the coordinator, or by the owners
   */
  static long check(long seed, Bug bug, Path directory, boolean pooled, boolean central) {
    var shape = new SplittableRandom(~seed);
    var quota = new Quota(shape.nextBoolean() ? 50 : 500, 0, 0, shape.nextInt(4) == 0 ? 64 : 0);
    try (World world = new World(seed, shape.nextInt(1, 5), quota, directory)) {
      world.bug = bug;
      world.main.mixesUpReplies = bug == Bug.MIXED_UP_REPLY;
      new Schedule(world, pooled, central).run();
      return world.main.arrivals.stream()
          .mapToLong(each -> each.at * 31 + each.texts.hashCode())
          .sum();
    }
  }

  private void run() {
    world.main.tailShare = random.nextBoolean() ? 0.02 : 0;
    Run job = configure(world.job(texts(600))).start();
    for (int i = random.nextInt(6); i > 0; i--) {
      Run query = configure(world.query(texts(random.nextInt(1, 200))));
      query.central = central;
      if (random.nextInt(4) == 0) {
        query.budget = new ModelSettings.Budget(random.nextInt(100), Long.MAX_VALUE, 1e9);
      }
      double at = random.nextDouble(8);
      at(at, query::start);
      if (random.nextInt(3) == 0) {
        at(at + random.nextDouble(2), query::cancel);
      }
    }
    for (int i = random.nextInt(4); i > 0; i--) {
      at(random.nextDouble(8), () -> strike(job));
    }
    if (pooled) {
      troubleThePool(job);
    }
    if (world.bug == Bug.UNCOUNTED_REQUEST) {
      world.main.arrivals.add(new Service.Arrival("worker-0", List.of("stray"), 0, 0));
    }
    world.time.run(8);
    List.copyOf(world.runs).forEach(Run::finish);
    world.time.run(FAULT_SECONDS);

    job.assertRight();
    world.runs.forEach(this::checkQuery);
    checkPaidOnce();
    checkReplay(job);
    world.time.run(1);
    checkBooks();
    world.time.run(2);
    assertThat(world.workers).as("tables are dropped").allMatch(worker -> worker.homes.isEmpty());
    assertThat(world.bufferedBytes()).as("memory is given back").isZero();
    assertThat(world.runs)
        .allMatch(run -> run.caller.heldBytes() == 0 && run.caller.unsent(run.site(0)) == 0);
  }

  private Run configure(Run run) {
    if (pooled) {
      run.gateways = List.of("main", "spare");
      run.sparePrice = pick(List.of(0.5, 1.0, 2.0));
    }
    run.function = function;
    run.packRows = packRows;
    run.hedging = random.nextBoolean();
    run.window = pick(List.of(16, 100, 1000));
    run.sites = random.nextInt(1, 3);
    return run;
  }

  private void strike(Run job) {
    switch (random.nextInt(9)) {
      case 0, 1, 2 ->
          fail(
              pick(List.of(0.1, 0.5, 0.9)),
              pick(List.of(400, 403, 429, 500, 503, Service.HANG_UP)));
      case 3 -> fail(1, pick(List.of(429, 500, 503)));
      case 4 -> {
        rerouted = true;
        world.network.breakALink();
      }
      case 5 -> {
        rerouted = true;
        world.control.leases.lapse(job.id);
      }
      case 6 -> world.addWorker();
      case 7 -> {
        killed = true;
        rerouted = true;
        world.addWorker();
        world.kill(pick(world.workers));
      }
      default -> {
        if (world.main.staleWorkers.isEmpty() && !killed) {
          world.addWorker();
          world.main.staleWorkers.add(world.workers.getLast().member.name());
          world.addWorker();
          world.addWorker();
          world.addWorker();
        }
      }
    }
  }

  private void troubleThePool(Run job) {
    world.control.quotas.get("spare").quota =
        new Quota(pick(List.of(20, 200)), 0, pick(List.of(0, 600_000)), 0);
    world.spare.medianSeconds = pick(List.of(0.05, 0.3, 2.0));
    for (int i = random.nextInt(4); i > 0; i--) {
      double from = random.nextDouble(4);
      double to = from + random.nextDouble(FAULT_SECONDS);
      switch (random.nextInt(3)) {
        case 0 -> {
          at(from, () -> job.setGateways(pick(List.of("main", "spare"))));
          at(from + random.nextDouble(3), () -> job.setGateways("spare", "main"));
        }
        case 1 -> {
          at(from, () -> world.spare.unreachable = true);
          at(to, () -> world.spare.unreachable = false);
        }
        default -> {
          at(from, () -> world.spare.slowdown = _ -> 15);
          at(to, () -> world.spare.slowdown = _ -> 0);
        }
      }
    }
  }

  private void fail(double share, int status) {
    Service gateway = pooled && random.nextBoolean() ? world.spare : world.main;
    if (gateway.failShare == 0) {
      gateway.failShare = share;
      gateway.failStatus = status;
      at(random.nextDouble(FAULT_SECONDS), () -> gateway.failShare = 0);
    }
  }

  /** At both gateways, in the order of time. */
  private List<Service.Arrival> arrivals() {
    return Stream.concat(world.main.arrivals.stream(), world.spare.arrivals.stream())
        .sorted(Comparator.comparingLong(each -> each.at))
        .toList();
  }

  /** Unlike a job, a query may give up on a gateway. Whatever it was told must be right. */
  private void checkQuery(Run run) {
    run.assertRightSoFar();
    assertThat(run.stats().calls()).as("the budget holds").isLessThanOrEqualTo(run.budget.calls());
    if (run.error instanceof SqlException error
        && error.state() != SqlState.CONFIGURATION_LIMIT_EXCEEDED) {
      boolean spare = pooled && error.getMessage().contains("gateway \"spare\"");
      assertThat(error).hasMessageContaining(spare ? "gateway \"spare\"" : "gateway \"main\"");
      if (!spare || !error.getMessage().contains("cannot reach")) {
        assertThat((spare ? world.spare : world.main).arrivals)
            .as(error.getMessage())
            .anyMatch(each -> each.isProbe() && each.status != 200);
      }
    }
  }

  /** No worker sends a text whose value it has read, and while shards stay, none does. */
  private void checkPaidOnce() {
    boolean oneOwner = !rerouted && !world.control.shardsMoved;
    Map<List<String>, Long> readAt = new HashMap<>();
    for (Service.Arrival arrival : arrivals()) {
      // A packed answer may be checked by asking again.
      boolean whole = function == ModelFunction.EMBED || arrival.texts.size() == 1;
      for (String text : arrival.isProbe() ? List.<String>of() : arrival.texts) {
        List<String> key = List.of(oneOwner ? "" : arrival.worker, text);
        assertThat(arrival.at)
            .as("an answer is paid for once: " + key)
            .isLessThanOrEqualTo(readAt.getOrDefault(key, Long.MAX_VALUE));
        if (arrival.status == 200 && whole && !Service.isBad(text)) {
          readAt.merge(key, arrival.readAt, Math::min);
        }
      }
    }
    if (oneOwner && world.runs.stream().noneMatch(run -> run.hedging)) {
      List.of(world.main, world.spare).forEach(this::checkFailuresPaidOnce);
    }
  }

  /** A pool asks a second gateway, but none twice. */
  private void checkFailuresPaidOnce(Service gateway) {
    Multiset<String> billedFailures = HashMultiset.create();
    gateway.arrivals.stream()
        .filter(each -> each.status == 200 && each.wasRead() && !each.isProbe())
        .filter(each -> each.texts.size() == 1 && Service.isBad(each.texts.getFirst()))
        .forEach(each -> billedFailures.add(each.texts.getFirst()));
    for (String text : billedFailures.elementSet()) {
      long statements = world.runs.stream().filter(run -> run.texts.contains(text)).count();
      assertThat(billedFailures.count(text))
          .as("a failure is paid for once: " + text)
          .isLessThanOrEqualTo((int) statements);
    }
  }

  /** As after a takeover: the same statement, with new accounts and a new owner among the old. */
  private void checkReplay(Run job) {
    world.addWorker();
    world.time.run(1);
    int before = arrivals().size();
    Run replay =
        configure(world.job(job.texts)).with(run -> run.id = job.id).finish().assertRight();
    assertThat(arrivals().size()).as("a replay is free").isEqualTo(before);
    if (!rerouted && !world.control.shardsMoved) {
      assertThat(replay.outcomes).as("a replay ends as the first run did").isEqualTo(job.outcomes);
    }
  }

  /**
   * A request that nobody read is counted by an estimate, and a dead worker's last ones are lost.
   */
  private void checkBooks() {
    CallStats books =
        world.runs.stream().map(Run::stats).reduce(world.corrections, CallStats::plus);
    assertThat(world.daily.calls()).as("daily totals agree").isEqualTo(books.calls());
    assertThat(world.daily.cost()).isCloseTo(books.cost(), Offset.offset(1e-9));
    if (killed) {
      return;
    }
    List<Service.Arrival> arrivals = arrivals();
    assertThat(books.calls()).as("the ledger agrees with the gateway").isEqualTo(arrivals.size());
    long billed = arrivals.stream().mapToLong(each -> each.inputTokens).sum();
    long unread =
        arrivals.stream()
            .filter(each -> !each.wasRead())
            .mapToLong(
                each -> 100 + each.texts.stream().mapToLong(text -> 10 + text.length() / 4).sum())
            .sum();
    assertThat(books.inputTokens())
        .as("the ledger's tokens")
        .isBetween(billed - unread / 20, billed + unread);
    assertThat(books.outputTokens())
        .isGreaterThanOrEqualTo(
            arrivals.stream()
                    .filter(Service.Arrival::wasRead)
                    .mapToLong(each -> each.outputTokens)
                    .sum()
                - unread);
    assertThat(world.quota().unfinished).as("permits are given back").isZero();
  }

  private List<String> texts(int count) {
    return IntStream.range(0, count).mapToObj(_ -> pick(pool)).toList();
  }

  private void at(double seconds, Runnable task) {
    world.time.after(Timeline.nanos(seconds), task);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
