package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Large inputs, each in a JVM of its own with a heap of 160 MB. */
class SmallHeapTest {
  enum Input {
    LONG_VECTORS,
    MANY_INDEX_BUILDS,
    MANY_FILES,
    MANY_WRITTEN_FILES,
    MANY_PARTITIONS,
    MANY_EQUALITY_DELETES,
    LONG_HISTORY,
    LARGE_FILE
  }

  @ParameterizedTest
  @EnumSource
  void itFits(Input input, @TempDir Path directory) throws Exception {
    Path log = directory.resolve("log");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx160m",
                "-Xms160m",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseG1GC",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ActiveProcessorCount=4",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapTest.class.getName(),
                input.name(),
                directory.resolve("store").toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(node.waitFor(Duration.ofMinutes(3))).isTrue();
      assertThat(node.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      node.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws Exception {
    var store = new DirectoryStore(Path.of(arguments[1]));
    Catalogs.init(store);
    var warehouse = new Warehouse(store);
    switch (Input.valueOf(arguments[0])) {
      case LONG_VECTORS -> buildIndexes(warehouse, 1_200, 40_000, 1);
      case MANY_INDEX_BUILDS -> {
        buildIndexes(warehouse, 2_000, 2_048, 12);
        assertThat(DerivedFiles.roots(warehouse.catalog.snapshot())).hasSize(1);
      }
      case MANY_FILES -> listManyFiles(warehouse);
      case MANY_PARTITIONS -> writeManyPartitions(warehouse);
      case MANY_WRITTEN_FILES -> appendManyFiles(warehouse);
      case MANY_EQUALITY_DELETES -> applyManyDeletes(warehouse);
      case LONG_HISTORY -> loadLongHistories(warehouse);
      case LARGE_FILE -> readLargeFile(store);
    }
    System.exit(0);
  }

  private static void buildIndexes(Warehouse warehouse, int rows, int length, int atOnce) {
    warehouse.create("", column("v", SqlType.arrayOf(SqlType.REAL)));
    warehouse.commit(
        transaction -> {
          for (int done = 0; done < rows; done += 50) {
            List<Double> vector =
                new Random(done).ints(length, 0, 2).asDoubleStream().boxed().toList();
            warehouse.insert(transaction, Collections.nCopies(50, row(vector)));
          }
        });
    runAtOnce(
        atOnce,
        i -> {
          try (Transaction transaction = warehouse.tables.begin()) {
            new IndexBuilder(warehouse.storage, transaction, Warehouse.T, 4, () -> {})
                .create("near", "v");
            if (i == 0) {
              transaction.commit();
            }
          }
        });
  }

  private static void listManyFiles(Warehouse warehouse) {
    var table =
        new ExternalTable(
            warehouse.storage.store(),
            TableSchema.create(
                IntStream.range(0, 40).mapToObj(i -> column("c" + i, SqlType.BIGINT)).toList()));
    IntStream.range(0, 25).forEach(_ -> table.appendUnwritten(1_000));

    assertThat(
            warehouse.storage.splits(
                scanAll(warehouse.files("iceberg", table.metadataLocation()), null)))
        .hasSize(25_000);
  }

  private static Table createWideTable(Warehouse warehouse, String partitioning) {
    warehouse.create(
        partitioning,
        IntStream.range(0, 60)
            .mapToObj(i -> column("c" + i, SqlType.BIGINT))
            .toArray(TableColumn[]::new));
    return warehouse.table();
  }

  private static void writeManyPartitions(Warehouse warehouse) {
    Table table = createWideTable(warehouse, "c0");
    List<List<@Nullable Object>> rows =
        LongStream.range(0, 2_500)
            .mapToObj(i -> Collections.<@Nullable Object>nCopies(60, i))
            .toList();

    assertThat(warehouse.write(table.writeTarget(), rows)).hasSize(2_500);
  }

  private static void appendManyFiles(Warehouse warehouse) {
    Table table = createWideTable(warehouse, "");
    String one =
        warehouse
            .write(table.writeTarget(), List.of(Collections.nCopies(60, 1L)))
            .getFirst()
            .description()
            .toStringUtf8();
    List<WrittenFile> written =
        IntStream.range(0, 10_000)
            .mapToObj(
                i -> new WrittenFile(1, Slices.utf8Slice(one.replace(".parquet", i + ".parquet"))))
            .toList();

    assertThat(table.scatteredFiles(written)).hasSize(10_000);
    warehouse.commit(transaction -> transaction.append(Warehouse.T, written));

    assertThat(warehouse.table().metadata().currentSnapshot().summary())
        .containsEntry("total-data-files", "10000");
    List<String> all = table.scatteredFiles(written);
    Warehouse.assertFails(
        () -> warehouse.commit(transaction -> transaction.replace(Warehouse.T, all, List.of())),
        SqlState.OUT_OF_MEMORY,
        "out of memory");
  }

  private static void applyManyDeletes(Warehouse warehouse) {
    var table =
        new ExternalTable(
            warehouse.storage.store(), TableSchema.create(List.of(column("id", SqlType.TEXT))));
    var _ = table.append(List.of(row("key 7"), row("kept"), row("key 399999")));
    table.deleteEqual("id", IntStream.range(0, 400_000).mapToObj(i -> row("key " + i)).toList());
    Scan scan = scanAll(warehouse.files("iceberg", table.metadataLocation()), null);
    Split split = warehouse.storage.splits(scan).getFirst();

    for (PageSource open :
        Stream.generate(() -> warehouse.storage.open(scan, split)).limit(32).toList()) {
      assertThat(Warehouse.drain(open, scan.types())).containsExactly(row("kept"));
    }
  }

  private static void loadLongHistories(Warehouse warehouse) throws IOException {
    try (var lake = new ScriptedCatalog(warehouse.storage)) {
      lake.snapshots = 300_000;
      runAtOnce(4, _ -> assertThat(lake.load().columns()).hasSize(1));

      lake.namesCurrentSnapshotFirst = false;
      runAtOnce(4, _ -> Warehouse.assertFails(lake::load, SqlState.OUT_OF_MEMORY, "memory"));
    }
  }

  private static void readLargeFile(ObjectStore store) throws IOException {
    long before = peakResidentKilobytes();
    store.put("large", new byte[60 << 20]);

    try (var file = store.open("large")) {
      file.readFully(0, new byte[60 << 20], 0, 60 << 20);
    }
    assertThat(peakResidentKilobytes() - before).isLessThan(40 << 10);
  }

  private static long peakResidentKilobytes() throws IOException {
    return Long.parseLong(
        Files.readString(Path.of("/proc/self/status"))
            .replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1"));
  }

  private static void runAtOnce(int count, IntConsumer step) {
    IntStream.range(0, count)
        .mapToObj(
            i ->
                CompletableFuture.runAsync(
                    () -> step.accept(i), Thread.ofPlatform().daemon()::start))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
