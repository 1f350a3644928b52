package dev.lanternfish.sql.parse;

import com.google.common.collect.Lists;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.GroupBy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** GROUP BY. Each element stands for a list of grouping sets, and the clause for their product. */
final class GroupByParser {
  private static final int MAX_CUBE_ELEMENTS = 12;

  private final Tokens tokens;
  private final ExpressionParser expressions;

  GroupByParser(Tokens tokens, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = queries.expressions();
  }

  GroupBy groupBy() {
    boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
    return new GroupBy(product(tokens.list(this::element)), distinct);
  }

  private List<List<Expression>> element() {
    if (tokens.accept("(", ")")) {
      return List.of(List.of());
    }
    if (tokens.accept("grouping", "sets")) {
      List<List<Expression>> sets = new ArrayList<>();
      tokens.parenthesizedList(
          () -> {
            sets.addAll(element());
            checkCount(sets.size());
            return sets;
          });
      return sets;
    }
    if (tokens.at("rollup", "(") && tokens.accept("rollup")) {
      List<List<Expression>> units = tokens.parenthesizedList(this::unit);
      checkCount(units.size() + 1);
      return IntStream.iterate(units.size(), size -> size >= 0, size -> size - 1)
          .mapToObj(size -> flatten(units.subList(0, size)))
          .toList();
    }
    if (tokens.at("cube", "(") && tokens.accept("cube")) {
      List<List<Expression>> units = tokens.parenthesizedList(this::unit);
      StatementLimits.check(units.size(), MAX_CUBE_ELEMENTS, "elements in a CUBE");
      return product(units.stream().map(unit -> List.of(unit, List.<Expression>of())).toList());
    }
    return List.of(unit());
  }

  /** One expression, or several in parentheses that are grouped together or not at all. */
  private List<Expression> unit() {
    Expression expression = expressions.expression();
    return expression instanceof Expression.Row row ? row.fields() : List.of(expression);
  }

  private static List<List<Expression>> product(List<List<List<Expression>>> factors) {
    long count = 1;
    long width = 0;
    for (List<List<Expression>> factor : factors) {
      count *= factor.size();
      width += factor.stream().mapToInt(List::size).max().orElse(0);
      checkCount(count);
    }
    StatementLimits.check(count * width, StatementLimits.MAX_TERMS, "expressions");
    return Lists.cartesianProduct(factors).stream().map(GroupByParser::flatten).toList();
  }

  private static List<Expression> flatten(List<List<Expression>> units) {
    return units.stream().flatMap(List::stream).toList();
  }

  private static void checkCount(long sets) {
    StatementLimits.check(sets, StatementLimits.MAX_GROUPING_SETS, "grouping sets");
  }
}
