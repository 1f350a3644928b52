package dev.lanternfish.expr.library;

import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.template.DateReader;
import dev.lanternfish.expr.template.DateWriter;
import dev.lanternfish.expr.template.NumberTemplate;
import dev.lanternfish.expr.value.Decimals;
import java.math.BigDecimal;
import java.util.List;

/** to_char, and the functions that read what it writes. */
final class TemplateFunctions {
  private TemplateFunctions() {}

  static void declare(Library library) {
    for (String type : List.of("timestamp", "timestamptz", "interval")) {
      library.add(
          "to_char(" + type + ", text) text",
          row ->
              row.text(1).isEmpty()
                  ? null
                  : DateWriter.write(row.value(0), row.type(0), row.text(1), row.zone()));
    }
    for (String type : List.of("int4", "int8", "numeric", "float8")) {
      library.add(
          "to_char(" + type + ", text) text",
          row ->
              row.text(1).isEmpty()
                  ? ""
                  : new NumberTemplate(row.text(1)).write(exact(row.value(0))));
    }
    library.add(
        "to_number(text, text) numeric", row -> new NumberTemplate(row.text(1)).read(row.text(0)));
    library.add("to_date(text, text) date", row -> new DateReader(row.text(0), row.text(1)).date());
    library.add(
        "to_timestamp(text, text) timestamptz",
        row -> new DateReader(row.text(0), row.text(1)).instant(row.zone()));
  }

  private static BigDecimal exact(Object number) {
    return switch (number) {
      case Long whole -> BigDecimal.valueOf(whole);
      case Double real when Double.isFinite(real) -> new BigDecimal(real);
      case BigDecimal decimal -> decimal;
      default -> throw Decimals.notFinite();
    };
  }
}
