package dev.lanternfish.tables.files;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.expr.Category;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** JSON objects, one after another or in an array. Each is a row, and each of its keys a column. */
final class JsonFile implements TextFile {
  private static final int MAX_COLUMNS = 1_600;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private static final Pattern UNSTORABLE = Pattern.compile("[\\x00\\p{Cs}]");

  /** An escaped zero, or an escaped backslash that must not be taken for the start of one. */
  private static final Pattern ESCAPES = Pattern.compile("\\\\(?:\\\\|u0000)");

  private final JsonParser parser;
  private final TextOptions options;
  private long line;

  JsonFile(InputStream input, TextOptions options) {
    this.options = options;
    try {
      parser = MAPPER.createParser(options.decode(input));
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }

  @Override
  public long sample(Map<String, TypeGuess> guesses, long rows) {
    for (long row = 0; row < rows; row++) {
      Map<String, JsonNode> object = next();
      if (object == null) {
        return row;
      }
      object.forEach(
          (name, value) -> guesses.computeIfAbsent(name, _ -> new TypeGuess()).addJson(value));
      if (guesses.size() > MAX_COLUMNS) {
        throw Line.malformed(line, "the objects have more than " + MAX_COLUMNS + " different keys");
      }
    }
    return rows;
  }

  @Override
  public TextOptions options() {
    return options;
  }

  @Override
  public Lines lines(List<Column> columns, int ofFirstFile) {
    return () -> {
      Map<String, JsonNode> object = next();
      if (object == null) {
        return null;
      }
      List<@Nullable String> fields = new ArrayList<>(columns.size());
      for (Column column : columns) {
        JsonNode value = object.remove(column.name());
        if (value == null || value.isNull()) {
          fields.add(null);
        } else {
          fields.add(field(value, column));
        }
      }
      if (!object.isEmpty()) {
        throw Line.malformed(
            line,
            "key \""
                + object.keySet().iterator().next()
                + "\" is in none of the sampled rows; raise sample_rows");
      }
      return new Line(line, fields);
    };
  }

  private String field(JsonNode value, Column column) {
    Kind kind = column.type().kind();
    if (kind == Kind.JSONB) {
      return storable(
          ESCAPES
              .matcher(value.toString())
              .replaceAll(escape -> escape.group().length() > 2 ? "\uFFFD" : "$0"));
    }
    boolean quoted = Category.of(column.type()) != Category.NUMBER && kind != Kind.BOOLEAN;
    if (kind != Kind.TEXT && value.isTextual() != quoted) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "line %d, column \"%s\": the first rows made this column %s, and this value is of another kind; raise sample_rows"
              .formatted(line, column.name(), column.type()));
    }
    return storable(value.isTextual() ? value.textValue() : value.toString());
  }

  /** JSON can escape a zero or half of a character, which text cannot hold. */
  private static String storable(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) == 0 || Character.isSurrogate(text.charAt(i))) {
        return UNSTORABLE.matcher(text).replaceAll("\uFFFD");
      }
    }
    return text;
  }

  private @Nullable Map<String, JsonNode> next() {
    try {
      JsonToken token = parser.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY && parser.getParsingContext().getParent().inRoot())) {
        token = parser.nextToken();
      }
      if (token == null) {
        return null;
      }
      line = parser.currentTokenLocation().getLineNr();
      if (token != JsonToken.START_OBJECT) {
        throw Line.malformed(line, "a row must be a JSON object");
      }
      Map<String, JsonNode> object = new LinkedHashMap<>();
      for (Map.Entry<String, JsonNode> member : MAPPER.<JsonNode>readTree(parser).properties()) {
        if (object.put(Line.name(storable(member.getKey())), member.getValue()) != null) {
          throw Line.malformed(line, "two keys differ only in case");
        }
      }
      return object;
    } catch (JsonProcessingException e) {
      // Jackson's own message may quote the input.
      String problem =
          e instanceof StreamConstraintsException
              ? "a value that is too long or too deeply nested"
              : "invalid JSON, or a repeated key,";
      throw Line.malformed(
          parser.currentLocation().getLineNr(),
          problem + " near character " + parser.currentLocation().getColumnNr());
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }
}
