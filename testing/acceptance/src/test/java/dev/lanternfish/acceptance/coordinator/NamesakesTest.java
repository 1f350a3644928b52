package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.core.Json;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A user's function keeps its calls when a release adds a built-in of its name. */
@Timeout(300)
class NamesakesTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);
  @AutoClose private final Sql sql = cluster.connect();

  NamesakesTest() throws Exception {}

  /** As long as the name, since a definition records the places of its calls. */
  private static String standIn(String name) {
    return "zq" + name.substring(2);
  }

  /** Runs a script about the function @ as a release would have that lacked that built-in. */
  private void runAsEarlierRelease(String name, String script) throws Exception {
    for (String statement : script.replace("@", standIn(name)).lines().toList()) {
      sql.run(statement);
    }
    try (ObjectStore store = new DirectoryStore(cluster.dir().resolve("store"))) {
      new Catalog(store).commit(catalog -> renamed(catalog, standIn(name), name));
    }
  }

  private static Change renamed(CatalogSnapshot catalog, String from, String to) {
    Change change = Change.NONE;
    for (var entry : catalog.list("", JsonNode.class).entrySet()) {
      String json = entry.getValue().toString();
      if (json.contains(from)) {
        change =
            change
                .delete(entry.getKey())
                .put(
                    entry.getKey().replace(from, to),
                    Json.read(
                        json.replace(from, to).getBytes(StandardCharsets.UTF_8), JsonNode.class));
      }
    }
    return change;
  }

  @Test
  void storedDefinitionsKeepTheirFunctionWhicheverBuiltInTakesItsName() throws Exception {
    List<String> names =
        new ArrayList<>(
            Lists.transform(
                sql.rows(
                    "SELECT DISTINCT proname FROM pg_proc WHERE proname ~ '^[a-z]+_[a-z_]+$' AND proname !~ '^ai_|_(in|out|recv|send)$|^text_hash$' ORDER BY 1"),
                List::getFirst));
    Collections.shuffle(names, new Random(Long.getLong("seed", 1)));
    Set<String> chosen = new TreeSet<>(names.subList(0, 20));
    chosen.addAll(
        List.of(
            "ai_transcribe",
            "estimate_share",
            "read_file",
            "search",
            "nth_largest",
            "generate_series",
            "row_number"));
    for (String name : chosen) {
      runAsEarlierRelease(
          name,
          """
          CREATE FUNCTION "@"(n int) RETURNS int RETURN n + 1;
          CREATE FUNCTION wrapper() RETURNS int RETURN "@"(2);
          CREATE VIEW plain AS SELECT "@"(0) AS a, b, wrapper() FROM "@"(1) b;
          CREATE MATERIALIZED VIEW kept AS SELECT *, public."@"(3) AS d FROM plain WITH NO DATA""");
      sql.run("REFRESH MATERIALIZED VIEW kept");
      assertThat(sql.rows("TABLE kept")).as(name).containsExactly(List.of("1", "2", "3", "4"));
      sql.run("DROP FUNCTION \"%s\"(int) CASCADE".formatted(name));
    }
  }

  @Test
  void aScheduleKeepsItsFunctionAndANewCallMustChoose() throws Exception {
    runAsEarlierRelease(
        "ai_labels",
        """
        CREATE FUNCTION @(a text, b text[]) RETURNS text RETURN 'own';
        CREATE TABLE runs (result text, at timestamptz);
        SUBMIT JOB nightly SCHEDULE '* * * * *' AS INSERT INTO runs SELECT @('a', '{b}'), now()""");
    String upgraded = sql.rows("SELECT now(), count(*) FROM runs").getFirst().getFirst();

    assertFails(sql, "SELECT ai_labels('a', '{b}')", "42725");
    assertThat(sql.rows("SELECT public.ai_labels('a', '{b}')")).containsExactly(List.of("own"));
    assertFails(sql, "SELECT pg_catalog.ai_labels('a', '{b, c}')", "42704")
        .hasMessageContaining("model");
    await()
        .atMost(Duration.ofMinutes(3))
        .pollInterval(Duration.ofSeconds(1))
        .until(
            () ->
                sql.rows("SELECT result FROM runs WHERE at > '%s'".formatted(upgraded))
                    .contains(List.of("own")));
    sql.run("CANCEL JOB nightly");
  }

  @Test
  void onlyThePlannersNamesAreFreeForUsers() throws Exception {
    assertFails(sql, "SELECT text_hash('a')", "42883");
    assertFails(sql, "SELECT * FROM pg_catalog.text_digest_at('a', 9)", "42883");
    assertFails(sql, "SELECT nth_largest(1, 1) OVER ()", "42883");
    assertFails(sql, "SELECT row_digest(VARIADIC ARRAY[1])", "42883");
    assertThat(sql.rows("SELECT FROM pg_proc WHERE proname = 'text_hash'")).isEmpty();
    sql.run("CREATE FUNCTION text_hash(text) RETURNS bigint RETURN 7");
    assertThat(sql.number("SELECT text_hash('a')")).isEqualTo(7);
    assertFails(sql, "ALTER FUNCTION text_hash RENAME TO lower", "42723");
  }
}
