package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Coordinators commit and read through a leader, with the production code on a simulated clock,
 * network and store. {@code -DfirstSeed} and {@code -Dseeds} choose other runs.
 */
class CommitSimulationTest {
  @Test
  void everyHistoryIsSerialThroughFaultsAndALoneSurvivorGoesOn() throws Exception {
    simulate("faults", Integer.getInteger("seeds", 20));
  }

  @Test
  void theSameHoldsBesideAFeed() throws Exception {
    simulate("fed-faults", Integer.getInteger("seeds", 5));
  }

  /** So a table as of a time that has passed always has the rows that a reader saw then. */
  @Test
  void aCommitsTimeAgreesWithEveryReadThoughWritesStall() throws Exception {
    simulate("stalls", Integer.getInteger("seeds", 10));
  }

  @Test
  void whenIdleAReadTakesOneRoundTripACommitThreeAndAnAdditionFour() throws Exception {
    simulate("idle", 2);
  }

  @Test
  void allCoordinatorsShareEachEntryOfAFeed() throws Exception {
    simulate("feed", 2);
  }

  @Test
  void aCoordinatorThatIsCutOffFromABusyLeaderStillCommits() throws Exception {
    simulate("cut", 3);
  }

  @Test
  void aFollowersCommitThatIsSlowToWorkOutGetsATurn() throws Exception {
    simulate("slow", 3);
  }

  @Test
  void noCommitFailsOrWaitsLongWhenTheLeaderFallsSilent() throws Exception {
    simulate("leader", 10);
  }

  @Test
  void crowdsOfReadersStarveNoCommitOnAStoreThatLocksItsKeys() throws Exception {
    simulate("locks", 2);
  }

  /** If each of them settles by itself, they queue for a minute (Z5511). */
  @Test
  void aThousandReadersDoNotQueueToSettleWhenTheLeaderDies() throws Exception {
    simulate("crowd", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pruned", "late-head", "late-entry", "late-member", "late-reader"})
  void aCoincidenceThatSeedsRarelyReachFoolsNobody(String scenario) throws Exception {
    simulate(scenario, 1);
  }

  private static void simulate(String scenario, int seeds)
      throws IOException, InterruptedException {
    int first = Integer.getInteger("firstSeed", 0);
    Process run =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                // The threads of killed processes can then be collected.
                "-Djdk.trackAllThreads=false",
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                CommitSimulation.class.getName(),
                scenario,
                String.valueOf(first),
                String.valueOf(first + seeds))
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(run.getInputStream().readAllBytes(), UTF_8);
      assertThat(run.waitFor()).as(output).isZero();
    } finally {
      run.destroyForcibly();
    }
  }
}
