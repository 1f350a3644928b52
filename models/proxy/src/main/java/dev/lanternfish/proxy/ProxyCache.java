package dev.lanternfish.proxy;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A node's copies of stored proxies, which all its tasks share. A key's content never changes. */
public final class ProxyCache {
  private final AsyncLoadingCache<String, Proxy> proxies;

  /**
   * @param store reads an object, and may block
   */
  public ProxyCache(Function<String, byte[]> store) {
    proxies =
        Caffeine.newBuilder()
            .maximumWeight(64 << 20)
            .weigher((String _, Proxy proxy) -> proxy.retainedBytes())
            .expireAfterAccess(Duration.ofMinutes(5))
            .executor(Thread::startVirtualThread)
            .buildAsync(key -> Proxy.decode(store.apply(key), key));
  }

  public CompletableFuture<Proxy> load(String key) {
    return proxies.get(key);
  }
}
