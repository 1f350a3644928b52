package dev.lanternfish.acceptance.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A correlated key that can fail gives the same rows and errors, whether or not it is hashed. */
class GuardedKeysTest {
  private static final List<String> KEYS =
      List.of(
          "a.id + (SELECT k FROM rights WHERE id = a.k + 1)",
          "(SELECT id FROM rights WHERE k = a.id)",
          "(SELECT id FROM rights WHERE k = coalesce(a.id + 90, 1))",
          "(SELECT max(id) FROM rights) / (a.id - 1)",
          "coalesce((SELECT k FROM rights WHERE id = 40 / (a.id - 1)), 3)");

  /** Of the rows 2 and 3, no key fails. */
  private static final List<String> READERS =
      List.of(
          "SELECT id FROM lefts a WHERE ai_filter('text ' || id, 'Is it?') AND EXISTS (SELECT @)",
          "SELECT id FROM lefts a WHERE (id IN (2, 3) OR ai_summarize('text ' || id) = '') AND NOT EXISTS (SELECT @)",
          "SELECT id, (SELECT max(b.k) @ HAVING a.id IN (2, 3)) FROM lefts a",
          "SELECT id, k IN (SELECT b.k @ AND ai_filter('text ' || b.id, 'Is it?')) FROM lefts a",
          "SELECT id, CASE WHEN id IN (2, 3) THEN ARRAY(SELECT b.k @ AND 99 / b.id > 2) END FROM lefts a",
          "SELECT id FROM lefts a WHERE EXISTS (SELECT FROM rights b WHERE a.id IN (SELECT id FROM rights WHERE id IN (2, 3)) AND b.id = #)",
          "SELECT id, ai_summarize('text ' || (SELECT b.k @)) FROM lefts a WHERE id > 1 ORDER BY id LIMIT 30",
          "SELECT id FROM lefts a JOIN (VALUES (2), (3)) v (id) USING (id) WHERE ai_filter('text ' || id, 'Is it?') AND EXISTS (SELECT @)",
          "SELECT id FROM lefts a WHERE ai_filter('text ' || id, 'Is it?') AND EXISTS (SELECT @) AND id IN (SELECT id FROM rights WHERE id IN (2, 3))",
          "SELECT ai_summarize('text ' || id) FROM lefts a WHERE id > 1 AND EXISTS (SELECT @)",
          "SELECT id FROM lefts a WHERE id > 1 AND ai_filter('text ' || id, 'Is it?') AND EXISTS (SELECT @) ORDER BY id LIMIT 3",
          "SELECT id FROM (SELECT id FROM lefts a WHERE ai_filter('text ' || id, 'Is it?') AND EXISTS (SELECT @)) x JOIN (VALUES (2), (3)) v (id) USING (id)",
          "SELECT id, (SELECT count(*) FROM lefts a WHERE a.k = o.k AND EXISTS (SELECT @ AND 99 / b.id > 2)) FROM rights o");

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(20_000);

  @AutoClose private static final Postgres POSTGRES = Postgres.start();
  @AutoClose private static Sql ours;
  @AutoClose private static Sql reference;

  @BeforeAll
  static void createTables() throws Exception {
    ours = ComparedSessions.ours(CLUSTER, "stacked-tables.sql");
    CLUSTER.gateway().configure(Map.of("true_percent", 50, "median", "1ms", "tail_share", 0));
    reference = ComparedSessions.reference(POSTGRES, "stacked-tables.sql");
    reference.run("SET jit = off");
  }

  static Stream<Object[]> queries() {
    return Lists.cartesianProduct(READERS, KEYS).stream().map(List::toArray);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void hashingChangesNoRowAndAddsNoErrorOrCall(String reader, String key) throws SQLException {
    // Calls of an earlier query that failed may still arrive.
    String tag = "q" + Integer.toHexString((reader + key).hashCode());
    String tagged =
        reader
            .replace("@", "FROM rights b WHERE b.id = #")
            .replace("'text '", "'[tag:%s] '".formatted(tag));
    String query = tagged.replace("#", key);
    ours.run("RESET small_table_rows");
    CLUSTER.gateway().reset();
    Outcome paired = Outcome.of(ours, query);
    long calls = CLUSTER.gateway().stats().tag(tag).rows;

    ours.run("SET small_table_rows = 1");
    CLUSTER.gateway().reset();

    // The plan that makes pairs fails on some keys that are protected (K21, F14).
    Outcome spared =
        reader.contains("IN (2, 3)")
            ? Outcome.of(
                reference, tagged.replace("#", "CASE WHEN a.id IN (2, 3) THEN " + key + " END"))
            : paired;
    Outcome hashed = Outcome.of(ours, query);
    assertThat(hashed).as(query).isIn(paired, spared);
    // How much of its slack a LIMIT spends is a matter of timing.
    if (paired.error.isEmpty() && !query.contains("LIMIT")) {
      assertThat(CLUSTER.gateway().stats().tag(tag).rows).as(query).isLessThanOrEqualTo(calls);
    }
    // PostgreSQL tests the conditions in an order of its own, and so fails on other rows.
    Outcome theirs = Outcome.of(reference, query);
    if (theirs.error.isEmpty() && hashed.error.isEmpty()) {
      assertThat(hashed).as(query).isEqualTo(theirs);
    }
  }

  private record Outcome(List<String> rows, String error) {
    static Outcome of(Sql sql, String query) {
      try {
        return new Outcome(sql.rows(query).stream().map(List::toString).sorted().toList(), "");
      } catch (SQLException e) {
        return new Outcome(List.of(), e.getSQLState());
      }
    }
  }
}
