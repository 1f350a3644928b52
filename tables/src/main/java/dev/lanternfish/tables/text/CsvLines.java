package dev.lanternfish.tables.text;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackReader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** CSV records, by FastCSV. */
public final class CsvLines implements Lines {
  static final int MAX_LINE_CHARACTERS = 16 << 20;
  private static final int MAX_FIELDS = 1_600;
  private static final String DELIMITERS = ",;\t|";
  private static final int HEAD_CHARACTERS = 64 << 10;

  /** Decides what a field stands for: its text, or NULL. */
  public interface Meaning {
    @Nullable String of(long line, int index, String text, boolean quoted);
  }

  private final Handler handler;
  private final Iterator<Line> records;

  private CsvLines(PushbackReader text, String head, char delimiter, char quote, Meaning meaning) {
    if (delimiter == quote) {
      throw TextOptions.invalid("delimiter", "must differ from the quote");
    }
    GuardedCsv guarded = new GuardedCsv(text, head, quote);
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

  /**
   * Without a {@code delimiter} option, takes the usual delimiter that gives most of the first
   * lines one width, and a comma among equals.
   *
   * @param widths the widths that a line may have
   */
  public static Lines open(
      InputStream input, TextOptions options, IntPredicate widths, Meaning meaning) {
    char quote = options.character("quote", '"');
    PushbackReader text = new PushbackReader(options.decode(input), HEAD_CHARACTERS);
    char delimiter = options.character("delimiter", ',');
    String head = peek(text);
    if (!options.has("delimiter")) {
      long best = 0;
      for (char candidate : DELIMITERS.replace(String.valueOf(quote), "").toCharArray()) {
        long fitting = linesOfOneWidth(head, candidate, quote, widths);
        if (fitting > best) {
          best = fitting;
          delimiter = candidate;
        }
      }
    }
    return new CsvLines(text, head, delimiter, quote, meaning);
  }

  private static String peek(PushbackReader text) {
    try {
      char[] head = new char[HEAD_CHARACTERS];
      int length = IOUtils.read(text, head);
      text.unread(head, 0, length);
      return new String(head, 0, length);
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
  }

  private static long linesOfOneWidth(
      String head, char delimiter, char quote, IntPredicate widths) {
    Multiset<Integer> seen = HashMultiset.create();
    try {
      Lines lines =
          new CsvLines(
                  new PushbackReader(new StringReader(head)),
                  head,
                  delimiter,
                  quote,
                  (_, _, text, _) -> text)
              .without(Line::isBlank);
      for (Line line = lines.next(); line != null; line = lines.next()) {
        seen.add(line.fields().size());
      }
    } catch (SqlException e) {
      // The head is cut off, or this delimiter is wrong. The lines before that still count.
    }
    int most =
        seen.elementSet().stream().filter(widths::test).mapToInt(seen::count).max().orElse(0);
    // A comma is taken on any evidence, and another character only if it parts most lines.
    return delimiter == ',' || 2 * most >= seen.size() ? most : 0;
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
    }
  }

  private static final class Handler extends AbstractBaseCsvCallbackHandler<Line> {
    private final GuardedCsv guarded;
    private final Meaning meaning;
    private List<@Nullable String> fields = new ArrayList<>();
    private long characters;
    private boolean ended;

    Handler(GuardedCsv guarded, Meaning meaning) {
      this.guarded = guarded;
      this.meaning = meaning;
    }

    @Override
    protected void handleBegin(long line) {
      fields = new ArrayList<>(fields.size());
      characters = 0;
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
      ended = text.equals(GuardedCsv.END);
      fields.add(meaning.of(getStartingLineNumber(), index, text, quoted));
    }

    @Override
    protected void handleEmpty() {
      fields.add(meaning.of(getStartingLineNumber(), 0, "", false));
    }

    @Override
    protected Line buildRecord() {
      return new Line(getStartingLineNumber(), fields);
    }

    /** FastCSV's own message may quote the input. */
    SqlException failure(CsvParseException e) {
      return String.valueOf(Throwables.getRootCause(e).getMessage()).contains("buffer size")
          ? tooLong(getStartingLineNumber())
          : Line.malformed(
              getStartingLineNumber(),
              "field "
                  + (fields.size() + 1)
                  + " goes on after its closing quote; a quote inside a field is written twice");
    }
  }

  static SqlException tooLong(long line) {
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
