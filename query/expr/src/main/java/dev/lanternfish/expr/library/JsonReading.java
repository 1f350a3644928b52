package dev.lanternfish.expr.library;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.function.SetFunction;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.JsonSearch;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.JsonText.Part;
import dev.lanternfish.expr.value.JsonText.Shape;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looking into json and jsonb. */
final class JsonReading {
  private JsonReading() {}

  static void declare(Library library) {
    for (String type : List.of("json", "jsonb")) {
      boolean unique = type.equals("jsonb");
      Map<String, Function<Row, @Nullable Slice>> lookups =
          Map.of(
              "->(J, text)", row -> JsonSearch.member(row.utf8(0), row.utf8(1), unique),
              // A jsonb scalar counts as an array of one.
              "->(J, int4)",
                  row ->
                      JsonSearch.element(
                          unique && !JsonSearch.shape(row.utf8(0)).isContainer()
                              ? List.of(row.utf8(0))
                              : JsonSearch.elements(row.utf8(0)),
                          row.integer(1)),
              "#>(J, text[])", row -> JsonSearch.follow(row.utf8(0), row.array(1), unique),
              "J_extract_path(J, text...)",
                  row ->
                      JsonSearch.follow(
                          row.utf8(0),
                          IntStream.range(1, row.count()).mapToObj(row::text).toList(),
                          unique));
      lookups.forEach(
          (call, lookup) -> {
            int texts = call.endsWith("text)") ? 2 : 1;
            library.addKernel(
                (call + " J").replace("J", type), Kernel.onUtf8(texts, lookup::apply));
            String asText =
                call.replace(">(", ">>(").replace("path(", "path_text(").replace("J", type);
            library.addKernel(
                asText + " text",
                Kernel.onUtf8(
                    texts,
                    row ->
                        lookup.apply(row) instanceof Slice json ? JsonSearch.unquote(json) : null));
          });
      BiConsumer<String, SetFunction> addSet =
          (declaration, function) -> library.addSet(declaration.replace("J", type), function);
      addSet.accept("J_array_elements(J) value:J", row -> elements(row).stream());
      addSet.accept("J_array_elements_text(J) value:text", row -> texts(elements(row)));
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
    Kernel contains = Kernel.onUtf8(2, row -> JsonSearch.contains(row.utf8(0), row.utf8(1)));
    library.addKernel("@>(jsonb, jsonb) bool", contains);
    library.addKernel(
        "<@(jsonb, jsonb) bool",
        Kernel.onUtf8(2, row -> JsonSearch.contains(row.utf8(1), row.utf8(0))));
    library.addKernel(
        "?(jsonb, text) bool",
        Kernel.onUtf8(2, row -> JsonSearch.anyKey(row.utf8(0), row.utf8(1)::equals)));
    for (String type : List.of("text", "json", "jsonb")) {
      library.add("is json(" + type + ", text) bool", row -> isJson(row.text(0), row.text(1)));
    }
    library.addKernel("?|(jsonb, text[]) bool", batch -> hasKeys(batch, true));
    library.addKernel("?&(jsonb, text[]) bool", batch -> hasKeys(batch, false));
    Map.of("jsonb_exists", "?", "jsonb_exists_any", "?|", "jsonb_exists_all", "?&")
        .forEach(library::alias);
    library.addKernel("jsonb_contains(jsonb, jsonb) bool", contains);
  }

  /** A stream with no steps is much cheaper to read one value at a time. */
  private static Stream<@Nullable Slice> texts(List<Slice> elements) {
    List<@Nullable Slice> texts = new ArrayList<>(elements.size());
    elements.forEach(element -> texts.add(JsonSearch.unquote(element)));
    return texts.stream();
  }

  private static List<Slice> elements(Row row) {
    checkShape(JsonSearch.shape(row.utf8(0)), Shape.ARRAY);
    return JsonSearch.elements(row.utf8(0));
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
    Slice member = JsonSearch.member(Values.encode(row.text(0)), Values.encode(row.text(1)), false);
    String json = member == null ? null : member.toStringUtf8();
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
    checkShape(JsonText.shape(row.text(0)), wanted);
    return JsonText.parts(row.text(0));
  }

  private static void checkShape(Shape shape, Shape wanted) {
    if (shape != wanted) {
      throw Errors.invalidParameter(
          "the JSON value is not an " + wanted.name().toLowerCase(Locale.ROOT));
    }
  }

  /** Whether each value has any of its row's keys, or else all of them. */
  private static Vector hasKeys(Kernel.Batch batch, boolean any) {
    ByteRanges values = batch.argument(0).bytes();
    long[] result = new long[batch.size()];
    Set<Slice> wanted = Set.of();
    for (int row = 0; row < result.length; row++) {
      if (row == 0 || !(batch.argument(1) instanceof ConstantVector)) {
        wanted =
            new Row(batch, row)
                .array(1).stream()
                    .filter(Objects::nonNull)
                    .map(Values::encode)
                    .collect(Collectors.toSet());
      }
      result[row] =
          (any
                  ? JsonSearch.anyKey(values.slice(row), wanted::contains)
                  : hasAll(values.slice(row), wanted))
              ? 1
              : 0;
    }
    return batch.result(result);
  }

  private static boolean hasAll(Slice jsonb, Set<Slice> wanted) {
    Set<Slice> found = new HashSet<>();
    return wanted.isEmpty()
        || JsonSearch.anyKey(
            jsonb, key -> wanted.contains(key) && found.add(key) && found.size() == wanted.size());
  }
}
