package dev.lanternfish.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLException;

/**
 * Encryption and proofs of the cluster's secret.
 *
 * <p>Certificates are not checked. Instead each proof covers key material of its own TLS session
 * (RFC 9266), so a proof relayed by a man in the middle is wrong on the second session.
 */
final class Security {
  private static final int NONCE_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  enum Side {
    CLIENT,
    SERVER
  }

  private final HashFunction hmac;
  private final Predicate<InetAddress> mayBePlain;
  private final Supplier<SslContext> clientTls = Suppliers.memoize(Security::clientContext);
  private final Supplier<SslContext> serverTls = Suppliers.memoize(Security::serverContext);

  Security(String secret, Predicate<InetAddress> mayBePlain) {
    if (secret.isEmpty()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the cluster's secret is empty");
    }
    this.hmac = Hashing.hmacSha256(secret.getBytes(UTF_8));
    this.mayBePlain = mayBePlain;
  }

  static byte[] nonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }

  /** Does the slow part of setting up TLS now, so that it does not stall a network thread. */
  void prepareFor(InetAddress listenAddress) {
    if (!mayBePlain.test(listenAddress)) {
      var _ = clientTls.get();
      var _ = serverTls.get();
    }
  }

  boolean needsTls(Channel channel) {
    return !mayBePlain.test(((InetSocketAddress) channel.remoteAddress()).getAddress());
  }

  SslHandler tls(Channel channel, Side side) {
    return (side == Side.CLIENT ? clientTls : serverTls).get().newHandler(channel.alloc());
  }

  byte[] proof(Channel channel, Side side, byte[] serverNonce, byte[] hello) throws SSLException {
    Hasher proof = hmac.newHasher().putString(side.name(), UTF_8);
    proof.putInt(serverNonce.length).putBytes(serverNonce).putInt(hello.length).putBytes(hello);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      var session = (ExtendedSSLSession) tls.engine().getSession();
      proof.putBytes(session.exportKeyingMaterialData("EXPORTER-Channel-Binding", null, 32));
    }
    return proof.hash().asBytes();
  }

  private static SslContext clientContext() {
    return build(
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null));
  }

  private static SslContext serverContext() {
    SelfSigned identity = SelfSigned.create();
    return build(SslContextBuilder.forServer(identity.key(), identity.certificate()));
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.sslProvider(SslProvider.JDK).protocols("TLSv1.3").build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
