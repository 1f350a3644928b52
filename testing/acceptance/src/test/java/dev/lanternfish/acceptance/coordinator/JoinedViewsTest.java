package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Joins through views that are large enough to be counted first. */
@Timeout(300)
class JoinedViewsTest {
  private static final List<String> VIEWS = List.of("plain", "by_list", "sealed");
  private static final List<String> CONDITIONS =
      List.of("@.id > 239990", "@.id BETWEEN 1 AND 239000", "@.k = 7", "@.id < 0", "true");
  private static final List<String> JOINS =
      List.of(
          "SELECT count(*), sum(a.id), sum(b.id) FROM (%s) a JOIN (%s) b ON a.k = b.id",
          "SELECT count(*), sum(a.id), sum(b.id) FROM (%s) a LEFT JOIN (%s) b ON a.id = b.k",
          "SELECT count(*), sum(a.id), sum(b.id) FROM (%s) a FULL JOIN (%s) b ON a.id = b.id + 2",
          "SELECT count(*), sum(id) FROM (%s) a WHERE k IN (SELECT id FROM (%s) b)",
          "SELECT count(*), sum(id) FROM (%s) a WHERE NOT EXISTS (SELECT FROM (%s) b WHERE b.k = a.id)",
          "SELECT sum((SELECT max(b.id) FROM (%2$s) b WHERE b.k = a.id)) FROM (%1$s) a");

  @AutoClose private static final TestCluster cluster = TestCluster.startCheckingPasses(2);
  @AutoClose private static Sql owner;
  @AutoClose private static Sql ana;

  @BeforeAll
  static void load() throws Exception {
    owner = cluster.connect();
    owner.run(
        """
        CREATE USER ana PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO ana;
        CREATE TABLE allowed AS SELECT 1 AS region;
        CREATE TABLE t AS SELECT id, id * 7 % 50021 AS k, id % 2 AS region, id::text AS code
          FROM generate_series(1, 240000) id;
        CREATE VIEW plain AS SELECT id, k FROM t WHERE region = 1;
        CREATE VIEW by_list AS SELECT id, k FROM t WHERE region IN (TABLE allowed);
        CREATE VIEW sealed AS SELECT id, k FROM t WHERE code::int % 2 = 1;
        CREATE VIEW broken AS SELECT id, k FROM t WHERE 1 / (id - 5) < 9;
        CREATE TABLE policed AS TABLE t; CREATE POLICY odd ON policed USING (region = 1);
        ALTER TABLE policed ENABLE ROW LEVEL SECURITY;
        GRANT SELECT ON plain, by_list, sealed, broken, policed TO ana""");
    ana = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "secret"));
  }

  @Test
  void aReaderGetsTheOwnersRows() throws SQLException {
    var random = new Random(3384);
    for (int round = 0; round < 18; round++) {
      String query = JOINS.get(round % JOINS.size()).formatted(side(random), side(random));
      assertThat(ana.rows(query)).as(query).isEqualTo(owner.rows(query));
    }
  }

  /** The policy hides 120,000 rows. */
  @Test
  void aReaderUnderAPolicyGetsTheViewsRows() throws SQLException {
    var random = new Random(66);
    for (String join : JOINS) {
      String query = join.formatted(side(random), side(random));
      assertThat(ana.rows(query.replaceAll(String.join("|", VIEWS), "policed")))
          .as(query)
          .isEqualTo(owner.rows(query));
    }
  }

  private static String side(Random random) {
    return "SELECT * FROM %s v WHERE %s"
        .formatted(
            VIEWS.get(random.nextInt(VIEWS.size())),
            CONDITIONS.get(random.nextInt(CONDITIONS.size())).replace("@", "v"));
  }

  @Test
  void aWriteAndAJobCountToo() throws SQLException {
    String query =
        """
        SELECT a.id AS newest, b.id FROM plain a JOIN plain b ON starts_with(a.id::text, b.id::text)
        WHERE a.id > 239995 AND b.id BETWEEN 1 AND 239995""";
    ana.run("CREATE TABLE written AS " + query);
    ana.run("SUBMIT JOB night AS CREATE TABLE submitted AS " + query);
    ana.run("WAIT FOR JOB night");
    for (String table : List.of("written", "submitted")) {
      assertThat(ana.rows("TABLE " + table))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(owner.rows(query));
    }
  }

  @Test
  void anErrorOfACountTellsNothingOfItsRow() {
    SqlAssertions.assertFails(ana, "SELECT FROM broken a JOIN broken b ON a.id = b.k", "22012")
        .hasMessageContaining("details are withheld");
  }
}
