package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Iterables;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.search.Language;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.iceberg.FileNames;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog holds for an index on one column, of vectors or of text.
 *
 * @param name its own, in its table's schema
 * @param folder the table's
 * @param tableId tells the table from the scratch tables in its folder
 * @param language null for vectors
 */
public record TableIndex(
    TableName name,
    String folder,
    String tableId,
    int fieldId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Language language) {
  /** Text indexes came later, and share it. */
  private static final String PREFIX = "vector-index/";

  public static Collection<TableIndex> all(CatalogSnapshot catalog) {
    return catalog.list(PREFIX, TableIndex.class).values();
  }

  public static Optional<TableIndex> named(CatalogSnapshot catalog, TableName name) {
    return all(catalog).stream().filter(index -> index.name.equals(name)).findFirst();
  }

  static Collection<TableIndex> inFolderOf(CatalogSnapshot catalog, TableEntry table) {
    return catalog.containsAny(PREFIX)
        ? catalog.list(PREFIX + table.folder() + "/", TableIndex.class).values()
        : List.of();
  }

  /** The index on a column that a plan scans. */
  public static Optional<TableIndex> on(CatalogSnapshot catalog, ScanSource source, int position) {
    return source instanceof ScanSource.Table table
            && table.schemaHash() == null
            && table.outside() == null
            && table.fieldIds() instanceof List<Integer> ids
        ? FileNames.parse(FileNames.key(table.metadataLocation()))
            .flatMap(file -> catalog.get(key(file.folder(), ids.get(position)), TableIndex.class))
        : Optional.empty();
  }

  /** The key of its codebook. It has none while the table has too few vectors. */
  public Optional<String> codebook(CatalogSnapshot catalog) {
    return root(catalog).filter(_ -> language == null);
  }

  public Optional<String> root(CatalogSnapshot catalog) {
    return DerivedFiles.root(catalog, folder, owner());
  }

  public TableName table(CatalogSnapshot catalog) {
    return TableEntry.all(catalog).stream()
        .filter(table -> table.folder().equals(folder))
        .filter(table -> !table.name().schema().equals(TableName.SCRATCH_SCHEMA))
        .findFirst()
        .orElseThrow()
        .name();
  }

  /** That of its column. */
  public int position(Table table) {
    return Iterables.indexOf(
        table.metadata().schema().columns(), field -> field.fieldId() == fieldId);
  }

  TextIndex asText(Table table, String root) {
    return new TextIndex(name.name(), position(table), requireNonNull(language).sqlName(), root);
  }

  /** How many rows lie in the table's files that are indexed, counting deleted ones. */
  public long coveredRows(Storage storage, CatalogSnapshot catalog, Table table) {
    return root(catalog).stream()
        .flatMap(root -> table.tasks().map(FileScanTask::file).filter(isCovered(storage, root)))
        .mapToLong(DataFile::recordCount)
        .sum();
  }

  static Predicate<DataFile> isCovered(Storage storage, String root) {
    Set<String> present =
        storage.store().list(root).stream()
            .map(ObjectStore.Listed::key)
            .collect(Collectors.toSet());
    return file ->
        present.contains(root) && present.contains(DerivedFiles.companion(root, file.location()));
  }

  boolean isIn(CatalogSnapshot catalog) {
    return catalog.get(key(folder, fieldId), TableIndex.class).equals(Optional.of(this));
  }

  Change create(CatalogSnapshot catalog) {
    if (named(catalog, name).isPresent()) {
      throw StagedChanges.duplicate(name);
    }
    if (catalog.get(key(folder, fieldId), TableIndex.class).orElse(null)
        instanceof TableIndex other) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "that column already has the index \"" + other.name.name() + "\"");
    }
    return Change.NONE.put(key(folder, fieldId), this);
  }

  Change setRoot(@Nullable String root) {
    return DerivedFiles.register(folder, owner(), root);
  }

  /** Changes nothing if it is gone already. */
  public Change drop(CatalogSnapshot catalog) {
    return isIn(catalog) ? setRoot(null).delete(key(folder, fieldId)) : Change.NONE;
  }

  /** Drops a table's indexes on the fields with these ids. */
  static Change dropAll(CatalogSnapshot catalog, TableEntry table, IntPredicate fields) {
    return inFolderOf(catalog, table).stream()
        .filter(index -> fields.test(index.fieldId))
        .map(index -> index.drop(catalog))
        .reduce(Change.NONE, Change::and);
  }

  private String owner() {
    return "index-" + fieldId;
  }

  private static String key(String folder, int fieldId) {
    return PREFIX + folder + "/" + fieldId;
  }
}
