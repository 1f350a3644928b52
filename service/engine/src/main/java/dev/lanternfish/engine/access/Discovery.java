package dev.lanternfish.engine.access;

import com.google.common.base.CharMatcher;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.lanternfish.gateway.http.EnvironmentProxies;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.text.ParseException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Finds an issuer's public keys by OpenID Connect Discovery. It follows no redirect. */
final class Discovery {
  /** For each of the two requests, with its connection and its body. */
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private static final int MOST_BYTES = 1 << 20;

  private Discovery() {}

  /** Blocks. */
  static JWKSet keysOf(Issuer issuer) throws IOException, GeneralSecurityException, ParseException {
    HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(new EnvironmentProxies(System.getenv()))
            .sslContext(trusting(issuer.caFile()))
            .build();
    try {
      URI address =
          URI.create(
              CharMatcher.is('/').trimTrailingFrom(issuer.url())
                  + "/.well-known/openid-configuration");
      Map<String, Object> description = get(http, address);
      if (!issuer.url().equals(description.get("issuer"))) {
        throw new IOException(address + " names the issuer " + description.get("issuer"));
      }
      URI keys = JSONObjectUtils.getURI(description, "jwks_uri");
      // Plain HTTP is only for an issuer on this machine, and then only to that same server.
      if (keys == null
          || !("https".equals(keys.getScheme())
              || keys.resolve("/").equals(address.resolve("/")))) {
        throw new IOException(address + " has no jwks_uri with https://");
      }
      return JWKSet.parse(get(http, keys)).toPublicJWKSet();
    } finally {
      http.shutdownNow();
    }
  }

  private static Map<String, Object> get(HttpClient http, URI address)
      throws IOException, ParseException {
    HttpResponse<String> reply;
    try {
      reply =
          http.sendAsync(
                  HttpRequest.newBuilder(address).header("Accept", "application/json").build(),
                  BodyHandlers.limiting(BodyHandlers.ofString(), MOST_BYTES))
              .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .join();
    } catch (CompletionException e) {
      throw new IOException(address + " failed: " + e.getCause(), e);
    }
    if (reply.statusCode() != 200) {
      throw new IOException(address + " answered with HTTP " + reply.statusCode());
    }
    return JSONObjectUtils.parse(reply.body());
  }

  private static SSLContext trusting(String caFile) throws IOException, GeneralSecurityException {
    if (caFile.isEmpty()) {
      return SSLContext.getDefault();
    }
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream pem = Files.newInputStream(Path.of(caFile))) {
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        authorities.setCertificateEntry("authority " + authorities.size(), each);
      }
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }
}
