package dev.lanternfish.acceptance.planning;

import java.util.Random;

/**
 * Queries over {@code limited-tables.sql} whose LIMIT needs few of their rows. Each puts a source
 * with a model predicate into a shape. All have the columns {@code a} and {@code b}.
 */
final class LimitedQueries {
  /**
   * @param all the query without its LIMIT
   * @param order empty, or by both columns
   * @param count -1 if only its subqueries have a LIMIT
   */
  record Limited(String all, String order, int count) {
    String sql() {
      return all + order + (count < 0 ? "" : " LIMIT " + count);
    }
  }

  /** The argument that makes a call's answer random. */
  static final String WARM = ", model => 'warm'";

  private final Random random;

  LimitedQueries(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  Limited alone() {
    return limited("SELECT a, b FROM (%s) s".formatted(source()));
  }

  Limited union() {
    String union = "(%s) %s (%s)".formatted(source(), pick("UNION", "UNION ALL"), branch());
    if (random.nextInt(3) == 0) {
      union += " %s (%s)".formatted(pick("UNION", "UNION ALL"), branch());
    }
    return limited(
        pick(
                "%s",
                "SELECT a, b FROM (%s) u WHERE a > 40",
                "SELECT DISTINCT a, b FROM (%s) u",
                "SELECT a, b + 1 AS b FROM (%s) u",
                "SELECT a, b FROM (%s) u LEFT JOIN quotas ON id = a")
            .formatted(union));
  }

  Limited join() {
    String kind = pick("JOIN", "LEFT JOIN", "FULL JOIN", "FULL JOIN", "FULL JOIN");
    String left = pick(filtered(), filtered(), "SELECT id AS a, thread AS b FROM posts");
    String right = "SELECT post AS a, id AS b FROM replies WHERE ai_filter(body, 'Rude?')";
    String from =
        random.nextBoolean()
            ? "(%s) l %s (%s) r".formatted(left, kind, right)
            : "(%s) r %s (%s) l".formatted(right, kind.replace("LEFT", "RIGHT"), left);
    if (random.nextInt(4) == 0) {
      return new Limited(
          "SELECT a, r.b FROM %s USING (a)".formatted(from), " ORDER BY a, b", count());
    }
    String on = "l.a = r.a" + pick("", " AND r.b % 5 > 0", " AND (l.b + r.b) % 7 > 0");
    return new Limited(
        "SELECT l.a, r.b FROM %s ON %s".formatted(from, on), pick("", " ORDER BY a, b"), count());
  }

  Limited randomAnswers() {
    String test =
        pick(
            "EXISTS (SELECT FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?'%s))",
            "id IN (SELECT post FROM replies WHERE ai_filter(body, 'Rude?'%s))");
    return limited(
        "SELECT id AS a, thread AS b FROM posts p WHERE "
            + pick("", "id % 3 > 0 AND ")
            + test.formatted(WARM));
  }

  Limited countOfEachRow() {
    String count =
        pick(
            "q.n",
            "q.id % 3",
            "(SELECT max(n) FROM quotas WHERE id <= q.id)",
            "(SELECT n FROM quotas WHERE id = 13 - q.id)");
    String rows =
        "FROM posts WHERE %sai_filter(body, 'Late?')"
            .formatted(pick("", "id % 12 = q.id - 1 AND "));
    String subquery =
        pick(
                "SELECT id %s ORDER BY id LIMIT %s",
                "SELECT id %s ORDER BY id DESC LIMIT 2 OFFSET %s",
                "SELECT id %s ORDER BY thread FETCH FIRST (%s) ROWS WITH TIES")
            .formatted(rows, count);
    return new Limited(
        "SELECT q.id AS a, s.id AS b FROM quotas q %s LATERAL (%s) s ON true"
            .formatted(pick("JOIN", "LEFT JOIN"), subquery),
        " ORDER BY a, b",
        -1);
  }

  private String branch() {
    return pick(source(), "SELECT id, n FROM quotas", "SELECT 3, NULL::int");
  }

  private static String filtered() {
    return "SELECT id AS a, thread AS b FROM posts WHERE ai_filter(body, 'Late?')";
  }

  private String source() {
    String rude = "FROM replies WHERE post = p.id AND ai_filter(body, 'Rude?')";
    String late = "FROM posts WHERE ai_filter(body, 'Late?')";
    return pick(
        filtered(),
        "SELECT id AS a, thread AS b FROM posts p WHERE EXISTS (SELECT " + rude + ")",
        "SELECT thread AS a, 0 AS b FROM posts p WHERE EXISTS (SELECT " + rude + ")",
        "SELECT id AS a, (SELECT count(*)::int " + rude + ") AS b FROM posts p",
        "SELECT p.id AS a, r.id AS b FROM posts p, LATERAL (SELECT id "
            + rude
            + " ORDER BY id LIMIT 1) r",
        "SELECT thread AS a, count(*)::int AS b " + late + " GROUP BY thread",
        "SELECT thread AS a, (row_number() OVER (PARTITION BY thread ORDER BY id))::int AS b "
            + late);
  }

  private Limited limited(String all) {
    return new Limited(all, pick("", " ORDER BY a, b", " ORDER BY a DESC, b"), count());
  }

  private int count() {
    return 1 + random.nextInt(12);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
