package dev.lanternfish.tables.backup;

import static java.util.stream.Collectors.toSet;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.store.catalog.RestoredStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What reading all of a store or a backup found.
 *
 * @param problems a line for each file that is missing or damaged
 */
public record Verification(Totals sound, List<String> problems) {
  public static Verification of(ObjectStore place, BackupLayout layout) {
    ObjectStore store = RestoredStore.orPlace(place);
    Problems problems = new Problems();
    List<Inventory.File> sound = new ArrayList<>();
    Source.attempt(() -> CatalogCopies.verify(store, problems), problems);
    Source.attempt(
        () -> {
          Source source = new Source(store, layout, problems);
          Source.attempt(source::verifyHead, problems);
          source.checkRecords(problems);
          List<Source.File> files =
              Stream.concat(source.tableFiles(problems).stream(), source.otherFiles().stream())
                  .toList();
          source.checkNamedFiles(files.stream().map(Source.File::key).collect(toSet()), problems);
          Parallel.map(files, file -> read(source, file, problems))
              .forEach(file -> file.ifPresent(sound::add));
        },
        problems);
    return new Verification(Totals.of(sound), problems.lines());
  }

  private static Optional<Inventory.File> read(
      Source source, Source.File file, Consumer<SqlException> problems) {
    try {
      Inventory.File read = source.read(file, _ -> {});
      source.flawOf(source.store(), file).ifPresent(Source::fail);
      return Optional.of(read);
    } catch (SqlException e) {
      if (!source.wasReplaced(file)) {
        problems.accept(e);
      }
      return Optional.empty();
    }
  }
}
