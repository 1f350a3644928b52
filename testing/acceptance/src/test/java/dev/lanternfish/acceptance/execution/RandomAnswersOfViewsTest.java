package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A materialized view buys one random answer for each row, and keeps it. */
@Timeout(120)
class RandomAnswersOfViewsTest {
  private static final String JOKE = "ai_complete('Tell a joke', model => 'sampler')";

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(2000);
  private static final Rig rig = new Rig(cluster);

  @AutoClose private Sql sql;

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("DROP MATERIALIZED VIEW IF EXISTS jokes");
    sql.run("SET model_hedging = off; CLEAR MODEL CACHE");
    sql.run("CREATE MODEL IF NOT EXISTS sampler WITH (gateway = 'main', temperature = 0.7)");
  }

  private long callsOf(String statement) throws SQLException {
    long before = rig.calls();
    sql.run(statement);
    return rig.calls() - before;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void filesOfOneNameShareNoAnswerAsTheyComeAndGo(int seed) throws Exception {
    var random = new Random(seed);
    Path root = Files.createDirectories(cluster.dir().resolve("days" + seed));
    Path first = Files.createDirectories(root.resolve("day=500")).resolve("part-0.parquet");
    sql.run("COPY (SELECT generate_series(1, 3) AS n) TO '%s' (FORMAT parquet)".formatted(first));
    byte[] contents = Files.readAllBytes(first);
    List<Path> files = new ArrayList<>(List.of(first));
    String create =
        "CREATE MATERIALIZED VIEW jokes AS SELECT n, %s FROM read_parquet('%s/*/*.parquet')";
    assertThat(callsOf(create.formatted(JOKE, root))).isEqualTo(3);

    for (int step = 0; step < 6; step++) {
      int added = random.nextInt(3);
      if (files.size() > 1 && random.nextBoolean()) {
        Files.delete(files.remove(random.nextInt(files.size())));
      }
      for (int i = 0; i < added; i++) {
        Path folder = root.resolve("day=%d%d%d".formatted(random.nextInt(1, 10), step + 1, i));
        files.add(
            Files.write(Files.createDirectory(folder).resolve(first.getFileName()), contents));
      }
      String refresh = "REFRESH MATERIALIZED VIEW jokes";
      String job = "step%d_%d".formatted(seed, step);

      assertThat(
              callsOf(
                  step % 2 == 0
                      ? refresh
                      : "SUBMIT JOB %s AS %s; WAIT FOR JOB %s".formatted(job, refresh, job)))
          .as("step %d", step)
          .isEqualTo(3L * added);
      assertThat(sql.number("SELECT count(*) FROM jokes")).isEqualTo(3L * files.size());
    }
  }

  private void createTables() throws SQLException {
    sql.run("DROP TABLE IF EXISTS s, d");
    sql.run(
        "CREATE TABLE s AS SELECT i AS id, i % 4 AS k, nullif(i % 3 - 2, 0)::bigint AS b FROM generate_series(1, 12) i");
    sql.run("CREATE TABLE d AS SELECT i % 4 AS k, i AS n FROM generate_series(0, 7) i");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT @ FROM s GROUP BY b",
        "SELECT @ FROM s GROUP BY ROLLUP (b, k)",
        "SELECT @ FROM (SELECT b FROM s UNION SELECT b FROM s) x",
        "SELECT @ FROM (SELECT b FROM s GROUP BY b) x FULL JOIN (SELECT b FROM s GROUP BY b) y ON x.b = y.b",
        "SELECT @ FROM (SELECT min(id) a FROM s) x FULL JOIN (SELECT max(id) a FROM s) y ON x.a = y.a"
      })
  void groupsOfNullShareNoAnswer(String query) throws Exception {
    createTables();

    long calls = callsOf("CREATE MATERIALIZED VIEW jokes AS " + query.replace("@", JOKE));

    assertThat(sql.number("SELECT count(*) FROM jokes")).isEqualTo(calls);
    assertThat(callsOf("REFRESH MATERIALIZED VIEW jokes")).isZero();
  }

  /** The plain way is a statement, which buys all its answers each time. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, (SELECT @ FROM d WHERE d.n = s.k) FROM s",
        "SELECT id, a FROM s, LATERAL (SELECT @ AS a FROM d WHERE d.k = s.k) x",
        "SELECT id, a FROM s LEFT JOIN LATERAL (SELECT @ AS a FROM d WHERE d.k = s.k + 1) x ON true",
        "SELECT id, (SELECT @ || max(n) FROM d WHERE d.k = s.k) FROM s",
        "SELECT id, ARRAY(SELECT @ || id FROM generate_series(1, 2))::text FROM s",
        "SELECT id, a FROM s, LATERAL (SELECT @ AS a FROM d WHERE d.k = s.k GROUP BY n) x",
        "SELECT id, @ AS a, (SELECT @ FROM d WHERE d.n = s.k) AS b, (SELECT @ FROM d WHERE d.n = s.k + 1) AS c FROM s",
        "SELECT id, (SELECT (SELECT @ FROM d e WHERE e.n = d.k) FROM d WHERE d.n = s.k) FROM s",
        "SELECT id, (SELECT @ || a FROM d WHERE d.n = s.k) FROM (SELECT *, @ AS a FROM s) s",
        "SELECT id FROM s WHERE (SELECT @ FROM d WHERE d.n = s.k) <> ''",
        "WITH w AS (SELECT id, @ AS a FROM s) SELECT x.id, x.a, y.a AS b FROM w x JOIN w y USING (id)"
      })
  void anAnswerInASubqueryBelongsToItsOuterRow(String shape) throws Exception {
    createTables();
    String query = shape.replace("@", JOKE);
    String refresh = "REFRESH MATERIALIZED VIEW jokes";
    long first = callsOf(query);
    assertThat(callsOf("CREATE MATERIALIZED VIEW jokes AS " + query)).isEqualTo(first);

    sql.run("INSERT INTO s VALUES (-1, 1), (0, 2)");
    long more = callsOf(query) - first;
    assertThat(callsOf(refresh)).isEqualTo(more);
    assertThat(sql.rows("SELECT * FROM jokes"))
        .containsExactlyInAnyOrderElementsOf(sql.rows(query));

    sql.run("DELETE FROM s WHERE id IN (1, 6)");
    sql.run("OPTIMIZE s");
    assertThat(callsOf(refresh)).isZero();
  }

  @Test
  @KnownBug("Z4463")
  void anAnswerAboutACorrelatedUnionIsKept() throws Exception {
    createTables();
    String union = "SELECT n FROM d WHERE n = s.k UNION SELECT n FROM d WHERE n = s.k + 1";
    sql.run(
        "CREATE MATERIALIZED VIEW jokes AS SELECT id, a FROM s, LATERAL (SELECT %s || id AS a FROM (%s) u) x"
            .formatted(JOKE, union));
    sql.run("DELETE FROM s WHERE id = 1");
    sql.run("OPTIMIZE s");

    assertThat(callsOf("REFRESH MATERIALIZED VIEW jokes")).isZero();
  }

  @Test
  void onlyARefreshWithTheCacheOffReplacesItsAnswers() throws Exception {
    sql.run(
        "CREATE MATERIALIZED VIEW jokes AS SELECT n, %s FROM generate_series(1, 3) n"
            .formatted(JOKE));
    String refresh = "REFRESH MATERIALIZED VIEW jokes";

    assertThat(callsOf("CLEAR MODEL CACHE; " + refresh)).isZero();
    assertThat(callsOf("SET model_cache = 'off'; " + refresh)).isEqualTo(3);
  }
}
