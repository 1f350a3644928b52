package dev.lanternfish.server;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import dev.lanternfish.calls.answers.AnswerFiles;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.flight.VectorSpace;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.engine.job.JobHistory;
import dev.lanternfish.engine.query.Erasures;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.backup.BackupLayout;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a backup holds besides tables. Ledgers belong to one running cluster, and jobs' pieces and
 * proxies are made again from the answers.
 */
public final class StoreLayout {
  private static final String ANSWERS = "answers/";

  public static final BackupLayout CURRENT =
      new BackupLayout(
          Stream.concat(
                  Stream.of(VectorSpace.FOLDER, JobHistory.FOLDER), AnswerFiles.FOLDERS.stream())
              .toList(),
          StoreLayout::isOurs,
          StoreLayout::knownTo,
          StoreLayout::namedBy,
          AnswerFiles::isManifest,
          AnswerFiles::series,
          StoreLayout::verify,
          Upgrade.STEPS);

  private StoreLayout() {}

  private static boolean isOurs(String key) {
    return key.startsWith(ANSWERS)
        ? AnswerFiles.isOurs(key)
        : VectorSpace.isOurs(key) || JobHistory.isOurs(key);
  }

  /**
   * Apart from the history of jobs, each of our files there is in a folder that is named after its
   * namespace.
   */
  private static Predicate<String> knownTo(CatalogSnapshot catalog) {
    Set<String> namespaces =
        Erasures.namespacesInUse(new CatalogView(catalog))
            .map(namespace -> CacheNamespace.hex(namespace.id()))
            .collect(toSet());
    Set<String> history = namedBy(catalog);
    return key ->
        !isOurs(key)
            || history.contains(key)
            || Splitter.on('/').splitToStream(key).anyMatch(namespaces::contains);
  }

  private static Set<String> namedBy(CatalogSnapshot catalog) {
    return JobHistory.filesInUse(new CatalogView(catalog));
  }

  private static void verify(ObjectStore store, ObjectStore.Listed file) {
    String key = file.key();
    if (key.startsWith(ANSWERS)) {
      AnswerFiles.verify(store, file);
    } else {
      store.get(key).ifPresent(record -> Sealed.read(record, Object.class, store.uri(key)));
    }
  }
}
