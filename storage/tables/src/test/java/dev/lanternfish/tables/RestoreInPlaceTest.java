package dev.lanternfish.tables;

import static dev.lanternfish.tables.BackupTest.LAYOUT;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.store.catalog.RestoredStore;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.Restore;
import dev.lanternfish.tables.backup.Verification;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the nodes of a store can do to one that is restored in its place. */
class RestoreInPlaceTest {
  @TempDir Path directory;
  private final ObjectStore backup = new InMemoryStore();

  private final ObjectStore bucket =
      new InMemoryStore() {
        @Override
        public String uri(String key) {
          return "s3://bucket/" + key;
        }

        @Override
        public boolean isRemote() {
          return true;
        }
      };

  /** The second round's store is one that the backup knows nothing of. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noLateDeleteOrOverwriteOfAnyFileReachesIt(boolean remote) {
    Supplier<ObjectStore> place = () -> remote ? bucket : new DirectoryStore(directory);
    fillAndBackUp(place.get());
    for (int round = 0; round < 2; round++) {
      ObjectStore old = RestoredStore.orPlace(place.get());
      Catalogs.open(old, Migration.NONE);
      List<Runnable> late = new ArrayList<>();
      for (ObjectStore.Listed file : old.list("")) {
        if (!file.key().startsWith("catalog/head")) {
          late.add(old.createOrReplace(file.key())::finish);
          late.add(() -> old.delete(file.key()));
        }
      }
      emptyAndRestore(place.get());
      List<ObjectStore.Listed> restored = RestoredStore.orPlace(place.get()).list("");

      for (Runnable request : late) {
        var _ = catchThrowable(request::run);
      }

      ObjectStore store = RestoredStore.orPlace(place.get());
      assertThat(store.list("")).isEqualTo(restored);
      assertThat(Verification.of(place.get(), LAYOUT).problems()).isEmpty();
      assertThat(new Warehouse(store).read()).hasSize(3);
    }
  }

  @Test
  void anOldNodeLearnsOfItAndCommitsNothing() {
    fillAndBackUp(bucket);
    for (int round = 0; round < 2; round++) {
      Catalog old = Catalogs.open(RestoredStore.orPlace(bucket), Migration.NONE);
      emptyAndRestore(bucket);

      assertThatThrownBy(() -> old.commit(_ -> Change.NONE.put("late", 1)))
          .hasMessageContaining("was replaced");
      assertThat(old.whenReplaced()).isDone();
    }
  }

  @Test
  void itCarriesOnItsBackup() {
    fillAndBackUp(bucket);
    emptyAndRestore(bucket);
    new Warehouse(RestoredStore.orPlace(bucket)).insert(List.of(row(4L)));

    Backup.run(bucket, backup, LAYOUT);
    emptyAndRestore(bucket);

    assertThat(new Warehouse(RestoredStore.orPlace(bucket)).read()).hasSize(4);
  }

  @Test
  void itsFolderIsFoundWithoutThePointer() {
    fillAndBackUp(bucket);
    emptyAndRestore(bucket);

    assertThat(bucket.stat("store-folder")).isPresent();
    bucket.delete("store-folder");

    assertThat(Catalogs.init(bucket)).isFalse();
    assertThat(new Warehouse(RestoredStore.orPlace(bucket)).read()).hasSize(3);
  }

  private void fillAndBackUp(ObjectStore store) {
    Catalogs.init(store);
    var warehouse = new Warehouse(store);
    warehouse.create("bucket(id, 2)", column("id", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L), row(2L), row(3L)));
    Backup.run(store, backup, LAYOUT);
  }

  private void emptyAndRestore(ObjectStore place) {
    place.list("").forEach(file -> place.delete(file.key()));
    Restore.run(backup, place, LAYOUT, _ -> Change.NONE);
  }
}
