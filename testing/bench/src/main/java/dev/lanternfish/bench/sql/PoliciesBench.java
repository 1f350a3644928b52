package dev.lanternfish.bench.sql;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.common.math.Quantiles;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.ScratchCluster;
import java.io.IOException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "policies",
    description =
        "Time queries under a row policy beside the same queries with its condition in WHERE.")
public final class PoliciesBench implements Callable<Integer> {
  /** By a policy's condition, the same as a reader would write it. */
  private static final Map<String, String> CONDITIONS =
      ImmutableMap.of(
          "region = 'eu'", "region = 'eu'",
          "pg_has_role(region, 'member')", "region IN ('ana', 'eu')",
          "region IN (SELECT region FROM seats WHERE who = current_user)",
              "region IN (SELECT region FROM seats WHERE who = current_user)");

  private static final Map<String, String> QUERIES =
      ImmutableMap.of(
          "point", "SELECT body FROM @ WHERE id = 804",
          "top", "SELECT id FROM @ ORDER BY id DESC LIMIT 10",
          "groups", "SELECT k % 100, count(*), max(body) FROM @ GROUP BY 1 ORDER BY 1",
          "like", "SELECT count(*) FROM @ WHERE body LIKE '%777%'",
          "join", "SELECT count(*), sum(b.id) FROM @ JOIN teams b ON b.id = k WHERE b.id < 100",
          "self-join",
              "SELECT count(*) FROM (SELECT k FROM @ WHERE id < 900) a JOIN (SELECT id FROM @) b ON a.k = b.id");

  @Option(names = "--rows", split = ",", description = "The tables' sizes.")
  List<Long> sizes = List.of(1_000L, 20_000_000L);

  @Option(names = "--seconds", description = "For each query, after as many to warm up.")
  double seconds = 1.5;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (ScratchCluster scratch = new ScratchCluster(ScratchCluster.NO_RESULT_CACHE)) {
      LocalCluster cluster = scratch.start(1, 1);
      try (Sql admin = new Sql(cluster.connect(0))) {
        admin.run(
            """
            CREATE ROLE eu; CREATE USER ana PASSWORD 'secret'; GRANT eu TO ana;
            CREATE USER bo PASSWORD 'secret'; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC;
            CREATE TABLE seats (who, region) AS VALUES ('ana', 'eu'), ('bo', 'eu'), ('cy', 'us');
            CREATE TABLE teams AS SELECT id FROM generate_series(0, 9999) id""");
        try (Sql ana = connect(cluster, "ana");
            Sql bo = connect(cluster, "bo")) {
          for (long rows : sizes) {
            load(admin, rows);
            for (var condition : CONDITIONS.entrySet()) {
              admin.run("ALTER POLICY shown ON t USING (%s)".formatted(condition.getKey()));
              System.out.printf("%,d rows, USING (%s)%n", rows, condition.getKey());
              for (var query : QUERIES.entrySet()) {
                compare(
                    query.getKey(),
                    ana,
                    query.getValue().replace("@", "t"),
                    bo,
                    withCondition(query.getValue(), condition.getValue()));
              }
            }
          }
        }
      }
    }
    return 0;
  }

  private static Sql connect(LocalCluster cluster, String user) throws IOException, SQLException {
    return new Sql(DriverManager.getConnection(cluster.jdbcUrl(0), user, "secret"));
  }

  /** Its owner, bo, is under no policy. */
  private static void load(Sql admin, long rows) throws SQLException {
    admin.run(
        """
        DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT id, id * 7 %% 10000 AS k, (ARRAY['eu', 'us', 'asia', 'other'])[1 + id %% 4] AS region,
          'ticket ' || id AS body FROM generate_series(1, %d::bigint) id;
        ALTER TABLE t OWNER TO bo; ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON t USING (false)"""
            .formatted(rows));
  }

  private static String withCondition(String query, String condition) {
    return query.contains("@ WHERE") && !query.contains("@)")
        ? query.replace("@ WHERE", "t WHERE " + condition + " AND")
        : query.replace("@", "(SELECT * FROM t WHERE " + condition + ") t");
  }

  /** The two take turns, so that a busy machine slows both. */
  private void compare(String name, Sql reader, String policed, Sql owner, String plain)
      throws SQLException {
    checkState(reader.rows(policed).equals(owner.rows(plain)), "%s gave other rows", policed);
    List<Double> underPolicy = new ArrayList<>();
    List<Double> inWhere = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      underPolicy.clear();
      inWhere.clear();
      long end = System.nanoTime() + (long) (seconds * 1e9);
      while (System.nanoTime() < end || inWhere.size() < 5) {
        underPolicy.add(millis(reader, policed));
        inWhere.add(millis(owner, plain));
      }
    }
    double policy = Quantiles.median().compute(underPolicy);
    double where = Quantiles.median().compute(inWhere);
    System.out.printf(
        "  %-10s %8.2f ms, in WHERE %8.2f ms %5.2fx%n", name, policy, where, policy / where);
  }

  private static double millis(Sql sql, String query) throws SQLException {
    long start = System.nanoTime();
    sql.run(query);
    return (System.nanoTime() - start) / 1e6;
  }
}
