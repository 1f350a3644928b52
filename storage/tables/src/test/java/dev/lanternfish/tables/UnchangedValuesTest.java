package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader gives each row and value as its writer meant it, or fails and names an option. */
class UnchangedValuesTest extends FileReading {
  @Test
  void anEmptyJsonStringAmongDatesIsNull() {
    Path file =
        file("{\"at\": \"\", \"note\": \"\"} {\"at\": \"2026-03-03T10:00\", \"note\": \"a\"}");
    assertThat(read("json", file)).containsExactly("at|note", "NULL|", "2026-03-03 10:00:00|a");
    assertThat(read("json", file("{\"n\": 10} {\"n\": \"\"}"))).containsExactly("n", "10", "NULL");
  }

  @Test
  void anOddJsonStringAmongDatesNeedsAnOption() {
    Path file = file("{\"at\": \"n/a\"} {\"at\": \"2026-03-03\"}");
    assertFails(() -> read("json", file), SqlState.INVALID_DATETIME_FORMAT, "option null");
    assertThat(read("json", file, "null", "n/a")).containsExactly("at", "NULL", "2026-03-03");
  }

  @Test
  void aMarkForMissingAmongJsonNumbersNeedsAnOption() {
    Path file = file("{\"n\": \"n/a\"} {\"n\": 5}");
    assertFails(() -> read("json", file), SqlState.INVALID_TEXT_REPRESENTATION, "option null");
    assertThat(read("json", file, "null", "n/a")).containsExactly("n", "NULL", "5");
  }

  @Test
  void aColumnThatIsEmptyInTheSampleTakesTheTypeOfItsLaterValues() {
    Map.of("csv", "id,n\n1,\n2,10", "json", "{\"n\": null} {\"n\": 10}")
        .forEach(
            (format, content) ->
                assertThat(open(format, file(content), "sample_rows", "1").columns())
                    .endsWith(new Column("n", SqlType.BIGINT)));
  }

  @Test
  void numbersAsSpreadsheetsShowThemLoadOrNameTheirOption() {
    assertThat(csv("n\n\u22121.5")).endsWith("-1.5");
    for (String grouped : List.of("1,250.5", "1 250,5")) {
      assertFails(
          () -> csv("id;n\n1;" + grouped), SqlState.INVALID_TEXT_REPRESENTATION, "option decimal");
    }
  }

  private Instant moment(String written, String zone) {
    ScanSource source =
        warehouse.storage.files(
            "csv", file("at\n" + written).toString(), Map.of(), ZoneId.of(zone));
    return Instant.EPOCH.plus(
        (Long) warehouse.read(source).getFirst().getFirst(), ChronoUnit.MICROS);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          2026-02-17 16:15:00 IST,      Asia/Kolkata,     2026-02-17T10:45:00Z
          2026-07-17 16:15:00 IST,      Europe/Dublin,    2026-07-17T15:15:00Z
          2026-02-17 16:15:00 IST,      Asia/Jerusalem,   2026-02-17T14:15:00Z
          Tue Feb 17 16:15:00 CST 2026, Asia/Shanghai,    2026-02-17T08:15:00Z
          2026-02-17 4:15 PM cst,       America/New_York, 2026-02-17T22:15:00Z
          2026-07-17 16:15:00 BST,      Europe/London,    2026-07-17T15:15:00Z
          2026-02-17 16:15:00 PST,      Asia/Manila,      2026-02-17T08:15:00Z
          2026-02-17 16:15:00 JST,      UTC,              2026-02-17T07:15:00Z
          """)
  void aSharedAbbreviationIsTheSessionsZone(String written, String zone, Instant meant) {
    assertThat(moment(written, zone)).isEqualTo(meant);
  }

  @Test
  void aSharedAbbreviationOfAnotherZoneIsRefused() {
    assertFails(
        () -> moment("2026-02-17 16:15:00 IST", "UTC"),
        SqlState.INVALID_DATETIME_FORMAT,
        "line 2",
        "TimeZone");
  }

  @Test
  void aRowThatEqualsTheHeaderNeedsAnOption() {
    String content = "k,v\na,b\nk,v\nc,d\n";
    assertFails(() -> csv(content), SqlState.BAD_COPY_FILE_FORMAT, "line 3", "repeated_header");
    assertThat(csv(content, "repeated_header", "keep")).containsExactly("k|v", "a|b", "k|v", "c|d");
    assertThat(csv(content, "repeated_header", "skip")).containsExactly("k|v", "a|b", "c|d");
    assertThat(copyCsv(content, 2, "header", "true", "repeated_header", "keep")).hasSize(3);
    assertThat(copyCsv(content, 2, "header", "true", "repeated_header", "skip")).hasSize(2);
  }

  @Test
  void pagesOfAnExportMayRepeatEachNameADifferentNumberOfTimes() throws Exception {
    Files.writeString(directory.resolve("1.csv"), "Key,Labels,Labels,Comment\nA,a,b,c\n");
    Files.writeString(directory.resolve("2.csv"), "Key,Labels,Comment,Comment\nB,d,e,f\n");
    assertThat(read("csv", directory))
        .containsExactly("key|labels|labels_2|comment|comment_2", "A|a|b|c|NULL", "B|d|NULL|e|f");
    Files.writeString(directory.resolve("3.csv"), "Key,Sprint\nC,g\n");
    assertFails(
        () -> read("csv", directory), SqlState.BAD_COPY_FILE_FORMAT, "3.csv", "union_by_name");
    assertThat(read("csv", directory, "union_by_name", "true")).endsWith("C|NULL|NULL|NULL|NULL|g");
  }

  @Test
  void arrowsDurationsAndPeriodsKeepTheirUnits() throws Exception {
    Python.run(
        directory,
        """
        import os, datetime, pandas, pyarrow as pa, pyarrow.parquet as pq
        os.makedirs('waits'); wait = datetime.timedelta(minutes=90)
        for unit in 's', 'ms', 'us', 'ns':
            kind = pa.duration(unit)
            pq.write_table(pa.table({'in': pa.array([{'n': 1, 'w': wait}], pa.struct([('n', pa.int64()), ('w', kind)])),
                'Wait': pa.array([wait], kind), 'all': pa.array([[-wait]], pa.list_(kind)), 'n': [7]}), 'waits/' + unit)
        periods = lambda *units: pandas.DataFrame({u: [pandas.Period('2026-05-17', u)] for u in units})
        periods('D', 'M', 'Q', 'Y').to_parquet('periods'); periods('W').to_parquet('weeks')
        pq.write_table(pa.table({'wait': pa.array([wait], pa.duration('s'))}), 'one')
        """);
    assertThat(read("parquet", directory.resolve("waits")).subList(1, 5))
        .containsOnly("{\"n\": 1, \"w\": \"01:30:00\"}|01:30:00|{-01:30:00}|7");
    assertThat(read("parquet", directory.resolve("periods")))
        .endsWith("2026-05-17|2026-05-01|2026-04-01|2026-01-01");
    assertFails(
        () -> read("parquet", directory.resolve("weeks")), SqlState.FEATURE_NOT_SUPPORTED, "\"w\"");
    // As a view or an Iceberg table declares it.
    var one = (ScanSource.Files) open("parquet", directory.resolve("one"));
    assertThat(warehouse.read(one.withColumns(List.of(new Column("wait", SqlType.BIGINT)))))
        .containsExactly(List.of(5400L));
  }

  @Test
  void whatSqlCannotHoldIsChangedOnlyOnRequest() throws Exception {
    Python.run(
        directory,
        """
        import pyarrow as pa, pyarrow.parquet as pq
        nanos = pa.table({'v': pa.array([1001], pa.timestamp('ns'))})
        pq.write_table(nanos, 'nanos.parquet')
        pq.write_table(nanos, 'int96.parquet', use_deprecated_int96_timestamps=True)
        pq.write_table(pa.table({'v': pa.array([1001], pa.duration('ns'))}), 'duration.parquet')
        pq.write_table(pa.table({'v': ['a\\0']}), 'zero.parquet')
        open('nanos.csv', 'w').write('v\\n1970-01-01 00:00:00.000001999')
        open('zero.json', 'w').write('{"v": "a\\\\u0000"}')
        """);
    Map.of(
            "nanos.parquet", "1970-01-01 00:00:00.000001",
            "int96.parquet", "1970-01-01 00:00:00.000001",
            "duration.parquet", "00:00:00.000001",
            "zero.parquet", "a\uFFFD",
            "nanos.csv", "1970-01-01 00:00:00.000001",
            "zero.json", "a\uFFFD")
        .forEach(
            (name, nearest) -> {
              String format = name.substring(name.indexOf('.') + 1);
              Path file = directory.resolve(name);
              assertFails(
                  () -> read(format, file),
                  name.startsWith("zero")
                      ? SqlState.CHARACTER_NOT_IN_REPERTOIRE
                      : SqlState.DATETIME_FIELD_OVERFLOW,
                  "column \"v\"",
                  "lossy");
              assertThat(read(format, file, "lossy", "true")).endsWith(nearest);
            });
  }
}
