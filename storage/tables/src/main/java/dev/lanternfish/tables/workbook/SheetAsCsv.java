package dev.lanternfish.tables.workbook;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.MalformedFile;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.workbook.Rows.Cell;
import dev.lanternfish.tables.workbook.Rows.Row;
import dev.lanternfish.tables.workbook.Workbook.Sheet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.ZipException;
import javax.xml.stream.XMLStreamException;

/**
 * One sheet of a workbook as CSV, with plain values. It is written for the reader's options, so
 * that they apply to the cells and not to the text that carries them.
 */
public final class SheetAsCsv extends InputStream {
  private static final String LINE_END = "\r\n";

  private final Workbook workbook;
  private final Rows rows;
  private final char delimiter;
  private final String nullText;
  private final boolean decimalComma;
  private final long skipped;
  private int width;
  private int lastRow;
  private int written;

  /** The byte-order mark settles the encoding. */
  private InputStream line = new ByteArrayInputStream("\uFEFF".getBytes(UTF_8));

  /** Reads all of the input. Closing the result frees its temporary files. */
  public static InputStream open(InputStream input, TextOptions options) throws IOException {
    for (String option : List.of("quote", "escape")) {
      if (!options.text(option, "\"").equals("\"")) {
        throw TextOptions.invalid(option, "does not apply to a workbook");
      }
    }
    Workbook workbook = new Workbook(Loss.of(options));
    try {
      workbook.load(input);
      return new SheetAsCsv(workbook, choose(workbook, options), options);
    } catch (IOException | XMLStreamException | RuntimeException e) {
      workbook.close();
      throw failure(e);
    }
  }

  private SheetAsCsv(Workbook workbook, Sheet sheet, TextOptions options)
      throws IOException, XMLStreamException {
    this.workbook = workbook;
    skipped = options.count("skip", 0);
    delimiter = options.character("delimiter", ',');
    nullText = options.text("null", "");
    decimalComma = options.text("decimal", "").equals(",");
    int lastData = 0;
    try (Rows all = new Rows(workbook, sheet)) {
      for (Row row = all.next(); row != null; row = all.next()) {
        width = Math.max(width, row.cells().size());
        lastRow = Math.max(lastRow, row.number());
        lastData = row.isNote() ? lastData : row.number();
      }
    }
    if (options.skips("footer") && width > 1 && lastData > 0) {
      lastRow = lastData;
    }
    rows = new Rows(workbook, sheet);
  }

  private static Sheet choose(Workbook workbook, TextOptions options)
      throws IOException, XMLStreamException {
    List<Sheet> filled = new ArrayList<>();
    for (Sheet sheet : workbook.sheets()) {
      if (options.has("sheet")
          ? sheet.name().equalsIgnoreCase(options.text("sheet", ""))
          : sheet.visible() && hasRows(workbook, sheet)) {
        filled.add(sheet);
      }
    }
    if (filled.size() != 1) {
      throw TextOptions.invalid(
          "sheet",
          "must name one of the workbook's sheets: "
              + workbook.sheets().stream().map(Sheet::name).collect(Collectors.joining(", ")));
    }
    return filled.getFirst();
  }

  private static boolean hasRows(Workbook workbook, Sheet sheet)
      throws IOException, XMLStreamException {
    try (Rows rows = new Rows(workbook, sheet)) {
      return rows.next() != null;
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (line.available() == 0) {
      try {
        Row row = rows.next();
        if (row == null || row.number() > lastRow) {
          return -1;
        }
        line = new ByteArrayInputStream(line(row).getBytes(UTF_8));
      } catch (XMLStreamException | RuntimeException e) {
        throw failure(e);
      }
    }
    return line.read(buffer, offset, length);
  }

  private String line(Row row) {
    // Blank lines keep the rows' numbers.
    StringBuilder text =
        new StringBuilder(LINE_END.repeat(Math.max(0, row.number() - written - 1)));
    written = row.number();
    int start = text.length();
    List<Cell> cells = row.cells();
    int uncalculated = cells.indexOf(Cell.UNCALCULATED);
    if (uncalculated >= 0 && row.number() > skipped) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "cell %s%d has a formula that was never calculated; open the workbook in a spreadsheet, recalculate it and save it"
              .formatted(Rows.letters(uncalculated), row.number()));
    }
    if (cells.stream().anyMatch(cell -> !cell.value().isEmpty()) || nullText.isEmpty()) {
      for (int column = 0; column < width; column++) {
        text.append(column == 0 ? "" : delimiter)
            .append(field(column < cells.size() ? cells.get(column) : Cell.EMPTY));
        Xml.requireShort(text.length() - start);
      }
    }
    return text.append(LINE_END).toString();
  }

  private String field(Cell cell) {
    String value = cell.value().isEmpty() ? "" : value(cell);
    if (value.isEmpty() || value.equals(nullText)) {
      return nullText;
    }
    return '"' + value.replace("\"", "\"\"") + '"';
  }

  private String value(Cell cell) {
    if (cell.isNumber()) {
      NumberFormat format = workbook.format(cell.style());
      String shown = format.show(cell.value().strip(), workbook.countsFrom1904());
      return decimalComma && format.kind() == NumberFormat.Kind.NUMBER
          ? shown.replace('.', ',')
          : shown;
    }
    return switch (cell.type()) {
      case "s" -> workbook.sharedString(cell.value());
      case "b" -> String.valueOf(cell.value().matches("1|true"));
      default -> cell.value();
    };
  }

  private static SqlException failure(Exception e) {
    if (e instanceof SqlException own) {
      return own;
    }
    // Any other failure of input or output may be that of the node's temporary files.
    Throwable root = Throwables.getRootCause(e);
    boolean isDamage =
        !(root instanceof IOException)
            || root instanceof ZipException
            || root instanceof MalformedFile.Damage;
    String message = "the input is an Office file, but not a readable Excel workbook";
    return isDamage
        ? new MalformedFile(SqlState.BAD_COPY_FILE_FORMAT, message, e)
        : new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message, e);
  }

  @Override
  public void close() throws IOException {
    try (workbook) {
      rows.close();
    }
  }
}
