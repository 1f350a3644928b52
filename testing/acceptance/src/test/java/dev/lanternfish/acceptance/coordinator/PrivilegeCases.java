package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.ADMINISTERS;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.CREATES_IN_SCHEMA;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.DELETES;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.EXECUTES;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.HEIR;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.INSERTS;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.OWNS;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.OWNS_SCHEMA;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.READS_VIEW;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.SELECTS;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.TRUNCATES;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.UPDATES;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.USES_MODEL;
import static dev.lanternfish.acceptance.coordinator.PrivilegeCases.Right.USES_SCHEMA;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Statements of every kind, each with exactly the rights that it needs. */
final class PrivilegeCases {
  /** Each but the last is a role of this name, which the set-up gives that right. */
  enum Right {
    USES_SCHEMA,
    CREATES_IN_SCHEMA,
    OWNS_SCHEMA,
    SELECTS,
    INSERTS,
    UPDATES,
    DELETES,
    TRUNCATES,
    READS_VIEW,
    OWNS,
    USES_MODEL,
    EXECUTES,
    HEIR,
    ADMINISTERS;

    boolean implies(Right other) {
      return this == other
          || switch (this) {
            case ADMINISTERS -> true;
            case OWNS -> other == EXECUTES || EnumSet.range(SELECTS, READS_VIEW).contains(other);
            case OWNS_SCHEMA -> other == USES_SCHEMA || other == CREATES_IN_SCHEMA;
            default -> false;
          };
    }
  }

  /** It runs inside BEGIN and is rolled back. DIR stands for a folder of the test's. */
  record Case(String sql, Set<Right> needs) {}

  static final String SET_UP =
      """
      CREATE TABLE s.t AS SELECT 1 AS id;
      CREATE VIEW s.v AS SELECT id FROM s.t;
      CREATE MATERIALIZED VIEW s.m AS SELECT 1 AS id;
      ALTER MATERIALIZED VIEW s.m OWNER TO owns;
      ALTER TABLE s.t OWNER TO owns;
      CREATE TABLE s.embedded (a real[], b real[]);
      CREATE INDEX near ON s.embedded USING ivf (a);
      ALTER TABLE s.embedded OWNER TO owns;
      ALTER VIEW s.v OWNER TO owns;
      GRANT USAGE ON SCHEMA s TO uses_schema;
      GRANT CREATE ON SCHEMA s TO creates_in_schema;
      GRANT SELECT ON s.t TO selects;
      GRANT INSERT ON s.t TO inserts;
      GRANT UPDATE ON s.t TO updates;
      GRANT DELETE ON s.t TO deletes;
      GRANT TRUNCATE ON s.t TO truncates;
      GRANT SELECT ON s.v TO reads_view;
      GRANT USAGE ON MODEL small TO uses_model;
      CREATE FUNCTION s.f(n int) RETURNS text RETURN ai_complete('x' || n || (SELECT max(id) FROM s.t));
      CREATE FUNCTION s.g() RETURNS int RETURN 1;
      ALTER FUNCTION s.f OWNER TO owns;
      ALTER FUNCTION s.g OWNER TO owns;
      REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA s FROM PUBLIC;
      GRANT EXECUTE ON FUNCTION s.f(int), s.g() TO executes;
      CREATE VIEW s.calling AS SELECT s.f(1);
      GRANT SELECT ON s.calling TO reads_view;
      ALTER VIEW s.calling OWNER TO owns;
      CREATE POLICY everyone ON s.t USING (true);
      CREATE ROLE other;
      CREATE CATALOG lake WITH (type = 'iceberg_rest', uri = 'URL');
      CREATE LOCATION uploads WITH (url = 's3://bucket/uploads');
      CREATE NOTIFIER oncall WITH (url_env = 'NO_SUCH_VARIABLE');
      CREATE GATEWAY spare WITH (url = 'URL', requests_per_second = 1);
      CREATE GATEWAY second WITH (url = 'URL', requests_per_second = 1);
      CREATE MODEL pooled WITH (gateway = 'main');
      ALTER MODEL pooled ADD GATEWAY second;
      COPY s.t TO 'DIR/t.csv' WITH (FORMAT csv);
      SUBMIT JOB done AS CREATE TABLE done AS SELECT 1;
      SUBMIT JOB failed AS INSERT INTO s.t SELECT 1 / (id - 1) FROM s.t;
      SUBMIT JOB yearly SCHEDULE '0 0 1 1 *' AS INSERT INTO s.t SELECT 1 WHERE false;
      SUBMIT JOB old AS CREATE TABLE old AS SELECT 1;
      WAIT FOR JOB old""";

  static final List<Case> ALL =
      List.of(
          inSchema("SELECT * FROM s.t", SELECTS),
          inSchema("SELECT * FROM s.v", READS_VIEW),
          inSchema("SELECT 1 WHERE EXISTS (SELECT FROM s.t)", SELECTS),
          inSchema("SELECT ai_complete('x' || id) FROM s.v", READS_VIEW, USES_MODEL),
          inSchema("INSERT INTO s.t VALUES (2)", INSERTS),
          inSchema("INSERT INTO s.t SELECT * FROM s.t", INSERTS, SELECTS),
          inSchema("UPDATE s.t SET id = 2", UPDATES),
          inSchema("UPDATE s.t SET id = id + 1", UPDATES, SELECTS),
          inSchema("DELETE FROM s.t", DELETES),
          inSchema("DELETE FROM s.t WHERE id = 1", DELETES, SELECTS),
          inSchema(
              """
              MERGE INTO s.t USING (VALUES (1)) AS n (id) ON t.id = n.id
              WHEN MATCHED AND n.id = 2 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 3
              WHEN NOT MATCHED THEN INSERT VALUES (n.id)""",
              SELECTS,
              INSERTS,
              UPDATES,
              DELETES),
          inSchema("CREATE TABLE s.copy AS SELECT * FROM s.t", CREATES_IN_SCHEMA, SELECTS),
          inSchema("CREATE TABLE s.empty (id int)", CREATES_IN_SCHEMA),
          inSchema("CREATE VIEW s.w AS SELECT * FROM s.t", CREATES_IN_SCHEMA, SELECTS),
          inSchema("CREATE OR REPLACE VIEW s.v AS SELECT 2 AS id", CREATES_IN_SCHEMA, OWNS),
          inSchema("CREATE MATERIALIZED VIEW s.n AS SELECT * FROM s.t", CREATES_IN_SCHEMA, SELECTS),
          inSchema("REFRESH MATERIALIZED VIEW s.m", OWNS),
          inSchema("DROP MATERIALIZED VIEW s.m", OWNS),
          inSchema("DROP VIEW s.v", OWNS),
          inSchema("CREATE POLICY few ON s.t USING (id = 1)", OWNS),
          inSchema("ALTER POLICY everyone ON s.t TO other", OWNS),
          inSchema("ALTER POLICY everyone ON s.t RENAME TO anyone", OWNS),
          inSchema("DROP POLICY everyone ON s.t", OWNS),
          inSchema("ALTER TABLE s.t ENABLE ROW LEVEL SECURITY", OWNS),
          inSchema("SELECT s.f(1)", EXECUTES, SELECTS, USES_MODEL),
          inSchema("TABLE s.calling", READS_VIEW, EXECUTES, SELECTS, USES_MODEL),
          inSchema("CREATE FUNCTION s.h() RETURNS int RETURN s.g()", CREATES_IN_SCHEMA, EXECUTES),
          inSchema(
              "CREATE OR REPLACE FUNCTION s.g() RETURNS int RETURN 2", CREATES_IN_SCHEMA, OWNS),
          inSchema("CREATE FUNCTION s.g(n int) RETURNS int RETURN n", CREATES_IN_SCHEMA, OWNS),
          inSchema("DROP FUNCTION s.g", OWNS),
          inSchema("ALTER FUNCTION s.g() RENAME TO h", OWNS),
          inSchema("GRANT EXECUTE ON FUNCTION s.g TO other", OWNS),
          of("GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA s TO other", OWNS),
          inSchema("CREATE TABLE s.alike (LIKE s.t)", CREATES_IN_SCHEMA, SELECTS),
          inSchema("INSERT INTO s.t VALUES (2) RETURNING id", INSERTS, SELECTS),
          inSchema("DELETE FROM s.t RETURNING *", DELETES, SELECTS),
          inSchema("UPDATE s.t SET id = 2 RETURNING 1", UPDATES),
          inSchema("DROP TABLE IF EXISTS missing, s.t CASCADE", OWNS),
          inSchema("ALTER TABLE s.t ADD note text", OWNS),
          inSchema("ALTER TABLE s.t RENAME TO u", OWNS),
          inSchema("ALTER VIEW s.v OWNER TO heir", OWNS, HEIR),
          inSchema("TRUNCATE s.t", TRUNCATES),
          inSchema("COMMENT ON TABLE s.t IS 'x'", OWNS),
          inSchema("OPTIMIZE s.t", OWNS),
          inSchema("CREATE INDEX ON s.embedded USING ivf (b)", OWNS),
          inSchema("DROP INDEX s.near", OWNS),
          inSchema("GRANT SELECT ON s.t TO other", OWNS),
          inSchema("REVOKE SELECT ON s.t FROM selects", OWNS),
          inSchema("EXPLAIN SELECT * FROM s.t", SELECTS),
          inSchema("EXPLAIN ANALYZE DELETE FROM s.t", DELETES),
          inSchema("DECLARE c CURSOR FOR SELECT * FROM s.t; FETCH c; CLOSE c", SELECTS),
          inSchema("COPY s.t FROM STDIN", INSERTS),
          inSchema("COPY s.t TO STDOUT", SELECTS),
          inSchema("SUBMIT JOB mine AS INSERT INTO s.t SELECT 1 WHERE false", INSERTS),
          of("GRANT SELECT ON ALL TABLES IN SCHEMA s TO other", OWNS),
          of("GRANT USAGE ON SCHEMA s TO other", OWNS_SCHEMA),
          of("DROP SCHEMA s CASCADE", OWNS_SCHEMA),
          of("ALTER DEFAULT PRIVILEGES FOR ROLE heir GRANT SELECT ON TABLES TO other", HEIR),
          of("COPY s.t FROM 'DIR/t.csv' WITH (FORMAT csv)", ADMINISTERS),
          of("COPY s.t TO 'DIR/out.csv'", ADMINISTERS),
          of("SELECT * FROM read_csv('DIR/t.csv', header => false)", ADMINISTERS),
          of("CREATE SCHEMA another", ADMINISTERS),
          of("GRANT USAGE ON MODEL small TO other", ADMINISTERS),
          of("CREATE GATEWAY g WITH (url = 'URL', requests_per_second = 1)", ADMINISTERS),
          of("ALTER GATEWAY spare SET (requests_per_second = 2)", ADMINISTERS),
          of("DROP GATEWAY spare", ADMINISTERS),
          of("CREATE RESOURCE GROUP g", ADMINISTERS),
          of("ALTER RESOURCE GROUP default SET (weight = 2)", ADMINISTERS),
          of("DROP RESOURCE GROUP IF EXISTS g", ADMINISTERS),
          of("ALTER ROLE other SET resource_group = 'default'", ADMINISTERS),
          of("CREATE CATALOG c WITH (type = 'iceberg_rest', uri = 'URL')", ADMINISTERS),
          of("ALTER CATALOG lake SET (warehouse = 'w')", ADMINISTERS),
          of("DROP CATALOG lake", ADMINISTERS),
          of("CREATE LOCATION l WITH (url = 's3://bucket/a')", ADMINISTERS),
          of("DROP LOCATION uploads", ADMINISTERS),
          of("GRANT USAGE ON LOCATION uploads TO PUBLIC", ADMINISTERS),
          of("CREATE NOTIFIER n WITH (url_env = 'NO_SUCH_VARIABLE')", ADMINISTERS),
          of("ALTER NOTIFIER oncall SET (url_env = 'NOR_THIS_ONE')", ADMINISTERS),
          of("FORGET FILES 'DIR/*' FOR TABLE s.t", ADMINISTERS),
          of("DROP NOTIFIER oncall", ADMINISTERS),
          of("GRANT USAGE ON NOTIFIER oncall TO PUBLIC", ADMINISTERS),
          of("CREATE MODEL m WITH (gateway = 'main')", ADMINISTERS),
          of("ALTER MODEL small SET (input_price = 0)", ADMINISTERS),
          of("ALTER MODEL small SET DEFAULT", ADMINISTERS),
          of("ALTER MODEL pooled ADD GATEWAY spare", ADMINISTERS),
          of("ALTER MODEL pooled DROP GATEWAY second", ADMINISTERS),
          of("DROP MODEL vectors", ADMINISTERS),
          of("CLEAR MODEL CACHE", ADMINISTERS),
          of("CREATE USER boss SUPERUSER", ADMINISTERS),
          of("ALTER USER subject SUPERUSER", ADMINISTERS),
          of("ALTER USER subject PASSWORD 'x' SUPERUSER", ADMINISTERS),
          of("ALTER USER other PASSWORD 'x'", ADMINISTERS),
          of("ALTER USER other SET statement_timeout = 1", ADMINISTERS),
          of("ALTER USER subject RESET daily_model_cost", ADMINISTERS),
          of("DROP ROLE other", ADMINISTERS),
          of("GRANT other TO subject", ADMINISTERS),
          of("REVOKE other FROM subject", ADMINISTERS),
          of("REASSIGN OWNED BY owns TO heir", ADMINISTERS),
          of("DROP OWNED BY other", ADMINISTERS),
          of("ALTER SYSTEM SET users_may_share = off", ADMINISTERS),
          of("WAIT FOR JOB done", ADMINISTERS),
          of("CANCEL JOB failed", ADMINISTERS),
          of("RESUME JOB failed", ADMINISTERS),
          of("DROP JOB old", ADMINISTERS),
          of("ALTER JOB yearly DEADLINE '1 day'", ADMINISTERS),
          of("RUN JOB yearly", ADMINISTERS),
          of("CANCEL QUERY 'QUERY_ID'", ADMINISTERS),
          of("CREATE SCHEMA subject; CREATE TEMPORARY TABLE own (id int); DISCARD TEMP"),
          of("ALTER USER subject PASSWORD 'x'; ALTER USER subject SET statement_timeout = 1"),
          of("SET jit = off; SHOW jit; RESET jit; UNLISTEN *; DEALLOCATE ALL"),
          of("SET TRANSACTION READ ONLY; SAVEPOINT a; ROLLBACK TO a; RELEASE a"),
          of("ROLLBACK; BEGIN; COMMIT; DISCARD ALL"));

  private PrivilegeCases() {}

  private static Case of(String sql, Right... needs) {
    return new Case(sql, Set.of(needs));
  }

  private static Case inSchema(String sql, Right... needs) {
    return new Case(sql, Sets.union(Set.of(needs), Set.of(USES_SCHEMA)));
  }
}
