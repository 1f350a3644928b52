package dev.lanternfish.acceptance.planning;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs the cases of the .calls files. Blank lines part them. A case is a title, a query, the inputs
 * that must reach the gateway as a number or a range, and then the rows.
 */
class CallCountTest {
  private static final Pattern CASE =
      Pattern.compile(
          "# (?<title>[^\n]*)\n(?<sql>.*)\n-- calls: (?<least>\\d+)(\\.\\.(?<most>\\d+))?\n?(?<rows>.*)",
          Pattern.DOTALL);

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(5000);

  @BeforeAll
  static void createTables() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run(
          "CREATE MODEL warm WITH (gateway = 'main', kind = 'chat', name = 'quill-small', temperature = 0.7)");
      sql.run(Scripts.read("numbered-tickets.sql"));
      sql.run(
          """
          CREATE FUNCTION draft(t text) RETURNS text
          AS $$ SELECT ai_summarize(t || name, model => 'warm') FROM teams WHERE id = 1 $$ LANGUAGE sql;
          CREATE FUNCTION with_name(t text) RETURNS text RETURN t || (SELECT max(name) FROM teams);
          CREATE FUNCTION spellings(t text) RETURNS bigint
          AS $$ SELECT count(DISTINCT t || name) FROM teams $$ LANGUAGE sql
          """);
    }
  }

  @TestFactory
  List<DynamicTest> makesTheStatedCalls() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    for (String file :
        List.of("expressions", "limits", "joins", "subqueries", "groups", "windows", "samples")) {
      for (String text : Splitter.on("\n\n").trimResults().split(Scripts.read(file + ".calls"))) {
        Matcher parts = CASE.matcher(text);
        checkState(parts.matches(), "not a case: %s", text);
        tests.add(DynamicTest.dynamicTest(file + ": " + parts.group("title"), () -> check(parts)));
      }
    }
    return tests;
  }

  @Test
  void explainEstimatesFromASampleAndMakesNoCall() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      CLUSTER.gateway().reset();
      assertThat(estimate(sql, "body", "category = 'refund'")).contains("total: calls 12,");
      // Every refund is open, and the bodies start with one of nine digits.
      assertThat(estimate(sql, "body", "category = 'refund' AND status = 'open'"))
          .contains("total: calls 12,");
      assertThat(estimate(sql, "left(body, 8)", "true")).contains("total: calls 9,");
      assertThat(estimate(sql, "body", "1 / (id - 50) > 0")).contains("total: calls");
      assertThat(CLUSTER.gateway().stats().arrivals).isZero();
    }
  }

  @Test
  void explainSamplesALargeTableFromEndToEnd() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run(
          "CREATE TABLE drifting AS SELECT n, n > 1500000 AS recent FROM generate_series(1, 2000000) n");
      String total =
          sql.rows("EXPLAIN SELECT ai_summarize(n::text) FROM drifting WHERE recent::int = 1")
              .getLast()
              .getFirst();
      assertThat(Long.parseLong(total.replaceAll(".*calls (\\d+).*", "$1")))
          .isBetween(400_000L, 600_000L);
    }
  }

  private static String estimate(Sql sql, String text, String condition) throws Exception {
    return sql
        .rows("EXPLAIN SELECT ai_summarize(%s) FROM tickets WHERE %s".formatted(text, condition))
        .stream()
        .map(List::getFirst)
        .filter(line -> line.startsWith("  total:"))
        .findFirst()
        .orElseThrow();
  }

  private static void check(Matcher parts) throws Exception {
    long least = Long.parseLong(parts.group("least"));
    long most = parts.group("most") == null ? least : Long.parseLong(parts.group("most"));
    try (Sql sql = CLUSTER.connect()) {
      sql.run(
          "SET model_cache = 'off'; SET model_hedging = 'off'; SET model_sub_batch = 2; SET model_error_policy = 'null'");
      CLUSTER.gateway().reset();
      String rows =
          sql.rows(parts.group("sql")).stream()
              .map(
                  row ->
                      row.stream()
                          .map(value -> Objects.toString(value, "NULL"))
                          .collect(joining("|")))
              .collect(joining("\n"));
      assertThat(rows).as("rows: %s", parts.group("title")).isEqualTo(parts.group("rows"));
      assertThat(CLUSTER.gateway().stats().rows)
          .as("calls: %s", parts.group("title"))
          .isBetween(least, most);
    }
  }
}
