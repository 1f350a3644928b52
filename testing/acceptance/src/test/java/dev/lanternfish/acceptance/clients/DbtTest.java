package dev.lanternfish.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.core.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The real dbt-core, through the test adapter in {@code resources/clients/dbt}. */
@Timeout(600)
class DbtTest {
  private static final List<String> INCREMENTS = List.of("replaced", "merged");

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(1000);

  private final Path target = cluster.dir().resolve("dbt-target");

  @Test
  void aProjectIsBuiltAndLaterRunsPayOnlyForNewRows() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("SET search_path = analytics");
      String firstDay = "{today: 2026-01-01}";
      assertThat(dbt(firstDay, "seed")).contains("PASS=1 ");
      assertThat(dbt(firstDay, "run")).contains("PASS=5 ");
      assertThat(dbt(firstDay, "snapshot")).contains("PASS=1 ");
      assertThat(requests()).containsExactly(3L, 3L, 3L);
      assertThat(rows(sql, "SELECT id FROM open_summaries")).containsExactly("[1]", "[2]");

      // One ticket has changed, and one is new.
      String secondDay = "{today: 2026-01-02}";
      assertThat(dbt(secondDay, "run")).contains("PASS=5 ");
      assertThat(requests()).containsExactly(5L, 5L, 5L);
      assertThat(rows(sql, "SELECT id FROM open_summaries")).containsExactly("[1]", "[4]");
      for (String model : INCREMENTS) {
        assertHoldsEachTicketsAnswer(sql, model);
      }
      assertHoldsEachTicketsAnswer(sql, "summaries");
      assertThat(dbt(secondDay, "test")).contains("PASS=6 ");

      // No row is new, but a column is swapped for another under a view that uses neither.
      sql.run("CREATE VIEW outside_dbt AS SELECT id, summary FROM merged");
      List<String> before = rows(sql, "SELECT * FROM outside_dbt");
      List<Long> paid = requests();
      String newColumn = "{today: 2026-01-02, detail: body}";
      assertThat(dbt(newColumn, "build")).contains("PASS=13 ");
      assertThat(requests()).isEqualTo(paid);
      assertThat(rows(sql, "SELECT * FROM outside_dbt")).hasSize(4).isEqualTo(before);
      assertThat(rows(sql, "SELECT id, status FROM history WHERE dbt_valid_to IS NOT NULL"))
          .containsExactly("[2, open]");

      dbt(newColumn, "docs", "generate");
      JsonNode nodes =
          Json.read(Files.readAllBytes(target.resolve("catalog.json")), JsonNode.class)
              .get("nodes");
      assertThat(nodes).hasSize(7);
      for (String model : INCREMENTS) {
        assertThat(nodes.get("model.support." + model).get("columns").findValuesAsText("name"))
            .containsExactlyInAnyOrder("id", "day", "summary", "body");
      }
    }
  }

  private static void assertHoldsEachTicketsAnswer(Sql sql, String model) throws SQLException {
    String expected = "SELECT id, status, ai_summarize('[tag:dbt-%s] ' || body) FROM tickets";
    assertThat(rows(sql, "SELECT id, status, summary FROM " + model))
        .hasSize(4)
        .isEqualTo(rows(sql, expected.formatted(model)));
  }

  /** What has reached the gateway for the table and for each incremental model. */
  private static List<Long> requests() {
    return Stream.concat(Stream.of("summaries"), INCREMENTS.stream())
        .map(model -> cluster.gateway().stats().tag("dbt-" + model).arrivals)
        .toList();
  }

  private static List<String> rows(Sql sql, String query) throws SQLException {
    return sql.rows(query + " ORDER BY id").stream().map(List::toString).toList();
  }

  private String dbt(String variables, String... command) throws Exception {
    Map<String, String> environment = new HashMap<>(cluster.nodes().clientEnvironment(0));
    environment.put("DO_NOT_TRACK", "1");
    environment.put("PYTHONPATH", Program.resource("dbt/adapter"));
    environment.put("PYTHONDONTWRITEBYTECODE", "1");
    environment.put("DBT_PROJECT_DIR", Program.resource("dbt/project"));
    environment.put("DBT_PROFILES_DIR", Program.resource("dbt/project"));
    environment.put("DBT_TARGET_PATH", target.toString());
    environment.put("DBT_LOG_PATH", target.toString());
    String[] arguments =
        Stream.concat(Stream.of(command), Stream.of("--vars", variables)).toArray(String[]::new);
    return Program.start(cluster.dir(), environment, TestCluster.tool("dbt", "dbt"), arguments)
        .finish(0);
  }
}
