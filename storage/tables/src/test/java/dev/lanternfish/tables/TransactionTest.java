package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.schema.TableColumn;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionTest {
  private final ObjectStore store = new InMemoryStore();
  private final Warehouse one = new Warehouse(store);
  private final Warehouse other = new Warehouse(store);

  @BeforeEach
  void createTable() {
    one.create("", column("id", SqlType.BIGINT));
    one.insert(List.of(row(1L)));
  }

  @Test
  void stagedChangesAreSeenOnlyInsideUntilTheCommit() {
    try (Transaction transaction = one.tables.begin()) {
      one.insert(transaction, List.of(row(2L)));
      transaction.columnsOf(T).add(column("note", SqlType.TEXT));
      one.insert(transaction, List.of(row(3L, "c")));
      transaction.update(_ -> Change.NONE.put("job/nightly", "committed"));

      assertThat(one.read(transaction))
          .containsExactlyInAnyOrder(row(1L, null), row(2L, null), row(3L, "c"));
      assertThat(other.read()).containsExactly(row(1L));
      long before = one.catalog.snapshot().version();
      assertThat(transaction.commit().version()).isEqualTo(before + 1);
    }
    assertThat(other.read()).hasSize(3);
    assertThat(other.catalog.snapshot().contains("job/nightly")).isTrue();
  }

  @Test
  void aTableCommittedByAClockThatRanAheadCanStillBeChanged() {
    List<Consumer<Warehouse>> changes =
        List.of(
            late -> late.insert(List.of(row(2L))),
            late ->
                late.commit(
                    transaction -> transaction.columnsOf(T).add(column("note", SqlType.TEXT))),
            late -> late.insert(List.of(row(3L, "c"))));
    for (Consumer<Warehouse> change : changes) {
      String key = one.table().source().metadataLocation().substring(store.uri("").length());
      String tomorrow = "$1" + Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
      String ahead = key.replace("-crc", "-");
      store.replace(
          ahead,
          new String(store.get(key).orElseThrow(), UTF_8)
              .replaceAll("((?:timestamp|updated)-ms\":)\\d+", tomorrow)
              .getBytes(UTF_8));
      one.catalog.commit(_ -> new TableEntry(T, store.uri(ahead)).put());
      change.accept(new Warehouse(store));
    }
    assertThat(other.read()).containsExactlyInAnyOrder(row(1L, null), row(2L, null), row(3L, "c"));
  }

  @Test
  void racingAppendsAllCommitOnce() {
    try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
      LongStream.rangeClosed(2, 120)
          .forEach(
              id -> threads.execute(() -> (id % 2 == 0 ? one : other).insert(List.of(row(id)))));
    }
    assertThat(one.read())
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(1, 120).mapToObj(Warehouse::row).toList());
    assertThat(one.table().rows()).isEqualTo(120);
  }

  @Test
  void aRewriteKeepsConcurrentAppendsButLosesToAnotherRewrite() {
    try (Transaction first = rewriteAllTo(10);
        Transaction second = rewriteAllTo(20)) {
      other.insert(List.of(row(2L)));
      first.commit();
      assertFails(second::commit, SqlState.SERIALIZATION_FAILURE, "concurrent");
    }
    assertThat(other.read()).containsExactlyInAnyOrder(row(10L), row(2L));
  }

  private Transaction rewriteAllTo(long id) {
    Transaction transaction = one.tables.begin();
    Table table = transaction.table(T).orElseThrow();
    transaction.replace(T, table.files(), one.write(table, List.of(row(id))));
    return transaction;
  }

  @Test
  void anAppendDoesNotReachANewTableOfTheSameName() {
    try (Transaction transaction = one.tables.begin()) {
      one.insert(transaction, List.of(row(2L)));
      other.commit(drop -> drop.drop(T));
      other.create("", column("id", SqlType.BIGINT));
      assertFails(transaction::commit, SqlState.SERIALIZATION_FAILURE, "\"t\"");
    }
    assertThat(other.read()).isEmpty();
  }

  @Test
  void aNewConstraintLosesToRowsThatItNeverSaw() {
    try (Transaction transaction = one.tables.begin()) {
      transaction.columnsOf(T).alter("id", new TableColumn("id", SqlType.BIGINT, true, null));
      other.insert(List.of(row((Object) null)));
      assertFails(transaction::commit, SqlState.SERIALIZATION_FAILURE, "concurrent");
    }
  }

  @Test
  void aColumnKeepsItsValuesThroughARenameAndLosesThemInADrop() {
    one.commit(
        transaction -> {
          transaction.columnsOf(T).alter("id", column("key", SqlType.BIGINT));
          transaction.columnsOf(T).add(column("id", SqlType.BIGINT));
        });
    assertThat(other.read()).containsExactly(row(1L, null));
    one.commit(
        transaction -> {
          transaction.columnsOf(T).drop("key");
          transaction.columnsOf(T).add(column("key", SqlType.TEXT));
        });
    assertThat(other.read()).containsExactly(row(null, null));
  }

  @Test
  void tablesAreSwappedByRenaming() {
    TableName fresh = new TableName("public", "t/tmp");
    TableName old = new TableName("public", "old");
    one.commit(
        transaction -> {
          Table table = transaction.create(fresh, List.of(column("word", SqlType.TEXT)), Map.of());
          transaction.append(fresh, one.write(table, List.of(row("new"))));
          assertFails(
              () -> transaction.rename(fresh, T), SqlState.DUPLICATE_TABLE, "already exists");
          transaction.rename(T, old);
          transaction.rename(fresh, T);
          transaction.drop(old);
          assertThat(TableEntry.all(transaction.catalog()))
              .extracting(TableEntry::name)
              .containsExactly(T);
        });
    assertThat(other.read()).containsExactly(row("new"));
  }

  @Test
  void aSavepointSurvivesARefresh() {
    one.commit(
        transaction -> {
          one.insert(transaction, List.of(row(2L)));
          Transaction.Savepoint savepoint = transaction.savepoint();
          one.insert(transaction, List.of(row(4L)));
          other.insert(List.of(row(3L)));
          transaction.refresh();
          assertThat(one.read(transaction)).hasSize(4);
          transaction.rollbackTo(savepoint);
        });
    assertThat(other.read()).containsExactlyInAnyOrder(row(1L), row(2L), row(3L));
  }

  @Test
  void compactionLeavesOneFileWithTheSameRows() {
    one.insert(List.of(row(2L)));
    one.commit(
        transaction -> {
          Table table = transaction.table(T).orElseThrow();
          transaction.replace(T, table.untidyFiles(), one.write(table, one.read(transaction)));
        });
    assertThat(other.table().files()).hasSize(1);
    assertThat(other.table().untidyFiles()).isEmpty();
    assertThat(other.read()).containsExactlyInAnyOrder(row(1L), row(2L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "month(id) | INVALID_PARAMETER_VALUE",
        "week(id) | INVALID_PARAMETER_VALUE",
        "bucket(id) | INVALID_PARAMETER_VALUE",
        "bucket(id, 0) | INVALID_PARAMETER_VALUE",
        "id, | INVALID_PARAMETER_VALUE",
        "nope | UNDEFINED_COLUMN"
      })
  void badPartitioningIsRefused(String partitioning, SqlState state) {
    one.commit(transaction -> transaction.drop(T));
    assertFails(
        () -> one.create(partitioning, column("id", SqlType.BIGINT)), state, "partitioning");
  }
}
