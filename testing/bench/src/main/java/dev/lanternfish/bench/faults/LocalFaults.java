package dev.lanternfish.bench.faults;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Inflicts each of some faults on a local cluster. The seed fixes order, victims and lengths. */
public final class LocalFaults implements FaultCheck.Faults {
  private final LocalCluster cluster;
  private final FakeModelClient gateway;
  private final List<Fault> faults;
  private final Random random;

  public LocalFaults(LocalCluster cluster, FakeModelClient gateway, List<Fault> faults, long seed) {
    this.cluster = cluster;
    this.gateway = gateway;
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
      case KILL_WORKER, KILL_COORDINATOR, KILL_KEEPER, KILL_KEEPER_AND_WORKER, KILL_ALL -> {
        kill(victims);
        Thread.sleep(random.nextInt(3000));
      }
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
      case PAUSE_WORKER, PAUSE_COORDINATOR, PAUSE_KEEPER, PAUSE_ALL ->
          pause(victims, random.nextInt(2500, 9000));
      case STUTTER_WORKER -> {
        for (int i = 0; i < 10; i++) {
          pause(victims, random.nextInt(50, 1200));
          Thread.sleep(random.nextInt(20, 400));
        }
      }
      case GATEWAY_OUTAGE -> {
        gateway.configure(Map.of("share_500", 1));
        Thread.sleep(random.nextInt(3000, 15_000));
        gateway.configure(Map.of("share_500", Fault.USUAL_FAILURE_SHARE));
      }
    }
  }

  private List<LocalNode> victims(Fault fault) throws IOException, InterruptedException {
    LocalNode worker = any(Role.WORKER);
    LocalNode coordinator = any(Role.COORDINATOR);
    return switch (fault) {
      case KILL_WORKER, WIPE_WORKER, DRAIN_WORKER, PAUSE_WORKER, STUTTER_WORKER -> List.of(worker);
      case KILL_COORDINATOR, STOP_COORDINATOR, PAUSE_COORDINATOR -> List.of(coordinator);
      case KILL_KEEPER, PAUSE_KEEPER -> List.of(keeper());
      case KILL_KEEPER_AND_WORKER -> List.of(keeper(), worker);
      case PAUSE_ALL, KILL_ALL, WIPE_ALL -> cluster.nodes();
      case GATEWAY_OUTAGE -> List.of();
    };
  }

  private LocalNode any(Role role) throws IOException {
    List<LocalNode> nodes = cluster.nodes(role);
    return nodes.get(random.nextInt(nodes.size()));
  }

  private LocalNode keeper() throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 100; attempt++) {
      try (Sql sql = new Sql(cluster.connect(0))) {
        var names = sql.rows("SELECT name FROM system.nodes WHERE keeper");
        for (LocalNode node : cluster.nodes(Role.COORDINATOR)) {
          if (names.contains(List.of(node.name()))) {
            return node;
          }
        }
      } catch (SQLException e) {
        throw new IllegalStateException("a running coordinator does not answer", e);
      }
      Thread.sleep(300);
    }
    throw new IllegalStateException("the cluster has had no keeper for 30 s");
  }

  private static void kill(List<LocalNode> nodes) throws IOException, InterruptedException {
    signal("KILL", nodes);
    for (LocalNode node : nodes) {
      node.kill();
    }
  }

  private static void pause(List<LocalNode> nodes, int millis)
      throws IOException, InterruptedException {
    signal("STOP", nodes);
    try {
      Thread.sleep(millis);
    } finally {
      signal("CONT", nodes);
    }
  }

  private static void signal(String signal, List<LocalNode> nodes)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    for (LocalNode node : nodes) {
      ProcessHandle process =
          node.process()
              .orElseThrow(() -> new IllegalStateException(node.name() + " died by itself"));
      command.add(Long.toString(process.pid()));
    }
    checkState(new ProcessBuilder(command).start().waitFor() == 0, "cannot send SIG%s", signal);
  }
}
