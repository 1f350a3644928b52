package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Whom {@code current_user} names in a job. */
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
    assertThat(rowsLeft("cy", "REASSIGN OWNED BY cy TO bo")).isEqualTo("1cy 2bo");
    assertThatThrownBy(() -> other.run("RESUME JOB " + name))
        .hasMessageContaining("reads current_user");
  }

  /** The hand-over has to come before the job has read the catalog. */
  @Test
  @KnownBug(value = "Z630", intermittent = true)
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
    var _ = catchThrowable(() -> other.run("WAIT FOR JOB " + name));

    assertThat(contents("listed")).isEqualTo("1listed");
  }

  @Test
  void aJobThatOnlyAddsRowsGoesOnAsTheHeir() throws Exception {
    assertThat(
            rowsLeft(
                "di",
                "REASSIGN OWNED BY di TO bo",
                "INSERT INTO %s.drafts SELECT 3, current_user WHERE ai_complete('di') <> ''"))
        .isEqualTo("1di 2bo 3bo");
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
    var _ = catchThrowable(() -> other.run("WAIT FOR JOB " + name));
    return contents("drafts");
  }
}
