package dev.lanternfish.server;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.lanternfish.calls.answers.AnswerFiles;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Succession;
import dev.lanternfish.calls.flight.VectorSpaceFiles;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.engine.audit.KeptFiles;
import dev.lanternfish.engine.job.JobHistory;
import dev.lanternfish.engine.query.Erasures;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.backup.BackupLayout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a backup holds besides tables. Ledgers belong to one running cluster, and jobs' pieces and
 * proxies are made again from the answers.
 */
public final class StoreLayout implements BackupLayout {
  private static final String ANSWERS = "answers/";

  public static final BackupLayout CURRENT = new StoreLayout();

  private StoreLayout() {}

  @Override
  public List<String> folders() {
    return Stream.of(VectorSpaceFiles.FOLDERS, List.of(JobHistory.FOLDER), AnswerFiles.FOLDERS)
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public boolean isOurs(String key) {
    return key.startsWith(ANSWERS)
        ? AnswerFiles.isOurs(key)
        : VectorSpaceFiles.isOurs(key) || JobHistory.isOurs(key);
  }

  /**
   * Apart from the history of jobs, each of our files there is in a folder that is named after its
   * namespace.
   */
  @Override
  public Predicate<String> knownTo(CatalogSnapshot catalog) {
    Set<String> namespaces = namespacesOf(catalog);
    Set<String> history = namedBy(catalog);
    return key ->
        !isOurs(key)
            || history.contains(key)
            || Splitter.on('/').splitToStream(key).anyMatch(namespaces::contains);
  }

  @Override
  public boolean retires(CatalogSnapshot later, CatalogSnapshot earlier) {
    return !namespacesOf(later).containsAll(namespacesOf(earlier));
  }

  private static Set<String> namespacesOf(CatalogSnapshot catalog) {
    return Erasures.namespacesInUse(new CatalogView(catalog))
        .map(namespace -> CacheNamespace.hex(namespace.id()))
        .collect(toSet());
  }

  @Override
  public Set<String> namedBy(CatalogSnapshot catalog) {
    return JobHistory.filesInUse(new CatalogView(catalog));
  }

  @Override
  public boolean isListing(String key) {
    return AnswerFiles.isManifest(key) || VectorSpaceFiles.isCopy(key);
  }

  @Override
  public List<String> listedIn(ObjectStore store, String listing) {
    return VectorSpaceFiles.isCopy(listing)
        ? List.of(VectorSpaceFiles.recordOf(listing))
        : AnswerFiles.listedIn(store, listing);
  }

  @Override
  public String series(String key) {
    return AnswerFiles.series(key);
  }

  @Override
  public void check(ObjectStore store, ObjectStore.Listed file) {
    String key = file.key();
    if (key.startsWith(ANSWERS)) {
      AnswerFiles.verify(store, file);
    } else if (VectorSpaceFiles.isOurs(key)) {
      VectorSpaceFiles.verify(store, key);
    } else if (isOurs(key)) {
      store.get(key).ifPresent(record -> Sealed.read(record, Object.class, store.uri(key)));
    }
  }

  /** Only answers go while the catalog still knows them. */
  @Override
  public Set<String> unaccountedFor(Turnover turnover) {
    var answers =
        new Succession(
            turnover.backup(),
            Erasures.lifetimes(
                new CatalogView(turnover.catalog()),
                // Older releases deleted an answer by the expiry that it was written with.
                model -> !turnover.upgraded() || model.lifetime() != null),
            turnover.earlier(),
            turnover.sound());
    return Sets.union(
        Sets.filter(turnover.gone(), key -> !key.startsWith(ANSWERS)),
        answers.unaccountedFor(turnover.gone()));
  }

  @Override
  public Map<String, byte[]> readPending(ObjectStore store) {
    return KeptFiles.readAll(store);
  }

  @Override
  public void list(ObjectStore store, List<String> keys) {
    AnswerFiles.record(store, keys);
    VectorSpaceFiles.addCopies(store);
  }

  @Override
  public Migration upgrade() {
    return Upgrade.STEPS;
  }
}
