package dev.lanternfish.acceptance.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.Wire;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Planning is bounded, can be stopped, and leaves the coordinator to the other sessions. */
@Timeout(120)
class PlanningEffortTest {
  private static final String SLOW_CONSTANT =
      IntStream.range(0, 10)
          .mapToObj("ai_count_tokens(repeat('a', 2000000%d))"::formatted)
          .collect(joining(" + "));

  /** Its virtual threads have two cores. */
  @AutoClose
  private final SmallNodes nodes = SmallNodes.start("-Djdk.virtualThreadScheduler.parallelism=2");

  @AutoClose private Wire wire;

  @BeforeEach
  void connect() throws Exception {
    nodes.run("CREATE TABLE t AS SELECT id, id % 100 AS x FROM generate_series(1, 200000) id");
    wire = new Wire(nodes.cluster());
    wire.waitAtMost(Duration.ofSeconds(6));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT x FROM t WHERE id = 50                      | SELECT x FROM c20 ORDER BY x LIMIT 1
          SELECT x FROM t WHERE id = 50                      | SELECT 30 WHERE (SELECT x FROM c20) > 0
          SELECT x + y AS x FROM (VALUES (50), (0)) a (x), (VALUES (0), (1)) b (y) | SELECT x FROM c20 WHERE x = 30
          """)
  void aChainOfStepsThatEachUseAColumnThriceIsPlannedAtOnce(String first, String last)
      throws Exception {
    String chain =
        IntStream.rangeClosed(1, 20)
            .mapToObj(
                step ->
                    "c%d AS (SELECT CASE WHEN x > 5 THEN x - 1 ELSE x + 2 END AS x FROM c%d)"
                        .formatted(step, step - 1))
            .collect(joining(", ", "WITH c0 AS (" + first + "), ", " " + last));

    assertThat(wire.ask(chain)).startsWith("30");
  }

  @Test
  void nestedCallsOfAFunctionWithASubqueryArePlannedAtOnce() throws Exception {
    wire.ask(
        "CREATE FUNCTION parent(p int) RETURNS int STRICT RETURN coalesce((SELECT x FROM t WHERE id = p), p)");
    wire.waitAtMost(Duration.ofSeconds(60));
    IntFunction<String> nested =
        depth ->
            "SELECT "
                + "parent(".repeat(depth)
                + "id"
                + ")".repeat(depth)
                + " FROM t WHERE id = 150";

    assertThat(wire.ask("EXPLAIN " + nested.apply(7)))
        .as("one scan for each call, and the query's")
        .filteredOn(line -> line.contains("Scan t"))
        .hasSize(8);
    assertThat(wire.ask(nested.apply(7))).startsWith("50");
    // Work that doubled with each call would not end.
    assertThat(wire.ask(nested.apply(32))).startsWith("50");
    wire.ask("SET statement_timeout = '3s'");
    assertThat(wire.ask(nested.apply(7))).startsWith("50");
  }

  @Test
  void nestedCallsOnAnOuterRowCanBeAJoinsKey() throws Exception {
    wire.ask(
        "CREATE FUNCTION span(p int) RETURNS int RETURN (SELECT count(*) FROM generate_series(1, 2) n WHERE n BETWEEN p - 100 AND p + 100)");
    wire.ask("SET statement_timeout = '30s'");
    wire.waitAtMost(Duration.ofSeconds(40));

    assertThat(
            wire.ask(
                "SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t c WHERE c.id = a.id + span(span(a.x % 9)))"))
        .startsWith("199998");
  }

  @Test
  void planningManyJoinsObeysTheTimeout() throws Exception {
    String joins =
        IntStream.range(0, 22)
            .mapToObj("LEFT JOIN t t%1$d ON p.id = t%1$d.id OR p.x = t%1$d.id"::formatted)
            .collect(joining(" ", "EXPLAIN SELECT * FROM t p ", ""));
    wire.ask("SET statement_timeout = '1s'");

    assertThat(wire.ask(joins).getLast()).isIn("EXPLAIN", "ERROR 57014");
  }

  @Test
  void definingAViewObeysTheTimeout() throws Exception {
    wire.ask("SET statement_timeout = '1s'");

    assertThat(wire.ask("CREATE VIEW slow_view AS SELECT " + SLOW_CONSTANT).getLast())
        .isIn("CREATE VIEW", "ERROR 57014");
  }

  @Test
  void theSampleOfExplainObeysTheTimeout() throws Exception {
    nodes.cluster().withModels(100);
    wire.ask("SET statement_timeout = '1s'");

    // The sample of one such term takes about a second, and may beat the timeout.
    String text =
        IntStream.range(0, 20)
            .mapToObj("md5(repeat(id::text, 1000%02d))"::formatted)
            .collect(joining(" || "));

    assertThat(wire.ask("EXPLAIN SELECT ai_summarize(" + text + ") FROM t"))
        .containsExactly("ERROR 57014");
  }

  @Test
  void checkingAJobObeysACancel() throws Exception {
    wire.send(Wire.query("SUBMIT JOB slow AS CREATE TABLE slow AS SELECT " + SLOW_CONSTANT));

    wire.cancel();

    assertThat(wire.readUntil('Z')).containsExactly("ERROR 57014");
  }

  @Test
  void checkingAJobObeysTheTimeout() throws Exception {
    wire.ask("SET statement_timeout = '1s'");

    assertThat(
            wire.ask("SUBMIT JOB slow AS CREATE TABLE slow AS SELECT " + SLOW_CONSTANT).getLast())
        .isIn("SUBMIT JOB", "ERROR 57014");
  }

  @Test
  void asManyBusySessionsAsCoresLeaveTheOthersTheirTurn() throws Exception {
    try (Wire first = new Wire(nodes.cluster());
        Wire second = new Wire(nodes.cluster())) {
      first.send(Wire.query("SELECT " + SLOW_CONSTANT));
      second.send(Wire.query("SELECT " + SLOW_CONSTANT));

      for (int query = 0; query < 50; query++) {
        assertThat(wire.ask("SELECT 7")).startsWith("7");
      }
    }
  }
}
