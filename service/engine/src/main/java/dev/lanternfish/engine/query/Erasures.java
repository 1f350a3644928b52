package dev.lanternfish.engine.query;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.store.catalog.Catalog;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The namespaces of answers that are still to be deleted. The commit that retires one lists it, so
 * an erasure that is interrupted is finished by the next, or by the leader's clean-up.
 */
public final class Erasures {
  private static final Keyspace<CacheNamespace> KEYSPACE =
      Keyspace.of("erasure", CacheNamespace.class);

  private Erasures() {}

  public static void add(CatalogView catalog, Model retired) {
    add(catalog, CacheNamespace.of(retired));
  }

  static void add(CatalogView catalog, CacheNamespace namespace) {
    catalog.put(KEYSPACE, key(namespace), namespace);
  }

  /** Those that a statement can read, and so the only ones that a later commit can retire. */
  public static Stream<CacheNamespace> namespacesInUse(CatalogView catalog) {
    return catalog.list(Keyspace.MODELS).stream()
        .flatMap(
            model ->
                Stream.concat(
                    Stream.of(model.resolve(catalog)),
                    ViewFiles.keptByViews(model, catalog).stream()))
        .map(CacheNamespace::of);
  }

  /** Erases all that are listed in the newest catalog that this process has seen. */
  public static void finish(Catalog log, Consumer<CacheNamespace> erase) {
    List<CacheNamespace> due = new CatalogView(log.cached()).list(KEYSPACE);
    if (due.isEmpty()) {
      return;
    }
    due.forEach(erase);
    Edit done =
        catalog ->
            due.stream()
                .map(Erasures::key)
                .filter(key -> catalog.contains(KEYSPACE, key))
                .forEach(key -> catalog.remove(KEYSPACE, key));
    log.commit(done::changeOf);
  }

  private static String key(CacheNamespace namespace) {
    return Long.toHexString(namespace.id());
  }
}
