package dev.lanternfish.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.unboundid.util.ssl.PEMFileTrustManager;
import com.unboundid.util.ssl.SSLUtil;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.LocalPorts;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A throwaway oidc-provider on loopback, with a certificate of its own for 127.0.0.1. */
final class OpenIdProvider implements AutoCloseable {
  private final Path dir;
  private final Map<String, List<String>> groups;
  private final int port = LocalPorts.reserve(1);
  private Process server;

  /**
   * @param groups by user
   */
  OpenIdProvider(Path dir, Map<String, List<String>> groups) throws Exception {
    this.dir = Files.createDirectories(dir);
    this.groups = groups;
    String certify =
        "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=issuer -addext subjectAltName=IP:127.0.0.1";
    assertThat(start(TestCluster.tool("openssl"), certify.split(" ")).waitFor()).isZero();
    server = serveWithNewKeys();
  }

  String url() {
    return "https://127.0.0.1:" + port;
  }

  Path certificate() {
    return dir.resolve("cert.pem");
  }

  String token(String user) throws Exception {
    return token(user, "lanternfish", "RS256");
  }

  String token(String user, String audience, String algorithm) throws Exception {
    String form =
        "grant_type=client_credentials&client_id=%s&client_secret=secret&resource=urn:%s:%s"
            .formatted(user, audience, algorithm);
    var tls = new SSLUtil(new PEMFileTrustManager(certificate().toFile())).createSSLContext();
    try (var http = HttpClient.newBuilder().sslContext(tls).build()) {
      HttpResponse<String> reply =
          http.send(
              HttpRequest.newBuilder(URI.create(url() + "/token"))
                  .header("Content-Type", "application/x-www-form-urlencoded")
                  .POST(HttpRequest.BodyPublishers.ofString(form))
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
      return Json.read(reply.body().getBytes(UTF_8), JsonNode.class).get("access_token").asText();
    }
  }

  /** Restarts it without its old keys. */
  void replaceKeys() throws Exception {
    close();
    server = serveWithNewKeys();
  }

  private Process serveWithNewKeys() throws IOException, JOSEException {
    var keys =
        new JWKSet(
            List.of(
                new RSAKeyGenerator(2048).keyIDFromThumbprint(true).generate(),
                new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate()));
    Files.writeString(dir.resolve("keys.json"), keys.toString(false));
    Path node = TestCluster.tool("issuer", "node");
    Process started =
        start(
            node,
            Path.of(Program.resource("issuer.mjs")).toAbsolutePath().toString(),
            node.resolve("../..").normalize().toString(),
            url(),
            new String(Json.write(groups), UTF_8));
    await()
        .atMost(Duration.ofMinutes(1))
        .failFast(() -> !started.isAlive())
        .ignoreExceptions()
        .untilAsserted(() -> new Socket("127.0.0.1", port).close());
    return started;
  }

  private Process start(Path program, String... arguments) throws IOException {
    return new ProcessBuilder(Lists.asList(program.toString(), arguments))
        .directory(dir.toFile())
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve(program.getFileName() + ".log").toFile())
        .start();
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
  }
}
