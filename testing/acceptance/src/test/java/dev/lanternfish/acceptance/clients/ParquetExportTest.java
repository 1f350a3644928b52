package dev.lanternfish.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ScratchCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** COPY TO a Parquet file, of numerics that have no declared scale. */
class ParquetExportTest {
  @AutoClose private static ScratchCluster scratch;
  @AutoClose private static Sql sql;

  @BeforeAll
  static void start() throws Exception {
    scratch = new ScratchCluster();
    sql = new Sql(scratch.start(1, 1).connect(0));
  }

  /** Returns the call that reads the file. */
  private static String export(String query) throws SQLException {
    String path = Sql.literal(scratch.dir().resolve("out.parquet"));
    sql.run("COPY (" + query + ") TO " + path);
    return "read_parquet(" + path + ")";
  }

  @Test
  void aSumIsStillANumber() throws SQLException {
    String file =
        export(
            "SELECT i AS id, sum(i::numeric(10, 2)) AS total FROM unnest(ARRAY[9, 10, 100]) i GROUP BY i");

    assertThat(sql.number("SELECT id FROM " + file + " ORDER BY total DESC LIMIT 1"))
        .isEqualTo(100);
  }

  @Test
  void theScaleIsWhatTheLastValueNeeds() throws SQLException {
    String file =
        export(
            "SELECT n, ARRAY[n, NULL] AS pair, NULL::numeric AS nothing FROM (SELECT CASE WHEN i = 50000 THEN 0.000125 ELSE i END AS n FROM generate_series(1, 50000) i) t");

    assertThat(
            sql.number("SELECT count(*) FROM " + file + " WHERE n = pair[1] AND nothing IS NULL"))
        .isEqualTo(50_000);
    assertThat(sql.number("SELECT (min(n) * 1000000)::bigint FROM " + file)).isEqualTo(125);
  }

  @Test
  void numbersThatNoDecimalHoldsAreRefusedUnlessOnlyZerosAreLost() throws SQLException {
    assertThatThrownBy(() -> export("SELECT n FROM (VALUES (1e30), (1e-30)) t (n)"))
        .hasMessageContainingAll("\"n\"", "cast");

    String file = export("SELECT n FROM (VALUES (1e30), (1.50000000000000000000)) t (n)");
    assertThat(sql.number("SELECT (min(n) * 10)::bigint FROM " + file)).isEqualTo(15);
  }
}
