package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.parquet.ParquetFileWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForeignParquetTest {
  private final Warehouse warehouse = new Warehouse(new InMemoryStore());
  @TempDir Path directory;

  private static String duckdb(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return "";
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getString(1) : "";
    }
  }

  /** The first row, as each column's type and text. */
  private List<String> firstRow(ScanSource source) {
    List<Object> row = warehouse.read(source).getFirst();
    return IntStream.range(0, row.size())
        .mapToObj(
            i -> {
              SqlType type = source.columns().get(i).type();
              return type
                  + " "
                  + (row.get(i) == null
                      ? "NULL"
                      : TextFormat.format(type, row.get(i), ZoneOffset.UTC));
            })
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"COMPRESSION snappy", "COMPRESSION gzip", "COMPRESSION zstd, PARQUET_VERSION V2"})
  void readsWhatDuckDbWrites(String options) throws SQLException {
    duckdb(
        """
        COPY (SELECT -1::TINYINT, 4294967295::UINTEGER, 18446744073709551615::UBIGINT, 0.5::FLOAT,
          -1.5::DECIMAL(4,2), 1.5::DECIMAL(30,3), DATE '1969-12-31', TIME '12:00:01.5',
          TIMESTAMP_MS '2024-01-31 01:02:03.004', TIMESTAMP_NS '1969-12-31 23:59:59.123456',
          TIMESTAMPTZ '2024-01-31 01:00:00+01', INTERVAL '1 month 2 days 3 seconds',
          'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::UUID, 'é', [DATE '2024-01-31', NULL], true
          FROM range(5000)) TO '%s/a.parquet' (%s)"""
            .formatted(directory, options));
    assertThat(firstRow(warehouse.files("parquet", directory + "/*.parquet")))
        .containsExactly(
            "smallint -1",
            "bigint 4294967295",
            "numeric(20,0) 18446744073709551615",
            "real 0.5",
            "numeric(4,2) -1.50",
            "numeric(30,3) 1.500",
            "date 1969-12-31",
            "time without time zone 12:00:01.5",
            "timestamp without time zone 2024-01-31 01:02:03.004",
            "timestamp without time zone 1969-12-31 23:59:59.123456",
            "timestamp with time zone 2024-01-31 00:00:00+00",
            "interval 1 mon 2 days 00:00:03",
            "uuid a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
            "text é",
            "date[] {2024-01-31,NULL}",
            "boolean t");
  }

  @Test
  void columnsWhoseNamesDifferOnlyInCaseAreNotMerged() throws Exception {
    Python.run(
        directory, "import pandas; pandas.DataFrame({'a': [1], 'A': [2]}).to_parquet('a.parquet')");
    assertFails(
        () -> warehouse.files("parquet", directory), SqlState.DUPLICATE_COLUMN, "a.parquet");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "flavor='spark'"})
  void readsWhatPandasWritesAlsoInSparksFlavor(String options) throws Exception {
    Python.run(
        directory,
        """
        import pandas
        pandas.DataFrame({
          'Id': [7], 'at': pandas.to_datetime(['2024-01-31 01:02:03.000004']).as_unit('ns'),
          'status': pandas.Categorical(['open']), 'vector': [[0.5, 1.0]], 'nothing': [None],
        }).to_parquet('a.parquet', %s)"""
            .formatted(options));
    ScanSource source = warehouse.files("parquet", directory);
    assertThat(source.columns().getFirst().name()).isEqualTo("id");
    assertThat(firstRow(source))
        .containsExactly(
            "bigint 7",
            "timestamp without time zone 2024-01-31 01:02:03.000004",
            "text open",
            "double precision[] {0.5,1}",
            "integer NULL");
  }

  @Test
  void filesAreUnitedByName() throws SQLException {
    duckdb("COPY (SELECT 1 AS id, {'a': 1} AS nested) TO '%s/a.parquet'".formatted(directory));
    duckdb("COPY (SELECT 'b' AS word, 5000000000 AS id) TO '%s/b.parquet'".formatted(directory));
    ScanSource source = warehouse.files("parquet", directory);

    assertThat(warehouse.read(new Scan(source, List.of(0, 2), null)))
        .containsExactly(row(1L, null), row(5_000_000_000L, "b"));
    assertThat(warehouse.read(source).getFirst()).isEqualTo(row(1L, "{\"a\": 1}", null));

    duckdb("COPY (SELECT 'x' AS id) TO '%s/c.parquet'".formatted(directory));
    assertFails(
        () -> warehouse.files("parquet", directory),
        SqlState.DATATYPE_MISMATCH,
        "\"id\"",
        "c.parquet");
  }

  @Test
  void rowGroupsAreSplitsAndArePruned() throws SQLException {
    duckdb(
        "COPY (SELECT range AS id FROM range(20480)) TO '%s/a.parquet' (ROW_GROUP_SIZE 2048)"
            .formatted(directory));
    ScanSource source = warehouse.files("parquet", directory);
    Expr filter =
        new Expr.Call(
            "<",
            List.of(
                new Expr.ColumnRef(0, SqlType.BIGINT), new Expr.Constant(SqlType.BIGINT, 2049L)),
            SqlType.BOOLEAN);

    assertThat(warehouse.storage.splits(scanAll(source, null))).hasSize(10);
    assertThat(warehouse.read(new Scan(source, List.of(), null)).size()).isEqualTo(20_480);
    assertThat(warehouse.read(scanAll(source, filter)).size()).isEqualTo(4_096);
    assertThat(warehouse.storage.statistics(scanAll(source, filter)).rows()).isEqualTo(4_096);
  }

  @Test
  void anotherKindOfFileIsNamed() throws IOException {
    Path file = Files.writeString(directory.resolve("a.parquet"), "id,body\n1,not Parquet\n");
    assertFails(
        () -> warehouse.files("parquet", file),
        SqlState.DATA_CORRUPTED,
        "a.parquet",
        "not a readable Parquet file");
  }

  @Test
  void duckDbReadsWhatWeWrite() throws SQLException {
    List<SqlType> types =
        List.of(
            SqlType.INTEGER,
            SqlType.DATE,
            SqlType.numeric(20, 2),
            SqlType.UUID,
            SqlType.arrayOf(SqlType.REAL));
    List<Column> columns =
        types.stream().map(type -> new Column(type.kind().catalogName(), type)).toList();
    try (ParquetFileWriter writer =
        ParquetFileWriter.create(directory.resolve("new/a.parquet"), columns)) {
      writer.append(
          Values.page(
              types,
              List.of(
                  row(
                      1L,
                      -1L,
                      new BigDecimal("-1.50"),
                      "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
                      row(0.5, null)))));
      writer.finish();
    }
    assertThat(
            duckdb(
                "SELECT concat_ws(' ', int4, date, \"numeric\", uuid, anyarray::text) FROM '%s/new/a.parquet'"
                    .formatted(directory)))
        .isEqualTo("1 1969-12-31 -1.50 a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11 [0.5, NULL]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "use_dictionary=True",
        "use_dictionary=False",
        "use_dictionary=False, data_page_version='2.0'"
      })
  void aPageThatFailsItsChecksumIsAnError(String options) throws Exception {
    Python.run(
        directory,
        """
        import pyarrow as pa, pyarrow.parquet as pq, random
        random.seed(3033)
        values = [None] + [random.getrandbits(63) for _ in range(999)]
        pq.write_table(pa.table({'v': values}), 'sound', write_page_checksum=True, %s)
        data = bytearray(open('sound', 'rb').read())
        data[4000] ^= 1
        with open('damaged', 'wb') as out: out.write(data)"""
            .formatted(options));

    assertThat(warehouse.read(warehouse.files("parquet", directory + "/sound"))).hasSize(1000);
    assertThatThrownBy(() -> warehouse.read(warehouse.files("parquet", directory + "/damaged")))
        .hasMessageContaining(directory + "/damaged");
  }
}
