package dev.lanternfish.engine.access;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.SecurityContext;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An issuer's public keys, as this coordinator last fetched them. Logins share one fetch, and one
 * whose key is known waits for none. Thread-safe.
 */
final class IssuerKeys implements JWKSource<SecurityContext> {
  private static final Logger LOG = LoggerFactory.getLogger(IssuerKeys.class);

  /** So strangers cannot flood the issuer by naming unknown keys. */
  static final Duration BETWEEN_FETCHES = Duration.ofSeconds(10);

  /** A key that the issuer has withdrawn counts for at most so long. */
  static final Duration LIFETIME = Duration.ofMinutes(5);

  private record Fetched(JWKSet keys, long atNanos) {}

  private final Callable<JWKSet> source;
  private final LongSupplier nanoTime;
  private volatile @Nullable Fetched known;
  private @Nullable CompletableFuture<JWKSet> latest;
  private long latestAtNanos;

  IssuerKeys(Callable<JWKSet> source, LongSupplier nanoTime) {
    this.source = source;
    this.nanoTime = nanoTime;
  }

  /** Throws 57P03 if the answer depends on an issuer that cannot be asked. */
  @Override
  public List<JWK> get(JWKSelector wanted, @Nullable SecurityContext context) {
    if (known instanceof Fetched(JWKSet keys, long atNanos)
        && nanoTime.getAsLong() - atNanos < LIFETIME.toNanos()
        && wanted.select(keys) instanceof List<JWK> found
        && !found.isEmpty()) {
      return found;
    }
    try {
      return wanted.select(recentFetch().join());
    } catch (CompletionException e) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "the token issuer's keys could not be fetched: see the coordinator's log",
          e);
    }
  }

  /** It has a thread of its own, since a client that leaves interrupts its login's. */
  private synchronized CompletableFuture<JWKSet> recentFetch() {
    long now = nanoTime.getAsLong();
    if (latest == null || (latest.isDone() && now - latestAtNanos >= BETWEEN_FETCHES.toNanos())) {
      latestAtNanos = now;
      latest = CompletableFuture.supplyAsync(() -> fetch(now), Thread::startVirtualThread);
    }
    return latest;
  }

  private JWKSet fetch(long now) {
    try {
      JWKSet keys = source.call();
      known = new Fetched(keys, now);
      return keys;
    } catch (Exception e) {
      LOG.warn("The token issuer's keys could not be fetched: {}", e.toString());
      throw new CompletionException(e);
    }
  }
}
