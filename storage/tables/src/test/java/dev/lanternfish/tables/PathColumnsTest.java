package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that come from a file's path are the same for every reader. */
class PathColumnsTest extends FileReading {
  private static final List<String> FORMATS = List.of("csv", "json", "parquet");

  /** A file of one row, with the column v, in each folder. */
  private Path export(String format, String... folders) throws IOException {
    for (String folder : folders) {
      Path file = parquet(format + "/" + folder + "/part", SqlType.BIGINT, 1L);
      if (!format.equals("parquet")) {
        Files.writeString(file, format.equals("csv") ? "v\n1" : "{\"v\": 1}");
      }
    }
    return directory.resolve(format);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          on%20hold,  open, text, on hold, open
          %E8,        %E9,  text, %E8, %E9
          %00,        %C3%A9+1%, text, %00, é+1%
          10.0,       9.5,  numeric, 10.0, 9.5
          06,         36,   text, 06, 36
          1.1,        1.10, text, 1.1, 1.10
          false,      true, boolean, f, t
          '',         2026-01-31, date, NULL, 2026-01-31
          2026-01-30, 2026-01-31%2000%3A00%3A00.000000000, timestamp without time zone, 2026-01-30 00:00:00, 2026-01-31 00:00:00
          """)
  void aFoldersNameIsTypedAsAFieldIs(
      String one, String other, String type, String first, String second) throws IOException {
    for (String format : FORMATS) {
      Path export = export(format, "k=" + one, "k=" + other);
      assertThat(open(format, export).columns().getLast().type()).hasToString(type);
      assertThat(read(format, export)).containsExactly("v|k", "1|" + first, "1|" + second);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void anOddNameAmongDatesNeedsAnOption(String format) throws IOException {
    Path export = export(format, "day=2026-01-30", "day=2026-01-31", "day=none");
    assertFails(
        () -> read(format, export),
        SqlState.INVALID_DATETIME_FORMAT,
        "day=none",
        "option null",
        "text_columns");
    assertThat(read(format, export, "null", "none")).endsWith("1|NULL");
    assertThat(read(format, export, "text_columns", "day")).endsWith("1|none");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void paddedNumbersRuleOutFilesAsTextAndAsNumbers(String format) throws IOException {
    ScanSource source = open(format, export(format, "state=06", "state=07", "state=12"));
    Expr state = new Expr.ColumnRef(1, SqlType.TEXT);
    for (List<Expr> operands :
        List.of(
            List.of(state, new Expr.Constant(SqlType.TEXT, "06")),
            List.<Expr>of(
                new Expr.Special(Expr.Form.CAST, List.of(state), SqlType.BIGINT),
                new Expr.Constant(SqlType.BIGINT, 6L)))) {
      Expr filter = new Expr.Call("=", operands, SqlType.BOOLEAN);
      assertThat(warehouse.storage.splits(scanAll(source, filter)))
          .singleElement()
          .matches(split -> split.file().uri().contains("state=06"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "month, 6",
    "eventHour, 6",
    "day_of_year, 6",
    "p_mm, 6",
    "holiday_code, 06",
    "comm, 06"
  })
  void onlyAPartOfADateLosesItsPadding(String name, String value) throws IOException {
    Path export = export("csv", name + "=06");
    assertThat(read("csv", export)).endsWith("1|" + value);
    assertThat(read("csv", export, "text_columns", "*")).endsWith("1|06");
  }

  @Test
  void aFolderDoesNotFillAKeyOfItsNameThatHoldsAnotherKind() throws IOException {
    Path export = export("json", "day=05/user=ana");
    Files.writeString(
        export.resolve("day=05/user=ana/part"), "{\"day\": \"2026-01-05\", \"user\": [1]} {}");
    assertThat(read("json", export)).containsExactly("day|user", "2026-01-05|[1]", "NULL|NULL");
  }

  @Test
  void aFilesOwnColumnComesBeforeItsFolders() throws IOException {
    Path export = export("csv", "status=new", "status=open");
    Files.writeString(export.resolve("status=new/part"), "v,status\n2,own\n3,\n");
    assertThat(read("csv", export)).containsExactly("v|status", "2|own", "3|NULL", "1|open");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void filenameIsTheLastColumn(String format) throws IOException {
    Path export = export(format, "k=a");
    assertThat(read(format, export, "filename", "true"))
        .containsExactly("v|k|filename", "1|a|" + export.resolve("k=a/part"));
    export(format, "filename=b");
    assertFails(
        () -> read(format, export, "filename", "true"), SqlState.DUPLICATE_COLUMN, "filename");
  }

  @Test
  void aFolderFillsAMissingKeyButNotANull() throws IOException {
    Path export = export("json", "region=eu");
    Files.writeString(
        export.resolve("region=eu/part"), "{\"region\": null} {} {\"region\": \"own\"}");

    assertThat(read("json", export)).containsExactly("region", "NULL", "eu", "own");
    assertThat(read("json", export, "filename", "true").get(1)).startsWith("NULL|/");
  }

  @Test
  void aLineSeparatorInANameHidesNoFile() throws IOException {
    Path export = export("csv", "a\u2028b", "c\u0085", "d\r", "e\nf", "g");

    assertThat(read("csv", export)).hasSize(1 + 5);
    assertThat(read("csv", export.resolve("**/part"))).hasSize(1 + 5);
    assertThat(read("csv", export.resolve("*\nf/part"))).hasSize(1 + 1);
    assertThat(read("csv", export.resolve("d\r"))).hasSize(1 + 1);
  }
}
