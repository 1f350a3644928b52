package dev.lanternfish.bench.faults;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.bench.faults.Network.Route;
import dev.lanternfish.bench.process.Signals;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.tables.TableWork;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Inflicts each of some faults on a local cluster. The seed fixes order, victims and lengths. */
public final class LocalFaults implements FaultCheck.Faults {
  private final LocalCluster cluster;
  private final FakeModelClient gateway;
  private final Testbed testbed;
  private final List<Fault> faults;
  private final Random random;

  public LocalFaults(LocalCluster cluster, FakeModelClient gateway, List<Fault> faults, long seed) {
    this(new Testbed(cluster, gateway, null, null), faults, seed);
  }

  LocalFaults(Testbed testbed, List<Fault> faults, long seed) {
    this.testbed = testbed;
    this.cluster = testbed.cluster();
    this.gateway = testbed.gateway();
    this.faults = new ArrayList<>(faults);
    this.random = new Random(seed);
    Collections.shuffle(this.faults, random);
  }

  @Override
  public void inflict(Recorder recorder) throws IOException, InterruptedException {
    for (Fault fault : faults) {
      // Sometimes too short to recover from the last fault.
      Thread.sleep(random.nextInt(2000, 8000));
      List<LocalNode> victims = victims(fault);
      double began = recorder.now();
      recorder.note(fault + " " + victims.stream().map(LocalNode::name).toList());
      inflict(fault, victims);
      // Or a node that died by itself would be started again unnoticed.
      processes(others(victims));
      cluster.up();
      recorder.note("undone");
      if (!victims.isEmpty()) {
        recorder.add(new Event.Outage(began, recorder.now()));
      }
    }
  }

  private void inflict(Fault fault, List<LocalNode> victims)
      throws IOException, InterruptedException {
    switch (fault) {
      case KILL_WORKER, KILL_COORDINATOR, KILL_LEADER, KILL_LEADER_AND_WORKER, KILL_ALL -> {
        kill(victims);
        Thread.sleep(random.nextInt(3000));
      }
      case KILL_IN_COMMIT, KILL_IN_MERGE, KILL_IN_COLLECTION -> victims.getFirst().kill();
      case WIPE_WORKER, WIPE_ALL -> {
        kill(victims);
        for (LocalNode node : victims) {
          MoreFiles.deleteRecursively(node.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
      case DRAIN_WORKER, STOP_COORDINATOR -> {
        ProcessHandle process = victims.getFirst().process().orElseThrow();
        process.destroy();
        process.onExit().join();
      }
      case PAUSE_WORKER, PAUSE_COORDINATOR, PAUSE_LEADER, PAUSE_ALL ->
          Signals.pause(processes(victims), random.nextInt(2500, 9000));
      case STUTTER_WORKER -> {
        for (int i = 0; i < 10; i++) {
          Signals.pause(processes(victims), random.nextInt(50, 1200));
          Thread.sleep(random.nextInt(20, 400));
        }
      }
      case GATEWAY_OUTAGE -> {
        gateway.configure(Map.of("share_500", 1));
        Thread.sleep(random.nextInt(3000, 15_000));
        gateway.configure(Map.of("share_500", Fault.USUAL_FAILURE_SHARE));
      }
      case FLAKY_GATEWAY -> {
        double share = random.nextDouble(0.3, 0.9);
        gateway.configure(
            Map.of("share_500", share - 0.1, "share_reset", 0.05, "share_malformed", 0.05));
        Thread.sleep(random.nextInt(10_000, 20_000));
        gateway.configure(
            Map.of("share_500", Fault.USUAL_FAILURE_SHARE, "share_reset", 0, "share_malformed", 0));
      }
      case SILENT_GATEWAY -> {
        gateway.configure(Map.of("stalled", true));
        Thread.sleep(Duration.ofSeconds((long) JobRules.SILENT_SECONDS + 8));
        gateway.configure(Map.of("stalled", false));
      }
      case RESTART_STORE_NODE -> {
        for (int i = 0; i < 3; i++) {
          requireNonNull(testbed.store())
              .restart(random.nextInt(StoreNodes.COUNT), Duration.ofMillis(random.nextInt(3000)));
          Thread.sleep(random.nextInt(4000, 8000));
        }
      }
      case PAUSE_STORE ->
          Signals.pause(requireNonNull(testbed.store()).processes(), random.nextInt(5000, 20_000));
      case CUT_WORKER, CUT_LEADER, SPLIT_NODES -> cut(bothWays(victims));
      case MUTE_COORDINATOR -> cut(between(victims, others(victims)));
      case CUT_WORKER_FROM_GATEWAY -> cut(towards(victims, Network.GATEWAY));
      case CUT_WORKER_FROM_STORE -> cut(towards(victims, Network.STORE));
      case ISOLATE_LEADER -> cut(concat(bothWays(victims), towards(victims, Network.STORE)));
      case FLICKER_GATEWAY -> {
        for (int i = 0; i < 4; i++) {
          cut(towards(victims, Network.GATEWAY), random.nextInt(200, 1800));
          Thread.sleep(random.nextInt(1000, 3000));
        }
      }
    }
  }

  private void cut(List<Route> routes) throws IOException, InterruptedException {
    cut(routes, random.nextInt(6000, 16_000));
  }

  private void cut(List<Route> routes, int millis) throws IOException, InterruptedException {
    Network network = requireNonNull(testbed.network());
    network.cut(routes);
    Thread.sleep(millis);
    network.heal(routes);
  }

  private List<Route> bothWays(List<LocalNode> side) throws IOException {
    return concat(between(side, others(side)), between(others(side), side));
  }

  private List<Route> between(List<LocalNode> from, List<LocalNode> to) {
    return to.stream()
        .flatMap(node -> towards(from, requireNonNull(testbed.network()).address(node)).stream())
        .toList();
  }

  private static List<Route> towards(List<LocalNode> nodes, String address) {
    return nodes.stream().map(node -> new Route(node, address)).toList();
  }

  private List<LocalNode> others(List<LocalNode> nodes) throws IOException {
    return cluster.nodes().stream().filter(node -> !nodes.contains(node)).toList();
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private List<LocalNode> victims(Fault fault) throws IOException, InterruptedException {
    LocalNode worker = any(Role.WORKER);
    LocalNode coordinator = any(Role.COORDINATOR);
    return switch (fault) {
      case KILL_WORKER,
          WIPE_WORKER,
          DRAIN_WORKER,
          PAUSE_WORKER,
          STUTTER_WORKER,
          CUT_WORKER,
          CUT_WORKER_FROM_GATEWAY,
          CUT_WORKER_FROM_STORE ->
          List.of(worker);
      case KILL_COORDINATOR, STOP_COORDINATOR, PAUSE_COORDINATOR, MUTE_COORDINATOR ->
          List.of(coordinator);
      case KILL_LEADER, PAUSE_LEADER, CUT_LEADER, ISOLATE_LEADER -> List.of(leader());
      case KILL_LEADER_AND_WORKER -> List.of(leader(), worker);
      case KILL_IN_COMMIT -> caughtIn(TableWork.GROUP_COMMIT);
      case KILL_IN_MERGE -> caughtIn(TableWork.MERGE);
      case KILL_IN_COLLECTION -> caughtIn(TableWork.COLLECTION);
      case PAUSE_ALL, KILL_ALL, WIPE_ALL -> cluster.nodes();
      case SPLIT_NODES ->
          concat(
              List.of(leader()),
              cluster.nodes(Role.WORKER).stream().filter(node -> node.index() % 2 == 0).toList());
      case FLICKER_GATEWAY -> cluster.nodes(Role.WORKER);
      case GATEWAY_OUTAGE, FLAKY_GATEWAY, SILENT_GATEWAY, RESTART_STORE_NODE, PAUSE_STORE ->
          List.of();
    };
  }

  private List<LocalNode> caughtIn(TableWork work) throws IOException, InterruptedException {
    return List.of(
        Ambush.await(
            work,
            cluster.nodes(Role.COORDINATOR),
            node -> testbed.network() instanceof Network lan ? lan.address(node) : "127.0.0.1"));
  }

  private LocalNode any(Role role) throws IOException {
    List<LocalNode> nodes = cluster.nodes(role);
    return nodes.get(random.nextInt(nodes.size()));
  }

  private LocalNode leader() throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 100; attempt++) {
      try (Sql sql = new Sql(cluster.connect(0))) {
        var names = sql.rows("SELECT name FROM system.nodes WHERE keeper");
        for (LocalNode node : cluster.nodes(Role.COORDINATOR)) {
          if (names.contains(List.of(node.name()))) {
            return node;
          }
        }
      } catch (SQLException e) {
        // One that was just cut off may not have heard from the leader yet.
        if (!"57P03".equals(e.getSQLState())) {
          throw new IllegalStateException(
              "a running coordinator does not answer: " + e.getMessage(), e);
        }
      }
      Thread.sleep(300);
    }
    throw new IllegalStateException("the cluster has had no leader for 30 s");
  }

  private static void kill(List<LocalNode> nodes) throws IOException, InterruptedException {
    Signals.send("KILL", processes(nodes));
    for (LocalNode node : nodes) {
      node.kill();
    }
  }

  private static List<ProcessHandle> processes(List<LocalNode> nodes) throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (LocalNode node : nodes) {
      processes.add(
          node.process()
              .orElseThrow(() -> new IllegalStateException(node.name() + " died by itself")));
    }
    return processes;
  }
}
