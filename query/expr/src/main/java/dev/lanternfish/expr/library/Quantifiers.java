package dev.lanternfish.expr.library;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An operator with ANY or ALL over an array, named like {@code = any}. */
final class Quantifiers {
  private Quantifiers() {}

  static void declare(
      Library library,
      String operator,
      String parameters,
      Function<Row, BiPredicate<Object, Object>> test) {
    library
        .add(
            operator + " any(" + parameters + ") bool", row -> quantify(row, test.apply(row), true))
        .seesNulls();
    library
        .add(
            operator + " all(" + parameters + ") bool",
            row -> quantify(row, test.apply(row), false))
        .seesNulls();
  }

  private static @Nullable Boolean quantify(
      Row row, BiPredicate<Object, Object> test, boolean deciding) {
    Object value = row.nullable(0);
    if (!(row.nullable(1) instanceof List<?> elements)) {
      return null;
    }
    boolean sawNull = false;
    for (Object element : elements) {
      CancellationCheck.spend(1);
      if (value == null || element == null) {
        sawNull = true;
      } else if (test.test(value, element) == deciding) {
        return deciding;
      }
    }
    return sawNull ? null : !deciding;
  }
}
