package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.core.model.Quota.NONE;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.cluster.simulation.ModelGateway.Arrival;
import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/**
 * One seeded run: a small cluster under full load meets faults, heals, and must return to its full
 * rate. Quotas are small and shared among several owners, which keeps a run to a few milliseconds.
 */
final class Schedule {
  /** What went wrong, if anything, and enough else to tell two runs apart. */
  record Outcome(long seed, List<String> violations, List<String> faults, int requests) {}

  private enum Binding {
    REQUESTS_PER_SECOND(1),
    IN_FLIGHT(1),
    REQUESTS_PER_MINUTE(60),
    TOKENS_PER_MINUTE(60);

    final long window;

    Binding(long seconds) {
      window = seconds * SECOND;
    }
  }

  private static final long MEAN_LATENCY = 300 * MILLISECOND;
  private static final long FIRST_PROBATION = 60 * SECOND;

  private final long seed;
  private final SplittableRandom random;
  private final Binding binding;
  private final World world;

  private Schedule(long seed, Bug bug) {
    this.seed = seed;
    this.random = new SplittableRandom(~seed);
    this.binding =
        switch ((int) (seed % 16)) {
          case 13 -> Binding.IN_FLIGHT;
          case 14 -> Binding.REQUESTS_PER_MINUTE;
          case 15 -> Binding.TOKENS_PER_MINUTE;
          default -> Binding.REQUESTS_PER_SECOND;
        };
    var ownerCount = new OwnerCount(binding == Binding.REQUESTS_PER_MINUTE ? 2 : 15);
    this.world = new World(seed, bug, ownerCount, drawQuota());
    if (seed % 32 == 31) {
      world.gateway.count(estimate -> world.time.between(estimate / 2, estimate));
    }
  }

  /** Quickest on a virtual thread, from which handing over to a fiber costs least. */
  static Outcome run(long seed, Bug bug) {
    try {
      return new Schedule(seed, bug).run();
    } catch (RuntimeException e) {
      // A crash is a violation too, and a planted bug may cause one.
      return new Outcome(seed, List.of(e.toString()), List.of(), 0);
    }
  }

  /** The same with a second, often tiny, gateway that joins and leaves the first one's pool. */
  static Outcome runPooled(long seed) {
    return runPooled(new Schedule(seed, Bug.NONE));
  }

  /** Either of those, with owners that fall behind and are lent permits. */
  static Outcome runWithQueues(long seed, boolean pooled) {
    var schedule = new Schedule(seed, Bug.NONE);
    schedule.world.faultsLeaveQueues = true;
    return pooled ? runPooled(schedule) : schedule.run();
  }

  private static Outcome runPooled(Schedule schedule) {
    long seed = schedule.seed;
    World world = schedule.world;
    var quota = new Quota(seed % 3 == 0 ? 2 : schedule.random.nextLong(5, 40), NONE, NONE, NONE);
    QuotaCheck second = QuotaCheck.ofNew(world, "second", quota);
    Sender.install(world, "second", () -> 100, MILLISECOND);
    world.setPool("small", World.GATEWAY, "second");
    world.time.after(
        world.time.between(3 * SECOND, 8 * SECOND), () -> world.setPool("small", "second"));
    world.time.after(
        world.time.between(8 * SECOND, 13 * SECOND),
        () -> world.setPool("small", "second", World.GATEWAY));
    Outcome outcome = schedule.run();
    second.checkEveryWindow();
    int sent = world.gateway("second").inLast(8 * SECOND).size();
    world.check(
        sent >= 4 * quota.requestsPerSecond(), "only %d requests in 8 s under %s", sent, quota);
    return outcome;
  }

  private Outcome run() {
    var quotas = new QuotaCheck(world);
    var committers = new Committers(world, quotas, this::drawQuota);
    var statements = new Statements(world, SECOND, 2);
    var faults = new Faults(world);
    Sender.install(world, this::drawTokens, MILLISECOND);
    world.start(random.nextInt(1, 4), random.nextInt(1, 5));
    if (isFar()) {
      world.machines.forEach(machine -> machine.distance = world.time.between(0, 50) * MILLISECOND);
    }

    world.time.runFor(2 * SECOND + binding.window / 2);
    faults.runFor(12 * SECOND + binding.window);
    committers.stopAltering();
    // The slowest way back: messages 6 s late, a new leader's wait of 9 s, and then one window.
    world.time.runFor(16 * SECOND + binding.window);
    statements.expectCalm();
    int commits = committers.acknowledgedCount();
    long measured = Math.max(binding.window, 4 * SECOND);
    world.time.runFor(measured);

    checkFullRate(quotas.quota(), measured);
    checkMembers();
    quotas.checkEveryWindow();
    world.time.runFor(3 * SECOND);
    world.check(committers.acknowledgedCount() > commits, "commits did not resume");
    committers.finish();
    return new Outcome(seed, world.violations, faults.history, world.gateway.arrivals.size());
  }

  private Quota drawQuota() {
    return switch (binding) {
      case REQUESTS_PER_SECOND ->
          new Quota(
              random.nextLong(10, 70),
              NONE,
              NONE,
              NONE,
              null,
              Duration.ofMillis(isFar() ? 100 : 0));
      case IN_FLIGHT -> new Quota(NONE, NONE, NONE, random.nextLong(10, 300));
      case REQUESTS_PER_MINUTE -> new Quota(NONE, random.nextLong(60, 500), NONE, NONE);
      case TOKENS_PER_MINUTE -> new Quota(60, NONE, random.nextLong(2, 12) * 1_000_000, NONE);
    };
  }

  /** Each worker then has a distance of its own, and is credited with no more than that. */
  private boolean isFar() {
    return seed % 16 == 12;
  }

  private long drawTokens() {
    return random.nextInt(50) == 0 ? 200_000 : random.nextLong(1000, 30_000);
  }

  private void checkFullRate(Quota quota, long nanos) {
    List<Arrival> recent = world.gateway.inLast(nanos);
    double windows = (double) nanos / binding.window;
    double use =
        switch (binding) {
          case REQUESTS_PER_SECOND -> recent.size() / windows / quota.requestsPerSecond();
          case REQUESTS_PER_MINUTE -> recent.size() / windows / quota.requestsPerMinute();
          case TOKENS_PER_MINUTE ->
              recent.stream().mapToLong(Arrival::tokens).sum() / windows / quota.tokensPerMinute();
          case IN_FLIGHT -> recent.size() * (double) MEAN_LATENCY / nanos / quota.maxInFlight();
        };
    world.check(use >= 0.85, "only %.0f%% of %s is used after the faults", 100 * use, quota);
  }

  private void checkMembers() {
    if (world.leader().node().control.members().stream().anyMatch(Member::isSlow)) {
      checkMembers(member -> member.withSlowedBy(null));
      world.time.runFor(FIRST_PROBATION);
    }
    checkMembers(member -> member);
  }

  private void checkMembers(UnaryOperator<Member> compared) {
    List<Member> all = world.machines.stream().map(machine -> machine.node().member).toList();
    for (Machine machine : world.machines) {
      List<Member> seen = machine.node().control.members().stream().map(compared).toList();
      world.check(seen.equals(all), "%s sees %s as the members", machine.name, seen);
    }
  }
}
