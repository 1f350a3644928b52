package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Runs the manual's recipes with a model whose answers are known, and checks what they conclude.
 */
class RecipesTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(20_000);
  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    try (Sql admin = cluster.connect()) {
      admin.run(
          """
    CREATE TABLE tickets AS
      SELECT id, rpad('ticket ' || id, 210, '.') AS body,
        CASE WHEN id % 4 = 0 THEN 'refund' ELSE 'bug' END AS category,
        CASE WHEN id < 100 THEN 'open' END AS status,
        CASE WHEN id < 2100 THEN timestamp '2027-01-01' ELSE '2027-02-01' END AS created_at
      FROM generate_series(0, 2399) id""");
    }
  }

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = 'off'");
    cluster.gateway().reset();
  }

  /** Returns the rows of the section's last statement, if it has any. */
  private List<List<@Nullable String>> run(String page, String heading) throws Exception {
    String text = Files.readString(ManualTest.HOME.resolve("docs/guide/" + page + ".md"));
    String section =
        Splitter.on("\n## ")
            .splitToStream(text)
            .filter(each -> each.startsWith(heading + "\n"))
            .findFirst()
            .orElseThrow();
    List<List<@Nullable String>> rows = List.of();
    for (String statement :
        Splitter.on(";\n").trimResults().omitEmptyStrings().split(ManualTest.examples(section))) {
      if (statement.startsWith("SELECT") || statement.startsWith("WITH")) {
        rows = sql.rows(statement);
      } else {
        sql.run(statement);
      }
    }
    return rows;
  }

  private void answer(String option, String query) throws SQLException {
    Path file = cluster.dir().resolve(UUID.randomUUID() + ".csv");
    sql.run("COPY (%s) TO %s (FORMAT csv, HEADER)".formatted(query, Sql.literal(file)));
    cluster.gateway().configure(Map.of(option, file.toString()));
  }

  /** Has the model give each ticket the topic that was found in this round, where 0 is "other". */
  private void giveTopics(String round) throws SQLException {
    answer(
        "labels_csv",
        "SELECT body AS text, (ARRAY(SELECT name FROM topics ORDER BY found))[1 + %s] AS label FROM tickets"
            .formatted(round));
  }

  @Test
  void topicsAreCoveredOnlyOnceNoLargeOneIsMissingAndANewOneStandsOut() throws Exception {
    run("topics", "Start");
    run("topics", "Propose");
    assertThat(cluster.gateway().stats().distinctInputs).isEqualTo(2000 / 50 + 1);
    giveTopics("(id % 10 > 0)::int");
    assertThat(run("topics", "Test").getFirst().getLast())
        .as("with a tenth missing")
        .isEqualTo("f");

    run("topics", "Propose");
    giveTopics("CASE WHEN id % 100 = 0 THEN 0 WHEN id % 10 = 0 THEN 2 ELSE 1 END");
    assertThat(run("topics", "Test").getFirst().getLast()).isEqualTo("t");

    run("topics", "Find this week's new topics");
    giveTopics("(id < 2370)::int");
    run("topics", "Test");
    run("topics", "Propose");
    giveTopics("CASE WHEN id >= 2370 THEN 3 WHEN id % 10 = 0 THEN 2 ELSE 1 END");
    String newest = sql.rows("SELECT name FROM topics ORDER BY found").getLast().getFirst();
    assertThat(run("topics", "Count")).containsExactly(Arrays.asList(newest, "30", "0.1", "0"));
  }

  @Test
  void aShortlistFilesEachTicketWithOneCall() throws Exception {
    sql.run(
        "CREATE TABLE issues AS SELECT id, 'issue ' || id AS title FROM generate_series(0, 89) id");
    answer(
        "embeddings_csv",
        """
    SELECT text, cos(place / 100) || ' ' || sin(place / 100) AS embedding
    FROM (SELECT body AS text, id - 1.2::float8 AS place FROM tickets UNION ALL SELECT title, id FROM issues) t""");
    answer(
        "labels_csv",
        "SELECT body AS text, coalesce(title, 'none of these') AS label FROM tickets LEFT JOIN issues USING (id)");

    assertThat(run("recipes", "Matching by a shortlist"))
        .hasSize(100)
        .contains(List.of("50", "50", "3"), Arrays.asList("95", null, null))
        .filteredOn(row -> Objects.equals(row.get(0), row.get(1)))
        .hasSize(90);
    assertThat(cluster.gateway().stats().arrivals)
        .as("100 calls, and a few requests for embeddings")
        .isBetween(100L, 130L);
  }

  @Test
  void twoCandidatesAreScoredOnTheSameRows() throws Exception {
    answer(
        "labels_csv",
        """
    SELECT body AS text, (category = 'refund')::text AS label FROM tickets
    UNION ALL SELECT left(body, 200), 'true' FROM tickets""");

    List<List<Double>> scores =
        run("recipes", "Comparing two prompts or models").stream()
            .map(row -> row.stream().skip(1).map(Double::valueOf).toList())
            .toList();

    double refunds = sql.number("SELECT count(*) FROM scored WHERE id % 4 = 0");
    assertThat(scores)
        .containsExactly(
            List.of(1.0, 1.0, 1.0, 500 - refunds), List.of(refunds / 500, refunds / 500, 1.0, 0.0));
    assertThat(cluster.gateway().stats().distinctInputs).isEqualTo(1000);
  }
}
