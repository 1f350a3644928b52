package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.SelfSigned;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** The certificate that a coordinator shows its clients. */
public final class ServerTls {
  private ServerTls() {}

  /** Encrypts, but does not let a client verify the server. */
  public static SSLContext selfSigned() {
    SelfSigned identity = SelfSigned.create();
    return build(() -> SslContextBuilder.forServer(identity.key(), identity.certificate()));
  }

  /** From a certificate chain and an unencrypted PKCS #8 key, both in PEM files. */
  public static SSLContext fromPem(Path certificate, Path key) {
    return build(() -> SslContextBuilder.forServer(certificate.toFile(), key.toFile()));
  }

  private static SSLContext build(Supplier<SslContextBuilder> builder) {
    try {
      return ((JdkSslContext) builder.get().sslProvider(SslProvider.JDK).build()).context();
    } catch (SSLException | IllegalArgumentException e) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot use the TLS certificate: " + e.getMessage(), e);
    }
  }
}
