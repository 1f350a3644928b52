package dev.lanternfish.expr.library;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.expr.value.TimeWords;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says which expressions have the same value in any statement with the same time zone. A function
 * counts only if repeatable-functions.txt lists it.
 */
public final class Repeatable {
  static final Set<String> FUNCTIONS = readFunctions();

  private Repeatable() {}

  public static boolean isExpression(Expr expr) {
    return isPart(expr) && expr.arguments().stream().allMatch(Repeatable::isExpression);
  }

  public static boolean isCall(String function, int argumentCount) {
    // With one argument, age counts from today.
    return FUNCTIONS.contains(function) && !(function.equals("age") && argumentCount == 1);
  }

  public static boolean casts(Expr.Form form) {
    return form == Expr.Form.CAST || form == Expr.Form.ASSIGN;
  }

  /**
   * Whether a cast cannot meet a text such as 'today'.
   *
   * @param constant the value that is cast, or null if that is not known
   */
  public static boolean isCast(SqlType from, SqlType to, @Nullable Object constant) {
    return categoryOf(to) != Category.DATETIME
        || categoryOf(from) == Category.DATETIME
        || elementOf(from).kind() == Kind.INTERVAL
        || (constant != null && !TimeWords.occurIn(constant.toString()));
  }

  private static boolean isPart(Expr expr) {
    return switch (expr) {
      case Expr.ColumnRef _, Expr.Constant _ -> true;
      case Expr.Call call -> isCall(call.function(), call.arguments().size());
      case Expr.Special cast when casts(cast.form()) -> {
        Expr value = cast.arguments().getFirst();
        yield isCast(
            value.type(), cast.type(), value instanceof Expr.Constant known ? known.value() : null);
      }
      case Expr.Special _ -> true;
    };
  }

  private static Category categoryOf(SqlType type) {
    return Category.of(elementOf(type));
  }

  private static SqlType elementOf(SqlType type) {
    return type.kind() == Kind.ARRAY ? type.elementType() : type;
  }

  private static Set<String> readFunctions() {
    try {
      String list =
          Resources.toString(
              Resources.getResource(Repeatable.class, "repeatable-functions.txt"), UTF_8);
      return Set.copyOf(Splitter.on(',').trimResults(CharMatcher.whitespace()).splitToList(list));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
