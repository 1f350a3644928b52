package dev.lanternfish.gateway.http;

import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Ends TLS for "localhost" in front of a plain server, choosing one protocol by ALPN. */
final class TlsFront implements AutoCloseable {
  private static final char[] PASSWORD = "password".toCharArray();

  private final SSLServerSocket server;
  private final Certificate certificate;

  TlsFront(URI behind, String protocol) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Name name = new X500Name("CN=localhost");
    Date from = Date.from(Instant.now().minusSeconds(3600));
    Date to = Date.from(Instant.now().plusSeconds(3600));
    certificate =
        new JcaX509CertificateConverter()
            .getCertificate(
                new JcaX509v3CertificateBuilder(
                        name, BigInteger.ONE, from, to, name, keys.getPublic())
                    .build(
                        new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
    KeyStore store = emptyStore();
    store.setKeyEntry("key", keys.getPrivate(), PASSWORD, new Certificate[] {certificate});
    KeyManagerFactory managers = KeyManagerFactory.getInstance("PKIX");
    managers.init(store, PASSWORD);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(managers.getKeyManagers(), null, null);
    server =
        (SSLServerSocket)
            tls.getServerSocketFactory()
                .createServerSocket(0, 100, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(() -> accept(behind, protocol));
  }

  URI url(String host) {
    return URI.create("https://" + host + ":" + server.getLocalPort() + "/v1");
  }

  /** Makes its certificate the only one that new clients trust, until it is closed. */
  void trust(Path directory) throws Exception {
    KeyStore store = emptyStore();
    store.setCertificateEntry("front", certificate);
    Path file = directory.resolve("trust.p12");
    try (OutputStream out = Files.newOutputStream(file)) {
      store.store(out, PASSWORD);
    }
    System.setProperty("javax.net.ssl.trustStore", file.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", new String(PASSWORD));
  }

  Path certificateFile(Path directory) throws Exception {
    String pem = Base64.getMimeEncoder().encodeToString(certificate.getEncoded());
    return Files.writeString(
        directory.resolve("ca.pem"),
        "-----BEGIN CERTIFICATE-----\n" + pem + "\n-----END CERTIFICATE-----\n");
  }

  private static KeyStore emptyStore() throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }

  private void accept(URI behind, String protocol) {
    try {
      while (true) {
        SSLSocket client = (SSLSocket) server.accept();
        client.setHandshakeApplicationProtocolSelector(
            (_, offered) -> offered.contains(protocol) ? protocol : "");
        Socket plain = new Socket(behind.getHost(), behind.getPort());
        Thread.startVirtualThread(() -> copy(client, plain));
        Thread.startVirtualThread(() -> copy(plain, client));
      }
    } catch (IOException e) {
      // The front was closed.
    }
  }

  static void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException e) {
      // One side hung up, and now both are closed.
    }
  }

  @Override
  public void close() throws IOException {
    System.clearProperty("javax.net.ssl.trustStore");
    System.clearProperty("javax.net.ssl.trustStorePassword");
    server.close();
  }
}
