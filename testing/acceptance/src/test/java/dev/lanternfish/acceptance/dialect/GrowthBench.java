package dev.lanternfish.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Times generated queries at two sizes, ten times apart, and prints those whose time grows much
 * faster here than in PostgreSQL. It is a benchmark, and runs only when it is named.
 */
class GrowthBench {
  private static final long SEED = Long.getLong("dialect.seed", 1);
  private static final int QUERIES = Integer.getInteger("growth.queries", 300);
  private static final int SCALE = Integer.getInteger("growth.scale", 150);
  private static final int MOST_GROWTH = 20;

  /** A query that takes less than this at the larger size shows only noise. */
  private static final double NOISE_SECONDS = 0.5;

  private static final String ROWS =
      """
      CREATE TABLE %s AS SELECT g AS id, CASE WHEN g %% 11 > 0 THEN g * 7 %% (n / 2) END AS c_int,
        CASE WHEN g %% 13 > 0 THEN g * 3 %% n / 4.0 END::numeric(8,2) AS c_num,
        CASE WHEN g %% 17 > 0 THEN 'a ' || g * 5 %% (n / 2) END AS c_text,
        CASE WHEN g %% 19 > 0 THEN g %% 3 = 0 END AS c_bool,
        CASE WHEN g %% 23 > 0 THEN date '2026-01-01' + g %% (n / 2) END AS c_date,
        CASE WHEN g %% 29 > 0 THEN timestamp '2026-01-01' + g * interval '6 hours' END AS c_time
      FROM (SELECT %d AS n) size, generate_series(0, n - 1) g""";

  private record Timed(Outcome outcome, double seconds) {
    static Timed of(Function<String, Outcome> engine, String sql) {
      long start = System.nanoTime();
      Outcome outcome = engine.apply(sql);
      return new Timed(outcome, (System.nanoTime() - start) / 1e9);
    }

    boolean timedOut() {
      return outcome.state().equals("57014");
    }
  }

  @Test
  void run() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1);
        Postgres postgres = Postgres.start()) {
      try (Sql reference = new Sql(postgres.connect())) {
        reference.run("CREATE DATABASE unicode TEMPLATE template0 LC_CTYPE 'C.UTF-8'");
      }
      try (SideBySide small = load(cluster, postgres, SCALE);
          SideBySide large = load(cluster, postgres, 10 * SCALE)) {
        compare(small, large);
      }
    }
  }

  private static SideBySide load(TestCluster cluster, Postgres postgres, int scale)
      throws Exception {
    SideBySide both = SideBySide.connect(cluster, postgres, "times" + scale);
    QueryGenerator.TABLE_ROWS.forEach(
        (name, rows) -> both.setUp(ROWS.formatted(name, rows * scale)));
    both.reference("ANALYZE; SET work_mem = '256MB'; SET statement_timeout = '500ms'");
    both.ours("SET statement_timeout = '5s'");
    return both;
  }

  private static void compare(SideBySide small, SideBySide large) {
    QueryGenerator generator = new QueryGenerator(SEED);
    List<String> wrong = new ArrayList<>();
    int compared = 0;
    int steep = 0;
    for (int i = 0; i < QUERIES; i++) {
      String sql =
          "SELECT count(s::text) FROM (%s) s"
              .formatted(i % 4 == 3 ? generator.withQueries() : generator.statement());
      Timed theirSmall = Timed.of(small::reference, sql);
      Timed theirs = theirSmall.timedOut() ? theirSmall : Timed.of(large::reference, sql);
      if (theirs.outcome.failed() || theirs.seconds > MOST_GROWTH * theirSmall.seconds) {
        continue;
      }
      compared++;
      Timed ourSmall = Timed.of(small::ours, sql);
      Timed ours = Timed.of(large::ours, sql);
      if (ours.timedOut()
          || ours.seconds > Math.max(NOISE_SECONDS, MOST_GROWTH * ourSmall.seconds)) {
        steep++;
        System.out.printf(
            "%.2f to %.2f s, PostgreSQL %.3f to %.3f s: %s%n",
            ourSmall.seconds, ours.seconds, theirSmall.seconds, theirs.seconds, sql);
      }
      if (!ours.timedOut() && !ours.outcome.isSameAs(theirs.outcome)) {
        wrong.add(ours.outcome.describeAgainst(theirs.outcome) + ": " + sql);
      }
    }
    System.out.printf(
        "Of %d queries, PostgreSQL's time grows gently for %d, and ours steeply for %d of those%n",
        QUERIES, compared, steep);
    assertThat(wrong).isEmpty();
  }
}
