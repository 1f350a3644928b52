package dev.lanternfish.tables.files;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.tables.text.CsvLines;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.Lines;
import dev.lanternfish.tables.text.Lookahead;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A CSV file of which nothing is known beforehand. */
final class CsvFile implements TextFile {
  private final Lookahead lines;
  private final List<String> names = new ArrayList<>();
  private final long headerLine;

  CsvFile(InputStream input, TextOptions options) {
    String nullText = options.text("null", "");
    String quote = String.valueOf(options.character("quote", '"'));
    long skip = options.count("skip", 0);
    boolean hasHeader = options.flag("header", true);
    lines =
        new Lookahead(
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
                    })
                .without(line -> line.number() <= skip || line.filledFields() == 0));
    List<Line> sample = lines.sample();
    Line first = sample.isEmpty() ? new Line(0, List.of()) : sample.getFirst();
    if (hasHeader) {
      Line header = sample.stream().filter(line -> !line.isTitle()).findFirst().orElse(first);
      if (!options.has("header")
          && header.names().stream()
              .anyMatch(name -> !TypeGuess.ofField(name).equals(SqlType.TEXT))) {
        throw Line.malformed(
            header.number(),
            "this looks like data, not column names; say which with header => false or header => true");
      }
      headerLine = header.number();
      lines.skipThrough(headerLine);
      name(header.withoutEmptyFieldsAfter(0).names());
    } else {
      headerLine = first.number();
      name(Collections.nCopies(first.fields().size(), ""));
    }
  }

  private void name(List<String> header) {
    for (String written : header) {
      String name = written.isEmpty() ? "column" + (names.size() + 1) : written;
      if (name.indexOf(0) >= 0) {
        throw Line.malformed(
            headerLine,
            "the name of column "
                + (names.size() + 1)
                + " is invalid in the file's encoding; name another with encoding => 'WIN1252'");
      }
      if (names.contains(name)) {
        throw Line.malformed(
            headerLine,
            "columns "
                + (names.indexOf(name) + 1)
                + " and "
                + (names.size() + 1)
                + " have the same name");
      }
      names.add(name);
    }
  }

  @Override
  public long sample(Map<String, TypeGuess> guesses, long rows) {
    List<TypeGuess> columns =
        names.stream().map(name -> guesses.computeIfAbsent(name, _ -> new TypeGuess())).toList();
    for (long row = 0; row < rows; row++) {
      Line line = next();
      if (line == null) {
        return row;
      }
      for (int i = 0; i < columns.size(); i++) {
        columns.get(i).addField(line.fields().get(i));
      }
    }
    return rows;
  }

  @Override
  public Lines lines(List<Column> columns) {
    int[] positions = columns.stream().mapToInt(column -> names.indexOf(column.name())).toArray();
    if (!names.isEmpty()
        && (names.size() != columns.size()
            || Arrays.stream(positions).anyMatch(position -> position < 0))) {
      throw Line.malformed(headerLine, "the header does not have the columns of the other files");
    }
    return () -> {
      Line line = next();
      if (line == null) {
        return null;
      }
      List<@Nullable String> fields = new ArrayList<>(positions.length);
      for (int i = 0; i < positions.length; i++) {
        String field = line.fields().get(positions[i]);
        // Some programs quote every field, and an empty number is still no number.
        fields.add("".equals(field) && columns.get(i).type().kind() != Kind.TEXT ? null : field);
      }
      return new Line(line.number(), fields);
    };
  }

  private @Nullable Line next() {
    Line line = lines.next();
    if (line != null && line.fields().size() != names.size()) {
      List<@Nullable String> fields = line.fields();
      if (fields.size() < names.size()) {
        throw Line.malformed(
            line.number(), "missing data for column \"" + names.get(fields.size()) + "\"");
      }
      if (line.withoutEmptyFieldsAfter(names.size()).fields().size() > names.size()) {
        throw Line.malformed(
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
