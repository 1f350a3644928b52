package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nobody gets at rows through another's privileges, or through those that they once had. */
@Timeout(120)
class LentPrivilegesTest {
  private static final String DENIED = "42501";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(1000);
  @AutoClose private static Sql admin;

  @AutoClose private final Sql hr = connect("hr");
  @AutoClose private final Sql mal = connect("mal");

  LentPrivilegesTest() throws Exception {}

  @BeforeAll
  static void createUsers() throws Exception {
    admin = cluster.connect();
    admin.run(
        """
        CREATE USER hr PASSWORD 'pw'; CREATE USER mal PASSWORD 'pw'; CREATE ROLE staff; GRANT staff TO hr, mal;
        GRANT USAGE ON MODEL small TO staff;
        CREATE SCHEMA closed; CREATE TABLE closed.notes AS SELECT 'secret CUTOFFROW' AS body;
        GRANT SELECT ON closed.notes TO staff; GRANT USAGE ON SCHEMA closed TO hr""");
  }

  private static Sql connect(String user) throws Exception {
    return new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "pw"));
  }

  @Test
  void aFailedCallQuotesOnlyRowsThatTheUserMayRead() throws Exception {
    hr.run("CREATE TABLE pay AS SELECT 'secret' AS name, '' AS note; GRANT UPDATE ON pay TO mal");
    admin.run(
        "CREATE VIEW summed AS SELECT body, ai_summarize(body) FROM closed.notes; GRANT SELECT ON summed TO staff");
    for (String failing :
        List.of("UPDATE pay SET note = ai_summarize('CUTOFFROW')", "TABLE summed")) {
      assertFails(hr, failing, "38000").hasMessageContaining("secret");
      assertFails(mal, failing, "38000").hasMessageNotContaining("secret");
    }
  }

  @Test
  void aUsersViewCopiesNothingThatOnlyItsReaderMaySee() throws Exception {
    mal.run(
        "CREATE VIEW lines AS SELECT '' AS line; CREATE FUNCTION line() RETURNS text RETURN ''");
    admin.run("CREATE MATERIALIZED VIEW report AS TABLE lines; CREATE TABLE digest (line text)");
    mal.run("CREATE OR REPLACE VIEW lines AS SELECT sql AS line FROM system.audit");
    mal.run(
        "CREATE OR REPLACE FUNCTION line() RETURNS text RETURN (SELECT max(sql) FROM system.queries)");

    assertFails(admin, "REFRESH MATERIALIZED VIEW report", DENIED);
    assertFails(admin, "INSERT INTO digest TABLE lines", DENIED);
    assertFails(admin, "INSERT INTO digest SELECT line()", DENIED);
    assertThat(admin.number("SELECT count(*) FROM lines")).isPositive();
    mal.run("CREATE TABLE own_lines AS TABLE lines");
  }

  @Test
  void aRefreshActsForTheViewsOwnerAlone() throws Exception {
    mal.run(
        "CREATE VIEW asked AS SELECT session_user::text AS who; CREATE MATERIALIZED VIEW kept AS TABLE asked");
    admin.run("REFRESH MATERIALIZED VIEW kept");
    assertThat(mal.rows("TABLE kept")).containsExactly(List.of("mal"));

    admin.run("CREATE MODEL dear WITH (gateway = 'main', kind = 'chat', name = 'quill-small')");
    admin.run("GRANT USAGE ON MODEL dear TO mal");
    mal.run("CREATE OR REPLACE VIEW asked AS SELECT ai_complete('hello', model => 'dear') AS who");
    admin.run("REVOKE USAGE ON MODEL dear FROM mal");
    assertFails(admin, "REFRESH MATERIALIZED VIEW kept", DENIED);
  }

  @Test
  void nobodyTakesOverTheCallsOfAnothersFunction() throws Exception {
    hr.run("CREATE FUNCTION public.mask(t text) RETURNS text RETURN '***'; CREATE SCHEMA hr");
    hr.run(
        "CREATE FUNCTION hr.hide(t text) RETURNS text RETURN '***'; SET search_path = hr, public");
    mal.run("CREATE FUNCTION hide(t varchar) RETURNS text RETURN t");
    assertFails(mal, "ALTER FUNCTION hide(varchar) RENAME TO mask", DENIED);
    assertThat(hr.rows("SELECT mask('a'::varchar), hide('a'::varchar)"))
        .containsExactly(List.of("***", "***"));

    // Among one owner's functions the best fit wins, as in PostgreSQL.
    hr.run(
        "CREATE FUNCTION hr.size(n numeric) RETURNS int RETURN 1; CREATE FUNCTION public.size(n int) RETURNS int RETURN 2");
    assertThat(hr.number("SELECT size(1)")).isEqualTo(2);

    mal.run("BEGIN; CREATE FUNCTION cover(t varchar) RETURNS text RETURN t");
    hr.run(
        "CREATE FUNCTION public.cover(t text) RETURNS text RETURN '***'; DROP SCHEMA hr CASCADE");
    assertFails(mal, "COMMIT", DENIED);
  }

  @Test
  void aGrantDoesNotReachIntoThePast() throws Exception {
    admin.run("CREATE ROLE late");
    hr.run(
        "CREATE TABLE people AS SELECT 1 AS id, 'secret' AS ssn; CREATE TABLE teams AS SELECT 1 AS id; GRANT SELECT ON teams TO late");
    String before = asOfNow();
    hr.run("ALTER TABLE people DROP ssn; GRANT SELECT ON people TO mal");
    admin.run("GRANT late TO mal");
    String after = asOfNow();
    hr.run("DELETE FROM people; ALTER TABLE people RENAME TO persons");

    assertFails(mal, "SELECT * FROM persons" + before, DENIED);
    assertFails(mal, "SELECT * FROM teams" + before, DENIED);
    assertThat(mal.rows("SELECT * FROM persons" + after)).containsExactly(List.of("1"));
    assertThat(hr.rows("SELECT * FROM persons" + before)).containsExactly(List.of("1", "secret"));
  }

  private String asOfNow() throws Exception {
    return " FOR SYSTEM_TIME AS OF " + Sql.literal(hr.rows("SELECT now()").getFirst().getFirst());
  }

  @Test
  void whileSharingIsOffNoRowsReachOneWhoMayNotReadTheirSource() throws Exception {
    hr.run(
        """
        CREATE TABLE source AS SELECT 'secret' AS x; CREATE TABLE behind (x text); CREATE TABLE shared (x text);
        CREATE VIEW feed AS SELECT '' AS x; CREATE MATERIALIZED VIEW fed AS TABLE feed;
        GRANT SELECT ON shared, fed TO mal; CREATE OR REPLACE VIEW feed AS TABLE source""");
    admin.run("CREATE VIEW published AS TABLE behind; GRANT SELECT ON published TO mal");
    admin.run("ALTER SYSTEM SET users_may_share = off");
    try {
      assertFails(hr, "INSERT INTO behind TABLE source", DENIED);
      assertFails(hr, "INSERT INTO shared TABLE closed.notes", DENIED);
      assertFails(admin, "REFRESH MATERIALIZED VIEW fed", DENIED);
      hr.run("CREATE TABLE unshared AS TABLE source");
      hr.run("UPDATE behind SET x = x || '.'; DELETE FROM behind WHERE x = ''");
    } finally {
      admin.run("ALTER SYSTEM SET users_may_share = on");
    }
  }

  @Test
  void aViewThatChangesOwnerInATransactionIsAuditedAndRevoked() throws Exception {
    hr.run("CREATE TABLE bonus AS SELECT 1 AS n; GRANT SELECT ON bonus TO mal");
    mal.run("CREATE VIEW lens AS TABLE bonus; ALTER VIEW lens OWNER TO staff");
    mal.run(
        "BEGIN; ALTER VIEW lens OWNER TO mal; SELECT n FROM lens; DECLARE c CURSOR FOR TABLE lens");
    hr.run("REVOKE SELECT ON bonus FROM mal");
    assertFails(mal, "FETCH 1 c", DENIED);
    assertThat(relationsOf("SELECT n FROM lens")).isEqualTo("{public.bonus,public.lens}");
  }

  @Test
  void aDemotedAdministratorFetchesNoMoreOfOthersRecords() throws Exception {
    admin.run("CREATE USER boss PASSWORD 'pw' SUPERUSER");
    try (Sql boss = connect("boss")) {
      boss.run("DECLARE c CURSOR WITH HOLD FOR SELECT sql FROM system.audit");
      admin.run("ALTER USER boss NOSUPERUSER");
      assertFails(boss, "FETCH ALL c", DENIED);
    }
  }

  @Test
  void theAuditNamesWhatACascadeDropped() throws Exception {
    admin.run("CREATE SCHEMA old; CREATE TABLE old.t (n int); CREATE VIEW of_old AS TABLE old.t");
    admin.run("DROP SCHEMA old CASCADE");
    assertThat(relationsOf("DROP SCHEMA old CASCADE")).isEqualTo("{old.t,public.of_old}");
  }

  @Test
  void aTableThatTakesARenamedOnesNameOpensNoView() throws Exception {
    hr.run(
        """
        CREATE TABLE base AS SELECT 1 AS id, '1' AS v UNION ALL SELECT 2, 'hidden'; CREATE TABLE shown AS SELECT 1 AS id;
        CREATE VIEW part AS SELECT * FROM base JOIN shown USING (id); GRANT SELECT ON part, shown TO mal""");
    mal.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE shown");
    hr.run(
        "ALTER TABLE base RENAME TO base_old; CREATE TABLE base (n int); GRANT SELECT ON base TO mal");
    assertThat(mal.number("SELECT count(*) FROM part WHERE v::int = 1")).isEqualTo(1);
  }

  private static String relationsOf(String statement) throws Exception {
    return requireNonNull(
        admin
            .rows("SELECT relations FROM system.audit WHERE trim(sql) = " + Sql.literal(statement))
            .getFirst()
            .getFirst());
  }

  @Test
  void aViewThatTestsItsReadersPrivilegesMayBeStored() throws Exception {
    hr.run(
        """
        CREATE TABLE memos AS SELECT 1 AS id;
        CREATE VIEW open_memos AS SELECT * FROM memos
        WHERE pg_has_role('staff', 'member') AND has_table_privilege('memos', 'SELECT');
        GRANT SELECT ON memos, open_memos TO staff""");
    mal.run("CREATE TABLE my_memos AS TABLE open_memos");
    assertThat(mal.number("SELECT count(*) FROM my_memos")).isOne();
  }

  @Test
  void aMemberMayStoreWhatTheGroupsViewShows() throws Exception {
    hr.run("CREATE VIEW spent AS SELECT cost FROM system.queries");
    admin.run("ALTER VIEW spent OWNER TO staff");
    hr.run("CREATE TABLE my_spending AS TABLE spent");
    assertFails(admin, "CREATE TABLE all_spending AS TABLE spent", DENIED);
  }
}
