package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.WatchedStore;
import dev.lanternfish.tables.io.ByteRange;
import dev.lanternfish.tables.io.DiskCache;
import dev.lanternfish.tables.io.Excerpt;
import dev.lanternfish.tables.io.SharedRanges;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CachedScanTest {
  @TempDir Path directory;
  private final CountingStore store = new CountingStore();
  private final List<List<Object>> rows = rows(1);
  private DiskCache cache;
  private Warehouse warehouse;

  private static List<List<Object>> rows(int seed) {
    Random random = new Random(seed);
    return LongStream.range(0, 30_000)
        .mapToObj(id -> row(random.nextLong(), "text " + random.nextInt()))
        .toList();
  }

  @BeforeEach
  void load() {
    cache = new DiskCache(directory, 64 << 20);
    warehouse = withoutFooters();
    create(rows);
  }

  private void create(List<List<Object>> content) {
    warehouse.create("", column("id", SqlType.BIGINT), column("body", SqlType.TEXT));
    warehouse.insert(content);
  }

  private Warehouse withoutFooters() {
    return new Warehouse(store, new Storage(store, S3Settings.NONE, cache));
  }

  private int readsOfAScan() {
    return store.readsOf(() -> assertThat(withoutFooters().read()).isEqualTo(rows));
  }

  private List<Path> copies() {
    return Arrays.stream(directory.toFile().listFiles()).map(File::toPath).sorted().toList();
  }

  private String dataFile() {
    return store.list("tables/").stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> key.endsWith(".parquet"))
        .findAny()
        .orElseThrow();
  }

  @Test
  void aSecondScanOfAnyOfTheColumnsAsksTheStoreForNothing() {
    assertThat(readsOfAScan()).isEqualTo(2);

    assertThat(readsOfAScan()).isZero();
    Scan bodies = new Scan(warehouse.table().source(), List.of(1), null);
    assertThat(store.readsOf(() -> warehouse.read(bodies))).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 3, 100000, 3, false",
    "1, 4, 100000, 1, true",
    "1, 9, 16384, 1, false",
    "3, 12, 100000, 3, true",
    "10, 5, 100000, 18, false"
  })
  void manyScatteredPagesOfAPartComeInOneRequest(
      int parts, int pagesEach, int stride, int requests, boolean wholeParts) {
    int partBytes = 2 << 20;
    byte[] file = new byte[parts * partBytes];
    new Random(1).nextBytes(file);
    store.put("tables/file.parquet", file);
    List<Excerpt> pages = new ArrayList<>();
    for (int i = 0; i < parts * pagesEach; i++) {
      var part = new ByteRange((long) (i / pagesEach) * partBytes, partBytes);
      pages.add(
          new Excerpt(
              new ByteRange(part.position() + (1L + i % pagesEach) * stride, 16_384), part));
    }
    var ranges = new SharedRanges(new WatchedStore(store), cache);
    List<Slice> expected =
        pages.stream()
            .map(page -> Slices.wrappedBuffer(file, (int) page.range().position(), 16_384))
            .toList();

    assertThat(
            store.readsOf(
                () -> assertThat(ranges.read("tables/file.parquet", pages)).isEqualTo(expected)))
        .isEqualTo(requests);
    assertThat(pages.stream().allMatch(page -> cache.has("tables/file.parquet", page.part())))
        .isEqualTo(wholeParts);
  }

  @Test
  void aCopyThatIsChangedCutSwappedOrGoneIsReadFromTheStoreAgain() throws IOException {
    Random random = new Random(1);
    readsOfAScan();
    for (int round = 0; round < 24; round++) {
      List<Path> copies = copies();
      Path victim = copies.get(random.nextInt(copies.size()));
      byte[] bytes = Files.readAllBytes(victim);
      switch (round % 4) {
        case 0 -> {
          bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
          Files.write(victim, bytes);
        }
        case 1 -> Files.write(victim, Arrays.copyOf(bytes, bytes.length - 1));
        case 2 ->
            Files.write(
                victim,
                Files.readAllBytes(copies.get((copies.indexOf(victim) + 1) % copies.size())));
        default -> Files.delete(victim);
      }

      assertThat(readsOfAScan()).isEqualTo(1);
      assertThat(readsOfAScan()).isZero();
      assertThat(copies()).hasSameSizeAs(copies);
    }
  }

  @Test
  void damagedBytesFromTheStoreAreNotKept() {
    String key = dataFile();
    byte[] sound = store.get(key).orElseThrow();
    for (int position : new int[] {sound.length - 200, 1_000}) {
      byte[] damaged = sound.clone();
      damaged[position] ^= 1;
      store.replace(key, damaged);
      assertFails(() -> withoutFooters().read(), SqlState.DATA_CORRUPTED, key);
    }

    store.replace(key, sound);

    assertThat(withoutFooters().read()).isEqualTo(rows);
  }

  @Test
  void aTableThatIsCreatedAgainShowsItsNewRows() {
    warehouse.read();
    warehouse.commit(transaction -> transaction.drop(T));

    create(rows(2));

    assertThat(warehouse.read()).isEqualTo(rows(2));
  }

  @Test
  void filesThatOthersCanReplaceAreNotKept() {
    store.replace("imports/a.parquet", store.get(dataFile()).orElseThrow());

    assertThat(warehouse.read(warehouse.files("parquet", store.uri("imports/a.parquet"))))
        .isEqualTo(rows);
    assertThat(copies()).isEmpty();
  }
}
