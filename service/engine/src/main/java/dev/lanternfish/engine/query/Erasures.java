package dev.lanternfish.engine.query;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Lifetimes;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The namespaces of answers that are still to be deleted. The commit that retires one lists it, and
 * it stays listed until it is erased: by the leader in the background, or by CLEAR MODEL CACHE.
 */
public final class Erasures {
  public static final Duration INTERVAL = Duration.ofSeconds(1);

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
                    ViewGenerations.keptByViews(model, catalog).stream()))
        .map(CacheNamespace::of);
  }

  /** When the answers of the models in use may be deleted for their age. */
  public static Lifetimes lifetimes(CatalogView catalog) {
    return lifetimes(catalog, _ -> true);
  }

  /** The same for some models. The others' answers have the expiry that they were written with. */
  public static Lifetimes lifetimes(CatalogView catalog, Predicate<ModelEntry> models) {
    return new Lifetimes(
        catalog.list(Keyspace.MODELS).stream()
            .filter(models)
            .collect(
                Collectors.toMap(
                    model -> CacheNamespace.of(model.resolve(catalog)).id(),
                    model -> model.answerLifetime(catalog))));
  }

  public static List<CacheNamespace> pending(CatalogView catalog) {
    return catalog.list(KEYSPACE);
  }

  /** Erases all that are listed in the newest catalog that this process has seen. */
  public static void finish(Catalog log, Consumer<CacheNamespace> erase) {
    List<CacheNamespace> due = pending(new CatalogView(log.cached()));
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
