package dev.lanternfish.expr.library;

import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.template.DateReader;
import dev.lanternfish.expr.template.DateTemplate;
import dev.lanternfish.expr.template.DateWriter;
import dev.lanternfish.expr.template.NumberTemplate;
import dev.lanternfish.expr.value.Decimals;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** to_char, and the functions that read what it writes. */
final class TemplateFunctions {
  private TemplateFunctions() {}

  static void declare(Library library) {
    for (String type : List.of("timestamp", "timestamptz", "interval")) {
      add(
          library,
          "to_char(" + type + ", text) text",
          DateTemplate::parse,
          (row, template) ->
              template.tokens().isEmpty()
                  ? null
                  : DateWriter.write(row.value(0), row.type(0), template, row.zone()));
    }
    for (String type : List.of("int4", "int8", "numeric", "float8")) {
      add(
          library,
          "to_char(" + type + ", text) text",
          NumberTemplate::new,
          (row, template) -> template.write(exact(row.value(0))));
    }
    add(
        library,
        "to_number(text, text) numeric",
        NumberTemplate::new,
        (row, template) -> template.read(row.text(0)));
    add(
        library,
        "to_date(text, text) date",
        DateTemplate::parse,
        (row, template) -> new DateReader(row.text(0), template).date());
    add(
        library,
        "to_timestamp(text, text) timestamptz",
        DateTemplate::parse,
        (row, template) -> new DateReader(row.text(0), template).instant(row.zone()));
  }

  private interface Templated<T> {
    @Nullable Object apply(Row row, T template);
  }

  /** A template is parsed once for the rows of a batch that share it. */
  private static <T> void add(
      Library library, String declaration, Function<String, T> parse, Templated<T> function) {
    library.addKernel(
        declaration,
        batch -> {
          Map<String, T> parsed = new HashMap<>();
          return Kernel.byRow(
                  row -> function.apply(row, parsed.computeIfAbsent(row.text(1), parse)))
              .apply(batch);
        });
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
