package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A pipeline that was backed up in the middle of a night. */
@Timeout(300)
class PipelineRestoreTest {
  @TempDir private Path folder;

  @Test
  void itIsPausedAndEachStepRunsOnceWhenResumed() throws Exception {
    try (TestCluster original = clusterOn("original").withModels(1);
        Sql sql = original.connect()) {
      sql.run("CREATE USER boss SUPERUSER PASSWORD 'p'; CREATE TABLE log (step text)");
      sql.run("SUBMIT JOB load SCHEDULE '0 0 1 1 *' AS INSERT INTO log VALUES ('load')");
      // The quota makes it last for over a quarter of an hour.
      sql.run(
          "SUBMIT JOB enrich AFTER load AS INSERT INTO log SELECT 'enrich' FROM generate_series(1, 1000) i HAVING count(ai_summarize('t' || i)) > 0");
      sql.run("SUBMIT JOB export AFTER enrich AS INSERT INTO log VALUES ('export')");
      sql.run("RUN JOB load");
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> sql.number("SELECT count(*) FROM system.jobs WHERE name = 'enrich'") == 1);
      Cli.succeed(
          "backup", "--store=" + folder.resolve("original"), "--to=" + folder.resolve("backup"));
      Cli.succeed(
          "restore", "--from=" + folder.resolve("backup"), "--store=" + folder.resolve("restored"));
      sql.run("CANCEL JOB enrich");

      try (TestCluster restored = clusterOn("restored");
          Sql boss =
              new Sql(DriverManager.getConnection(restored.nodes().jdbcUrl(0), "boss", "p"))) {
        assertThat(boss.rows("SELECT state FROM system.schedules"))
            .hasSize(3)
            .containsOnly(List.of("paused"));
        assertThat(boss.rows("SELECT name, state FROM system.jobs ORDER BY name"))
            .containsExactly(List.of("enrich", "cancelled"), List.of("load", "committed"));

        boss.run("ALTER GATEWAY main SET (requests_per_second = 2000)");
        boss.run("RESUME JOB enrich; WAIT FOR JOB enrich");
        // A new pipeline shows that the leader has looked for due steps since that commit.
        boss.run("SUBMIT JOB probe SCHEDULE '0 0 1 1 *' AS INSERT INTO log VALUES ('probe')");
        boss.run("SUBMIT JOB probed AFTER probe AS DELETE FROM log WHERE step = 'probe'");
        boss.run("RUN JOB probe");
        boss.run("WAIT FOR JOB probed");
        assertThat(boss.number("SELECT count(*) FROM system.jobs WHERE name = 'export'")).isZero();

        boss.run("RESUME JOB export");
        boss.run("WAIT FOR JOB export");
        assertThat(boss.rows("SELECT step FROM log ORDER BY 1"))
            .containsExactly(List.of("enrich"), List.of("export"), List.of("load"));
      }
    }
  }

  private TestCluster clusterOn(String name) {
    return TestCluster.startOn(folder.resolve(name));
  }
}
