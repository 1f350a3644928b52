package dev.lanternfish.expr.library;

import com.google.common.primitives.Ints;
import dev.lanternfish.core.Effort;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.function.SetFunction;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.JsonCursor;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.JsonText.Part;
import dev.lanternfish.expr.value.JsonText.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looking into json and jsonb. */
final class JsonReading {
  private JsonReading() {}

  static void declare(Library library) {
    for (String type : List.of("json", "jsonb")) {
      boolean unique = type.equals("jsonb");
      Map<String, Function<Row, @Nullable String>> lookups =
          Map.of(
              "->(J, text)",
              row -> member(row.text(0), row.text(1), unique),
              // A jsonb scalar counts as an array of one.
              "->(J, int4)",
              row ->
                  element(
                      type.equals("jsonb") && !JsonText.isContainer(row.text(0))
                          ? "[" + row.text(0) + "]"
                          : row.text(0),
                      row.integer(1)),
              "#>(J, text[])",
              row -> follow(row.text(0), row.array(1), unique),
              "J_extract_path(J, text...)",
              row ->
                  follow(
                      row.text(0),
                      IntStream.range(1, row.count()).mapToObj(row::text).toList(),
                      unique));
      lookups.forEach(
          (call, lookup) -> {
            library.add((call + " J").replace("J", type), lookup::apply);
            String asText =
                call.replace(">(", ">>(").replace("path(", "path_text(").replace("J", type);
            library.add(
                asText + " text",
                row -> lookup.apply(row) instanceof String json ? JsonText.unquote(json) : null);
          });
      BiConsumer<String, SetFunction> addSet =
          (declaration, function) -> library.addSet(declaration.replace("J", type), function);
      addSet.accept(
          "J_array_elements(J) value:J", row -> parts(row, Shape.ARRAY).stream().map(Part::json));
      addSet.accept("J_array_elements_text(J) value:text", row -> texts(parts(row, Shape.ARRAY)));
      addSet.accept(
          "J_object_keys(J) text", row -> parts(row, Shape.OBJECT).stream().map(Part::key));
      addSet.accept(
          "J_each(J) key:text,value:J",
          row -> parts(row, Shape.OBJECT).stream().map(part -> List.of(part.key(), part.json())));
      addSet.accept(
          "J_each_text(J) key:text,value:text",
          row ->
              parts(row, Shape.OBJECT).stream()
                  .map(part -> Arrays.asList(part.key(), JsonText.unquote(part.json()))));
      library.add("record_field(" + type + ", text, text) text", JsonReading::recordField);
      library.add(
          "J_array_length(J) int4".replace("J", type), row -> parts(row, Shape.ARRAY).size());
      library.add(
          "J_typeof(J) text".replace("J", type),
          row -> JsonText.shape(row.text(0)).name().toLowerCase(Locale.ROOT));
    }
    library.add("@>(jsonb, jsonb) bool", row -> contains(row.text(0), row.text(1)));
    library.add("<@(jsonb, jsonb) bool", row -> contains(row.text(1), row.text(0)));
    library.add("?(jsonb, text) bool", row -> keys(row.text(0)).contains(row.text(1)));
    for (String type : List.of("text", "json", "jsonb")) {
      library.add("is json(" + type + ", text) bool", row -> isJson(row.text(0), row.text(1)));
    }
    library.add("?|(jsonb, text[]) bool", row -> hasKeys(row, true));
    library.add("?&(jsonb, text[]) bool", row -> hasKeys(row, false));
    Map.of("jsonb_exists", "?", "jsonb_exists_any", "?|", "jsonb_exists_all", "?&")
        .forEach(library::alias);
    library.add("jsonb_contains(jsonb, jsonb) bool", row -> contains(row.text(0), row.text(1)));
  }

  /** A stream with no steps is much cheaper to read one value at a time. */
  private static Stream<@Nullable String> texts(List<Part> parts) {
    List<@Nullable String> texts = new ArrayList<>(parts.size());
    parts.forEach(part -> texts.add(JsonText.unquote(part.json())));
    return texts.stream();
  }

  private static boolean isJson(String text, String wanted) {
    return Errors.isValidInput(() -> JsonText.validate(text))
        && switch (wanted) {
          case "value" -> true;
          case "scalar" -> !JsonText.isContainer(text);
          default -> JsonText.shape(text).name().equalsIgnoreCase(wanted);
        };
  }

  /**
   * The text that a column of json_to_record is read from. Its form is "text", "json" or "array".
   */
  private static @Nullable String recordField(Row row) {
    if (JsonText.shape(row.text(0)) != Shape.OBJECT) {
      throw Errors.invalidParameter("the JSON value is not an object");
    }
    String json = member(row.text(0), row.text(1), false);
    if (json == null || JsonText.shape(json) == Shape.NULL) {
      return null;
    }
    if (!row.text(2).equals("array") || JsonText.shape(json) == Shape.STRING) {
      return row.text(2).equals("json") ? json : JsonText.unquote(json);
    }
    if (JsonText.shape(json) != Shape.ARRAY) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "expected JSON array");
    }
    List<String> elements = JsonText.parts(json).stream().map(Part::json).toList();
    if (elements.stream().anyMatch(element -> JsonText.shape(element) == Shape.ARRAY)) {
      throw SqlException.unsupported("an array of more than one dimension");
    }
    return TextFormat.format(
        SqlType.arrayOf(SqlType.TEXT),
        elements.stream().map(JsonText::unquote).toList(),
        row.zone());
  }

  private static List<Part> parts(Row row, Shape wanted) {
    if (JsonText.shape(row.text(0)) != wanted) {
      throw Errors.invalidParameter(
          "the JSON value is not an " + wanted.name().toLowerCase(Locale.ROOT));
    }
    return JsonText.parts(row.text(0));
  }

  /** Of equal keys the last counts, so only where keys are unique does the first end the search. */
  private static @Nullable String member(String json, String key, boolean unique) {
    String last = null;
    if (JsonText.shape(json) == Shape.OBJECT) {
      for (JsonCursor part = new JsonCursor(json); (last == null || !unique) && part.next(); ) {
        last = part.hasKey(key) ? part.value() : last;
      }
    }
    return last;
  }

  /** A negative index counts from the end. */
  private static @Nullable String element(String json, int index) {
    List<Part> elements = JsonText.shape(json) == Shape.ARRAY ? JsonText.parts(json) : List.of();
    int position = index < 0 ? index + elements.size() : index;
    return position >= 0 && position < elements.size() ? elements.get(position).json() : null;
  }

  private static @Nullable String follow(String json, List<?> path, boolean unique) {
    String current = json.strip();
    for (Object step : path) {
      if (current == null || !(step instanceof String key)) {
        return null;
      }
      Integer index = JsonText.shape(current) == Shape.ARRAY ? Ints.tryParse(key) : null;
      current = index == null ? member(current, key, unique) : element(current, index);
    }
    return current;
  }

  /** Whether it has any of the keys, or else all of them. */
  private static boolean hasKeys(Row row, boolean any) {
    Set<String> keys = keys(row.text(0));
    for (Object key : row.array(1)) {
      if (key != null && keys.contains(key) == any) {
        return any;
      }
    }
    return !any;
  }

  /** An object's keys, an array's strings, or a string itself. */
  private static Set<String> keys(String json) {
    Shape shape = JsonText.shape(json);
    Set<String> keys = new HashSet<>();
    for (JsonCursor part = new JsonCursor(shape == Shape.STRING ? "[" + json + "]" : json);
        part.next(); ) {
      Effort.spend(2 * Effort.OBJECT_BYTES);
      if (shape == Shape.OBJECT) {
        keys.add(part.key());
      } else if (part.isString()) {
        keys.add(part.string());
      }
    }
    return keys;
  }

  /** Only at the top does an array contain a bare scalar. */
  private static boolean contains(String outer, String inner) {
    boolean scalar = !JsonText.isContainer(inner);
    return containsAlike(
        outer, scalar && JsonText.shape(outer) == Shape.ARRAY ? "[" + inner + "]" : inner);
  }

  private static boolean containsAlike(String outer, String inner) {
    Shape shape = JsonText.shape(outer);
    if (shape != JsonText.shape(inner)) {
      return false;
    }
    if (shape != Shape.OBJECT && shape != Shape.ARRAY) {
      // Only a number has two spellings in a jsonb, and only with a point.
      boolean respelled = shape == Shape.NUMBER && (outer.contains(".") || inner.contains("."));
      return respelled ? JsonText.compare(outer, inner) == 0 : outer.equals(inner);
    }
    for (JsonCursor wanted = new JsonCursor(inner); wanted.next(); ) {
      if (!hasPart(outer, wanted.key(), wanted.value())) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasPart(String outer, String key, String value) {
    for (JsonCursor part = new JsonCursor(outer); part.next(); ) {
      if (part.hasKey(key)) {
        boolean found = containsAlike(part.value(), value);
        if (found || !key.isEmpty()) {
          return found;
        }
      }
    }
    return false;
  }
}
