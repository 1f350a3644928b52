package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.tables.backup.Verification;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Whenever a VACUUM runs beside it, verify reports what it would in a store at rest. */
class LiveVerificationTest {
  /** Replaces a table's rows and removes their files, just before one read of a table's file. */
  private static final class VacuumedStore extends InMemoryStore {
    final AtomicInteger readsUntilVacuum = new AtomicInteger(-1);
    final Warehouse warehouse;

    VacuumedStore() {
      Catalogs.init(this);
      warehouse = new Warehouse(this);
      warehouse.create("bucket(id, 2)", column("id", SqlType.BIGINT));
      warehouse.insert(List.of(row(1L), row(2L), row(3L)));
    }

    @Override
    public Optional<Listed> stat(String key) {
      count(key);
      return super.stat(key);
    }

    @Override
    public Optional<byte[]> get(String key) {
      count(key);
      return super.get(key);
    }

    private void count(String key) {
      if (key.startsWith("tables/") && readsUntilVacuum.decrementAndGet() == 0) {
        warehouse.commit(transaction -> transaction.truncate(T));
        warehouse.insert(List.of(row(4L)));
        var _ = warehouse.tables.vacuum(warehouse.table(), Duration.ZERO);
        afterVacuum.run();
      }
    }

    Runnable afterVacuum = () -> {};

    List<String> dataFiles() {
      return list("tables/").stream().map(Listed::key).filter(k -> k.endsWith(".parquet")).toList();
    }
  }

  @Test
  void removedFilesAreNotMissing() {
    int moment = 0;
    VacuumedStore store;
    do {
      store = new VacuumedStore();
      store.readsUntilVacuum.set(++moment);
      assertThat(Verification.of(store, BackupTest.LAYOUT).problems())
          .as("read %d", moment)
          .isEmpty();
    } while (store.readsUntilVacuum.get() <= 0);
    assertThat(moment).isGreaterThan(3);
  }

  @Test
  void aFileThatTheNewVersionLacksIsStillNamed() {
    var store = new VacuumedStore();
    store.afterVacuum = () -> store.dataFiles().forEach(store::delete);
    store.readsUntilVacuum.set(1);

    assertThat(Verification.of(store, BackupTest.LAYOUT).problems())
        .singleElement()
        .asString()
        .contains(".parquet", "does not exist");
  }
}
