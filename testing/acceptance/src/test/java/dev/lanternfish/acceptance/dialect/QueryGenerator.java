package dev.lanternfish.acceptance.dialect;

import dev.lanternfish.acceptance.dialect.ExpressionGenerator.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random queries whose result SQL defines completely. Their columns are c0, c1 and so on, and the
 * tables that they read have an {@code id} and one column of each {@link Sort}.
 */
final class QueryGenerator {
  static final Map<String, Integer> TABLE_ROWS =
      Map.of("none", 0, "few", 4, "several", 9, "many", 24);

  private static final List<String> TABLES =
      List.of("few", "several", "many", "few", "several", "many", "several", "none");
  private static final List<Sort> SORTS = List.of(Sort.values());

  private final Dice dice;
  private int names;
  private int tablesLeft;

  private record From(String sql, List<Value> values) {}

  QueryGenerator(long seed) {
    this.dice = new Dice(seed);
  }

  Dice dice() {
    return dice;
  }

  String newName() {
    return "t" + names++;
  }

  /** Starts a statement, which can see the given columns. */
  ExpressionGenerator start(List<Value> values) {
    names = 0;
    tablesLeft = 1 + dice.below(4);
    return new ExpressionGenerator(this, values, dice.below(3));
  }

  String statement() {
    ExpressionGenerator scope = start(List.of());
    List<Sort> sorts = sorts();
    String query = query(sorts, scope);
    if (dice.percent(8)) {
      return "WITH w AS (%s) SELECT * FROM w a LEFT JOIN w b USING (c0)".formatted(query);
    }
    return dice.percent(20) ? "SELECT * FROM (%s) o %s".formatted(query, orderBy(sorts)) : query;
  }

  /** A WITH query that is read twice, once in a subquery, and perhaps feeds a recursion. */
  String withQueries() {
    ExpressionGenerator scope = start(List.of());
    List<Sort> sorts = List.of(Sort.INT, dice.of(SORTS));
    String with = "WITH RECURSIVE w AS (%s)".formatted(query(sorts, scope));
    Function<String, List<Value>> columns =
        name -> List.of(new Value(name + ".c0", Sort.INT), new Value(name + ".c1", sorts.get(1)));
    ExpressionGenerator outer = scope.withoutSubqueries().with(columns.apply("a"));
    ExpressionGenerator both = outer.with(columns.apply("b"));
    return with
        + switch (dice.below(4)) {
          case 0 ->
              both.fill(" SELECT a.*, (SELECT count(*) FROM w b WHERE <bool>) FROM w a", 1)
                  + outer.fill(" WHERE <bool>", 1);
          case 1 ->
              outer.fill(
                  " SELECT c0 FROM w a WHERE <bool> UNION ALL SELECT <int> FROM w a WHERE <bool>",
                  1);
          case 2 ->
              both.fill(
                  " SELECT * FROM w a WHERE (c0, c1) NOT IN (SELECT * FROM w b WHERE <bool>)", 1);
          default ->
              both.fill(
                  ", r AS (TABLE w UNION SELECT <int> % 7, b.c1 FROM r a JOIN w b ON <bool>) TABLE r",
                  1);
        };
  }

  static List<Value> columnsOf(String table) {
    return Stream.concat(
            Stream.of(new Value(table + ".id", Sort.INT)),
            SORTS.stream().map(sort -> new Value(table + "." + sort.column(), sort)))
        .toList();
  }

  String query(List<Sort> sorts, ExpressionGenerator outer) {
    String query = select(sorts, outer);
    if (tablesLeft > 0 && dice.percent(15)) {
      String operator = dice.of("UNION", "UNION", "INTERSECT", "EXCEPT") + dice.of("", " ALL");
      query = "%s %s %s".formatted(query, operator, select(sorts, outer));
    }
    return dice.percent(15)
        ? "%s %s LIMIT %d OFFSET %d".formatted(query, orderBy(sorts), dice.below(6), dice.below(2))
        : query;
  }

  private List<Sort> sorts() {
    return IntStream.rangeClosed(0, dice.below(3))
        .mapToObj(i -> i == 0 ? Sort.INT : dice.of(SORTS))
        .toList();
  }

  private String orderBy(List<Sort> sorts) {
    return IntStream.rangeClosed(1, sorts.size())
        .mapToObj(position -> position + dice.of("", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
        .collect(Collectors.joining(", ", "ORDER BY ", ""));
  }

  private String select(List<Sort> sorts, ExpressionGenerator outer) {
    From from = from(outer);
    ExpressionGenerator rows =
        tablesLeft > -2 ? outer.with(from.values()) : outer.with(from.values()).withoutSubqueries();
    String clauses = "FROM " + from.sql() + where(from, outer, rows);
    ExpressionGenerator own = new ExpressionGenerator(this, from.values(), 0);
    ExpressionGenerator list = rows;
    if (dice.percent(30)) {
      List<Value> keys =
          IntStream.range(0, dice.below(3)).mapToObj(_ -> dice.of(from.values())).toList();
      list = outer.with(keys).withoutSubqueries().with(List.of(aggregate(own), aggregate(own)));
      clauses += groupBy(keys) + (dice.percent(30) ? " HAVING " + list.of(Sort.BOOL, 1) : "");
    } else if (dice.percent(20)) {
      list =
          outer.with(from.values()).withoutSubqueries().with(Collections.nCopies(4, window(own)));
    }
    StringJoiner items = new StringJoiner(", ");
    for (int i = 0; i < sorts.size(); i++) {
      items.add(list.of(sorts.get(i), 2) + " AS c" + i);
    }
    return "SELECT %s%s %s".formatted(dice.percent(15) ? "DISTINCT " : "", items, clauses);
  }

  private String where(From from, ExpressionGenerator outer, ExpressionGenerator rows) {
    List<String> conjuncts = new ArrayList<>();
    if (!outer.values().isEmpty() && dice.percent(60)) {
      conjuncts.add(link(from.values(), outer.values(), dice.of("=", "=", "=", "<")));
    }
    if (dice.percent(50)) {
      conjuncts.add(rows.of(Sort.BOOL, 2));
    }
    return conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts);
  }

  private String link(List<Value> left, List<Value> right, String operator) {
    Value one = dice.of(left);
    List<Value> alike = right.stream().filter(value -> value.sort() == one.sort()).toList();
    return alike.isEmpty() ? "true" : one.sql() + " " + operator + " " + dice.of(alike).sql();
  }

  private String groupBy(List<Value> keys) {
    String list = keys.stream().map(Value::sql).collect(Collectors.joining(", "));
    return " GROUP BY "
        + (keys.isEmpty()
            ? "()"
            : dice.of("%s", "%s", "%s", "ROLLUP (%s)", "CUBE (%s)").formatted(list));
  }

  private Value aggregate(ExpressionGenerator rows) {
    Value value =
        dice.of(
            List.of(
                new Value("count(*)%s::integer", Sort.INT),
                new Value("count(DISTINCT <text>)%s::integer", Sort.INT),
                new Value("(sum(<int>)%s %% 100)::integer", Sort.INT),
                new Value("(sum(DISTINCT <num>)%s %% 100)", Sort.NUM),
                new Value("round(avg(<int>)%s, 2)", Sort.NUM),
                new Value("min(<int>)%s", Sort.INT),
                new Value("max(<text>)%s", Sort.TEXT),
                new Value("min(<time>)%s", Sort.TIME),
                new Value("bool_or(<bool>)%s", Sort.BOOL)));
    return new Value(
        rows.fill(value.sql().formatted(dice.percent(20) ? " FILTER (WHERE <bool>)" : ""), 1),
        value.sort());
  }

  /** Only functions and frames that give tied rows one value. */
  private Value window(ExpressionGenerator rows) {
    String function =
        dice.of("rank()", "dense_rank()", "count(<text>)", "sum(<int>)", "max(<int>)");
    String frame =
        dice.of(
            "",
            " RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING",
            " GROUPS 1 PRECEDING EXCLUDE GROUP",
            " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING");
    String partition = dice.of("", "PARTITION BY <bool> ", "PARTITION BY <text> ");
    String sql =
        "(%s OVER (%sORDER BY <int>%s%s) %% 100)::integer"
            .formatted(function, partition, dice.of("", " DESC"), frame);
    return new Value(rows.fill(sql, 1), Sort.INT);
  }

  private From from(ExpressionGenerator outer) {
    From left = item(outer, "");
    while (tablesLeft > 0 && dice.percent(45)) {
      String kind = dice.of("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
      boolean lateral = kind.matches("INNER|LEFT") && dice.percent(30);
      From right = lateral ? item(outer.with(left.values()), "LATERAL ") : item(outer, "");
      List<Value> both = Stream.concat(left.values().stream(), right.values().stream()).toList();
      // PostgreSQL runs a full join only on an equality, and of columns that it cannot fold.
      String on =
          kind.equals("FULL")
              ? left.values().getFirst().sql() + " = " + right.values().getFirst().sql()
              : link(left.values(), right.values(), dice.of("=", "=", "=", "<="));
      if (dice.percent(40)) {
        ExpressionGenerator condition =
            kind.equals("FULL") ? new ExpressionGenerator(this, both, 0) : outer.with(both);
        on +=
            (kind.equals("FULL") || dice.percent(75) ? " AND " : " OR ")
                + condition.of(Sort.BOOL, 1);
      }
      left = new From("%s %s JOIN %s ON %s".formatted(left.sql(), kind, right.sql(), on), both);
    }
    return left;
  }

  private From item(ExpressionGenerator outer, String lateral) {
    String name = newName();
    if (tablesLeft-- > 0 && dice.percent(lateral.isEmpty() ? 20 : 70)) {
      List<Sort> sorts = sorts();
      return new From(
          "%s(%s) %s".formatted(lateral, query(sorts, outer), name),
          IntStream.range(0, sorts.size())
              .mapToObj(i -> new Value(name + ".c" + i, sorts.get(i)))
              .toList());
    }
    if (dice.percent(lateral.isEmpty() ? 6 : 80)) {
      String function = dice.of("generate_series(1, <int> % 4)", "unnest(ARRAY[<int>, <int>])");
      return new From(
          "%s %s (n)".formatted(outer.withoutSubqueries().fill(function, 0), name),
          List.of(new Value(name + ".n", Sort.INT)));
    }
    return new From(dice.of(TABLES) + " " + name, columnsOf(name));
  }
}
