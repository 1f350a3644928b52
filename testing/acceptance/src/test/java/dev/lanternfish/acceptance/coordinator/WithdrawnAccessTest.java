package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Files and rows reach nobody by a way round their grants. */
@Timeout(180)
class WithdrawnAccessTest {
  private static final String DENIED = "42501";
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(1000);
  @AutoClose private final Sql admin = cluster.connect();
  @AutoClose private final Sql ana = login("ana");

  WithdrawnAccessTest() throws Exception {}

  private static Sql login(String user) throws Exception {
    return new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "secret"));
  }

  @BeforeAll
  static void define() throws Exception {
    Files.writeString(cluster.dir().resolve("memo"), "memo");
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE USER ana PASSWORD 'secret'; CREATE USER bo PASSWORD 'secret'");
      sql.run(
          "CREATE LOCATION around WITH (url = '%s'); GRANT USAGE ON LOCATION around TO ana; GRANT USAGE ON MODEL small TO ana"
              .formatted(cluster.dir()));
    }
  }

  @Test
  void aLocationGivesNoneOfTheClustersSecrets() throws Exception {
    Path key = Files.writeString(cluster.dir().resolve("key"), "sk-of-the-gateway");
    admin.run(
        "CREATE GATEWAY keyed WITH (url = '%s', requests_per_second = 1, api_key_file = '%s')"
            .formatted(cluster.gateway().url(), key));
    for (String path : List.of("env", "cluster.json", "key")) {
      assertFails(ana, "SELECT read_file('around', '%s')".formatted(path), DENIED);
    }
    assertThat(ana.number("SELECT length(read_file('around', 'memo'))")).isEqualTo(4);
  }

  @Test
  void aDefaultPassesOnNoFileWhileSharingIsOff() throws Exception {
    String column = " bytea DEFAULT read_file('around', 'memo')";
    ana.run(
        "CREATE TABLE filled (id int, a%s); INSERT INTO filled VALUES (1, NULL); GRANT SELECT ON filled TO bo"
            .formatted(column));
    admin.run("ALTER SYSTEM SET users_may_share = off");
    try {
      assertFails(ana, "ALTER TABLE filled ADD b" + column, DENIED);
      assertThatThrownBy(
              () ->
                  ana.connection()
                      .unwrap(PGConnection.class)
                      .getCopyAPI()
                      .copyIn("COPY filled (id) FROM STDIN", new StringReader("2\n")))
          .hasMessageContaining("users_may_share");
    } finally {
      admin.run("ALTER SYSTEM SET users_may_share = on");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP VIEW inner_memo CASCADE",
        "CREATE OR REPLACE VIEW inner_memo AS SELECT ''::bytea AS content"
      })
  void aTransactionReadsNoFileThroughAViewThatIsGone(String change) throws Exception {
    admin.run(
        "CREATE OR REPLACE VIEW inner_memo AS SELECT read_file('around', 'memo') AS content; CREATE OR REPLACE VIEW memo AS TABLE inner_memo; GRANT SELECT ON memo TO bo");
    try (Sql bo = login("bo")) {
      bo.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE memo");
      admin.run(change);
      assertFails(bo, "TABLE memo", "40001");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          VIEW shown AS SELECT 1 AS id, 'masked' AS body | GRANT SELECT ON shown TO bo
          VIEW shown AS SELECT 1 AS id, 'masked' AS body | GRANT SELECT (body) ON shown TO bo
          VIEW below AS SELECT 1 AS id, 'masked' AS body | GRANT SELECT ON shown TO bo
          FUNCTION mask(t text) RETURNS text RETURN 'masked' | GRANT SELECT ON shown TO bo
          """)
  void aLaterGrantDoesNotOpenAViewAsItWasBefore(String narrower, String grant) throws Exception {
    admin.run(
        """
        DROP SCHEMA IF EXISTS later CASCADE; CREATE SCHEMA later; GRANT USAGE ON SCHEMA later TO bo;
        SET search_path = later; CREATE FUNCTION mask(t text) RETURNS text RETURN t;
        CREATE VIEW below AS SELECT 1 AS id, mask('secret') AS body; CREATE VIEW shown AS TABLE below;
        CREATE VIEW unchanged AS SELECT 1 AS id; GRANT SELECT (id) ON shown TO bo""");
    try (Sql bo = login("bo")) {
      bo.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM later.shown");
      admin.run("CREATE OR REPLACE " + narrower);
      admin.run(grant + "; GRANT SELECT ON unchanged TO bo");
      assertThat(bo.number("SELECT id FROM later.unchanged")).isEqualTo(1);
      assertFails(bo, "SELECT body FROM later.shown", "40001");
      bo.run("ROLLBACK");
      assertThat(bo.rows("SELECT body FROM later.shown")).containsExactly(List.of("masked"));
    }
  }

  /** Z6606. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MATERIALIZED VIEW | CREATE OR REPLACE MATERIALIZED VIEW shown AS SELECT 1 AS id, 'masked'::text AS body
          TABLE             | DELETE FROM shown
          TABLE             | ALTER TABLE shown DROP body
          VIEW              | DELETE FROM below
          """)
  void aLaterGrantOpensNoRowsThatWereRemovedBeforeIt(String kind, String removal) throws Exception {
    admin.run(
        """
        DROP SCHEMA IF EXISTS later CASCADE; CREATE SCHEMA later; GRANT USAGE ON SCHEMA later TO bo;
        SET search_path = later; CREATE TABLE below AS SELECT 1 AS id, 'secret'::text AS body;
        CREATE TABLE unchanged AS SELECT 1 AS id; CREATE TABLE opened (id int); GRANT SELECT ON opened TO bo""");
    admin.run("CREATE " + kind + " shown AS TABLE below");
    try (Sql bo = login("bo")) {
      bo.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE later.opened");
      admin.run(removal);
      admin.run("GRANT SELECT ON shown, unchanged TO bo");

      assertThat(bo.number("SELECT id FROM later.unchanged")).isEqualTo(1);
      assertFails(bo, "TABLE later.shown", "40001");
    }
  }

  @Test
  void aRevokeStopsAJobWhoseViewSeesTheGrantInACatalog() throws Exception {
    admin.run(
        "CREATE TABLE marker (n int); CREATE VIEW marked AS SELECT 'secret' AS body WHERE EXISTS (SELECT FROM information_schema.tables WHERE table_name = 'marker'); GRANT SELECT ON marker, marked TO ana");
    cluster.gateway().configure(Map.of("stalled", true));
    try {
      ana.run(
          "SUBMIT JOB copying AS CREATE TABLE copied AS SELECT body, ai_summarize(body) FROM marked");
      admin.run("REVOKE SELECT ON marker FROM ana");
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
    assertFails(ana, "WAIT FOR JOB copying", DENIED);
  }

  @Test
  void aDemotedAdministratorKeepsNothingThatTheyDefined() throws Exception {
    admin.run("CREATE USER ex SUPERUSER PASSWORD 'secret'");
    try (Sql ex = login("ex")) {
      ex.run(
          "CREATE MODEL hers WITH (gateway = 'main'); CREATE LOCATION hers WITH (url = '%s')"
              .formatted(cluster.dir()));
      admin.run("ALTER USER ex NOSUPERUSER");
      List<String> uses =
          List.of(
              "SELECT read_file('hers', 'memo')",
              "SELECT ai_complete('x', model => 'hers')",
              "GRANT USAGE ON MODEL hers TO PUBLIC");
      uses.forEach(use -> assertFails(ex, use, DENIED));
      admin.run("REASSIGN OWNED BY ex TO ana");
      uses.forEach(use -> assertFails(ana, use, DENIED));
    }
  }

  @Test
  void aResumedJobReadsNoLaterContentThroughAViewThatIsGone() throws Exception {
    admin.run(
        "CREATE VIEW notice AS SELECT read_file('around', 'notice') AS content; GRANT SELECT ON notice TO bo");
    try (Sql bo = login("bo")) {
      bo.run("SUBMIT JOB noting AS CREATE TABLE noted AS TABLE notice");
      assertThatThrownBy(() -> bo.run("WAIT FOR JOB noting"))
          .hasFieldOrPropertyWithValue("SQLState", "58P01");
      admin.run("DROP VIEW notice");
      Files.writeString(cluster.dir().resolve("notice"), "written after the drop");

      assertThatThrownBy(
              () -> {
                bo.run("RESUME JOB noting");
                bo.run("WAIT FOR JOB noting");
              },
              "the resumed job")
          .isInstanceOf(SQLException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"inner_memo", "outer_memo"})
  void aJobGoesOnOnlyOnceItsViewsLendAsMuchAgain(String read) throws Exception {
    String views =
        "CREATE VIEW inner_memo AS SELECT read_file('around', '%s') AS content; CREATE VIEW outer_memo AS TABLE inner_memo"
            .formatted(read);
    String grant = "GRANT SELECT ON " + read + " TO bo";
    admin.run(views + ";" + grant);
    try (Sql bo = login("bo")) {
      bo.run("SUBMIT JOB memo AS CREATE TABLE memo AS TABLE " + read);
      assertThatThrownBy(() -> bo.run("WAIT FOR JOB memo"))
          .hasFieldOrPropertyWithValue("SQLState", "58P01");
      Files.writeString(cluster.dir().resolve(read), "later");
      ThrowingCallable resume =
          () -> {
            bo.run("RESUME JOB memo");
            bo.run("WAIT FOR JOB memo");
          };

      admin.run("CREATE OR REPLACE VIEW %s AS SELECT NULL::bytea AS content".formatted(read));
      assertThatThrownBy(resume).hasMessageContaining("dropped or replaced");
      admin.run("DROP VIEW inner_memo, outer_memo;" + views);
      assertThatThrownBy(resume).hasMessageContaining("permission denied");
      admin.run(grant);
      assertThatCode(resume).doesNotThrowAnyException();
      assertThat(bo.number("SELECT length(content) FROM memo")).isEqualTo(5);
      bo.run("DROP JOB memo");
    }
    admin.run("DROP VIEW inner_memo, outer_memo; DROP TABLE memo");
  }
}
