package dev.lanternfish.acceptance.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multisets;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A LIMIT over generated trees of operators gives PostgreSQL's rows, also where calls fail. Run
 * more with {@code -Dseeds.first=N -Dseeds.count=M}.
 */
class StackedLimitsTest {
  private static final int FIRST_SEED = Integer.getInteger("seeds.first", 1);
  private static final int SEEDS = Integer.getInteger("seeds.count", 60);

  /** Has the reference model answer a refused text as it does the setting, or else with NULL. */
  private static final String REFUSALS =
      """
      CREATE OR REPLACE FUNCTION ask(question text, input text) RETURNS text STRICT STABLE LANGUAGE sql
      RETURN encode(sha256(convert_to(
        CASE WHEN input LIKE '%REFUSEDROW%' THEN nullif(current_setting('refused.text'), '') ELSE input END,
        'UTF8')), 'hex')""";

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(20_000);

  @AutoClose private static final Postgres POSTGRES = Postgres.start();
  @AutoClose private static Sql ours;
  @AutoClose private static Sql reference;

  private record Page(String all, String order, int count, int offset) {
    static Page of(int seed) {
      var queries = new StackedQueries(seed);
      return new Page(
          "SELECT a, b FROM (%s) q".formatted(queries.rows()),
          queries.pick(List.of("", " ORDER BY a", " ORDER BY a DESC", " ORDER BY a, md5(b)")),
          queries.pick(List.of(1, 4, 9, 500)),
          queries.pick(List.of(0, 0, 5)));
    }

    String sql() {
      return "%s%s LIMIT %d OFFSET %d".formatted(all, order, count, offset);
    }

    /** Rows that tie, or that have no order, may be any of them. */
    boolean has(List<List<String>> rows, String refusedAs) throws SQLException {
      reference.run("SET refused.text = '%s'".formatted(refusedAs));
      List<List<String>> whole = reference.rows(all + order);
      List<List<String>> page = whole.stream().skip(offset).limit(count).toList();
      int keys = order.isEmpty() ? 0 : order.contains(",") ? 2 : 1;
      return Multisets.containsOccurrences(HashMultiset.create(whole), HashMultiset.create(rows))
          && Lists.transform(rows, row -> row.subList(0, keys))
              .equals(Lists.transform(page, row -> row.subList(0, keys)));
    }
  }

  @BeforeAll
  static void createTables() throws Exception {
    ours = ComparedSessions.ours(CLUSTER, "stacked-tables.sql");
    CLUSTER.gateway().configure(Map.of("true_percent", 50, "median", "1ms", "tail_share", 0));
    reference = ComparedSessions.reference(POSTGRES, "stacked-tables.sql");
    reference.run(REFUSALS);
    reference.run("SET jit = off; ANALYZE");
    ours.run("SET model_sub_batch = 16; SET max_model_failure_rate = 1");
  }

  @Test
  void aRefusedCallIsNullWhereverItIsUsed() throws SQLException {
    ours.run("SET model_error_policy = 'null'");

    assertThat(wrongPages(List.of(""), Set.of())).isEmpty();
  }

  @Test
  void aRefusedCallFailsTheQueryUnlessNoAnswerWouldChangeItsRows() throws SQLException {
    ours.run("SET model_error_policy = 'error'");

    // The model accepts one of these, and rejects the other.
    assertThat(wrongPages(List.of("a", "b"), Set.of("38000"))).isEmpty();
  }

  private static String wrongPages(List<String> refusedAs, Set<String> allowedErrors) {
    var wrong = new StringJoiner("\n");
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Page page = Page.of(seed);
      try {
        List<List<String>> rows = ours.rows(page.sql());
        for (String text : refusedAs) {
          if (!page.has(rows, text)) {
            wrong.add("seed %d: wrong rows from %s: %s".formatted(seed, page.sql(), rows));
          }
        }
      } catch (SQLException e) {
        if (!allowedErrors.contains(e.getSQLState())) {
          wrong.add("seed %d: %s in %s".formatted(seed, e, page.sql()));
        }
      }
    }
    return wrong.toString();
  }
}
