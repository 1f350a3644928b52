package dev.lanternfish.planner.load;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.load.Influence.Trait;
import java.util.List;
import java.util.Set;

/** Tells whether a value rises or falls with the columns that it is computed from. */
final class Trends {
  /** Neither is sure. */
  static final Influence UNKNOWN = Influence.of(Trait.RISING, Trait.FALLING);

  private static final String ORDER_KEEPING =
      "\\+|\\|\\||greatest|least|floor|ceil|round|timezone|extract|date(_trunc|_part|_bin)?|(to|make)_.*";

  private static final Set<Category> QUANTITIES =
      Set.of(Category.NUMBER, Category.DATETIME, Category.TIMESPAN);

  private Trends() {}

  static boolean isQuantity(Term term) {
    return QUANTITIES.contains(Category.of(term.type()));
  }

  /** Nothing for a constant, or for a term that only sorts values into kinds. */
  static Influence of(Term term, List<Influence> parts) {
    Influence all = Influence.all(parts).trend();
    List<Term> arguments = term.arguments();
    if (all.equals(Influence.NONE) || Category.of(term.type()) == Category.BOOLEAN) {
      return Influence.NONE;
    }
    if (!(term instanceof Term.Call call)) {
      return all;
    }
    return switch (call.function()) {
      case "array_position" -> Influence.NONE;
      case "-", "age" ->
          Influence.all(parts.subList(0, parts.size() - 1)).trend().and(reversed(parts.getLast()));
      case "*" -> arguments.stream().anyMatch(Trends::isPositive) ? all : UNKNOWN;
      case "/" -> isPositive(arguments.getLast()) ? all : UNKNOWN;
      // What is read out of text or JSON counts as a column itself.
      default ->
          call.function().matches(ORDER_KEEPING) || !isQuantity(arguments.getFirst())
              ? all
              : UNKNOWN;
    };
  }

  private static Influence reversed(Influence value) {
    return value.has(Trait.RISING) == value.has(Trait.FALLING)
        ? value.trend()
        : Influence.of(value.has(Trait.RISING) ? Trait.FALLING : Trait.RISING);
  }

  private static boolean isPositive(Term term) {
    return Logic.is(term, Expr.Form.CAST)
        ? isPositive(term.arguments().getFirst())
        : term instanceof Term.Literal(_, Number value) && value.doubleValue() > 0;
  }
}
