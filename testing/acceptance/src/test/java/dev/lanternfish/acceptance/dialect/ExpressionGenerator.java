package dev.lanternfish.acceptance.dialect;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Random expressions of a given sort, over the columns that are in scope. */
record ExpressionGenerator(QueryGenerator queries, List<Value> values, int subqueryDepth) {
  private static final Pattern HOLE = Pattern.compile("<(int|num|text|bool|date|time)>");

  /** A column, or anything else that may stand where a column may. */
  record Value(String sql, Sort sort) {}

  ExpressionGenerator with(List<Value> more) {
    return new ExpressionGenerator(
        queries, Stream.concat(values.stream(), more.stream()).toList(), subqueryDepth);
  }

  ExpressionGenerator withoutSubqueries() {
    return new ExpressionGenerator(queries, values, 0);
  }

  String of(Sort sort, int depth) {
    Dice dice = queries.dice();
    if (subqueryDepth > 0 && dice.percent(sort == Sort.BOOL ? 20 : 5)) {
      return subquery(sort);
    }
    if (depth > 0 && dice.percent(sort == Sort.BOOL ? 90 : 55)) {
      return fill(sort.template(dice), depth - 1);
    }
    List<Value> fitting = values.stream().filter(value -> value.sort() == sort).toList();
    return fitting.isEmpty() || dice.percent(20) ? sort.literal(dice) : dice.of(fitting).sql();
  }

  String fill(String template, int depth) {
    return HOLE.matcher(template)
        .replaceAll(
            hole ->
                Matcher.quoteReplacement(
                    of(Sort.valueOf(hole.group(1).toUpperCase(Locale.ROOT)), depth)));
  }

  private String subquery(Sort sort) {
    Dice dice = queries.dice();
    ExpressionGenerator outer = new ExpressionGenerator(queries, values, subqueryDepth - 1);
    if (sort != Sort.BOOL) {
      String query = queries.query(List.of(sort), outer);
      return dice.percent(50)
          ? "(SELECT %s(c0) FROM (%s) %s)"
              .formatted(dice.of("min", "max"), query, queries.newName())
          : "(SELECT c0 FROM (%s) %s ORDER BY 1 LIMIT 1)".formatted(query, queries.newName());
    }
    Sort compared = dice.of(List.of(Sort.INT, Sort.INT, Sort.TEXT, Sort.NUM));
    String query = queries.query(List.of(compared), outer);
    return dice.percent(35)
        ? "(%sEXISTS (%s))".formatted(dice.of("", "NOT "), query)
        : "(%s %s (%s))"
            .formatted(
                outer.of(compared, 1), dice.of("IN", "IN", "NOT IN", "< ANY", ">= ALL"), query);
  }
}
