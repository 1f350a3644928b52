package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.TableEditor;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PruningEdgesTest {
  private static final long HOUR = TimeUnit.HOURS.toMicros(1);
  private static final Map<String, IntPredicate> OPERATORS =
      Map.of(
          "<", order -> order < 0,
          "<=", order -> order <= 0,
          "=", order -> order == 0,
          ">=", order -> order >= 0,
          ">", order -> order > 0);

  private final Warehouse warehouse = new Warehouse(new InMemoryStore());

  private List<List<Object>> read(Expr filter) {
    return warehouse.read(scanAll(warehouse.table().source(), filter));
  }

  private static Expr compare(Expr left, String operator, Object value) {
    return new Expr.Call(
        operator, List.of(left, new Expr.Constant(left.type(), value)), SqlType.BOOLEAN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INTEGER   | x
          INTEGER   | truncate(x, 10)
          INTEGER   | truncate(x, 999999999)
          INTEGER   | bucket(x, 4)
          BIGINT    | truncate(x, 10)
          BIGINT    | truncate(x, 7)
          TIMESTAMP | hour(x)
          TIMESTAMP | day(x)
          TIMESTAMP | month(x)
          TIMESTAMP | year(x)
          DATE      | day(x)
          DATE      | month(x)
          DATE      | year(x)
          """)
  void noRowIsPrunedNearTheEndsOfItsType(Kind kind, String partitioning) {
    SqlType type = SqlType.of(kind);
    long most = kind == Kind.INTEGER || kind == Kind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
    long lastHour = Integer.MAX_VALUE * HOUR;
    List<Long> values =
        LongStream.of(
                0,
                5,
                1L << 30,
                lastHour - HOUR,
                lastHour + HOUR,
                most - 9,
                most - 7,
                most - 1,
                most)
            .filter(value -> value <= most)
            .flatMap(value -> LongStream.of(value, -value - 1))
            .boxed()
            .toList();
    List<Long> stored =
        values.stream()
            .filter(
                value ->
                    !partitioning.startsWith("hour") || (value < lastHour && value > -lastHour))
            .toList();
    warehouse.create(partitioning, column("x", type));
    stored.forEach(this::insertUnchecked);

    for (long constant : values) {
      OPERATORS.forEach(
          (operator, holds) ->
              assertThat(read(compare(new Expr.ColumnRef(0, type), operator, constant)))
                  .as("x %s %d", operator, constant)
                  .containsAll(
                      stored.stream()
                          .filter(value -> holds.test(Long.compare(value, constant)))
                          .map(value -> row(value))
                          .toList()));
    }
    assertThat(read(compare(new Expr.ColumnRef(0, type), "<", 0L))).hasSize(stored.size() / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {-15, -12, 14, 15})
  void aTimestampMayEqualAnInstantInAnyZone(int offsetHours) {
    warehouse.create("hour(x)", column("x", SqlType.TIMESTAMP));
    warehouse.insert(List.of(row(0L)));
    Expr instant =
        new Expr.Special(
            Expr.Form.CAST, List.of(new Expr.ColumnRef(0, SqlType.TIMESTAMP)), SqlType.TIMESTAMPTZ);

    assertThat(read(compare(instant, "=", offsetHours * HOUR))).hasSize(1);
    assertThat(read(compare(instant, "=", 48 * HOUR))).isEmpty();
  }

  @Test
  void aRowWhosePartitionWouldWrapAroundIsRefused(@TempDir Path directory) throws Exception {
    var onDisk = new Warehouse(new DirectoryStore(directory.resolve("store")));
    onDisk.create("truncate(x, 10)", column("x", SqlType.INTEGER));

    assertFails(
        () -> onDisk.insert(List.of(row(-2_147_483_641L), row(-5L))),
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "\"x\"");
    onDisk.insert(List.of(row(-2_147_483_640L), row(-5L), row((Object) null)));
    assertThat(
            Python.run(
                    directory,
                    """
                    from pyiceberg.table import StaticTable
                    print(len(StaticTable.from_metadata('%s').scan(row_filter='x < 0').to_arrow()))"""
                        .formatted(onDisk.table().metadataLocation()))
                .lines())
        .containsExactly("2");
  }

  @Test
  void rowsThatAreAlreadyInAWrappedPartitionCanBeRewrittenButNotAddedTo() {
    List<Object> least = row(Long.MIN_VALUE);
    warehouse.create("truncate(x, 10)", column("x", SqlType.BIGINT));
    insertUnchecked(Long.MIN_VALUE);
    insertUnchecked(Long.MIN_VALUE);

    rewriteAs(List.of(least, least));
    assertThat(warehouse.read()).containsExactly(least, least);
    assertFails(
        () -> rewriteAs(List.of(least, least, least)), SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "x");
    assertFails(() -> warehouse.insert(List.of(least)), SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "x");
  }

  private void rewriteAs(List<List<Object>> rows) {
    Table table = warehouse.table();
    warehouse.commit(
        change -> change.replace(table.name(), table.files(), warehouse.write(table, rows)));
  }

  /** Stored tables may hold rows whose partitions wrapped around. */
  private void insertUnchecked(long value) {
    Table table = warehouse.table();
    var editor =
        new TableEditor(
            warehouse.storage.metadata(),
            warehouse.storage.deletes(),
            new FileNames(warehouse.catalog.snapshot(), false));
    String next = editor.append(table.metadata(), warehouse.write(table, List.of(row(value))));
    warehouse.catalog.commit(_ -> new TableEntry(table.name(), next).put());
  }

  @Test
  void aNullBesideAValueTooLongForBoundsIsFound() {
    // No shorter text is an upper bound for this one, so the writer drops all statistics.
    warehouse.create("", column("x", SqlType.TEXT));
    warehouse.insert(
        List.of(
            row(Character.toString(Character.MAX_CODE_POINT).repeat(10_000)), row((Object) null)));
    Expr isNull =
        new Expr.Special(
            Expr.Form.IS_NULL, List.of(new Expr.ColumnRef(0, SqlType.TEXT)), SqlType.BOOLEAN);

    assertThat(read(isNull)).contains(row((Object) null));
  }

  @Test
  void aCountOfNoNullsIsNotBelievedWithoutBounds(@TempDir Path directory) throws Exception {
    Python.run(
        directory,
        """
        import pyarrow, pyarrow.parquet
        pyarrow.parquet.write_table(pyarrow.table({'x': ['a' * 10_000, None]}), 'bare.parquet', store_schema=False)
        # The long value has no bounds. Set the footer's count of nulls to 0.
        rest, one_null, end = open('bare.parquet', 'rb').read().rpartition(bytes([0x1c, 0x36, 2]))
        assert one_null
        open('bare.parquet', 'wb').write(rest + bytes([0x1c, 0x36, 0]) + end)""");
    Expr isNull =
        new Expr.Special(
            Expr.Form.IS_NULL, List.of(new Expr.ColumnRef(0, SqlType.TEXT)), SqlType.BOOLEAN);

    // The rows are read instead of skipped, and the decoder finds that the footer is wrong.
    assertFails(
        () ->
            warehouse.read(
                scanAll(warehouse.files("parquet", directory.resolve("bare.parquet")), isNull)),
        SqlState.DATA_CORRUPTED,
        "bare.parquet");
  }

  @Test
  void aPartitionThatDoesNotFitItsTypeIsNamed() {
    warehouse.create("truncate(x, 500)", column("x", SqlType.numeric(4, 2)));

    assertFails(
        () -> warehouse.insert(List.of(row(new BigDecimal("-99.99")))),
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "-100.00");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hour(x)", "day(x)", "month(x)", "year(x)"})
  void aRowThatIcebergFilesInThePartitionBeforeIsFound(String partitioning) {
    long start = TimeUnit.SECONDS.toMicros(Instant.parse("1965-01-01T00:00:00Z").getEpochSecond());
    warehouse.create(partitioning, column("x", SqlType.TIMESTAMP));
    warehouse.insert(List.of(row(start + 999_999)));

    for (String operator : List.of(">", ">=")) {
      assertThat(read(compare(new Expr.ColumnRef(0, SqlType.TIMESTAMP), operator, start)))
          .hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"hour(x)", "day(x)", "month(x)", "year(x)"})
  void suchARowIsFiledWithItsNeighbours(String partitioning) {
    long start = TimeUnit.SECONDS.toMicros(Instant.parse("1965-01-01T00:00:00Z").getEpochSecond());
    warehouse.create(partitioning, column("x", SqlType.TIMESTAMP));
    List<List<Object>> rows = List.of(row(start + 999_998), row(start + 999_999));
    warehouse.insert(rows);

    assertThat(warehouse.write(warehouse.table(), rows)).hasSize(1);
    for (String operator : List.of("=", ">=", "<=")) {
      assertThat(read(compare(new Expr.ColumnRef(0, SqlType.TIMESTAMP), operator, start + 999_999)))
          .contains(row(start + 999_999));
    }
  }
}
