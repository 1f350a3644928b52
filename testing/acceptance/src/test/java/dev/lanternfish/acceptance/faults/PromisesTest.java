package dev.lanternfish.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.bench.faults.Fault;
import dev.lanternfish.bench.faults.FaultCheck;
import dev.lanternfish.bench.faults.Limits;
import dev.lanternfish.bench.faults.LocalFaults;
import dev.lanternfish.bench.faults.Logins;
import dev.lanternfish.bench.faults.Report;
import dev.lanternfish.server.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A short run of {@code lanternfish bench faults}. */
class PromisesTest {
  private static final long SEED = 1;

  @Test
  @Timeout(600)
  void everyPromiseHoldsWhileNodesFail() throws Exception {
    // A quota large enough for both workers to have a share.
    Limits limits = new Limits(2, 520, "1.1");
    List<Fault> faults =
        List.of(
            Fault.KILL_WORKER,
            Fault.PAUSE_WORKER,
            Fault.PAUSE_LEADER,
            Fault.WIPE_ALL,
            Fault.FLAKY_GATEWAY);
    // On a disk, since a sync costs nothing where the other tests keep their files.
    Path disk = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "store-");
    var store = new NodeConfig.Store(disk.toString(), null);
    try (TestCluster cluster =
        TestCluster.start(limits.workers(), 2, shape -> shape.withStore(store), Map.of())) {
      Report report =
          FaultCheck.run(
              Logins.of(cluster.nodes()),
              cluster.gateway(),
              limits,
              SEED,
              new LocalFaults(cluster.nodes(), cluster.gateway(), faults, SEED));
      report.save(Path.of("target/fault-record"));

      assertThat(report.violations()).as("%s", report).isEmpty();
    }
  }
}
