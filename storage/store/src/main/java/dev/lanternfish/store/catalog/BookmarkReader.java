package dev.lanternfish.store.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Joins the bookmarks of one version. Hundreds of runs that start together have the same version,
 * and would each read all its files, so they share one read. Thread-safe; methods block.
 */
final class BookmarkReader {
  private static final int FEW_FILES = 16;

  /**
   * @param found the keys of the files that could be read
   */
  record Joined(Optional<CatalogSnapshot> union, Set<String> found) {}

  /** By the listing, which differs once a file is added, changed or lost. */
  private final Cache<List<ObjectStore.Listed>, Joined> recent =
      CacheBuilder.newBuilder().maximumSize(4).expireAfterWrite(Duration.ofMinutes(1)).build();

  Joined join(List<ObjectStore.Listed> files, Function<String, Optional<CatalogSnapshot>> read) {
    if (files.size() <= FEW_FILES) {
      return readAll(files, read);
    }
    if (recent.getIfPresent(files) instanceof Joined known) {
      return known;
    }
    // A failure, such as one reader's cancel, must not reach the others.
    synchronized (this) {
      Joined joined =
          recent.getIfPresent(files) instanceof Joined known ? known : readAll(files, read);
      if (joined.found().size() == files.size()) {
        recent.asMap().putIfAbsent(files, joined);
      }
      return joined;
    }
  }

  private static Joined readAll(
      List<ObjectStore.Listed> files, Function<String, Optional<CatalogSnapshot>> read) {
    Map<String, CatalogSnapshot> parts = new LinkedHashMap<>();
    files.stream()
        .map(ObjectStore.Listed::key)
        .forEach(key -> read.apply(key).ifPresent(part -> parts.put(key, part)));
    return new Joined(
        parts.values().stream().reduce(CatalogSnapshot::union), Set.copyOf(parts.keySet()));
  }
}
