package dev.lanternfish.tables.postgres;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.postgresql.PGProperty;
import org.postgresql.jdbc.SslMode;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.ssl.WrappedFactory;
import org.postgresql.util.PSQLException;

/**
 * The driver's own TLS, which falls back on the JVM's authorities. The driver makes this class by
 * name, and checks the host's name itself.
 */
public final class TlsSockets extends WrappedFactory {
  public TlsSockets(Properties options) throws PSQLException {
    boolean lacksAuthorities =
        SslMode.of(options).verifyCertificate()
            && !PGProperty.SSL_ROOT_CERT.isPresent(options)
            && !Files.exists(Path.of(System.getProperty("user.home"), ".postgresql", "root.crt"));
    factory =
        lacksAuthorities
            ? (SSLSocketFactory) SSLSocketFactory.getDefault()
            : new LibPQFactory(options);
  }

  @Override
  public Socket createSocket(Socket plain, String host, int port, boolean autoClose)
      throws IOException {
    return new ZonelessTlsSocket((SSLSocket) super.createSocket(plain, host, port, autoClose));
  }
}
