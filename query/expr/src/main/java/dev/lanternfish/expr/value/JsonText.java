package dev.lanternfish.expr.value;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.Comparators;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.value.JsonText.Part;
import dev.lanternfish.expr.value.JsonText.Shape;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * JSON as text. Taking a value apart gives its parts as they were written, which type json
 * requires.
 */
public final class JsonText {
  private static final int MAX_DEPTH = 200;
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxStringLength(Texts.MAX_LENGTH)
                  .build())
          .build();

  private static final CharMatcher NEEDS_ESCAPE =
      CharMatcher.forPredicate(c -> c < ' ' || c == '"' || c == '\\').precomputed();

  /** The order of a jsonb object's keys. */
  public static final Comparator<String> KEY_ORDER =
      Comparator.<String>comparingInt(Utf8::encodedLength).thenComparing(Texts::compare);

  /** In jsonb's sort order. */
  public enum Shape {
    NULL,
    STRING,
    NUMBER,
    BOOLEAN,
    ARRAY,
    OBJECT;

    static Shape startingWith(char first) {
      return switch (first) {
        case '{' -> OBJECT;
        case '[' -> ARRAY;
        case '"' -> STRING;
        case 't', 'f' -> BOOLEAN;
        case 'n' -> NULL;
        default -> NUMBER;
      };
    }

    public boolean isContainer() {
      return this == ARRAY || this == OBJECT;
    }
  }

  /** An object's member, or an array's element with an empty key. */
  public record Part(String key, String json) {}

  private interface Reader<T> {
    T read(JsonParser parser) throws IOException;
  }

  private JsonText() {}

  public static Shape shape(String json) {
    return Shape.startingWith(json.stripLeading().charAt(0));
  }

  public static boolean isContainer(String json) {
    return shape(json).isContainer();
  }

  public static String validate(String json) {
    read(json, JsonParser::skipChildren);
    return json;
  }

  /** The parts of an object or array, in order; none for a scalar. */
  public static List<Part> parts(String json) {
    List<Part> parts = new ArrayList<>();
    for (JsonCursor part = new JsonCursor(Values.encode(json)); part.next(); ) {
      CancellationCheck.spend(2 * CancellationCheck.OBJECT_BYTES);
      parts.add(new Part(part.key().toStringUtf8(), part.value().toStringUtf8()));
    }
    return parts;
  }

  /** The contents of a string. */
  static String decode(String quoted) {
    return quoted.indexOf('\\') < 0
            && quoted.length() > 1
            && quoted.startsWith("\"")
            && quoted.endsWith("\"")
        ? quoted.substring(1, quoted.length() - 1)
        : read(quoted, parser -> checkString(parser.getText()));
  }

  /** What {@code ->>} gives: a string's contents, NULL for null, and anything else as written. */
  public static @Nullable String unquote(String json) {
    return switch (shape(json)) {
      case NULL -> null;
      case STRING -> decode(json);
      default -> json;
    };
  }

  public static String quote(String text) {
    CancellationCheck.spend(4L * text.length());
    if (!NEEDS_ESCAPE.matchesAnyOf(text)) {
      return '"' + text + '"';
    }
    StringBuilder out = new StringBuilder(text.length() + 2).append('"');
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      int escape = "\"\\\b\f\n\r\t".indexOf(c);
      if (escape >= 0) {
        out.append('\\').append("\"\\bfnrt".charAt(escape));
      } else if (c < ' ') {
        CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
        out.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        out.append(c);
      }
    }
    return out.append('"').toString();
  }

  /** The text of the jsonb: keys sorted, the last of equal keys kept, numbers plain. */
  public static String normalize(String json) {
    return read(json, parser -> normalize(parser, JsonText::checkString));
  }

  /**
   * The same of the value that a parser is at, with each string and key passed through a function.
   */
  public static String normalize(JsonParser parser, UnaryOperator<String> strings)
      throws IOException {
    return new Printer(parser, strings, UnaryOperator.identity()).print(0);
  }

  /** A text that is the same for all equal jsonb values. */
  public static String canonical(String json) {
    return read(
        json,
        parser ->
            new Printer(parser, JsonText::checkString, BigDecimal::stripTrailingZeros).print(0));
  }

  /** The order of jsonb values. */
  public static int compare(String a, String b) {
    // As in PostgreSQL, an empty array at the top comes before everything.
    return a.equals("[]") || b.equals("[]")
        ? Boolean.compare(b.equals("[]"), a.equals("[]"))
        : compareParts(a, b);
  }

  private static int compareParts(String a, String b) {
    CancellationCheck.spend(1);
    if (a.equals(b)) {
      return 0;
    }
    Shape shape = shape(a);
    if (shape != shape(b)) {
      return shape.compareTo(shape(b));
    }
    return switch (shape) {
      case NULL, BOOLEAN -> a.compareTo(b);
      case STRING -> Texts.compare(requireNonNull(unquote(a)), requireNonNull(unquote(b)));
      case NUMBER -> new BigDecimal(a).compareTo(new BigDecimal(b));
      case ARRAY, OBJECT ->
          Comparator.<List<Part>>comparingInt(List::size)
              .thenComparing(
                  Comparators.lexicographical(
                      Comparator.comparing(Part::key, Texts::compare)
                          .thenComparing(Part::json, JsonText::compareParts)))
              .compare(parts(a), parts(b));
    };
  }

  private record Printer(
      JsonParser parser, UnaryOperator<String> strings, UnaryOperator<BigDecimal> numbers) {
    String print(int depth) throws IOException {
      CancellationCheck.spend(2 * CancellationCheck.OBJECT_BYTES);
      if (depth >= MAX_DEPTH && parser.currentToken().isStructStart()) {
        throw new StreamConstraintsException("nested too deeply");
      }
      return switch (parser.currentToken()) {
        case START_OBJECT -> object(depth + 1);
        case START_ARRAY -> array(depth + 1);
        case VALUE_STRING -> quote(strings.apply(parser.getText()));
        case VALUE_NUMBER_INT -> parser.getText().equals("-0") ? "0" : parser.getText();
        case VALUE_NUMBER_FLOAT -> numbers.apply(Decimals.parse(parser.getText())).toPlainString();
        default -> parser.getText();
      };
    }

    private String object(int depth) throws IOException {
      Map<String, String> members = new TreeMap<>(KEY_ORDER);
      for (String key; (key = parser.nextFieldName()) != null; ) {
        parser.nextToken();
        members.put(strings.apply(key), print(depth));
      }
      long length = 2;
      for (Map.Entry<String, String> member : members.entrySet()) {
        length += member.getKey().length() + member.getValue().length() + "\"\": , ".length();
      }
      CancellationCheck.spend(3 * length);
      StringBuilder out = new StringBuilder(Texts.checkLength(length)).append('{');
      members.forEach(
          (key, value) ->
              out.append(out.length() > 1 ? ", " : "")
                  .append(quote(key))
                  .append(": ")
                  .append(value));
      return out.append('}').toString();
    }

    private String array(int depth) throws IOException {
      StringBuilder out = new StringBuilder("[");
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        Texts.append(out.append(out.length() > 1 ? ", " : ""), print(depth));
      }
      return out.append(']').toString();
    }
  }

  private static String checkString(String text) {
    if (text.indexOf(0) >= 0) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
    }
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.isBmpCodePoint(text.codePointAt(i++))) {
        throw Errors.invalidText(SqlType.JSON);
      }
    }
    return text;
  }

  private static <T> T read(String json, Reader<T> reader) {
    CancellationCheck.spend(2L * json.length());
    try (JsonParser parser = FACTORY.createParser(json.toCharArray())) {
      if (parser.nextToken() != null) {
        T result = reader.read(parser);
        if (parser.nextToken() == null) {
          return result;
        }
      }
      throw Errors.invalidText(SqlType.JSON);
    } catch (StreamConstraintsException e) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "JSON is nested over " + MAX_DEPTH + " deep, or has an over-long key or number");
    } catch (IOException e) {
      throw Errors.invalidText(SqlType.JSON);
    }
  }
}
