package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The types of folders' columns, in queries and views. */
@Timeout(120)
class FolderColumnsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);
  @AutoClose private final Sql sql = cluster.connect();

  FolderColumnsTest() throws Exception {}

  private String export(String name, String... folders) throws Exception {
    Path root = cluster.dir().resolve(name);
    for (String folder : folders) {
      Path file = Files.createDirectories(root.resolve(folder)).resolve("part.parquet");
      sql.run("COPY (SELECT 1 AS id) TO " + Sql.literal(file));
    }
    return "read_parquet(" + Sql.literal(root) + ")";
  }

  @Test
  void aPaddedMonthIsANumberWhereverItIsUsed() throws Exception {
    String files = export("months", "month=06", "month=11");
    sql.run("CREATE VIEW months AS SELECT * FROM " + files);
    sql.run("CREATE MATERIALIZED VIEW stored AS TABLE months");
    for (String source :
        List.of(
            files,
            "months",
            "(SELECT month FROM months GROUP BY 1) g",
            "(WITH w AS (TABLE months) TABLE w) c",
            "stored",
            "(TABLE months UNION TABLE months) u",
            "(SELECT min(month) AS month FROM months) m")) {
      for (String condition :
          List.of(
              "month = 6",
              "month = '06'",
              "month = '6'",
              "month < '7'",
              "month IN (5, 6)",
              "month IN ('5', '6')",
              "month BETWEEN 2 AND 9.5",
              "month = ANY (ARRAY[6])",
              "month = ANY ('{6}')",
              "month + 1 = 7",
              "coalesce(month, 0) = 6",
              "coalesce(month, '0') = '6'",
              "month IN (SELECT 6)",
              "month IS DISTINCT FROM 11",
              "CASE month WHEN 6 THEN true END")) {
        String query = "SELECT month + 0 FROM " + source + " WHERE " + condition;
        assertThat(sql.rows(query)).as(query).containsExactly(List.of("6"));
      }
    }
    try (var query = sql.connection().prepareStatement("SELECT FROM months WHERE month = ?")) {
      query.setObject(1, "6", Types.OTHER);
      assertThat(query.executeQuery().next()).isTrue();
    }
    sql.run("CREATE TABLE numbers (month int); INSERT INTO numbers SELECT month FROM months");
    assertThat(sql.number("SELECT sum(month) FROM numbers JOIN months USING (month)"))
        .isEqualTo(17);
  }

  @Test
  void aViewKeepsTheTypesOfItsFolders() throws Exception {
    sql.run("CREATE VIEW kept AS SELECT * FROM " + export("kept", "month=12/build=old"));
    export("kept", "month=01/build=9.5", "month=02/build=10.5");
    assertThat(sql.rows("SELECT min(month)::text, max(build) FROM kept"))
        .containsExactly(List.of("1", "old"));
  }
}
