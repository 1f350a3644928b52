package dev.lanternfish.tables.files;

import com.fasterxml.jackson.core.JsonGenerator;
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
import com.google.common.collect.ImmutableMap;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.LargeStep;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.text.CsvLines;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.MalformedFile;
import dev.lanternfish.tables.text.StrictUtf8;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOSupplier;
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

  /** By words of Jackson's message. */
  private static final Map<String, String> CAUSES =
      ImmutableMap.of(
          "Duplicate field", "a repeated key",
          "Non-standard token", "invalid JSON: NaN or Infinity, which must be null or a string,",
          "comment", "invalid JSON: a comment",
          "end-of-input", "invalid JSON: the file ends too early,",
          "Invalid UTF-8", "bytes that are not UTF-8, where the option encoding can name another,",
          "to start field name",
              "invalid JSON: a key without double quotes, or a comma before a closing brace,");

  private final JsonParser parser;

  private final TextOptions options;
  private final Loss loss;
  private final @Nullable String nullText;
  private final @Nullable JsonEnvelope envelope;
  private boolean mayBeEnvelope;
  private boolean atTop = true;
  private long line;
  private long rowCharacters;
  private @Nullable LargeStep rowStep;

  JsonFile(InputStream rows, TextOptions options) {
    this.options = options;
    loss = Loss.of(options);
    nullText = options.values().get("null");
    InputStream input = limited(rows);
    try {
      // Jackson reads bytes faster than characters, and knows the byte-order marks.
      parser =
          options.has("encoding")
              ? MAPPER.createParser(options.decode(input))
              : MAPPER.createParser(new StrictUtf8(input));
      envelope = options.has(JsonEnvelope.RECORDS) ? new JsonEnvelope(parser, options) : null;
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }

  /**
   * Fails a row that is too long while it is still being read, give or take the parser's buffer.
   */
  private InputStream limited(InputStream rows) {
    return new FilterInputStream(rows) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        for (int i = offset; i < offset + count; i++) {
          rowCharacters += (buffer[i] & 0xC0) == 0x80 ? 0 : 1;
        }
        if (rowCharacters > CsvLines.MAX_LINE_CHARACTERS) {
          if (mayBeEnvelope) {
            JsonEnvelope.lookAround(parser);
          }
          throw CsvLines.tooLong(line);
        }
        if (rowStep != null) {
          rowStep.expect(CsvLines.HEAP_PER_CHARACTER * rowCharacters);
        }
        return count;
      }
    };
  }

  @Override
  public long sample(
      Map<String, TypeGuess> guesses, long rows, Consumer<Collection<String>> objects) {
    mayBeEnvelope = envelope == null;
    long row = 0;
    for (;
        row < rows && guessRow(guesses, Set.of(), new HashMap<>()) instanceof List<String> keys;
        row++) {
      objects.accept(keys);
      mayBeEnvelope = false;
    }
    return row;
  }

  @Override
  public void skim(
      Map<String, TypeGuess> guesses,
      Set<String> settled,
      BooleanSupplier mayGoOn,
      Consumer<Collection<String>> objects) {
    Map<String, String> settledKeys = new HashMap<>();
    for (int width = guesses.size();
        mayGoOn.getAsBoolean()
            && guessRow(guesses, settled, settledKeys) instanceof List<String> keys;
        width = guesses.size()) {
      CancellationCheck.spend(1);
      if (guesses.size() > width) {
        objects.accept(keys);
      }
    }
  }

  @Override
  public long verify(Set<String> knownNames) {
    IOSupplier<Boolean> pass =
        () -> {
          Set<String> names = new HashSet<>();
          for (String key; (key = parser.nextFieldName()) != null; parser.skipChildren()) {
            if (!names.add(Line.name(key))) {
              throw sameKeys();
            }
            parser.nextToken();
          }
          return true;
        };
    long rows = 0;
    for (; nextRow(pass) != null; rows++) {
      CancellationCheck.spend(1);
    }
    return rows;
  }

  @Override
  public TextOptions options() {
    return options;
  }

  @Override
  public boolean mayLack(String column) {
    return true;
  }

  @Override
  public RecordStarts recordStarts() {
    return new RecordStarts.OfJson();
  }

  @Override
  public TextFile continued(InputStream records) {
    var rest = new JsonFile(records, options);
    rest.atTop = false;
    return rest;
  }

  @Override
  public Lines lines(Wanted wanted) {
    var rows = new Rows(wanted);
    return () -> nextRow(rows::read);
  }

  /** Reads objects as lines. */
  private final class Rows {
    private final List<Column> columns;
    private final ExpectedColumns expected;
    private final Map<String, Integer> positions = new HashMap<>();
    private final Map<String, Integer> asWritten = new HashMap<>();

    /** A scan that reads all columns may be meant to read any other too. */
    private final boolean wantsAll;

    Rows(Wanted wanted) {
      columns = wanted.columns();
      expected = wanted.expected();
      columns.forEach(column -> positions.put(column.name(), positions.size()));
      wantsAll = IntStream.range(0, columns.size()).allMatch(wanted.read()::contains);
    }

    private int positionOf(String name) {
      return positions.getOrDefault(name, -1);
    }

    /** The object whose opening brace the parser is at. */
    Line read() throws IOException {
      @Nullable String[] fields = new String[columns.size()];
      boolean[] seen = new boolean[fields.length];
      String unsampled = null;
      for (String key; (key = parser.nextFieldName()) != null; ) {
        Integer position = asWritten.get(key);
        if (position == null) {
          String name = Line.name(loss.text(key));
          position = positions.get(name);
          if (position == null && wantsAll) {
            throw Line.malformed(
                line, "key \"" + name + "\" is in none of the sampled rows; raise sample_rows");
          }
          if (position == null) {
            unsampled = name;
            parser.nextToken();
            parser.skipChildren();
            continue;
          }
          if (asWritten.size() < MAX_COLUMNS) {
            asWritten.put(key, position);
          }
        }
        if (seen[position]) {
          throw sameKeys();
        }
        seen[position] = true;
        fields[position] =
            parser.nextToken() == JsonToken.VALUE_NULL ? null : field(columns.get(position));
      }
      if (!expected.isContentWith(name -> seen[positionOf(name)])) {
        checkKeys(seen, unsampled);
      }
      var row = new Line(line, Arrays.asList(fields), i -> i < seen.length && seen[i]);
      if (atTop && envelope == null && !expected.familiar().isEmpty()) {
        JsonEnvelope.refuseAround(expected.familiar(), columns, row);
      }
      atTop = false;
      return row;
    }

    private void checkKeys(boolean[] seen, @Nullable String unsampled) {
      List<String> keys = new ArrayList<>();
      boolean mayWrapRows = false;
      for (int i = 0; i < seen.length; i++) {
        if (seen[i]) {
          keys.add(columns.get(i).name());
          mayWrapRows |= envelope == null && columns.get(i).type().equals(SqlType.JSONB);
        }
      }
      if (unsampled != null) {
        keys.add(unsampled);
      }
      expected.check(
          "line " + line + ": the object",
          keys,
          name -> !seen[positionOf(name)],
          mayWrapRows ? "; if the rows are an array inside it, give the option records" : "");
    }
  }

  private SqlException sameKeys() {
    return MalformedFile.at(line, "two keys differ only in case");
  }

  /** The value that the parser is at. */
  private @Nullable String field(Column column) throws IOException {
    try {
      return isNullText() ? null : field(column.type());
    } catch (StoreException e) {
      throw e;
    } catch (SqlException e) {
      throw new SqlException(
          e.state(),
          "line %d, column \"%s\": %s".formatted(line, column.name(), e.getMessage()),
          e);
    }
  }

  private boolean isNullText() throws IOException {
    return nullText != null
        && parser.hasToken(JsonToken.VALUE_STRING)
        && parser.getText().equals(nullText);
  }

  private @Nullable String field(SqlType type) throws IOException {
    Kind kind = type.kind();
    if (kind == Kind.JSONB) {
      return JsonText.normalize(parser, loss::text);
    }
    boolean textual = parser.hasToken(JsonToken.VALUE_STRING);
    if (textual && kind != Kind.TEXT && parser.getTextLength() == 0) {
      return null;
    }
    boolean quoted = Category.of(type) != Category.NUMBER && kind != Kind.BOOLEAN;
    if (kind != Kind.TEXT && textual != quoted) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the first rows made this column "
              + type
              + ", and this value is of another kind; raise sample_rows"
              + (textual ? TypeGuess.adviceOnNull(parser.getText()) : ""));
    }
    return loss.text(parser.currentToken().isScalarValue() ? parser.getText() : nestedAsText());
  }

  private String nestedAsText() throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator copy = MAPPER.createGenerator(text)) {
      int depth = 0;
      do {
        copy.copyCurrentEventExact(parser);
        depth +=
            parser.currentToken().isStructStart()
                ? 1
                : parser.currentToken().isStructEnd() ? -1 : 0;
      } while (depth > 0 && parser.nextToken() != null);
    }
    return text.toString();
  }

  /**
   * The names of the next object, or null at the end.
   *
   * @param settledKeys collects how the file spells the settled columns
   */
  private @Nullable List<String> guessRow(
      Map<String, TypeGuess> guesses, Set<String> settled, Map<String, String> settledKeys) {
    IOSupplier<List<String>> guess =
        () -> {
          List<String> names = new ArrayList<>();
          Set<String> seen = new HashSet<>();
          for (String key; (key = parser.nextFieldName()) != null; parser.skipChildren()) {
            parser.nextToken();
            if (settledKeys.get(key) instanceof String known) {
              names.add(known);
              continue;
            }
            String name = Line.name(loss.text(key));
            names.add(name);
            if (settled.contains(name) && settledKeys.size() < MAX_COLUMNS) {
              settledKeys.put(key, name);
            } else if (seen.add(name)) {
              guesses.computeIfAbsent(name, _ -> new TypeGuess()).addJson(valueToGuessBy());
            } else {
              throw sameKeys();
            }
            if (guesses.size() > MAX_COLUMNS) {
              throw Line.malformed(
                  line, "the objects have more than " + MAX_COLUMNS + " different keys");
            }
          }
          return names;
        };
    return nextRow(guess);
  }

  private JsonNode valueToGuessBy() throws IOException {
    if (isNullText()) {
      return MAPPER.nullNode();
    }
    // The guess needs only to know that a value is nested, and its tree may be huge.
    return parser.currentToken().isStructStart()
        ? MAPPER.createArrayNode()
        : MAPPER.readTree(parser);
  }

  private @Nullable JsonToken firstTokenOfRow() throws IOException {
    if (envelope != null) {
      return envelope.nextRow(
          () -> {
            rowCharacters = 0;
            CancellationCheck.spend(1);
          });
    }
    JsonToken token = parser.nextToken();
    while (token == JsonToken.END_ARRAY
        || (token == JsonToken.START_ARRAY && parser.getParsingContext().getParent().inRoot())) {
      token = parser.nextToken();
    }
    return token;
  }

  /** Moves to the next row's opening brace, and has the reader read the row. */
  private <T> @Nullable T nextRow(IOSupplier<T> reader) {
    try (var step = new LargeStep()) {
      rowStep = step;
      return readRow(reader);
    } finally {
      rowStep = null;
    }
  }

  private <T> @Nullable T readRow(IOSupplier<T> reader) {
    try {
      rowCharacters = 0;
      JsonToken token = firstTokenOfRow();
      if (token == null) {
        return null;
      }
      line = parser.currentTokenLocation().getLineNr();
      if (token != JsonToken.START_OBJECT) {
        throw MalformedFile.at(line, "a row must be a JSON object");
      }
      return reader.get();
    } catch (JsonProcessingException e) {
      // Jackson's own message may quote the input.
      String problem =
          e instanceof StreamConstraintsException
              ? "a value that is too long or too deeply nested"
              : CAUSES.entrySet().stream()
                  .filter(cause -> e.getOriginalMessage().contains(cause.getKey()))
                  .map(Map.Entry::getValue)
                  .findFirst()
                  .orElse("invalid JSON");
      int at = parser.currentLocation().getLineNr();
      String placed = problem + " near character " + parser.currentLocation().getColumnNr();
      throw e instanceof StreamConstraintsException
          ? Line.malformed(at, placed)
          : MalformedFile.at(at, placed);
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }
}
