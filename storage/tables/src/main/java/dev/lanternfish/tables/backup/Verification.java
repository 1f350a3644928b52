package dev.lanternfish.tables.backup;

import static java.util.stream.Collectors.toSet;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.store.catalog.RestoredStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What reading all of a store or a backup found.
 *
 * @param problems a line for each file that is missing or damaged
 */
public record Verification(Totals sound, List<String> problems) {
  private static final int MOST_PASSES = 20;

  /**
   * A running cluster may remove the files of the version that is being read. So a problem stands
   * only once a version that was read after it has it too.
   */
  public static Verification of(ObjectStore place, BackupLayout layout) {
    ObjectStore store = RestoredStore.orPlace(place);
    Map<Source.File, Inventory.File> read = new ConcurrentHashMap<>();
    Set<String> suspected = new HashSet<>();
    for (int pass = 1; ; pass++) {
      Verification found = ofNewestVersion(store, layout, read);
      if (!suspected.addAll(found.problems) || pass == MOST_PASSES) {
        return found;
      }
    }
  }

  /**
   * @param read the files that were found sound, which are not read again
   */
  private static Verification ofNewestVersion(
      ObjectStore store, BackupLayout layout, Map<Source.File, Inventory.File> read) {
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
          Parallel.map(
                  files,
                  file ->
                      Optional.ofNullable(read.get(file))
                          .or(() -> read(source, file, problems, read)))
              .forEach(file -> file.ifPresent(sound::add));
        },
        problems);
    return new Verification(Totals.of(sound), problems.lines());
  }

  private static Optional<Inventory.File> read(
      Source source,
      Source.File file,
      Consumer<SqlException> problems,
      Map<Source.File, Inventory.File> sound) {
    try {
      Inventory.File read = source.read(file, _ -> {});
      source.flawOf(source.store(), file).ifPresent(Source::fail);
      sound.put(file, read);
      return Optional.of(read);
    } catch (SqlException e) {
      if (!source.wasReplaced(file)) {
        problems.accept(e);
      }
      return Optional.empty();
    }
  }
}
