package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableScanner;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

class ManifestIndexTest {
  private final Warehouse warehouse = new Warehouse(new InMemoryStore());

  @Test
  void itFindsTheFilesThatIcebergPlans() {
    var random = new Random(1);
    warehouse.create("bucket(id, 8)", column("id", SqlType.BIGINT));
    warehouse.insert(List.of(row(-1L)));
    warehouse.commit(transaction -> transaction.addColumn(T, column("tag", SqlType.TEXT)));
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

  private static List<String> locations(Stream<FileScanTask> tasks) {
    return tasks.map(task -> task.file().location()).toList();
  }
}
