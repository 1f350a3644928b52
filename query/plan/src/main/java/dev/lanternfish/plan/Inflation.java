package dev.lanternfish.plan;

import dev.lanternfish.core.expr.Expr;
import java.util.Set;

/** Which expressions can make values far larger than their inputs. */
public final class Inflation {
  private static final Set<String> FUNCTIONS =
      Set.of(
          "repeat",
          "lpad",
          "rpad",
          "format",
          "array_fill",
          "replace",
          "regexp_replace",
          "read_file");

  /** A long query is not copied for each row. */
  private static final Set<String> SEARCHES = Set.of("search", "search_bm25");

  private static final int LONG_TEXT = 512;

  private Inflation() {}

  public static boolean isPossible(Expr expression) {
    return switch (expression) {
      case Expr.Constant constant ->
          constant.value() instanceof String text && text.length() > LONG_TEXT;
      case Expr.Call call when FUNCTIONS.contains(call.function()) -> true;
      case Expr.Call call
          when SEARCHES.contains(call.function())
              && call.arguments().get(1) instanceof Expr.Constant ->
          isPossible(call.arguments().getFirst());
      default -> expression.arguments().stream().anyMatch(Inflation::isPossible);
    };
  }
}
