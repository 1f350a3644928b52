package dev.lanternfish.gateway.http;

import io.netty.util.AsciiString;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Where a POST goes and the key that it carries. Not a record, so that no toString shows the key.
 */
public final class Target {
  final AsciiString scheme;
  final AsciiString authority;
  final AsciiString path;
  final @Nullable AsciiString authorization;

  /** The base URL's query, such as Azure's api-version, is kept. */
  public Target(URI base, String operation, @Nullable String apiKey) {
    URI ascii = URI.create(base.toASCIIString());
    String query = ascii.getRawQuery() == null ? "" : "?" + ascii.getRawQuery();
    scheme = AsciiString.of(ascii.getScheme()).toLowerCase();
    authority =
        AsciiString.of(ascii.getHost() + (ascii.getPort() < 0 ? "" : ":" + ascii.getPort()));
    path = AsciiString.of(ascii.getRawPath().replaceFirst("/+$", "") + "/" + operation + query);
    authorization = apiKey == null ? null : AsciiString.of("Bearer " + apiKey);
  }
}
