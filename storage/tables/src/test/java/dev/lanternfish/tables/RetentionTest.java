package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.StoreIdentity;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.WrittenFile;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.iceberg.ManifestFile;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The edges of what is kept: horizons, pins, and reading the past. */
class RetentionTest {
  private static final TableName U = new TableName("public", "u");
  private static final List<TableColumn> COLUMNS = List.of(column("id", SqlType.BIGINT));

  private Instant now = Instant.now();
  private boolean refusesDeletes;
  private Runnable beforeEntry = () -> {};
  private final ObjectStore store =
      new InMemoryStore(() -> now) {
        @Override
        public void delete(String key) {
          if (refusesDeletes) {
            throw StoreException.unclear("no reply", null);
          }
          super.delete(key);
        }

        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          if (key.startsWith("catalog/log/")) {
            Runnable once = beforeEntry;
            beforeEntry = () -> {};
            once.run();
          }
          return super.putIfAbsent(key, content);
        }
      };
  private final Warehouse one = new Warehouse(store);
  private final Warehouse other = new Warehouse(store);

  @BeforeEach
  void createTable() {
    one.create("", column("id", SqlType.BIGINT));
    one.insert(List.of(row(1L)));
  }

  private void passDays() {
    other.catalog.commit(_ -> Change.NONE.put("traffic", now));
    now = now.plus(Duration.ofDays(2));
  }

  private long pin() {
    try (Transaction trial = one.tables.begin()) {
      long version = trial.catalog().version();
      trial.table(T);
      one.catalog.bookmark(version, _ -> true);
      one.catalog.commit(_ -> trial.reads().pin("job"));
      return version;
    }
  }

  private List<List<Object>> readAsOf(TableName name, Instant time) {
    Warehouse cold = new Warehouse(store);
    try (Transaction transaction = cold.tables.begin()) {
      return cold.read(transaction.tableAsOf(name, time).source());
    }
  }

  private static void assertNotKept(ThrowingCallable read, String reason) {
    assertFails(read, SqlState.INVALID_PARAMETER_VALUE, reason);
  }

  @Test
  void theVersionAtTheHorizonAndTheLogAfterItAreKept() {
    Instant before = Instant.now();
    now = now.plus(Duration.ofDays(2));
    one.commit(transaction -> transaction.truncate(T));
    IntStream.range(0, 400).forEach(n -> other.catalog.commit(_ -> Change.NONE.put("traffic", n)));

    one.collect(now);

    assertThat(readAsOf(T, before)).containsExactly(row(1L));
  }

  @Test
  void rowsOfAFileThatIsGoneAreNotBroughtBackByItsRewrite() {
    List<String> files = one.table().files();
    List<WrittenFile> rewritten = one.write(one.table(), List.of(row(1L)));
    other.commit(transaction -> transaction.truncate(T));

    assertFails(
        () -> one.commit(transaction -> transaction.replace(T, files, rewritten)),
        SqlState.SERIALIZATION_FAILURE,
        "concurrent");
  }

  @Test
  void aCoordinatorThatCannotBeAskedIsProtectedByItsPin() {
    try (Transaction reading = one.tables.begin()) {
      other.commit(transaction -> transaction.truncate(T));
      passDays();
      one.collect(now.minus(Duration.ofDays(3)));

      other.collect(now);

      assertThat(new Warehouse(store).read(reading)).containsExactly(row(1L));
    }
  }

  @Test
  void aPinSparesOnlyItsJobFromBeingTooOld() {
    try (Transaction paused = one.tables.begin()) {
      one.insert(paused, List.of(row(2L)));
      assertThat(pin()).isEqualTo(paused.catalog().version());
      passDays();
      other.collect(now);

      assertFails(paused::commit, SqlState.SERIALIZATION_FAILURE, "too old");
    }
  }

  @Test
  void aJobWhoseBookmarkCannotBeReadKeepsItsTables() {
    long version = pin();
    one.commit(transaction -> transaction.drop(T));
    String key = store.list("catalog/bookmarks/").getFirst().key();
    byte[] bookmark = store.get(key).orElseThrow();
    store.replace(key, new byte[1]);
    passDays();

    other.collect(now);

    store.replace(key, bookmark);
    Warehouse cold = new Warehouse(store);
    try (Transaction job = cold.tables.beginAt(version)) {
      assertThat(cold.read(job)).containsExactly(row(1L));
    }
  }

  @Test
  void eachRunOfAJobMakesItsTableInOneFolder() {
    long version = pin();
    try (Transaction first = one.tables.beginAt(version);
        Transaction second = other.tables.beginAt(version)) {
      assertThat(first.create(U, COLUMNS, Map.of()).metadata().location())
          .isEqualTo(second.create(U, COLUMNS, Map.of()).metadata().location());
    }
  }

  @Test
  void anUnmarkedFolderIsRememberedThroughASweepThatFailed() {
    one.catalog.commit(_ -> new StoreIdentity(UUID.randomUUID(), store.uri("")).put());
    one.commit(transaction -> transaction.drop(T));
    passDays();
    refusesDeletes = true;
    assertFails(() -> one.collect(now), SqlState.IO_ERROR, "no reply");
    refusesDeletes = false;
    passDays();

    one.collect(now);

    assertThat(store.list("tables/")).isEmpty();
  }

  @Test
  void thePastFollowsATableAndNotItsName() {
    Instant first = Instant.now();
    one.commit(transaction -> transaction.create(U, COLUMNS, Map.of()));
    Instant second = Instant.now();
    one.commit(
        transaction -> {
          transaction.drop(T);
          transaction.rename(U, T);
        });

    assertThat(readAsOf(T, second)).isEmpty();
    assertNotKept(() -> readAsOf(T, first), "did not exist yet");
  }

  @Test
  void aVacuumWaitsForAReaderOfThePastAndThenRefusesOthers() {
    Instant before = Instant.now();
    one.commit(transaction -> transaction.truncate(T));
    try (Transaction reading = one.tables.begin()) {
      Table past = reading.tableAsOf(T, before);
      one.tables.retain(one.table(), Duration.ZERO);
      one.collect(now);
      assertThat(new Warehouse(store).read(past.source())).containsExactly(row(1L));
    }

    one.collect(now);

    assertNotKept(() -> readAsOf(T, before), "vacuumed");
    assertThat(readAsOf(T, Instant.now())).isEmpty();
  }

  @Test
  void aVacuumLeavesOtherTablesPastsReadable() {
    passDays();
    one.collect(now);
    IntStream.range(0, 400).forEach(n -> other.catalog.commit(_ -> Change.NONE.put("traffic", n)));
    one.commit(transaction -> transaction.create(U, COLUMNS, Map.of()));
    Instant before = Instant.now();

    one.tables.retain(one.table(), Duration.ZERO);
    one.collect(now);

    assertThat(readAsOf(U, before)).isEmpty();
  }

  @Test
  void aCommitOnItsWayNeverCountsForATimeThatHasBeenRead() {
    var time = new AtomicReference<Instant>();
    beforeEntry =
        () -> {
          time.set(Instant.now());
          assertThat(readAsOf(T, time.get())).containsExactly(row(1L));
        };

    one.insert(List.of(row(2L)));

    assertThat(readAsOf(T, time.get())).containsExactly(row(1L));
    assertThat(readAsOf(T, Instant.now())).hasSize(2);
  }

  @Test
  void aStalledCommitDoesNotCountForATimeAtWhichAReaderMissedIt() {
    var time = new AtomicReference<Instant>();
    beforeEntry =
        () -> {
          time.set(Instant.now());
          try (Transaction reader = other.tables.begin()) {
            assertThat(other.read(reader.table(T).orElseThrow().source())).hasSize(1);
          }
        };

    one.insert(List.of(row(2L)));
    Instant acknowledged = Instant.now();

    // First as the newest commit, and then with others after it.
    for (long later = 3; later < 6; later++) {
      assertThat(readAsOf(T, time.get())).containsExactly(row(1L));
      assertThat(readAsOf(T, acknowledged)).hasSize(2);
      other.catalog.settle();
      other.insert(List.of(row(later)));
    }
  }

  @Test
  void aTimeAfterTheSnapshotGivesTheSameRowsAsInAnyOtherTransaction() {
    try (Transaction older = one.tables.begin()) {
      other.insert(List.of(row(2L)));
      Instant time = Instant.now();
      assertThat(one.read(older.tableAsOf(T, time).source())).hasSize(2);

      other.commit(transaction -> transaction.drop(T));
      assertThat(one.read(older.tableAsOf(T, time).source())).hasSize(2);
    }
  }

  @Test
  void aJobKeepsTheVersionsThatItReadsBesidesItsSnapshot() {
    Instant before = Instant.now();
    one.commit(transaction -> transaction.truncate(T));
    long version;
    Table later;
    try (Transaction trial = one.tables.begin()) {
      version = trial.catalog().version();
      trial.tableAsOf(T, before);
      other.insert(List.of(row(2L)));
      later = trial.latest(T).orElseThrow();
      one.catalog.bookmark(version, _ -> true);
      one.catalog.commit(_ -> trial.reads().pin("job"));
    }
    one.commit(transaction -> transaction.truncate(T));
    passDays();

    one.collect(now);

    Warehouse cold = new Warehouse(store);
    try (Transaction job = cold.tables.beginAt(version)) {
      assertThat(cold.read(job.tableAsOf(T, before).source())).containsExactly(row(1L));
      assertThat(cold.read(later.source())).containsExactly(row(2L));
    }
    try (Transaction stranger = cold.tables.begin()) {
      Warehouse.assertFails(
          () -> stranger.tableAsOf(T, before), SqlState.INVALID_PARAMETER_VALUE, "oldest version");
    }
  }

  @Test
  void twoJobsOnOneSnapshotNeverShareAFolder() {
    long version = pin();
    Set<String> folders = new HashSet<>();
    for (String job : List.of("a", "b")) {
      try (Transaction run = one.tables.beginAt(version)) {
        run.actFor(job);
        for (String schema : List.of("x", "y")) {
          folders.add(
              run.create(new TableName(schema, "t"), COLUMNS, Map.of()).metadata().location());
        }
      }
    }
    assertThat(folders).hasSize(4);
  }

  @Test
  void aVacuumErasesTheFolderOfATableThatAnEndedJobNeverCommitted() {
    String folder;
    try (Transaction run = one.tables.beginAt(pin())) {
      Table abandoned = run.create(U, COLUMNS, Map.of());
      one.write(abandoned, List.of(row(1L)));
      folder = FileNames.key(abandoned.metadata().location());
    }
    one.tables.vacuum(one.table(), Duration.ZERO);
    assertThat(store.list(folder)).isNotEmpty();

    one.catalog.commit(_ -> Tables.unpin("job"));
    one.tables.vacuum(one.table(), Duration.ZERO);

    assertThat(store.list(folder)).isEmpty();
  }

  @Test
  void aRunningJobKeepsNothingOfATableThatItDoesNotUse() {
    one.commit(transaction -> transaction.create(U, COLUMNS, Map.of()));
    Table unused;
    long version;
    try (Transaction writer = one.tables.begin()) {
      version = pin();
      unused = writer.table(U).orElseThrow();
      writer.append(U, one.write(unused, List.of(row(7L))));
      writer.commit();
    }
    try (Transaction job = one.tables.beginAt(version)) {
      one.insert(job, List.of(row(2L)));
      Table made = job.create(new TableName("public", "made"), COLUMNS, Map.of());
      job.append(made.name(), one.write(made, List.of(row(3L))));
      one.commit(transaction -> transaction.truncate(U));

      assertThat(one.tables.vacuum(unused, Duration.ZERO)).isEmpty();

      assertThat(store.list(FileNames.key(unused.metadata().location()) + "/data/")).isEmpty();
      passDays();
      one.collect(now);
      job.commit();
      Warehouse cold = new Warehouse(store);
      assertThat(cold.read()).containsExactlyInAnyOrder(row(1L), row(2L));
      assertThat(cold.read(job.table(made.name()).orElseThrow().source())).containsExactly(row(3L));
    }
  }

  @Test
  void manifestsForgetRemovedFilesAndKeepMarkedRows() {
    List<String> removed = one.table().files();
    one.insert(List.of(row(2L), row(3L)));
    String marked =
        one.table().files().stream().filter(not(removed::contains)).findAny().orElseThrow();
    one.commit(delete -> delete.replace(T, removed, Map.of(marked, new int[] {0}), List.of()));

    one.commit(transaction -> transaction.forgetRemovedFiles(T));

    assertThat(new Warehouse(store).read()).containsExactly(row(3L));
    assertThat(one.table().metadata().currentSnapshot().allManifests(one.storage.metadata()))
        .noneMatch(ManifestFile::hasDeletedFiles);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false", "600, false", "600, true"})
  void manifestsForgetRemovedFilesWhateverCommitsMeanwhile(int loadedFiles, boolean addsColumn) {
    List<String> removed = one.table().files();
    one.insert(List.of(row(2L)));
    try (Transaction vacuum = one.tables.begin()) {
      vacuum.replace(T, removed, List.of());
      vacuum.forgetRemovedFiles(T);
      List<WrittenFile> load =
          IntStream.range(0, loadedFiles)
              .mapToObj(_ -> one.write(one.table(), List.of(row(3L))).getFirst())
              .toList();
      one.commit(other -> other.append(T, load));
      if (addsColumn) {
        one.commit(other -> other.columnsOf(T).add(column("note", SqlType.TEXT)));
      }
      vacuum.commit();
    }

    assertThat(one.table().files()).hasSize(1 + loadedFiles).doesNotContainAnyElementsOf(removed);
    assertThat(one.table().columns()).hasSize(addsColumn ? 2 : 1);
    assertThat(one.table().metadata().currentSnapshot().allManifests(one.storage.metadata()))
        .noneMatch(ManifestFile::hasDeletedFiles);
  }
}
