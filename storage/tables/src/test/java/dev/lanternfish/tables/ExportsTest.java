package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.copy.ParquetExport;
import dev.lanternfish.tables.schema.TableSchema;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files as other programs export them: each gives its values, or an error that names the cause. */
class ExportsTest extends FileReading {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    csv  | v\\n1\\n02134
    csv  | v\\n1.5\\n+4912345
    csv  | v\\n1\\n0x1F
    csv  | v\\ntrue\\nn
    csv  | v\\n2026-01-01\\n2026-01-01 17:45:00
    csv  | v\\n2026-01-01 10:00:00\\n2026-01-01 17:45:00+02
    json | {"v": 1} {"v": "007"}
    json | {"v": true} {"v": "true"}
    json | {"v": "2026-01-01"} {"v": 20260101}
    json | {"v": "2026-01-01"} {"v": "2026-01-01T17:45:00"}
    """)
  void aValueBeyondTheSampleIsNotChangedToFit(String format, String content) {
    assertFails(
        () -> read(format, file(content.replace("\\n", "\n")), "sample_rows", "1"),
        SqlState.INVALID_TEXT_REPRESENTATION,
        "column \"v\"",
        "sample_rows");
  }

  @Test
  void aLineIsATitleOnlyOnEvidence() {
    String oneColumn = "tags\nbilling|refund\nshipping|late\naccount|login\n";
    String unnamed = "note,,\nalice,paris,x\nbob,rome,y\n";
    assertFails(() -> csv(oneColumn), SqlState.BAD_COPY_FILE_FORMAT, "skip => 1", "delimiter");
    assertThat(csv(oneColumn, "delimiter", ",")).hasSize(4);
    assertFails(() -> csv(unnamed), SqlState.BAD_COPY_FILE_FORMAT, "header => true");
    assertThat(csv(unnamed, "header", "true"))
        .containsExactly("note|column2|column3", "alice|paris|x", "bob|rome|y");
    assertThat(csv("Tickets\nid;word\n1;a\n")).containsExactly("id|word", "1|a");
  }

  @Test
  void aPointThatMayGroupThousandsNeedsAnOption() {
    String content = "id;amount\n1;1.250\n2;980\n";
    assertFails(() -> csv(content), SqlState.INVALID_TEXT_REPRESENTATION, "line 2", "decimal");
    assertThat(csv(content + "3;1.000,5", "decimal", ",")).endsWith("1|1250", "2|980", "3|1000.5");
    assertThat(csv(content, "decimal", ".")).contains("1|1.250");
    assertThat(csv(content + "3;0.5")).contains("1|1.250");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    Wed Apr 01 2026 08:15:00 GMT+0200 | 2026-04-01 06:15:00+00
    Wed Apr 01 2026 08:15:00 GMT+0200 (Central European Summer Time) | 2026-04-01 06:15:00+00
    2026-04-01 08:15 UTC-05:00 | 2026-04-01 13:15:00+00
    3/Nov/26 12:17 | 2026-11-03 12:17:00
    03/Nov/26 2:17 PM | 2026-11-03 14:17:00
    1/15/2026 3:04\u202FPM | 2026-01-15 15:04:00
    """)
  void timesAreReadAsTheirWriterMeantThem(String written, String meant) {
    assertThat(csv("at\n" + written)).containsExactly("at", meant);
  }

  @Test
  void headersMayRepeatNamesOrLinesAndBeLong() {
    assertThat(csv("Key,Labels,Labels\nA,x,y\n\uFEFFKey,Labels,Labels\nB,z,\n"))
        .containsExactly("key|labels|labels_2", "A|x|y", "B|z|NULL");
    String start = "q".repeat(70);
    assertThat(csv(start + "a," + start + "b\nx,y\n"))
        .containsExactly("q".repeat(63) + "|" + "q".repeat(61) + "_2", "x|y");
  }

  @Test
  void aFooterEscapesAndStrayQuotesHaveOptionsThatTheErrorNames() {
    String report = "id,word\n1,a\n\n\nOpen cases\n\"Copyright, 2026\"\n";
    assertFails(() -> csv(report), SqlState.BAD_COPY_FILE_FORMAT, "line 5", "footer");
    assertThat(csv(report, "footer", "skip")).containsExactly("id|word", "1|a");
    assertFails(
        () -> csv(report + "2,b", "footer", "skip"),
        SqlState.BAD_COPY_FILE_FORMAT,
        "line 5",
        "missing");
    String spark = "id,word\n1,\"He said \\\"no\\\", twice \\\\\"\n";
    assertFails(() -> csv(spark), SqlState.BAD_COPY_FILE_FORMAT, "escape");
    assertThat(csv(spark, "escape", "\\")).endsWith("1|He said \"no\", twice \\");
    String tabs = "id\tword\n1\t\"a\n2\tb\n3\tc\"\n";
    assertFails(() -> csv(tabs), SqlState.BAD_COPY_FILE_FORMAT, "quote");
    assertThat(csv(tabs, "quote", "")).endsWith("1|\"a", "2|b", "3|c\"");
  }

  @Test
  void aLaterExportMayGainAColumnButNotBeAnotherKind() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,word\n1,a\n");
    Files.writeString(directory.resolve("b.csv"), "id,extra,word\n2,7,b\n");
    assertThat(read("csv", directory, "sample_rows", "1"))
        .containsExactly("id|word|extra", "1|a|NULL", "2|b|7");
    Files.writeString(directory.resolve("c.csv"), "id,other\n3,c\n");
    assertFails(() -> read("csv", directory), SqlState.BAD_COPY_FILE_FORMAT, "c.csv", "header");
  }

  @Test
  void whatTextCannotHoldIsReplacedInJson() {
    assertThat(
            read(
                "json",
                file(
                    "{\"a\": \"cut \\ud83d\", \"b\": \"x\\u0000y\", \"c\": [\"\\u0000\", \"\\\\u0000\"]}"),
                "lossy",
                "true"))
        .endsWith("cut \uFFFD|x\uFFFDy|[\"\uFFFD\", \"\\\\u0000\"]");
  }

  @Test
  void copyUsesPostgresCharacterSetsAndReportsRejectedRows() {
    List<String> notices = new ArrayList<>();
    assertThat(
            copy(
                "\u0081\u0060\u0087\u0040",
                List.of(SqlType.TEXT),
                Map.of("encoding", "SJIS"),
                notices))
        .containsExactly("[\uFF5E\u2460]");
    assertThat(copy("\u00F9\u00D8", List.of(SqlType.TEXT), Map.of("encoding", "BIG5"), notices))
        .containsExactly("[\u88CF]");
    assertThat(copy("\u0081\u0041", List.of(SqlType.TEXT), Map.of("encoding", "UHC"), notices))
        .containsExactly("[\uAC02]");
    List<SqlType> types = List.of(SqlType.TEXT, SqlType.INTEGER);
    assertThat(copy("a\t1\nb\tx\nc\t3\n", types, Map.of("on_error", "ignore"), notices))
        .containsExactly("[a, 1]", "[c, 3]");
    assertThat(notices).hasSize(2).first().asString().contains("line 2", "c1");
    assertFails(
        () ->
            copy("a\tx\nb\tx\n", types, Map.of("on_error", "ignore", "reject_limit", "1"), notices),
        SqlState.INVALID_TEXT_REPRESENTATION,
        "REJECT_LIMIT");
  }

  @Test
  void packedFilesAreKnownByTheirContent() throws Exception {
    Python.run(
        directory,
        """
    import bz2, gzip, lzma, pyarrow, tarfile, zipfile
    text = b'id,word\\n1,a\\n'
    for name, data in dict(gz=gzip.compress(text), bz=bz2.compress(text), xz=lzma.compress(text), zst=pyarrow.compress(text, 'zstd', asbytes=True), cut=gzip.compress(text)[:-9]).items():
        open(name, 'wb').write(data)
    with zipfile.ZipFile('zip', 'w', zipfile.ZIP_DEFLATED) as archive:
        archive.writestr('a.csv', text); archive.writestr('__MACOSX/._a.csv', b'\\0\\5'); archive.writestr('b.csv.gz', gzip.compress(b'word,id\\nb,2'))
    with tarfile.open('tar', 'w:gz') as archive: archive.add('gz')
    """);
    for (String name : List.of("gz", "bz", "xz", "zst")) {
      assertThat(read("csv", directory.resolve(name))).containsExactly("id|word", "1|a");
    }
    assertThat(read("csv", directory.resolve("zip"))).containsExactly("id|word", "1|a", "2|b");
    assertFails(() -> read("csv", directory.resolve("cut")), SqlState.IO_ERROR, "cut off");
    assertFails(
        () -> read("csv", directory.resolve("tar")), SqlState.FEATURE_NOT_SUPPORTED, "tar archive");
  }

  @Test
  void aWorkbookGivesItsCellsValues() throws Exception {
    Python.run(
        "office",
        directory,
        """
    import datetime, openpyxl
    book = openpyxl.Workbook(); sheet = book.active
    sheet.append(['Tickets']); sheet.append(['Id', 'Day', 'At', 'Body', 'Zip', 'Open', 'Share'])
    sheet.append([1, datetime.date(2026, 1, 2), datetime.datetime(2026, 1, 2, 17, 45, 1), 'a "b",\\nc', 2134, True, 0.1 + 0.2])
    sheet.append([2]); sheet['E3'].number_format = '00000'; sheet['G3'].number_format = '0%'
    book.create_sheet('Empty'); book.save('one.xlsx')
    book.create_sheet('Notes').append(['note']); book['Notes'].append(['x; y']); book.save('two.xlsx')
    """);
    assertThat(read("csv", directory.resolve("one.xlsx")))
        .containsExactly(
            "id|day|at|body|zip|open|share",
            "1|2026-01-02|2026-01-02 17:45:01|a \"b\",\nc|02134|t|0.3",
            "2|NULL|NULL|NULL|NULL|NULL|NULL");
    assertFails(
        () -> read("csv", directory.resolve("two.xlsx")),
        SqlState.INVALID_PARAMETER_VALUE,
        "sheet",
        "Notes");
    assertThat(read("csv", directory.resolve("two.xlsx"), "sheet", "notes"))
        .containsExactly("note", "x; y");
  }

  @Test
  void aCodeInAFoldersNameKeepsItsZero() throws Exception {
    Python.run(
        directory,
        """
        import pandas
        pandas.DataFrame({'id': [1, 2], 'state': ['06', '36']}).to_parquet('states', partition_cols=['state'])""");

    assertThat(read("parquet", directory.resolve("states")))
        .containsExactlyInAnyOrder("id|state", "1|06", "2|36");
  }

  @Test
  void parquetFromPandasAndSpark() throws Exception {
    Python.run(
        directory,
        """
    import decimal, os, pandas, pyarrow as pa, pyarrow.parquet as pq
    for folder in 'mixed', 'delta/_delta_log': os.makedirs(folder)
    pandas.DataFrame({'note': [None], 'agent': [1], 'price': [decimal.Decimal('7')]}).to_parquet('mixed/a.parquet')
    pandas.DataFrame({'note': ['a\\0b', None], 'agent': [3, None], 'price': [decimal.Decimal('123456.5')] * 2}).to_parquet('mixed/b.parquet')
    pq.write_table(pa.table({
        'comments': [[{'authorId': 1, 'tags': ['x', None], 'at': {'day': 1.5}}, None], None, []],
        'fields': pa.array([[(7, 'a')], [], None], pa.map_(pa.int32(), pa.string())), 'grid': [[[1], []], None, None]}), 'nested')
    notes = {'org.apache.spark.' + key: value for key, value in dict(version='3.5.1', legacyDateTime='', legacyINT96='', timeZone='UTC').items()}
    table = pa.table({'day': pa.array([-719164, 20458], pa.date32()), 'at': pa.array([-719164 * 86400_000000, 1767607200_000000], pa.timestamp('us'))})
    pq.write_table(table.replace_schema_metadata(notes), 'spark', use_deprecated_int96_timestamps=True)
    pq.write_table(table, 'delta/a.parquet'); open('delta/_delta_log/0.json', 'w').write('{}')
    pandas.DataFrame({'id': [1, 2, 3], 'status': ['on hold/x', 'open', None], 'year': [2025, 2026, 2026]}).to_parquet('hive', partition_cols=['status', 'year'])
    """);
    assertThat(read("parquet", directory.resolve("mixed"), "lossy", "true"))
        .endsWith("NULL|1|7.0", "a\uFFFDb|3|123456.5", "NULL|NULL|123456.5");
    assertThat(read("parquet", directory.resolve("nested")))
        .endsWith(
            "[{\"at\": {\"day\": 1.5}, \"tags\": [\"x\", null], \"authorId\": 1}, null]|{\"7\": \"a\"}|[[1], []]",
            "NULL|{}|NULL",
            "[]|NULL|NULL");
    assertThat(read("parquet", directory.resolve("spark")))
        .endsWith("0001-01-01|0001-01-01 00:00:00+00", "2026-01-05|2026-01-05 10:00:00+00");
    assertFails(
        () -> read("parquet", directory.resolve("delta")), SqlState.FEATURE_NOT_SUPPORTED, "Delta");
    assertThat(read("parquet", directory.resolve("hive")))
        .containsExactlyInAnyOrder(
            "id|status|year", "1|on hold/x|2025", "2|open|2026", "3|NULL|2026");
    assertThat(read("parquet", directory.resolve("hive/status=open")))
        .containsExactly("id|year", "2|2026");
    Expr recent =
        new Expr.Call(
            ">",
            List.of(
                new Expr.ColumnRef(2, SqlType.BIGINT), new Expr.Constant(SqlType.BIGINT, 2025L)),
            SqlType.BOOLEAN);
    assertThat(
            warehouse.storage.splits(scanAll(open("parquet", directory.resolve("hive")), recent)))
        .hasSize(2);
  }

  @Test
  void copyWritesParquet() throws IOException {
    List<SqlType> types = List.of(SqlType.BIGINT, SqlType.TEXT);
    try (OutputStream out = Files.newOutputStream(directory.resolve("out"))) {
      ParquetExport.write(
          List.of(new Column("id", types.get(0)), new Column("word", types.get(1))),
          List.of(Values.page(types, List.of(List.of(1L, "a")))).iterator(),
          out);
    }
    assertThat(read("parquet", directory.resolve("out"))).containsExactly("id|word", "1|a");
    assertFails(
        () -> read("csv", directory.resolve("out")),
        SqlState.FEATURE_NOT_SUPPORTED,
        "read_parquet");
  }

  @Test
  void icebergDeletionVectorsRemoveRows() throws IOException {
    InMemoryStore store = new InMemoryStore();
    Warehouse theirs = new Warehouse(store);
    ExternalTable table =
        new ExternalTable(store, TableSchema.ofColumns(List.of(new Column("id", SqlType.BIGINT))));
    table.deleteByVector(
        table.append(List.of(List.of(7L), List.of(8L), List.of(9L))), List.of(0L, 2L));
    assertThat(theirs.read(theirs.files("iceberg", table.metadataLocation())))
        .containsExactly(List.of(8L));
  }

  @Test
  void icebergStructsFollowTheTablesSchema() throws Exception {
    Python.run(
        directory,
        """
    import os, pyarrow as pa
    from pyiceberg.catalog.sql import SqlCatalog
    from pyiceberg.types import StringType
    catalog = SqlCatalog('c', uri='sqlite:///catalog.db', warehouse='file://' + os.getcwd())
    catalog.create_namespace('n')
    rows = pa.table({'id': [1], 'comments': [[{'Author': 'ana', 'old': 1, 'secret': 'x'}]]})
    table = catalog.create_table('n.t', rows.schema, location='file://' + os.getcwd() + '/t'); table.append(rows)
    with table.update_schema() as change:
        change.rename_column('comments.element.old', 'new'); change.delete_column('comments.element.secret')
        change.add_column('region', StringType())
    with table.update_spec() as change: change.add_identity('region')
    """);
    assertThat(read("iceberg", directory.resolve("t"), "version", "newest"))
        .containsExactly("id|comments|region", "1|[{\"new\": 1, \"Author\": \"ana\"}]|NULL");
  }

  @Test
  void listsThatAreAllEmptyTakeTheTypeOfTheOtherFiles() throws Exception {
    Python.run(
        directory,
        """
    import os, pandas
    os.makedirs('days')
    for day, tags in enumerate([[None], [[], None, [None]], [['x']], [[]]]):
        pandas.DataFrame({'Tags': tags}).to_parquet(f'days/{day}.parquet')
    """);
    assertThat(read("parquet", directory.resolve("days")))
        .containsExactly("tags", "NULL", "{}", "NULL", "{NULL}", "{x}", "{}");
  }

  @Test
  void namesThatDifferOnlyInCaseAreNotCalledDamage() throws Exception {
    Python.run(
        directory,
        """
    import pyarrow, pyarrow.parquet
    pyarrow.parquet.write_table(pyarrow.table({'id': [1], 'ID': ['x']}), 'twins')
    """);
    assertFails(
        () -> read("parquet", directory.resolve("twins")), SqlState.DUPLICATE_COLUMN, "\"id\"");
  }

  @Test
  void structsWhoseNamesDifferOnlyInCaseAreNotCalledDamage() throws Exception {
    Python.run(
        directory,
        """
    import pyarrow, pyarrow.parquet
    for name, columns in dict(
            fields={'s': [{'twin': 1, 'Twin': 'x'}]},
            listed={'s': [[{'twin': 1, 'Twin': 'x'}]]},
            structs={'twin': [{'a': 1}], 'Twin': [{'b': 'x'}]}).items():
        pyarrow.parquet.write_table(pyarrow.table({'id': [1], **columns}), name)
    """);
    for (String name : List.of("fields", "listed", "structs")) {
      assertFails(
          () -> read("parquet", directory.resolve(name)), SqlState.DUPLICATE_COLUMN, "\"twin\"");
    }
  }
}
