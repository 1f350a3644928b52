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
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.value.Times;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.iceberg.Partitioner;
import dev.lanternfish.tables.schema.Pruning;
import io.trino.spi.Page;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What pruning must leave alone, and the last cases that it still takes. */
class PruningLimitsTest {
  private final Warehouse warehouse = new Warehouse(new InMemoryStore());

  private static Expr compare(Expr left, String operator, Expr right) {
    return new Expr.Call(operator, List.of(left, right), SqlType.BOOLEAN);
  }

  private List<List<Object>> read(Expr filter) {
    return warehouse.read(scanAll(warehouse.table().source(), filter));
  }

  @Test
  void aComparisonOfTwoColumnsRulesOutNothingAndNamesNoFile() {
    warehouse.create("", column("a", SqlType.BIGINT), column("b", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L, 1L)));
    Expr same =
        compare(new Expr.ColumnRef(0, SqlType.BIGINT), "=", new Expr.ColumnRef(1, SqlType.BIGINT));

    assertThat(read(same)).containsExactly(row(1L, 1L));
    assertThat(Pruning.namesFiles(scanAll(warehouse.table().source(), same))).isFalse();
  }

  @Test
  void anInfiniteInstantLiesBeyondEveryTimestamp() {
    warehouse.create("", column("x", SqlType.TIMESTAMP));
    warehouse.insert(List.of(row(0L)));
    Expr instant =
        new Expr.Special(
            Expr.Form.CAST, List.of(new Expr.ColumnRef(0, SqlType.TIMESTAMP)), SqlType.TIMESTAMPTZ);

    assertThat(read(compare(instant, "<", new Expr.Constant(instant.type(), Times.INFINITY))))
        .hasSize(1);
    assertThat(read(compare(instant, ">", new Expr.Constant(instant.type(), -Times.INFINITY))))
        .hasSize(1);
  }

  @Test
  void aNumberWithAllOfItsColumnsDigitsPrunes() {
    SqlType price = SqlType.numeric(4, 2);
    warehouse.create("", column("x", price));
    warehouse.insert(List.of(row(new BigDecimal("1.25"))));

    assertThat(
            read(
                compare(
                    new Expr.ColumnRef(0, price),
                    ">",
                    new Expr.Constant(price, new BigDecimal("1.25")))))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {-Times.INFINITY, (Integer.MAX_VALUE + 1L) * Times.MICROS_PER_HOUR, Times.INFINITY})
  void aTimestampWhoseHourWouldWrapIsRefused(long timestamp) {
    warehouse.create("hour(x)", column("x", SqlType.TIMESTAMP));
    assertFails(
        () -> warehouse.insert(List.of(row(timestamp))), SqlState.FEATURE_NOT_SUPPORTED, "by hour");
  }

  @Test
  void onlyRowsOfManyPartitionsAreScatteredAndEachPartitionHasItsHash() {
    warehouse.create("x", column("x", SqlType.BIGINT));
    Table table = warehouse.table();
    var partitioner = new Partitioner(table.metadata().spec(), table.schema());
    Page many = pageOf(100);

    assertThat(partitioner.isScattered(pageOf(3))).isFalse();
    assertThat(partitioner.isScattered(many)).isTrue();
    assertThat(IntStream.range(0, 200).mapToLong(row -> partitioner.hash(many, row)).distinct())
        .hasSize(100);
  }

  private static Page pageOf(int partitions) {
    return Values.page(
        List.of(SqlType.BIGINT),
        LongStream.range(0, 200).mapToObj(n -> row(n % partitions)).toList());
  }

  @Test
  void aDateColumnIsComparedWithATimestampInDays() {
    warehouse.create("", column("x", SqlType.DATE));
    warehouse.insert(List.of(row(20_000L)));
    Expr midnight =
        new Expr.Special(
            Expr.Form.CAST, List.of(new Expr.ColumnRef(0, SqlType.DATE)), SqlType.TIMESTAMP);

    assertThat(
            read(
                compare(
                    midnight, "=", new Expr.Constant(SqlType.TIMESTAMP, Times.startOfDay(20_000)))))
        .hasSize(1);
    assertThat(
            read(
                compare(
                    midnight, "=", new Expr.Constant(SqlType.TIMESTAMP, Times.startOfDay(20_002)))))
        .isEmpty();
  }

  @Test
  void aDateTooDistantForATimestampLiesBeyondThemAll() {
    warehouse.create("", column("x", SqlType.TIMESTAMP));
    warehouse.insert(List.of(row(0L)));
    Expr day =
        new Expr.Special(
            Expr.Form.CAST, List.of(new Expr.ColumnRef(0, SqlType.TIMESTAMP)), SqlType.DATE);

    assertThat(read(compare(day, "<", new Expr.Constant(SqlType.DATE, 150_000_000L)))).hasSize(1);
  }

  @Test
  void anEqualityOnTheHiddenColumnReadsOneFile() {
    warehouse.create("x", column("x", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L), row(2L)));
    String file = warehouse.table().files().getFirst();
    Expr named =
        compare(new Expr.ColumnRef(0, SqlType.TEXT), "=", new Expr.Constant(SqlType.TEXT, file));

    assertThat(warehouse.read(new Scan(warehouse.table().source(), List.of(Scan.FILE_PATH), named)))
        .containsExactly(row(file));
  }

  @Test
  void anInequalityOnTheHiddenColumnRulesOutNoOtherFile() {
    warehouse.create("x", column("x", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L), row(2L)));
    List<String> files = warehouse.table().files();
    Expr others =
        compare(
            new Expr.ColumnRef(0, SqlType.TEXT),
            "<>",
            new Expr.Constant(SqlType.TEXT, files.getFirst()));

    assertThat(
            warehouse.read(new Scan(warehouse.table().source(), List.of(Scan.FILE_PATH), others)))
        .contains(row(files.getLast()));
  }

  private List<List<Object>> readWhereCastEquals(SqlType stored, SqlType cast, Object value) {
    Expr left = new Expr.Special(Expr.Form.CAST, List.of(new Expr.ColumnRef(0, stored)), cast);
    return read(compare(left, "=", new Expr.Constant(cast, value)));
  }

  @Test
  void aCastThatKeepsATextPrunesAndOneThatCutsItDoesNot() {
    SqlType stored = SqlType.of(Kind.VARCHAR);
    warehouse.create("x", column("x", stored));
    warehouse.insert(List.of(row("n".repeat(70))));

    assertThat(readWhereCastEquals(stored, SqlType.TEXT, "other")).isEmpty();
    assertThat(readWhereCastEquals(stored, SqlType.of(Kind.NAME), "n".repeat(63))).hasSize(1);
  }

  @Test
  void aBucketRulesOutAFileThatItsBoundsDoNot() {
    warehouse.create("bucket(x, 4)", column("x", SqlType.BIGINT));
    warehouse.insert(LongStream.range(0, 100).mapToObj(Warehouse::row).toList());
    Expr middle =
        compare(new Expr.ColumnRef(0, SqlType.BIGINT), "=", new Expr.Constant(SqlType.BIGINT, 50L));

    assertThat(warehouse.storage.splits(scanAll(warehouse.table().source(), middle))).hasSize(1);
    assertThat(read(middle)).contains(row(50L)).hasSizeLessThan(50);
  }
}
