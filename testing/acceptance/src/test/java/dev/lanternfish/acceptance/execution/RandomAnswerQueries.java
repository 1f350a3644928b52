package dev.lanternfish.acceptance.execution;

import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;

/**
 * Generates queries that give a column {@code k}, and in {@code a} one call's answer for each row.
 * Many rows have equal values and every call has the same text, so only its origin tells a row from
 * the others.
 */
public final class RandomAnswerQueries {
  private static final int FEWEST_ROWS = 12;
  private static final int MOST_ROWS = 150;

  /**
   * @param sql has {@code @} in place of the call
   */
  public record Generated(String sql, long rows) {
    public String asking(String model, String tag) {
      return sql.replace("@", "ai_complete('[tag:%s]', model => '%s')".formatted(tag, model));
    }

    /** The same rows, from a job that streams them and stages none. */
    public Generated underLimits() {
      return new Generated(
          "SELECT * FROM (SELECT * FROM (%s) q WHERE a <> '-' LIMIT 1000) r WHERE a <> '+' LIMIT 900"
              .formatted(sql),
          rows);
    }
  }

  private final Random random;
  private final Path folder;
  private int aliases;

  /** Takes the folder that {@link #createSources} was given. */
  public RandomAnswerQueries(long seed, Path folder) {
    random = new Random(seed);
    this.folder = folder;
  }

  /** The table {@code keys_a} has two files, so that OPTIMIZE moves its rows. */
  public static void createSources(Sql sql, Path folder) throws SQLException, IOException {
    sql.run(
        """
        CREATE TABLE keys_a WITH (auto_optimize = 'off') AS SELECT nullif(i % 4, 3) AS k FROM generate_series(1, 8) i;
        INSERT INTO keys_a VALUES (1), (2);
        CREATE TABLE keys_b AS SELECT i % 3 AS k FROM generate_series(1, 6) i""");
    Files.writeString(folder.resolve("keys.csv"), "k,x\n1,a\n1,a\n2,a\n0,a\n");
    for (String part : List.of("a", "b")) {
      Path file = Files.createDirectories(folder.resolve("keys/" + part)).resolve("0.parquet");
      sql.run("COPY (SELECT generate_series(1, 2) AS k) TO '%s' (FORMAT parquet)".formatted(file));
    }
  }

  /** The next query that has neither very few rows nor many. They are counted without a model. */
  public Generated next(Sql sql) throws SQLException {
    while (true) {
      String query = query();
      long rows =
          (long) sql.number("SELECT count(*) FROM (%s) q".formatted(query.replace("@", "''")));
      if (rows >= FEWEST_ROWS && rows <= MOST_ROWS) {
        return new Generated(query, rows);
      }
    }
  }

  private String query() {
    String rows = source(random.nextInt(3), "");
    String few = source(random.nextInt(2), "");
    String ofOuterRow = source(random.nextInt(2), "o.k");
    return oneOf(
        "SELECT k, @ AS a FROM (%s) x".formatted(rows),
        "SELECT k, @ AS a FROM (%s) x".formatted(source(2, "")),
        "SELECT o.k, a FROM (%s) o, LATERAL (SELECT @ AS a FROM (%s) x WHERE x.k IS DISTINCT FROM o.k + 7) y"
            .formatted(few, ofOuterRow),
        "SELECT k, (SELECT @ FROM (%s) x HAVING count(o.k + x.k) >= 0) AS a FROM (%s) o"
            .formatted(ofOuterRow, few),
        "SELECT k, @ AS a FROM (%1$s) x UNION ALL SELECT k, @ FROM (%1$s) x".formatted(few),
        "WITH w AS (SELECT k, @ AS a FROM (%s) x) SELECT * FROM w WHERE a IN (SELECT a FROM w)"
            .formatted(rows),
        "SELECT * FROM (SELECT k, @ AS a FROM (%s) x) y WHERE a <> '-' ORDER BY k LIMIT 1000"
            .formatted(rows));
  }

  /**
   * A query of one column, {@code k}.
   *
   * @param outer a column of an outer row that it may use, or nothing
   */
  private String source(int depth, String outer) {
    if (depth == 0) {
      return oneOf(
              "SELECT k FROM keys_a",
              "SELECT k FROM keys_a",
              "SELECT k FROM keys_b",
              "SELECT k::int FROM read_parquet('%s/keys/*/*.parquet')".formatted(folder),
              "SELECT k::int FROM read_csv('%s/keys.csv')".formatted(folder),
              "SELECT k FROM (VALUES (1), (1), (2), (NULL)) v (k)",
              "SELECT k FROM generate_series(0, 2) k")
          + (outer.isEmpty() ? "" : oneOf(" WHERE k = " + outer, " WHERE k <= " + outer));
    }
    String x = "x" + aliases++;
    String shape =
        oneOf(
            "SELECT $x.k FROM ($1) $x JOIN ($2) y USING (k)",
            "SELECT y.k FROM ($1) $x LEFT JOIN ($2) y ON $x.k = y.k + 1",
            "SELECT $x.k FROM ($1) $x FULL JOIN ($2) y ON $x.k = y.k + 1",
            "($1) %s ($2)".formatted(oneOf("UNION", "INTERSECT", "EXCEPT ALL", "INTERSECT ALL")),
            "($1) UNION ALL ($2)",
            "SELECT k FROM ($1) $x GROUP BY " + oneOf("k", "ROLLUP (k)"),
            "SELECT y.k FROM ($1) $x, unnest(ARRAY[$x.k, $x.k]) y (k)",
            "SELECT y.k FROM ($1) $x, LATERAL ($3) y",
            "SELECT k FROM ($1) $x WHERE EXISTS ($3)",
            "SELECT k FROM ($1) $x ORDER BY k LIMIT 1000",
            "SELECT (rank() OVER (ORDER BY k) % 4)::int AS k FROM ($1) $x",
            "WITH w$x AS ($1) SELECT k FROM w$x JOIN w$x y USING (k)",
            "WITH RECURSIVE $x (k) AS (($1) %s SELECT %s k + 1 FROM $x WHERE k < 2) TABLE $x"
                .formatted(oneOf("UNION", "UNION ALL"), oneOf("", "DISTINCT")));
    return shape
        .replace("$x", x)
        .replace("$1", source(depth - 1, outer))
        .replace("$2", source(random.nextInt(depth), outer))
        .replace("$3", source(random.nextInt(depth), x + ".k"));
  }

  private String oneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
