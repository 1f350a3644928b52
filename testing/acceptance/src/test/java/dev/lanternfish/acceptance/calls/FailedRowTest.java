package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailedRowTest {
  @Test
  void theErrorShowsTheRowOnlyToSomeoneWhoMayReadIt() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1).withModels(1000);
        Sql admin = cluster.connect()) {
      admin.run(
          """
          CREATE TABLE t AS SELECT g AS id, CASE g WHEN 77 THEN 'sécret REFUSEDROW' ELSE 'fine ' || g END AS body
            FROM generate_series(1, 100) g;
          CREATE VIEW digest AS SELECT id, body, ai_summarize(body) AS summary FROM t;
          CREATE VIEW excerpts AS SELECT length(body), right(body, 10), ai_summarize(right(body, 10)) FROM t;
          CREATE USER ana PASSWORD 'a long passphrase';
          GRANT SELECT ON digest, excerpts TO ana;
          GRANT USAGE ON MODEL small TO ana""");
      String row = "text begins \"sécret REFUSEDROW\", and the row holds (77, sécret REFUSEDROW)";
      admin.run("SUBMIT JOB night AS CREATE TABLE copy AS TABLE digest");
      assertThatThrownBy(() -> admin.run("WAIT FOR JOB night")).hasMessageContaining(row);

      String url = admin.connection().getMetaData().getURL();
      try (Sql ana = new Sql(DriverManager.getConnection(url, "ana", "a long passphrase"))) {
        assertThatThrownBy(() -> ana.rows("TABLE digest"))
            .hasMessageContaining("failed for a row: refused")
            .hasMessageNotContaining("sécret");
        assertThatThrownBy(() -> ana.rows("TABLE excerpts"))
            .hasMessageContaining("failed for a row: refused")
            .hasMessageNotContaining("sécret");
        admin.run("GRANT SELECT ON t TO ana");
        assertThatThrownBy(() -> ana.rows("TABLE digest")).hasMessageContaining(row);
      }
      for (String table : List.of("audit", "queries")) {
        assertThat(admin.rows("SELECT error FROM system." + table).toString())
            .contains("failed for a row: refused")
            .doesNotContain("sécret", "77");
      }
    }
  }
}
