package dev.lanternfish.tables.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Row;
import org.dhatim.fastexcel.reader.Sheet;
import org.dhatim.fastexcel.reader.SheetVisibility;
import org.jspecify.annotations.Nullable;

/** One sheet of an Excel workbook, as the CSV that it would be saved as, but with plain values. */
final class Workbook {
  private static final Pattern NOT_PLACEHOLDERS =
      Pattern.compile("\"[^\"]*\"|\\[[^]]*]|\\\\.|(?i)general");
  private static final MathContext SHOWN_DIGITS = new MathContext(15);

  private Workbook() {}

  static InputStream asCsv(InputStream input, TextOptions options) throws IOException {
    Sheet sheet =
        reading(
            () -> choose(new ReadableWorkbook(input, new ReadingOptions(true, false)), options));
    int width = reading(() -> sheet.openStream().mapToInt(Row::getCellCount).max().orElse(0));
    char delimiter = options.character("delimiter", ',');
    Iterator<Row> rows = sheet.openStream().iterator();
    Iterator<InputStream> lines =
        new AbstractIterator<>() {
          private int lastRow;

          @Override
          protected @Nullable InputStream computeNext() {
            if (!reading(rows::hasNext)) {
              return endOfData();
            }
            Row row = rows.next();
            // The byte-order mark settles the encoding, and blank lines keep the rows' numbers.
            String before =
                (lastRow == 0 ? "\uFEFF" : "")
                    + "\r\n".repeat(Math.max(0, row.getRowNum() - lastRow - 1));
            lastRow = row.getRowNum();
            String line =
                reading(
                    () ->
                        IntStream.range(0, width)
                            .mapToObj(
                                column ->
                                    row.getOptionalCell(column).map(Workbook::field).orElse(""))
                            .collect(
                                Collectors.joining(String.valueOf(delimiter), before, "\r\n")));
            return new ByteArrayInputStream(line.getBytes(UTF_8));
          }
        };
    return new SequenceInputStream(Iterators.asEnumeration(lines));
  }

  private static Sheet choose(ReadableWorkbook workbook, TextOptions options) throws IOException {
    List<Sheet> filled = new ArrayList<>();
    for (Sheet sheet : workbook.getSheets().toList()) {
      if (options.has("sheet")
          ? sheet.getName().equalsIgnoreCase(options.text("sheet", ""))
          : sheet.getVisibility() == SheetVisibility.VISIBLE
              && sheet.openStream().findAny().isPresent()) {
        filled.add(sheet);
      }
    }
    if (filled.size() != 1) {
      throw TextOptions.invalid(
          "sheet",
          "must name one of the workbook's sheets: "
              + workbook.getSheets().map(Sheet::getName).collect(Collectors.joining(", ")));
    }
    return filled.getFirst();
  }

  private static String field(Cell cell) {
    return switch (cell.getValue()) {
      case null -> "";
      case BigDecimal number -> number(cell, number);
      case Object other ->
          other.toString().isEmpty() ? "" : '"' + other.toString().replace("\"", "\"\"") + '"';
    };
  }

  /** Only its format tells a date or a postal code from a number. */
  private static String number(Cell cell, BigDecimal number) {
    String format =
        NOT_PLACEHOLDERS
            .matcher(Objects.requireNonNullElse(cell.getDataFormatString(), ""))
            .replaceAll("")
            .toLowerCase(Locale.ROOT);
    boolean date = format.contains("y") || format.contains("d");
    boolean time = format.contains("h") || format.contains("s");
    if (!date && !time) {
      return Strings.padStart(
          number.round(SHOWN_DIGITS).stripTrailingZeros().toPlainString(),
          format.matches("0+") && number.signum() >= 0 ? format.length() : 0,
          '0');
    }
    if (!date && number.compareTo(BigDecimal.ONE) >= 0) {
      long seconds = Math.round(number.doubleValue() * Duration.ofDays(1).toSeconds());
      return String.format(
          Locale.ROOT, "%d:%02d:%02d", seconds / 3600, seconds / 60 % 60, seconds % 60);
    }
    LocalDateTime moment = cell.asDate();
    return (!date
            ? DateTimeFormatter.ISO_LOCAL_TIME
            : time || !moment.toLocalTime().equals(LocalTime.MIDNIGHT)
                ? DateTimeFormatter.ISO_LOCAL_DATE_TIME
                : DateTimeFormatter.ISO_LOCAL_DATE)
        .format(moment);
  }

  private static <T> T reading(Callable<T> step) {
    try {
      return step.call();
    } catch (SqlException e) {
      throw e;
    } catch (Exception e) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the input is an Office file, but not a readable Excel workbook",
          e);
    }
  }
}
