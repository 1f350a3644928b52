package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.core.LocalPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A throwaway OpenLDAP server on loopback, with a certificate of its own for localhost. */
final class OpenLdap implements AutoCloseable {
  private static final Path HOME =
      Path.of(System.getProperty("user.home"), ".cache/lanternfish/openldap");
  private static final String MANAGER = "cn=manager,dc=test";

  private final Path dir;
  private final int plainPort = LocalPorts.reserve(1);
  private final int tlsPort = LocalPorts.reserve(1);
  private final Process server;

  OpenLdap(Path dir) throws Exception {
    this.dir = dir;
    Files.createDirectories(dir.resolve("data"));
    String certify =
        "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=localhost -addext subjectAltName=DNS:localhost";
    assertThat(start(TestCluster.tool("openssl"), certify.split(" ")).waitFor()).isZero();
    Files.writeString(
        dir.resolve("slapd.conf"),
        """
        include %s/etc/ldap/schema/core.schema
        TLSCertificateFile cert.pem
        TLSCertificateKeyFile key.pem
        allow bind_anon_dn
        database ldif
        directory data
        suffix "dc=test"
        rootdn "%s"
        rootpw manager
        """
            .formatted(HOME, MANAGER));
    String urls = "ldap://127.0.0.1:%d ldaps://127.0.0.1:%d".formatted(plainPort, tlsPort);
    server = start(HOME.resolve("usr/sbin/slapd"), "-d", "0", "-f", "slapd.conf", "-h", urls);
    await().ignoreExceptions().untilAsserted(() -> manage().close());
    try (LDAPConnection ldap = manage()) {
      ldap.add(
          "dn: dc=test",
          "objectClass: dcObject",
          "objectClass: organization",
          "dc: test",
          "o: test");
    }
  }

  String url() {
    return "ldaps://localhost:" + tlsPort;
  }

  Path certificate() {
    return dir.resolve("cert.pem");
  }

  LDAPConnection manage() throws LDAPException {
    return new LDAPConnection("127.0.0.1", plainPort, MANAGER, "manager");
  }

  private Process start(Path program, String... arguments) throws IOException {
    var process =
        new ProcessBuilder(Lists.asList(program.toString(), arguments))
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve(program.getFileName() + ".log").toFile());
    String libraries =
        "lib/" + System.getProperty("os.arch").replace("amd64", "x86_64") + "-linux-gnu";
    process.environment().put("LD_LIBRARY_PATH", HOME.resolve("usr").resolve(libraries).toString());
    return process.start();
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
  }
}
