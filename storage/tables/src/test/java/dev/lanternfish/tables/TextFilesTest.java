package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.InMemoryStore;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFilesTest {
  private static final long DAY = LocalDate.of(2024, 1, 31).toEpochDay();
  private static final String CLEAN =
      "id,day,price,zip,open\n1,2024-01-31,1.50,01234,true\n2,,3,99999,FALSE\n";
  private static final List<List<Object>> ROWS =
      List.of(
          row(1L, DAY, new BigDecimal("1.50"), "01234", true),
          row(2L, null, new BigDecimal("3"), "99999", false));

  private final Warehouse warehouse = new Warehouse(new InMemoryStore());
  @TempDir Path directory;

  private ScanSource source(String format, String content, Map<String, String> options)
      throws IOException {
    Path file = Files.writeString(directory.resolve("file"), content);
    return warehouse.storage.files(format, file.toString(), options, ZoneOffset.UTC);
  }

  static Stream<String> savedAnotherWay() {
    return Stream.of(
        CLEAN,
        "\uFEFF" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace(',', ';').replace("1.50", "1,50").replace("2024-01-31", "31.01.2024"),
        CLEAN.replace(',', '\t').replace("2024-01-31", "Jan 31, 2024"),
        "Tickets,,,,\n\n" + CLEAN.replace("\n", "\n,,,,\n"),
        CLEAN.replace("\n", ",\n"),
        CLEAN.replace("id,day", "ID, Day "),
        CLEAN.replace(",", ", "),
        CLEAN
            .lines()
            .map(line -> '"' + line.replace(",", "\",\"") + '"')
            .collect(Collectors.joining("\n")));
  }

  @ParameterizedTest
  @MethodSource("savedAnotherWay")
  void csvReadsLikeTheCleanFile(String content) throws IOException {
    ScanSource source = source("csv", content, Map.of());
    assertThat(source.columns())
        .extracting(Column::name)
        .containsExactly("id", "day", "price", "zip", "open");
    assertThat(warehouse.read(source)).isEqualTo(ROWS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{\"a\": NaN}|NaN",
        "{\"a\": 1,}|a comma",
        "// rows|a comment",
        "{\"a\": [1|ends too early",
        "{\"a\": 1, \"a\": 2}|repeated key"
      })
  void invalidJsonIsRefusedWithItsCause(String content, String cause) {
    assertFails(
        () -> source("json", content, Map.of()), SqlState.BAD_COPY_FILE_FORMAT, "line 1", cause);
  }

  @Test
  void aFirstLineOfDataIsNotTakenForAHeader() throws IOException {
    assertFails(
        () -> source("csv", "1,a\n2,b\n", Map.of()),
        SqlState.BAD_COPY_FILE_FORMAT,
        "line 1",
        "header => false");
    assertThat(warehouse.read(source("csv", "1,a\n2,b\n", Map.of("header", "false"))))
        .containsExactly(row(1L, "a"), row(2L, "b"));
  }

  @Test
  void aValueThatBreaksTheGuessedTypeNamesFileLineAndColumn() throws IOException {
    ScanSource source = source("csv", "id\n1\nn/a\n3\n", Map.of());
    assertFails(
        () -> warehouse.read(source),
        SqlState.INVALID_TEXT_REPRESENTATION,
        "/file\", line 3, column \"id\"",
        "text_columns");
    assertThat(warehouse.read(source("csv", "id\n1\nn/a\n3\n", Map.of("text_columns", "id"))))
        .containsExactly(row("1"), row("n/a"), row("3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"$12.50", "-€ 3", "12,50 €", "15%", "1,234", "1,234.50", "(1.234,50)"})
  void aColumnOfFormattedNumbersIsNotQuietlyText(String value) throws IOException {
    String content = "price\n" + ('"' + value + "\"\n").repeat(2);
    ScanSource source = source("csv", content, Map.of());
    assertFails(
        () -> warehouse.read(source),
        SqlState.INVALID_TEXT_REPRESENTATION,
        "line 2, column \"price\"",
        "text_columns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.100.200.100", "1.2.3", "12 Main St", "$HOME", "555 123 456"})
  void otherTextWithDigitsIsText(String value) throws IOException {
    assertThat(warehouse.read(source("csv", "word\n" + value, Map.of())))
        .containsExactly(row(value));
  }

  @ParameterizedTest
  @CsvSource({
    ".5, numeric",
    "+1.5, numeric",
    "+4912345, text",
    "15-Feb-24, date",
    "15-Abc-24, text"
  })
  void otherSpellingsKeepTheirType(String value, String type) throws IOException {
    ScanSource source = source("csv", "value\n" + value, Map.of());
    assertThat(source.columns().getFirst().type()).hasToString(type);
    assertThat(warehouse.read(source)).hasSize(1);
  }

  @Test
  void markersOfMissingValuesDoNotOutvoteNumbers() throws IOException {
    String content = "n,country\nNULL,NA\nNULL,NA\n7,NA\n";
    ScanSource source = source("csv", content, Map.of());
    assertFails(
        () -> warehouse.read(source), SqlState.INVALID_TEXT_REPRESENTATION, "line 2, column \"n\"");
    assertThat(warehouse.read(source("csv", content, Map.of("null", "NULL"))))
        .containsExactly(row(null, "NA"), row(null, "NA"), row(7L, "NA"));
  }

  @Test
  void aLeadingSpaceIsDataUnlessEveryFieldHasOne() throws IOException {
    assertThat(warehouse.read(source("csv", "a,b\nx, y\n", Map.of())))
        .containsExactly(row("x", " y"));
    assertThat(warehouse.read(source("csv", "a, b\nx, y\n", Map.of("spaces", "keep"))))
        .containsExactly(row("x", " y"));
  }

  @Test
  void aPatternMatchesColumnsByNameAcrossFiles() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,word\n1,a\n");
    Files.writeString(directory.resolve("_SUCCESS"), "done");
    try (OutputStream out =
        new GZIPOutputStream(
            Files.newOutputStream(
                Files.createDirectory(directory.resolve("more")).resolve("b.csv.gz")))) {
      out.write("word;id\nb;2\n".getBytes(UTF_8));
    }
    assertThat(warehouse.read(warehouse.files("csv", directory)))
        .containsExactly(row(1L, "a"), row(2L, "b"));
    assertThat(warehouse.read(warehouse.files("csv", directory + "/**/?.csv")))
        .containsExactly(row(1L, "a"));
    assertFails(
        () -> warehouse.files("csv", directory + "/*.tsv"), SqlState.UNDEFINED_FILE, "*.tsv");
  }

  @Test
  @KnownBug(value = "Z6044", failure = "padded.csv.gz.* the compressed data is damaged")
  void zerosAfterAGzipFileAreIgnored() throws IOException {
    Path file = directory.resolve("padded.csv.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(CLEAN.getBytes(UTF_8));
    }
    Files.write(file, new byte[512], StandardOpenOption.APPEND);
    assertThat(warehouse.read(warehouse.files("csv", file))).isEqualTo(ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s\n\n%s\n", "\uFEFF[%s,\r\n%s]"})
  void jsonIsObjectsInLinesOrInAnArray(String layout) throws IOException {
    String content =
        layout.formatted(
            "{\"id\": 1, \"day\": \"2024-01-31\", \"price\": 1.50, \"any\": \"7\"}",
            "{\"price\": 3, \"ID\": 2, \"any\": {\"a\":[1]}, \"code\": \"7\"}");
    assertThat(warehouse.read(source("json", content, Map.of())))
        .containsExactly(
            row(1L, DAY, new BigDecimal("1.50"), "\"7\"", null),
            row(2L, null, new BigDecimal("3"), "{\"a\": [1]}", "7"));
  }

  @Test
  void jsonLosesNothingSilently() throws IOException {
    assertFails(
        () -> source("json", "[{\"a\": 1},\n{\"a\": 2}", Map.of()),
        SqlState.BAD_COPY_FILE_FORMAT,
        "line 2",
        "invalid JSON");
    ScanSource source = source("json", "{\"a\": 1}\n{\"b\": 2}", Map.of("sample_rows", "1"));
    assertThat(warehouse.read(source)).containsExactly(row(1L, null), row(null, 2L));
  }

  @Test
  void aJsonRowIsNoLongerThanACsvRecordMayBe() throws IOException {
    String huge = "{\"tickets\": [" + "{\"id\": 1},".repeat(1_800_000) + "0]}";
    assertFails(
        () -> warehouse.read(source("json", huge, Map.of())),
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "line 1");

    ScanSource later = source("json", "{\"tickets\": \"\"}\n" + huge, Map.of("sample_rows", "1"));
    assertFails(() -> warehouse.read(later), SqlState.PROGRAM_LIMIT_EXCEEDED, "line 2");
  }
}
