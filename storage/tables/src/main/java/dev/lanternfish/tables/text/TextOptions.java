package dev.lanternfish.tables.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ObjectArrays;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.Encodings;
import dev.lanternfish.expr.format.TextFormat;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** The options of COPY, read_csv or read_json. Names are in lower case. */
public record TextOptions(Map<String, String> values, ZoneId zone) {
  /** A name in double quotes, or whatever comes before the next comma. */
  private static final Pattern LISTED_NAME =
      Pattern.compile("\\s*+\"((?:[^\"]++|\"\")*+)\"\\s*+(?=,|$)|[^,]++");

  /**
   * Stands for bytes that are not valid in the encoding, so that the error can name their field.
   */
  public static final char UNDECODABLE = 0;

  public static final String UNDECODABLE_PROBLEM =
      "a zero byte, or bytes that are invalid in the file's encoding; name another with the option encoding, such as 'WIN1252'";

  public TextOptions allowing(String... names) {
    for (String name : values.keySet()) {
      if (!List.of(names).contains(name)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "option \""
                + name
                + "\" not recognized; "
                + (names.length == 0
                    ? "none applies here"
                    : "those that apply here are " + String.join(", ", names)));
      }
    }
    return this;
  }

  public TextOptions with(String name, String value) {
    Map<String, String> changed = new HashMap<>(values);
    changed.put(name, value);
    return new TextOptions(changed, zone);
  }

  /** The empty quote, which turns quoting off, is a code that is no character. */
  public char quote() {
    return text("quote", "\"").isEmpty() ? '\uFFFF' : character("quote", '"');
  }

  public boolean has(String name) {
    return values.containsKey(name);
  }

  public String text(String name, String otherwise) {
    return values.getOrDefault(name, otherwise);
  }

  public boolean flag(String name, boolean otherwise) {
    return (Boolean) parse(name, SqlType.BOOLEAN, otherwise);
  }

  /** An option that is {@code skip}, or by default {@code keep}. */
  public boolean skips(String name) {
    return switch (text(name, "keep")) {
      case "skip" -> true;
      case "keep" -> false;
      default -> throw invalid(name, "must be 'skip' or 'keep'");
    };
  }

  public long count(String name, long otherwise) {
    long count = (Long) parse(name, SqlType.BIGINT, otherwise);
    if (count < 0) {
      throw invalid(name, "must not be negative");
    }
    return count;
  }

  public char character(String name, char otherwise) {
    String text = text(name, String.valueOf(otherwise)).replace("\\t", "\t");
    if (!text.matches("[\\x01-\\x7f&&[^\\r\\n]]")) {
      throw invalid(name, "must be a single one-byte character, and no line break");
    }
    return text.charAt(0);
  }

  /** The positions of the columns that an option lists, with commas between or as {@code *}. */
  public Set<Integer> listed(String name, List<String> columns) {
    String list = text(name, "");
    Set<Integer> positions = new HashSet<>();
    for (String column : list.equals("*") ? columns : names(name)) {
      if (!columns.contains(column)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "option \"" + name + "\" names \"" + column + "\", which is not one of the columns");
      }
      positions.add(columns.indexOf(column));
    }
    return positions;
  }

  /** Whether such a list has this column of a file, whichever others it names. */
  public boolean lists(String name, String column) {
    return text(name, "").equals("*") || foldedNames(name).contains(column);
  }

  /** The names that such a list spells out, folded as those in files are. */
  public List<String> foldedNames(String option) {
    return names(option).stream().map(Line::name).toList();
  }

  private List<String> names(String option) {
    String list = text(option, "");
    return LISTED_NAME
        .matcher(list.equals("*") ? "" : list)
        .results()
        .map(
            name ->
                name.group(1) == null ? name.group().strip() : name.group(1).replace("\"\"", "\""))
        .filter(name -> !name.isEmpty())
        .toList();
  }

  public Charset charset() {
    return Encodings.named(text("encoding", "UTF8"))
        .orElseThrow(() -> invalid("encoding", "is not a known encoding"));
  }

  /** Decodes by the byte-order mark if there is one, and else by the {@code encoding} option. */
  public Decoded decode(InputStream input) {
    return decode(input, false);
  }

  /**
   * @param keepsMark whether a mark of UTF-8 is a character, if that is the encoding anyway
   */
  public Decoded decode(InputStream input, boolean keepsMark) {
    ByteOrderMark[] wide = {ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE};
    ByteOrderMark[] marks =
        keepsMark && charset().equals(UTF_8)
            ? wide
            : ObjectArrays.concat(ByteOrderMark.UTF_8, wide);
    try {
      BOMInputStream marked =
          BOMInputStream.builder().setInputStream(input).setByteOrderMarks(marks).get();
      Charset charset = marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : charset();
      return new Decoded(marked, charset);
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  /** The text of a file, without its byte-order mark. */
  public static final class Decoded extends InputStreamReader {
    final boolean marked;

    private Decoded(BOMInputStream input, Charset charset) throws IOException {
      super(
          input,
          charset
              .newDecoder()
              .onMalformedInput(CodingErrorAction.REPLACE)
              .onUnmappableCharacter(CodingErrorAction.REPLACE)
              .replaceWith(String.valueOf(UNDECODABLE)));
      marked = input.hasBOM();
    }
  }

  public static SqlException invalid(String name, String problem) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, "option \"" + name + "\" " + problem);
  }

  public static SqlException unreadable(IOException cause) {
    String message = "could not read the input: " + cause.getMessage();
    return cause instanceof MalformedFile.Damage || cause instanceof CharConversionException
        ? new MalformedFile(SqlState.IO_ERROR, message, cause)
        : new SqlException(SqlState.IO_ERROR, message, cause);
  }

  private Object parse(String name, SqlType type, Object otherwise) {
    String text = values.get(name);
    try {
      return text == null ? otherwise : TextFormat.parse(type, text, zone);
    } catch (SqlException e) {
      throw invalid(name, "must be a " + type);
    }
  }
}
