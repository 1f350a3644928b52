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

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
    options.behavior.putIfAbsent("tail_share", "0");
    try (Rig rig = new Rig(options)) {
      Analysts.createUsers(rig, analysts);
      Analysts users = new Analysts(rig, analysts, Duration.ZERO, Map.of());
      Thread.sleep(Duration.ofSeconds(warmUp));
      int earlier = users.waitsAfter(0).queries().size();
      double before = processorSeconds(rig);
      Thread.sleep(Duration.ofSeconds(seconds));
      Analysts.Waits waits = users.waitsAfter(earlier);
      double used = processorSeconds(rig) - before;
      users.finish();
      System.out.printf(
          "%s%n%.1f queries for each second of a coordinator's core%n",
          waits, waits.queries().size() / used);
    }
    return 0;
  }

  private static double processorSeconds(Rig rig) throws IOException {
    Duration total = Duration.ZERO;
    for (var node : rig.cluster().nodes(Role.COORDINATOR)) {
      total = total.plus(node.process().orElseThrow().info().totalCpuDuration().orElseThrow());
    }
    return total.toMillis() / 1e3;
  }
}
