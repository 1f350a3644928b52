package dev.lanternfish.tables.postgres;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a database. It holds no secret, and so may be stored.
 *
 * @param catalog our name for it
 * @param connections the most that one scan reads through
 */
public record PostgresServer(
    String catalog, URI uri, @Nullable String passwordEnv, int connections) {
  /** The driver has others, which load classes or hold passwords. */
  private static final Set<String> PARAMETERS = Set.of("sslmode", "sslrootcert");

  private static final Set<String> THIS_MACHINE = Set.of("localhost", "127.0.0.1", "[::1]");
  private static final List<String> SSL_MODES =
      List.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full");

  /** Throws an {@link IllegalArgumentException} that does not repeat the text. */
  public static URI parseUri(String text) {
    String expected = "expected a URI such as postgresql://user@host:5432/database";
    try {
      var uri = new URI(text);
      checkArgument(
          "postgresql".equals(uri.getScheme()) || "postgres".equals(uri.getScheme()), expected);
      checkArgument(uri.getHost() != null && uri.getPort() <= 65_535, expected);
      checkArgument(uri.getUserInfo() != null && !uri.getUserInfo().isEmpty(), expected);
      checkArgument(
          !uri.getRawUserInfo().contains(":"), "a URI may hold no password: use password_env");
      checkArgument(uri.getPath().length() > 1 && uri.getFragment() == null, expected);
      checkArgument(
          PARAMETERS.containsAll(parameters(uri).keySet()),
          "its only parameters are sslmode and sslrootcert");
      checkTls(security(uri));
      return uri;
    } catch (URISyntaxException _) {
      throw new IllegalArgumentException(expected);
    }
  }

  /** In other modes the driver ignores the certificate, even in require, where psql checks it. */
  private static void checkTls(Map<String, String> parameters) {
    String mode = parameters.getOrDefault("sslmode", "prefer");
    checkArgument(
        SSL_MODES.contains(mode), "sslmode must be one of %s", String.join(", ", SSL_MODES));
    checkArgument(
        mode.startsWith("verify-") || !parameters.containsKey("sslrootcert"),
        "sslrootcert needs sslmode=verify-full or verify-ca");
  }

  /** The parameters with their defaults. A server on another machine must prove its name. */
  static Map<String, String> security(URI uri) {
    Map<String, String> given = parameters(uri);
    if (!THIS_MACHINE.contains(uri.getHost())) {
      given.putIfAbsent("sslmode", "verify-full");
    }
    return given;
  }

  private static Map<String, String> parameters(URI uri) {
    Map<String, String> found = new HashMap<>();
    for (String pair :
        Splitter.on('&').omitEmptyStrings().split(Strings.nullToEmpty(uri.getQuery()))) {
      String[] parts = pair.split("=", 2);
      checkArgument(parts.length == 2, "a parameter needs a value");
      found.put(parts[0], parts[1]);
    }
    return found;
  }
}
