package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;

/**
 * Generated grants, changes of role and statements, which must have the outcome that they have in
 * PostgreSQL. In a template, @ is any column, # is a list of columns, ? is a role and ! is a
 * privilege. Listings leave out REFERENCES, which only PostgreSQL has.
 */
@Timeout(600)
class PrivilegeOracleTest {
  private static final int SEEDS = Integer.getInteger("seeds.count", 8);
  private static final int STEPS = 250;
  private static final Pattern HOLE = Pattern.compile("[@#?!]");
  private static final List<String> ROLES = List.of("ana", "staff", "interns", "others");

  private static final List<String> GRANTS =
      """
      GRANT ! (#) ON t TO ?
      GRANT SELECT (#) ON t TO ?
      GRANT SELECT (#), UPDATE (#), DELETE ON t TO ?
      GRANT ALL (#) ON t, v TO ?
      GRANT SELECT (@) ON t, v TO PUBLIC
      GRANT SELECT (#) ON v TO ?
      GRANT ! ON t TO ?
      GRANT SELECT (#) ON t TO lender
      REVOKE SELECT (@) ON t FROM lender
      REVOKE ! (#) ON t FROM ?
      REVOKE ALL (#) ON t, v FROM ?, PUBLIC
      REVOKE ! ON t FROM ?
      REVOKE ALL ON t, v FROM ?, PUBLIC
      REVOKE ALL ON ALL TABLES IN SCHEMA public FROM ?
      GRANT SELECT ON lent, u TO ?
      GRANT DELETE (@) ON t TO ?
      GRANT SELECT (nothing) ON t TO ?
      ALTER TABLE t RENAME c TO x; ALTER TABLE t RENAME d TO c; ALTER TABLE t RENAME x TO d
      ALTER TABLE t ALTER d TYPE bigint
      ALTER TABLE t ALTER c TYPE int
      ALTER TABLE t DROP d; ALTER TABLE t ADD d int DEFAULT 7"""
          .lines()
          .toList();

  private static final List<String> SESSION =
      """
      SET ROLE ?
      SET ROLE '?'
      SET SESSION ROLE ?
      SET role = ?
      SET ROLE NONE
      SET role TO DEFAULT
      SET ROLE nobody
      RESET ROLE
      RESET ALL
      DISCARD ALL
      SET SESSION AUTHORIZATION DEFAULT
      BEGIN; SET ROLE ?; ROLLBACK
      BEGIN; SET ROLE ?; COMMIT
      BEGIN; SET LOCAL ROLE ?; SELECT current_user, count(@) FROM t; COMMIT
      BEGIN; SET ROLE ?; SET LOCAL ROLE ?; RESET ALL; SELECT current_user; COMMIT
      BEGIN; SET ROLE ?; SAVEPOINT s; SET ROLE ?; ROLLBACK TO s; SELECT current_user; COMMIT
      BEGIN; SET LOCAL ROLE ?; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT current_user; COMMIT
      BEGIN; SET LOCAL ROLE ?; UPDATE t SET @ = 1; RESET ROLE; COMMIT
      BEGIN; DECLARE k CURSOR FOR SELECT @ FROM t; SET LOCAL ROLE ?; FETCH ALL k; COMMIT"""
          .lines()
          .toList();

  private static final List<String> STATEMENTS =
      """
      SELECT current_user, session_user, current_role, current_setting('role'), current_setting('is_superuser')
      SELECT # FROM t
      SELECT # FROM v
      SELECT count(*) FROM t
      SELECT 1 FROM v
      SELECT min(@), max(@) FROM t
      SELECT * FROM t
      TABLE v
      TABLE lent
      SELECT count(*) FROM lent
      SELECT count(t.*) FROM t
      SELECT to_jsonb(t) IS NULL FROM t
      SELECT (t).a FROM t
      SELECT @ FROM t WHERE @ > 1
      SELECT @ FROM t WHERE false AND @ > 1
      SELECT @ FROM v ORDER BY @
      SELECT count(*) FROM t GROUP BY @ HAVING sum(@) > 0
      SELECT count(*) OVER (PARTITION BY @) FROM t
      SELECT count(*) FILTER (WHERE @ > 1) FROM t
      SELECT count(*) FROM (SELECT DISTINCT ON (@) 1 FROM t) s
      SELECT count(*) FROM (SELECT * FROM t) s
      SELECT x FROM t s (x, y)
      SELECT y FROM v s (x, y)
      SELECT count(*) FROM t JOIN u USING (a)
      SELECT count(*) FROM t NATURAL JOIN u
      SELECT j.@ FROM (t FULL JOIN u USING (a)) j
      SELECT x.@ FROM t x LEFT JOIN t y ON x.@ = y.@
      SELECT x.@ FROM v x JOIN v y ON x.@ = y.@
      SELECT n FROM t, LATERAL (SELECT t.@ AS n) s
      SELECT n FROM t, generate_series(1, t.@ % 3) n
      SELECT 1 WHERE EXISTS (SELECT FROM t WHERE @ = 1)
      SELECT 1 WHERE EXISTS (SELECT * FROM t)
      SELECT (SELECT t.@) FROM t
      WITH w AS (SELECT # FROM t) SELECT count(*) FROM w
      SELECT @ FROM t UNION SELECT @ FROM v
      SELECT @ FROM t TABLESAMPLE BERNOULLI (100) REPEATABLE (1)
      SELECT most_b()
      COPY t (#) TO STDOUT
      COPY t TO STDOUT
      COPY t (#) FROM STDIN
      COPY t FROM STDIN
      INSERT INTO t (@) VALUES (2)
      INSERT INTO t (@) VALUES (DEFAULT) RETURNING @
      INSERT INTO t VALUES (3, 4)
      INSERT INTO t DEFAULT VALUES
      INSERT INTO t (@) SELECT max(@) FROM t
      UPDATE t SET @ = 2
      UPDATE t SET @ = @ % 5 + 1
      UPDATE t SET @ = 3 WHERE @ = 2 RETURNING @
      UPDATE t SET (a, b) = (SELECT 1, t.@ % 4)
      UPDATE t SET @ = 1 FROM u WHERE u.a = t.@
      UPDATE t SET @ = 1 RETURNING *
      DELETE FROM t WHERE @ = 4
      DELETE FROM t WHERE @ IS NULL RETURNING @
      MERGE INTO t USING (VALUES (3)) s (n) ON t.@ = n WHEN MATCHED THEN UPDATE SET @ = 2 WHEN NOT MATCHED THEN INSERT (@) VALUES (n)
      MERGE INTO t USING (VALUES (4)) s (n) ON true WHEN MATCHED AND t.@ = n THEN DELETE
      CREATE TEMP TABLE mine AS SELECT # FROM t; DROP TABLE mine
      CREATE TEMP TABLE mine (LIKE t); DROP TABLE mine
      SELECT has_column_privilege('t', '@', '!'), has_column_privilege('?', 'v', '@', 'SELECT')
      SELECT has_column_privilege('t'::regclass, 2::smallint, '!'), has_column_privilege('t', 99::smallint, '!')
      SELECT has_column_privilege('t', 'nothing', '!')
      SELECT has_any_column_privilege('t', '!'), has_table_privilege('t', '!')
      SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 AND NOT attisdropped AND has_column_privilege(attrelid, attnum, '!')
      SELECT attname, replace(item::text, 'x/', '/') FROM pg_attribute, unnest(attacl) item WHERE attrelid = 't'::regclass AND NOT attisdropped AND item::text NOT LIKE '%=x/%'
      SELECT table_name, column_name FROM information_schema.columns WHERE table_name IN ('t', 'v')
      SELECT table_name FROM information_schema.tables WHERE table_name IN ('t', 'v')
      SELECT grantor, grantee, table_name, column_name, privilege_type, is_grantable FROM information_schema.column_privileges WHERE table_name IN ('t', 'v') AND privilege_type <> 'REFERENCES'"""
          .lines()
          .toList();

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();

  /** Ours, and then PostgreSQL's. */
  private static List<Sql> admins = List.of();

  @BeforeAll
  static void createRoles() throws Exception {
    admins = List.of(cluster.connect(), new Sql(postgres.connect()));
    for (Sql admin : admins) {
      admin.run(
          """
          CREATE USER ana PASSWORD 'pw'; CREATE ROLE staff; CREATE ROLE interns; CREATE ROLE others;
          CREATE ROLE keeper; CREATE ROLE lender; GRANT staff TO ana; GRANT interns TO staff""");
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachStatementHasPostgresOutcome(int seed) throws Exception {
    for (Sql admin : admins) {
      admin.run(
          """
          DROP FUNCTION IF EXISTS most_b(); DROP TABLE IF EXISTS t, u CASCADE;
          CREATE TABLE t (a int, b int, c int, d int); INSERT INTO t VALUES (1, 2, 3, 4), (2, 3, 4, 1), (3, 1, 1, 2);
          CREATE TABLE u AS SELECT 1 AS a; GRANT SELECT ON u TO PUBLIC;
          CREATE VIEW v AS SELECT a, b, a AS c, 5 AS d FROM t;
          CREATE VIEW lent AS SELECT a FROM t WHERE b > 0; GRANT SELECT ON lent TO PUBLIC;
          CREATE FUNCTION most_b() RETURNS int LANGUAGE sql STABLE RETURN (SELECT max(b) FROM t);
          ALTER TABLE t OWNER TO keeper; ALTER VIEW v OWNER TO keeper; ALTER VIEW lent OWNER TO lender""");
    }
    var random = new Random(seed * 7919L);
    List<String> history = new ArrayList<>();
    int allowed = 0;
    int denied = 0;
    try (Sql ours = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "pw"));
        Sql theirs =
            new Sql(
                DriverManager.getConnection(
                    admins.getLast().connection().getMetaData().getURL(), "ana", "pw"))) {
      for (int step = 0; step < STEPS; step++) {
        int kind = random.nextInt(20);
        boolean grants = step < 3 || kind < 3;
        String script =
            fill(pick(grants ? GRANTS : kind < 5 ? SESSION : STATEMENTS, random), random);
        for (String sql : Splitter.on("; ").split(script)) {
          if (grants || kind < 5) {
            history.add(sql);
          }
          List<String> expected = outcome(grants ? admins.getLast() : theirs, sql);
          assertThat(outcome(grants ? admins.getFirst() : ours, sql))
              .as("%s after %s", sql, history)
              .isEqualTo(expected);
          allowed += kind >= 5 && !String.join("", expected).startsWith("error") ? 1 : 0;
          denied += expected.equals(List.of("error 42501")) ? 1 : 0;
        }
      }
    }
    assertThat(List.of(allowed, denied)).allMatch(count -> count > 10);
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String fill(String template, Random random) {
    List<String> columns = new ArrayList<>(List.of("a", "b", "c", "d"));
    return HOLE.matcher(template)
        .replaceAll(
            hole -> {
              Collections.shuffle(columns, random);
              return switch (hole.group()) {
                case "@" -> columns.getFirst();
                case "#" -> String.join(", ", columns.subList(0, 1 + random.nextInt(3)));
                case "?" -> pick(ROLES, random);
                default -> pick(List.of("SELECT", "INSERT", "UPDATE"), random);
              };
            });
  }

  /** The sorted rows, the count or the error's code. */
  private static List<String> outcome(Sql session, String sql) throws Exception {
    try (Statement statement = session.connection().createStatement()) {
      if (sql.startsWith("COPY")) {
        var copy = session.connection().unwrap(PGConnection.class).getCopyAPI();
        var out = new StringWriter();
        long rows =
            sql.endsWith("STDIN") ? copy.copyIn(sql, new StringReader("")) : copy.copyOut(sql, out);
        return (rows + "\n" + out).lines().sorted().toList();
      }
      if (!statement.execute(sql)) {
        return List.of("count " + statement.getUpdateCount());
      }
      List<String> lines = new ArrayList<>();
      try (ResultSet rows = statement.getResultSet()) {
        while (rows.next()) {
          List<String> row = new ArrayList<>();
          for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
            row.add(rows.getString(i));
          }
          lines.add(String.join(" | ", row));
        }
      }
      return lines.stream().sorted().toList();
    } catch (SQLException e) {
      return List.of("error " + e.getSQLState());
    }
  }
}
