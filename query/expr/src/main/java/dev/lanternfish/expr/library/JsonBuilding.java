package dev.lanternfish.expr.library;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.JsonValues;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Overload;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.JsonText.Shape;
import dev.lanternfish.expr.value.Texts;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Making json and jsonb. */
final class JsonBuilding {

  private JsonBuilding() {}

  static void declare(Library library) {
    for (String type : List.of("json", "jsonb")) {
      add(library, type, "to_J(typed)", row -> toJson(row, 0));
      add(
              library,
              type,
              "J_build_array(any?...)",
              row ->
                  Texts.join(
                      IntStream.range(0, row.count()).mapToObj(i -> toJson(row, i)),
                      ", ",
                      "[",
                      "]"))
          .seesNulls();
      add(library, type, "J_build_object(any?...)", row -> object(row, type)).seesNulls();
      add(library, type, "J_object(text[], text[]?)", JsonBuilding::fromTexts);
    }

    library.add("array_to_json(T[]) json", row -> toJson(row, 0));
    library.add("jsonb_pretty(jsonb) text", row -> pretty(row.text(0), "\n"));
  }

  /** Declares a function that returns the type, for which J stands in the call. */
  static Overload add(Library library, String type, String call, Function<Row, String> function) {
    return library.add(
        (call + " J").replace("J", type),
        row -> type.equals("json") ? function.apply(row) : JsonText.normalize(function.apply(row)));
  }

  private static String toJson(Row row, int index) {
    return JsonValues.toJson(row.nullable(index), row.type(index), row.zone());
  }

  private static String object(Row row, String type) {
    if (row.count() % 2 != 0) {
      throw Errors.invalidParameter("argument list must have even number of elements");
    }
    return Texts.join(
        IntStream.range(0, row.count() / 2)
            .mapToObj(
                i ->
                    JsonValues.toKey(type, row.nullable(2 * i), row.type(2 * i), row.zone())
                        + " : "
                        + toJson(row, 2 * i + 1)),
        ", ",
        "{",
        "}");
  }

  /** An object of strings, from keys and values that alternate or come in two arrays. */
  private static String fromTexts(Row row) {
    List<?> texts = row.array(0);
    boolean apart = row.count() > 1;
    if (apart ? texts.size() != row.array(1).size() : texts.size() % 2 != 0) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "each key must have one value");
    }
    return Texts.join(
        IntStream.range(0, apart ? texts.size() : texts.size() / 2)
            .mapToObj(
                i ->
                    JsonValues.toKey(texts.get(apart ? i : 2 * i), SqlType.TEXT, row.zone())
                        + " : "
                        + JsonValues.toJson(
                            apart ? row.array(1).get(i) : texts.get(2 * i + 1),
                            SqlType.TEXT,
                            row.zone())),
        ", ",
        "{",
        "}");
  }

  private static String pretty(String json, String lineStart) {
    if (!JsonText.isContainer(json)) {
      return json;
    }
    boolean object = JsonText.shape(json) == Shape.OBJECT;
    String inner = lineStart + "    ";
    return Texts.join(
        JsonText.parts(json).stream()
            .map(
                part ->
                    inner
                        + (object ? JsonText.quote(part.key()) + ": " : "")
                        + pretty(part.json(), inner)),
        ",",
        object ? "{" : "[",
        lineStart + (object ? "}" : "]"));
  }
}
