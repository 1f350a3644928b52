package dev.lanternfish.acceptance.operations;

import static dev.lanternfish.acceptance.operations.Deployment.COORDINATOR;
import static dev.lanternfish.acceptance.operations.Deployment.FIRST_SECRET;
import static dev.lanternfish.acceptance.operations.Deployment.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class RotationTest {
  private static final String NEXT_SECRET = "the next secret of the cluster";
  private static final int ROWS = 6000;

  /** So low that the job outlasts the changes on any machine. */
  private static final int SLOW_QUOTA = 10;

  @Test
  void aJobLosesNoRowWhileTheKeyTheCertificateAndTheSecretChange(@TempDir Path dir)
      throws Exception {
    Path key = Files.writeString(dir.resolve("key"), "first-key\n");
    try (var model =
            FakeModel.start(
                Map.of("median", "5ms", "tail_share", 0, "quota", 0, "api_key", "first-key"));
        var cluster = new Deployment(dir)) {
      FakeModelClient gateway = model.client();
      cluster.start(COORDINATOR, "first");
      String firstPassword = cluster.adminPassword();
      try (Sql sql = cluster.connect(firstPassword)) {
        sql.run(
            "CREATE GATEWAY main WITH (url = '%s', requests_per_second = %d, api_key_file = '%s')"
                .formatted(model.url(), SLOW_QUOTA, key));
        sql.run("CREATE MODEL small WITH (gateway = 'main', name = 'quill-small')");
        sql.run(
            "CREATE TABLE tickets AS SELECT 'ticket ' || n AS body FROM generate_series(1, %d) n"
                .formatted(ROWS));
        sql.run(
            "SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT ai_summarize(body) AS summary FROM tickets");
        awaitMoreAnswers(gateway);

        Files.writeString(key, "next-");
        // These span several readings of the file.
        awaitMoreAnswers(gateway);
        awaitMoreAnswers(gateway);
        awaitMoreAnswers(gateway);

        // The old key is revoked first, which is the worse order.
        gateway.configure(Map.of("api_key", "next-key"));
        Files.writeString(key, "next-key\n");
        awaitMoreAnswers(gateway);

        cluster.renewCertificate(90);
        eventually("the new certificate", () -> logsIn(cluster, firstPassword));

        changeSecrets(cluster, FIRST_SECRET, NEXT_SECRET);
        assertThat(logsIn(cluster, firstPassword)).isTrue();
        changeSecrets(cluster, NEXT_SECRET);
        eventually("the new password", () -> logsIn(cluster, cluster.adminPassword()));
        assertThatThrownBy(() -> cluster.connect(firstPassword))
            .hasFieldOrPropertyWithValue("SQLState", "28P01");
        cluster.start("second");

        assertThat(sql.rows("SELECT state FROM system.jobs")).containsExactly(List.of("running"));
        sql.run("ALTER GATEWAY main SET (requests_per_second = 3000)");
        sql.run("WAIT FOR JOB nightly");
        assertThat(sql.number("SELECT count(summary) FROM digest")).isEqualTo(ROWS);
        assertThat(sql.number("SELECT seconds FROM system.job_time WHERE cause = 'quota'"))
            .isPositive();
      }
      for (String node : cluster.nodes()) {
        assertThat(Files.readString(cluster.log(node)))
            .doesNotContain("cluster secret", NEXT_SECRET, "next-key");
      }
    }
  }

  @Test
  void aCoordinatorThatMissedAChangeOfSecretLocksNobodyOut(@TempDir Path dir) throws Exception {
    String stale = COORDINATOR + "-stale";
    String next = "the next secret of the cluster";
    try (var cluster = new Deployment(dir)) {
      Files.copy(cluster.secret, cluster.ownSecret(stale));
      cluster.start(COORDINATOR);
      cluster.start(stale);
      String firstPassword = cluster.adminPassword();
      Files.write(cluster.secret, List.of(Deployment.FIRST_SECRET, next));
      eventually(
          "both secrets",
          () ->
              cluster
                  .get(COORDINATOR, "/metrics")
                  .body()
                  .contains("lanternfish_cluster_secrets 2.0"));
      Files.write(cluster.secret, List.of(next));
      eventually("the next password", () -> logsIn(cluster, cluster.adminPassword()));

      cluster.process(COORDINATOR).destroyForcibly().waitFor();
      eventually("the other to exit", () -> !cluster.process(stale).isAlive());
      cluster.start(COORDINATOR);

      assertThat(logsIn(cluster, firstPassword)).isFalse();
      assertThatThrownBy(() -> cluster.start(stale)).hasMessageContaining("withdrawn");
      Files.delete(cluster.ownSecret(stale));
      cluster.start(stale);
    }
  }

  private static void changeSecrets(Deployment cluster, String... secrets) throws IOException {
    Files.write(cluster.secret, List.of(secrets));
    for (String node : cluster.nodes()) {
      eventually(
          node + " to read its secrets",
          () ->
              cluster
                  .get(node, "/metrics")
                  .body()
                  .contains("lanternfish_cluster_secrets " + secrets.length + ".0"));
    }
  }

  private static void awaitMoreAnswers(FakeModelClient gateway) {
    long before = gateway.stats().answered;
    eventually("more answers", () -> gateway.stats().answered > before + SLOW_QUOTA);
  }

  private static boolean logsIn(Deployment cluster, String password) throws IOException {
    try (Sql _ = cluster.connect(password)) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
