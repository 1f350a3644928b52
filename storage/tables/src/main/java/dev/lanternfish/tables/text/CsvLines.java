package dev.lanternfish.tables.text;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.InputStream;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** CSV records, by FastCSV. */
public final class CsvLines implements Lines {
  public static final int MAX_LINE_CHARACTERS = 16 << 20;

  /** While a record is parsed, its buffer doubles and is then copied. */
  public static final int HEAP_PER_CHARACTER = 8;

  private static final int MAX_FIELDS = 1_600;
  private static final CharMatcher SPACE = CharMatcher.is(' ');

  /** Decides what a field stands for: its text, or NULL. */
  public interface Meaning {
    @Nullable String of(long line, int index, String text, boolean quoted);
  }

  /**
   * What a reader knows of a file before it is opened.
   *
   * @param widths the numbers of fields that a line may have
   * @param trimmable the fields that may lose the space after their delimiter with no option given
   */
  public record Expected(boolean header, IntPredicate widths, IntPredicate trimmable) {}

  private final char delimiter;
  private final CsvHead head;
  private final Handler handler;
  private final Iterator<Line> records;

  CsvLines(PushbackReader text, CsvHead head, char delimiter, Meaning meaning) {
    this.delimiter = delimiter;
    this.head = head;
    char quote = head.quote();
    if (delimiter == quote) {
      throw TextOptions.invalid("delimiter", "must differ from the quote");
    }
    GuardedCsv guarded =
        new GuardedCsv(new PushbackReader(new FileMarks(text, head, delimiter)), head);
    handler = new Handler(guarded, meaning);
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .quoteCharacter(quote)
            .commentCharacter(GuardedCsv.END.charAt(0))
            .skipEmptyLines(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .maxBufferSize(MAX_LINE_CHARACTERS)
            .build(handler, guarded)
            .iterator();
  }

  /** What the options {@code delimiter} and {@code spaces} leave open, the first lines settle. */
  public static CsvLines open(
      InputStream input, TextOptions options, Expected expected, Meaning given) {
    char quote = options.quote();
    TextOptions.Decoded decoded = options.decode(input);
    char escape = options.has("escape") ? options.character("escape", quote) : quote;
    PushbackReader text =
        new PushbackReader(
            escape == quote ? decoded : new EscapedQuotes(decoded, quote, escape),
            CsvHead.CHARACTERS);
    CsvHead head = CsvHead.peek(text, quote, decoded.marked);
    char delimiter =
        options.has("delimiter")
            ? options.character("delimiter", ',')
            : new DelimiterGuess(head, expected, options.count("skip", 0)).delimiter();
    Meaning meaning = delimiter == '\t' && !options.has("quote") ? doubtingQuotes(given) : given;
    if (options.skips("spaces")) {
      return new CsvLines(text, head, delimiter, trimming(meaning, _ -> true));
    }
    boolean padded = !options.has("spaces") && head.isPadded(delimiter, expected.header());
    return new CsvLines(
        text, head, delimiter, padded ? trimming(meaning, expected.trimmable()) : meaning);
  }

  /** Some later records of this file, which must have no escape character. */
  public CsvLines continued(Reader records) {
    return new CsvLines(new PushbackReader(records), head, delimiter, handler.meaning);
  }

  public boolean endsLinesWithFeed() {
    return handler.guarded.endsLinesWithFeed();
  }

  /** Once all lines are read, whether the last one had no line break. */
  public boolean endedInLine() {
    return handler.guarded.endedInLine();
  }

  /** Spreadsheets end their lines with a carriage return, and COPY does not. */
  public boolean endsLinesWithReturn() {
    return head.firstLineEndsWith("\r");
  }

  /** The options, with the delimiter that was found. */
  public TextOptions settle(TextOptions options) {
    return options.with("delimiter", String.valueOf(delimiter));
  }

  /**
   * Much tab-separated text has no quoting, and two stray quotes would swallow the rows between.
   */
  private static Meaning doubtingQuotes(Meaning meaning) {
    return (line, index, text, quoted) -> {
      int breaks = quoted ? CharMatcher.is('\n').countIn(text) : 0;
      int tabs = breaks > 0 ? CharMatcher.is('\t').countIn(text) : 0;
      if (tabs > 0 && tabs % breaks == 0) {
        throw Line.malformed(
            line,
            "the quotes of field "
                + (index + 1)
                + " enclose what look like whole rows; give the option quote as '' if the file has no quoting, or else as '\"'");
      }
      return meaning.of(line, index, text, quoted);
    };
  }

  private static Meaning trimming(Meaning meaning, IntPredicate trimmable) {
    return (line, index, text, quoted) -> {
      if (quoted || index == 0 || !text.startsWith(" ")) {
        return meaning.of(line, index, text, quoted);
      }
      if (!trimmable.test(index)) {
        throw Line.malformed(
            line,
            "a space follows every delimiter; say with the option spaces 'skip' or 'keep' whether it is part of field "
                + (index + 1));
      }
      return meaning.of(line, index, SPACE.trimLeadingFrom(text), false);
    };
  }

  @Override
  public @Nullable Line next() {
    try {
      Line line = records.hasNext() ? records.next() : null;
      return handler.ended ? null : line;
    } catch (UncheckedIOException e) {
      throw TextOptions.unreadable(requireNonNull(e.getCause()));
    } catch (CsvParseException e) {
      throw Throwables.getRootCause(e) instanceof SqlException cause ? cause : handler.failure(e);
    } finally {
      handler.guarded.endRecord();
    }
  }

  private static final class Handler extends AbstractBaseCsvCallbackHandler<Line> {
    private final GuardedCsv guarded;
    private final Meaning meaning;
    private List<@Nullable String> fields = new ArrayList<>();
    private long characters;
    private boolean ended;
    private boolean marked;

    Handler(GuardedCsv guarded, Meaning meaning) {
      this.guarded = guarded;
      this.meaning = meaning;
    }

    @Override
    protected void handleBegin(long line) {
      fields = new ArrayList<>(fields.size());
      characters = 0;
      marked = false;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
      String text =
          guarded.restore(
              new String(buffer, offset, length), quoted, getStartingLineNumber(), index);
      characters += length;
      if (characters > MAX_LINE_CHARACTERS || index >= MAX_FIELDS) {
        throw tooLong(getStartingLineNumber());
      }
      if (index == 0 && text.startsWith(FileMarks.START)) {
        marked = true;
        text = text.substring(FileMarks.START.length());
      }
      ended = text.equals(GuardedCsv.END);
      fields.add(meaning.of(getStartingLineNumber(), index, text, quoted));
    }

    @Override
    protected void handleEmpty() {
      fields.add(meaning.of(getStartingLineNumber(), 0, "", false));
    }

    @Override
    protected Line buildRecord() {
      return new Line(getStartingLineNumber(), fields, _ -> false, marked);
    }

    /** FastCSV's own message may quote the input. */
    SqlException failure(CsvParseException e) {
      return String.valueOf(Throwables.getRootCause(e).getMessage()).contains("buffer size")
          ? tooLong(getStartingLineNumber())
          : MalformedFile.at(
              getStartingLineNumber(),
              "field "
                  + (fields.size() + 1)
                  + " goes on after its closing quote; a quote inside a field is written twice, unless the option escape names a character such as '\\', or the option quote is ''");
    }
  }

  public static SqlException tooLong(long line) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "line "
            + line
            + ": a record may have at most "
            + MAX_LINE_CHARACTERS
            + " characters and "
            + MAX_FIELDS
            + " fields");
  }
}
