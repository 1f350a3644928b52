package dev.lanternfish.acceptance.planning;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Makes a query with model calls and subqueries in random places. Every relation has the same four
 * columns, so any can stand for any other: integers k and g, and texts s and t.
 */
class QueryGenerator {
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
  record Source(String alias, String sql, boolean uniqueK, boolean costly) {}

  final Random random;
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

  String limit(boolean overModelPredicate) {
    stopsEarly |= overModelPredicate;
    return " LIMIT " + (1 + random.nextInt(8)) + pick("", " OFFSET 3");
  }

  Source source(int depth, List<Source> outer) {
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

  Source derived(String query, boolean uniqueK, int usesBefore) {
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

  String condition(int depth, List<Source> scope) {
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

  String text(int depth, List<Source> scope) {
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

  String call(String format, int depth, List<Source> scope) {
    costlyUses++;
    // An argument that is never NULL shows a call made for a row that an outer join padded.
    return format.formatted(pick("%s", "concat('about ', %s)").formatted(text(depth - 1, scope)));
  }

  String number(List<Source> scope) {
    return column(scope, "k", "g");
  }

  /** Prefers the nearest relations. */
  String column(List<Source> scope, String... names) {
    Source source =
        scope.get(Math.min(random.nextInt(scope.size()), random.nextInt(scope.size() + 1)));
    costlyUses += source.costly ? 1 : 0;
    return source.alias + "." + pick(names);
  }

  String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<Source> concat(List<Source> first, List<Source> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
