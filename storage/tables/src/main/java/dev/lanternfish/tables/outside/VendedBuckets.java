package dev.lanternfish.tables.outside;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.S3Store;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Buckets that are opened with the keys that a catalog hands out for a table. Each node asks for
 * its own, so no key is ever in a plan or a job.
 */
final class VendedBuckets {
  private static final int MAX_CLIENTS = 256;

  /** Keys in use are renewed this often in the background. If that fails, the old ones serve on. */
  private static final Duration RENEWAL = Duration.ofMinutes(5);

  private static final Duration CLOCK_SKEW = Duration.ofSeconds(30);

  /**
   * @param location where its keys are good, which a later table of its name may not share
   * @param staged null unless the table is yet to be created
   */
  record Table(
      CatalogConfig.IcebergRest catalog,
      OutsideName name,
      String location,
      @Nullable IcebergSnapshot staged) {}

  private record Bucket(
      Table table, String prefix, String name, @Nullable URI endpoint, @Nullable String region) {}

  private final S3Settings s3;
  private final AsyncLoadingCache<Table, TableConfig.Vended> keys;
  private final Cache<Bucket, ObjectStore> clients =
      Caffeine.newBuilder().maximumSize(MAX_CLIENTS).build();

  VendedBuckets(S3Settings s3, Function<Table, CompletableFuture<TableConfig.Vended>> vend) {
    this.s3 = s3;
    keys =
        Caffeine.newBuilder()
            .refreshAfterWrite(RENEWAL)
            .expireAfter(
                Expiry.<Table, TableConfig.Vended>writing(
                    (_, given) ->
                        Duration.between(Instant.now(), given.expires()).minus(CLOCK_SKEW)))
            .buildAsync((table, _) -> vend.apply(table));
  }

  ObjectStore open(IcebergSnapshot snapshot, String bucket, String key) {
    var table =
        new Table(
            snapshot.catalog(),
            snapshot.name(),
            snapshot.metadata().path("location").asText(),
            snapshot.staged() ? snapshot : null);
    TableConfig.Vended all = current(table);
    String prefix = all.prefixOf("s3://" + bucket + "/" + key);
    TableConfig.Grant first = all.at(prefix);
    return clients.get(
        new Bucket(table, prefix, bucket, first.endpoint(), first.region()),
        _ ->
            S3Store.onSharedConnections(
                bucket, s3.withKeys(keysOf(table, prefix), first.endpoint(), first.region())));
  }

  private S3Settings.KeySource keysOf(Table table, String prefix) {
    return new S3Settings.KeySource() {
      @Override
      public S3Settings.Keys current() {
        return VendedBuckets.this.current(table).at(prefix).keys();
      }

      @Override
      public void discard(S3Settings.Keys refused) {
        TableConfig.Vended held = VendedBuckets.this.current(table);
        if (held.at(prefix).keys().equals(refused)) {
          keys.synchronous().asMap().remove(table, held);
        }
      }
    };
  }

  private TableConfig.Vended current(Table table) {
    try {
      return keys.get(table).join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }
}
