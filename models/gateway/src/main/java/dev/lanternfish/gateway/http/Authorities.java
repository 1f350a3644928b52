package dev.lanternfish.gateway.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.net.Transport;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The TLS of gateways. While a file of authorities is being replaced, the last ones are trusted.
 */
final class Authorities {
  private static final int MAX_FILE_BYTES = 4 << 20;

  private record Use(
      String gateway, long placedAtMillis, Gateway.Http http, @Nullable String file) {}

  private record Trusted(String pem, SslContext tls) {}

  /** For the whole node, since an idle gateway's connections are dropped. */
  private static final Map<Use, Trusted> LAST = new ConcurrentHashMap<>();

  private Authorities() {}

  static SslContext of(Gateway gateway) throws Connector.Unusable {
    String file = gateway.caFile();
    var use = new Use(gateway.name(), gateway.placedAtMillis(), gateway.http(), file);
    // Java's own authorities may have changed too, and nothing shows that.
    Trusted last = file == null ? null : LAST.get(use);
    try {
      String pem = file == null ? "" : read(Path.of(file));
      if (last == null || !last.pem().equals(pem)) {
        last = new Trusted(pem, trusting(pem, gateway.http()));
        LAST.put(use, last);
      }
    } catch (IllegalArgumentException | IOException e) {
      if (last == null) {
        throw new Connector.Unusable(
            file == null
                ? "TLS is not available: " + Transport.reason(e)
                : "a worker's file " + file + " holds no PEM certificate");
      }
    }
    return last.tls();
  }

  private static String read(Path file) throws IOException {
    checkArgument(Files.isRegularFile(file));
    try (InputStream in = Files.newInputStream(file)) {
      String pem = new String(in.readNBytes(MAX_FILE_BYTES), ISO_8859_1);
      checkArgument(pem.lastIndexOf("-----END") > pem.lastIndexOf("-----BEGIN"), "it is cut short");
      return pem;
    }
  }

  private static SslContext trusting(String pem, Gateway.Http http) throws IOException {
    SslContextBuilder tls = SslContextBuilder.forClient();
    if (!pem.isEmpty()) {
      tls.trustManager(new ByteArrayInputStream(pem.getBytes(ISO_8859_1)));
    }
    return tls.sslProvider(SslProvider.JDK)
        .endpointIdentificationAlgorithm("HTTPS")
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                http == Gateway.Http.HTTP_1_1
                    ? List.of(ApplicationProtocolNames.HTTP_1_1)
                    : List.of(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1)))
        .build();
  }
}
