package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As whom a job sees {@code current_user} and the catalogs, once it has been handed on. */
class CurrentUserOfJobsTest extends RaceFixture {
  @BeforeAll
  void createHeir() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE USER bo");
    }
  }

  @Test
  void aJobDeletesOnlyItsUsersRows() throws Exception {
    assertThat(rowsLeft("ana", "SELECT 1")).isEqualTo("2bo");
  }

  @Test
  void itSparesThoseOfTheUserToWhomItIsHanded() throws Exception {
    assertThat(rowsLeft("cy", "REASSIGN OWNED BY cy TO bo")).isEqualTo("2bo");
  }

  /** The hand-over has to come before the job has read the catalog. */
  @Test
  void aJobThatIsHandedOnStillFindsItsUsersTablesInTheCatalogs() throws Exception {
    owner.run(
        "CREATE USER ed PASSWORD 'a long password'; GRANT ALL ON SCHEMA %s TO ed, bo; GRANT USAGE ON MODEL small TO PUBLIC"
            .formatted(name));
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql ed = connectAs("ed")) {
      ed.run("SET search_path = " + name + ", public");
      ed.run("CREATE TABLE listed AS SELECT 1 AS id, 'listed' AS body");
      ed.run(
          """
          SUBMIT JOB %1$s AS DELETE FROM listed
          WHERE body NOT IN (SELECT table_name::text FROM information_schema.tables WHERE table_schema = '%1$s')
            AND ai_complete(body) <> ''"""
              .formatted(name));
      other.run("REASSIGN OWNED BY ed TO bo");
    }
    cluster.gateway().configure(Map.of("stalled", false));
    other.run("WAIT FOR JOB " + name);
    assertThat(contents("listed")).isEqualTo("1listed");
  }

  @Test
  void aHandedOnJobRecordsItsSubmitterAsCurrentUser() throws Exception {
    assertThat(
            rowsLeft(
                "di",
                "REASSIGN OWNED BY di TO bo",
                "INSERT INTO %s.drafts SELECT 3, current_user WHERE ai_complete('di') <> ''"))
        .isEqualTo("1di 2bo 3di");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 | CREATE TABLE seen AS TABLE sight
          SELECT 1 | CREATE MATERIALIZED VIEW seen AS TABLE sight
          CREATE MATERIALIZED VIEW seen AS TABLE sight WITH NO DATA | REFRESH MATERIALIZED VIEW seen
          CREATE TEMP TABLE one AS SELECT 1; CREATE TEMP VIEW both_ AS SELECT sight.* FROM sight, one | CREATE TABLE seen AS TABLE both_
          """)
  void aJobStoresWhatItsSubmitterSawThoughANamesakeHasReplacedThem(String setUp, String write)
      throws Exception {
    String expected;
    try (Sql author = newAuthor()) {
      author.run("CREATE TABLE own (id int)");
      author.run(
          """
          CREATE VIEW sight AS
          SELECT length(table_name) AS id,
            concat(table_name, current_user, has_table_privilege(table_name::text, 'DELETE')) AS body
          FROM information_schema.tables
          WHERE table_schema = '%s' AND table_name IN ('own', 'notes', 'digest')
            AND ai_complete(table_name::text || now()) <> ''"""
              .formatted(name));
      expected = author.rows("SELECT * FROM sight ORDER BY id").toString();
      author.run(setUp);
      cluster.gateway().configure(Map.of("stalled", true));
      author.run("SUBMIT JOB %1$s AS %2$s; CANCEL JOB %1$s".formatted(name, write));
    }
    await()
        .until(
            () ->
                other.number(
                        "SELECT count(*) FROM system.sessions WHERE user_name = '" + name + "'")
                    == 0);
    other.run(
        """
        CREATE USER %1$s_heir; GRANT ALL ON SCHEMA %1$s TO %1$s_heir; GRANT ALL ON digest TO %1$s_heir;
        REASSIGN OWNED BY %1$s TO %1$s_heir; DROP OWNED BY %1$s; DROP USER %1$s; CREATE USER %1$s SUPERUSER"""
            .formatted(name));
    cluster.gateway().configure(Map.of("stalled", false));

    other.run("RESUME JOB %1$s; WAIT FOR JOB %1$s".formatted(name));

    assertThat(other.rows("SELECT * FROM seen ORDER BY id")).hasSize(2).hasToString(expected);
  }

  @Test
  void aHandedOnJobThatLosesARaceKeepsItsCatalogs() throws Exception {
    assertThat(pruneList("REASSIGN OWNED BY %s TO bo; DELETE FROM listed WHERE id = 3")).isNull();
    assertThat(contents("listed")).isEqualTo("1listed");
  }

  @Test
  void aJobsOldCatalogsDoNotJudgeANewRow() throws Exception {
    assertThat(
            pruneList(
                "GRANT SELECT ON digest TO %s; INSERT INTO listed VALUES (4, 'digest'); DELETE FROM listed WHERE id = 3"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(contents("listed")).isEqualTo("1listed 2gone 4digest");
  }

  @Test
  void leavingAGroupStopsAJobThatReadsAViewAsItsMember() throws Exception {
    try (Sql author = newAuthor()) {
      owner.run(
          """
          CREATE ROLE hr; GRANT hr TO %s;
          CREATE VIEW of_hr AS SELECT * FROM tickets WHERE pg_has_role('hr', 'MEMBER');
          GRANT SELECT ON of_hr TO PUBLIC"""
              .formatted(name));
      cluster.gateway().configure(Map.of("stalled", true));
      author.run(
          withCalls("SUBMIT JOB " + name + " AS CREATE TABLE seen AS SELECT $slow(id) FROM of_hr"));
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.gateway().stats().tag(name).arrivals > 0);

    other.run("REVOKE hr FROM " + name);

    assertThat(catchThrowable(() -> other.run("WAIT FOR JOB " + name)))
        .hasFieldOrPropertyWithValue("SQLState", "42501");
  }

  /** Races a job that deletes the names of tables which its user cannot see. Gives its failure. */
  private Throwable pruneList(String meanwhile) throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql author = newAuthor()) {
      author.run(
          "CREATE TABLE listed (id, body) AS VALUES (1, 'listed'), (2, 'gone'), (3, 'lost')");
      author.run(
          """
          SUBMIT JOB %1$s AS DELETE FROM listed
          WHERE body NOT IN (SELECT table_name::text FROM information_schema.tables WHERE table_schema = '%1$s')
            AND ai_complete('%1$s' || body) <> ''"""
              .formatted(name));
    }
    other.run(meanwhile.formatted(name));
    cluster.gateway().configure(Map.of("stalled", false));
    return catchThrowable(() -> other.run("WAIT FOR JOB " + name));
  }

  /** A user with the test's name, who may read the table notes. */
  private Sql newAuthor() throws Exception {
    owner.run(
        """
        CREATE USER %1$s PASSWORD 'a long password'; GRANT ALL ON SCHEMA %1$s TO %1$s, bo;
        GRANT SELECT ON notes TO %1$s; GRANT USAGE ON MODEL small TO PUBLIC"""
            .formatted(name));
    return connectAs(name);
  }

  private Sql connectAs(String user) throws Exception {
    return new Sql(
        DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "a long password"));
  }

  private String rowsLeft(String user, String meanwhile) throws Exception {
    return rowsLeft(
        user,
        meanwhile,
        "DELETE FROM %s.drafts WHERE body = current_user AND ai_complete(body) <> ''");
  }

  private String rowsLeft(String user, String meanwhile, String write) throws Exception {
    owner.run(
        """
        CREATE USER %1$s PASSWORD 'a long password';
        CREATE TABLE drafts AS SELECT 1 AS id, '%1$s' AS body UNION ALL SELECT 2, 'bo';
        GRANT USAGE ON SCHEMA %2$s TO PUBLIC; GRANT ALL ON drafts TO PUBLIC;
        GRANT USAGE ON MODEL small TO PUBLIC"""
            .formatted(user, name));
    cluster.gateway().reset();
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql author = connectAs(user)) {
      author.run("SUBMIT JOB %s AS %s".formatted(name, write.formatted(name)));
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> cluster.gateway().stats().inFlight > 0);
    other.run(meanwhile);
    cluster.gateway().configure(Map.of("stalled", false));
    other.run("WAIT FOR JOB " + name);
    return contents("drafts");
  }
}
