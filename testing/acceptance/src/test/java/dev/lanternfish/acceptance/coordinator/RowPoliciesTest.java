package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RowSecurity;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.engine.job.JobRestore;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.server.StoreLayout;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.Restore;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * Each way to a table's data obeys its row policies, or refuses. {@link PolicyOracleTest} covers
 * what the policies mean.
 */
@Timeout(120)
class RowPoliciesTest {
  private static final String DENIED = "42501";
  private static final String REFUSED = "0A000";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(5000);
  @AutoClose private static Sql admin;
  private static int schemas;

  @AutoClose private Sql ana;
  @AutoClose private Sql keeper;
  private final String schema = "s" + ++schemas;

  @BeforeAll
  static void createUsers() throws Exception {
    admin = cluster.connect();
    admin.run(
        """
        CREATE USER ana PASSWORD 'pw'; CREATE USER keeper PASSWORD 'pw'; CREATE ROLE eu;
        CREATE USER leaver PASSWORD 'pw'; CREATE USER heir PASSWORD 'pw';
        GRANT USAGE ON MODEL small TO PUBLIC""");
  }

  /** The user ana sees the 50 even rows of 100. */
  @BeforeEach
  void createTable() throws Exception {
    admin.run(
        "CREATE SCHEMA @; GRANT ALL ON SCHEMA @ TO PUBLIC; SET search_path = @; GRANT eu TO ana"
            .replace("@", schema));
    ana = connect("ana");
    keeper = connect("keeper");
    keeper.run(
        """
        CREATE TABLE t AS SELECT 0 AS spare, id, CASE id % 2 WHEN 0 THEN 'eu' ELSE 'us' END AS region, 'text ' || id AS body FROM generate_series(1, 100) id;
        CREATE POLICY by_region ON t USING (pg_has_role(region, 'member'));
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; GRANT ALL ON t TO ana""");
  }

  private Sql connect(String user) throws Exception {
    var sql = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "pw"));
    sql.run("SET search_path = " + schema);
    return sql;
  }

  private static double count(Sql user, String rows) throws SQLException {
    return user.number("SELECT count(*) FROM " + rows);
  }

  @Test
  void readsObey() throws Exception {
    assertThat(count(ana, "t")).isEqualTo(50);
    assertThat(ana.rows("SELECT min(id), max(region) FROM t")).containsExactly(List.of("2", "eu"));
    assertThat(count(ana, "t TABLESAMPLE BERNOULLI (100)")).isEqualTo(50);
    assertThat(
            ana.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY t (id) TO STDOUT", new StringWriter()))
        .isEqualTo(50);
    ana.run(
        "CREATE TABLE shaped (LIKE t); CREATE VIEW own AS SELECT * FROM t WHERE ai_summarize(body) <> ''");
    assertThat(count(ana, "own")).isEqualTo(50);
    assertThat(
            ana.rows("SELECT rows, bytes FROM system.relations WHERE oid = 't'::regclass")
                .getFirst())
        .containsOnlyNulls();
    assertThat(restTables("ana")).doesNotContain("\"t\"");
    assertThat(restTables("keeper")).contains("\"t\"");
  }

  private String restTables(String user) throws Exception {
    int port = cluster.nodes().nodes().getFirst().status().httpPort();
    var request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://127.0.0.1:%d/iceberg/v1/namespaces/%s/tables".formatted(port, schema)))
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString((user + ":pw").getBytes(UTF_8)));
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  @Test
  void theOtherWaysRefuse() throws Exception {
    String then =
        " FOR SYSTEM_TIME AS OF " + Sql.literal(admin.rows("SELECT now()").getFirst().getFirst());
    assertFails(ana, "SELECT * FROM t" + then, REFUSED);
    assertFails(ana, "SELECT * FROM t TABLESAMPLE SYSTEM (50) REPEATABLE (1)", REFUSED);
    assertFails(ana, "COPY t FROM STDIN", REFUSED);
    assertFails(keeper, "CREATE POLICY asks ON t USING (ai_filter(body, 'Is it?'))", REFUSED);
    assertFails(keeper, "CREATE POLICY whole ON t USING (to_jsonb(t) IS NOT NULL)", REFUSED);
    assertFails(
        keeper,
        "CREATE TEMP TABLE few (n int); CREATE POLICY brief ON t USING (id IN (TABLE few))",
        REFUSED);
    keeper.run("DELETE FROM t WHERE region = 'us'; ALTER TABLE t DISABLE ROW LEVEL SECURITY");
    assertFails(ana, "SELECT * FROM t" + then, REFUSED);
    assertThat(count(keeper, "t" + then)).isEqualTo(100);
  }

  @Test
  void aPolicyGainsNoModelCallAndDoesNotReadItself() throws Exception {
    keeper.run(
        """
        CREATE VIEW picked AS SELECT 2 AS id; GRANT SELECT ON picked TO ana; ALTER POLICY by_region ON t USING (id IN (TABLE picked));
        CREATE OR REPLACE VIEW picked AS SELECT length(ai_summarize('a')) AS id""");
    assertFails(ana, "TABLE t", REFUSED);
    assertFails(ana, "SELECT FROM picked, t", REFUSED);
    keeper.run("ALTER POLICY by_region ON t USING (id IN (SELECT id FROM t))");
    assertFails(ana, "TABLE t", "42P17");
  }

  @Test
  void rewritesOfFilesKeepTheHiddenRows() throws Exception {
    String hidden = "SELECT id, body FROM t WHERE region = 'us' ORDER BY id";
    var before = admin.rows(hidden);
    ana.run(
        "UPDATE t SET body = '' WHERE id = 2; UPDATE t SET body = 'x'; DELETE FROM t WHERE id > 20");
    keeper.run(
        "ALTER TABLE t FORCE ROW LEVEL SECURITY; INSERT INTO t VALUES (0, 0, 'keeper', NULL); DELETE FROM t");
    for (String rewrite :
        List.of(
            "OPTIMIZE t",
            "ALTER TABLE t ALTER id TYPE bigint",
            "ALTER TABLE t ADD extra int DEFAULT 1")) {
      keeper.run(rewrite);
    }
    assertThat(admin.rows(hidden)).hasSize(50).isEqualTo(before);
    assertThat(count(ana, "t")).isEqualTo(10);
    assertFails(
        keeper, "ALTER TABLE t ADD later int; ALTER TABLE t ALTER later SET NOT NULL", "23502");
  }

  @Test
  void whatIsCheckedIsWhatIsStored() throws Exception {
    for (int i = 0; i < 12; i++) {
      var _ =
          catchThrowable(
              () ->
                  ana.run(
                      "INSERT INTO t (id, region) VALUES (0, CASE WHEN random() < 0.5 THEN 'eu' ELSE 'us' END)"));
    }
    assertThat(count(admin, "t WHERE id = 0 AND region = 'us'")).isZero();
    assertFails(ana, "UPDATE t SET region = ai_summarize(body)", DENIED)
        .hasMessageContaining("new row violates row-level security policy for table \"t\"");
    assertFails(ana, "INSERT INTO t (region) VALUES ('eu'), ('us')", DENIED);
  }

  /** Z6601. The plain way is to write the condition in the statement, where it is refused. */
  @Test
  void aVolatileFunctionInAPolicyIsRefusedAsInTheStatement() throws Exception {
    keeper.run(
        """
        CREATE TABLE u (id int, n int); CREATE VIEW whole AS TABLE u; GRANT ALL ON u, whole TO ana;
        ALTER TABLE u ENABLE ROW LEVEL SECURITY; CREATE POLICY every ON u USING (true)""");
    List<String> reads =
        List.of(
            "NOT EXISTS (SELECT FROM whole WHERE id = x + 100)",
            "(SELECT sum(id) FROM whole) < x + 1000",
            "(SELECT count(*) FROM t) > x");
    List<List<String>> writes =
        List.of(
            List.of(
                "INSERT", "INSERT INTO u SELECT id, 0 FROM generate_series(7, 6 + #) id WHERE @"),
            List.of("UPDATE", "UPDATE u SET id = id + 10 WHERE id <= # AND @"),
            List.of("UPDATE", "UPDATE u SET n = 1 WHERE id <= # AND @ RETURNING id"),
            List.of(
                "INSERT",
                "MERGE INTO u USING (SELECT id AS k FROM generate_series(7, 6 + #) id WHERE @) s ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, 0)"),
            List.of(
                "UPDATE",
                "MERGE INTO u USING generate_series(1, #) k ON id = k WHEN MATCHED AND @ THEN UPDATE SET id = k + 10"),
            List.of(
                "DELETE",
                "MERGE INTO u USING generate_series(1, #) k ON id = k WHEN MATCHED AND @ THEN DELETE"));
    var random = new Random(6601);
    Set<String> outcomes = new HashSet<>();
    for (int i = 0; i < 24; i++) {
      String command = writes.get(i % writes.size()).getFirst();
      String write =
          writes.get(i % writes.size()).getLast().replace("#", random.nextInt(4) == 0 ? "1" : "3");
      String function =
          "CREATE OR REPLACE FUNCTION passes(x int) RETURNS boolean %s RETURN %s"
              .formatted(
                  random.nextInt(4) == 0 ? "STABLE" : "", reads.get(random.nextInt(reads.size())));
      keeper.run("DROP POLICY IF EXISTS tested ON u; " + function);
      String plain = outcomeInU(write.replace("@", "passes(id)"));
      keeper.run(
          "CREATE POLICY tested ON u AS RESTRICTIVE FOR %s %s (passes(id))"
              .formatted(command, command.equals("DELETE") ? "USING" : "WITH CHECK"));

      assertThat(outcomeInU(write.replace("@", "true")))
          .as(write + " after " + function)
          .isEqualTo(plain);
      outcomes.add(plain);
    }
    assertThat(outcomes).contains(REFUSED).hasSizeGreaterThan(3);
  }

  /** The rows that a write leaves, or its error. */
  private String outcomeInU(String write) throws SQLException {
    keeper.run("TRUNCATE u; INSERT INTO u SELECT id, 0 FROM generate_series(1, 3) id");
    return catchThrowable(() -> ana.run(write)) instanceof SQLException e
        ? e.getSQLState()
        : keeper.rows("TABLE u ORDER BY id").toString();
  }

  /** Z6840. */
  @Test
  void aVolatileFunctionReadsTheColumnsOfItsTablesPolicies() throws Exception {
    keeper.run(
        """
        CREATE POLICY unused ON t AS RESTRICTIVE FOR SELECT USING (spare = 0);
        CREATE FUNCTION unused_rows() RETURNS int RETURN (SELECT count(*) FROM t)""");

    assertFails(ana, "UPDATE t SET spare = unused_rows()", REFUSED);
    ana.run("UPDATE t SET body = unused_rows()");
    assertThat(count(ana, "t WHERE body = '50'")).isEqualTo(50);
  }

  /** Z6450 and Z6613. The plain way reads a copy of the visible rows. */
  @Test
  void aStatementWhoseHiddenRowsArePlannedAwayEndsAsAnyOther() throws Exception {
    keeper.run(
        """
        CREATE VIEW shown AS SELECT * FROM t WHERE region = 'eu'; CREATE TABLE copied AS TABLE shown;
        CREATE TABLE few AS SELECT * FROM generate_series(1, 20) id; CREATE TABLE ledger (n bigint);
        GRANT ALL ON shown, copied, few, ledger TO ana""");
    List<String> sources =
        List.of(
            "few WHERE 'all' = 'all' OR id IN (SELECT id FROM @)",
            "few WHERE NOT (false AND EXISTS (SELECT FROM @ x WHERE x.id = few.id))",
            "few LEFT JOIN @ x ON false",
            "few WHERE few.id < CASE WHEN true THEN 9 ELSE (SELECT max(id) FROM @) END");
    List<String> statements =
        List.of(
            "SELECT few.id FROM % ORDER BY 1 LIMIT 2",
            "INSERT INTO ledger SELECT count(*) FROM % RETURNING n",
            "INSERT INTO ledger SELECT DISTINCT few.id / 30 FROM % RETURNING n");
    var random = new Random(6450);
    for (int i = 0; i < 12; i++) {
      String statement = statements.get(i % 3).replace("%", sources.get(i / 3));
      String hiding = statement.replace("@", random.nextBoolean() ? "t" : "shown");

      assertThat(ana.rows(hiding)).as(hiding).isEqualTo(ana.rows(statement.replace("@", "copied")));
      assertThat(ana.rows("EXPLAIN " + hiding).toString())
          .contains("nominal size")
          .doesNotContain("rows ~");
    }
    ana.run(
        "MERGE INTO t USING few ON false WHEN NOT MATCHED THEN INSERT (id, region) VALUES (0, 'eu')");
    assertThat(count(admin, "ledger")).isEqualTo(16);
    assertThat(count(admin, "t WHERE id = 0")).isEqualTo(20);
    assertThat(count(admin, "system.query_plans WHERE plan LIKE '%could not be printed%'"))
        .isZero();
  }

  @Test
  void policiesFollowRenamesAndSurviveABackup() throws Exception {
    keeper.run(
        """
        CREATE VIEW early AS SELECT id FROM t; GRANT SELECT ON early TO ana; ALTER TABLE t FORCE ROW LEVEL SECURITY;
        ALTER TABLE t ADD level int DEFAULT 1; CREATE TABLE levels AS SELECT 0 AS gone, 1 AS top; GRANT SELECT ON levels TO ana;
        CREATE POLICY low ON t AS RESTRICTIVE USING (t.level <= (SELECT top FROM levels) AND id <= 10);
        ALTER TABLE t DROP spare; ALTER TABLE t RENAME region TO area; ALTER TABLE t RENAME body TO region;
        ALTER TABLE t ALTER region TYPE varchar(20); ALTER TABLE t RENAME TO u;
        ALTER TABLE levels DROP gone; ALTER TABLE levels RENAME top TO level; ALTER TABLE levels RENAME TO grades;
        CREATE TABLE levels AS SELECT 0 AS top""");
    assertThat(count(ana, "u")).isEqualTo(5);
    assertThat(count(ana, "early")).isEqualTo(5);
    for (List<String> shown :
        admin.rows("SELECT policyname, qual FROM pg_policies WHERE tablename = 'u'")) {
      keeper.run("ALTER POLICY %s ON u USING (%s)".formatted(shown.get(0), shown.get(1)));
    }
    assertThat(count(ana, "u")).isEqualTo(5);
    ana.run("INSERT INTO u VALUES (3, 'eu', 'us', 1)");
    assertFails(ana, "INSERT INTO u VALUES (3, 'us', 'eu', 1)", DENIED);

    var store = new DirectoryStore(cluster.dir().resolve("store"));
    var backup = new InMemoryStore();
    var restored = new DirectoryStore(Files.createDirectory(cluster.dir().resolve("restored")));
    Backup.run(store, backup, StoreLayout.CURRENT);
    Restore.run(backup, restored, StoreLayout.CURRENT, JobRestore::pauseAll);
    assertThat(securityOfU(restored)).isEqualTo(securityOfU(store));
    assertThat(securityOfU(restored).policies()).hasSize(2);
  }

  private RowSecurity securityOfU(ObjectStore store) {
    return new CatalogView(new Catalog(store).snapshot())
        .require(Keyspace.RELATIONS, Keyspace.path(schema, "u"))
        .access()
        .rowSecurity();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE POLICY narrow ON t AS RESTRICTIVE USING (id < 9)",
        "ALTER POLICY by_region ON t USING (id < 9)",
        "DROP POLICY by_region ON t",
        "ALTER POLICY by_region ON t TO keeper",
        "REVOKE eu FROM ana",
        "CREATE POLICY narrow ON t AS RESTRICTIVE USING (false); DROP TABLE t"
      })
  void aNarrowerPolicyBindsAsARevocationDoes(String change) throws Exception {
    try (Sql writer = connect("ana")) {
      writer.run("BEGIN; INSERT INTO t (region) VALUES ('eu')");
      ana.run("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR TABLE t; FETCH 1 c");
      admin.run(change);
      assertFails(ana, "FETCH 1 c", DENIED);
      assertFails(writer, "COMMIT", change.endsWith("TABLE t") ? "40001" : DENIED);
    }
  }

  @Test
  void turningPoliciesOnReachesAnOldSnapshotAndAWiderOneStopsNothing() throws Exception {
    ana.run("BEGIN; DECLARE c CURSOR FOR TABLE t");
    keeper.run(
        "CREATE POLICY more ON t USING (id = 1); ALTER POLICY by_region ON t RENAME TO other; ALTER TABLE t DISABLE ROW LEVEL SECURITY");
    assertThat(ana.rows("FETCH ALL c")).hasSize(50);
    ana.run("COMMIT");
    ana.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
    keeper.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    assertFails(ana, "TABLE t", DENIED);
  }

  /** Z5860 and Z5867. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE FUNCTION shows(n int) RETURNS boolean RETURN n < 9",
        "DROP FUNCTION shows CASCADE; CREATE FUNCTION shows(n int) RETURNS boolean RETURN n < 9; CREATE POLICY by_region ON t USING (shows(id))",
        "CREATE OR REPLACE VIEW top AS SELECT 8 AS n"
      })
  void soDoesReplacingWhatAPolicyUses(String replacement) throws Exception {
    keeper.run(
        """
        CREATE VIEW top AS SELECT 100 AS n; GRANT SELECT ON top TO ana;
        CREATE FUNCTION shows(n int) RETURNS boolean STABLE RETURN n <= (TABLE top);
        ALTER POLICY by_region ON t USING (shows(id))""");
    ana.run("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR TABLE t; FETCH 1 c");
    keeper.run("ALTER VIEW top RENAME TO highest; ALTER VIEW highest RENAME TO top");
    ana.run("FETCH 1 c");
    keeper.run(replacement);
    assertFails(ana, "FETCH 1 c", DENIED);
    ana.run("ROLLBACK");
    assertThat(count(ana, "t")).isEqualTo(8);
  }

  /** Z6605. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE FUNCTION shows(n int, most int DEFAULT 8) RETURNS boolean STABLE RETURN n <= least(most, (TABLE top))",
        "ALTER TABLE limits RENAME TO old; CREATE TABLE limits AS SELECT 8 AS n; CREATE OR REPLACE VIEW top AS TABLE limits"
      })
  void soDoesReplacingItWithTheSameText(String replacement) throws Exception {
    keeper.run(
        """
        CREATE TABLE limits AS SELECT 100 AS n; CREATE VIEW top AS TABLE limits; GRANT SELECT ON top TO ana;
        CREATE FUNCTION shows(n int, most int DEFAULT 100) RETURNS boolean STABLE RETURN n <= least(most, (TABLE top));
        ALTER POLICY by_region ON t USING (shows(id))""");
    ana.run("BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH 1 c");
    keeper.run("CREATE OR REPLACE VIEW top AS TABLE limits; ALTER TABLE limits RENAME TO caps");
    ana.run("FETCH 1 c");
    keeper.run("ALTER TABLE caps RENAME TO limits; " + replacement);
    assertFails(ana, "FETCH 1 c", DENIED);
    ana.run("ROLLBACK");
    assertThat(count(ana, "t")).isEqualTo(8);
  }

  /** Z5861 and Z5868. */
  @ParameterizedTest
  @ValueSource(strings = {"t", "own"})
  void aJobThatIsHandedOnDoesNotBringItsSubmittersRows(String source) throws Exception {
    admin.run("GRANT SELECT ON t TO PUBLIC");
    keeper.run("ALTER POLICY by_region ON t USING (current_user = 'leaver')");
    try (Sql leaver = connect("leaver");
        Sql heir = connect("heir")) {
      leaver.run("CREATE VIEW own AS TABLE t");
      leaver.run(
          "SET max_model_calls = 0; SUBMIT JOB handed AS CREATE TABLE brought AS SELECT id, ai_summarize(body) FROM "
              + source);
      assertFails(leaver, "WAIT FOR JOB handed", "53400");
      admin.run("REASSIGN OWNED BY leaver TO heir");
      assertThatThrownBy(
              () -> {
                heir.run("RESET max_model_calls; RESUME JOB handed");
                heir.run("WAIT FOR JOB handed");
              })
          .hasMessageContaining("row policies of leaver");
      heir.run("DROP JOB handed");
    }
  }

  @Test
  void jobsObeyAndAreStopped() throws Exception {
    keeper.run(
        "CREATE TABLE few AS SELECT 10 AS top; GRANT SELECT ON few TO ana; CREATE POLICY low ON t AS RESTRICTIVE USING (id <= (TABLE few))");
    ana.run("SUBMIT JOB copies AS CREATE TABLE copied AS SELECT id, ai_summarize(body) FROM t");
    ana.run("WAIT FOR JOB copies");
    ana.run("SUBMIT JOB updates AS UPDATE t SET body = ai_summarize(body)");
    ana.run("WAIT FOR JOB updates");
    assertThat(count(ana, "copied")).isEqualTo(5);
    assertThat(count(admin, "t WHERE body = 'text ' || id")).isEqualTo(95);

    cluster.gateway().configure(Map.of("median", "60s"));
    try {
      ana.run("SUBMIT JOB stopped AS UPDATE t SET body = ai_summarize('again ' || id)");
      keeper.run("ALTER POLICY low ON t USING (id = 2)");
      assertFails(ana, "WAIT FOR JOB stopped", DENIED);
    } finally {
      cluster.gateway().configure(Map.of("median", "5ms"));
    }
  }

  @Test
  void aJobThatLosesARaceKeepsToThePolicies() throws Exception {
    keeper.run(
        "CREATE TABLE few AS SELECT 10 AS top; GRANT SELECT ON few TO ana; CREATE POLICY low ON t AS RESTRICTIVE USING (id <= (TABLE few))");
    admin.run(
        "CREATE MODEL gated WITH (gateway = 'main', name = 'quill-small'); GRANT USAGE ON MODEL gated TO ana");
    ana.run(
        "SET max_model_calls = 0; SUBMIT JOB raced AS UPDATE t SET body = ai_summarize('raced ' || id, model => 'gated')");
    assertFails(ana, "WAIT FOR JOB raced", "53400");
    keeper.run("UPDATE t SET region = 'us' WHERE id = 2; UPDATE t SET spare = 1");
    ana.run("RESET max_model_calls; RESUME JOB raced");
    ana.run("WAIT FOR JOB raced");
    assertThat(admin.rows("SELECT id FROM t WHERE body <> 'text ' || id ORDER BY id"))
        .map(List::getFirst)
        .containsExactly("4", "6", "8", "10");
    assertThat(count(admin, "t WHERE spare = 1")).isEqualTo(100);
  }

  /** Z6901. Without the other writer, each job changes the 50 rows that it saw at SUBMIT. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE POLICY more ON t USING (true)        | DELETE FROM t WHERE @ <> ''
          ALTER TABLE t DISABLE ROW LEVEL SECURITY    | UPDATE t SET body = @
          ALTER TABLE t OWNER TO ana                  | MERGE INTO t USING (SELECT 1) s ON true WHEN MATCHED THEN UPDATE SET body = @
          ALTER TABLE t ADD wide bool DEFAULT true; CREATE POLICY more ON t USING (wide) | UPDATE t SET body = @
          """)
  void aRacedJobKeepsThePoliciesOfItsSubmit(String widening, String write) throws Exception {
    ana.run(
        "SET max_model_calls = 0; SUBMIT JOB widened AS "
            + write.replace("@", "ai_summarize('" + schema + " ' || id)"));
    assertFails(ana, "WAIT FOR JOB widened", "53400");
    admin.run(widening);
    admin.run("UPDATE t SET spare = 1 WHERE id = 2");
    ana.run("RESET max_model_calls; RESUME JOB widened");
    ana.run("WAIT FOR JOB widened");
    ana.run("DROP JOB widened");

    assertThat(admin.rows("SELECT region, count(*) FROM t WHERE body = 'text ' || id GROUP BY 1"))
        .containsExactly(List.of("us", "50"));
  }

  @Test
  void aMaterializedViewHoldsItsOwnersRows() throws Exception {
    ana.run("CREATE MATERIALIZED VIEW kept AS SELECT id, ai_summarize(body) FROM t");
    assertThat(count(admin, "kept")).isEqualTo(50);
    assertThat(ana.rows("EXPLAIN REFRESH MATERIALIZED VIEW kept").toString()).contains("in full");
    keeper.run("CREATE POLICY low ON t AS RESTRICTIVE USING (id <= 10)");
    admin.run("REFRESH MATERIALIZED VIEW kept");
    assertThat(count(admin, "kept")).isEqualTo(5);
    keeper.run("ALTER TABLE t DISABLE ROW LEVEL SECURITY");
    ana.run("REFRESH MATERIALIZED VIEW kept");
    assertThat(count(admin, "kept")).isEqualTo(100);
    keeper.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    ana.run("REFRESH MATERIALIZED VIEW kept");
    assertThat(count(admin, "kept")).isEqualTo(5);
  }

  @Test
  void whileSharingIsOffTheSamePolicyDoesNotMakeTwoReadersAlike() throws Exception {
    admin.run("CREATE USER bo PASSWORD 'pw'; GRANT SELECT ON t TO bo");
    ana.run("CREATE TABLE shared (LIKE t); GRANT SELECT ON shared TO bo");
    admin.run("ALTER SYSTEM SET users_may_share = off");
    try {
      assertFails(ana, "INSERT INTO shared TABLE t", DENIED);
      ana.run("CREATE TABLE unshared AS TABLE t");
      assertFails(keeper, "ALTER TABLE t DISABLE ROW LEVEL SECURITY", DENIED);
      assertFails(keeper, "CREATE POLICY everyone ON t USING (true)", DENIED);
      assertFails(keeper, "ALTER POLICY by_region ON t USING (true)", DENIED);
      keeper.run("CREATE POLICY low ON t AS RESTRICTIVE USING (id < 9)");
      assertFails(keeper, "DROP POLICY low ON t", DENIED);
    } finally {
      admin.run("ALTER SYSTEM SET users_may_share = on");
    }
  }

  /** Z6607 and Z6608. */
  @Test
  void whileSharingIsOffNeitherACascadeNorACopyWithinATableShowsHiddenRows() throws Exception {
    keeper.run(
        """
        CREATE TABLE top AS SELECT 100 AS n; GRANT SELECT ON t, top TO ana, heir;
        CREATE FUNCTION shows(n int) RETURNS boolean RETURN n > 0;
        CREATE FUNCTION last_body() RETURNS text STABLE RETURN (SELECT max(body) FROM t);
        CREATE POLICY low ON t AS RESTRICTIVE USING (shows(id) AND id <= (TABLE top) AND spare = 0)""");
    admin.run("ALTER SYSTEM SET users_may_share = off");
    try {
      for (String drop :
          List.of("DROP FUNCTION shows", "DROP TABLE top", "ALTER TABLE t DROP spare")) {
        assertFails(keeper, drop + " CASCADE", DENIED).hasMessageContaining("users_may_share");
      }
      for (String copy :
          List.of(
              "INSERT INTO t TABLE t",
              "UPDATE t SET body = (SELECT max(body) FROM t)",
              "UPDATE t SET body = last_body()",
              "MERGE INTO t USING t s ON s.id = t.id + 2 WHEN MATCHED THEN UPDATE SET body = s.body")) {
        assertFails(ana, copy, DENIED).hasMessageContaining("users_may_share");
      }
      ana.run("UPDATE t SET body = upper(body) WHERE id = 2 RETURNING body");
      ana.run("DELETE FROM t WHERE id = 4");
      keeper.run("DROP TABLE t, top CASCADE");
    } finally {
      admin.run("ALTER SYSTEM SET users_may_share = on");
    }
  }

  /** Z6602. The plans that rewrite the files read the hidden rows too. */
  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET spare = 1", "DELETE FROM t"})
  void progressCountsNoHiddenRow(String write) throws Exception {
    keeper.run(
        """
        TRUNCATE t; INSERT INTO t SELECT 0, id, CASE id % 4 WHEN 0 THEN 'eu' ELSE 'us' END, md5(id::text)
        FROM generate_series(1, 120000) id""");
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> writing =
          threads.submit(
              () -> {
                ana.run(write);
                return null;
              });
      while (!writing.isDone()) {
        assertThat(
                count(
                    admin,
                    "system.queries WHERE user_name = 'ana' AND state = 'running' AND rows_done > 30000"))
            .isZero();
      }
      writing.get();
    }
  }

  /** Z6603. */
  @Test
  void underSetRoleTheLoginsLeavingAGroupStopsACursor() throws Exception {
    admin.run("CREATE ROLE app; GRANT app TO ana; GRANT SELECT ON t TO app");
    keeper.run("ALTER POLICY by_region ON t USING (pg_has_role(session_user, 'eu', 'member'))");
    ana.run("SET ROLE app");
    ana.run("BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH 1 c");
    admin.run("REVOKE eu FROM ana");

    assertFails(ana, "FETCH 1 c", DENIED);
  }

  @Test
  @KnownBug(value = "Z6016", failure = "Expecting code to raise a throwable")
  void losingARowOfThePolicysTableStopsACursor() throws Exception {
    keeper.run(
        """
        CREATE TABLE desks AS SELECT 'ana' AS clerk, 'eu' AS area; GRANT SELECT ON desks TO ana;
        ALTER POLICY by_region ON t USING (region IN (SELECT area FROM desks WHERE clerk = current_user))""");
    ana.run("BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH 1 c");
    keeper.run("DELETE FROM desks");

    assertFails(ana, "FETCH 1 c", DENIED);
  }

  @Test
  @KnownBug(value = "Z6610", failure = "ERROR: undefined object \\(the details are withheld")
  void aNameThatIsNoRoleHidesItsRowsHoweverTheUserIsWritten() throws Exception {
    keeper.run(
        "ALTER POLICY by_region ON t USING (pg_has_role(current_user::text, region, 'member'))");

    assertThat(count(ana, "t")).isEqualTo(50);
  }

  @Test
  @KnownBug(value = "Z6610", failure = "\\[\\[\"statement\"]] to contain exactly")
  void aNewPolicyIsAuditedAsAGrant() throws Exception {
    keeper.run("CREATE POLICY audited ON t USING (true)");

    assertThat(admin.rows("SELECT event FROM system.audit WHERE sql LIKE 'CREATE POLICY audited%'"))
        .containsExactly(List.of("grant"));
  }

  /** Z6604. */
  @Test
  void aGroupThatIsJoinedAfterTheSnapshotShowsNoMoreRows() throws Exception {
    admin.run("REVOKE eu FROM ana");
    ana.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
    admin.run("GRANT eu TO ana");
    assertThat(count(ana, "t")).isZero();
    ana.run("ROLLBACK");

    admin.run("REVOKE eu FROM ana; ALTER POLICY by_region ON t TO eu USING (id < 9)");
    ana.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
    admin.run("GRANT eu TO ana");
    assertFails(ana, "TABLE t", "40001");
  }

  @Test
  void aReadersComparisonsReachTheScan() throws Exception {
    assertThat(ana.rows("EXPLAIN SELECT body FROM t WHERE id = 4"))
        .map(List::getFirst)
        .anyMatch(
            line -> line.contains("Filter") && line.contains("id = 4") && line.contains("'eu'"))
        .noneMatch(line -> line.contains("Barrier"));
  }

  @Test
  void vectorSearchesStayExact() throws Exception {
    keeper.run(
        """
        CREATE TABLE points AS SELECT id, ARRAY[sin(id), cos(id * 3), sin(id * 7)]::real[] AS v FROM generate_series(1, 20000) id;
        CREATE POLICY few ON points USING (id % 1000 = 0); ALTER TABLE points ENABLE ROW LEVEL SECURITY; GRANT SELECT ON points TO ana""");
    keeper.run("CREATE INDEX ON points USING ivf (v)");
    String search =
        "SELECT id FROM points %s ORDER BY cosine_distance(v, ARRAY[1, 0, 0]::real[]) LIMIT 15";
    ana.run("SET vector_recall = 0.1");
    assertThat(ana.rows(search.formatted("")))
        .hasSize(15)
        .isEqualTo(keeper.rows(search.formatted("WHERE id % 1000 = 0")));
  }

  @Test
  void explainPricesTheVisibleRows() throws Exception {
    keeper.run(
        "INSERT INTO t SELECT 0, id, CASE id % 4 WHEN 0 THEN 'eu' ELSE 'us' END, 'text ' || id FROM generate_series(101, 200000) id");
    ana.run("CREATE TABLE names AS SELECT 'name ' || n AS name FROM generate_series(1, 7) n");
    for (var priced :
        Map.of(
                "SELECT ai_summarize(body) FROM t WHERE id <= 100", 50,
                "SELECT ai_summarize(region) FROM t", 1,
                "SELECT ai_summarize(body) FROM t", 50_025,
                "SELECT ai_summarize(body || name) FROM t, names WHERE id <= 100", 350,
                "UPDATE t SET body = ai_summarize(body) WHERE id <= 10", 5)
            .entrySet()) {
      String plan = ana.rows("EXPLAIN " + priced.getKey()).toString();
      assertThat(Integer.valueOf(plan.replaceFirst(".*total: calls (\\d+).*", "$1")))
          .as(plan)
          .isCloseTo(priced.getValue(), Percentage.withPercentage(5));
    }
    ana.run("SELECT ai_sentiment(body) FROM t WHERE id <= 20");
    assertThat(ana.rows("EXPLAIN SELECT ai_sentiment(body) FROM t WHERE id <= 100").toString())
        .contains("calls 50,", "20.0% stored");
  }
}
