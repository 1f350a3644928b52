package dev.lanternfish.catalog.settings;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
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

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
