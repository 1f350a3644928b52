package dev.lanternfish.tables.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.store.catalog.Attachments.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * The files that the last few versions of tables have added, by each one's metadata file, for
 * coordinators to hand to each other. All of them are in the store. Thread-safe.
 */
public final class RecentVersions {
  private static final int MOST_BYTES_OF_ONE = 1 << 20;

  private final BiConsumer<String, byte[]> remember;
  private final Cache<String, Files> versions =
      Caffeine.newBuilder()
          .maximumWeight(16L * MOST_BYTES_OF_ONE)
          .<String, Files>weigher((_, files) -> (int) bytes(files))
          .expireAfterWrite(Duration.ofSeconds(10))
          .build();

  /**
   * @param remember spares later reads of a file
   */
  RecentVersions(BiConsumer<String, byte[]> remember) {
    this.remember = remember;
  }

  public void add(Files files) {
    if (bytes(files) <= MOST_BYTES_OF_ONE && find(files.root()).isEmpty()) {
      files.contents().forEach(remember);
      versions.put(files.root(), files);
    }
  }

  public Optional<Files> find(String metadataFile) {
    return Optional.ofNullable(versions.getIfPresent(metadataFile));
  }

  private static long bytes(Files files) {
    return files.contents().values().stream().mapToLong(content -> content.length).sum();
  }
}
