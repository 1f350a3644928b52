package dev.lanternfish.expr.format;

import com.google.common.base.CharMatcher;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.value.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An array's text, such as <code>{1,NULL,"a b"}</code>. */
final class ArrayText {
  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\f\013");
  private static final CharMatcher NEEDS_QUOTES = CharMatcher.anyOf("{},\"\\").or(SPACE);

  private static final Pattern BEYOND_ONE_DIMENSION =
      Pattern.compile("(?s)\\[-?\\d+:-?\\d+].*=|\\{\\s*\\{");

  private final String body;
  private int position;

  private ArrayText(String body) {
    this.body = body;
  }

  static String format(List<?> elements, Function<Object, String> formatElement) {
    return Texts.join(
        elements.stream()
            .map(element -> element == null ? "NULL" : quote(formatElement.apply(element))),
        ",",
        "{",
        "}");
  }

  private static String quote(String text) {
    boolean plain =
        !text.isEmpty() && !text.equalsIgnoreCase("null") && NEEDS_QUOTES.matchesNoneOf(text);
    return plain ? text : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  static List<@Nullable Object> parse(String text, Function<String, Object> parseElement) {
    String braced = SPACE.trimFrom(text);
    if (BEYOND_ONE_DIMENSION.matcher(braced).lookingAt()) {
      throw SqlException.unsupported("an array with several dimensions or its own bounds");
    }
    if (!braced.startsWith("{") || !braced.endsWith("}")) {
      throw malformed();
    }
    ArrayText reader = new ArrayText(braced.substring(1, braced.length() - 1));
    List<@Nullable Object> elements = new ArrayList<>();
    for (boolean more = !SPACE.matchesAllOf(reader.body);
        more;
        more = reader.position++ < reader.body.length()) {
      CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
      String element = reader.nextElement();
      elements.add(element == null ? null : parseElement.apply(element));
    }
    return elements;
  }

  /** Reads up to the next comma or the end. */
  private @Nullable String nextElement() {
    StringBuilder element = new StringBuilder();
    int significant = 0;
    boolean inQuotes = false;
    boolean literal = false;
    boolean closed = false;
    for (; position < body.length() && (inQuotes || body.charAt(position) != ','); position++) {
      char c = body.charAt(position);
      if (!inQuotes && SPACE.matches(c)) {
        element.append(element.isEmpty() ? "" : c);
      } else if (closed
          || (!inQuotes && (c == '{' || c == '}' || (c == '"' && !element.isEmpty())))
          || (c == '\\' && position + 1 == body.length())) {
        throw malformed();
      } else if (c == '"') {
        closed = inQuotes;
        inQuotes = !inQuotes;
        literal = true;
      } else {
        literal |= c == '\\';
        significant = element.append(c == '\\' ? body.charAt(++position) : c).length();
      }
    }
    if (inQuotes || (significant == 0 && !literal)) {
      throw malformed();
    }
    String text = element.substring(0, significant);
    return !literal && text.equalsIgnoreCase("null") ? null : text;
  }

  private static SqlException malformed() {
    return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal");
  }
}
