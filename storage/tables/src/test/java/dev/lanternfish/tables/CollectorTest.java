package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.StoreIdentity;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.spi.WrittenFile;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CollectorTest {
  private Instant now = Instant.now();
  private final ObjectStore store = new InMemoryStore(() -> now);
  private final Warehouse one = new Warehouse(store);
  private final Warehouse other = new Warehouse(store);

  @BeforeEach
  void createTable() {
    one.create("", column("id", SqlType.BIGINT));
    one.insert(List.of(row(1L)));
  }

  /** Lets three days pass, with other commits, while these coordinators collect. */
  private void runForDays(Warehouse... coordinators) {
    for (int hour = 0; hour < 72; hour += 6) {
      now = now.plus(Duration.ofHours(6));
      other.catalog.commit(_ -> Change.NONE.put("traffic", now));
      Arrays.stream(coordinators).forEach(coordinator -> coordinator.collect(now));
    }
  }

  private long dataFiles() {
    return store.list("tables/").stream().filter(file -> file.key().endsWith(".parquet")).count();
  }

  /** A new node has nothing in its caches to hide a deleted file. */
  private Warehouse coldNode() {
    return new Warehouse(store);
  }

  @Test
  void failedWritesAndReplacedFilesGoAfterADay() {
    one.write(one.table(), List.of(row(2L)));
    one.commit(transaction -> transaction.truncate(T));
    one.insert(List.of(row(3L)));
    now = now.plus(Duration.ofHours(23));
    assertThat(one.collect(now)).isZero();

    runForDays(one, other);
    assertThat(dataFiles()).isEqualTo(1);
    assertThat(coldNode().read()).containsExactly(row(3L));

    one.commit(transaction -> transaction.drop(T));
    store.put("tables/notes.txt", new byte[1]);
    runForDays(other);
    assertThat(store.list("tables/"))
        .extracting(ObjectStore.Listed::key)
        .containsExactly("tables/notes.txt");
  }

  @Test
  void aTableThatIsRolledBackTakesOnlyItsOwnFilesWithIt() {
    var name = new TableName("public", "given_up");
    String folder;
    try (Transaction transaction = one.tables.begin()) {
      Table table = transaction.create(name, List.of(column("id", SqlType.BIGINT)), Map.of());
      one.write(table, List.of(row(2L)));
      folder = FileNames.key(table.metadata().location());
      assertThat(store.list(folder)).isNotEmpty();
      store.put(folder + "/a-note.txt", new byte[1]);
    }

    await()
        .untilAsserted(
            () ->
                assertThat(store.list(folder))
                    .extracting(ObjectStore.Listed::key)
                    .containsExactly(folder + "/a-note.txt"));
  }

  @Test
  void aRunningStatementKeepsWhatItReadsAndWrites() {
    try (Transaction running = one.tables.begin()) {
      one.insert(running, List.of(row(2L)));
      other.commit(transaction -> transaction.truncate(T));
      runForDays(other, one);

      assertThat(coldNode().read(running)).containsExactlyInAnyOrder(row(1L), row(2L));
      running.commit();
    }
    runForDays(other, one);
    assertThat(coldNode().read()).containsExactly(row(2L));
    assertThat(dataFiles()).isEqualTo(1);
  }

  @Test
  void aJobKeepsItsSnapshotWithNoCoordinatorUntilItLetsGo() {
    long version = one.catalog.snapshot().version();
    try (Transaction trial = one.tables.begin()) {
      trial.table(T);
      one.catalog.bookmark(version, _ -> true);
      one.catalog.commit(_ -> trial.reads().pin("nightly"));
    }
    other.commit(transaction -> transaction.drop(T));
    runForDays(other);

    Warehouse successor = coldNode();
    try (Transaction resumed = successor.tables.beginAt(version)) {
      assertThat(successor.read(resumed)).containsExactly(row(1L));
    }
    one.catalog.commit(_ -> Tables.unpin("nightly"));
    runForDays(other);
    assertThat(dataFiles()).isZero();
    assertFails(() -> successor.tables.beginAt(version), SqlState.SERIALIZATION_FAILURE, "too old");
  }

  @Test
  void aCommitterPausedForDaysIsRefusedInsteadOfCommittingDeletedFiles() {
    try (Transaction paused = one.tables.begin()) {
      one.insert(paused, List.of(row(2L)));
      one.collect(now);
      runForDays(other);
      assertFails(paused::commit, SqlState.SERIALIZATION_FAILURE, "too old");
    }
    assertThat(coldNode().read()).containsExactly(row(1L));
  }

  @Test
  void aCollectorWhoseClockIsFarAheadLosesNoCommittedRow() {
    try (Transaction running = one.tables.begin()) {
      one.insert(running, List.of(row(2L)));
      other.insert(List.of(row(3L)));
      other.collect(now.plus(Duration.ofDays(365)));
      assertFails(running::commit, SqlState.SERIALIZATION_FAILURE, "too old");
    }
    assertThat(coldNode().read()).containsExactlyInAnyOrder(row(1L), row(3L));
  }

  @Test
  void aJobKeepsOnlyItsOwnTablesAndWhatItWrote() {
    TableName bystander = new TableName("public", "bystander");
    one.commit(
        transaction ->
            transaction.create(bystander, List.of(column("id", SqlType.BIGINT)), Map.of()));
    one.commit(
        transaction ->
            transaction.append(
                bystander,
                one.write(transaction.table(bystander).orElseThrow(), List.of(row(7L)))));
    long version;
    try (Transaction trial = one.tables.begin()) {
      version = trial.catalog().version();
      trial.table(T);
      one.catalog.bookmark(version, _ -> true);
      one.catalog.commit(_ -> trial.reads().pin("nightly"));
    }
    List<WrittenFile> piece;
    try (Transaction run = one.tables.beginAt(version)) {
      piece = one.write(run.table(T).orElseThrow(), List.of(row(2L)));
    }
    one.write(one.table(), List.of(row(8L)));
    other.commit(transaction -> transaction.drop(bystander));
    other.commit(transaction -> transaction.truncate(T));
    IntStream.range(0, 400).forEach(n -> other.catalog.commit(_ -> Change.NONE.put("traffic", n)));

    runForDays(other);

    assertThat(dataFiles()).isEqualTo(2);
    assertThat(store.list("catalog/log/")).hasSizeLessThan(300);
    Warehouse successor = coldNode();
    try (Transaction resumed = successor.tables.beginAt(version)) {
      assertThat(successor.read(resumed)).containsExactly(row(1L));
      resumed.append(T, piece);
      resumed.commit(_ -> Tables.unpin("nightly"));
    }
    runForDays(other);
    assertThat(coldNode().read()).containsExactly(row(2L));
    assertThat(dataFiles()).isEqualTo(1);
    assertThat(store.list("catalog/bookmarks/")).isEmpty();
  }

  @Test
  void anotherEnginesFilesAreNeverDeleted() {
    String ours = FileNames.key(one.table().files().getFirst()).replaceFirst("/data/.*", "");
    List<String> theirs =
        List.of(
            "tables/orders/data/00000-0-" + UUID.randomUUID() + ".parquet",
            "tables/orders/metadata/0-first.metadata.json",
            "tables/" + UUID.randomUUID() + "/data/1-" + UUID.randomUUID() + ".parquet",
            ours + "/data/00000-0-" + UUID.randomUUID() + ".parquet");
    theirs.forEach(key -> store.put(key, new byte[1]));
    one.commit(transaction -> transaction.drop(T));

    runForDays(one);

    assertThat(store.list("tables/"))
        .extracting(ObjectStore.Listed::key)
        .containsExactlyInAnyOrderElementsOf(theirs);
  }

  @Test
  void aFolderFromBeforeTheStoreHadItsMarkIsCollectedToo() {
    one.catalog.commit(_ -> new StoreIdentity(UUID.randomUUID(), store.uri("")).put());
    one.commit(transaction -> transaction.drop(T));

    runForDays(one);

    assertThat(store.list("tables/")).isEmpty();
  }

  @Test
  void aDamagedTableKeepsItsFilesAndStopsNoOthersCollection() {
    TableName damaged = new TableName("public", "damaged");
    one.commit(transaction -> transaction.rename(T, damaged));
    store.list("tables/").stream()
        .filter(file -> file.key().contains("-snap-"))
        .forEach(file -> store.delete(file.key()));
    createTable();
    one.commit(transaction -> transaction.truncate(T));

    runForDays(coldNode());
    assertThat(dataFiles()).isEqualTo(1);

    coldNode().commit(transaction -> transaction.drop(damaged));
    runForDays(coldNode());
    assertThat(dataFiles()).isZero();
  }

  @Test
  void aVacuumWaitsForReadersAndThenDeletesAtOnce() {
    try (Transaction reading = one.tables.begin()) {
      one.commit(transaction -> transaction.truncate(T));
      one.tables.retain(one.table(), Duration.ZERO);
      one.collect(now);
      assertThat(coldNode().read(reading)).containsExactly(row(1L));
    }

    one.collect(now);

    assertThat(dataFiles()).isZero();
  }

  @Test
  void aWriterThatAVacuumDidNotHearOfCannotCommitDeletedFiles() {
    try (Transaction unheard = one.tables.begin()) {
      one.insert(unheard, List.of(row(2L)));
      other.insert(List.of(row(3L)));
      other.tables.retain(other.table(), Duration.ZERO);
      other.collect(now);

      assertFails(unheard::commit, SqlState.SERIALIZATION_FAILURE, "too old");
    }
    assertThat(coldNode().read()).containsExactlyInAnyOrder(row(1L), row(3L));
  }

  @Test
  void aTableThatWasNeverCommittedFreesItsSpaceAtOnce() {
    TableName made = new TableName("public", "made");
    List<ObjectStore.Listed> before = store.list("tables/");
    try (Transaction failed = one.tables.begin()) {
      Table table = failed.create(made, List.of(column("id", SqlType.BIGINT)), Map.of());
      failed.append(made, one.write(table, List.of(row(2L))));
    }
    await().until(() -> store.list("tables/").equals(before));
  }

  /** A transaction that is left open stands for a coordinator that has crashed. */
  @Test
  void aFolderThatNoCommitEverNamedWaitsForADay() {
    TableName made = new TableName("public", "made");
    try (Transaction lost = one.tables.begin()) {
      Table table = lost.create(made, List.of(column("id", SqlType.BIGINT)), Map.of());
      one.write(table, List.of(row(2L)));

      other.collect(now);
      assertThat(dataFiles()).isEqualTo(2);

      runForDays(other);
      assertThat(dataFiles()).isEqualTo(1);
    }
  }

  @Test
  void aVacuumThatCannotReadItsTableSaysThatItErasedNothing() {
    one.commit(transaction -> transaction.truncate(T));
    Table table = one.table();
    String metadata = metadataKey(table);
    byte[] content = store.get(metadata).orElseThrow();
    store.delete(metadata);

    assertThat(coldNode().tables.vacuum(table, Duration.ZERO))
        .hasValueSatisfying(holder -> assertThat(holder).contains("cannot be read"));
    assertThat(dataFiles()).isEqualTo(1);

    store.replace(metadata, content);
    assertThat(coldNode().tables.vacuum(table, Duration.ZERO)).isEmpty();
    assertThat(dataFiles()).isZero();
  }

  @Test
  void theNextVacuumErasesThoughNoMoreVersionsHaveLeftItsPeriod() {
    one.commit(transaction -> transaction.truncate(T));
    Table table = one.table();
    // The store dates all later commits within the period, so both vacuums have the same target.
    now = now.plus(Duration.ofHours(1));
    Duration period = Duration.ofNanos(1);
    String metadata = metadataKey(table);
    byte[] content = store.get(metadata).orElseThrow();
    store.delete(metadata);
    assertThat(coldNode().tables.vacuum(table, period)).isPresent();
    store.replace(metadata, content);

    assertThat(coldNode().tables.vacuum(table, period)).isEmpty();
    assertThat(dataFiles()).as("files left by a vacuum that gave no warning").isZero();
  }

  @Test
  void aVacuumErasesThoughAnotherSweepIsUnderWay() {
    one.commit(transaction -> transaction.truncate(T));
    Table table = one.table();

    // The first sweep has moved the horizon, and has yet to delete anything.
    one.storage.eraseCopiesWith(
        _ -> {
          assertThat(coldNode().tables.vacuum(table, Duration.ZERO)).isEmpty();
          assertThat(dataFiles()).isZero();
          return true;
        });

    assertThat(one.tables.vacuum(table, Duration.ZERO)).isEmpty();
  }

  @Test
  void aVacuumSaysThatANodeMayStillHaveACopy() {
    one.commit(transaction -> transaction.truncate(T));
    one.storage.eraseCopiesWith(_ -> false);

    assertThat(one.tables.vacuum(one.table(), Duration.ZERO).orElseThrow()).contains("data cache");
    assertThat(dataFiles()).isZero();
  }

  @Test
  void aFileThatCannotBeDeletedKeepsNoOther() {
    var stuck = new AtomicReference<String>();
    ObjectStore locking =
        new InMemoryStore() {
          @Override
          public void delete(String key) {
            if (key.equals(stuck.get())) {
              throw StoreException.refused(SqlState.IO_ERROR, "permission denied", null);
            }
            super.delete(key);
          }
        };
    var node = new Warehouse(locking);
    node.create("", column("id", SqlType.BIGINT));
    LongStream.range(0, 50).forEach(id -> node.insert(List.of(row(id))));
    node.commit(transaction -> transaction.drop(T));
    stuck.set(locking.list("tables/").getFirst().key());

    assertThatThrownBy(() -> node.collect(Instant.now().plus(Duration.ofDays(2))))
        .hasMessage("permission denied");

    assertThat(locking.list("tables/"))
        .extracting(ObjectStore.Listed::key)
        .containsExactly(stuck.get());
  }

  private String metadataKey(Table table) {
    return store.list("tables/").stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> table.metadataLocation().endsWith(key))
        .findFirst()
        .orElseThrow();
  }
}
