package dev.lanternfish.pgwire;

import com.ongres.scram.common.util.TlsServerEndpoint;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.SelfSigned;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** The certificate that a coordinator shows its clients. */
public final class ServerTls {
  private final List<X509Certificate> chain;
  private final SSLContext context;

  private ServerTls(PrivateKey key, List<X509Certificate> chain) {
    this.chain = chain;
    try {
      var builder = SslContextBuilder.forServer(key, chain).sslProvider(SslProvider.JDK);
      context = ((JdkSslContext) builder.build()).context();
    } catch (SSLException e) {
      throw unusable(String.valueOf(e.getMessage()));
    }
  }

  /** Encrypts, but does not let a client verify the server. */
  public static ServerTls selfSigned() {
    SelfSigned identity = SelfSigned.create();
    return new ServerTls(identity.key(), List.of(identity.certificate()));
  }

  /** From the texts of a chain that is valid at that time, and of its unencrypted key. */
  public static ServerTls fromPem(String chainPem, String keyPem, Instant now) {
    try {
      List<X509Certificate> chain = chain(chainPem);
      chain.forEach(certificate -> checkValid(certificate, now));
      PrivateKey key = key(keyPem);
      if (!isKeyOf(chain.getFirst(), key)) {
        throw unusable("the key does not belong to the chain's first certificate");
      }
      return new ServerTls(key, chain);
    } catch (IOException | GeneralSecurityException | IllegalStateException e) {
      throw unusable(String.valueOf(e.getMessage()));
    }
  }

  public SSLContext context() {
    return context;
  }

  public Instant expiresAt() {
    return chain.stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** RFC 5929's tls-server-end-point, which signatures such as Ed25519 do not have. */
  Optional<byte[]> channelBinding() {
    try {
      return Optional.of(TlsServerEndpoint.getChannelBindingHash(chain.getFirst()));
    } catch (NoSuchAlgorithmException | CertificateEncodingException _) {
      return Optional.empty();
    }
  }

  private static List<X509Certificate> chain(String pem)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> chain = new ArrayList<>();
    for (Object block : blocks(pem)) {
      if (block instanceof X509CertificateHolder certificate) {
        chain.add(new JcaX509CertificateConverter().getCertificate(certificate));
      }
    }
    if (chain.isEmpty()) {
      throw unusable("its file holds no PEM certificate");
    }
    return chain;
  }

  private static PrivateKey key(String pem) throws IOException {
    for (Object block : blocks(pem)) {
      if ((block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block)
          instanceof PrivateKeyInfo key) {
        return new JcaPEMKeyConverter().getPrivateKey(key);
      }
    }
    throw unusable("the key's file holds no unencrypted PEM key");
  }

  private static List<Object> blocks(String pem) throws IOException {
    List<Object> blocks = new ArrayList<>();
    try (var parser = new PEMParser(new StringReader(pem))) {
      for (Object block; (block = parser.readObject()) != null; ) {
        blocks.add(block);
      }
    }
    return blocks;
  }

  private static void checkValid(X509Certificate certificate, Instant now) {
    Instant from = certificate.getNotBefore().toInstant();
    Instant until = certificate.getNotAfter().toInstant();
    if (now.isAfter(until)) {
      throw unusable(certificate.getSubjectX500Principal() + " expired at " + until);
    }
    if (now.isBefore(from)) {
      throw unusable(certificate.getSubjectX500Principal() + " is not valid before " + from);
    }
  }

  private static boolean isKeyOf(X509Certificate certificate, PrivateKey key)
      throws GeneralSecurityException {
    if (!key.getAlgorithm().equals(certificate.getPublicKey().getAlgorithm())) {
      return false;
    }
    if (key instanceof RSAKey rsa) {
      return rsa.getModulus().equals(((RSAKey) certificate.getPublicKey()).getModulus());
    }
    Signature signature =
        Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : key.getAlgorithm());
    signature.initSign(key);
    signature.update(certificate.getEncoded());
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    signature.update(certificate.getEncoded());
    return signature.verify(signed);
  }

  private static SqlException unusable(String why) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "cannot use the TLS certificate: " + why);
  }
}
