package dev.lanternfish.acceptance.planning;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Trees of operators with calls, over {@code stacked-tables.sql}, whose keys repeat and are NULL.
 * Each has an integer {@code a} and a text {@code b}, and rows that no tie can change.
 */
final class StackedQueries {
  /** ROWS is an input. PASSES and ANSWER are calls about a text. */
  private static final List<String> OPERATORS =
      List.of(
          "SELECT a, b FROM ROWS l WHERE PASSES(b)",
          "SELECT a, b FROM ROWS l WHERE NOT PASSES(b) OR a % 3 = 0",
          "SELECT a, ANSWER(b) AS b FROM ROWS l",
          "SELECT a / 2 AS a, CASE WHEN PASSES(b) THEN ANSWER(b) ELSE b END AS b FROM ROWS l",
          "SELECT a, b FROM ROWS l WHERE EXISTS (SELECT FROM ROWS r WHERE r.a = l.a AND PASSES(r.b))",
          "SELECT a, b FROM ROWS l WHERE NOT EXISTS (SELECT FROM ROWS r WHERE r.a = l.a + 1 AND PASSES(r.b || l.b))",
          "SELECT a, b FROM ROWS l WHERE a % 4 = 0 OR EXISTS (SELECT FROM ROWS r WHERE r.a = l.a AND r.b <> l.b)",
          "SELECT a, b FROM ROWS l WHERE EXISTS (SELECT FROM ROWS r WHERE r.a > l.a + 9)",
          "SELECT a, b FROM ROWS l WHERE a NOT IN (SELECT a FROM ROWS r WHERE a > 2 AND PASSES(b))",
          "SELECT a, (a IN (SELECT a FROM ROWS r))::text AS b FROM ROWS l",
          "SELECT a, (a > ALL (SELECT a - 9 FROM ROWS r))::text AS b FROM ROWS l",
          "SELECT a, (SELECT count(*) FROM ROWS r WHERE r.a = l.a AND PASSES(r.b)) || b AS b FROM ROWS l",
          "SELECT a, (SELECT ANSWER(body) FROM lefts WHERE id = l.a AND PASSES(body)) AS b FROM ROWS l",
          "SELECT l.a, r.b FROM ROWS l JOIN ROWS r USING (a)",
          "SELECT l.a, coalesce(r.b, l.b) AS b FROM ROWS l LEFT JOIN ROWS r ON l.a = r.a AND l.b <> r.b",
          "SELECT r.a, l.b FROM ROWS l LEFT JOIN ROWS r ON l.a = r.a AND PASSES(l.b || r.b)",
          "SELECT a, concat(l.b, '/', r.b) AS b FROM ROWS l FULL JOIN ROWS r USING (a)",
          "SELECT l.a, r.b FROM ROWS l FULL JOIN ROWS r ON l.a = r.a + 2 AND l.a % 5 > 0",
          "SELECT l.a, s.b FROM ROWS l, LATERAL (SELECT b FROM ROWS r WHERE r.a = l.a ORDER BY md5(b) LIMIT l.a % 3) s",
          "SELECT l.a, s.b FROM ROWS l LEFT JOIN LATERAL (SELECT b FROM ROWS r WHERE r.a = l.a AND PASSES(b) ORDER BY md5(b) LIMIT 1) s ON true",
          "SELECT a, min(ANSWER(b)) || count(*) AS b FROM ROWS l GROUP BY a",
          "SELECT a / 2 AS a, string_agg(b, ',' ORDER BY md5(b)) AS b FROM ROWS l GROUP BY 1 HAVING count(*) > 1",
          "SELECT a % 9 AS a, max(a) || '/' || count(DISTINCT b) FILTER (WHERE PASSES(b)) AS b FROM ROWS l GROUP BY 1",
          "SELECT a, count(*)::text AS b FROM ROWS l GROUP BY ROLLUP (a)",
          "SELECT DISTINCT a, 'one' AS b FROM ROWS l",
          "SELECT n::int AS a, n::text AS b FROM (SELECT DISTINCT round(a, 1) AS n FROM ROWS l) d",
          "SELECT DISTINCT ON (a) a, b FROM ROWS l ORDER BY a, md5(b)",
          "SELECT a, lag(b, 2, 'none') OVER (ORDER BY a, md5(b)) AS b FROM ROWS l",
          "SELECT a, lead(ANSWER('k' || a)) OVER (PARTITION BY a % 2 ORDER BY a DESC) AS b FROM ROWS l",
          "SELECT a, b || rank() OVER (PARTITION BY a / 4 ORDER BY a) AS b FROM ROWS l",
          "SELECT a, b || sum(a) OVER (PARTITION BY a / 4 ORDER BY a) AS b FROM ROWS l",
          "SELECT a, n::text AS b FROM (SELECT a, row_number() OVER (PARTITION BY a / 3 ORDER BY a) n FROM ROWS l) w WHERE n <= 2",
          "SELECT a, b FROM (SELECT *, rank() OVER (PARTITION BY a / 3 ORDER BY a) n FROM ROWS l) w WHERE n < 3",
          "SELECT a, string_agg(ANSWER('k' || a), '') OVER (ORDER BY a ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) AS b FROM ROWS l",
          "SELECT a, concat(first_value(b) OVER w, last_value(b) OVER w) AS b FROM ROWS l WINDOW w AS (PARTITION BY a / 5 ORDER BY md5(b) RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
          "SELECT a, 'rest' AS b FROM ROWS l ORDER BY a DESC OFFSET 3",
          "SELECT a, 'top' AS b FROM ROWS l ORDER BY a LIMIT 15",
          "SELECT a, unnest(ARRAY[b, 'more']) AS b FROM ROWS l",
          "WITH w AS MATERIALIZED (SELECT * FROM ROWS l) SELECT * FROM w WHERE a - 1 IN (SELECT a FROM w)",
          "SELECT * FROM ROWS l UNION ALL SELECT * FROM ROWS r",
          "SELECT * FROM ROWS l UNION SELECT * FROM ROWS r",
          "SELECT * FROM ROWS l EXCEPT SELECT * FROM ROWS r",
          "SELECT a, 'x' AS b FROM ROWS l EXCEPT ALL SELECT a, 'x' FROM ROWS r",
          "SELECT a, 'x' AS b FROM ROWS l INTERSECT SELECT a, 'x' FROM ROWS r",
          "SELECT a, 'x' AS b FROM ROWS l INTERSECT ALL SELECT a, 'x' FROM ROWS r");

  private static final Pattern INPUT = Pattern.compile("ROWS(?! BETWEEN)");
  private static final Pattern PREDICATE = Pattern.compile("PASSES\\(([^)]*)\\)");

  private final Random random;

  StackedQueries(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  String rows() {
    return PREDICATE
        .matcher(rows(1 + random.nextInt(3)))
        .replaceAll(_ -> "ai_filter($1 || ' %d', 'Is it?')".formatted(random.nextInt(4)))
        .replace("ANSWER", "ai_summarize");
  }

  private String rows(int depth) {
    if (depth == 0) {
      return "SELECT k AS a, body AS b FROM "
          + pick(List.of("lefts", "rights"))
          + pick(List.of("", " WHERE PASSES(body)"));
    }
    return INPUT
        .matcher(pick(OPERATORS))
        .replaceAll(_ -> "(" + rows(random.nextInt(3) == 0 ? 0 : depth - 1) + ")");
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
