package dev.lanternfish.acceptance.dialect;

import java.util.List;

/**
 * Writes queries that test one coin for each row of {@code o}, and give the shares of rows for
 * which the test is true, false and NULL. All rows are alike, so a coin that is tossed once for the
 * statement treats them all alike. Other numbers of tosses give shares such as 1/2 and 3/4.
 *
 * <p>It leaves out the queries for which the number depends on the plan in PostgreSQL. See "Random
 * values" in docs/reference/sql.md.
 */
final class DrawGenerator {
  private static final int ROWS = 4000;

  static final List<String> TABLES =
      List.of(
          "CREATE TABLE o AS SELECT id, 1 AS one FROM generate_series(1, %d) id".formatted(ROWS),
          "CREATE TABLE single AS SELECT 1 AS k, 1 AS v",
          "CREATE TABLE pair AS SELECT 1 AS k, generate_series(1, 2) AS v",
          "CREATE FUNCTION coin() RETURNS int RETURN floor(random() * 2)::int",
          "CREATE FUNCTION is_listed(x int) RETURNS boolean RETURN EXISTS (SELECT FROM pair WHERE v - v + x = k)",
          "CREATE VIEW tossed AS SELECT k, floor(random() * 2)::int AS v FROM single");

  /** Each %s is a test. The column b has its value for each row of o. */
  private static final List<String> PLACES =
      List.of(
          "SELECT %s AS b FROM o",
          "SELECT NOT (%s) AS b FROM o",
          "SELECT true AS b FROM o WHERE %s",
          "SELECT true AS b FROM o WHERE id > 0 AND NOT (%s)",
          "SELECT true AS b FROM o WHERE id < 0 OR %s",
          "SELECT CASE WHEN id > 0 THEN %s END AS b FROM o",
          "SELECT CASE %s WHEN true THEN true WHEN false THEN false END AS b FROM o",
          "SELECT b FROM (SELECT %s AS b FROM o) q WHERE b OR NOT b",
          "SELECT b FROM (SELECT %s AS b FROM o) q JOIN single ON b IS NOT NULL",
          "SELECT true AS b FROM o JOIN single s ON s.k = o.one WHERE %s",
          "SELECT s.k = 1 AS b FROM o LEFT JOIN single s ON s.k = o.one WHERE %s",
          "SELECT true AS b FROM o GROUP BY id, one HAVING %s",
          "SELECT bool_or(%s) AS b FROM o GROUP BY id",
          "SELECT count(*) FILTER (WHERE %s) = 1 AS b FROM o GROUP BY id",
          "SELECT first_value(%s) OVER (PARTITION BY id) AS b FROM o",
          "SELECT b FROM o, LATERAL (SELECT %s AS b, o.id OFFSET 0) l",
          "SELECT (SELECT %s FROM single s WHERE s.k = o.one) AS b FROM o",
          "WITH w AS (SELECT id, %s AS b FROM o) SELECT w.b FROM w JOIN w x USING (id, b)");

  private final Dice dice;

  DrawGenerator(long seed) {
    dice = new Dice(seed);
  }

  /** Shares are rounded to eighths. Chance would have to be off by eight standard deviations. */
  String query() {
    String counts =
        "SELECT count(*) FILTER (WHERE b) AS yes, count(*) FILTER (WHERE NOT b) AS no FROM (%s) tested"
            .formatted(dice.of(PLACES).formatted(test()));
    return "SELECT CASE WHEN greatest(yes, no, %1$d - yes - no) = %1$d THEN 'all rows alike' ELSE concat_ws(' and ', round(8.0 * yes / %1$d), round(8.0 * no / %1$d)) END AS eighths FROM (%2$s) counts"
        .formatted(ROWS, counts);
  }

  private String test() {
    return switch (dice.below(6)) {
      case 0, 1 -> compare(value(), dice.of("SELECT 1%s FROM single", "SELECT 1%s"));
      case 2, 3 -> compare(dice.of("1", "o.one", "o.id / o.id"), rows(false));
      case 4 -> dice.of(existence()).formatted(coin(), one());
      default -> dice.of(plainTests()).formatted(value());
    };
  }

  private static List<String> existence() {
    return List.of(
        "EXISTS (SELECT FROM pair WHERE %s = %s AND k = o.one)",
        "NOT EXISTS (SELECT FROM pair WHERE %s = %s AND k = o.one)",
        "EXISTS (SELECT FROM pair HAVING max(%s) = %s)",
        "EXISTS (SELECT k FROM pair WHERE %s = 1 GROUP BY k HAVING k = %s)",
        "1 IN (SELECT %s * %s FROM pair)",
        "1 = ANY (ARRAY(SELECT %s * %s FROM pair))",
        "0 = ALL (ARRAY(SELECT %s * %s FROM pair))",
        "1 IN (SELECT %2$s FROM pair WHERE %1$s = 1 OFFSET 0)",
        "cardinality(ARRAY(SELECT %2$s FROM pair WHERE %1$s = 1)) > 0");
  }

  private static List<String> plainTests() {
    return List.of(
        "%s = 1",
        "is_listed((SELECT count(*)::int FROM single WHERE %s = o.one))",
        "%s IN (1, 2, 3)",
        "%s = ANY (ARRAY[2, o.one])",
        "(%s, 1) < (1, 0)",
        "(%s, o.one) > (1, 0)",
        "(1, %s, 1) >= (o.one, 1, 2)",
        "(0, 1) <= (%s, 0)",
        "nullif(%s, 0) IS NULL",
        "coalesce(nullif(%s, 0), 0) = 1",
        "CASE %s WHEN 0 THEN false WHEN 1 THEN true END",
        "(%s, 1) IS DISTINCT FROM (1, 1)",
        "(SELECT a = b FROM jsonb_to_record(jsonb_object(ARRAY['a', 'b'], array_fill(%s::text, ARRAY[2]))) r (a int, b int))");
  }

  /**
   * Compares a value with a query of one row.
   *
   * @param rows its select list ends with %s, where a second column can go
   */
  private String compare(String left, String rows) {
    String narrow = rows.formatted("");
    String wide = rows.formatted(", 1");
    String operator = dice.of("=", "<>", "<", ">=");
    return switch (dice.below(7)) {
      case 0 -> "%s %s (%s)".formatted(left, dice.of("IN", "NOT IN", operator), narrow);
      case 1, 2 -> "%s %s %s (%s)".formatted(left, operator, dice.of("ANY", "ALL"), narrow);
      case 3 -> "%s %s (ARRAY(%s))".formatted(left, dice.of("= ANY", "<> ALL", "> ANY"), narrow);
      case 4 -> "(%s, 1) %s (%s)".formatted(left, dice.of("IN", "NOT IN", "= ANY", "<> ALL"), wide);
      default -> "(%s, 1) %s (%s)".formatted(left, operator, wide);
    };
  }

  /** It is 0 or 1, by a coin of its own or of a subquery. */
  private String value() {
    return dice.percent(50) ? coin() : "(%s)".formatted(rows(true).formatted(""));
  }

  /** A query of one row that is 0 or 1, which may use the outer row in any clause. */
  private String rows(boolean scalar) {
    String query =
        switch (dice.below(scalar ? 21 : 16)) {
          case 0 -> "SELECT COIN * ONE%s";
          case 1 -> "SELECT COIN * ONE%s FROM single";
          case 2 -> "SELECT COIN%s FROM single WHERE k = ONE";
          case 3 -> "SELECT max(COIN) * ONE%s FROM pair";
          case 4 -> "SELECT max(COIN)%s FROM pair HAVING count(*) > ONE";
          case 5 ->
              "SELECT least(sum(k * ONE), 0)::int + sign(count(*))::int%s FROM pair WHERE COIN = 1";
          case 6 -> "SELECT (v - 1) * ONE%s FROM pair ORDER BY random() LIMIT 1";
          case 7 -> "SELECT v - 1%s FROM pair ORDER BY random() LIMIT ONE";
          case 8 -> "SELECT (SELECT COIN) * ONE%s FROM single";
          case 9 -> "SELECT (SELECT COIN * k) * ONE%s FROM single";
          case 10 -> "SELECT count(*)::int * ONE%s FROM single WHERE v = (SELECT COIN)";
          case 11 -> "WITH w AS (SELECT COIN AS c) SELECT c * ONE%s FROM w";
          case 12 ->
              "WITH w AS (SELECT count(*)::int * ONE AS c FROM single WHERE COIN = 1) SELECT w.c * x.c%s FROM w, w x";
          case 13 -> "SELECT count(*)::int%s FROM generate_series(1, COIN) n WHERE n = ONE";
          case 14 -> "SELECT count(*)::int * ONE%s FROM single TABLESAMPLE BERNOULLI (50)";
          case 15 -> "SELECT max(COIN) OVER () * ONE%s FROM pair LIMIT 1";
          case 16 -> "SELECT v%s FROM tossed WHERE k = ONE";
          case 17 -> "SELECT c * ONE%s FROM abs(COIN) c";
          case 18 -> "SELECT unnest(ARRAY[COIN, 1]) * ONE%s LIMIT 1";
          case 19 -> "SELECT max(c)%s FROM pair, LATERAL (SELECT COIN * k AS c) l WHERE k = ONE";
          default -> "SELECT max(c)%s FROM (VALUES (COIN) UNION ALL VALUES (1 - ONE)) u (c)";
        };
    return query.replace("COIN", coin()).replace("ONE", one());
  }

  private String coin() {
    return dice.of("floor(random() * 2)::int", "coin()", "(gen_random_uuid()::text < '8')::int");
  }

  private String one() {
    return dice.of("1", "o.one", "(o.id / o.id)");
  }
}
