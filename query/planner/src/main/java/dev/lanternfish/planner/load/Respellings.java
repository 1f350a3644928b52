package dev.lanternfish.planner.load;

import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.logical.Term;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Knows the calls with which a statement says for itself how a date or a number is written. */
final class Respellings {
  private static final int SHORTEST_DATE = "1.2.26".length();
  private static final Set<String> DATE_MARKS = Set.of(".", "/", "-");

  private Respellings() {}

  /** Whether a cast of the call's result no longer sees what was doubtful in its argument. */
  static boolean settles(Term.Call call, Category target) {
    return target == Category.NUMBER ? handlesPoint(call) : takesDateApart(call);
  }

  private static boolean handlesPoint(Term.Call call) {
    return literal(call, 1) instanceof String text
        && switch (call.function()) {
          case "replace", "split_part", "string_to_array" -> text.equals(".");
          case "translate" -> text.contains(".");
          case "regexp_replace" ->
              text.equals("\\.")
                  || (text.startsWith("[") && text.startsWith("[^") != text.contains("."));
          default -> false;
        };
  }

  private static boolean takesDateApart(Term.Call call) {
    return switch (call.function()) {
      case "left", "right" -> isShort(literal(call, 1));
      case "substr", "substring" ->
          isShort(literal(call, 2))
              || (literal(call, 1) instanceof Number from && from.longValue() > 1);
      case "split_part", "string_to_array" ->
          literal(call, 1) instanceof String mark && DATE_MARKS.contains(mark);
      case "regexp_replace" -> literal(call, 2) instanceof String with && with.contains("\\2");
      case "regexp_match" ->
          literal(call, 1) instanceof String groups
              && groups.indexOf('(') != groups.lastIndexOf('(');
      default -> false;
    };
  }

  private static boolean isShort(@Nullable Object length) {
    return length instanceof Number n && n.longValue() >= 0 && n.longValue() < SHORTEST_DATE;
  }

  private static @Nullable Object literal(Term.Call call, int index) {
    return index < call.arguments().size()
            && call.arguments().get(index) instanceof Term.Literal literal
        ? literal.value()
        : null;
  }
}
