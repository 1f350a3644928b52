package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.Layout;
import dev.lanternfish.tables.backup.Restore;
import dev.lanternfish.tables.backup.Verification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private static final Layout LAYOUT =
      new Layout(List.of("answers/"), (_, _) -> {}, Migration.NONE);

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
    original.commit(transaction -> transaction.addColumn(T, column("note", SqlType.TEXT)));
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
      original.catalog.bookmark(version);
      original.catalog.commit(_ -> trial.pin("nightly"));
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
      if (file.key().equals("backup/source.json")) {
        continue;
      }
      byte[] sound = backup.get(file.key()).orElseThrow();
      byte[] damaged = sound.clone();
      damaged[damaged.length / 2] ^= 1;
      backup.put(file.key(), damaged);
      assertThat(Verification.of(backup, LAYOUT).problems())
          .singleElement()
          .asString()
          .contains(file.key());
      assertThatThrownBy(() -> restore(backup, "restored")).hasMessageContaining(file.key());
      backup.delete(file.key());
      assertThat(Verification.of(backup, LAYOUT).problems()).hasSize(1);
      backup.put(file.key(), sound);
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
    store.put(key, content);

    assertFails(() -> Backup.run(store, backup, LAYOUT), SqlState.DATA_CORRUPTED, key);
    assertThat(restore(backup, "restored").read()).hasSize(3);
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
}
