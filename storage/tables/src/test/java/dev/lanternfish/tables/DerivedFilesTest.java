package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.Restore;
import dev.lanternfish.tables.backup.Verification;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.derived.IndexFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vector index's files through the life of its table. */
class DerivedFilesTest {
  @TempDir Path directory;
  private final Random random = new Random(1);
  private ObjectStore store;
  private Warehouse warehouse;

  @BeforeEach
  void createIndex() {
    store = new DirectoryStore(directory.resolve("store"));
    Catalogs.init(store);
    warehouse = new Warehouse(store);
    warehouse.create("", column("v", SqlType.arrayOf(SqlType.REAL)));
    warehouse.insert(vectors(1500));
    warehouse.commit(transaction -> builder(transaction).create("near", "v"));
  }

  private List<List<Object>> vectors(int count) {
    return Stream.generate(() -> row(random.doubles(8, -1, 1).boxed().toList()))
        .limit(count)
        .toList();
  }

  private IndexBuilder builder(Transaction transaction) {
    return new IndexBuilder(warehouse.storage, transaction, T, 2, () -> {});
  }

  private void keepUp() {
    warehouse.commit(
        transaction -> {
          var _ = builder(transaction).keepUp();
        });
  }

  private String root() {
    return Iterables.getOnlyElement(DerivedFiles.roots(warehouse.catalog.snapshot()));
  }

  private List<String> derived() {
    return warehouse.storage.store().list("tables/").stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> key.contains("/derived/"))
        .toList();
  }

  private List<String> expected() {
    return Stream.concat(
            Stream.of(root()),
            warehouse.table().files().stream().map(file -> DerivedFiles.companion(root(), file)))
        .toList();
  }

  private void vacuum() {
    assertThat(warehouse.tables.vacuum(warehouse.table(), Duration.ZERO)).isEmpty();
  }

  private void damage(String key) {
    byte[] file = store.get(key).orElseThrow();
    file[file.length / 2] ^= 1;
    store.replace(key, file);
  }

  @Test
  void codesComeAndGoWithTheirDataFiles() {
    assertThat(warehouse.write(warehouse.table(), vectors(200))).as("never committed").hasSize(1);
    IntStream.range(0, 5).forEach(_ -> warehouse.insert(vectors(200)));
    assertThat(warehouse.merge(true, _ -> true)).isTrue();

    assertThat(derived()).containsAll(expected()).hasSizeGreaterThan(expected().size());

    // The statement would first replace the codebook, and all its codes with it.
    assertThat(warehouse.tables.vacuum(warehouse.table(), Duration.ZERO))
        .hasValueSatisfying(holder -> assertThat(holder).contains("index"));

    assertThat(derived()).hasSameElementsAs(expected());
  }

  @Test
  void aCollectionSparesTheCodesOfAnOpenWrite() {
    warehouse.commit(
        transaction -> {
          warehouse.insert(transaction, vectors(200));
          warehouse.collect(Instant.now().plus(Duration.ofDays(2)));
        });
    assertThat(derived()).hasSize(3).hasSameElementsAs(expected());
  }

  @Test
  void anErasureLeavesNothingThatWasMadeFromTheRows() {
    List<String> before = derived();
    List<String> erased = warehouse.table().files();
    warehouse.insert(vectors(1200));
    warehouse.commit(transaction -> builder(transaction).forgetRemovedRows());
    assertThat(before).contains(root());

    warehouse.commit(transaction -> transaction.replace(T, erased, List.of()));
    warehouse.commit(transaction -> builder(transaction).forgetRemovedRows());
    vacuum();

    assertThat(derived()).hasSameElementsAs(expected()).doesNotContainAnyElementsOf(before);
  }

  @Test
  void aCodebookThatWasBeingLearnedDuringAnErasureIsLearnedAgainAtOnce() {
    List<String> erased = warehouse.table().files();
    warehouse.insert(vectors(1200));
    warehouse.commit(
        transaction ->
            transaction.update(transaction.table(T).orElseThrow().indexes().getFirst()::drop));
    warehouse.commit(
        building -> {
          builder(building).create("near", "v");
          warehouse.commit(transaction -> transaction.replace(T, erased, List.of()));
          warehouse.commit(transaction -> builder(transaction).forgetRemovedRows());
          assertThat(warehouse.tables.vacuum(warehouse.table(), Duration.ZERO)).isPresent();
        });
    List<String> before = derived();

    keepUp();
    warehouse.collect(Instant.now());

    assertThat(derived()).hasSameElementsAs(expected()).doesNotContainAnyElementsOf(before);
  }

  @Test
  void anErasureWarnsOfACodebookThatWasCommittedWhileItRan() {
    List<String> erased = warehouse.table().files();
    warehouse.insert(vectors(1200));
    warehouse.commit(
        transaction ->
            transaction.update(transaction.table(T).orElseThrow().indexes().getFirst()::drop));
    warehouse.commit(
        building -> {
          builder(building).create("near", "v");
          warehouse.commit(transaction -> transaction.replace(T, erased, List.of()));
          warehouse.commit(transaction -> builder(transaction).forgetRemovedRows());
        });
    String learnedFromErasedRows = root();

    assertThat(warehouse.tables.vacuum(warehouse.table(), Duration.ZERO))
        .hasValueSatisfying(holder -> assertThat(holder).contains("index"));

    keepUp();
    vacuum();
    assertThat(derived()).doesNotContain(learnedFromErasedRows);
  }

  @Test
  void theCodebookIsLearnedAgainAfterGrowthAndADayAfterItsSampleLostAFile() {
    String first = root();
    List<String> oldest = warehouse.table().files();
    warehouse.insert(vectors(4000));
    warehouse.collect(Instant.now().plus(Duration.ofDays(2)));
    keepUp();
    assertThat(root()).isEqualTo(first);
    warehouse.insert(vectors(1000));
    keepUp();
    String second = root();
    assertThat(second).isNotEqualTo(first);

    warehouse.commit(transaction -> transaction.replace(T, oldest, List.of()));
    keepUp();
    assertThat(root()).isEqualTo(second);
    warehouse.collect(Instant.now().plus(Duration.ofDays(2)));
    keepUp();
    assertThat(root()).isNotEqualTo(second);

    warehouse.commit(transaction -> transaction.truncate(T));
    keepUp();
    vacuum();
    assertThat(derived()).isEmpty();
  }

  @Test
  void aDroppedIndexLastsAsLongAsAJobThatMayUseIt() {
    List<String> before = derived();
    warehouse.commit(
        transaction -> {
          TableIndex index = transaction.table(T).orElseThrow().indexes().getFirst();
          Change pin = transaction.reads().pin("job");
          transaction.update(catalog -> pin.and(index.drop(catalog)));
        });
    vacuum();
    assertThat(derived()).isEqualTo(before);

    warehouse.catalog.commit(_ -> Tables.unpin("job"));
    vacuum();
    assertThat(derived()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDamagedFileIsReportedNeverUsedAndMadeAgain(int which) {
    String key = expected().get(which);
    damage(key);
    assertThat(Verification.of(store, BackupTest.LAYOUT).problems())
        .singleElement()
        .asString()
        .contains(key);
    IndexFiles files = new IndexFiles(store);
    assertThat(
            files
                .codebook(root())
                .flatMap(
                    codebook ->
                        files.codes(root(), codebook, warehouse.table().files().getFirst())))
        .isEmpty();

    keepUp();

    assertThat(derived()).containsAll(expected());
    assertThat(Verification.of(store, BackupTest.LAYOUT).problems()).isEmpty();
  }

  @Test
  void aBackupHasTheSoundFilesAndTheRestoredStoreMakesTheRest() {
    warehouse.insert(vectors(200));
    List<String> all = expected();
    damage(all.getLast());
    ObjectStore backup = new InMemoryStore();
    Backup.run(store, backup, BackupTest.LAYOUT);
    assertThat(Verification.of(backup, BackupTest.LAYOUT).problems()).isEmpty();

    ObjectStore restored = new DirectoryStore(directory.resolve("restored"));
    Restore.run(backup, restored, BackupTest.LAYOUT, _ -> Change.NONE);
    Catalogs.open(restored, Migration.NONE);
    warehouse.commit(transaction -> transaction.drop(T));
    Backup.run(store, backup, BackupTest.LAYOUT);
    assertThat(backup.list("tables/")).isEmpty();

    warehouse = new Warehouse(restored);
    assertThat(derived()).hasSameElementsAs(all.subList(0, 2));
    keepUp();
    vacuum();
    assertThat(derived()).hasSameElementsAs(all);
  }
}
