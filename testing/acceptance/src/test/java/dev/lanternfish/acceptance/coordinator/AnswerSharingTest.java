package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Who can confirm that another user has asked about a text. */
class AnswerSharingTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(5000);
  @AutoClose private static Sql admin;
  @AutoClose private static Sql ana;
  @AutoClose private static Sql bo;

  @BeforeAll
  static void createUsers() throws Exception {
    admin = cluster.connect();
    admin.run(
        """
        CREATE USER ana PASSWORD 'secret'; CREATE USER bo PASSWORD 'secret';
        GRANT USAGE ON MODEL small TO PUBLIC""");
    ana = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "secret"));
    bo = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "bo", "secret"));
  }

  private static void define(String model, String sharing) throws Exception {
    admin.run(
        """
        CREATE MODEL %1$s WITH (gateway = 'main', name = 'quill-small', share_answers = '%2$s');
        GRANT USAGE ON MODEL %1$s TO PUBLIC"""
            .formatted(model, sharing));
  }

  private static String ask(String model, String text) {
    return "SELECT ai_summarize('%s', model => '%s') AS answer".formatted(text, model);
  }

  private static boolean finds(Sql user, String model, String text) throws Exception {
    user.run("SET model_cache = 'only'");
    try {
      return user.rows(ask(model, text)).getFirst().getFirst() != null;
    } finally {
      user.run("RESET model_cache");
    }
  }

  private static String declared(String model) throws Exception {
    return admin
        .rows("SELECT share_answers FROM system.models WHERE name = '" + model + "'")
        .toString();
  }

  @Test
  void byDefaultNobodyConfirmsAGuessAtAnothersText() throws Exception {
    ana.run(ask("small", "a query"));
    ana.run("SUBMIT JOB j AS CREATE TABLE j AS " + ask("small", "a job") + "; WAIT FOR JOB j");
    ana.run("CREATE MATERIALIZED VIEW v AS " + ask("small", "a view"));

    for (String text : List.of("a query", "a job", "a view")) {
      assertThat(finds(ana, "small", text)).as(text).isTrue();
      assertThat(finds(bo, "small", text)).as(text).isFalse();
    }
    assertThat(declared("small")).isEqualTo("[[user]]");
  }

  @Test
  void everyoneSharesOnceThatIsDeclared() throws Exception {
    define("common", "all");
    ana.run(ask("common", "text"));
    assertThat(finds(bo, "common", "text")).isTrue();
    assertThat(declared("common")).isEqualTo("[[all]]");
  }

  @Test
  void theMembersOfARoleShareWhileTheyAreInIt() throws Exception {
    admin.run("CREATE ROLE support; CREATE ROLE nights; GRANT support TO ana, nights");
    define("team", "support");
    assertThat(declared("team")).isEqualTo("[[support]]");
    ana.run(ask("team", "a ticket"));
    bo.run(ask("team", "a diary"));
    admin.run(ask("team", "a salary"));

    assertThat(finds(bo, "team", "a ticket")).isFalse();
    assertThat(finds(bo, "team", "a diary")).isTrue();
    assertThat(finds(ana, "team", "a diary")).isFalse();
    assertThat(finds(ana, "team", "a salary")).isFalse();

    admin.run("GRANT nights TO bo");
    assertThat(finds(bo, "team", "a ticket")).isTrue();
    admin.run("REVOKE nights FROM bo");
    assertThat(finds(bo, "team", "a ticket")).isFalse();

    assertFails(admin, "DROP ROLE support", "2BP01").hasMessageContaining("model team");
    admin.run(
        """
        ALTER MODEL team RESET (share_answers); DROP ROLE support;
        CREATE ROLE support; GRANT support TO bo; ALTER MODEL team SET (share_answers = 'support')""");
    assertThat(finds(bo, "team", "a ticket")).isFalse();
    assertFails(admin, "ALTER MODEL team SET (share_answers = 'nosuch')", "22023");
  }

  @Test
  void aViewKeepsItsAnswersWhoeverRefreshesIt() throws Exception {
    admin.run("CREATE ROLE desk; GRANT desk TO ana");
    define("desks", "desk");
    ana.run(
        """
        SET model_hedging = off; CREATE TABLE notes AS SELECT 'first' AS body;
        CREATE MATERIALIZED VIEW kept AS SELECT ai_summarize(body, model => 'desks') FROM notes;
        UPDATE notes SET body = 'first'; INSERT INTO notes VALUES ('second')""");
    assertThat(finds(ana, "desks", "first")).isTrue();

    cluster.gateway().reset();
    admin.run("SET model_hedging = off; REFRESH MATERIALIZED VIEW kept");
    assertThat(cluster.gateway().stats().rows).isOne();
    assertThat(finds(ana, "desks", "second")).isFalse();
  }

  @Test
  void aJobStopsOnceItsUserLeavesTheRoleAndCanGoOnAlone() throws Exception {
    admin.run("CREATE ROLE crew; GRANT crew TO bo");
    define("crews", "crew");
    cluster.gateway().configure(Map.of("stalled", true));
    try {
      bo.run("SUBMIT JOB late AS CREATE TABLE late AS " + ask("crews", "[tag:late]"));
      await().until(() -> cluster.gateway().stats().tag("late").inFlight > 0);
      admin.run("REVOKE crew FROM bo");
      assertFails(bo, "WAIT FOR JOB late", "42501").hasMessageContaining("has left role crew");
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
    bo.run("RESUME JOB late; WAIT FOR JOB late");
    assertThat(finds(bo, "crews", "[tag:late]")).isTrue();
  }
}
