package dev.lanternfish.engine.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class IssuerKeysTest {
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicInteger fetches = new AtomicInteger();
  private volatile CompletableFuture<String> published = CompletableFuture.completedFuture("first");
  private final CompletableFuture<Boolean> secondFetch = new CompletableFuture<>();
  private final IssuerKeys keys = new IssuerKeys(this::fetch, nanos::get);

  @Test
  void unknownKeysCauseOneFetchInTenSeconds() {
    for (int second = 0; second < 60; second++) {
      assertThat(find("guess " + second)).isEmpty();
      assertThat(find("first")).hasSize(1);
      pass(Duration.ofSeconds(1));
    }
    assertThat(fetches).hasValue(6);
  }

  @Test
  void aWithdrawnKeyEndsWithItsLifetime() {
    find("first");
    published = CompletableFuture.completedFuture("second");
    pass(IssuerKeys.LIFETIME.minusSeconds(1));
    assertThat(find("first")).hasSize(1);
    pass(Duration.ofSeconds(1));
    assertThat(find("first")).isEmpty();
    assertThat(find("second")).hasSize(1);
  }

  @Test
  void knownKeysOutlastAShortOutageAndNoLongOne() {
    find("first");
    published = CompletableFuture.failedFuture(new IOException("down"));
    pass(IssuerKeys.BETWEEN_FETCHES);
    assertUnavailable("second");
    assertUnavailable("third");
    assertThat(find("first")).hasSize(1);
    assertThat(fetches).hasValue(2);

    pass(IssuerKeys.LIFETIME);
    assertUnavailable("first");
    published = CompletableFuture.completedFuture("first");
    pass(IssuerKeys.BETWEEN_FETCHES);
    assertThat(find("first")).hasSize(1);
  }

  @Test
  void aKnownKeyDoesNotWaitForAFetchThatHangs() {
    find("first");
    published = new CompletableFuture<>();
    pass(IssuerKeys.BETWEEN_FETCHES);
    var waiting = CompletableFuture.supplyAsync(() -> find("second"), Thread::startVirtualThread);
    secondFetch.join();
    assertThat(find("first")).hasSize(1);
    published.complete("second");
    assertThat(waiting.join()).hasSize(1);
  }

  private JWKSet fetch() {
    if (fetches.incrementAndGet() == 2) {
      secondFetch.complete(true);
    }
    return new JWKSet(new OctetSequenceKey.Builder(new byte[32]).keyID(published.join()).build());
  }

  private List<JWK> find(String id) {
    return keys.get(new JWKSelector(new JWKMatcher.Builder().keyID(id).build()), null);
  }

  private void pass(Duration time) {
    nanos.addAndGet(time.toNanos());
  }

  private void assertUnavailable(String id) {
    assertThatThrownBy(() -> find(id))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.state()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }
}
