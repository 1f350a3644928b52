package dev.lanternfish.engine.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.Json;
import dev.lanternfish.engine.job.ScriptedCoordinator;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Users of an issuer on loopback, whose tokens the test writes. Lee is one, and is in finance. */
class TokenUsersTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final InMemoryStore store = new InMemoryStore();
  private final ECKey key = new ECKeyGenerator(Curve.P_256).keyID("own").generate();
  private final List<Map<String, Object>> published = new CopyOnWriteArrayList<>();
  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
  private final String url = "http://127.0.0.1:" + server.getAddress().getPort();
  private final String leesToken = token("lee", Duration.ofMinutes(10), "finance");
  @AutoClose private final ScriptedCoordinator node;

  TokenUsersTest() throws IOException, JOSEException {
    published.add(key.toPublicJWK().toJSONObject());
    // One document serves as the issuer's description and as its list of keys.
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body =
                Json.write(Map.of("issuer", url, "jwks_uri", url + "/keys", "keys", published));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    Catalogs.init(store);
    node = new ScriptedCoordinator("only", store);
    node.run("CREATE ROLE finance");
    node.run("ALTER SYSTEM SET oidc_issuer = '" + url + "'");
    node.run("ALTER SYSTEM SET oidc_audience = 'lanternfish'");
    // On a busy machine, the first fetch of the keys can time out.
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> logIn("lee", leesToken));
  }

  @AfterEach
  void stopIssuer() {
    server.stop(0);
  }

  @Test
  @KnownBug(value = "Z6103", failure = "Expecting empty but was: \\[\"finance\"]")
  void anOlderTokenDoesNotBringBackARoleThatANewerOneLacks() throws JOSEException {
    logIn("lee", token("lee", Duration.ZERO));
    assertThat(rolesOf("lee")).doesNotContain("finance");

    var _ = catchThrowable(() -> logIn("lee", leesToken));

    assertThat(rolesOf("lee")).isEmpty();
  }

  @Test
  @KnownBug(value = "Z6720", failure = "not to contain \\[\"lee\"]")
  void aLeaverIsNoGroup() throws JOSEException {
    node.run("CREATE ROLE sales");
    node.run("ALTER USER lee NOLOGIN");

    logIn("kim", token("kim", Duration.ZERO, "sales", "lee"));

    assertThat(rolesOf("kim")).doesNotContain("lee");
  }

  @Test
  @KnownBug(value = "Z6018", failure = "Expecting code to raise a throwable")
  void aTokenFromBeforeItsUserWasDroppedIsRefused() {
    node.run("DROP USER lee");

    assertThatThrownBy(() -> logIn("lee", leesToken)).hasMessageContaining("authentication failed");
  }

  /** The audit stores the refusal's message, and the name as that shows it. */
  @Test
  @KnownBug(value = "Z6721", failure = "failed for user \"Bearer eyJ.* not to contain")
  void aTokenWithinAUsersNameIsNotShown() {
    assertThatThrownBy(() -> logIn("Bearer " + leesToken, "wrong"))
        .hasMessageNotContaining(leesToken);
  }

  @Test
  @KnownBug(value = "Z6109", failure = "ParseException: Invalid JWK at position 1")
  void aKeyOfAnUnknownKindIsPassedOver() {
    var unknown = new HashMap<>(published.getFirst());
    unknown.putAll(Map.of("kid", "unknown", "crv", "P-999"));
    published.add(unknown);
    var issuer = new Issuer(url, "lanternfish", "sub", "groups", "");

    JWKSet keys =
        await()
            .atMost(PATIENCE)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(() -> Discovery.keysOf(issuer), _ -> true);

    assertThat(keys.getKeys()).extracting(JWK::getKeyID).containsExactly("own");
  }

  private void logIn(String user, String password) {
    node.coordinator.logins().admit(user, "127.0.0.1", password);
  }

  private Set<String> rolesOf(String user) {
    return new CatalogView(new Catalog(store).snapshot()).require(Keyspace.ROLES, user).memberOf();
  }

  private String token(String user, Duration age, String... groups) throws JOSEException {
    long issued = Instant.now().minus(age).getEpochSecond();
    var jwt =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
            new JWTClaimsSet.Builder()
                .issuer(url)
                .audience("lanternfish")
                .subject(user)
                .claim("iat", issued)
                .claim("exp", issued + 3600)
                .claim("groups", List.of(groups))
                .build());
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }
}
