package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection passes over most retained versions, and still keeps all their files. */
class FedCollectionTest {
  private final AtomicInteger metadataReads = new AtomicInteger();
  private final AtomicInteger logReads = new AtomicInteger();
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public Optional<byte[]> get(String key) {
          metadataReads.addAndGet(key.endsWith(".json") && key.startsWith("tables/") ? 1 : 0);
          Optional<byte[]> found = super.get(key);
          logReads.addAndGet(found.isPresent() && key.startsWith("catalog/log/") ? 1 : 0);
          return found;
        }
      };
  private final Warehouse warehouse = new Warehouse(store);

  @Test
  void onlyVersionsThatBroughtInOldFilesAreRead() {
    warehouse.create("", column("id", SqlType.BIGINT));
    warehouse.insert(List.of(row(0L)));
    List<Table> retained = new ArrayList<>();
    long horizon;
    try (Transaction slow = warehouse.tables.begin()) {
      warehouse.insert(slow, List.of(row(1L)));
      warehouse.insert(List.of(row(2L)));
      horizon = warehouse.catalog.snapshot().version();
      for (long id = 3; id < 23; id++) {
        retained.add(warehouse.table());
        warehouse.insert(List.of(row(id)));
        if (id == 10) {
          slow.commit();
        }
      }
    }
    List<List<List<Object>>> rows =
        retained.stream().map(table -> warehouse.read(table.source())).toList();
    warehouse.commit(transaction -> transaction.truncate(T));
    String folder = warehouse.table().entry().folder();
    warehouse.catalog.commit(newest -> Retention.vacuum(newest, folder, horizon));
    metadataReads.set(0);

    assertThat(new Warehouse(store).collect(Instant.now())).isPositive();

    assertThat(metadataReads)
        .as("the horizon's version, the slow writer's and the newest")
        .hasValue(3);
    var cold = new Warehouse(store);
    assertThat(retained.stream().map(table -> cold.read(table.source())))
        .containsExactlyElementsOf(rows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterSweepGoesByTheRecordOfAnEarlierOneUnlessThatIsDamaged(boolean damaged) {
    warehouse.create("", column("id", SqlType.BIGINT));
    String folder = warehouse.table().entry().folder();
    NavigableMap<Long, Table> versions = new TreeMap<>();
    for (long id = 0; id < 80; id++) {
      List<List<Object>> rows = List.of(row(id));
      warehouse.commit(
          transaction -> {
            transaction.truncate(T);
            warehouse.insert(transaction, rows);
          });
      versions.put(warehouse.catalog.cached().version(), warehouse.table());
      for (int i = 0; i < 4; i++) {
        warehouse.catalog.commit(newest -> Change.NONE.put("other", newest.version()));
      }
      if (id % 40 == 39) {
        long early = 2 + id / 40;
        warehouse.catalog.commit(newest -> Retention.vacuum(newest, folder, early));
        warehouse.collect(Instant.now());
      }
    }
    assertThat(store.list("catalog/freed/")).hasSize(2);
    if (damaged) {
      store.replace(store.list("catalog/freed/").getFirst().key(), new byte[] {'{'});
    }
    long horizon = 20;
    warehouse.catalog.commit(newest -> Retention.vacuum(newest, folder, horizon));
    var other = new Warehouse(store);
    other.tables.renewPin();
    logReads.set(0);

    assertThat(other.collect(Instant.now())).isPositive();

    assertThat(logReads.get() > 80).as("%s entries were read", logReads).isEqualTo(damaged);
    assertThat(logReads.get() < 10).as("%s entries were read", logReads).isNotEqualTo(damaged);
    var cold = new Warehouse(store);
    Collection<Table> retained = versions.tailMap(versions.floorKey(horizon)).values();
    assertThat(retained).allSatisfy(table -> assertThat(cold.read(table.source())).hasSize(1));
    assertThat(store.list("tables/" + folder + "/data/")).hasSameSizeAs(retained);
  }

  @Test
  void aVersionThatTheLogNeverShowsPassesItsOldFilesOn() {
    warehouse.create("", column("id", SqlType.BIGINT));
    CatalogSnapshot committed = warehouse.catalog.snapshot();

    TableEntry first =
        new TableEntry(T, "first").following(warehouse.table().entry(), committed, 5);
    TableEntry second =
        new TableEntry(T, "second").following(first, committed.with(first.put()), 9);

    assertThat(second.oldestNewFile()).isEqualTo(5);
  }
}
