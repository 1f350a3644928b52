package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.unpack.Unpacking;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cells as Excel stores them. */
class WorkbooksTest extends FileReading {
  private String properties = "";
  private String calculation = "";
  private String strings = "";
  private String format = "0";

  private static String text(String value) {
    return "<c t='inlineStr'><is><t>" + value + "</t></is></c>";
  }

  private static String number(String value) {
    return "<c s='1'><v>" + value + "</v></c>";
  }

  /** Each row is its cells' XML. The format is a code, or the id of a built-in one. */
  private Path workbook(String... rows) throws IOException {
    String link =
        "<Relationship Id='%s' Type='http://schemas.openxmlformats.org/officeDocument/2006/relationships/%1$s' Target='%s'/>";
    String type =
        "<Override PartName='/xl/%s.xml' ContentType='application/vnd.openxmlformats-officedocument.spreadsheetml.%s+xml'/>";
    boolean builtIn = format.matches("[1-9]\\d|0");
    List<String> parts =
        List.of(
            "[Content_Types].xml",
            "<Types>"
                + type.formatted("workbook", "sheet.main")
                + type.formatted("styles", "styles")
                + type.formatted("strings", "sharedStrings")
                + "</Types>",
            "_rels/.rels",
            "<Relationships>"
                + link.formatted("officeDocument", "xl/workbook.xml")
                + "</Relationships>",
            "xl/_rels/workbook.xml.rels",
            "<Relationships>"
                + link.formatted("worksheet", "/xl/sheet.xml")
                + link.formatted("styles", "styles.xml")
                + link.formatted("sharedStrings", "strings.xml")
                + "</Relationships>",
            "xl/workbook.xml",
            "<workbook xmlns:r='http://schemas.openxmlformats.org/officeDocument/2006/relationships'><workbookPr "
                + properties
                + "/><sheets><sheet name='A' sheetId='1' r:id='worksheet'/></sheets>"
                + calculation
                + "</workbook>",
            "xl/styles.xml",
            "<styleSheet><numFmts><numFmt numFmtId='164' formatCode='%s'/></numFmts><cellXfs><xf numFmtId='0'/><xf numFmtId='%s'/></cellXfs></styleSheet>"
                .formatted(format, builtIn ? format : "164"),
            "xl/strings.xml",
            "<sst>" + strings + "</sst>",
            "xl/sheet.xml",
            IntStream.range(0, rows.length)
                .mapToObj(i -> "<row r='" + (i + 1) + "'>" + rows[i] + "</row>")
                .collect(
                    Collectors.joining("", "<worksheet><sheetData>", "</sheetData></worksheet>")));
    Path path = directory.resolve("book.xlsx");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(path))) {
      for (int i = 0; i < parts.size(); i += 2) {
        zip.putNextEntry(new ZipEntry(parts.get(i)));
        zip.write(parts.get(i + 1).getBytes(UTF_8));
      }
    }
    return path;
  }

  @Test
  void joinedWorkbooksAreRefused() throws IOException {
    Path book = workbook(text("v"), text("a"));
    Files.write(book, Files.readAllBytes(book), StandardOpenOption.APPEND);

    assertFails(() -> read("csv", book), SqlState.IO_ERROR, "joined");
  }

  private String cell(String xml, String... options) throws IOException {
    return read("csv", workbook(text("v"), xml), options).getLast();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      14 | 46037 | 2026-01-15
      31 | 46037 | 2026-01-15
      55 | 46037 | 2026-01-15
      22 | 46037.5 | 2026-01-15 12:00:00
      mmm\\ yy | 46037 | 2026-01-15
      0 | 4000123412341234 | 4000123412341234
      0 | 4.000123412341231E+15 | 4000123412341231
      0 | 1.2345678901234599E+19 | 12345678901234600000
      _-* #,##0.00\\ _C_H_F_- | 1250.5 | 1250.5
      yyyy\\-mm\\-dd\\ hh:mm:ss\\.000 | 46037.5 | 2026-01-15 12:00:00
      dd.mm.yyyy hh:mm:ss,000 | 46037.5 | 2026-01-15 12:00:00
      yyyy-mm-dd hh:mm:00 | 46037.5 | 2026-01-15 12:00:00
      yyyy-mm-dd hh:mm:ss+00:00 | 46037.5 | 2026-01-15 12:00:00
      dd/mm/yyyy;General | 46037 | 2026-01-15
      dd/mm/yyyy;;0 | 46037 | 2026-01-15
      hh:00 | 0.25 | 06:00:00
      USD 0.00 | 1250.5 | 1250.5
      0.0 mm | 1250.5 | 1250.5
      0.00 USD | 1250.5 | 1250.5
      [h]:mm | 1.5 | 36:00:00
      h:mm | -0.25 | -6:00:00
      mm:ss.00 | 0.25 | 06:00:00
      """)
  void aNumberIsWhatItsFormatShows(String code, String stored, String meant) throws IOException {
    format = code;

    assertThat(cell(number(stored))).isEqualTo(meant);
  }

  @Test
  void aFormulaThatWasNeverCalculatedIsRefused() throws IOException {
    for (String formula : List.of("<c r='A2'><f>1+1</f><v/></c>", "<c t='str'><f>B1</f></c>")) {
      assertFails(() -> cell(formula), SqlState.BAD_COPY_FILE_FORMAT, "cell A2", "save");
    }
    assertThat(cell("<c><f>1+1</f><v>2</v></c>")).isEqualTo("2");
    assertThat(
            read(
                "csv",
                workbook(text("a") + text("b"), number("1") + "<c t='str'><f>T(1)</f><v/></c>")))
        .endsWith("1|NULL");
  }

  @Test
  void datesMayCountFrom1904() throws IOException {
    format = "14";
    properties = "date1904='1'";

    assertThat(cell(number("44575"))).isEqualTo("2026-01-15");
  }

  @Test
  void textIsUnescapedAndHasNoReadingAids() throws IOException {
    strings =
        "<si><t>unused</t></si><si><r><t>one_x000D_\n</t></r><r><t>_x005F_x0041_</t></r></si>";

    assertThat(cell("<c t='s'><v>1</v></c>")).isEqualTo("one\r\n_x0041_");
    assertThat(cell("<c t='inlineStr'><is><t>東京</t><rPh><t>トウキョウ</t></rPh></is></c>"))
        .isEqualTo("東京");
    assertThat(cell(text("&amp;".repeat(200_000)))).hasSize(200_000);
  }

  @Test
  void optionsApplyToTheCellsAndNotToHowTheyAreCarried() throws IOException {
    assertThat(
            read(
                "csv",
                workbook(text("v"), text("12,50"), number("1.234"), number("0.125")),
                "decimal",
                ","))
        .containsExactly("v", "12.50", "1.234", "0.125");
    assertThat(
            read(
                "csv",
                workbook(text("id") + text("v"), number("1") + text("n/a"), number("2") + "<c/>"),
                "null",
                "n/a"))
        .containsExactly("id|v", "1|NULL", "2|NULL");
    assertThat(
            read(
                "csv",
                workbook(
                    text("name") + text("n"), text("a") + number("1"), "", text("Confidential")),
                "footer",
                "skip"))
        .containsExactly("name|n", "a|1");
    assertFails(
        () -> cell(text("a"), "quote", ""), SqlState.INVALID_PARAMETER_VALUE, "quote", "workbook");
  }

  @Test
  void aWorkbooksTextsAreNotHeldInMemory() throws IOException {
    strings = ("<si><t>" + "x".repeat(1_000) + "</t></si>").repeat(50_000);
    byte[] book = Files.readAllBytes(workbook("<c t='s'><v>49999</v></c>"));
    strings = "";
    long before = usedHeap();

    try (InputStream text =
        Unpacking.only(new ByteArrayInputStream(book), new TextOptions(Map.of(), ZoneOffset.UTC))) {
      assertThat(usedHeap() - before).isLessThan(20 << 20);
      assertThat(new String(text.readAllBytes(), UTF_8)).contains("x".repeat(1_000));
    }
  }

  private static long usedHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  @Test
  void aZeroThatStandsInForAFormulasResultIsRefused() throws IOException {
    String zero = "<c><f>A1*2</f><v>0</v></c>";
    calculation = "<calcPr calcId='191029'/>";
    assertThat(cell(zero)).isEqualTo("0");

    calculation = "<calcPr calcId='124519' fullCalcOnLoad='1'/>";
    assertFails(() -> cell(zero), SqlState.BAD_COPY_FILE_FORMAT, "A2", "never calculated");
    assertThat(cell("<c><f>A1*2</f><v>6</v></c>")).isEqualTo("6");
    assertThat(cell(number("0"))).isEqualTo("0");
  }

  @Test
  void noFlippedBitChangesACell() throws IOException {
    format = "14";
    strings = "<si><t>a shared text, 0123456789</t></si>";
    Path book =
        workbook(
            text("day") + text("body") + text("n"),
            number("46037") + "<c t='s'><v>0</v></c><c><v>918273645</v></c>");
    List<String> sound = read("csv", book);
    byte[] bytes = Files.readAllBytes(book);
    var random = new Random(3023);
    int refused = 0;
    for (int at = 0; at < bytes.length; at++) {
      byte[] damaged = bytes.clone();
      damaged[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(book, damaged);
      try {
        assertThat(read("csv", book)).as("byte %d", at).isEqualTo(sound);
      } catch (SqlException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }
}
