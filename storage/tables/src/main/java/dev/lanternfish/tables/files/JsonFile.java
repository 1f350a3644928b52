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
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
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

  private final JsonParser parser;
  private long line;

  JsonFile(InputStream input, TextOptions options) {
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
  public Lines lines(List<Column> columns) {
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
          fields.add(
              value.isTextual() && column.type().kind() != Kind.JSONB
                  ? value.textValue()
                  : value.toString());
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
        if (object.put(Line.name(member.getKey()), member.getValue()) != null) {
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
