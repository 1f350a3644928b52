package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableScanner;
import dev.lanternfish.tables.schema.Pruning;
import dev.lanternfish.tables.spi.SplitGroup;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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

  /** The plain way is Iceberg's own planning, on each version of a table that keeps changing. */
  @Test
  void keptSplitsFollowFiltersAppendsAndMarks() {
    var random = new Random(2);
    warehouse.create("truncate(id, 4)", column("id", SqlType.BIGINT), column("n", SqlType.BIGINT));
    for (long first = 0; first < 480; first += 40) {
      boolean withNulls = random.nextBoolean();
      warehouse.insert(
          LongStream.range(first, first + 40)
              .mapToObj(id -> row(id, withNulls && random.nextBoolean() ? null : id % 50))
              .toList());
      if (random.nextBoolean()) {
        List<String> files = warehouse.table().files();
        var marks =
            Map.of(files.get(random.nextInt(files.size())), new int[] {(int) first / 40 % 4});
        warehouse.commit(transaction -> transaction.replace(T, List.of(), marks, List.of()));
      }
      Table table = warehouse.table();
      for (int round = 0; round < 20; round++) {
        int column = random.nextInt(2);
        var filter =
            new Expr.Call(
                List.of("<", ">=", "=").get(random.nextInt(3)),
                List.of(
                    new Expr.ColumnRef(column, SqlType.BIGINT),
                    new Expr.Constant(
                        SqlType.BIGINT, random.nextLong(-5, column == 0 ? first + 45 : 55))),
                SqlType.BOOLEAN);
        Scan scan = Warehouse.scanAll(table.source(), filter);
        var planned =
            TableScanner.plan(
                warehouse.storage.metadata(), table.metadata(), Pruning.of(scan, table.metadata()));
        assertThat(warehouse.storage.splits(scan))
            .as("%s", filter)
            .map(split -> List.of(split.file().uri(), split.deletes().size()))
            .containsExactlyInAnyOrderElementsOf(
                Lists.transform(
                    planned, task -> List.of(task.file().location(), task.deletes().size())));
      }
    }
  }

  @Test
  void scansShareTheSplitsOfAManifestThroughLaterCommits() {
    warehouse.create("id", column("id", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L), row(2L)));
    var before = warehouse.storage.splits(Warehouse.scanAll(warehouse.table().source(), null));
    warehouse.insert(List.of(row(3L)));

    var after = warehouse.storage.splits(Warehouse.scanAll(warehouse.table().source(), null));

    assertThat(after)
        .hasSize(3)
        .usingElementComparator((a, b) -> a == b ? 0 : 1)
        .containsAll(before);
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
