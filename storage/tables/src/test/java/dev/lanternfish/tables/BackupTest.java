package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.RacingCheck;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.BackupLayout;
import dev.lanternfish.tables.backup.Restore;
import dev.lanternfish.tables.backup.Verification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  static final BackupLayout LAYOUT = new PlainLayout();

  @TempDir Path directory;
  private ObjectStore store;
  private Warehouse original;
  private volatile Consumer<String> beforeWrite = _ -> {};

  private final ObjectStore backup =
      new InMemoryStore() {
        @Override
        public Upload create(String key) {
          beforeWrite.accept(key);
          return super.create(key);
        }
      };

  @BeforeEach
  void fill() {
    store = at("original");
    Catalogs.init(store);
    original = new Warehouse(store);
    original.create("bucket(id, 2)", column("id", SqlType.BIGINT));
    original.insert(List.of(row(1L), row(2L), row(3L)));
    store.put("answers/a", new byte[] {1});
  }

  private ObjectStore at(String name) {
    return new DirectoryStore(directory.resolve(name));
  }

  private Warehouse restore(ObjectStore from, String name) {
    Restore.run(from, at(name), LAYOUT, _ -> Change.NONE);
    Catalogs.open(at(name), Migration.NONE);
    assertThat(Verification.of(at(name), LAYOUT).problems()).isEmpty();
    return new Warehouse(at(name));
  }

  private void destroyOriginal() throws IOException {
    MoreFiles.deleteRecursively(directory.resolve("original"));
  }

  @Test
  void aRestoredStoreNeedsNothingOfTheOriginalAndOtherEnginesReadIt() throws Exception {
    Instant before = Instant.now();
    original.commit(transaction -> transaction.columnsOf(T).add(column("note", SqlType.TEXT)));
    Backup.run(store, backup, LAYOUT);
    destroyOriginal();

    Warehouse restored = restore(backup, "restored");
    restored.insert(List.of(row(4L, "new")));
    restored.collect(Instant.now().plus(Duration.ofDays(2)));

    assertThat(restored.catalog.identity().id()).isNotEqualTo(original.catalog.identity().id());
    assertThat(new Warehouse(at("restored")).read()).hasSize(4);
    assertThat(at("restored").get("answers/a")).hasValue(new byte[] {1});
    assertThat(
            Python.run(
                    directory,
                    """
                    from pyiceberg.table import StaticTable
                    print(StaticTable.from_metadata('%s').scan(row_filter='id = 2').to_arrow().to_pylist())"""
                        .formatted(restored.table().metadataLocation()))
                .lines())
        .containsExactly("[{'id': 2, 'note': None}]");
    try (Transaction transaction = restored.tables.begin()) {
      assertFails(
          () -> transaction.tableAsOf(T, before),
          SqlState.INVALID_PARAMETER_VALUE,
          "oldest version");
    }
  }

  @Test
  void aJobsVersionIsRestoredTooAndItCanStillCommit() throws IOException {
    long version = original.catalog.snapshot().version();
    try (Transaction trial = original.tables.begin()) {
      trial.table(T);
      original.catalog.bookmark(version, _ -> true);
      original.catalog.commit(_ -> trial.reads().pin("nightly"));
    }
    original.commit(transaction -> transaction.truncate(T));
    original.insert(List.of(row(4L)));
    Backup.run(store, backup, LAYOUT);
    destroyOriginal();

    Warehouse restored = restore(backup, "restored");
    restored.collect(Instant.now().plus(Duration.ofDays(2)));

    try (Transaction job = restored.tables.beginAt(version)) {
      assertThat(restored.read(job)).containsExactlyInAnyOrder(row(1L), row(2L), row(3L));
      restored.insert(job, List.of(row(5L)));
      job.commit();
    }
    assertThat(restored.read()).containsExactlyInAnyOrder(row(4L), row(5L));
  }

  @Test
  void thePastThatAJobReadsIsRestoredToo() throws IOException {
    Instant before = Instant.now();
    original.commit(transaction -> transaction.truncate(T));
    long version = original.catalog.snapshot().version();
    try (Transaction trial = original.tables.begin()) {
      trial.tableAsOf(T, before);
      original.catalog.bookmark(version, _ -> true);
      original.catalog.commit(_ -> trial.reads().pin("rescue"));
    }
    Backup.run(store, backup, LAYOUT);
    destroyOriginal();

    Warehouse restored = restore(backup, "restored");
    restored.collect(Instant.now().plus(Duration.ofDays(2)));

    try (Transaction job = restored.tables.beginAt(version)) {
      assertThat(restored.read(job.tableAsOf(T, before).source()))
          .containsExactlyInAnyOrder(row(1L), row(2L), row(3L));
    }
  }

  private long pinAndDrop() {
    long version = original.catalog.snapshot().version();
    try (Transaction trial = original.tables.begin()) {
      trial.table(T);
      original.catalog.bookmark(version, _ -> true);
      original.catalog.commit(_ -> trial.reads().pin("nightly"));
    }
    original.commit(transaction -> transaction.drop(T));
    return version;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredJobCommitsThoughItsFilesWereMerged(boolean truncates) {
    original.insert(List.of(row(1L), row(2L), row(3L)));
    long version = original.catalog.snapshot().version();
    try (Transaction trial = original.tables.begin()) {
      trial.table(T);
      original.catalog.bookmark(version, _ -> true);
      original.catalog.commit(_ -> trial.reads().pin("nightly"));
    }
    assertThat(original.merge(true, _ -> true)).isTrue();

    Warehouse restored = restore(store, "restored");

    try (Transaction job = restored.tables.beginAt(version)) {
      if (truncates) {
        job.truncate(T);
      } else {
        job.replace(T, job.table(T).orElseThrow().files(), List.of());
      }
      job.commit();
    }
    assertThat(restored.read()).isEmpty();
  }

  @Test
  void aRestoredJobKnowsThatItsSourceWasDroppedUnchanged() {
    long version = pinAndDrop();

    Warehouse restored = restore(store, "restored");

    try (Transaction job = restored.tables.beginAt(version)) {
      assertThat(Retention.wasLast(restored.catalog.cached(), job.table(T).orElseThrow())).isTrue();
    }
  }

  @Test
  void aDroppedTableThatARestoredJobKeptGoesAfterTheJob() {
    pinAndDrop();
    Warehouse restored = restore(store, "restored");
    assertThat(at("restored").list("tables/")).isNotEmpty();

    restored.catalog.commit(_ -> Tables.unpin("nightly"));
    restored.collect(Instant.now().plus(Duration.ofDays(2)));

    assertThat(at("restored").list("tables/")).isEmpty();
  }

  @Test
  void aSecondBackupCopiesWhatIsNewAndForgetsWhatIsGone() {
    Backup.run(store, backup, LAYOUT);
    assertThat(Backup.run(store, backup, LAYOUT).copied().files()).isZero();

    original.insert(List.of(row(4L)));
    // A data file, its manifest, the list of manifests and the metadata.
    assertThat(Backup.run(store, backup, LAYOUT).copied().files()).isEqualTo(4);

    original.commit(transaction -> transaction.drop(T));
    store.delete("answers/a");
    Backup.run(store, backup, LAYOUT);
    assertThat(backup.list("")).hasSize(2).allMatch(file -> file.key().startsWith("backup/"));
  }

  @Test
  void aFileThatTheBackupHasLostIsCopiedAgain() {
    Backup.run(store, backup, LAYOUT);
    backup.delete(backup.list("tables/").getFirst().key());

    assertThat(Backup.run(store, backup, LAYOUT).copied().files()).isOne();
    assertThat(Verification.of(backup, LAYOUT).problems()).isEmpty();
  }

  @Test
  void anInterruptedBackupLeavesTheLastOneUsableAndIsCarriedOn() {
    Backup.run(store, backup, LAYOUT);
    original.commit(transaction -> transaction.truncate(T));
    original.insert(List.of(row(4L)));
    store.put("answers/b", new byte[] {2});
    beforeWrite =
        key -> {
          if (key.equals("answers/b")) {
            throw StoreException.unclear("cut off", null);
          }
        };
    assertThatThrownBy(() -> Backup.run(store, backup, LAYOUT)).hasMessage("cut off");
    assertThat(restore(backup, "first").read()).hasSize(3);

    beforeWrite = _ -> {};
    assertThat(Backup.run(store, backup, LAYOUT).copied().files()).isEqualTo(1);
    assertThat(restore(backup, "second").read()).containsExactly(row(4L));
  }

  @Test
  void answersThatAreMergedDuringABackupAreInIt() {
    AtomicInteger merges = new AtomicInteger();
    beforeWrite =
        key -> {
          if (key.startsWith("answers/") && merges.incrementAndGet() <= 3) {
            store.put(key + "+", new byte[] {1, 2});
            store.delete(key);
          }
        };

    Backup.run(store, backup, LAYOUT);

    assertThat(backup.list("answers/"))
        .extracting(ObjectStore.Listed::key)
        .containsExactly("answers/a+++");
  }

  @Test
  void answersThatKeepComingAndBeingMergedDoNotStopABackup() {
    IntStream.range(0, 30).forEach(series -> store.put("answers/" + series + "s", new byte[] {1}));
    Set<String> merged = ConcurrentHashMap.newKeySet();
    beforeWrite =
        key -> {
          // Each series is merged once, and each merge begins a new one.
          if (key.matches("answers/.*s") && merged.add(key)) {
            store.put(key + "+", new byte[] {1, 2});
            store.delete(key);
            store.put(key + "s", new byte[] {3});
          }
        };

    Backup.run(store, backup, LAYOUT);

    assertThat(backup.list("answers/"))
        .filteredOn(file -> file.key().matches("answers/\\d+s\\+"))
        .hasSize(30);
  }

  @Test
  void aBackupKeepsTheLastCopyOfAListedFileThatTheStoreHasLost() {
    BackupLayout layout = withAListOfAnswers();
    Backup.run(store, backup, layout);
    assertThat(backup.get("answers/list")).isEmpty();
    store.delete("answers/a");

    assertFails(() -> Backup.run(store, backup, layout), SqlState.UNDEFINED_FILE, "answers/a");
    assertThat(backup.get("answers/a")).isPresent();
  }

  @Test
  void aListedFileThatWasNeverBackedUpIsStillMissedAfterARestore() {
    BackupLayout layout = withAListOfAnswers();
    store.delete("answers/a");

    Backup.run(store, backup, layout);
    Backup.run(store, backup, layout);
    Restore.run(backup, at("restored"), layout, _ -> Change.NONE);

    assertThat(Verification.of(at("restored"), layout).problems())
        .singleElement()
        .asString()
        .contains("answers/a");
  }

  private BackupLayout withAListOfAnswers() {
    store.put("answers/list", new byte[] {2});
    return new PlainLayout() {
      @Override
      public boolean isListing(String key) {
        return key.equals("answers/list");
      }

      @Override
      public void check(ObjectStore place, ObjectStore.Listed file) {
        if (place.stat("answers/a").isEmpty()) {
          throw new SqlException(
              SqlState.UNDEFINED_FILE, "restore answers/a, or delete answers/list");
        }
      }

      @Override
      public Set<String> unaccountedFor(BackupLayout.Turnover turnover) {
        return turnover.gone();
      }
    };
  }

  @Test
  void anInventoryWhoseWriteWasCutOffIsWrittenAgain() {
    Set<String> torn = ConcurrentHashMap.newKeySet();
    ObjectStore tearing =
        new InMemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            boolean created = super.putIfAbsent(key, content);
            return created && !(key.contains("inventor") && torn.add(key));
          }

          @Override
          public void replace(String key, byte[] content) {
            torn.remove(key);
            super.replace(key, content);
          }
        };
    Backup.run(store, tearing, LAYOUT);

    torn.forEach(tearing::delete);

    Warehouse restored = restore(tearing, "restored");
    assertThat(restored.read(restored.table().source())).hasSize(3);
  }

  @Test
  void ofTwoBackupsAtOnceOneWinsWhole() {
    beforeWrite =
        key -> {
          if (key.startsWith("answers/")) {
            beforeWrite = _ -> {};
            original.commit(transaction -> transaction.truncate(T));
            Backup.run(store, backup, LAYOUT);
          }
        };

    assertFails(
        () -> Backup.run(store, backup, LAYOUT), SqlState.SERIALIZATION_FAILURE, "another backup");
    assertThat(restore(backup, "restored").read()).isEmpty();
  }

  @Test
  void verifyNamesEachDamagedOrMissingFileOfABackupAndRestoreRefusesIt() {
    Backup.run(store, backup, LAYOUT);
    for (ObjectStore.Listed file : backup.list("")) {
      byte[] sound = backup.get(file.key()).orElseThrow();
      byte[] damaged = sound.clone();
      damaged[damaged.length / 2] ^= 1;
      backup.replace(file.key(), damaged);
      assertThat(Verification.of(backup, LAYOUT).problems())
          .singleElement()
          .asString()
          .contains(file.key());
      if (!file.key().equals("backup/source.json")) {
        assertThatThrownBy(() -> restore(backup, "restored")).hasMessageContaining(file.key());
      }
      backup.delete(file.key());
      assertThat(Verification.of(backup, LAYOUT).problems()).hasSize(1);
      backup.replace(file.key(), sound);
    }
    assertThatThrownBy(() -> Catalogs.open(at("restored"), Migration.NONE))
        .hasMessageContaining("no store");

    assertThat(restore(backup, "restored").read()).hasSize(3);
  }

  @Test
  void damageInTheStoreDoesNotReplaceAGoodBackup() {
    Backup.run(store, backup, LAYOUT);
    List<String> old = original.table().files();
    original.insert(List.of(row(4L)));
    String added =
        original.table().files().stream()
            .filter(file -> !old.contains(file))
            .findAny()
            .orElseThrow();
    String key = added.substring(store.uri("").length());
    byte[] content = store.get(key).orElseThrow();
    content[10] ^= 1;
    store.replace(key, content);

    assertFails(() -> Backup.run(store, backup, LAYOUT), SqlState.DATA_CORRUPTED, key);
    assertThat(restore(backup, "restored").read()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamedFileThatTheStoreHasLostIsReportedAndStaysInTheBackup(boolean damaged) {
    String key = "history/1";
    var layout =
        new PlainLayout() {
          @Override
          public List<String> folders() {
            return List.of("history/");
          }

          @Override
          public Set<String> namedBy(CatalogSnapshot catalog) {
            return Set.of(key);
          }

          @Override
          public void check(ObjectStore place, ObjectStore.Listed file) {
            Sealed.read(place.get(key).orElseThrow(), Map.class, file.key());
          }

          @Override
          public Set<String> unaccountedFor(BackupLayout.Turnover turnover) {
            return turnover.gone();
          }
        };
    byte[] content = Sealed.write(Map.of("job", "nightly"));
    store.replace(key, content);
    Backup.run(store, backup, layout);

    if (damaged) {
      store.replace(key, new byte[] {1});
    } else {
      store.delete(key);
    }

    assertFails(
        () -> Backup.run(store, backup, layout),
        damaged ? SqlState.DATA_CORRUPTED : SqlState.UNDEFINED_FILE,
        key);
    assertThat(backup.get(key)).hasValue(content);
    assertThat(Verification.of(store, layout).problems()).singleElement().asString().contains(key);
    Backup.Outcome first = Backup.run(store, at("empty"), layout);
    assertThat(first.version())
        .as("a file that cannot be put back stops no backup")
        .isEqualTo(original.catalog.snapshot().version());
    assertThat(first.warnings()).singleElement().asString().contains(key);
    assertThat(Restore.run(store, at("moved"), layout, _ -> Change.NONE).warnings())
        .singleElement()
        .asString()
        .contains(key);
  }

  @Test
  void aRestoreFailsIfALateRequestOfTheOldClusterTakesItsHead() {
    Backup.run(store, at("nightly"), LAYOUT);
    original.insert(List.of(row(4L)));
    String late = store.cell("catalog/head").orElseThrow().value();
    ObjectStore target =
        new InMemoryStore() {
          @Override
          public boolean swap(String key, Cell expected, String value) {
            if (key.equals("catalog/head")) {
              super.swap(key, null, late);
            }
            return super.swap(key, expected, value);
          }
        };

    assertThatThrownBy(() -> Restore.run(at("nightly"), target, LAYOUT, _ -> Change.NONE))
        .hasMessageContaining("another store's head");
  }

  @Test
  void aCollectorThatSleptThroughARestoreInPlaceDeletesNothingThere() {
    Backup.run(store, backup, LAYOUT);
    original.commit(transaction -> transaction.truncate(T));
    original.storage.eraseCopiesWith(
        _ -> {
          assertThatNoException().isThrownBy(this::destroyOriginal);
          restore(backup, "original");
          return true;
        });

    var _ = catchThrowable(() -> original.collect(Instant.now().plus(Duration.ofDays(2))));

    assertThat(Verification.of(at("original"), LAYOUT).problems()).isEmpty();
  }

  @Test
  void aDeleteThatWasOnItsWayThroughARestoreInPlaceRemovesNothingThere() throws IOException {
    Catalogs.open(store, Migration.NONE);
    Backup.run(store, backup, LAYOUT);
    original.commit(transaction -> transaction.truncate(T));
    Set<String> late = ConcurrentHashMap.newKeySet();
    ObjectStore delaying =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                method.getName().equals("delete")
                    ? late.add((String) arguments[0])
                    : method.invoke(store, arguments));
    var collector = new Warehouse(delaying);
    var _ = collector.tables.vacuum(collector.table(), Duration.ZERO);
    destroyOriginal();
    restore(backup, "original");

    late.forEach(
        key -> assertThatThrownBy(() -> store.delete(key)).hasMessageContaining("replaced"));

    assertThat(late).isNotEmpty();
    assertThat(Verification.of(at("original"), LAYOUT).problems()).isEmpty();
  }

  @Test
  void aRestoreIsNotRepeatedFromANewerBackup() {
    Backup.run(store, at("nightly"), LAYOUT);
    beforeWrite =
        _ -> {
          throw StoreException.unclear("cut off", null);
        };
    assertThatThrownBy(() -> Restore.run(at("nightly"), backup, LAYOUT, _ -> Change.NONE))
        .hasMessage("cut off");
    beforeWrite = _ -> {};
    original.commit(transaction -> transaction.drop(T));
    Backup.run(store, at("nightly"), LAYOUT);

    assertThatThrownBy(() -> Restore.run(at("nightly"), backup, LAYOUT, _ -> Change.NONE))
        .hasMessageContaining("another version");
  }

  @Test
  void aCopyOfAStoreCanBeRestoredFrom() throws IOException {
    Files.move(directory.resolve("original"), directory.resolve("moved"));

    assertThat(restore(at("moved"), "restored").read()).hasSize(3);
  }

  @Test
  void noPlaceThatHoldsSomethingElseIsWrittenTo() {
    Backup.run(store, backup, LAYOUT);
    Catalogs.init(at("other"));
    at("lake").put("tables/theirs", new byte[1]);

    assertThatThrownBy(() -> Backup.run(at("other"), backup, LAYOUT))
        .hasMessageContaining("holds files from");
    assertThatThrownBy(() -> Backup.run(store, at("lake"), LAYOUT))
        .hasMessageContaining("tables/theirs");
    assertThatThrownBy(() -> Backup.run(store, at("other"), LAYOUT))
        .hasMessageContaining("empty place");
    assertThatThrownBy(() -> Backup.run(store, at("original/b"), LAYOUT))
        .hasMessageContaining("outside");
    assertThatThrownBy(() -> restore(backup, "original")).hasMessageContaining("already a store");
    assertThatThrownBy(() -> restore(backup, "lake")).hasMessageContaining("tables/theirs");
    assertThat(Verification.of(at("nothing"), LAYOUT).problems())
        .singleElement()
        .asString()
        .contains("no store");
  }

  @Test
  void anotherStoreAtTheSamePathDoesNotReplaceTheBackup() throws IOException {
    Backup.run(store, backup, LAYOUT);
    destroyOriginal();
    Catalogs.init(store);
    // Its version is then higher than the backup's.
    Warehouse stranger = new Warehouse(store);
    IntStream.range(0, 10).forEach(n -> stranger.catalog.commit(_ -> Change.NONE.put("n", n)));

    assertThatThrownBy(() -> Backup.run(store, backup, LAYOUT))
        .hasMessageContaining("another store");
    assertThat(restore(backup, "restored").read()).hasSize(3);
  }

  @Test
  void aRestoredStoreCarriesOnOnlyTheBackupsThatAreNoNewerThanItsOwn() throws IOException {
    Backup.run(store, at("weekly"), LAYOUT);
    original.insert(List.of(row(4L)));
    Backup.run(store, backup, LAYOUT);
    destroyOriginal();
    restore(at("weekly"), "original").insert(List.of(row(5L)));

    assertThatThrownBy(() -> Backup.run(store, backup, LAYOUT))
        .hasMessageContaining("older version");
    Backup.run(store, at("weekly"), LAYOUT);

    assertThat(restore(backup, "first").read()).contains(row(4L));
    assertThat(restore(at("weekly"), "second").read()).contains(row(5L));
  }

  @Test
  void aStoreThatWasPutBackToAnOlderCopyDoesNotReplaceTheBackup() throws IOException {
    copy(store, at("old"));
    original.insert(List.of(row(4L)));
    Backup.run(store, backup, LAYOUT);
    destroyOriginal();
    copy(at("old"), store);

    assertThatThrownBy(() -> Backup.run(store, backup, LAYOUT))
        .hasMessageContaining("older version");
  }

  @Test
  void aStoreThatWasPutBackIsStillRefusedAfterOtherCommitsAndWithoutTheirLog() throws IOException {
    copy(store, at("old"));
    original.insert(List.of(row(4L)));
    Backup.run(store, backup, LAYOUT);
    destroyOriginal();
    copy(at("old"), store);
    commitAndPrune();

    assertThatThrownBy(() -> Backup.run(store, backup, LAYOUT))
        .hasMessageContaining("older version");
    assertThat(restore(backup, "restored").read()).contains(row(4L));
  }

  @Test
  void aStoreCarriesOnItsBackupAfterARestartAndWithoutTheLogSince() {
    long first = Backup.run(store, backup, LAYOUT).version();
    commitAndPrune();

    assertThat(Backup.run(store, backup, LAYOUT).version()).isGreaterThan(first);
  }

  /** Commits as a new coordinator, until there are enough checkpoints to prune the log. */
  private void commitAndPrune() {
    var catalog = new Warehouse(store).catalog;
    while (catalog.cached().version() < 200) {
      catalog.commit(now -> Change.NONE.put("counter", now.version()));
    }
    catalog.pruneBefore(100);
  }

  @Test
  void aDamagedInventoryIsReplacedByTheNextRun() {
    Backup.run(store, backup, LAYOUT);
    String key = backup.list("backup/inventories/").getLast().key();
    byte[] content = backup.get(key).orElseThrow();
    content[content.length / 2] ^= 1;
    backup.replace(key, content);

    assertThat(Backup.run(store, backup, LAYOUT).copied().files()).isZero();
    assertThat(restore(backup, "restored").read()).hasSize(3);
  }

  @Test
  void aCopyThatWasDamagedInTheBackupIsMadeAgain() {
    Backup.run(store, backup, LAYOUT);
    List<ObjectStore.Listed> copies = new ArrayList<>(backup.list("tables/"));
    copies.addAll(backup.list("answers/"));
    for (ObjectStore.Listed file : copies) {
      byte[] content = backup.get(file.key()).orElseThrow();
      content[content.length / 2] ^= 1;
      backup.replace(file.key(), content);
    }

    assertThat(Backup.run(store, backup, LAYOUT).copied().files()).isEqualTo(copies.size());
    assertThat(restore(backup, "restored").read()).hasSize(3);
  }

  @Test
  void whatAFailedRunCopiedInVainIsDeletedBeforeTheNextCopiesAnything() {
    Backup.run(store, backup, LAYOUT);
    List<ObjectStore.Listed> needed = backup.list("tables/");
    original.insert(List.of(row(4L)));
    store.put("answers/b", new byte[] {2});
    beforeWrite =
        key -> {
          if (key.equals("answers/b")) {
            throw StoreException.unclear("full", null);
          }
        };
    assertThatThrownBy(() -> Backup.run(store, backup, LAYOUT)).hasMessage("full");
    original.commit(transaction -> transaction.drop(T));

    assertThatThrownBy(() -> Backup.run(store, backup, LAYOUT)).hasMessage("full");

    assertThat(backup.list("tables/")).isEqualTo(needed);
    assertThat(restore(backup, "restored").read()).hasSize(3);
  }

  @Test
  void aRunWhoseCopiesALaterOneDeletedDoesNotFinish() {
    beforeWrite =
        key -> {
          if (key.startsWith("answers/")) {
            original.commit(transaction -> transaction.truncate(T));
            beforeWrite =
                _ -> {
                  throw StoreException.unclear("cut off", null);
                };
            assertThatThrownBy(() -> Backup.run(store, backup, LAYOUT)).hasMessage("cut off");
          }
        };

    assertFails(
        () -> Backup.run(store, backup, LAYOUT), SqlState.SERIALIZATION_FAILURE, "another backup");
  }

  @Test
  void theInventoryDoesNotGrowWithTheVersionsThatJobsRead() {
    original.catalog.commit(_ -> Change.NONE.put("views", "x".repeat(100_000)));
    for (int job = 0; job < 5; job++) {
      String name = "job" + job;
      try (Transaction trial = original.tables.begin()) {
        trial.table(T);
        original.catalog.bookmark(original.catalog.snapshot().version(), _ -> true);
        original.catalog.commit(_ -> trial.reads().pin(name));
      }
    }

    Backup.run(store, backup, LAYOUT);

    assertThat(backup.list("backup/")).allMatch(file -> file.size() < 200_000);
    assertThat(restore(backup, "restored").read()).hasSize(3);
  }

  @Test
  void aRestoreThatStallsAtAnyWriteLeavesTheStoreOfItsRepeatWhole() {
    Backup.run(store, at("backup"), LAYOUT);
    AtomicBoolean stalled = new AtomicBoolean(true);
    for (int stallAt = 1; stalled.getAndSet(false); stallAt++) {
      AtomicInteger writesLeft = new AtomicInteger(stallAt);
      ObjectStore target =
          new InMemoryStore() {
            private void stall(String key) {
              if (!key.startsWith(RacingCheck.FOLDER) && writesLeft.decrementAndGet() == 0) {
                stalled.set(true);
                Restore.run(at("backup"), this, LAYOUT, _ -> Change.NONE);
                new Warehouse(this).insert(List.of(row(4L)));
              }
            }

            @Override
            public void put(String key, byte[] content) {
              stall(key);
              super.put(key, content);
            }

            @Override
            public boolean putIfAbsent(String key, byte[] content) {
              stall(key);
              return super.putIfAbsent(key, content);
            }
          };

      try {
        Restore.run(at("backup"), target, LAYOUT, _ -> Change.NONE);
      } catch (SqlException e) {
        assertThat(e).hasMessageContaining("already a store");
      }

      assertThat(Verification.of(target, LAYOUT).problems()).isEmpty();
      assertThat(new Warehouse(target).read()).hasSize(stalled.get() ? 4 : 3);
    }
  }

  @Test
  void aRestoreThatIsInterruptedAtAnyWriteOfTheCatalogCanBeRepeated() {
    Backup.run(store, at("backup"), LAYOUT);
    AtomicBoolean interrupted = new AtomicBoolean(true);
    for (int failAt = 1; interrupted.getAndSet(false); failAt++) {
      AtomicInteger writesLeft = new AtomicInteger(failAt);
      ObjectStore target =
          new InMemoryStore() {
            @Override
            public void put(String key, byte[] content) {
              if (key.contains("catalog/") && writesLeft.decrementAndGet() == 0) {
                throw StoreException.unclear("cut off", null);
              }
              super.put(key, content);
            }
          };
      if (catchThrowable(() -> Restore.run(at("backup"), target, LAYOUT, _ -> Change.NONE))
          != null) {
        interrupted.set(true);
        Restore.run(at("backup"), target, LAYOUT, _ -> Change.NONE);
      }

      assertThat(new Warehouse(target).read()).hasSize(3);
      assertThat(target.list("restoring")).isEmpty();
    }
  }

  @Test
  void aStoreIsRestoredFromItsCopyOnAnotherKindOfStoreOrFromOneMadeInTwoPasses() {
    copy(store, at("twice"));
    original.insert(List.of(row(4L)));
    copy(store, at("twice"));
    ObjectStore uploaded = new InMemoryStore();
    copy(store, uploaded);
    ObjectStore bucket = new InMemoryStore();
    Restore.run(store, bucket, LAYOUT, _ -> Change.NONE);
    copy(bucket, at("downloaded"));

    for (ObjectStore copy : List.of(at("twice"), uploaded, at("downloaded"))) {
      assertThat(Verification.of(copy, LAYOUT).problems()).isEmpty();
      assertThat(restore(copy, UUID.randomUUID().toString()).read()).hasSize(4);
    }
  }

  @Test
  void aHeadThatStopsTheNodesIsDamageInTheStoreItself() {
    copy(store, at("old"));
    original.insert(List.of(row(4L)));
    copy(at("old"), store);

    assertThat(Verification.of(store, LAYOUT).problems())
        .singleElement()
        .asString()
        .contains("catalog/head");
  }

  @Test
  void aStoreThatWasCaughtInACommitIsReadWithoutAWrite() {
    ObjectStore.Cell before = store.cell("catalog/head").orElseThrow();
    original.insert(List.of(row(4L)));
    store.swap("catalog/head", store.cell("catalog/head").orElseThrow(), before.value());

    assertThat(Verification.of(store, LAYOUT).problems()).isEmpty();
    Backup.run(store, backup, LAYOUT);
    assertThat(restore(store, "restored").read()).hasSize(4);

    assertThat(store.cell("catalog/head")).hasValue(before);
  }

  @Test
  void aHoleInALogOfFormat1IsNotTakenForItsEnd() {
    for (int number : new int[] {1, 3}) {
      at("old")
          .put(
              String.format(Locale.ROOT, "catalog/log/%020d.json", number),
              "{\"format\":1,\"id\":\"%s\",\"writes\":[]}"
                  .formatted(UUID.randomUUID())
                  .getBytes(UTF_8));
    }

    assertFails(() -> Backup.run(at("old"), backup, LAYOUT), SqlState.UNDEFINED_FILE, "002.json");
    assertFails(
        () -> Restore.run(at("old"), at("new"), LAYOUT, _ -> Change.NONE),
        SqlState.UNDEFINED_FILE,
        "002.json");
  }

  private static void copy(ObjectStore from, ObjectStore to) {
    from.list("").forEach(file -> to.put(file.key(), from.get(file.key()).orElseThrow()));
  }

  @Test
  void otherProgramsFilesInTheBackupsPlaceStay() {
    List<String> theirs =
        List.of(
            "tables/customers.csv",
            "tables/sales/data/2026-01-05.parquet",
            "answers/survey.csv",
            "backup/versions/notes.csv");
    Backup.run(store, backup, LAYOUT);
    theirs.forEach(key -> backup.put(key, new byte[] {1}));
    store.delete("answers/a");

    Backup.run(store, backup, LAYOUT);

    assertThat(theirs).allMatch(key -> backup.get(key).isPresent());
    assertThat(backup.get("answers/a")).isEmpty();
  }
}
