package dev.lanternfish.planner.algebra;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Writes and recognises "the first few rows of each partition". */
public final class RowNumbers {
  /** The window functions that give tied rows one value. */
  public static final Set<String> RANKS = Set.of("rank", "dense_rank", "percent_rank", "cume_dist");

  private static final String FUNCTION = "row_number";

  private RowNumbers() {}

  /** Adds each row's number within its partition. */
  public static Rel.Window add(
      Rel input, List<Term> partitionBy, List<Ordering> order, Variable number) {
    return new Rel.Window(
        input,
        partitionBy,
        order,
        List.of(new Rel.WindowValue(number, FUNCTION, List.of(), null, Rel.Frame.DEFAULT)));
  }

  /** Whether the window does nothing but number its rows. */
  public static boolean areAllOf(Rel.Window window) {
    return window.calls().stream().allMatch(call -> call.function().equals(FUNCTION));
  }

  private static boolean numbersOrRanks(Rel.Window window) {
    Set<String> functions =
        window.orderBy().isEmpty() ? Set.of(FUNCTION) : Set.of(FUNCTION, "rank");
    return window.calls().stream().allMatch(call -> functions.contains(call.function()));
  }

  /**
   * The highest number that passes a condition, if the window only numbers or ranks its rows.
   * Otherwise {@link Limit#ALL}.
   */
  public static long highestKept(Rel.Window window, Term condition) {
    long highest = Limit.ALL;
    for (Term.Call test : upperBounds(window, condition)) {
      if (test.arguments().getLast() instanceof Term.Literal(_, Long bound)) {
        highest = Math.min(highest, test.function().equals("<") ? Math.max(bound, 1) - 1 : bound);
      }
    }
    return Math.max(highest, 1);
  }

  /** An integer that no passing number exceeds, and that follows from the partition's keys. */
  public static Optional<Term> boundOfPartition(Rel.Window window, Term condition) {
    return bounds(window, condition)
        .filter(
            bound ->
                Terms.variables(bound).stream()
                    .allMatch(
                        used -> window.partitionBy().contains(used) && !used.type().hasSpellings()))
        .findFirst();
  }

  /** Integers that no passing number exceeds. Each is NULL where it would fail. */
  public static Stream<Term> bounds(Rel.Window window, Term condition) {
    return upperBounds(window, condition).stream()
        .map(test -> test.arguments().getLast())
        .filter(
            bound ->
                Set.of(SqlType.INTEGER, SqlType.BIGINT).contains(bound.type())
                    && !Terms.hasCalls(bound)
                    && !Terms.isVolatile(bound))
        .map(Terms::orNull);
  }

  private static List<Term.Call> upperBounds(Rel.Window window, Term condition) {
    List<Term.Call> tests = new ArrayList<>();
    for (Term conjunct : Logic.conjuncts(condition)) {
      if (numbersOrRanks(window)
          && conjunct instanceof Term.Call test
          && Set.of("<", "<=", "=").contains(test.function())
          && test.arguments().getFirst() instanceof Variable number
          && Rels.defined(window).contains(number)) {
        tests.add(test);
      }
    }
    return tests;
  }
}
