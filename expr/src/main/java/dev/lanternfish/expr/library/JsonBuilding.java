package dev.lanternfish.expr.library;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Overload;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.JsonText.Part;
import dev.lanternfish.expr.value.JsonText.Shape;
import dev.lanternfish.expr.value.JsonValues;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Making and changing json and jsonb. */
final class JsonBuilding {
  /** What is done where a path ends. The index may lie outside the parts. */
  private interface Edit {
    void apply(Shape shape, List<Part> parts, int index, String key);
  }

  private static final Edit REMOVAL =
      (_, parts, index, _) -> {
        if (isIn(parts, index)) {
          parts.remove(index);
        }
      };

  private JsonBuilding() {}

  static void declare(Library library) {
    for (String type : List.of("json", "jsonb")) {
      add(library, type, "to_J(typed)", row -> toJson(row, 0));
      add(
              library,
              type,
              "J_build_array(any?...)",
              row ->
                  IntStream.range(0, row.count())
                      .mapToObj(i -> toJson(row, i))
                      .collect(Collectors.joining(", ", "[", "]")))
          .seesNulls();
      add(library, type, "J_build_object(any?...)", JsonBuilding::object).seesNulls();
      add(library, type, "J_object(text[], text[]?)", JsonBuilding::fromTexts);
      add(library, type, "J_strip_nulls(J)", row -> stripNulls(row.text(0).strip()));
    }
    add(library, "jsonb", "||(jsonb, jsonb)", row -> concat(row.text(0), row.text(1)));
    add(library, "jsonb", "-(jsonb, text)", row -> without(row.text(0), List.of(row.text(1))));
    add(library, "jsonb", "-(jsonb, text[])", row -> without(row.text(0), row.array(1)));
    add(library, "jsonb", "-(jsonb, int4)", JsonBuilding::withoutElement);
    add(
        library,
        "jsonb",
        "#-(jsonb, text[])",
        row -> edit(container(row.text(0)), row.array(1), REMOVAL));
    add(
        library,
        "jsonb",
        "jsonb_set(jsonb, text[], jsonb, bool?)",
        row ->
            edit(
                container(row.text(0)),
                row.array(1),
                replacement(row.text(2), row.count() < 4 || row.bool(3))));
    add(library, "jsonb", "jsonb_concat(jsonb, jsonb)", row -> concat(row.text(0), row.text(1)));
    add(
        library,
        "jsonb",
        "jsonb_insert(jsonb, text[], jsonb, bool?)",
        row ->
            edit(
                container(row.text(0)),
                row.array(1),
                insertion(row.text(2), row.count() > 3 && row.bool(3))));
    library.add("array_to_json(T[]) json", row -> toJson(row, 0));
    library.add("jsonb_pretty(jsonb) text", row -> pretty(row.text(0), "\n"));
  }

  /** Declares a function that returns the type, for which J stands in the call. */
  private static Overload add(
      Library library, String type, String call, Function<Row, String> function) {
    return library.add(
        (call + " J").replace("J", type),
        row -> type.equals("json") ? function.apply(row) : JsonText.normalize(function.apply(row)));
  }

  private static String toJson(Row row, int index) {
    return JsonValues.toJson(row.nullable(index), row.type(index), row.zone());
  }

  private static String object(Row row) {
    if (row.count() % 2 != 0) {
      throw Errors.invalidParameter("argument list must have even number of elements");
    }
    return IntStream.range(0, row.count() / 2)
        .mapToObj(
            i ->
                JsonValues.toKey(row.nullable(2 * i), row.type(2 * i), row.zone())
                    + " : "
                    + toJson(row, 2 * i + 1))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  /** An object of strings, from keys and values that alternate or come in two arrays. */
  private static String fromTexts(Row row) {
    List<?> texts = row.array(0);
    boolean apart = row.count() > 1;
    if (apart ? texts.size() != row.array(1).size() : texts.size() % 2 != 0) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "each key must have one value");
    }
    return IntStream.range(0, apart ? texts.size() : texts.size() / 2)
        .mapToObj(
            i ->
                JsonValues.toKey(texts.get(apart ? i : 2 * i), SqlType.TEXT, row.zone())
                    + " : "
                    + JsonValues.toJson(
                        apart ? row.array(1).get(i) : texts.get(2 * i + 1),
                        SqlType.TEXT,
                        row.zone()))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  private static String container(String json) {
    if (!JsonText.isContainer(json)) {
      throw Errors.invalidParameter("cannot change a part of a scalar");
    }
    return json;
  }

  private static String assemble(Shape shape, Stream<Part> parts) {
    return shape == Shape.ARRAY
        ? parts.map(Part::json).collect(Collectors.joining(",", "[", "]"))
        : parts
            .map(part -> JsonText.quote(part.key()) + ":" + part.json())
            .collect(Collectors.joining(",", "{", "}"));
  }

  private static String stripNulls(String json) {
    Shape shape = JsonText.shape(json);
    if (shape == Shape.STRING) {
      return JsonText.normalize(json);
    }
    return !JsonText.isContainer(json)
        ? json
        : assemble(
            shape,
            JsonText.parts(json).stream()
                .filter(part -> shape == Shape.ARRAY || JsonText.shape(part.json()) != Shape.NULL)
                .map(part -> new Part(part.key(), stripNulls(part.json()))));
  }

  private static String concat(String left, String right) {
    Shape shape =
        JsonText.shape(left) == Shape.OBJECT && JsonText.shape(right) == Shape.OBJECT
            ? Shape.OBJECT
            : Shape.ARRAY;
    return assemble(
        shape,
        Stream.of(left, right)
            .flatMap(
                json ->
                    JsonText.shape(json) == shape
                        ? JsonText.parts(json).stream()
                        : Stream.of(new Part("", json))));
  }

  private static String without(String json, List<?> keys) {
    Shape shape = JsonText.shape(container(json));
    return assemble(
        shape,
        JsonText.parts(json).stream()
            .filter(
                part ->
                    shape == Shape.OBJECT
                        ? !keys.contains(part.key())
                        : JsonText.shape(part.json()) != Shape.STRING
                            || !keys.contains(JsonText.unquote(part.json()))));
  }

  private static String withoutElement(Row row) {
    if (JsonText.shape(row.text(0)) != Shape.ARRAY) {
      throw Errors.invalidParameter("only an array has elements to delete by index");
    }
    return edit(row.text(0), List.of(Long.toString(row.whole(1))), REMOVAL);
  }

  private static Edit replacement(String json, boolean create) {
    return (_, parts, index, key) -> {
      if (isIn(parts, index)) {
        parts.set(index, new Part(key, json));
      } else if (create) {
        parts.add(Math.clamp(index, 0, parts.size()), new Part(key, json));
      }
    };
  }

  private static Edit insertion(String json, boolean after) {
    return (shape, parts, index, key) -> {
      if (shape == Shape.OBJECT && isIn(parts, index)) {
        throw Errors.invalidParameter("cannot replace existing key");
      }
      parts.add(Math.clamp(index + (after ? 1L : 0L), 0, parts.size()), new Part(key, json));
    };
  }

  private static boolean isIn(List<Part> parts, int index) {
    return index >= 0 && index < parts.size();
  }

  private static String edit(String json, List<?> path, Edit edit) {
    if (path.isEmpty() || !JsonText.isContainer(json)) {
      return json;
    }
    if (!(path.getFirst() instanceof String step)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a path element is null");
    }
    Shape shape = JsonText.shape(json);
    List<Part> parts = new ArrayList<>(JsonText.parts(json));
    int index =
        shape == Shape.OBJECT
            ? Lists.transform(parts, Part::key).indexOf(step)
            : arrayIndex(step, parts.size());
    if (path.size() == 1) {
      edit.apply(shape, parts, index, step);
    } else if (isIn(parts, index)) {
      parts.set(
          index, new Part(step, edit(parts.get(index).json(), path.subList(1, path.size()), edit)));
    }
    return assemble(shape, parts.stream());
  }

  private static int arrayIndex(String step, int size) {
    Integer index = Ints.tryParse(step);
    if (index == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "a path element is not an integer");
    }
    return index < 0 ? index + size : index;
  }

  private static String pretty(String json, String lineStart) {
    if (!JsonText.isContainer(json)) {
      return json;
    }
    boolean object = JsonText.shape(json) == Shape.OBJECT;
    String inner = lineStart + "    ";
    return JsonText.parts(json).stream()
        .map(
            part ->
                inner
                    + (object ? JsonText.quote(part.key()) + ": " : "")
                    + pretty(part.json(), inner))
        .collect(Collectors.joining(",", object ? "{" : "[", lineStart + (object ? "}" : "]")));
  }
}
