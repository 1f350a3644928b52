package dev.lanternfish.tables.files;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.TextOptions;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An object around the array of a file's rows, as in {@code {"count": 2, "tickets": [...]}}. The
 * option {@code records} names the array. Without it such an object is one row, unless it is too
 * large for that. Then a plain read finds the array, and a load must be given it.
 */
final class JsonEnvelope {
  static final String RECORDS = "records";

  /** Among the options if the array was found, and not named. */
  private static final String FOUND = "records were found";

  /** A file's first row is too long, within an array of objects. */
  static final class Found extends RuntimeException {
    private final String pointer;

    private Found(String pointer) {
      this.pointer = pointer;
    }

    TextOptions addTo(TextOptions options) {
      if (options.flag("only_new", false)) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "an object is too long for one row; if its rows are the array at \"%s\", give that as the option records"
                .formatted(pointer));
      }
      return withFound(options, pointer);
    }
  }

  private final JsonParser parser;
  private final JsonPointer pointer;
  private final boolean named;
  private boolean inRows;
  private boolean hadRows;
  private int envelopes;

  JsonEnvelope(JsonParser parser, TextOptions options) {
    String records = options.text(RECORDS, "");
    this.parser = parser;
    pointer =
        records.startsWith("/")
            ? JsonPointer.compile(records)
            : JsonPointer.empty().appendProperty(records);
    named = !options.has(FOUND);
  }

  /** Takes the rows from an array that nobody has named, as long as no other could hold rows. */
  static TextOptions withFound(TextOptions options, String pointer) {
    return options.with(RECORDS, pointer).with(FOUND, "");
  }

  /** The array of a source's rows, unless there is none or its call names it. */
  static @Nullable String foundIn(ScanSource.Files source) {
    return source.options().containsKey(FOUND) ? source.options().get(RECORDS) : null;
  }

  /**
   * Throws {@link Found} if the parser is past the first element of an array inside objects only.
   */
  static void lookAround(JsonParser parser) {
    JsonStreamContext outermost = null;
    for (JsonStreamContext at = parser.getParsingContext(); !at.inRoot(); at = at.getParent()) {
      outermost = at.inArray() ? at : outermost;
    }
    if (outermost != null && outermost.getParent().inObject() && outermost.getCurrentIndex() > 0) {
      throw new Found(outermost.getParent().pathAsPointer().toString());
    }
  }

  /**
   * Fails if a new key of a file's first row holds objects that are far more like the rows of
   * earlier loads than the row itself is.
   */
  static void refuseAround(Set<String> known, List<Column> columns, Line row) {
    int[] filled =
        IntStream.range(0, columns.size()).filter(i -> row.fields().get(i) != null).toArray();
    long own = IntStream.of(filled).filter(i -> known.contains(columns.get(i).name())).count();
    for (int i : filled) {
      Column column = columns.get(i);
      if (!known.contains(column.name())
          && column.type().equals(SqlType.JSONB)
          && mostKnownKeys(requireNonNull(row.fields().get(i)), known) >= Math.max(1, 2 * own)) {
        throw Line.malformed(
            row.number(),
            "the objects under \"%s\" look like the rows that were loaded before; if they are the rows, give the option records, and if not, union_by_name => true"
                .formatted(column.name()));
      }
    }
  }

  /** The most that the first object of any outermost array has. */
  private static int mostKnownKeys(String json, Set<String> known) {
    int most = 0;
    try (JsonParser value = Json.MAPPER.createParser(json)) {
      for (JsonToken token; (token = value.nextToken()) != null; ) {
        JsonStreamContext around = value.getParsingContext().getParent();
        if (token == JsonToken.START_OBJECT && around.inArray() && around.getCurrentIndex() == 0) {
          int keys = 0;
          for (String key; (key = value.nextFieldName()) != null; value.skipChildren()) {
            keys += known.contains(Line.name(key)) ? 1 : 0;
            value.nextToken();
          }
          most = Math.max(most, keys);
        } else if (token.isStructStart() && around.inArray()) {
          value.skipChildren();
        }
      }
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
    return most;
  }

  /**
   * The first token of the next row, or null at the file's end.
   *
   * @param passed runs for each token outside the rows
   */
  @Nullable JsonToken nextRow(Runnable passed) throws IOException {
    for (JsonToken token; (token = parser.nextToken()) != null; passed.run()) {
      JsonStreamContext at = parser.getParsingContext();
      if (inRows && token != JsonToken.END_ARRAY) {
        require(named || token == JsonToken.START_OBJECT);
        return token;
      }
      inRows = false;
      if (at.inRoot()) {
        require(hadRows && (named || ++envelopes == 1));
        hadRows = false;
      } else if (token == JsonToken.START_ARRAY && at.getParent().pathAsPointer().equals(pointer)) {
        inRows = true;
        hadRows = true;
      } else if (token == JsonToken.START_OBJECT && at.getParent().inArray()) {
        // These may as well be the rows, and only the user may leave them out.
        require(named);
      }
    }
    return null;
  }

  private void require(boolean holds) {
    if (holds) {
      return;
    }
    int line = parser.currentTokenLocation().getLineNr();
    throw named
        ? Line.malformed(
            line, "the value that ends here lacks the array that the option records names")
        : new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "line %d: an object of this or an earlier file was too long for one row, and it is unclear which array has the rows; give its key as the option records"
                .formatted(line));
  }
}
