package dev.lanternfish.planner.cost;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What a relation is expected to hold. */
public record Estimate(double rows, Map<Variable, Values> columns) {
  /** The most that one task is given to hold of a join's side, where there is a choice. */
  public static final double MAX_HELD_BYTES = 64 << 20;

  private static final double MAX_SPILLED_BYTES = 4L << 30;

  /** A spilled join reads about this much, a few times over, while the quota allows one call. */
  private static final double BYTES_FOR_A_CALL = 1_000;

  private static final double FIXED_WIDTH_BYTES = 8;
  private static final double GUESSED_TEXT_BYTES = 100;

  public enum Basis {
    /** A table's bounds, or a sample that showed every value. */
    COUNT,
    /** A table's column with too many values to count. */
    MANY,
    /** The values are computed, and may be far fewer. */
    GUESS
  }

  /**
   * The values of one column, as its table has them before any filter.
   *
   * @param distinct at most; the table's rows if nothing better is known
   * @param basis what {@code distinct} rests on
   * @param tableRows the rows of the table that the column comes from
   * @param min NaN if unknown, as is {@code max}
   * @param elements the mean length of an array, or NaN
   */
  public record Values(
      double distinct,
      Basis basis,
      double tableRows,
      double nullFraction,
      double bytes,
      double min,
      double max,
      Map<String, Double> shares,
      double elements) {
    static final Values NULLS =
        new Values(1, Basis.GUESS, 1, 1, 0, Double.NaN, Double.NaN, Map.of(), Double.NaN);

    Values withElements(double count) {
      return new Values(distinct, basis, tableRows, nullFraction, bytes, min, max, shares, count);
    }

    public boolean isAlwaysNull() {
      return nullFraction == 1;
    }

    /** Values that no table's statistics describe. */
    static Values derived(double distinct, double tableRows, double bytes) {
      return new Values(
          distinct, Basis.GUESS, tableRows, 0, bytes, Double.NaN, Double.NaN, Map.of(), Double.NaN);
    }

    static Values ids(double rows) {
      return new Values(
          Math.max(rows, 1),
          Basis.COUNT,
          Math.max(rows, 1),
          0,
          2 * FIXED_WIDTH_BYTES,
          Double.NaN,
          Double.NaN,
          Map.of(),
          Double.NaN);
    }

    static Values unknown(SqlType type, double rows) {
      boolean wide =
          type.layout() == Layout.ARRAY
              || (type.layout() == Layout.BYTES && type.kind() != Kind.NUMERIC);
      return derived(rows, rows, wide ? GUESSED_TEXT_BYTES : FIXED_WIDTH_BYTES);
    }
  }

  public Values of(Term term) {
    Values guess = Values.unknown(term.type(), Math.max(rows, 1));
    if (term instanceof Variable variable) {
      return columns.getOrDefault(variable, guess);
    }
    if (term instanceof Term.Literal literal) {
      double bytes =
          literal.value() == null || guess.bytes == FIXED_WIDTH_BYTES
              ? FIXED_WIDTH_BYTES
              : literal.value().toString().length();
      return Values.derived(1, 1, bytes)
          .withElements(literal.value() instanceof List<?> array ? array.size() : Double.NaN);
    }
    List<Values> parts = term.arguments().stream().map(this::of).toList();
    if (parts.isEmpty()) {
      return guess;
    }
    double tableRows = parts.stream().mapToDouble(Values::tableRows).max().orElseThrow();
    double distinct =
        Math.min(
            parts.stream().mapToDouble(Values::distinct).reduce(1, (a, b) -> a * b),
            Math.max(tableRows, rows));
    if (term instanceof Term.Call(String operator, List<Term> operands, _)
        && operator.equals("/")
        && term.type().layout() == Layout.LONG
        && operands.getLast() instanceof Term.Literal(_, Long divisor)
        && divisor > 0) {
      distinct =
          Math.min(
              distinct,
              Double.isNaN(parts.getFirst().max)
                  ? distinct
                  : (parts.getFirst().max - parts.getFirst().min) / divisor + 1);
    }
    if (term.type().equals(SqlType.BOOLEAN)) {
      distinct = Math.min(distinct, 2);
    } else if (Logic.is(term, Expr.Form.CASE)) {
      double results =
          IntStream.range(0, parts.size())
              .filter(i -> i % 2 == 1 || i == parts.size() - 1)
              .mapToDouble(i -> parts.get(i).distinct)
              .sum();
      distinct = Math.min(results, Math.max(tableRows, rows));
    }
    double bytes =
        guess.bytes == FIXED_WIDTH_BYTES
            ? FIXED_WIDTH_BYTES
            : parts.stream().mapToDouble(Values::bytes).sum();
    return Values.derived(distinct, tableRows, bytes).withElements(elementsOf(term, parts));
  }

  /** An array that is made of values and other arrays has at most all their elements. */
  private static double elementsOf(Term term, List<Values> parts) {
    boolean joins =
        Logic.is(term, Expr.Form.ARRAY)
            || Logic.is(term, Expr.Form.COALESCE)
            || (term instanceof Term.Call call && call.function().equals("||"));
    if (term.type().layout() != Layout.ARRAY || !joins) {
      return Logic.is(term, Expr.Form.CAST) ? parts.getFirst().elements : Double.NaN;
    }
    return IntStream.range(0, parts.size())
        .mapToDouble(
            i ->
                term.arguments().get(i).type().layout() == Layout.ARRAY ? parts.get(i).elements : 1)
        .sum();
  }

  public double bytes(Collection<Variable> variables) {
    return rows
        * Math.max(1, variables.stream().mapToDouble(variable -> of(variable).bytes()).sum());
  }

  /** Whether to bring these rows to one task, and its disk, so that a LIMIT can spare the calls. */
  public boolean isWorthHolding(Collection<Variable> variables, double calls) {
    return bytes(variables)
        <= Math.clamp(calls * BYTES_FOR_A_CALL, MAX_HELD_BYTES, MAX_SPILLED_BYTES);
  }

  /**
   * How many different combinations the terms have in these rows. Those from one table have no more
   * than it has rows.
   */
  public double distinct(List<Term> terms) {
    Map<Double, Double> byTable = new HashMap<>();
    terms.stream()
        .map(this::of)
        .forEach(
            values ->
                byTable.merge(
                    values.tableRows,
                    values.distinct,
                    (a, b) -> Math.min(a * b, Math.max(values.tableRows, Math.max(a, b)))));
    return Math.min(rows, byTable.values().stream().reduce(1.0, (a, b) -> a * b));
  }

  Estimate withRows(double newRows) {
    return new Estimate(newRows, columns);
  }

  Estimate with(Map<Variable, Values> more) {
    Map<Variable, Values> all = new HashMap<>(columns);
    all.putAll(more);
    return new Estimate(rows, all);
  }
}
