package dev.lanternfish.tables;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.iceberg.MergePolicy;
import dev.lanternfish.tables.iceberg.MergeTask;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.FileScanTask;

/** Merges some of a table's small or marked files. Their rows keep their identity. */
public final class AutomaticMerge {
  private AutomaticMerge() {}

  /**
   * @param quiet as in {@link MergePolicy#choose}
   * @param allowed is asked about the snapshot, and again about the catalog that the commit follows
   * @param merger writes a file for each task, on any nodes
   * @return false if there was nothing to merge
   * @throws ConflictException if it is not allowed, or another writer changed one of the files
   *     first
   */
  public static boolean run(
      Tables tables,
      TableName name,
      boolean quiet,
      Predicate<CatalogSnapshot> allowed,
      Function<List<MergeTask>, List<WrittenFile>> merger) {
    Consumer<CatalogSnapshot> check =
        catalog -> {
          if (!allowed.test(catalog)) {
            throw ConflictException.on(name);
          }
        };
    try (Transaction transaction = tables.begin()) {
      check.accept(transaction.catalog());
      Table table = transaction.table(name).orElseThrow(() -> ConflictException.on(name));
      List<List<FileScanTask>> groups =
          MergePolicy.choose(table.metadata(), tables.storage().metadata().index(), quiet);
      if (groups.isEmpty()) {
        return false;
      }

      try (var _ = TableWork.MERGE.begin()) {
        transaction.replace(
            name,
            groups.stream().flatMap(List::stream).map(task -> task.file().location()).toList(),
            merger.apply(
                groups.stream()
                    .map(group -> MergeTask.of(table.source(), table.rewriteTarget(), group))
                    .toList()));
        transaction.require(check);
        transaction.commitMerge(name);
      }
      return true;
    }
  }
}
