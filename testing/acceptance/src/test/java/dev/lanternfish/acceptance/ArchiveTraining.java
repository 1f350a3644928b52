package dev.lanternfish.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.cli.demo.Sql;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Does what most tests do. The test runner archives the classes that this loads. */
class ArchiveTraining {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(1000);

  @ParameterizedTest
  @ValueSource(ints = 10)
  void tablesCallsAndAJob(int rows) throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE t AS SELECT n, md5(n::text) m FROM generate_series(0, %d) n"
              .formatted(rows));
      sql.run("DELETE FROM t WHERE n = 0");
      sql.run("SUBMIT JOB j AS CREATE TABLE u AS SELECT n, ai_complete(m) AS answer FROM t");
      await()
          .atMost(Duration.ofMinutes(2))
          .ignoreExceptions()
          .until(() -> !sql.rows("SELECT * FROM u").isEmpty());

      assertThat(sql.rows("SELECT n, count(*) FROM t JOIN u USING (n) GROUP BY n ORDER BY n"))
          .hasSize(rows)
          .startsWith(List.of("1", "1"));
    }
  }
}
