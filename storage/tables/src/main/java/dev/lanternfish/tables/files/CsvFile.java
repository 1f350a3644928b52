package dev.lanternfish.tables.files;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.tables.text.CsvLines;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.Lookahead;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.MalformedFile;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A CSV file of which nothing is known beforehand. */
final class CsvFile implements TextFile {
  private static final int ROWS_TO_JUDGE_HEADER = 100;
  private static final Pattern WITH_COMMA = Pattern.compile("-?\\d+,\\d+");
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  private final CsvLines records;
  private final Lines lines;

  /** Empty if there is no header. */
  private final List<String> written;

  private final TextOptions settled;
  private final List<String> names = new ArrayList<>();
  private final long headerLine;

  /** Whether its header ends with a delimiter. */
  private boolean padded;

  /** A spreadsheet's empty rows are layout, while those that COPY writes are rows of NULLs. */
  private final boolean fromSpreadsheet;

  CsvFile(InputStream input, TextOptions options) {
    String nullText = options.text("null", "");
    String quote = String.valueOf(options.quote());
    long skip = options.count("skip", 0);
    options.skips("repeated_header");
    boolean hasHeader = options.flag("header", true);
    records =
        CsvLines.open(
            input,
            options,
            new CsvLines.Expected(hasHeader, width -> width > 1, _ -> true),
            (line, index, text, quoted) -> {
              if (!quoted && text.stripLeading().startsWith(quote)) {
                throw Line.malformed(
                    line, "field " + (index + 1) + " has a space before its opening quote");
              }
              return !quoted && text.equals(nullText) ? null : text;
            });
    settled = records.settle(options);
    Lookahead ahead = new Lookahead(records.without(line -> line.number() <= skip));
    List<Line> sample = ahead.sample().stream().filter(line -> !line.isEmpty()).toList();

    if (hasHeader && !sample.isEmpty()) {
      Line header = header(sample, options, settled.character("delimiter", ','));
      written = header.withoutEmptyFieldsAfter(0).names();
      padded = written.size() < header.fields().size();
      headerLine = header.number();
      ahead.skipThrough(headerLine);
      boolean wide = written.size() == 1 && sample.stream().anyMatch(line -> !line.isTitle());
      name(wide ? header.names() : written);
    } else {
      written = List.of();
      headerLine = sample.isEmpty() ? 0 : sample.getFirst().number();
      name(Collections.nCopies(sample.isEmpty() ? 0 : sample.getFirst().fields().size(), ""));
    }
    // COPY writes none of these.
    fromSpreadsheet =
        padded || records.endsLinesWithReturn() || (hasHeader && headerLine > skip + 1);
    lines = data(ahead);
  }

  private CsvFile(CsvFile top, InputStream later) {
    settled = top.settled;
    written = top.written;
    headerLine = top.headerLine;
    names.addAll(top.names);
    records = top.records.continued(settled.decode(later));
    fromSpreadsheet = top.fromSpreadsheet;
    // The caller puts a line break before the records.
    lines = data(records.without(line -> line.number() == 1));
  }

  private Lines data(Lines all) {
    Lines rows =
        all.without(line -> line.isEmpty() ? !isRow(line) : line.isHeaderAgain(written, settled));
    return names.size() > 1 ? rows.withoutFooter(settled) : rows;
  }

  private boolean isRow(Line empty) {
    if (empty.fields().size() != names.size()) {
      return false;
    }
    // A NULL that is spelled out is no layout.
    if (!settled.text("null", "").isBlank() && empty.fields().stream().anyMatch(Objects::isNull)) {
      return true;
    }
    if (settled.has("empty_rows")) {
      return !settled.skips("empty_rows");
    }
    // Python quotes a lone empty field so that its row is no blank line.
    if (settled.text("null", "").isEmpty()
        && names.size() == 1
        && "".equals(empty.fields().getFirst())) {
      return true;
    }
    if (!fromSpreadsheet && names.size() > 1) {
      throw empty.mayBeNulls();
    }
    return !fromSpreadsheet;
  }

  @Override
  public TextFile continued(InputStream later) {
    return new CsvFile(this, later);
  }

  @Override
  public @Nullable RecordStarts recordStarts() {
    return records.endsLinesWithFeed()
        ? new RecordStarts.OfCsv(settled.character("delimiter", ','), settled.quote())
        : null;
  }

  /** A line with only its first cell filled is passed over as a title, but only on evidence. */
  private static Line header(List<Line> sample, TextOptions options, char delimiter) {
    Line first = sample.getFirst();
    Line header = sample.stream().filter(line -> !line.isTitle()).findFirst().orElse(first);
    if (!options.has("header")
        && header.names().stream()
            .anyMatch(name -> !TypeGuess.ofField(name).equals(SqlType.TEXT))) {
      throw Line.malformed(
          header.number(),
          "this looks like data, not column names; say which with header => false or header => true");
    }
    int index = sample.indexOf(header);
    // COPY writes a gap too, for a NULL below the name of its only column.
    boolean mayBeName =
        delimiter != ','
            && first.fields().size() == 1
            && PLAIN_NAME.matcher(String.valueOf(first.fields().getFirst())).matches();
    boolean afterGap = header.number() - first.number() > index && !mayBeName;
    if (index == 0
        || afterGap
        || namesTypedColumn(header, sample.subList(index + 1, sample.size()))) {
      return header;
    }
    if (options.has("header") || options.has("skip")) {
      return first;
    }
    throw Line.malformed(
        first.number(),
        "this may be the header or a title; if a title, leave it out with skip => "
            + (header.number() - 1)
            + ", and if the header, give "
            + (first.fields().size() == 1
                ? "a delimiter that the file does not use"
                : "header => true"));
  }

  private static boolean namesTypedColumn(Line header, List<Line> rows) {
    for (int column = 0; column < header.fields().size(); column++) {
      TypeGuess guess = new TypeGuess();
      for (Line row : Iterables.limit(rows, ROWS_TO_JUDGE_HEADER)) {
        guess.addField(column < row.fields().size() ? row.fields().get(column) : null);
      }
      if (!guess.type().equals(SqlType.TEXT)
          && TypeGuess.ofField(header.names().get(column)).equals(SqlType.TEXT)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public TextOptions options() {
    return settled;
  }

  /** A name that comes again, as Jira writes a list, is numbered. */
  private void name(List<String> header) {
    Set<String> taken = new HashSet<>(header);
    for (String written : header) {
      String name = written.isEmpty() ? "column" + (names.size() + 1) : written;
      if (name.indexOf(0) >= 0) {
        throw MalformedFile.at(
            headerLine,
            "the name of column "
                + (names.size() + 1)
                + " is invalid in the file's encoding; name another with encoding => 'WIN1252'");
      }
      names.add(names.contains(name) ? FileNaming.unused(name, taken) : name);
      taken.add(names.getLast());
    }
  }

  @Override
  public long sample(
      Map<String, TypeGuess> guesses, long rows, Consumer<Collection<String>> headers) {
    headers.accept(names);
    return guess(guesses, Set.of(), row -> row < rows);
  }

  @Override
  public void skim(
      Map<String, TypeGuess> guesses,
      Set<String> known,
      BooleanSupplier mayGoOn,
      Consumer<Collection<String>> headers) {
    headers.accept(names);
    if (!known.containsAll(names)) {
      var _ = guess(guesses, known, _ -> mayGoOn.getAsBoolean());
    }
  }

  @Override
  public long verify(Set<String> knownNames) {
    long rows = 0;
    for (; next() instanceof Line line; rows++) {
      CancellationCheck.spend(1);
      for (String field : line.fields()) {
        if (field != null && field.indexOf(TextOptions.UNDECODABLE) >= 0) {
          throw new MalformedFile(
              SqlState.CHARACTER_NOT_IN_REPERTOIRE,
              "line " + line.number() + ": " + TextOptions.UNDECODABLE_PROBLEM,
              null);
        }
      }
    }
    // Some programs write an empty export as a header without a line break.
    if (rows == 0
        && !written.isEmpty()
        && records.endedInLine()
        && (padded || !knownNames.contains(names.getLast()))) {
      throw MalformedFile.at(headerLine, "the file is cut off within its header");
    }
    if (rows == 0
        && !written.isEmpty()
        && Collections.disjoint(names, knownNames)
        && (names.size() == 1 || !knownNames.isEmpty())) {
      throw MalformedFile.at(
          headerLine, "its one line is no known header, and may be a server's error");
    }
    return rows;
  }

  private long guess(Map<String, TypeGuess> guesses, Set<String> known, LongPredicate wanted) {
    List<TypeGuess> columns =
        names.stream().map(name -> guesses.computeIfAbsent(name, _ -> new TypeGuess())).toList();
    int[] open =
        IntStream.range(0, names.size()).filter(i -> !known.contains(names.get(i))).toArray();
    boolean decimalComma = settled.text("decimal", "").equals(",");
    long row = 0;
    for (; wanted.test(row) && next() instanceof Line line; row++) {
      CancellationCheck.spend(1);
      for (int i : open) {
        String field = line.fields().get(i);
        columns
            .get(i)
            .addField(
                field != null && decimalComma && WITH_COMMA.matcher(field).matches()
                    ? field.replace(',', '.')
                    : field);
      }
    }
    return row;
  }

  @Override
  public Lines lines(Wanted wanted) {
    List<Column> columns = wanted.columns();
    List<String> all = Lists.transform(columns, Column::name);
    int[] positions = all.stream().mapToInt(names::indexOf).toArray();
    if (!names.isEmpty()) {
      checkHeader(wanted);
    }
    int[] exact =
        wanted.read().stream()
            .filter(
                i -> !settled.lists("text_columns", all.get(i)) && Loss.of(settled) == Loss.REFUSED)
            .mapToInt(i -> i)
            .toArray();
    if (!all.containsAll(names)) {
      throw Line.malformed(
          headerLine,
          "the header has a column that none of the sampled files has; raise sample_rows");
    }
    return () -> {
      Line line = next();
      if (line == null) {
        return null;
      }
      List<@Nullable String> fields = new ArrayList<>(positions.length);
      for (int i = 0; i < positions.length; i++) {
        String field = positions[i] < 0 ? null : line.fields().get(positions[i]);
        // Some programs quote every field, and an empty number is still no number.
        fields.add("".equals(field) && columns.get(i).type().kind() != Kind.TEXT ? null : field);
      }
      for (int i : exact) {
        if (fields.get(i) instanceof String field && TypeGuess.isShortened(field)) {
          throw shortened(line, all.get(i));
        }
      }
      return new Line(line.number(), fields);
    };
  }

  private void checkHeader(Wanted wanted) {
    if (settled.flag("only_new", false)) {
      wanted.expected().check("line " + headerLine + ": the header", names, this::mayLack, "");
      return;
    }
    // An export may gain or lose columns. One that does both is more likely another kind of file.
    List<String> first = wanted.ofFirstFile();
    boolean lacksSome =
        withoutRepeats(first).stream()
            .anyMatch(name -> !names.contains(name) && !ExpectedColumns.isOptional(name, settled));
    if (lacksSome && !first.containsAll(withoutRepeats(names))) {
      throw Line.malformed(
          headerLine,
          "the header does not have the columns of the other files; if the file belongs with them, give union_by_name => true");
    }
  }

  private static SqlException shortened(Line line, String column) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "line %d, column \"%s\": this number is written as a spreadsheet shortens a long one, without its last digits; export the file again with the column as text, or give lossy => true if the number is meant to be rounded"
            .formatted(line.number(), column));
  }

  /** Leaves out labels_2 and so on, of which each page of an export has its own number. */
  private static List<String> withoutRepeats(List<String> names) {
    return names.stream()
        .filter(
            name -> {
              String stem = name.replaceFirst("_\\d+$", "");
              return stem.equals(name) || !names.contains(stem);
            })
        .toList();
  }

  @Override
  public boolean mayLack(String column) {
    return !names.contains(column);
  }

  private @Nullable Line next() {
    Line line = lines.next();
    if (line != null && line.fields().size() != names.size()) {
      List<@Nullable String> fields = line.fields();
      if (fields.size() < names.size()) {
        throw MalformedFile.at(
            line.number(), "missing data for column \"" + names.get(fields.size()) + "\"");
      }
      if (line.withoutEmptyFieldsAfter(names.size()).fields().size() > names.size()) {
        throw MalformedFile.at(
            line.number(),
            "more fields than the "
                + names.size()
                + " of line "
                + headerLine
                + "; if that is not the header, leave it out with skip => "
                + headerLine);
      }
    }
    return line;
  }
}
