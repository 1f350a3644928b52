package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** What Iceberg cannot hold is refused with an error that says why. */
class IcebergLimitsTest {
  private final Warehouse warehouse = new Warehouse(new InMemoryStore());

  @Test
  void aColumnCannotTakeTheNameOfAPartitionField() {
    warehouse.create(
        "month(at), region", column("at", SqlType.TIMESTAMP), column("region", SqlType.TEXT));
    warehouse.commit(
        table -> table.columnsOf(T).alter("region", column("old_region", SqlType.TEXT)));

    for (String name : List.of("at_month", "region")) {
      assertFails(
          () -> warehouse.commit(table -> table.columnsOf(T).add(column(name, SqlType.TEXT))),
          SqlState.DUPLICATE_COLUMN,
          "partitioning");
    }
    warehouse.commit(
        table -> table.columnsOf(T).alter("old_region", column("region", SqlType.TEXT)));
  }

  @Test
  void aColumnCannotTakeTheNameOfAnArraysElements() {
    assertFails(
        () ->
            warehouse.create(
                "", column("a", SqlType.arrayOf(SqlType.TEXT)), column("a.element", SqlType.TEXT)),
        SqlState.DUPLICATE_COLUMN,
        "elements");
  }

  @Test
  void theEndOfADayIsNoPartition() {
    warehouse.create("closes", column("closes", SqlType.TIME));
    assertFails(
        () -> warehouse.insert(List.of(row(TimeUnit.DAYS.toMicros(1)))),
        SqlState.FEATURE_NOT_SUPPORTED,
        "24:00");
  }
}
