package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.bench.job.StoreRequestsBench;
import dev.lanternfish.bench.job.StoreWorkload.Run;
import dev.lanternfish.bench.job.StoreWorkload.Step;
import dev.lanternfish.cli.Main;
import java.util.SortedMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the same work asks of S3 on one worker and on three. */
class S3TrafficTest {
  private static final int TIMES = 4;
  private static SortedMap<Integer, Run> runs;

  @BeforeAll
  static void count() throws Exception {
    var bench = new StoreRequestsBench();
    var _ =
        Main.commandLine(bench)
            .parseArgs(
                "--minio=" + TestCluster.tool("minio"),
                "--sizes=1,3",
                "--times=" + TIMES,
                "--rows=80000",
                "--seed=1",
                "--behavior=tail_share=0");
    runs = bench.run();
  }

  @Test
  void aColdScanReadsNoMoreDataOnMoreWorkers() {
    long alone = runs.get(1).of(Step.COLD_SCAN).bytes("GET data");

    assertThat(alone).isPositive();
    assertThat(runs.get(3).of(Step.COLD_SCAN).bytes("GET data"))
        .isBetween(alone, Math.round(1.2 * alone));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void manyColdScansAtOnceReadWhatOneDoes(int workers) {
    Run run = runs.get(workers);

    assertThat(run.of(Step.COLD_SCANS).bytes("GET data"))
        .isLessThan(Math.round(1.2 * run.of(Step.COLD_SCAN).bytes("GET data")));
  }

  /** The cluster's own tables, such as the audit, may be read meanwhile. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void neitherAScanNorAnEstimateReadsAgainWhatTheClusterHasRead(int workers) {
    Run run = runs.get(workers);
    long cold = run.of(Step.COLD_SCAN).bytes("GET data");

    assertThat(run.of(Step.WARM_SCAN).bytes("GET data")).isLessThan(cold / 20);
    assertThat(run.of(Step.ESTIMATES).bytes("GET data")).isLessThan(cold / 20);
  }

  @Test
  void newOwnersEachReadTheirShareOfTheStoredAnswers() {
    long alone = runs.get(1).of(Step.REPEATED_JOB).bytes("GET answers");

    assertThat(alone).isPositive();
    assertThat(runs.get(3).of(Step.REPEATED_JOB).bytes("GET answers")).isLessThan(2 * alone);
  }
}
