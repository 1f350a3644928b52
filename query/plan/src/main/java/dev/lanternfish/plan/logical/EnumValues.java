package dev.lanternfish.plan.logical;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.Set;

/** How the labels of another database's enums, which are texts here, pass through expressions. */
public final class EnumValues {
  /** These only choose among their arguments' texts, or arrange them. */
  private static final Set<String> PASS_ALL =
      Set.of(
          "any_value",
          "array_agg",
          "array_append",
          "array_cat",
          "array_fill",
          "array_get",
          "array_prepend",
          "array_replace",
          "array_sample",
          "array_shuffle",
          "array_slice",
          "first_value",
          "greatest",
          "lag",
          "last_value",
          "lead",
          "least",
          "max",
          "min",
          "mode",
          "nth_value",
          "percentile_disc",
          "trim_array",
          "unnest");

  private static final Set<String> PASS_FIRST = Set.of("array_remove", "nullif");
  private static final Set<Expr.Form> PASSING_FORMS =
      Set.of(Expr.Form.ARRAY, Expr.Form.CASE, Expr.Form.COALESCE);
  private static final SqlType TEXTS = SqlType.arrayOf(SqlType.TEXT);

  private EnumValues() {}

  public static boolean canHoldLabels(Term term) {
    return term.type().equals(SqlType.TEXT) || term.type().equals(TEXTS);
  }

  /** The parts of a term whose texts it gives unchanged. */
  public static List<Term> sources(Term term) {
    return switch (term) {
      case Term.Call call -> sources(call, call.function(), call.arguments());
      case Term.Special special when PASSING_FORMS.contains(special.form()) ->
          texts(term, special.arguments());
      case Term.Subquery subquery -> texts(term, List.of(subquery.value()));
      case Term.Let let -> texts(term, List.of(let.body()));
      default -> List.of();
    };
  }

  /** The same for the result of any kind of function. */
  public static List<Term> sources(Term result, String function, List<Term> arguments) {
    if (PASS_FIRST.contains(function)) {
      return texts(result, arguments.subList(0, 1));
    }
    return PASS_ALL.contains(function) || (function.equals("||") && result.type().equals(TEXTS))
        ? texts(result, arguments)
        : List.of();
  }

  private static List<Term> texts(Term result, List<Term> parts) {
    return canHoldLabels(result)
        ? parts.stream().filter(EnumValues::canHoldLabels).toList()
        : List.of();
  }

  /** False if the term is known to give no label. */
  public static boolean mayBeIn(Term term) {
    return term instanceof Variable variable
        ? canHoldLabels(term) && variable.mayHoldLabels()
        : sources(term).stream().anyMatch(EnumValues::mayBeIn);
  }
}
