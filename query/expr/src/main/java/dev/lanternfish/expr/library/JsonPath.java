package dev.lanternfish.expr.library;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.regex.Regex;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.JsonText.Part;
import dev.lanternfish.expr.value.JsonText.Shape;
import dev.lanternfish.expr.value.Texts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The common part of the SQL/JSON path language, in lax mode: members, elements, and filters that
 * compare or match.
 */
final class JsonPath {
  private static final int MAX_LENGTH = 500;
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\G\\s*(\"(?:[^\"\\\\]|\\\\[\"\\\\/bfnrt])*+\"|-?(?:0|[1-9]\\d*)(?:\\.\\d+)?(?![\\w.])|[a-zA-Z_]\\w*|&&|\\|\\||[<>=!]=|<>|\\*\\*|\\$(?![\\w\"])|[<>@.,*\\[\\]()?!])");

  /** The items that a part of a path gives for the whole value and the current item. */
  private interface Items {
    Stream<String> of(String root, String current);
  }

  /** NULL stands for unknown. */
  private interface Condition {
    @Nullable Boolean test(String root, String current);
  }

  private final Deque<String> tokens = new ArrayDeque<>();
  private final Items path;
  private int openFilters;

  /** A path gives items. A predicate gives one: true, false or null. */
  private JsonPath(String text, boolean predicate) {
    String stripped = text.strip();
    int end = 0;
    for (Matcher token = TOKEN.matcher(stripped);
        text.length() <= MAX_LENGTH && token.find();
        end = token.end()) {
      tokens.add(token.group(1));
    }
    accept("lax");
    if (predicate) {
      Condition condition = joined("||");
      path = (root, current) -> Stream.of(String.valueOf(condition.test(root, current)));
    } else {
      expect("$");
      path = steps((root, _) -> Stream.of(root));
    }
    if (end < stripped.length() || !tokens.isEmpty()) {
      throw refusal();
    }
  }

  static void declare(Library library) {
    library.addSet(
        "jsonb_path_query(jsonb, text) jsonb", row -> new JsonPath(row.text(1), false).items(row));
    BiConsumer<String, Function<Stream<String>, @Nullable Object>> add =
        (declaration, result) ->
            library.addKernel(
                declaration,
                Kernel.withParsed(
                    text -> new JsonPath(text, false),
                    (row, path) -> result.apply(path.items(row))));
    add.accept(
        "jsonb_path_query_first(jsonb, text) jsonb", items -> items.findFirst().orElse(null));
    add.accept(
        "jsonb_path_query_array(jsonb, text) jsonb", items -> Texts.join(items, ", ", "[", "]"));
    add.accept("jsonb_path_exists(jsonb, text) bool", items -> items.findAny().isPresent());
    library.alias("@?", "jsonb_path_exists");
    library.addKernel(
        "jsonb_path_match(jsonb, text) bool",
        Kernel.withParsed(
            text -> new JsonPath(text, true),
            (row, path) ->
                path.items(row)
                    .filter(item -> !item.equals("null"))
                    .map(Boolean::valueOf)
                    .findAny()
                    .orElse(null)));
    library.alias("@@", "jsonb_path_match");
  }

  private Stream<String> items(Row row) {
    return path.of(row.text(0), row.text(0));
  }

  private Items steps(Items start) {
    if (!accept(".")) {
      return accept("[")
          ? steps(then(start, subscript()))
          : accept("?") ? steps(then(start, filter())) : start;
    }
    String key = next();
    if (key.equals("**")) {
      return steps(then(start, (_, item) -> descendants(item)));
    }
    if (accept("(")) {
      expect(")");
      return steps(then(start, method(key)));
    }
    if (!key.matches("(?s)[*\"a-zA-Z_].*")) {
      throw refusal();
    }
    String name = key.startsWith("\"") ? JsonText.unquote(key) : key;
    return steps(
        then(
            start,
            (_, item) ->
                unwrapped(item)
                    .filter(each -> JsonText.shape(each) == Shape.OBJECT)
                    .flatMap(object -> JsonText.parts(object).stream())
                    .filter(part -> key.equals("*") || part.key().equals(name))
                    .map(Part::json)));
  }

  private static Items then(Items first, Items second) {
    return (root, current) -> first.of(root, current).flatMap(item -> second.of(root, item));
  }

  private static Stream<String> descendants(String item) {
    return Stream.concat(
        Stream.of(item),
        JsonText.isContainer(item)
            ? JsonText.parts(item).stream().flatMap(part -> descendants(part.json()))
            : Stream.empty());
  }

  private static Items method(String name) {
    return switch (name) {
      case "size" -> (_, item) -> Stream.of(Long.toString(unwrapped(item).count()));
      case "type" ->
          (_, item) ->
              Stream.of(JsonText.quote(JsonText.shape(item).name().toLowerCase(Locale.ROOT)));
      default -> throw refusal();
    };
  }

  private Items subscript() {
    Items elements = accept("*") ? (_, item) -> unwrapped(item) : ranges();
    expect("]");
    return elements;
  }

  private Items ranges() {
    IntUnaryOperator first = index();
    IntUnaryOperator last = accept("to") ? index() : first;
    Items rest = accept(",") ? ranges() : (_, _) -> Stream.empty();
    return (root, item) -> {
      List<String> elements = unwrapped(item).toList();
      int size = elements.size();
      return Stream.concat(
          IntStream.rangeClosed(
                  Math.max(0, first.applyAsInt(size)), Math.min(size - 1, last.applyAsInt(size)))
              .mapToObj(elements::get),
          rest.of(root, item));
    };
  }

  /** From an array's size, a place in it. */
  private IntUnaryOperator index() {
    String index = next();
    if (!index.matches("last|\\d{1,9}")) {
      throw refusal();
    }
    return size -> index.equals("last") ? size - 1 : Integer.parseInt(index);
  }

  private Items filter() {
    openFilters++;
    Condition condition = parenthesized();
    openFilters--;
    return (root, item) ->
        unwrapped(item).filter(each -> Boolean.TRUE.equals(condition.test(root, each)));
  }

  private Condition parenthesized() {
    expect("(");
    Condition condition = joined("||");
    expect(")");
    return condition;
  }

  private Condition joined(String operator) {
    boolean deciding = operator.equals("||");
    Condition first = deciding ? joined("&&") : simple();
    if (!accept(operator)) {
      return first;
    }
    Condition rest = joined(operator);
    return (root, current) ->
        decide(Stream.of(first, rest).map(each -> each.test(root, current)), deciding);
  }

  private Condition simple() {
    if (accept("!")) {
      Condition negated = "exists".equals(tokens.peek()) ? simple() : parenthesized();
      return (root, current) ->
          negated.test(root, current) instanceof Boolean known ? !known : null;
    }
    if (accept("exists")) {
      expect("(");
      Items items = operand();
      expect(")");
      return (root, current) -> items.of(root, current).findAny().isPresent();
    }
    if ("(".equals(tokens.peek())) {
      return parenthesized();
    }
    Items left = operand();
    if (accept("starts")) {
      expect("with");
      String prefix = string();
      return ofStrings(left, text -> text.startsWith(prefix));
    }
    if (accept("like_regex")) {
      String pattern = string();
      String flags = accept("flag") ? string() : "";
      if (!flags.matches("i?")) {
        throw refusal();
      }
      return ofStrings(left, Regex.of(pattern, "p" + flags)::isFoundIn);
    }
    Comparison comparison =
        Comparison.of(
                switch (next()) {
                  case "==" -> "=";
                  case "!=" -> "<>";
                  case String other -> other;
                })
            .orElseThrow(JsonPath::refusal);
    Items right = operand();
    return (root, current) ->
        decide(
            left.of(root, current)
                .flatMap(JsonPath::unwrapped)
                .flatMap(
                    a ->
                        right
                            .of(root, current)
                            .flatMap(JsonPath::unwrapped)
                            .map(b -> compare(a, comparison, b))),
            true);
  }

  /** A test of strings, which is unknown for any other item. */
  private static Condition ofStrings(Items items, Predicate<String> test) {
    return (root, current) ->
        decide(
            items
                .of(root, current)
                .flatMap(JsonPath::unwrapped)
                .map(
                    item ->
                        JsonText.shape(item) == Shape.STRING
                            ? (Boolean) test.test(JsonText.unquote(item))
                            : null),
            true);
  }

  private String string() {
    String token = next();
    if (!token.startsWith("\"")) {
      throw refusal();
    }
    return requireNonNull(JsonText.unquote(token));
  }

  private Items operand() {
    String token = next();
    if (token.equals("$") || (token.equals("@") && openFilters > 0)) {
      return steps((root, current) -> Stream.of(token.equals("$") ? root : current));
    }
    if (!token.matches("(?s)true|false|null|[-\\d\"].*")) {
      throw refusal();
    }
    return (_, _) -> Stream.of(token);
  }

  private static @Nullable Boolean decide(Stream<@Nullable Boolean> outcomes, boolean deciding) {
    List<@Nullable Boolean> all = outcomes.toList();
    return all.contains(deciding)
        ? (Boolean) deciding
        : all.contains(null) ? null : (Boolean) !deciding;
  }

  private static @Nullable Boolean compare(String left, Comparison comparison, String right) {
    if (JsonText.shape(left) != JsonText.shape(right)
        && (left.equals("null") || right.equals("null"))) {
      return comparison == Comparison.NOT_EQUAL;
    }
    return JsonText.shape(left) != JsonText.shape(right) || JsonText.isContainer(left)
        ? null
        : (Boolean) comparison.holds(JsonText.compare(left, right));
  }

  /** An array's elements, or else the item itself. */
  private static Stream<String> unwrapped(String item) {
    return JsonText.shape(item) == Shape.ARRAY
        ? JsonText.parts(item).stream().map(Part::json)
        : Stream.of(item);
  }

  private boolean accept(String token) {
    return token.equals(tokens.peek()) && tokens.remove(token);
  }

  private void expect(String token) {
    if (!accept(token)) {
      throw refusal();
    }
  }

  private String next() {
    if (tokens.isEmpty()) {
      throw refusal();
    }
    return tokens.remove();
  }

  private static SqlException refusal() {
    return SqlException.unsupported(
        "a JSON path with more than members, elements, wildcards, size(), type() and filters that compare or match");
  }
}
