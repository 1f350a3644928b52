package dev.lanternfish.acceptance.catalogs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A refresh job that loses a race reads another database anew, as it does the store's tables. */
@Timeout(180)
class RacedRefreshTest {
  @Test
  void itKeepsTheRowsOfALaterRefresh() throws Exception {
    try (Postgres postgres = Postgres.start();
        Sql server = new Sql(postgres.connect());
        TestCluster cluster =
            TestCluster.start(1, 1, shape -> shape, Map.of("OPS_PASSWORD", "secret"))
                .withModels(1_000);
        Sql sql = cluster.connect()) {
      server.run(
          "CREATE USER reader PASSWORD 'secret' IN ROLE pg_read_all_data; CREATE TABLE t AS SELECT 1 AS id");
      sql.run(
          "CREATE CATALOG ops WITH (type = 'postgres', uri = 'postgresql://reader@127.0.0.1:%s/postgres', password_env = 'OPS_PASSWORD')"
              .formatted(postgres.clientEnvironment().get("PGPORT")));
      sql.run(
          "CREATE MATERIALIZED VIEW v AS SELECT id, ai_summarize('text ' || id) FROM ops.public.t");
      server.run("INSERT INTO t VALUES (2), (3)");
      sql.run("SET max_model_calls = 1");
      sql.run("SUBMIT JOB j AS REFRESH MATERIALIZED VIEW v");
      assertThatThrownBy(() -> sql.run("WAIT FOR JOB j")).hasMessageContaining("max_model_calls");
      sql.run("SET max_model_calls = 100");
      server.run("INSERT INTO t VALUES (4)");
      sql.run("REFRESH MATERIALIZED VIEW v");

      sql.run("RESUME JOB j");
      sql.run("WAIT FOR JOB j");

      assertThat(sql.number("SELECT count(*) FROM v")).isEqualTo(4);
    }
  }
}
