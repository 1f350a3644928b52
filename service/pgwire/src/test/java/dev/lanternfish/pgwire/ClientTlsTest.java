package dev.lanternfish.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.SelfSigned;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every connection here runs over loopback, and the server is told that it came from elsewhere. */
@Timeout(60)
class ClientTlsTest {
  private final FakeBackend backend = new FakeBackend();
  @TempDir Path directory;

  private static final class RemoteListener extends ServerSocket {
    RemoteListener() throws IOException {
      super(0, 0, InetAddress.getLoopbackAddress());
    }

    @Override
    public Socket accept() throws IOException {
      InetAddress elsewhere = InetAddress.getByAddress("laptop", new byte[] {(byte) 192, 0, 2, 1});
      Socket socket =
          new Socket() {
            @Override
            public InetAddress getInetAddress() {
              return elsewhere;
            }
          };
      implAccept(socket);
      return socket;
    }
  }

  private void query(ServerTls tls, String options) throws IOException, SQLException {
    try (var server = new PgServer(new RemoteListener(), () -> tls)) {
      server.serve(backend);
      String url = "jdbc:postgresql://127.0.0.1:" + server.port() + "/db?" + options;
      try (var connection = DriverManager.getConnection(url, "ana", FakeBackend.PASSWORD);
          var statement = connection.createStatement()) {
        statement.execute("NOTICE");
      }
    }
  }

  private static String pem(String label, byte[] content) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content));
  }

  @Test
  void aRemoteClientIsRefusedWithoutTls() {
    assertThatThrownBy(() -> query(ServerTls.selfSigned(), "sslmode=disable"))
        .hasFieldOrPropertyWithValue("SQLState", "28000")
        .hasMessageContaining("sslmode=require");
    assertThat(backend.events).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "sslmode=allow",
        "sslmode=require",
        "channelBinding=require",
        "channelBinding=disable"
      })
  void aRemoteClientNeedsNoSetUp(String options) throws Exception {
    query(ServerTls.selfSigned(), options);
    assertThat(backend.events).contains("NOTICE");
  }

  @Test
  void aClientCanVerifyTheOperatorsCertificate() throws Exception {
    SelfSigned identity = SelfSigned.create();
    String certificate = pem("CERTIFICATE", identity.certificate().getEncoded());
    String key = pem("PRIVATE KEY", identity.key().getEncoded());
    String verifying =
        "sslmode=verify-ca&sslrootcert="
            + Files.writeString(directory.resolve("ca.crt"), certificate);

    assertThatThrownBy(() -> query(ServerTls.selfSigned(), verifying)).hasMessageContaining("SSL");
    assertThat(backend.events).isEmpty();
    query(ServerTls.fromPem(certificate, key, Instant.now()), verifying);
    assertThat(backend.events).contains("NOTICE");
    assertThatThrownBy(() -> ServerTls.fromPem(key, certificate, Instant.now()))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("cannot use the TLS certificate");
  }

  @Test
  void aCertificateOutOfItsTimeOrWithAnotherKeyIsRefused() throws Exception {
    SelfSigned identity = SelfSigned.create();
    String certificate = pem("CERTIFICATE", identity.certificate().getEncoded());
    String key = pem("PRIVATE KEY", identity.key().getEncoded());
    String otherKey = pem("PRIVATE KEY", SelfSigned.create().key().getEncoded());
    Instant now = Instant.now();
    Instant end = ServerTls.fromPem(certificate, key, now).expiresAt();

    assertThatThrownBy(() -> ServerTls.fromPem(certificate, key, end.plusSeconds(1)))
        .hasMessageContaining("expired at " + end);
    assertThatThrownBy(() -> ServerTls.fromPem(certificate, key, now.minus(Duration.ofDays(2))))
        .hasMessageContaining("not valid before");
    assertThatThrownBy(() -> ServerTls.fromPem(certificate, otherKey, now))
        .hasMessageContaining("does not belong");
    for (int length = 0; length < certificate.indexOf("-----END"); length += 7) {
      String cut = certificate.substring(0, length);
      assertThatThrownBy(() -> ServerTls.fromPem(cut, key, now)).isInstanceOf(SqlException.class);
    }
  }
}
