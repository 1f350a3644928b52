package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.tables.spi.PageSink;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowIdentityTest {
  @TempDir Path directory;

  @Test
  void aRewrittenFileKeepsIdentitiesWhereOtherEnginesDoNotSeeThem() throws Exception {
    var warehouse = new Warehouse(new DirectoryStore(directory.resolve("store")));
    warehouse.create("", column("_first_file", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L), row(2L)));
    warehouse.insert(List.of(row(3L)));
    Table table = warehouse.table();
    Scan scan = identities(table);
    List<List<Object>> before = warehouse.read(scan).reversed();

    try (PageSink sink = warehouse.storage.sink(table.rewriteTarget())) {
      sink.append(Values.page(scan.types(), before));
      sink.append(Values.page(scan.types(), List.of(row(4L, null, null))));
      warehouse.commit(transaction -> transaction.replace(T, table.files(), sink.finish()));
    }

    String file = Path.of(warehouse.table().files().getFirst()).getFileName().toString();
    List<List<Object>> after = warehouse.read(identities(warehouse.table()));
    assertThat(after.subList(0, 3)).isEqualTo(before);
    assertThat(after.getLast()).isEqualTo(row(4L, file, 3L));
    assertThat(
            Python.run(
                directory,
                """
        from pyiceberg.table import StaticTable
        rows = StaticTable.from_metadata('%s').scan().to_arrow()
        print(rows.column_names, sorted(rows[0].to_pylist()))"""
                    .formatted(warehouse.table().metadataLocation())))
        .isEqualToIgnoringNewLines("['_first_file'] [1, 2, 3, 4]");
  }

  private static Scan identities(Table table) {
    return new Scan(table.source(), List.of(0, Scan.FIRST_FILE, Scan.FIRST_POSITION), null);
  }
}
