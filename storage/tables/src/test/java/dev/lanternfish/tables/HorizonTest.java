package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The collector's own keys in the catalog, and what it reports. */
class HorizonTest {
  private final InMemoryStore store = new InMemoryStore();
  private final Warehouse warehouse = new Warehouse(store);
  private final Catalog catalog = warehouse.catalog;

  @Test
  void aJobOfFormatOneKeepsEveryTable() {
    CatalogSnapshot old = catalog.commit(_ -> Change.NONE.put(Retention.JOB_PINS + "job", 7L));
    assertThat(Retention.pins(old.with(Retention.upgrade(old))))
        .containsExactly(new Retention.Pin(7, null));
  }

  @Test
  void aLapsedPinAndAnOvertakenVacuumGoOnlyWithAMoveOfTheHorizon() {
    catalog.commit(newest -> Retention.vacuum(newest, "folder", 5));
    CatalogSnapshot reached = catalog.commit(newest -> Retention.advance(newest, 5, 5));
    CatalogSnapshot pinned = reached.with(Change.NONE.put(Retention.NODE_PINS + "gone", 1L));

    assertThat(Retention.advance(pinned, 5, 5).isEmpty()).isTrue();
    CatalogSnapshot moved = pinned.with(Retention.advance(pinned, 6, 6));
    assertThat(Retention.horizon(moved, "folder")).isEqualTo(6);
    assertThat(moved.containsAny(Retention.NODE_PINS)).isFalse();
    assertThat(moved.containsAny("collection/vacuum/")).isFalse();
  }

  @Test
  void aSweepCountsWhatItDeletes() {
    warehouse.create("", column("id", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L)));
    warehouse.commit(transaction -> transaction.drop(T));
    int files = store.list("tables/").size();

    assertThat(warehouse.collect(Instant.now().plus(Duration.ofDays(2)))).isEqualTo(files);
  }

  @Test
  void anotherJobsPinDoesNotKeepAVersion() {
    CatalogSnapshot pinned =
        catalog.commit(
            _ -> Change.NONE.put(Retention.JOB_PINS + "job", new Retention.Pin(7, null)));
    assertThat(Retention.isPinned(pinned, 7)).isTrue();
    assertThat(Retention.isPinned(pinned, 6)).isFalse();
  }

  @Test
  void aVacuumThatStillWaitsForAReaderStartsNoSweep() {
    catalog.commit(newest -> Retention.vacuum(newest, "folder", 9));
    CatalogSnapshot waiting = catalog.commit(newest -> Retention.advance(newest, 0, 5));
    assertThat(Retention.horizon(waiting, "folder")).isEqualTo(5);
    assertThat(Retention.advance(waiting, 0, 5).isEmpty()).isTrue();
  }
}
