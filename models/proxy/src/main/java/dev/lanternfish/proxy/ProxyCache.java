package dev.lanternfish.proxy;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A node's copies of stored proxies, which all its tasks share. A key's content never changes. */
public final class ProxyCache {
  private final AsyncLoadingCache<String, Proxy> proxies;

  /**
   * @param store reads an object, and may block
   */
  public ProxyCache(Function<String, Optional<byte[]>> store) {
    proxies =
        Caffeine.newBuilder()
            .maximumWeight(64 << 20)
            .weigher((String _, Proxy proxy) -> proxy.retainedBytes())
            .expireAfterAccess(Duration.ofMinutes(5))
            .executor(Thread::startVirtualThread)
            .buildAsync(key -> Proxy.decode(store.apply(key).orElseThrow(() -> missing(key)), key));
  }

  public CompletableFuture<Proxy> load(String key) {
    return proxies.get(key);
  }

  private static SqlException missing(String key) {
    return new SqlException(
        SqlState.UNDEFINED_FILE,
        "the proxy " + key + " is missing, as after CLEAR MODEL CACHE; run the statement again");
  }
}
