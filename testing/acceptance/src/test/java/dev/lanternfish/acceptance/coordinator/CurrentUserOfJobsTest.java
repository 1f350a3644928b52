package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Whom {@code current_user} names in a job. */
class CurrentUserOfJobsTest extends RaceFixture {
  @Test
  void aJobDeletesOnlyItsUsersRows() throws Exception {
    assertThat(rowsLeft("ana", "SELECT 1")).isEqualTo("2bo");
  }

  /** It may also fail, and delete none. */
  @Test
  @KnownBug("Z547")
  void itSparesThoseOfTheUserToWhomItIsHanded() throws Exception {
    assertThat(rowsLeft("cy", "REASSIGN OWNED BY cy TO bo")).contains("2bo");
  }

  private String rowsLeft(String user, String meanwhile) throws Exception {
    owner.run(
        """
        CREATE USER %1$s PASSWORD 'a long password'; CREATE USER bo;
        CREATE TABLE drafts AS SELECT 1 AS id, '%1$s' AS body UNION ALL SELECT 2, 'bo';
        GRANT USAGE ON SCHEMA %2$s TO PUBLIC; GRANT ALL ON drafts TO PUBLIC;
        GRANT USAGE ON MODEL small TO PUBLIC"""
            .formatted(user, name));
    cluster.gateway().reset();
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql author = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "a long password"))) {
      author.run("SUBMIT JOB %1$s AS DELETE FROM %1$s.drafts WHERE body = current_user AND ai_complete(body) <> ''".formatted(name));
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> cluster.gateway().stats().inFlight > 0);
    other.run(meanwhile);
    cluster.gateway().configure(Map.of("stalled", false));
    var _ = catchThrowable(() -> other.run("WAIT FOR JOB " + name));
    other.run("DROP OWNED BY bo; DROP USER bo");
    return contents("drafts");
  }
}
