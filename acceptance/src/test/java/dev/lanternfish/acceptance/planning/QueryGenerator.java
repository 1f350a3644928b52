package dev.lanternfish.acceptance.planning;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Makes a query with model calls and subqueries in random places. Every relation has the same four
 * columns, so any can stand for any other: integers k and g, and texts s and t.
 */
final class QueryGenerator {
  /**
   * A generated query.
   *
   * @param comparable whether a lazy row-at-a-time run sets a bound on its calls. It does not where
   *     the order of two model predicates is free, or where stopping early saves calls.
   */
  record Generated(String sql, boolean ordered, boolean comparable) {}

  /**
   * @param costly whether a column holds a model's answer
   */
  private record Source(String alias, String sql, boolean uniqueK, boolean costly) {}

  private final Random random;
  private int aliases;
  private int costlyUses;
  private int usesInPredicates;
  private boolean stopsEarly;

  QueryGenerator(long seed) {
    this.random = new Random(seed);
  }

  Generated next() {
    Source top = select(1 + random.nextInt(2), List.of());
    boolean ordered = top.uniqueK && random.nextBoolean();
    String columns = pick("k, g, s, t", "k, g, s, t", "k, s", "k, t");
    String limit = ordered && random.nextBoolean() ? limit(usesInPredicates > 0) : "";
    return new Generated(
        "SELECT " + columns + " FROM " + top.sql + (ordered ? " ORDER BY k" : "") + limit,
        ordered,
        !stopsEarly && usesInPredicates <= 1);
  }

  /** A query in which a LIMIT, a HAVING or a first match makes some answers needless. */
  Generated nextWithEarlyStop() {
    Source rows = source(random.nextInt(2), List.of());
    for (int shapes = 1 + random.nextInt(3); shapes > 0; shapes--) {
      rows = derived(earlyStop(rows), false, 0);
    }
    String order = pick("k, g, s, t", "k DESC, t, g, s", "g NULLS FIRST, k, s, t", "-k, s, t, g");
    boolean ordered = random.nextInt(4) > 0;
    // Without an order, any rows will do, and only their number can be compared.
    return new Generated(
        (ordered ? "SELECT * FROM %s ORDER BY " + order + "%s" : "SELECT 1 FROM %s%s")
            .formatted(rows.sql, random.nextInt(6) == 0 ? "" : limit(true)),
        ordered,
        false);
  }

  /** A LIMIT over a join whose partners a model picks, with a WHERE that may test either side. */
  Generated nextOverPartners() {
    Source rows = source(random.nextInt(2), List.of());
    Source other = source(random.nextInt(2), List.of());
    List<Source> scope = List.of(rows);
    String match =
        "%s %s %s AND %s"
            .formatted(
                number(List.of(other)),
                pick("=", "=", "<"),
                number(scope),
                call("ai_filter(%s, 'urgent?')", 1, List.of(other, rows)));
    String partner = other.alias;
    String join =
        pick(
                "LEFT JOIN %s ON %s",
                "LEFT JOIN %s ON %s",
                "CROSS JOIN LATERAL (SELECT * FROM %s WHERE %s ORDER BY t, k, g, s LIMIT 2) %s",
                "LEFT JOIN LATERAL (SELECT * FROM %s WHERE %s ORDER BY t, k, g, s LIMIT 1) %s ON true",
                "CROSS JOIN LATERAL (SELECT count(*) k, min(g) g, min(s) s, max(t) t FROM %s WHERE %s) %s")
            .formatted(other.sql, match, partner);
    String unmatched = column(List.of(other), "k", "g", "s", "t") + " IS NULL";
    String own = condition(1, scope);
    String where =
        pick("", " WHERE " + own, " WHERE " + unmatched, " WHERE " + own + " AND " + unmatched);
    // Only a unique k with at most one partner gives an order in which the partners can be shown.
    boolean showsPartner = rows.uniqueK && join.contains("LATERAL") && !join.contains("LIMIT 2");
    return new Generated(
        "SELECT %1$s.*%2$s FROM %3$s %4$s%5$s ORDER BY 1, 2, 3, 4%6$s"
            .formatted(
                rows.alias,
                showsPartner ? ", " + partner + ".*" : "",
                rows.sql,
                join,
                where,
                random.nextInt(6) == 0 ? "" : limit(true)),
        true,
        false);
  }

  /** A small LIMIT over several EXISTS with model predicates, on a table with repeated rows. */
  Generated nextWithSearches() {
    Source rows = new Source("many", "many", false, false);
    List<Source> scope = List.of(rows);
    List<String> conditions = new ArrayList<>(List.of(pick("true", "true", condition(1, scope))));
    for (int searches = 2 + random.nextInt(2); searches > 0; searches--) {
      Source other = source(random.nextInt(2), List.of());
      conditions.add(
          "%s EXISTS (SELECT FROM %s WHERE %s = %s AND %s)"
              .formatted(
                  pick("", "NOT"),
                  other.sql,
                  number(List.of(other)),
                  number(scope),
                  call("ai_filter(%s, 'urgent?')", 1, List.of(other, rows))));
    }
    boolean ordered = random.nextInt(4) > 0;
    return new Generated(
        "SELECT %s FROM many WHERE %s%s%s"
            .formatted(
                ordered ? "*, " + text(1, scope) : "1",
                String.join(" AND ", conditions),
                ordered ? " ORDER BY " + pick("1, 2, 3, 4", "3 DESC, 4, 2 NULLS FIRST, 1") : "",
                limit(true)),
        ordered,
        false);
  }

  private String earlyStop(Source rows) {
    List<Source> scope = List.of(rows);
    Source other = source(random.nextInt(2), List.of());
    List<Source> both = List.of(other, rows);
    String test = call("ai_filter(%s, 'urgent?')", 1, both);
    String ownTest = call("ai_filter(%s, 'urgent?')", 1, scope);
    String label = call("ai_classify(%s, ARRAY['bug', 'billing', 'other'])", 1, scope);
    String where =
        "SELECT * FROM %s WHERE %s"
            .formatted(
                rows.sql,
                pick("", "", ownTest + " AND ", condition(1, scope) + pick(" AND ", " OR ")));
    String summary = call("ai_summarize(%s)", 1, scope);
    return switch (random.nextInt(14)) {
      case 0, 1 ->
          "%s %s EXISTS (SELECT FROM %s WHERE %s %s %s AND %s)"
              .formatted(
                  where,
                  pick("", "NOT"),
                  other.sql,
                  number(List.of(other)),
                  pick("=", "=", "<"),
                  number(scope),
                  test);
      case 2 ->
          "%s %s %s IN (SELECT %s FROM %s WHERE %s)"
              .formatted(where, number(scope), pick("", "NOT"), pick("k", "g"), other.sql, test);
      case 3 ->
          "%s %s %s IN (SELECT s FROM teams%s)"
              .formatted(where, label, pick("", "NOT"), pick("", " WHERE k < 4"));
      case 4 ->
          "SELECT %1$s.k, %1$s.g, %1$s.s, team.t FROM %2$s %3$s JOIN teams team ON team.s = %4$s%5$s"
              .formatted(
                  rows.alias,
                  rows.sql,
                  pick("", "", "LEFT"),
                  label,
                  pick(
                      "",
                      "",
                      " WHERE " + ownTest,
                      " WHERE ai_filter(team.t || %s.s, 'urgent?')".formatted(rows.alias)));
      case 5 ->
          "SELECT k, g, s, regexp_split_to_table(%s, '[a-c]') AS t FROM %s"
              .formatted(summary, rows.sql);
      case 6 ->
          pick(
                  "SELECT DISTINCT g AS k, k %% 2 AS g, 'a' AS s, 'b' AS t FROM %s WHERE %s",
                  "SELECT g AS k, 1 AS g, 'a' AS s, (bool_or(%2$s))::text AS t FROM %1$s GROUP BY 1")
              .formatted(rows.sql, ownTest);
      case 7 ->
          "SELECT g AS k, count(*)::int AS g, min(%s) AS s, max(t) AS t FROM %s GROUP BY %s%s"
              .formatted(
                  summary,
                  rows.sql,
                  pick("g", "g", "g, " + label, "ROLLUP (g)"),
                  pick("", " HAVING count(*) > 2", " HAVING sum(k) % 2 = 0 AND min(s) < 'u'"));
      case 8 ->
          "%s (SELECT count(*) FROM %s WHERE %s = %s AND %s) %s"
              .formatted(
                  where,
                  other.sql,
                  number(List.of(other)),
                  number(scope),
                  test,
                  pick("> 0", "= 0", "> 1"));
      case 9 ->
          pick(
                  "SELECT DISTINCT ON (g) * FROM %s WHERE %s ORDER BY g, k DESC, s, t",
                  "SELECT k, g, s, t FROM (SELECT *, row_number() OVER (PARTITION BY g %% 2 ORDER BY t, k, g, s) AS n FROM %s WHERE %s) w WHERE n <= 3",
                  "SELECT g AS k, 1 AS g, 'a' AS s, max(t) AS t FROM %s WHERE %s GROUP BY 1",
                  "SELECT min(g) AS k, 1 AS g, 'a' AS s, 'b' AS t FROM %s WHERE %s")
              .formatted(rows.sql, ownTest);
      case 10 ->
          "SELECT k, count(*)::int AS g, s, max(%s) AS t FROM %s WHERE %s GROUP BY k, s%s"
              .formatted(summary, rows.sql, ownTest, pick("", " HAVING sum(k) % 2 = 0"));
      case 11 ->
          "SELECT %s FROM %s %s SELECT %1$s FROM %s WHERE %s"
              .formatted(
                  "g AS k, k % 2 AS g, left(s, 1) AS s, 'b' AS t",
                  other.sql, pick("EXCEPT", "EXCEPT ALL", "INTERSECT ALL"), rows.sql, ownTest);
      case 12 ->
          "SELECT %1$s.k, %2$s.g, %1$s.s, %2$s.t FROM %3$s %4$s JOIN %5$s ON %6$s = %7$s"
              .formatted(
                  other.alias,
                  rows.alias,
                  other.sql,
                  pick("", "LEFT", "RIGHT"),
                  rows.sql,
                  number(List.of(other)),
                  number(scope));
      default ->
          "SELECT * FROM (SELECT k, (sum(k) OVER same)::int AS g, s, max(%s) OVER same AS t FROM %s WINDOW same AS (PARTITION BY g)) w%s"
              .formatted(
                  summary,
                  rows.sql,
                  pick("", " WHERE g % 3 = 0", " WHERE g IN (SELECT k * 2 FROM notes)"));
    };
  }

  private String limit(boolean overModelPredicate) {
    stopsEarly |= overModelPredicate;
    return " LIMIT " + (1 + random.nextInt(8)) + pick("", " OFFSET 3");
  }

  private Source source(int depth, List<Source> outer) {
    if (depth <= 0 || random.nextInt(3) == 0) {
      String alias = "r" + aliases++;
      return new Source(alias, pick("tickets", "notes", "teams") + " " + alias, true, false);
    }
    int usesBefore = costlyUses;
    Source input = select(depth - 1, outer);
    return switch (random.nextInt(9)) {
      case 0 ->
          derived(
              "SELECT * FROM %s ORDER BY k, g, s, t%s"
                  .formatted(input.sql, limit(costlyUses > usesBefore)),
              input.uniqueK,
              usesBefore);
      case 1 ->
          derived(
              "SELECT g AS k, count(*)::int AS g, min(%s) AS s, max(%s) FILTER (WHERE k %% 2 = 0) AS t FROM %s GROUP BY g"
                  .formatted(text(1, List.of(input)), text(1, List.of(input)), input.sql),
              false,
              usesBefore);
      case 2 ->
          derived(
              "SELECT min(k) AS k, count(*)::int AS g, %s AS s, max(t) AS t FROM %s GROUP BY 3"
                  .formatted(text(1, List.of(input)), input.sql),
              false,
              usesBefore);
      case 3 ->
          derived(
              "SELECT * FROM %s %s SELECT * FROM %s"
                  .formatted(
                      input.sql,
                      pick("UNION ALL", "UNION ALL", "UNION", "EXCEPT ALL", "INTERSECT"),
                      select(depth - 1, outer).sql),
              false,
              usesBefore);
      case 4 ->
          derived(
              "SELECT k, (rank() OVER (PARTITION BY g ORDER BY k))::int AS g, s, max(%s) OVER (PARTITION BY g) AS t FROM %s"
                  .formatted(text(1, List.of(input)), input.sql),
              input.uniqueK,
              usesBefore);
      case 5 ->
          derived(
              "SELECT g AS k, count(*)::int AS g, s, min(t) AS t FROM %s GROUP BY ROLLUP (g, s)"
                  .formatted(input.sql),
              false,
              usesBefore);
      default -> input;
    };
  }

  private Source derived(String query, boolean uniqueK, int usesBefore) {
    String alias = "r" + aliases++;
    return new Source(alias, "(" + query + ") " + alias, uniqueK, costlyUses > usesBefore);
  }

  private Source select(int depth, List<Source> outer) {
    int usesBefore = costlyUses;
    Source left = source(depth, outer);
    List<Source> scope = new ArrayList<>(List.of(left));
    String from = left.sql;
    if (random.nextBoolean()) {
      String kind =
          pick(
              "JOIN",
              "JOIN",
              "LEFT JOIN",
              "LEFT JOIN",
              "RIGHT JOIN",
              "FULL JOIN",
              "JOIN LATERAL",
              "LEFT JOIN LATERAL");
      int usesBeforeRight = costlyUses;
      Source right = source(depth, kind.endsWith("LATERAL") ? concat(List.of(left), outer) : outer);
      stopsEarly |= kind.endsWith("LATERAL") && costlyUses > usesBeforeRight;
      scope.add(right);
      String extra =
          kind.equals("FULL JOIN") || random.nextBoolean() ? "" : " AND " + predicate(depth, scope);
      from +=
          " %s %s ON %s.%s = %s.%s%s"
              .formatted(
                  right.sql.startsWith("(") ? kind : kind.replace(" LATERAL", ""),
                  right.sql,
                  left.alias,
                  pick("k", "g"),
                  right.alias,
                  pick("k", "g"),
                  extra);
    }
    boolean uniqueK = left.uniqueK && scope.size() == 1;
    List<Source> visible = concat(scope, outer);
    String where = random.nextBoolean() ? "" : " WHERE " + predicate(depth, visible);
    return derived(
        "SELECT %s.k, %s AS g, %s AS s, %s AS t FROM %s%s"
            .formatted(
                left.alias,
                number(scope),
                text(depth + 1, visible),
                text(depth, visible),
                from,
                where),
        uniqueK,
        usesBefore);
  }

  private String predicate(int depth, List<Source> scope) {
    int usesBefore = costlyUses;
    String condition = condition(depth + 1, scope);
    usesInPredicates += costlyUses - usesBefore;
    return condition;
  }

  private String condition(int depth, List<Source> scope) {
    return switch (random.nextInt(depth <= 0 ? 4 : 12)) {
      case 0 -> "%s %% %d = 0".formatted(number(scope), 2 + random.nextInt(2));
      case 1 ->
          "%s %s %s"
              .formatted(
                  number(scope),
                  pick("<", ">=", "<>", "="),
                  random.nextBoolean() ? number(scope) : 1 + random.nextInt(12));
      case 2 ->
          "%s IS %sNULL"
              .formatted(
                  random.nextBoolean() ? number(scope) : text(depth - 1, scope),
                  pick("", "NOT ", "NOT "));
      case 3, 4 -> call("ai_filter(%s, 'urgent?')", depth, scope);
      case 5 ->
          "%s %s"
              .formatted(
                  text(depth - 1, scope),
                  pick("= 'bug'", "> 'A8'", "IN ('bug', 'other')", "BETWEEN 'A4' AND 'c'"));
      case 6, 7 ->
          "(%s AND %s)".formatted(condition(depth - 1, scope), condition(depth - 1, scope));
      case 8 -> "(%s OR %s)".formatted(condition(depth - 1, scope), condition(depth - 1, scope));
      case 9 -> "NOT (%s)".formatted(condition(depth - 1, scope));
      default ->
          switch (random.nextInt(4)) {
            case 0 -> pick("", "NOT ") + "EXISTS " + subquery("1", "", depth, scope);
            case 1 ->
                number(scope)
                    + pick(" IN ", " NOT IN ", " < ANY ", " >= ALL ")
                    + subquery(pick("k", "g"), "", depth, scope);
            case 2 ->
                number(scope)
                    + " < "
                    + subquery(pick("count(*)", "max(g)", "coalesce(min(k), 5)"), "", depth, scope);
            default ->
                text(depth - 1, scope) + pick(" IN ", " NOT IN ") + subquery("s", "", depth, scope);
          };
    };
  }

  private String text(int depth, List<Source> scope) {
    if (depth <= 0) {
      return column(scope, "s", "t");
    }
    return switch (random.nextInt(10)) {
      case 0, 1 -> call("ai_summarize(%s)", depth, scope);
      case 2, 3 -> call("ai_classify(%s, ARRAY['bug', 'billing', 'other'])", depth, scope);
      case 4, 5 ->
          "CASE WHEN %s THEN %s%s END"
              .formatted(
                  condition(depth - 1, scope),
                  text(depth - 1, scope),
                  random.nextBoolean() ? "" : " ELSE " + text(depth - 1, scope));
      case 6 -> "coalesce(%s, %s)".formatted(text(depth - 1, scope), text(depth - 1, scope));
      case 7 ->
          pick("nullif(%s, 'bug')", "upper(%s)", "coalesce(%s, 'none')")
              .formatted(text(depth - 1, scope));
      case 8 ->
          random.nextBoolean()
              ? subquery(pick("min(s)", "string_agg(t, ',' ORDER BY t)"), "", depth, scope)
              : subquery("s", " ORDER BY k, s LIMIT 1", depth, scope);
      default -> column(scope, "s", "t");
    };
  }

  private String subquery(String value, String tail, int depth, List<Source> scope) {
    int usesBefore = costlyUses;
    Source inner = source(depth - 2, scope);
    List<String> conditions = new ArrayList<>(List.of("true"));
    if (random.nextInt(4) > 0) {
      conditions.add(
          "%s %s %s".formatted(number(List.of(inner)), pick("=", "=", "=", "<"), number(scope)));
    }
    if (random.nextBoolean()) {
      conditions.add(condition(depth - 1, concat(List.of(inner), scope)));
    }
    stopsEarly |= costlyUses > usesBefore;
    return "(SELECT %s FROM %s WHERE %s%s)"
        .formatted(value, inner.sql, String.join(" AND ", conditions), tail);
  }

  private String call(String format, int depth, List<Source> scope) {
    costlyUses++;
    // An argument that is never NULL shows a call made for a row that an outer join padded.
    return format.formatted(pick("%s", "concat('about ', %s)").formatted(text(depth - 1, scope)));
  }

  private String number(List<Source> scope) {
    return column(scope, "k", "g");
  }

  /** Prefers the nearest relations. */
  private String column(List<Source> scope, String... names) {
    Source source =
        scope.get(Math.min(random.nextInt(scope.size()), random.nextInt(scope.size() + 1)));
    costlyUses += source.costly ? 1 : 0;
    return source.alias + "." + pick(names);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<Source> concat(List<Source> first, List<Source> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
