package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A coordinator that hears no leader, and one that finds the last leader's ledger damaged. */
class LeaderlessTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(100);

  @Test
  void itRefusesStatementsAndConnectionsUntilThereIsOne() throws Exception {
    try (Sql sql = cluster.connect();
        Sql waiting = cluster.connect()) {
      cluster.gateway().configure(Map.of("stalled", true));
      waiting.run("SUBMIT JOB stalled AS CREATE TABLE stalled AS SELECT ai_complete('stalled')");
      var wait = new FutureTask<>(() -> waiting.rows("WAIT FOR JOB stalled"));
      Thread.startVirtualThread(wait);

      // A ledger of a later format unseats the leader, and lets nobody take over.
      Path blocker = ledger(newestLedger() + 4);
      Files.writeString(blocker, "{\"format\": 99}");
      await().atMost(PATIENCE).untilAsserted(() -> assertRefused(() -> sql.run("SELECT 1")));
      assertRefused(cluster::connect);

      assertThatThrownBy(() -> wait.get(1, TimeUnit.MINUTES)).hasMessageContaining("cut off");

      cluster.gateway().configure(Map.of("stalled", false));
      Files.delete(blocker);
      await().atMost(PATIENCE).ignoreExceptions().until(() -> sql.number("SELECT 1") == 1);
      assertThat(sql.rows("SELECT ai_complete('again')")).hasSize(1);
      waiting.run("WAIT FOR JOB stalled");
    }
  }

  @Test
  void aLedgerThatWasCutOffDoesNotHoldUpAStart() throws Exception {
    cluster.nodes().kill();
    Path newest = ledger(newestLedger());
    Files.writeString(newest, Files.readString(newest).substring(0, 100));

    cluster.nodes().up();

    try (Sql sql = cluster.connect()) {
      assertThat(sql.rows("SELECT ai_complete('after')")).hasSize(1);
    }
  }

  private static void assertRefused(ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57P03"))
        .hasMessageContaining("cut off");
  }

  private static long newestLedger() throws IOException {
    try (Stream<Path> files = Files.list(ledger(0).getParent())) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\d+\\.json"))
          .mapToLong(name -> Long.parseLong(name.replace(".json", "")))
          .max()
          .orElseThrow();
    }
  }

  private static Path ledger(long number) throws IOException {
    String store = cluster.nodes().shape().orElseThrow().store().location();
    return Path.of(store, "keeper", "%020d.json".formatted(number));
  }
}
