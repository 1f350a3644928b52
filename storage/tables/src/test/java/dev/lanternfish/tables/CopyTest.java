package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.tables.copy.CopyFormat;
import dev.lanternfish.tables.copy.CopyWriter;
import dev.lanternfish.tables.schema.TableColumn;
import io.trino.spi.Page;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopyTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("day", SqlType.DATE),
          new Column("body", SqlType.TEXT));
  private static final Map<String, String> CSV = Map.of("format", "csv", "header", "true");
  private static final long JANUARY_2 = LocalDate.of(2024, 1, 2).toEpochDay();
  private static final String CLEAN =
      "id,day,body\n1,2024-01-02,\"café, \"\"now\"\"\"\n2,2024-01-31,\n";
  private static final List<List<Object>> ROWS =
      List.of(row(1L, JANUARY_2, "café, \"now\""), row(2L, JANUARY_2 + 29, null));

  private static List<List<Object>> load(
      byte[] input, Map<String, String> options, List<Column> columns) {
    return Warehouse.drain(
        CopyFormat.of(options, ZoneOffset.UTC)
            .reader(new ByteArrayInputStream(input), TableColumn.of(columns)),
        columns.stream().map(Column::type).toList());
  }

  private static List<List<Object>> load(String input, Map<String, String> options) {
    return load(input.getBytes(UTF_8), options, COLUMNS);
  }

  private static String unload(
      List<List<Object>> rows, Map<String, String> options, List<Column> columns) {
    CopyWriter writer = CopyFormat.of(options, ZoneOffset.UTC).writer(columns);
    Page page = Values.page(columns.stream().map(Column::type).toList(), rows);
    return Stream.concat(
            writer.header().stream(),
            IntStream.range(0, rows.size()).mapToObj(i -> writer.line(page, i)))
        .map(line -> new String(line, UTF_8))
        .collect(Collectors.joining());
  }

  static Stream<String> savedAnotherWay() {
    return Stream.of(
        CLEAN,
        "\uFEFF" + CLEAN,
        CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.strip(),
        CLEAN.replace("\n", ",\n"),
        CLEAN.replace("\n", ",\n").replaceAll(",(?! )", ";"),
        CLEAN.replace("\n", "\n\n"),
        CLEAN.replaceAll(",(?! )", ";"),
        "sep=;\n" + CLEAN.replaceAll(",(?! )", ";"),
        "Tickets of January,,\n,,\n" + CLEAN,
        CLEAN.replace("id,day,body", "Number,Opened,Text"),
        CLEAN.replace("2024-01-02", "02.01.2024").replace("2024-01-31", "31.01.2024"),
        CLEAN.replace("2024-01-02", "1/2/2024").replace("2024-01-31", "1/31/2024"),
        CLEAN.replace("2024-01-02", "2 Jan 2024").replace("2024-01-31", "2024/01/31"),
        CLEAN + "\\.\nnot data");
  }

  @ParameterizedTest
  @MethodSource("savedAnotherWay")
  void loadsLikeTheCleanFile(String file) {
    assertThat(load(file, CSV)).isEqualTo(ROWS);
  }

  @Test
  void anEncodingIsTakenFromItsMarkOrItsOptionAndNeverGuessed() {
    byte[] latin = CLEAN.getBytes(StandardCharsets.ISO_8859_1);
    assertThat(load(CLEAN.getBytes(StandardCharsets.UTF_16), CSV, COLUMNS)).isEqualTo(ROWS);
    assertThat(load(latin, Map.of("format", "csv", "header", "on", "encoding", "WIN1252"), COLUMNS))
        .isEqualTo(ROWS);
    assertFails(
        () -> load(latin, CSV, COLUMNS),
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "line 2, column \"body\"",
        "encoding");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id,day,body~1,01/02/2024,secret | line 2, column "day": the order of day, month and year is ambiguous
          id,day,body~1,31/01/2024,a~2,01/31/2024,secret | line 3, column "day"
          id,day,body~1,,"a~b"~secret,,c | line 4, column "id": invalid input syntax for type bigint
          id,day,body~1,,"secret~2,,b~ | line 2: the quote that opens field 3 is never closed
          id,day,body~1,,"a"secret | line 2: field 3 goes on after its closing quote
          id,day,body~1,,5" secret | line 2: field 3 has a quote
          id,day,body~1,,a~,, | line 3: every field is empty
          id,day,body~1,2024-01-02 | line 2: missing data for column "body"
          id,day,body~1,,a,secret | line 2: extra data after last expected column
          id,day,body,~1,,a,secret | line 2: extra data after last expected column
          id, day, body~1, , secret | line 1: a space follows every delimiter
          body,day,id~secret,,1 | line 1: the header has the columns in another order
          Report~a,b,c~1,,secret | line 1: this may be the header or a title
          """)
  void aDoubtfulFileFailsWithItsPlaceAndCauseButNotItsText(String file, String message) {
    assertThatThrownBy(() -> load(file.replace('~', '\n'), CSV))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("secret");
  }

  @Test
  void whatPsqlSendsOfAUtf16FileIsNotTakenForAnEmptyOne() {
    byte[] upToTheFirstZero = {(byte) 0xff, (byte) 0xfe, 'i'};
    assertFails(
        () -> load(upToTheFirstZero, CSV, COLUMNS),
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "line 1",
        "UTF-16");
  }

  @Test
  void anOptionSettlesAmbiguousDates() {
    assertThat(load("1,02/01/24,", Map.of("format", "csv", "date_order", "dmy")))
        .containsExactly(row(1L, JANUARY_2, null));
  }

  @Test
  void anOptionSettlesRowsOfDelimiters() {
    assertThat(load(CLEAN + ",,", Map.of("format", "csv", "header", "true", "empty_rows", "skip")))
        .isEqualTo(ROWS);
    assertThat(load(",,", Map.of("format", "csv"))).containsExactly(row(null, null, null));
  }

  @Test
  void anOptionSettlesSpacesAfterDelimitersWhereTextWouldKeepThem() {
    String file = "1, 2024-01-02, open";
    assertFails(
        () -> load(file, Map.of("format", "csv")),
        SqlState.BAD_COPY_FILE_FORMAT,
        "line 1",
        "field 3");
    assertThat(load(file, Map.of("format", "csv", "spaces", "skip")))
        .containsExactly(row(1L, JANUARY_2, "open"));
    assertThat(load(file, Map.of("format", "csv", "spaces", "keep")))
        .containsExactly(row(1L, JANUARY_2, " open"));
    assertThat(load("1, 2024-01-02,\"open\"", Map.of("format", "csv")))
        .containsExactly(row(1L, JANUARY_2, "open"));
  }

  @Test
  void aQuotedLineBreakOfAnotherKindIsData() {
    assertThat(load("1,,\"a\nb\"\r2,,c\r", Map.of("format", "csv")))
        .containsExactly(row(1L, null, "a\nb"), row(2L, null, "c"));
    assertThat(load("1,,\"a\rb\"\n2,,c\n", Map.of("format", "csv")))
        .containsExactly(row(1L, null, "a\rb"), row(2L, null, "c"));
  }

  @Test
  void textFormatUndoesEscapes() {
    assertThat(load("1\t\\N\t\\\\N\\t\\303\\xa9\\\tb\\\nc\r\n\\.\n", Map.of()))
        .containsExactly(row(1L, null, "\\N\té\tb\nc"));
  }

  @Test
  void writesWhatPostgresqlWrites() {
    assertThat(unload(ROWS, CSV, COLUMNS)).isEqualTo(CLEAN);
    assertThat(unload(List.of(row(null, null, "a\tb\\\n")), Map.of(), COLUMNS))
        .isEqualTo("\\N\t\\N\ta\\tb\\\\\\n\n");
  }

  @ParameterizedTest
  @CsvSource({"text, 1", "text, 3", "csv, 1", "csv, 3"})
  void anyTextSurvivesARoundTrip(String format, int width) {
    List<String> pieces =
        List.of(",", ";", "\t", "\"", "\\", "\\.", "\\N", "\n", "\r", " ", "a", "😀");
    List<Column> columns =
        IntStream.range(0, width).mapToObj(i -> new Column("c" + i, SqlType.TEXT)).toList();
    Map<String, String> options = Map.of("format", format);
    Random random = new Random(width);
    for (int file = 0; file < 200; file++) {
      List<List<Object>> rows = new ArrayList<>();
      for (int i = random.nextInt(5); i > 0; i--) {
        Object[] values = new Object[width];
        Arrays.setAll(
            values,
            _ ->
                random.nextInt(4) == 0
                    ? null
                    : random
                        .ints(random.nextInt(4), 0, pieces.size())
                        .mapToObj(pieces::get)
                        .collect(Collectors.joining()));
        rows.add(row(values));
      }
      assertThat(load(unload(rows, options, columns).getBytes(UTF_8), options, columns))
          .isEqualTo(rows);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv"})
  void aLineWithoutEndIsRefused(String format) {
    assertFails(
        () -> load("x".repeat(17 << 20), Map.of("format", format)),
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "line 1");
  }

  @Test
  void badOptionsAreNamed() {
    assertFails(
        () -> load("", Map.of("format", "binary")), SqlState.FEATURE_NOT_SUPPORTED, "binary");
    assertFails(() -> load("", Map.of("delimeter", ";")), SqlState.SYNTAX_ERROR, "delimeter");
    assertFails(
        () -> load("", Map.of("header", "maybe")), SqlState.INVALID_PARAMETER_VALUE, "header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv"})
  void aFirstValueKeepsWhatLooksLikeAByteOrderMark(String format) {
    Map<String, String> options = Map.of("format", format);
    List<Column> columns = List.of(COLUMNS.getLast());
    List<List<Object>> rows = List.of(row("\uFEFFa"), row("\uFEFFb"));
    assertThat(load(unload(rows, options, columns).getBytes(UTF_8), options, columns))
        .isEqualTo(rows);
  }

  @Test
  void aByteOrderMarkBeforeANumberIsOnlyAMark() {
    assertThat(load("\uFEFF1\t\\N\t\\N\n", Map.of())).containsExactly(row(1L, null, null));
  }
}
