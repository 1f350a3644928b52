package dev.lanternfish.acceptance.catalogs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A join of PostgreSQL's tables over one connection, on a node with no room for waiting rows. */
class FullDiskJoinTest {
  private static final String PASSWORD = "a-long-password";

  /**
   * The join ends only if all nine scans of its build side get the connection before the other side
   * does. One try in ten may be so lucky, but not twelve in a row.
   */
  @KnownBug(value = "Z3547", failure = "due to statement timeout", intermittent = true)
  @Test
  void theSideThatWaitsGivesUpItsConnection(@TempDir Path dir) throws Exception {
    Path temporary = Files.createDirectory(dir.resolve("temporary"));
    Map<String, String> environment =
        Map.of("OPS_PASSWORD", PASSWORD, "JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=" + temporary);
    try (var postgres = Postgres.start();
        var server = new Sql(postgres.connect());
        var cluster = TestCluster.start(1, 1, shape -> shape, environment);
        Sql admin = cluster.connect()) {
      server.run(
          """
          CREATE USER reader PASSWORD '%s' CONNECTION LIMIT 2 IN ROLE pg_read_all_data;
          CREATE FUNCTION ids(int) RETURNS SETOF int ROWS 1e6 LANGUAGE sql AS 'SELECT generate_series(1, $1)';
          CREATE VIEW probed AS SELECT id, repeat(md5(id::text), 10) AS s FROM ids(500) id, generate_series(1, 1000);
          CREATE VIEW held AS SELECT id FROM ids(10) id"""
              .formatted(PASSWORD));
      admin.run(
          "CREATE CATALOG ops WITH (type = 'postgres', uri = 'postgresql://reader@127.0.0.1:%s/postgres', password_env = 'OPS_PASSWORD')"
              .formatted(postgres.clientEnvironment().get("PGPORT")));
      // A folder that is gone has no free space.
      Files.move(temporary, dir.resolve("gone"));
      admin.run("SET statement_timeout = '15s'");
      String join =
          "SELECT count(s || id) FROM ops.public.probed JOIN (%s) held USING (id)"
              .formatted(
                  String.join(" UNION ALL ", Collections.nCopies(9, "TABLE ops.public.held")));

      for (int i = 0; i < 12; i++) {
        assertThat(admin.number(join)).isEqualTo(90_000);
      }
    }
  }
}
