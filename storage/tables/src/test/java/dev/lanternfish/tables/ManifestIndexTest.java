package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableScanner;
import dev.lanternfish.tables.spi.SplitGroup;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

class ManifestIndexTest {
  private final InMemoryStore store = new InMemoryStore();
  private final Warehouse warehouse = new Warehouse(store);

  @Test
  void itFindsTheFilesThatIcebergPlans() {
    var random = new Random(1);
    warehouse.create("bucket(id, 8)", column("id", SqlType.BIGINT));
    warehouse.insert(List.of(row(-1L)));
    warehouse.commit(transaction -> transaction.columnsOf(T).add(column("tag", SqlType.TEXT)));
    for (long first = 0; first < 3000; first += 30) {
      warehouse.insert(
          LongStream.range(first, first + 30)
              .mapToObj(id -> row(id, random.nextInt(3) > 0 ? null : "t" + id))
              .toList());
    }
    Table table = warehouse.table();
    MetadataFiles files = warehouse.storage.metadata();

    for (int round = 0; round < 10; round++) {
      long id = random.nextLong(3000);
      for (Expression filter :
          List.<Expression>of(
              Expressions.equal("id", id),
              Expressions.lessThan("id", id),
              Expressions.greaterThan("tag", "t" + id),
              Expressions.and(Expressions.isNull("tag"), Expressions.greaterThan("id", id)),
              Expressions.notNull("tag"))) {
        assertThat(locations(files.index().matching(table.metadata(), filter)))
            .as("%s", filter)
            .containsExactlyInAnyOrderElementsOf(
                locations(TableScanner.plan(files, table.metadata(), filter).stream()));
      }
    }
    assertThat(table.files()).hasSizeGreaterThan(500);
    assertThat(table.metadata().currentSnapshot().allManifests(files)).hasSizeLessThan(12);
    assertThat(warehouse.storage.statistics(Warehouse.scanAll(table.source(), null)).rows())
        .isEqualTo(3001);
  }

  @Test
  void aLazyListingHasEverySplitAndFilesAreFoundByName() {
    warehouse.create("id", column("id", SqlType.BIGINT));
    for (long first = 0; first < 600; first += 200) {
      warehouse.insert(LongStream.range(first, first + 200).mapToObj(id -> row(id)).toList());
    }
    Table table = warehouse.table();
    Scan scan = Warehouse.scanAll(table.source(), null);
    Set<String> named = Set.of(table.files().get(3), table.files().get(599));

    List<SplitGroup> groups = warehouse.storage.splitLazily(scan);

    assertThat(groups).extracting(SplitGroup::rows).containsExactly(200L, 200L, 200L);
    assertThat(groups.stream().flatMap(group -> group.splits().get().stream()))
        .containsExactlyElementsOf(warehouse.storage.splits(scan));
    assertThat(
            locations(warehouse.storage.metadata().index().named(table.metadata(), named).stream()))
        .hasSameElementsAs(named);
  }

  /** Each decoding makes its own objects. One that is overdue may be repeated, but not by all. */
  @Test
  void statementsThatMeetAManifestTogetherShareItsDecoding() throws Exception {
    warehouse.create("id", column("id", SqlType.BIGINT));
    warehouse.insert(LongStream.range(0, 400).mapToObj(id -> row(id)).toList());
    var table = warehouse.table().metadata();
    var cold = new Warehouse(store).storage.metadata().index();
    int statements = 32;
    var together = new CyclicBarrier(statements);
    Callable<Object> firstFile =
        () -> {
          together.await();
          return cold.matching(table, Expressions.alwaysTrue()).findFirst().orElseThrow().file();
        };
    Set<Object> decodings = Sets.newIdentityHashSet();
    try (var threads = Executors.newCachedThreadPool()) {
      for (var file : threads.invokeAll(Collections.nCopies(statements, firstFile))) {
        decodings.add(file.get());
      }
    }
    assertThat(decodings).hasSizeLessThan(6);
  }

  @Test
  void mergingDecodesOnlyManifestsWithFilesThatShareAPartition() {
    warehouse.create("id", column("id", SqlType.BIGINT));
    LongStream.of(1, 2, 3, 3).forEach(id -> warehouse.insert(List.of(row(id))));

    var files = warehouse.storage.metadata().index().smallOrMarked(warehouse.table().metadata());

    assertThat(files).hasSize(2).allSatisfy(task -> assertThat(task.file().lowerBounds()).isNull());
  }

  private static List<String> locations(Stream<FileScanTask> tasks) {
    return tasks.map(task -> task.file().location()).toList();
  }
}
