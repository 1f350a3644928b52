package dev.lanternfish.gateway.provider;

import dev.lanternfish.core.model.Model;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Who a reply says has written it.
 *
 * @param name the model that it names, or empty
 * @param countsNothing whether it says that it used no tokens, as a guardrail's notice does
 */
public record Signature(String name, boolean countsNothing) {
  public static final Signature NONE = new Signature("", false);

  /** As in {@code openai/gpt-4o} and {@code us.anthropic.claude-3}. */
  private static final Pattern PROVIDER = Pattern.compile("^(.*/)?([a-z]+\\.(?=[a-z]+[-.]))*");

  private static final Pattern DATE =
      Pattern.compile("[-_@:](20\\d\\d-?\\d\\d-?\\d\\d|\\d{4}|latest)$");

  /** The name without a provider's prefix or a date, in which form names are compared. */
  public String stem() {
    return stem(name);
  }

  private static String stem(String name) {
    String bare = PROVIDER.matcher(name.strip().toLowerCase(Locale.ROOT)).replaceFirst("");
    return DATE.matcher(bare).replaceFirst("");
  }

  /** Whether it is declared to be a guardrail's. The model's own names never are. */
  public boolean isOfGuardrail(Model asked) {
    return !asked.guardrails().isEmpty()
        && !name.isEmpty()
        && !names(asked)
        && asked.guardrails().stream().map(Signature::stem).anyMatch(stem()::equals);
  }

  /** Whether it names the model that was asked for, or one that is declared to be that model. */
  public boolean names(Model asked) {
    if (name.equals(asked.remoteName())) {
      return !name.isEmpty();
    }
    String stem = stem();
    return !stem.isEmpty()
        && (stem.equals(stem(asked.remoteName()))
            || stem.equals(stem(asked.route().nameInBatches()))
            || stem.equals(stem(asked.pool().baseName()))
            || asked.servedAs().stream().map(Signature::stem).anyMatch(stem::equals));
  }
}
