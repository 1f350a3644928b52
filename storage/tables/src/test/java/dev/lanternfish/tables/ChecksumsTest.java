package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.iceberg.FileNames;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChecksumsTest {
  private static Warehouse filled(ObjectStore store, int rows) {
    Warehouse warehouse = new Warehouse(store);
    warehouse.create("", column("id", SqlType.BIGINT), column("noise", SqlType.BIGINT));
    Random random = new Random(rows);
    warehouse.insert(LongStream.range(0, rows).mapToObj(id -> row(id, random.nextLong())).toList());
    return warehouse;
  }

  @ParameterizedTest
  @ValueSource(strings = {".parquet", "-m0", "-snap-", ".metadata.json"})
  void anyFlippedBitIsAnErrorThatNamesItsFile(String kind) {
    ObjectStore store = new InMemoryStore();
    String current = FileNames.key(filled(store, 30_000).table().metadataLocation());
    String key =
        kind.endsWith("json")
            ? current
            : store.list("tables/").stream()
                .map(ObjectStore.Listed::key)
                .filter(name -> name.contains(kind))
                .findFirst()
                .orElseThrow();
    byte[] sound = store.get(key).orElseThrow();
    Random random = new Random(1);

    // The end of a file holds its checksums, so every byte is tried there.
    IntStream.concat(
            random.ints(60, 0, sound.length), IntStream.range(sound.length - 90, sound.length))
        .forEach(
            position -> {
              byte[] damaged = sound.clone();
              damaged[position] ^= (byte) (1 << random.nextInt(8));
              store.replace(key, damaged);
              assertFails(() -> new Warehouse(store).read(), SqlState.DATA_CORRUPTED, key);
            });

    store.replace(key, sound);
    assertThat(new Warehouse(store).read()).hasSize(30_000);
  }

  @Test
  void otherEnginesReadPastThem(@TempDir Path directory) throws Exception {
    String file = filled(new DirectoryStore(directory), 300_000).table().files().getFirst();
    String path = file.substring("file://".length());

    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        ResultSet count =
            duck.createStatement().executeQuery("SELECT max(id) FROM '" + path + "'")) {
      assertThat(count.next() ? count.getLong(1) : 0).isEqualTo(299_999);
    }
    assertThat(
            Python.run(
                    directory,
                    "import pyarrow.parquet as p; print(p.read_table('" + path + "').num_rows)")
                .lines())
        .containsExactly("300000");
  }
}
