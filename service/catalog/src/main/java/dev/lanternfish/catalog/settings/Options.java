package dev.lanternfish.catalog.settings;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The WITH options of a definition, read with errors that name the option. */
public final class Options {
  private final String subject;
  private final Map<String, String> given;
  private final Set<String> known = new LinkedHashSet<>();

  /**
   * @param subject what the options define, such as "gateway"
   */
  public Options(String subject, Map<String, String> given) {
    this.subject = subject;
    this.given = given;
  }

  /** The error leaves out the value, since a key pasted in the wrong place must not be echoed. */
  public <T> Optional<T> optional(String name, Function<String, T> parser) {
    known.add(name);
    try {
      return Optional.ofNullable(given.get(name)).map(parser);
    } catch (IllegalArgumentException e) {
      throw invalid(
          "invalid value for %s option \"%s\": %s".formatted(subject, name, e.getMessage()));
    }
  }

  public <T> T required(String name, Function<String, T> parser) {
    return optional(name, parser)
        .orElseThrow(() -> invalid("a %s needs the option \"%s\"".formatted(subject, name)));
  }

  /** Refuses any option that was given and never read. */
  public void rejectUnknown() {
    for (String name : given.keySet()) {
      if (!known.contains(name)) {
        throw invalid(
            "unknown %s option \"%s\"; the options are %s"
                .formatted(subject, name, String.join(", ", known)));
      }
    }
  }

  /**
   * Parses an HTTP address.
   *
   * @param keyOption where a key belongs, rather than in the address
   */
  public static URI url(String value, String keyOption) {
    String expected = "expected a URL such as https://host/v1";
    try {
      var url = new URI(value);
      checkArgument(url.getHost() != null && url.getPort() <= 65_535, expected);
      checkArgument("http".equals(url.getScheme()) || "https".equals(url.getScheme()), expected);
      checkArgument(url.getUserInfo() == null, "a URL may hold no key: use %s", keyOption);
      return url;
    } catch (URISyntaxException _) {
      throw new IllegalArgumentException(expected);
    }
  }

  public static String variableName(String value) {
    checkArgument(
        value.matches("[A-Za-z_]\\w*"), "expected the name of an environment variable, not a key");
    return value;
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
