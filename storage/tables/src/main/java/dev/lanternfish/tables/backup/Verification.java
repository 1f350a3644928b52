package dev.lanternfish.tables.backup;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.tables.iceberg.FileNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What reading all of a store or a backup found.
 *
 * @param problems a line for each file that is missing or damaged
 */
public record Verification(Totals sound, List<String> problems) {
  public static Verification of(ObjectStore store, BackupLayout layout) {
    Set<String> found = new ConcurrentSkipListSet<>();
    Consumer<SqlException> problems = problem -> found.add(String.valueOf(problem.getMessage()));
    List<Inventory.File> sound = new ArrayList<>();
    Source.attempt(() -> CatalogCopies.verify(store, problems), problems);
    Source.attempt(
        () -> {
          Source source = new Source(store, layout, problems);
          Source.attempt(() -> CatalogCopies.verifyHead(store, source.catalog()), problems);
          source.checkNamedFiles(_ -> true, problems);
          List<Source.File> files =
              Stream.concat(source.tableFiles(problems).stream(), source.otherFiles().stream())
                  .toList();
          Parallel.map(files, file -> read(source, layout, file, problems))
              .forEach(file -> file.ifPresent(sound::add));
        },
        problems);
    return new Verification(Totals.of(sound), List.copyOf(found));
  }

  private static Optional<Inventory.File> read(
      Source source, BackupLayout layout, Source.File file, Consumer<SqlException> problems) {
    try {
      Inventory.File read = source.read(file, _ -> {});
      if (!file.key().startsWith(FileNames.ROOT)) {
        layout
            .check()
            .accept(
                source.store(), new ObjectStore.Listed(file.key(), file.size(), file.modified()));
      }
      return Optional.of(read);
    } catch (SqlException e) {
      if (!source.wasReplaced(file)) {
        problems.accept(e);
      }
      return Optional.empty();
    }
  }
}
