package dev.lanternfish.expr.library;

import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.template.DateReader;
import dev.lanternfish.expr.template.DateTemplate;
import dev.lanternfish.expr.template.DateWriter;
import dev.lanternfish.expr.template.NumberReader;
import dev.lanternfish.expr.template.NumberTemplate;
import dev.lanternfish.expr.template.NumberWriter;
import dev.lanternfish.expr.value.Times;
import java.util.List;
import java.util.function.BiFunction;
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
                      || (row.value(0) instanceof Long timestamp && Times.isInfinite(timestamp))
                  ? null
                  : DateWriter.write(row.value(0), row.type(0), template, row.zone()));
    }
    for (String type : List.of("int4", "int8", "numeric", "float4", "float8")) {
      add(
          library,
          "to_char(" + type + ", text) text",
          NumberTemplate::parse,
          (row, template) -> NumberWriter.write(row.value(0), row.type(0).kind(), template));
    }
    add(
        library,
        "to_number(text, text) numeric",
        NumberTemplate::parse,
        (row, template) -> NumberReader.read(row.text(0), template));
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

  private static <T> void add(
      Library library,
      String declaration,
      Function<String, T> parse,
      BiFunction<Row, T, @Nullable Object> function) {
    library.addKernel(declaration, Kernel.withParsed(parse, function));
  }
}
