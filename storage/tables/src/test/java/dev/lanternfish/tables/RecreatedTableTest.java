package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.Split;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders and file names that do not say by themselves which Iceberg table is meant. */
class RecreatedTableTest {
  private final ObjectStore store = new InMemoryStore();
  private final Warehouse coordinator = new Warehouse(store);

  private ScanSource createUnderTheSameName(SqlType type, Object value) {
    var table = new ExternalTable(store, TableSchema.create(List.of(column("id", type))));
    table.append(List.of(row(value)));
    return coordinator.files("iceberg", table.metadataLocation());
  }

  private List<List<Object>> readOn(Warehouse worker, ScanSource source) {
    Scan scan = scanAll(source, null);
    Split split = coordinator.storage.splits(scan).getFirst();
    return Warehouse.drain(worker.storage.open(scan, split), scan.types());
  }

  @Test
  void aWorkerSeesTheNewTableUnderAnOldName() {
    Warehouse worker = new Warehouse(store);
    ScanSource old = createUnderTheSameName(SqlType.INTEGER, 1L);
    assertThat(readOn(worker, old)).containsExactly(row(1L));

    assertThat(readOn(worker, createUnderTheSameName(SqlType.TEXT, "new")))
        .containsExactly(row("new"));
    assertFails(
        () -> readOn(new Warehouse(store), old), SqlState.SERIALIZATION_FAILURE, "was replaced");
  }

  @Test
  void aDroppedTableIsNotTakenForItsSuccessor(@TempDir Path directory) throws Exception {
    Python.run(
        directory,
        """
        import os, pyarrow
        from pyiceberg.catalog.sql import SqlCatalog
        catalog = SqlCatalog('other', uri='sqlite:///catalog.db', warehouse='file://' + os.getcwd())
        catalog.create_namespace('n')
        for folder, appends in ('shorter', (3, 1)), ('longer', (1, 3)):
            for generation, count in enumerate(appends):
                rows = pyarrow.table({'generation': [generation]})
                table = catalog.create_table('n.t', rows.schema, location='file://' + os.path.abspath(folder))
                for _ in range(count):
                    table.append(rows)
                catalog.drop_table('n.t')""");
    Warehouse reader = new Warehouse(new DirectoryStore(directory));

    assertFails(
        () -> reader.files("iceberg", directory.resolve("shorter")),
        SqlState.INVALID_PARAMETER_VALUE,
        "cannot say which version");
    assertThat(reader.read(reader.newestIn(directory.resolve("shorter")))).containsExactly(row(1L));
    assertThat(reader.read(reader.newestIn(directory.resolve("longer"))))
        .containsExactly(row(1L), row(1L), row(1L));
  }

  @Test
  void aTableIsReadAfterManyWereDroppedOrIfItDeletesItsOldMetadata(@TempDir Path directory)
      throws Exception {
    Python.run(
        directory,
        """
        import os, pyarrow
        from pyiceberg.catalog.sql import SqlCatalog
        catalog = SqlCatalog('other', uri='sqlite:///catalog.db', warehouse='file://' + os.getcwd())
        catalog.create_namespace('n')
        tidy = {'write.metadata.delete-after-commit.enabled': 'true', 'write.metadata.previous-versions-max': '1'}
        for folder, appends, properties in ('often', (1,) * 7 + (3,), {}), ('tidy', (3,), tidy):
            for generation, count in enumerate(appends):
                rows = pyarrow.table({'generation': [generation]})
                location = 'file://' + os.path.abspath(folder)
                table = catalog.create_table('n.t', rows.schema, location=location, properties=properties)
                for _ in range(count):
                    table.append(rows)
                catalog.drop_table('n.t')""");
    Warehouse reader = new Warehouse(new DirectoryStore(directory));

    assertThat(reader.read(reader.newestIn(directory.resolve("often"))))
        .containsExactly(row(7L), row(7L), row(7L));
    assertThat(reader.read(reader.newestIn(directory.resolve("tidy"))))
        .containsExactly(row(0L), row(0L), row(0L));
  }

  @Test
  void aRenamedTableThatGoesOnWritingIsNotTakenForItsSuccessor(@TempDir Path directory)
      throws Exception {
    assertRenamedTableIsRefused(directory, "{}");
  }

  @Test
  void aRenamedTableWithoutOldMetadataIsNotTakenForItsSuccessor(@TempDir Path directory)
      throws Exception {
    assertRenamedTableIsRefused(
        directory,
        "{'write.metadata.delete-after-commit.enabled': 'true', 'write.metadata.previous-versions-max': '1'}");
  }

  @Test
  void aFolderThatThreeTablesHaveSharedIsRefused(@TempDir Path directory) throws Exception {
    Python.run(
        directory,
        """
        import os, pyarrow
        from pyiceberg.catalog.sql import SqlCatalog
        catalog = SqlCatalog('other', uri='sqlite:///catalog.db', warehouse='file://' + os.getcwd())
        catalog.create_namespace('n')
        rows = pyarrow.table({'id': [1]})
        def append(table, count):
            for _ in range(count):
                table.append(rows)
        def create(properties={}):
            return catalog.create_table('n.t', rows.schema, location='file://' + os.path.abspath('shared'), properties=properties)
        append(create(), 4)
        catalog.drop_table('n.t')
        append(create(), 4)
        renamed = catalog.rename_table('n.t', 'n.archive')
        append(create({'write.metadata.delete-after-commit.enabled': 'true', 'write.metadata.previous-versions-max': '1'}), 5)
        append(renamed, 8)""");

    assertFails(
        () ->
            new Warehouse(new DirectoryStore(directory))
                .files("iceberg", directory.resolve("shared")),
        SqlState.INVALID_PARAMETER_VALUE,
        "cannot say which version");
  }

  private static void assertRenamedTableIsRefused(Path directory, String properties)
      throws Exception {
    Python.run(
        directory,
        """
        import os, pyarrow
        from pyiceberg.catalog.sql import SqlCatalog
        catalog = SqlCatalog('other', uri='sqlite:///catalog.db', warehouse='file://' + os.getcwd())
        catalog.create_namespace('n')
        rows = pyarrow.table({'id': [1]})
        folder = 'file://' + os.path.abspath('shared')
        catalog.create_table('n.t', rows.schema, location=folder, properties=%s).append(rows)
        renamed = catalog.rename_table('n.t', 'n.archive')
        catalog.create_table('n.t', rows.schema, location=folder).append(rows)
        for _ in range(3):
            renamed.append(rows)"""
            .formatted(properties));

    assertFails(
        () ->
            new Warehouse(new DirectoryStore(directory))
                .files("iceberg", directory.resolve("shared")),
        SqlState.INVALID_PARAMETER_VALUE,
        "cannot say which version");
  }

  @Test
  void ourOwnFolderDoesNotShowRowsThatWereRolledBack() {
    coordinator.create("", column("id", SqlType.BIGINT));
    try (Transaction rolledBack = coordinator.tables.begin()) {
      coordinator.insert(rolledBack, List.of(row(1L)));
    }
    Table table = coordinator.table();

    assertFails(
        () -> coordinator.files("iceberg", table.metadata().location()),
        SqlState.INVALID_PARAMETER_VALUE,
        "query it by name");
    assertThat(coordinator.read(coordinator.files("iceberg", table.metadataLocation()))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"v10.metadata.json", "v10.gz.metadata.json", "v10.metadata.json.gz"})
  void aFolderWhoseFilesAreTheCommitsIsRead(String newest, @TempDir Path folder)
      throws IOException {
    commit(folder, "v9.metadata.json", 1);
    Path file = commit(folder, newest, 2);

    assertThat(coordinator.read(coordinator.files("iceberg", folder))).containsExactly(row(2L));
    assertThat(coordinator.read(coordinator.files("iceberg", file))).containsExactly(row(2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1.metadata.json", "00010-1f0c.metadata.json"})
  void aFolderOfCommitsIsRefusedOnceItRestartsOrGetsACatalog(String later, @TempDir Path folder)
      throws IOException {
    commit(folder, "v9.metadata.json", 1);
    commit(folder, later, 2);

    assertFails(
        () -> coordinator.files("iceberg", folder),
        SqlState.INVALID_PARAMETER_VALUE,
        "cannot say which version");
  }

  /** Writes the metadata of a table whose one row is the second at which it was written. */
  private Path commit(Path folder, String name, long second) throws IOException {
    var table = new ExternalTable(store, TableSchema.create(List.of(column("id", SqlType.BIGINT))));
    table.append(List.of(row(second)));
    Path file = Files.createDirectories(folder.resolve("metadata")).resolve(name);
    TableMetadataParser.write(table.current(), org.apache.iceberg.Files.localOutput(file.toFile()));
    return Files.setLastModifiedTime(file, FileTime.from(Instant.ofEpochSecond(second)));
  }
}
