package dev.lanternfish.store.catalog;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.math.Quantiles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.catalog.SimulatedCluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The runs of {@link CommitSimulationTest}. Its arguments are a scenario and a range of seeds. */
final class CommitSimulation {
  private static final int COORDINATORS = 3;
  private static final Duration TRIP = SimulatedStore.ROUND_TRIP;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final CommitHistory history = new CommitHistory();
  private final List<Node> running = new ArrayList<>();
  private boolean faulty;
  private int feeders;

  private CommitSimulation(long seed) {
    cluster = new SimulatedCluster(seed);
    world = cluster.world;
  }

  public static void main(String[] arguments) {
    for (long seed = Long.parseLong(arguments[1]); seed < Long.parseLong(arguments[2]); seed++) {
      var simulation = new CommitSimulation(seed);
      try {
        switch (arguments[0]) {
          case "faults" -> simulation.faults(0);
          case "fed-faults" -> simulation.faults(6);
          case "stalls" -> simulation.stalls();
          case "idle" -> simulation.idle();
          case "feed" -> simulation.feed();
          case "pruned" -> simulation.prunedNumber();
          case "late-head" -> simulation.lateHead();
          case "late-member" -> simulation.lateMember();
          case "late-reader" -> simulation.lateReader();
          case "late-entry" -> simulation.lateEntry();
          case "locks" -> simulation.locks(30);
          case "crowd" -> simulation.locks(330);
          case "cut" -> simulation.cut();
          case "slow" -> simulation.slowProposal();
          case "leader" -> simulation.lostLeader();
          default -> throw new IllegalArgumentException(arguments[0]);
        }
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private void faults(int feedersOfEach) {
    feeders = feedersOfEach;
    faulty = true;
    cluster.store.faultRate = world.anyOf(List.of(0.002, 0.02, 0.08));
    cluster.lossRate = world.anyOf(List.of(0.0, 0.005, 0.05));
    IntStream.rangeClosed(0, COORDINATORS).forEach(i -> startWithClients(i < COORDINATORS));
    injectFaults();
    world.runUntil(() -> history.acknowledged() > 1000, ofMinutes(3));

    // Whichever coordinator is left goes on alone, though it still believes in the others.
    faulty = false;
    cluster.store.faultRate = 0;
    world.runUntil(() -> cluster.members.stream().anyMatch(running::contains), ofMinutes(1));
    Node survivor = world.anyOf(cluster.members.stream().filter(running::contains).toList());
    running.stream().filter(node -> !node.equals(survivor)).forEach(node -> node.process.kill());
    world.runUntil(() -> false, ofMinutes(3));
    var _ = time(survivor, () -> history.commit(survivor, survivor.catalog(), 1, () -> false));
    var _ = time(survivor, () -> history.checkEnd(survivor.catalog().snapshot()));
    history.checkEnd(new Catalog(new CopyView(cluster.store.disk)).snapshot());
    System.out.printf(
        "%d acknowledged, %d in doubt, version %d%n",
        history.acknowledged(), history.inDoubt, survivor.catalog().cached().version());
  }

  private void startWithClients(boolean joins) {
    Duration pause = ofMillis(joins ? world.anyOf(List.of(20, 300, 2000)) : 3000);
    running.add(
        cluster.start(
            joins,
            node -> {
              for (int i = 0; i < (joins ? 3 : 1); i++) {
                node.process.start(() -> act(node, pause));
              }
              for (int i = 0; i < (joins ? feeders : 0); i++) {
                node.process.start(() -> addWithoutAPause(node));
              }
            }));
  }

  private void addWithoutAPause(Node node) {
    while (faulty) {
      try {
        history.read(node.catalog()::snapshot);
        node.process.sleep(TRIP);
        history.commit(node, node.catalog(), 1, () -> false);
      } catch (SqlException _) {
        node.process.sleep(TRIP);
      }
    }
  }

  private void act(Node node, Duration pause) {
    Catalog catalog = node.catalog();
    while (faulty) {
      node.process.sleep(world.upTo(pause));
      long cancelAt =
          world.chance(0.2) ? world.now() + world.upTo(ofMillis(800)).toNanos() : Long.MAX_VALUE;
      try {
        if (world.chance(0.6)) {
          int way = world.random.nextInt(CommitHistory.WAYS);
          history.commit(node, catalog, way, () -> world.now() > cancelAt);
        } else if (world.chance(0.2)) {
          history.read(() -> catalog.commit(_ -> Change.NONE));
        } else if (world.chance(0.97)) {
          history.read(catalog::snapshot);
        } else {
          catalog.pruneBefore(Long.MAX_VALUE);
        }
      } catch (SqlException _) {
        // The history has noted what the error means.
      }
    }
  }

  private void injectFaults() {
    if (!faulty) {
      return;
    }
    Node node = world.anyOf(running);
    Duration length = world.upTo(ofSeconds(world.anyOf(List.of(1, 5, 5, 80))));
    long end = world.now() + length.toNanos();
    switch (world.random.nextInt(7)) {
      case 0 -> replace(node);
      case 1, 2 -> node.process.pause(length, world.chance(0.5));
      case 3 -> node.cutUntil.put(world.anyOf(running), end);
      case 4 -> node.client.cutUntil = end;
      case 5 -> node.client.readOnlyUntil = world.now() + world.upTo(ofSeconds(2)).toNanos();
      default -> {
        node.ownView = new ArrayList<>(cluster.members);
        Collections.shuffle(node.ownView, world.random);
        world.schedule(length, () -> node.ownView = null);
      }
    }
    world.schedule(world.upTo(ofSeconds(5)), this::injectFaults);
  }

  private void replace(Node dead) {
    dead.process.kill();
    running.remove(dead);
    boolean wasMember = cluster.members.contains(dead);
    world.schedule(world.upTo(ofSeconds(5)), () -> cluster.members.remove(dead));
    startWithClients(wasMember || cluster.members.size() < COORDINATORS);
    for (Node other : cluster.members) {
      other.process.start(
          () -> {
            try {
              history.lookAfterLoss(dead, other.catalog());
            } catch (SqlException _) {
              // That client has learned nothing.
            }
          });
    }
  }

  /** Writes stall, while a leader, a coordinator that is cut off from it and a tool commit. */
  private void stalls() {
    List<Node> nodes = new ArrayList<>(startQuietly());
    nodes.getLast().cutUntil.put(nodes.getFirst(), world.chance(0.5) ? Long.MAX_VALUE : 0);
    nodes.add(cluster.start(false, _ -> {}));
    world.runUntil(() -> false, ofSeconds(1));
    cluster.store.stallRate = 0.05;
    faulty = true;
    for (Node node : nodes) {
      Catalog catalog = node.catalog();
      whileFaulty(node, ofMillis(400), () -> history.read(catalog::snapshot));
      whileFaulty(
          node,
          ofSeconds(3),
          () -> history.commit(node, catalog, world.random.nextInt(2), () -> false));
    }
    world.runUntil(() -> false, ofMinutes(1));
    faulty = false;
    world.runUntil(() -> false, ofMinutes(2));
    var last = new Catalog(new CopyView(cluster.store.disk));
    history.checkEnd(last.snapshot());
    history.checkTimes(last);
    assertThat(history.acknowledged()).as("commits").isGreaterThan(20);
  }

  private void whileFaulty(Node node, Duration pause, Runnable step) {
    node.process.start(
        () -> {
          while (faulty) {
            node.process.sleep(world.upTo(pause));
            try {
              step.run();
            } catch (SqlException _) {
              // The history has noted what the error means.
            }
          }
        });
  }

  private List<Node> startQuietly() {
    for (int i = 0; i < COORDINATORS; i++) {
      running.add(cluster.start(true, _ -> {}));
    }
    world.runUntil(() -> false, ofSeconds(1));
    for (Node node : cluster.members) {
      var _ = time(node, () -> history.commit(node, node.catalog(), 0, () -> false));
    }
    return cluster.members;
  }

  /** The round trips that a step takes, to the nearest. */
  private long time(Node node, Runnable step) {
    long start = world.now();
    var end = new AtomicLong();
    node.process.start(
        () -> {
          step.run();
          end.set(world.now());
        });
    assertThat(world.runUntil(() -> end.get() > 0, ofMinutes(1))).as("it ends").isTrue();
    return Math.round((double) (end.get() - start) / TRIP.toNanos());
  }

  private void idle() {
    for (Node node : startQuietly()) {
      Catalog catalog = node.catalog();
      assertThat(time(node, () -> history.read(catalog::snapshot))).isEqualTo(1);
      assertThat(time(node, () -> history.commit(node, catalog, 0, () -> false))).isEqualTo(3);
      assertThat(time(node, () -> history.commit(node, catalog, 1, () -> false))).isEqualTo(4);
      assertThat(Heads.read(cluster.store.disk).orElseThrow().name(catalog.cached())).isTrue();
    }
  }

  /** Starts clients that read, upload and add, and returns the longest that one of those takes. */
  private AtomicLong feedThrough(List<Node> nodes) {
    var longest = new AtomicLong();
    for (Node node : nodes) {
      for (int i = 0; i < 10; i++) {
        node.process.start(
            () -> {
              node.process.sleep(world.upTo(ofSeconds(1)));
              while (true) {
                long start = world.now();
                history.read(node.catalog()::snapshot);
                node.process.sleep(TRIP);
                history.commit(node, node.catalog(), 1, () -> false);
                longest.accumulateAndGet(world.now() - start, Math::max);
              }
            });
      }
    }
    return longest;
  }

  private void feed() {
    List<Node> nodes = startQuietly();
    AtomicLong longest = feedThrough(nodes);
    world.runUntil(() -> false, TRIP.multipliedBy(500));
    System.out.printf("%d commits, longest %d%n", history.acknowledged(), longest.get());
    assertThat(history.acknowledged()).as("commits").isGreaterThan(30 * 500 / 10);
    assertThat(Duration.ofNanos(longest.get())).isLessThan(TRIP.multipliedBy(22));
  }

  /** A tool commits, and prunes the log past all that the coordinators know. */
  private void leaveBehind() {
    var tool = new Catalog(cluster.store.disk);
    for (int i = 0; i < 3 * Catalog.CHECKPOINT_INTERVAL; i++) {
      history.commit(tool, tool, 0, () -> false);
    }
    tool.pruneBefore(Long.MAX_VALUE);
  }

  /** An entry wins a pruned number, and each copy of the head is lost just before its swap. */
  private void prunedNumber() {
    Node leader = startQuietly().getFirst();
    SimulatedStore store = cluster.store;
    leader.client.entryDelay = TRIP.multipliedBy(10);
    world.schedule(
        TRIP.multipliedBy(5),
        () -> {
          leaveBehind();
          store.set(Heads.TWIN, null);
        });
    world.schedule(
        TRIP.multipliedBy(12),
        () -> {
          store.set(Heads.TWIN, store.disk.cell(Heads.MAIN).orElseThrow().value());
          store.set(Heads.MAIN, null);
        });
    Runnable commit = () -> leader.catalog().commit(_ -> Change.NONE.put("late", true));
    var _ =
        time(leader, () -> assertThatThrownBy(commit::run).hasMessageContaining("may or may not"));
  }

  /** A late write fills the lost main copy with the version that the leader has. */
  private void lateHead() {
    Node leader = startQuietly().getFirst();
    String old = cluster.store.disk.cell(Heads.MAIN).orElseThrow().value();
    leaveBehind();
    cluster.store.set(Heads.MAIN, old);
    var _ = time(leader, () -> history.read(leader.catalog()::snapshot));
  }

  /** A commit of nothing joins an offer after the leader has read the store for that offer. */
  private void lateMember() {
    List<Node> nodes = startQuietly();
    Node origin = nodes.getLast();
    Runnable nothing = () -> history.read(() -> origin.catalog().commit(_ -> Change.NONE));
    world.runUntil(() -> false, ofSeconds(5));
    origin.process.start(nothing);
    world.runUntil(() -> false, TRIP.multipliedBy(3).dividedBy(4));
    var tool = new Catalog(cluster.store.disk);
    history.commit(tool, tool, 0, () -> false);
    var _ = time(origin, nothing);
  }

  /** A read arrives while the replies to the GETs beside an entry are on their way back. */
  private void lateReader() {
    Node leader = startQuietly().getFirst();
    leader.process.start(() -> history.commit(leader, leader.catalog(), 0, () -> false));
    world.runUntil(() -> false, TRIP.multipliedBy(3).dividedBy(4));
    var tool = new Catalog(cluster.store.disk);
    history.commit(tool, tool, 0, () -> false);
    var _ = time(leader, () -> history.read(leader.catalog()::snapshot));
  }

  /** A client looks for a dead coordinator's commit, whose entry the leader has yet to land. */
  private void lateEntry() {
    List<Node> nodes = startQuietly();
    Node origin = nodes.getLast();
    Node other = nodes.get(1);
    nodes.getFirst().client.entryDelay = ofMillis(1900);
    origin.process.start(() -> history.commit(origin, origin.catalog(), 0, () -> false));
    world.runUntil(() -> false, ofMillis(1100));
    origin.process.kill();
    var _ = time(other, () -> history.lookAfterLoss(origin, other.catalog()));
    world.runUntil(() -> false, ofSeconds(5));
    var _ = time(other, () -> history.checkEnd(other.catalog().snapshot()));
  }

  /**
   * Crowds read a store that locks keys, beside a few writers. The leader then falls silent, and
   * for a while each read must settle the next number.
   */
  private void locks(int readersOfEach) {
    List<Node> nodes = List.copyOf(startQuietly());
    cluster.store.locksKeys = true;
    List<Long> reads = new ArrayList<>();
    List<Long> commits = new ArrayList<>();
    var settling = new AtomicBoolean();
    for (Node node : nodes) {
      Catalog catalog = node.catalog();
      Supplier<CatalogSnapshot> read =
          () -> settling.get() ? catalog.settleAfter(catalog.snapshot()) : catalog.snapshot();
      for (int i = 0; i < readersOfEach; i++) {
        repeat(node, reads, () -> history.read(read));
      }
      for (int way = 0; way < CommitHistory.WAYS; way++) {
        int chosen = way;
        repeat(node, commits, () -> history.commit(node, catalog, chosen, () -> false));
      }
    }
    world.runUntil(() -> false, ofSeconds(60));
    nodes.getFirst().process.kill();
    settling.set(true);
    world.runUntil(() -> false, ofSeconds(8));
    cluster.members.remove(nodes.getFirst());
    settling.set(false);
    world.runUntil(() -> false, ofSeconds(60));
    assertThat(Quantiles.median().compute(commits)).as("a commit's median ms").isLessThan(600);
    for (List<Long> times : List.of(reads, commits)) {
      System.out.printf(
          "%d in %s ms%n",
          times.size(), Quantiles.percentiles().indexes(50, 99, 100).compute(times));
      assertThat(Collections.max(times)).as("the longest wait in ms").isLessThan(10_000);
    }
  }

  private void repeat(Node node, List<Long> millis, Runnable step) {
    node.process.start(
        () -> {
          while (true) {
            node.process.sleep(world.upTo(ofSeconds(2)));
            long start = world.now();
            step.run();
            millis.add(Duration.ofNanos(world.now() - start).toMillis());
          }
        });
  }

  /** One coordinator reaches only the store, while the others keep their leader busy. */
  private void cut() {
    List<Node> nodes = startQuietly();
    Node alone = nodes.getLast();
    for (Node other : nodes) {
      alone.cutUntil.put(other, Long.MAX_VALUE);
      other.cutUntil.put(alone, Long.MAX_VALUE);
    }
    var _ = feedThrough(nodes.subList(0, COORDINATORS - 1));
    world.runUntil(() -> false, ofSeconds(2));
    for (int way = 0; way < CommitHistory.WAYS; way++) {
      int chosen = way;
      var _ = time(alone, () -> history.read(alone.catalog()::snapshot));
      var _ = time(alone, () -> history.commit(alone, alone.catalog(), chosen, () -> false));
    }
  }

  /** A follower's commit takes longer to work out than a leader waits, or pauses. */
  private void slowProposal() {
    List<Node> nodes = startQuietly();
    Node origin = nodes.getLast();
    AtomicLong longest = feedThrough(nodes.subList(0, COORDINATORS - 1));
    world.runUntil(() -> false, ofSeconds(2));
    Duration work = ofMillis(1500).plus(world.upTo(ofSeconds(2)));
    Function<CatalogSnapshot, Change> slow =
        _ -> {
          origin.process.sleep(work);
          return Change.NONE.put("slow", true);
        };
    var _ = time(origin, () -> origin.catalog().commit(slow));
    world.runUntil(() -> false, ofSeconds(2));
    assertThat(Duration.ofNanos(longest.get())).isLessThan(work.plusSeconds(2));
  }

  /** The leader falls silent under a feed, and stays a member. No commit may fail. */
  private void lostLeader() {
    List<Node> nodes = startQuietly();
    AtomicLong longest = feedThrough(nodes);
    world.runUntil(() -> false, ofSeconds(2).plus(world.upTo(ofSeconds(1))));
    nodes.getFirst().process.kill();
    int before = history.acknowledged();
    world.runUntil(() -> false, ofSeconds(10));
    System.out.printf("%d commits, longest %d%n", history.acknowledged() - before, longest.get());
    assertThat(history.acknowledged() - before).as("commits since").isGreaterThan(200);
    assertThat(Duration.ofNanos(longest.get())).isLessThan(ofSeconds(4));
  }
}
