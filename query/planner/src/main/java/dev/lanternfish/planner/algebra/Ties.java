package dev.lanternfish.planner.algebra;

import dev.lanternfish.expr.Functions;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Rows that an order does not tell apart, of which two runs may pick different ones. */
public final class Ties {
  private static final Set<String> SAME_FOR_TIES =
      Set.of("rank", "dense_rank", "percent_rank", "cume_dist");

  private Ties() {}

  /** Whether two runs give the same rows. */
  public static boolean isRepeatable(Rel rel) {
    return !Rels.anyTerm(rel, Terms::isVolatile)
        && Rels.nodes(rel).stream().noneMatch(Ties::seesTies);
  }

  /** Whether two runs give the same rows once it has been through {@link #broken}. */
  public static boolean canBeBroken(Rel rel) {
    return !Rels.anyTerm(rel, Terms::isVolatile)
        && Rels.nodes(rel).stream()
            .noneMatch(
                node ->
                    node instanceof Rel.Window window && seesTies(window) && !countsRows(window));
  }

  private static boolean seesTies(Rel node) {
    return switch (node) {
      case Rel.Limit _, Rel.FirstPassing _ -> true;
      case Rel.Window window ->
          window.calls().stream()
              .anyMatch(
                  call ->
                      Functions.goesByPosition(call.function())
                          || call.function().endsWith("_agg")
                          || call.function().endsWith("_value")
                          || call.frame().unit() == Window.Unit.ROWS);
      default -> false;
    };
  }

  /**
   * Makes LIMITs and window functions pick the same rows on each run, by ordering ties on all
   * columns.
   */
  public static Rel broken(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            switch (node) {
              case Rel.Limit limit -> {
                Rel input = limit.input() instanceof Rel.Sort sort ? sort.input() : limit.input();
                List<Ordering> order = total(Rels.order(limit.input()), input);
                yield order.isEmpty() ? limit : Rels.withInput(limit, new Rel.Sort(input, order));
              }
              case Rel.Window window when countsRows(window) ->
                  new Rel.Window(
                      window.input(),
                      window.partitionBy(),
                      total(window.orderBy(), window.input()),
                      window.calls());
              case Rel.FirstPassing first when !first.withTies() ->
                  new Rel.FirstPassing(
                      first.input(),
                      first.condition(),
                      first.partitionBy(),
                      total(first.orderBy(), first.input()),
                      first.count(),
                      false);
              default -> node;
            });
  }

  private static boolean countsRows(Rel.Window window) {
    return window.calls().stream().allMatch(Ties::countsRows);
  }

  /**
   * Whether the function goes by positions alone, so that a finer order gives one of its right
   * answers.
   */
  private static boolean countsRows(Rel.WindowValue call) {
    return Functions.goesByPosition(call.function())
        || (call.frame().unit() == Window.Unit.ROWS
            && !SAME_FOR_TIES.contains(call.function())
            && call.frame().exclusion() == Window.Exclusion.NO_OTHERS);
  }

  private static List<Ordering> total(List<Ordering> order, Rel input) {
    // An answer follows from the other columns, and sorting by it would ask about every row.
    Set<Variable> answers = Rels.answers(input);
    List<Term> sorted = order.stream().map(Ordering::value).toList();
    Stream<Ordering> ties =
        Rels.variables(input).stream()
            .filter(variable -> !sorted.contains(variable) && !answers.contains(variable))
            .map(Ordering::ascending);
    return Stream.concat(order.stream(), ties).toList();
  }
}
