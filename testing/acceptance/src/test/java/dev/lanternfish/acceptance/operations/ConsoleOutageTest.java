package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.execution.Rig;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The console while its coordinator cannot read the store. */
@Timeout(120)
class ConsoleOutageTest extends InBrowser {
  @Test
  void anErrorOfTheStoreIsNotTakenForARunsOwn() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE notes (body text); CREATE USER ana SUPERUSER PASSWORD 'her-password'");
      browser.get(address(0));
      String token =
          post(0, "sign-in", "", Map.of("user", "ana", "password", "her-password"))
              .path("token")
              .asText();
      Map<String, String> done = Map.of("id", "done", "sql", "INSERT INTO notes VALUES ('once')");
      Map<String, String> late = Map.of("id", "late", "sql", "INSERT INTO notes VALUES ('never')");
      post(0, "query", token, done);

      Path log = cluster.dir().resolve("store/catalog/log");
      Path aside = Files.move(log, log.resolveSibling("aside"));
      Files.createSymbolicLink(log, log);
      try {
        assertThat(post(0, "result", token, done).toString()).contains("INSERT 0 1");
        assertThat(post(0, "query", token, done).toString()).contains("INSERT 0 1");
        assertThat(post(0, "stop", token, done).has("error")).isFalse();
        assertThat(post(0, "query", token, late).path("error").asText()).contains("58030");
      } finally {
        Files.delete(log);
        Files.move(aside, log);
      }

      // A copy of the refused request may still be on its way.
      post(0, "query", token, late);
      eventually(() -> assertThat(sql.rows("TABLE notes")).hasSize(1));
    }
  }

  @Test
  void aPauseOfItsCoordinatorDoesNotEndASignIn() throws Exception {
    LocalNode home = cluster.nodes().nodes().get(1);
    try (Sql sql = new Sql(cluster.nodes().connect(0))) {
      sql.run("CREATE USER bo PASSWORD 'his-password'");
      browser.get(address(0));
      String token =
          post(1, "sign-in", "", Map.of("user", "bo", "password", "his-password"))
              .path("token")
              .asText();
      String listed = "SELECT count(*) FROM system.nodes WHERE name = '%s'".formatted(home.name());

      Rig.signal("STOP", home);
      try {
        eventually(() -> assertThat(sql.number(listed)).isZero());
        assertThat(post(0, "overview", token, Map.of()).toString())
            .doesNotContain("session has ended");
      } finally {
        Rig.signal("CONT", home);
        eventually(() -> assertThat(sql.number(listed)).isOne());
      }
      eventually(
          () ->
              assertThat(post(0, "overview", token, Map.of()).path("user").asText())
                  .isEqualTo("bo"));
    }
  }
}
