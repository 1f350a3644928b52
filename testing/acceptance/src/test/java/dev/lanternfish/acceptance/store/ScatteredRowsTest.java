package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ScatteredRowsTest {
  private static final int DAYS = 120;
  private static final String SCATTERED =
      "SELECT id, date '2026-01-01' + (id % " + DAYS + ")::int AS day FROM source";

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(3, 1);

  private static double files(Sql sql, String table) throws SQLException {
    return sql.number("SELECT files FROM system.relations WHERE name = '" + table + "'");
  }

  @Test
  void aLimitOverSeveralManifestsGetsToEveryFileOnce() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run("CREATE TABLE listed (id int, part int) WITH (partitioning = 'part')");
      for (int first = 0; first < 520; first += 130) {
        sql.run(
            "INSERT INTO listed SELECT i, i FROM generate_series(%d, %d) i"
                .formatted(first, first + 129));
      }

      assertThat(sql.rows("SELECT id FROM listed LIMIT 1000")).hasSize(520).doesNotHaveDuplicates();
      assertThat(sql.rows("SELECT id FROM listed WHERE id % 130 = 7 LIMIT 4"))
          .hasSize(4)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void rowsScatteredOverManyPartitionsMakeFewFilesForEach() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run("CREATE TABLE source AS SELECT generate_series(1, 3000000)::bigint AS id");
      sql.run("CREATE TABLE daily WITH (partitioning = 'day') AS " + SCATTERED);
      assertThat(files(sql, "daily")).isBetween(1.0 * DAYS, 2.2 * DAYS);

      sql.run("SUBMIT JOB again AS INSERT INTO daily " + SCATTERED + "; WAIT FOR JOB again");
      assertThat(files(sql, "daily")).isLessThanOrEqualTo(4.4 * DAYS);

      sql.run("OPTIMIZE daily");
      assertThat(files(sql, "daily")).isEqualTo(DAYS);
      sql.run("DELETE FROM daily WHERE id <= 1000");
      assertThat(files(sql, "daily")).isEqualTo(DAYS);
      assertThat(sql.rows("SELECT count(*), count(DISTINCT id), min(id) FROM daily"))
          .containsExactly(List.of("5998000", "2999000", "1001"));
      assertThat(sql.rows("SELECT rows FROM system.jobs")).containsExactly(List.of("3000000"));
    }
  }
}
