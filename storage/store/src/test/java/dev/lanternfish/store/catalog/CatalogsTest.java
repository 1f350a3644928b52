package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogsTest {
  private static final Migration DOUBLING =
      old -> Change.NONE.put("n", 2 * old.get("n", Integer.class).orElseThrow());

  @TempDir Path directory;

  private ObjectStore at(String name) {
    return new DirectoryStore(directory.resolve(name));
  }

  private static void writeFormat1(ObjectStore store, int number, String value) {
    store.put(
        CatalogLog.entryKey(number),
        """
        {"format":1,"id":"%s","writes":[{"key":"n","value":%s,"replaced":{"version":%d,"value":%d}}]}"""
            .formatted(UUID.randomUUID(), value, number - 1, number - 1)
            .getBytes(UTF_8));
  }

  @Test
  @KnownBug(value = "Z317", failure = "the disk is full")
  void aCoordinatorOpensAStoreThatIsFull() {
    var full = new AtomicBoolean();
    var store =
        new InMemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            if (full.get()) {
              throw StoreException.refused(SqlState.DISK_FULL, "the disk is full", null);
            }
            return super.putIfAbsent(key, content);
          }
        };
    Catalogs.init(store);
    new Catalog(store).commit(_ -> Change.NONE.put("saved", true));
    full.set(true);

    assertThat(Catalogs.openAndUpgrade(store, Migration.NONE).snapshot().contains("saved"))
        .isTrue();
  }

  @Test
  void onlyInitMakesAStoreAndOnlyOnce() {
    assertThatThrownBy(() -> Catalogs.openAndUpgrade(at("store"), Migration.NONE))
        .hasMessageContaining("lanternfish init");
    assertThat(directory).isEmptyDirectory();

    assertThat(IntStream.range(0, 4).parallel().filter(_ -> Catalogs.init(at("store")))).hasSize(1);
    List<ObjectStore.Listed> files = at("store").list("");
    assertThat(Catalogs.init(at("store"))).isFalse();

    assertThat(at("store").list("")).isEqualTo(files);
    assertThat(Catalogs.open(at("store"), Migration.NONE).identity().location())
        .isEqualTo(at("store").uri(""));
  }

  @Test
  void aPlaceThatHoldsOtherFilesIsRefused() {
    at("lake").put("tables/orders/data/00000-0-a.parquet", new byte[1]);

    assertThatThrownBy(() -> Catalogs.init(at("lake"))).hasMessageContaining("tables/orders");
    assertThat(at("lake").list("")).hasSize(1);
  }

  @Test
  void aCopyIsRefusedAndALinkIsNot() throws IOException {
    Catalogs.init(at("store"));
    at("store")
        .list("")
        .forEach(file -> at("copy").put(file.key(), at("store").get(file.key()).orElseThrow()));
    List<ObjectStore.Listed> copied = at("copy").list("");
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("store"));

    assertThatThrownBy(() -> Catalogs.open(at("copy"), Migration.NONE))
        .hasMessageContaining("is a copy");
    assertThatThrownBy(() -> Catalogs.openAndUpgrade(at("copy"), Migration.NONE))
        .hasMessageContaining("is a copy");
    assertThat(at("copy").list("")).isEqualTo(copied);
    Catalogs.open(at("link"), Migration.NONE);
  }

  @Test
  void aCopyWhoseHeadIsBehindOrLacksItsTwinIsLeftAsItIs() {
    Catalogs.init(at("store"));
    at("copy").swap(Heads.MAIN, null, at("store").cell(Heads.MAIN).orElseThrow().value());
    for (int commits = 0; commits < 2; commits++) {
      for (ObjectStore.Listed entry : at("store").list("catalog/log/")) {
        at("copy").put(entry.key(), at("store").get(entry.key()).orElseThrow());
      }
      List<ObjectStore.Listed> copied = at("copy").list("");

      assertThatThrownBy(() -> Catalogs.open(at("copy"), Migration.NONE))
          .hasMessageContaining("is a copy");

      assertThat(at("copy").list("")).isEqualTo(copied);
      at("copy").swap(Heads.TWIN, null, at("copy").cell(Heads.MAIN).orElseThrow().value());
      new Catalog(at("store")).commit(_ -> Change.NONE.put("n", 1));
    }
  }

  @Test
  void verifyNamesEitherCopyOfTheHeadThatIsMissing() {
    for (String key : Heads.KEYS) {
      ObjectStore store = at("store" + key.length());
      Catalogs.init(store);
      store.delete(key);
      CatalogSnapshot read = CatalogCopies.read(store, Migration.NONE).snapshot();

      assertThatThrownBy(() -> CatalogCopies.verifyHead(store, read))
          .hasMessageContaining(key + '"');
    }
  }

  @Test
  void format1IsUpgradedOnceAndItsEarlierVersionsAreReadUpgraded() {
    ObjectStore store = at("store");
    IntStream.rangeClosed(1, 3).forEach(number -> writeFormat1(store, number, "" + number));

    Catalogs.openAndUpgrade(store, DOUBLING);
    Catalog catalog = Catalogs.openAndUpgrade(store, DOUBLING);

    assertThat(catalog.snapshot().get("n", Integer.class)).contains(6);
    assertThat(catalog.snapshotAt(2).get("n", Integer.class)).contains(4);
    assertThat(catalog.snapshotAt(4).get("n", Integer.class)).contains(6);
  }

  @Test
  void format2TakesOnlyTheLaterStepsAndTakesThemOnce() {
    ObjectStore store = at("store");
    var identity = new StoreIdentity(UUID.randomUUID(), store.uri(""));
    new Catalog(store).commit(_ -> identity.put().put("n", 5));
    Migration steps =
        Migration.of(
            List.of(
                Migration.toFormat(2, List.of(_ -> Change.NONE.put("n", 0))),
                Migration.toFormat(3, List.of(DOUBLING))));

    assertThatThrownBy(() -> Catalogs.openUpgraded(store, steps)).hasMessageContaining("format 2");
    Catalogs.openAndUpgrade(store, steps);
    Catalog catalog = Catalogs.openAndUpgrade(store, steps);

    assertThat(catalog.identity()).isEqualTo(identity);
    assertThat(catalog.snapshot().get("n", Integer.class)).contains(10);
    assertThat(catalog.snapshotAt(1).get("n", Integer.class)).contains(10);
  }

  @Test
  void aHoleInFormat1IsFoundBeforeTheUpgradeCanFillIt() {
    writeFormat1(at("store"), 1, "1");
    writeFormat1(at("store"), 3, "3");

    assertThatThrownBy(() -> Catalogs.openAndUpgrade(at("store"), DOUBLING))
        .hasMessageContaining(CatalogLog.entryKey(2));
    assertThat(at("store").list("")).hasSize(2);
  }

  @Test
  void anEntryThatWasTooLongForFormat1sOwnReaderOpens() {
    writeFormat1(at("store"), 1, '"' + "x".repeat(20_000_001) + '"');

    Catalog catalog = Catalogs.openAndUpgrade(at("store"), Migration.NONE);

    assertThat(catalog.snapshot().get("n", String.class).orElseThrow()).hasSize(20_000_001);
  }

  @Test
  void theRootOfANewFileSystemIsAnEmptyPlace() {
    at("disk").put("lost+found/#12", new byte[1]);

    assertThat(Catalogs.init(at("disk"))).isTrue();
  }

  @Test
  void anUpgradeLeavesACheckpointThatStopsOlderNodesAtTheirStart() {
    writeFormat1(at("store"), 1, "1");

    Catalogs.openAndUpgrade(at("store"), DOUBLING);

    assertThat(at("store").get(CatalogLog.checkpointKey(2)))
        .hasValueSatisfying(
            file -> assertThat(new String(file, UTF_8)).startsWith("{\"format\":6"));
  }
}
