package dev.lanternfish.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SqlTransactionTest {
  private final InMemoryStore store = new InMemoryStore();
  private final Catalog catalog = new Catalog(store);
  @AutoClose private final Storage storage = new Storage(store, S3Settings.NONE);
  private final Tables tables = new Tables(storage, catalog);

  @Test
  void aPinHasThePastThatWasFoundThroughAnEarlierSnapshot() {
    var source =
        new RelationEntry(
            1, "public", "s", Access.ownedBy("ana"), new RelationEntry.Stored(null), Map.of());
    try (Transaction create = tables.begin()) {
      create.create(
          source.tableName(),
          List.of(new TableColumn("id", SqlType.BIGINT, false, null)),
          Map.of());
      create.commit();
    }
    Instant time = Instant.now();

    try (SqlTransaction trial = new SqlTransaction(tables.begin(), storage)) {
      SqlTransaction first = new SqlTransaction(tables.begin(), storage);
      trial.readEarlierFrom(first);
      trial.show(source, first.table(source));
      trial.tableAsOf(source, time);
      catalog.commit(_ -> trial.pin("job"));
    }

    assertThat(Retention.held(catalog.snapshot()))
        .extracting(Retention.Held::asOf)
        .containsExactly(time);
  }
}
