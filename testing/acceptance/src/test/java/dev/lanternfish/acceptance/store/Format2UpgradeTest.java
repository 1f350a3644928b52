package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Today's cluster on a store of format 2, and on its backup. */
class Format2UpgradeTest extends UpgradeContract {
  private Map<String, String> ownHosts;
  private @Nullable TestCluster onBackup;

  String archives() {
    return "format-2";
  }

  List<String> schedules() {
    return List.of("scheduled");
  }

  /** The stored gateway's name leads to an address of this run's own, so runs can overlap. */
  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    startGateway(() -> "127.0.2." + ThreadLocalRandom.current().nextInt(1, 255), 9829);
    Path hosts =
        Files.writeString(
            directory.resolve("hosts"),
            "127.0.0.1 localhost\n" + gateway.url().getHost() + " gateway.localhost\n");
    ownHosts = Map.of("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
    startCluster(archives() + "-store.zip", directory, ownHosts);
  }

  @AfterAll
  void stopRestored() throws Exception {
    if (onBackup != null) {
      onBackup.close();
    }
  }

  @Test
  void aJobWithAFinishedStageGoesOnAndBuysOnlyWhatItLacks() throws Exception {
    try (Sql sql = connect("admin")) {
      sql.run("WAIT FOR JOB staged");

      List<String> firsts = summaries("staged").stream().map(List::getLast).toList();
      List<String> ranked = firsts.stream().sorted().toList();
      assertThat(sql.rows("SELECT summary FROM ranked ORDER BY id"))
          .isEqualTo(
              firsts.stream()
                  .map(first -> "[tag:staged] " + first + (ranked.indexOf(first) + 1))
                  .map(text -> List.of(Answers.to(text).text()))
                  .toList());
      assertThat(gateway.client().stats().tag("staged").rowsAnswered).isEqualTo(60);
    }
  }

  @Test
  void aScheduleRunsOnTheTablesOfItsSearchPath() throws Exception {
    try (Sql sql = connect("admin")) {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> sql.number("SELECT count(*) FROM support.handled") > 40);

      assertThat(sql.rows("SELECT * FROM support.handled ORDER BY id"))
          .isEqualTo(summaries("scheduled"));
      assertThat(gateway.client().stats().tag("scheduled").rowsAnswered).isEqualTo(20);
    }
  }

  @Test
  void aMaterializedViewKeepsItsRowsAndItsAnswers() throws Exception {
    assertViewBuysOnlyItsNewRows(cluster, gateway.client());
  }

  @Test
  void aBackupIsRestoredWithItsRowsAnswersAndJobs() throws Exception {
    TestCluster restored = restored();
    try (Sql sql = connect(restored, "admin");
        Sql ana = connect(restored, "ana")) {
      FakeModelClient own = restored.gateway();
      var _ = own.reset();
      assertTablesAndViewsAreWholeAndCanBeWritten(restored);
      assertEveryFunctionFindsItsStoredAnswers(restored);

      sql.run("RESUME JOB running; WAIT FOR JOB running");
      ana.run("RESET max_model_calls; RESUME JOB failed; WAIT FOR JOB failed");

      assertThat(sql.rows("SELECT * FROM digest ORDER BY id")).isEqualTo(summaries("running"));
      assertThat(ana.rows("SELECT * FROM resumed ORDER BY id")).isEqualTo(summaries("failed"));
      assertThat(own.stats().rowsAnswered).isEqualTo(20 + 35);
      assertThat(sql.rows("SELECT name, state FROM system.schedules ORDER BY name"))
          .isEqualTo(schedules().stream().map(name -> List.of(name, "paused")).toList());
      assertViewBuysOnlyItsNewRows(restored, own);
    }
  }

  /** A cluster on the restored backup, which calls its own gateway. */
  TestCluster restored() throws Exception {
    if (onBackup == null) {
      String backup = "s3://lanternfish/backup";
      String store = "s3://lanternfish/restored";
      String endpoint = "--s3-endpoint=" + minio.endpoint();
      OldStore.upload(archives() + "-backup.zip", minio, backup);

      assertThat(Cli.succeed("verify", "--store=" + backup, endpoint))
          .contains(" 0 missing or damaged");
      Cli.succeed("restore", "--from=" + backup, "--store=" + store, endpoint);

      onBackup = OldStore.clusterOn(minio, store, ownHosts);
      try (Sql sql = connect(onBackup, "admin")) {
        sql.run("ALTER GATEWAY main SET (url = '%s')".formatted(onBackup.gateway().url()));
      }
    }
    return onBackup;
  }

  private static void assertViewBuysOnlyItsNewRows(TestCluster cluster, FakeModelClient gateway)
      throws Exception {
    try (Sql sql = connect(cluster, "admin")) {
      String rows = "SELECT * FROM support.summaries ORDER BY id";
      assertThat(sql.rows(rows)).isEqualTo(summaries("view").subList(0, 40));

      sql.run("REFRESH MATERIALIZED VIEW support.summaries");

      assertThat(sql.rows(rows)).isEqualTo(summaries("view"));
      assertThat(gateway.stats().tag("view").rowsAnswered).isEqualTo(20);
    }
  }
}
