package dev.lanternfish.net;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

final class TestTls {
  private TestTls() {}

  /** A context for both ends of a connection, with a certificate of its own. */
  static SSLContext trustingAnyone() throws SSLException {
    SelfSigned identity = SelfSigned.create();
    var context =
        SslContextBuilder.forServer(identity.key(), identity.certificate())
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .sslProvider(SslProvider.JDK)
            .build();
    return ((JdkSslContext) context).context();
  }
}
