package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Seeded random policies and statements give the same rows, counts and errors as in PostgreSQL. */
@Timeout(600)
class PolicyOracleTest {
  private static final List<String> USERS = List.of("ana", "bo", "keeper");

  private static final List<String> CONDITIONS =
      List.of(
          "true",
          "id % 2 = 0",
          "id < 9",
          "n > 2",
          "n IS DISTINCT FROM 3",
          "t.region = 'eu'",
          "region <> 'us' OR n = 1",
          "author = current_user",
          "pg_has_role(region, 'member')",
          "NOT pg_has_role(current_user, region, 'USAGE')",
          "pg_has_role('eu', 'member') AND id > 3",
          "is_small(n)",
          "NULL",
          "region IN (SELECT region FROM seats WHERE who = current_user)",
          "EXISTS (SELECT FROM seats s WHERE s.region = t.region AND s.level <= n)",
          "n NOT IN (SELECT level FROM seats)",
          "n <= (SELECT max(level) FROM open_seats)");

  private static final List<String> WHERES =
      List.of("true", "id < 7", "n = 2", "region = 'eu'", "id IN (SELECT id FROM news)", "id = 4");

  /** Each @ becomes a condition, and each # a small number. */
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT * FROM t WHERE @",
          "SELECT count(*), min(id), max(n) FROM t",
          "SELECT * FROM lent WHERE @",
          "SELECT rows_of_t(), (SELECT * FROM counted)",
          "SELECT a.id, b.id FROM t a LEFT JOIN t b ON a.n = b.id",
          "SELECT id FROM news WHERE NOT EXISTS (SELECT FROM t WHERE t.id = news.id)",
          "INSERT INTO t VALUES (2#, #, 'eu', current_user)",
          "INSERT INTO t VALUES (#, #, 'us', 'bo'), (#, NULL, 'eu', 'ana') RETURNING id",
          "INSERT INTO t (id, n) VALUES (#, #) RETURNING 1",
          "INSERT INTO t SELECT id + 20, n, region, author FROM t WHERE @",
          "INSERT INTO t SELECT id, n, 'eu', 'ana' FROM news WHERE id = # RETURNING *",
          "UPDATE t SET n = #",
          "UPDATE t SET author = 'bo' RETURNING 1",
          "UPDATE t SET region = 'eu' RETURNING id",
          "UPDATE t SET n = n + 1 WHERE @",
          "UPDATE t SET region = 'us', id = id + # WHERE @ RETURNING *",
          "UPDATE t SET n = news.n FROM news WHERE news.id = t.id",
          "DELETE FROM t",
          "DELETE FROM t RETURNING 1",
          "DELETE FROM t RETURNING id",
          "DELETE FROM t WHERE @",
          "DELETE FROM t USING news WHERE news.id = t.id AND news.n > #",
          "MERGE INTO t USING news s ON s.id = t.id AND s.id < # WHEN MATCHED THEN UPDATE SET n = s.n",
          "MERGE INTO t USING news s ON s.id = t.id WHEN MATCHED AND s.n = # THEN DELETE",
          "MERGE INTO t USING (SELECT * FROM news WHERE id = #) s ON s.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.n, 'eu', 'ana')",
          "MERGE INTO t USING (SELECT * FROM news WHERE n = #) s ON s.id = t.id WHEN MATCHED THEN UPDATE SET author = 'ana' WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.n, 'us', 'bo') ");

  @AutoClose private static final TestCluster cluster = TestCluster.startCheckingPasses(1);
  @AutoClose private static final Postgres postgres = Postgres.start();

  /** By user, a connection to PostgreSQL and one to Lanternfish. */
  private static final Map<String, List<Sql>> connections = new HashMap<>();

  private static final Set<String> kindsOfOutcome = new HashSet<>();

  @BeforeAll
  static void createUsers() throws Exception {
    connections.put("admin", List.of(new Sql(postgres.connect()), cluster.connect()));
    asAdmin(
        """
        CREATE ROLE eu; CREATE ROLE us; CREATE ROLE asia;
        CREATE USER ana PASSWORD 'pw'; CREATE USER bo PASSWORD 'pw'; CREATE USER keeper PASSWORD 'pw';
        GRANT eu TO ana; GRANT us TO asia; GRANT asia TO bo;
        CREATE TABLE t (id int, n int, region text, author text); ALTER TABLE t OWNER TO keeper;
        CREATE TABLE news AS SELECT id, id % 4 AS n FROM generate_series(1, 16, 3) id;
        CREATE TABLE seats (who, region, level) AS VALUES ('ana', 'us', 1), ('bo', 'eu', 2), ('keeper', 'asia', 4);
        CREATE POLICY own ON seats USING (who = current_user OR level = 2);
        CREATE VIEW open_seats AS TABLE seats;
        CREATE VIEW lent AS TABLE t; CREATE VIEW counted AS SELECT count(*) FROM lent;
        CREATE FUNCTION is_small(x int) RETURNS boolean LANGUAGE sql STABLE RETURN x < 3;
        CREATE FUNCTION rows_of_t() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM t);
        GRANT SELECT, INSERT, UPDATE, DELETE ON t, news, seats, open_seats, lent, counted TO PUBLIC""");
    for (String user : USERS) {
      var theirs = new Sql(postgres.connect());
      theirs.run("SET SESSION AUTHORIZATION " + user);
      connections.put(
          user,
          List.of(
              theirs,
              new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "pw"))));
    }
  }

  @AfterAll
  static void disconnect() throws SQLException {
    for (Sql sql : Iterables.concat(connections.values())) {
      sql.close();
    }
  }

  @Test
  void policiesActAsInPostgres() throws SQLException {
    for (int seed = 0; seed < Integer.getInteger("seeds.count", 40); seed++) {
      var random = new Random(seed * 7919L);
      String policies = define(random);
      for (int step = 0; step < 8; step++) {
        String user = pick(USERS, random);
        String statement =
            Pattern.compile("[@#]")
                .matcher(pick(STATEMENTS, random))
                .replaceAll(
                    mark ->
                        mark.group().equals("@")
                            ? pick(WHERES, random)
                            : "" + (1 + random.nextInt(4)));
        String context = "seed %d, as %s: %s, after %s".formatted(seed, user, statement, policies);
        String outcome = compare(user, statement, context);
        kindsOfOutcome.add(
            statement.substring(0, 6).strip()
                + " "
                + (outcome.startsWith("error")
                    ? "fails"
                    : outcome.startsWith("0") ? "none" : "some"));
        if (!statement.startsWith("SELECT")) {
          compare("admin", "TABLE t", context);
        }
      }
      compare(
          "admin",
          "SELECT policyname, permissive, roles, cmd, qual IS NULL, with_check IS NULL FROM pg_policies",
          policies);
    }
    assertThat(kindsOfOutcome)
        .contains(
            "INSERT fails",
            "INSERT some",
            "UPDATE fails",
            "UPDATE some",
            "UPDATE none",
            "DELETE some",
            "DELETE none",
            "MERGE fails",
            "MERGE some");
  }

  /** Fills the table anew, and returns the statements that have given it other policies. */
  private static String define(Random random) throws SQLException {
    List<String> ddl = new ArrayList<>();
    ddl.add(
        "ALTER TABLE t %s ROW LEVEL SECURITY, %s FORCE ROW LEVEL SECURITY"
            .formatted(
                random.nextInt(12) == 0 ? "DISABLE" : "ENABLE", random.nextBoolean() ? "NO" : ""));
    ddl.add(
        "ALTER TABLE seats %s ROW LEVEL SECURITY"
            .formatted(random.nextBoolean() ? "DISABLE" : "ENABLE"));
    ddl.add("ALTER VIEW lent OWNER TO " + pick(USERS, random));
    for (int i = 0; i < 6; i++) {
      ddl.add("DROP POLICY IF EXISTS p%d ON t".formatted(i));
      String command = pick(List.of("ALL", "ALL", "SELECT", "INSERT", "UPDATE", "DELETE"), random);
      boolean using = !command.equals("INSERT") && random.nextInt(8) > 0;
      boolean check =
          !command.matches("SELECT|DELETE") && random.nextInt(command.equals("INSERT") ? 8 : 2) > 0;
      ddl.add(
          "CREATE POLICY p%d ON t AS %s FOR %s TO %s %s %s"
              .formatted(
                  i,
                  random.nextInt(6) == 0 ? "RESTRICTIVE" : "PERMISSIVE",
                  command,
                  pick(List.of("PUBLIC", "PUBLIC", "eu", "us", "ana, keeper"), random),
                  using ? "USING (" + pick(CONDITIONS, random) + ")" : "",
                  check ? "WITH CHECK (" + pick(CONDITIONS, random) + ")" : ""));
      if (using && random.nextInt(5) == 0) {
        ddl.add(
            "ALTER POLICY p%d ON t TO bo, eu USING (%s)".formatted(i, pick(CONDITIONS, random)));
      }
    }
    String statements = String.join(";\n", ddl);
    asAdmin(
        """
        TRUNCATE t; INSERT INTO t SELECT id, nullif(id % 5, 0), (ARRAY['eu', 'us', 'asia', 'eu'])[1 + id % 5], (ARRAY['ana', 'bo', 'keeper'])[1 + id % 3]
        FROM generate_series(1, 14) id;
        """
            + statements);
    return statements;
  }

  private static void asAdmin(String statements) throws SQLException {
    for (Sql sql : connections.get("admin")) {
      sql.run(statements);
    }
  }

  @CanIgnoreReturnValue
  private static String compare(String user, String statement, String context) {
    List<String> outcomes =
        connections.get(user).stream().map(sql -> outcome(sql, statement)).toList();
    assertThat(outcomes.getLast()).as(context).isEqualTo(outcomes.getFirst());
    return outcomes.getFirst();
  }

  /** The number of rows, and then those that it returns. */
  private static String outcome(Sql sql, String text) {
    try (Statement statement = sql.connection().createStatement()) {
      if (text.matches("(SELECT|TABLE).*|.*RETURNING.*")) {
        List<String> rows = sql.rows(text).stream().map(List::toString).sorted().toList();
        return rows.size() + " " + rows;
      }
      return "" + statement.executeUpdate(text);
    } catch (SQLException e) {
      return "error "
          + e.getSQLState()
          + (String.valueOf(e.getMessage()).contains("violates row-level") ? " of a policy" : "");
    }
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
