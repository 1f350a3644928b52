package dev.lanternfish.bench.job;

import dev.lanternfish.cluster.Member.Role;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What small queries cost the coordinators of a local cluster. */
@Command(
    name = "coordinator",
    description = "Count the small queries with calls that one coordinator core runs in a second.")
public final class CoordinatorBench implements Callable<Integer> {
  @Mixin RigOptions options;

  @Option(names = "--analysts", description = "Users who each repeat LIMIT 100 without a pause.")
  int analysts = 100;

  @Option(names = "--warm-up", description = "Seconds for the JVM to compile, which are left out.")
  int warmUp = 150;

  @Option(names = "--seconds", description = "How long the measurement lasts.")
  int seconds = 30;

  @Option(
      names = "--rounds",
      description = "Measurements in a row, to show the JVM's ageing. The first gives the figure.")
  int rounds = 1;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
    options.behavior.putIfAbsent("tail_share", "0");
    try (Rig rig = new Rig(options)) {
      Analysts.createUsers(rig, analysts);
      Analysts users = new Analysts(rig, analysts, Duration.ZERO, Map.of());
      Thread.sleep(Duration.ofSeconds(warmUp));
      double rate = measure(rig, users);
      for (int round = 1; round < rounds; round++) {
        var _ = measure(rig, users);
      }
      users.finish();
      System.out.printf("%.1f queries for each second of a coordinator's core%n", rate);
    }
    return 0;
  }

  /** Prints one round's costs, and returns its queries for each second of a coordinator's core. */
  private double measure(Rig rig, Analysts users) throws IOException, InterruptedException {
    int earlier = users.waitsAfter(0).queries().size();
    double coordinatorsBefore = processorSeconds(rig, Role.COORDINATOR);
    double workersBefore = processorSeconds(rig, Role.WORKER);
    Thread.sleep(Duration.ofSeconds(seconds));
    Analysts.Waits waits = users.waitsAfter(earlier);
    double coordinators = processorSeconds(rig, Role.COORDINATOR) - coordinatorsBefore;
    double workers = processorSeconds(rig, Role.WORKER) - workersBefore;
    int queries = waits.queries().size();
    System.out.printf(
        "After %,d, %s%n  CPU for each: coordinators %.1f ms, workers %.1f ms%n",
        earlier, waits, 1e3 * coordinators / queries, 1e3 * workers / queries);
    return queries / coordinators;
  }

  private static double processorSeconds(Rig rig, Role role) throws IOException {
    Duration total = Duration.ZERO;
    for (var node : rig.cluster().nodes(role)) {
      total = total.plus(node.process().orElseThrow().info().totalCpuDuration().orElseThrow());
    }
    return total.toMillis() / 1e3;
  }
}
