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
import java.security.PublicKey;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Encryption and proofs of the cluster's secret.
 *
 * <p>Certificates are not checked. Instead each proof covers the public key that its side took for
 * the server's, much as in RFC 5929. A man in the middle must show another, so a proof that he
 * relays is wrong.
 *
 * <p>BoringSSL does the work, since a worker's first exchange opens a link to and from every other
 * worker, and the JDK's handshakes cost many times as much.
 */
final class Security {
  private static final int NONCE_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  enum Side {
    CLIENT,
    SERVER
  }

  private final Predicate<InetAddress> mayBePlain;
  private final Supplier<SslContext> clientTls = Suppliers.memoize(Security::clientContext);
  private final Supplier<SelfSigned> identity = Suppliers.memoize(SelfSigned::create);
  private final Supplier<SslContext> serverTls =
      Suppliers.memoize(() -> serverContext(identity.get()));

  private volatile List<HashFunction> secrets = List.of();

  Security(List<String> secrets, Predicate<InetAddress> mayBePlain) {
    this.mayBePlain = mayBePlain;
    use(secrets);
  }

  void use(List<String> texts) {
    if (texts.isEmpty() || texts.contains("")) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the cluster's secret is empty");
    }
    secrets = texts.stream().map(text -> Hashing.hmacSha256(text.getBytes(UTF_8))).toList();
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
    SslHandler tls =
        (side == Side.CLIENT ? clientTls : serverTls).get().newHandler(channel.alloc());
    // The whole handshake has one limit. A shorter one would only start a slow one over.
    tls.setHandshakeTimeoutMillis(0);
    return tls;
  }

  /** For this side of one connection. */
  Trust trust(Channel channel, Side side, byte[] serverNonce, byte[] hello) throws SSLException {
    Hasher context = Hashing.sha256().newHasher();
    context.putInt(serverNonce.length).putBytes(serverNonce).putInt(hello.length).putBytes(hello);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      context.putBytes(serverKey(tls.engine()).getEncoded());
    }
    return new Trust(() -> secrets, side, context.hash().asBytes());
  }

  private PublicKey serverKey(SSLEngine engine) throws SSLException {
    return engine.getUseClientMode()
        ? engine.getSession().getPeerCertificates()[0].getPublicKey()
        : identity.get().certificate().getPublicKey();
  }

  private static SslContext clientContext() {
    return build(
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null));
  }

  private static SslContext serverContext(SelfSigned identity) {
    return build(SslContextBuilder.forServer(identity.key(), identity.certificate()));
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.sslProvider(SslProvider.OPENSSL).protocols("TLSv1.3").build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
