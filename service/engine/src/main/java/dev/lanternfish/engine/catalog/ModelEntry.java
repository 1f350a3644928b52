package dev.lanternfish.engine.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.engine.settings.Options;
import dev.lanternfish.engine.settings.Quantities;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/**
 * A model as it was defined. Its gateway is looked up each time it is used.
 *
 * @param position among the models, in order of creation
 */
public record ModelEntry(
    String name, Map<String, String> options, long position, long cacheGeneration, Access access) {
  private static final Duration DEFAULT_CACHE_TTL = Duration.ofDays(30);
  private static final int MAX_PACK_ROWS = 100;
  private static final int MAX_TEMPERATURE = 2;

  /** Checks the options, and joins the model with its gateway. */
  public Model resolve(Draft catalog) {
    var given = new Options("model", options);
    String gateway = given.required("gateway", Function.identity());
    Model.Kind kind = given.optional("kind", ModelEntry::kind).orElse(Model.Kind.CHAT);
    var model =
        new Model(
            name,
            catalog.require(Keyspace.GATEWAYS, gateway),
            kind,
            given.optional("name", ModelEntry::remoteName).orElse(name),
            given.optional("input_price", Quantities::amount).orElse(0.0),
            given.optional("output_price", Quantities::amount).orElse(0.0),
            given.optional("temperature", ModelEntry::temperature).orElse(0.0),
            given.optional("max_output_tokens", upTo(Integer.MAX_VALUE)).orElse(0),
            given.optional("pack_rows", upTo(MAX_PACK_ROWS)).orElse(1),
            given
                .optional("cache_ttl", value -> Quantities.duration(value, ChronoUnit.SECONDS))
                .orElse(DEFAULT_CACHE_TTL),
            cacheGeneration);
    given.rejectUnknown();
    for (String chatOnly : List.of("temperature", "max_output_tokens", "pack_rows")) {
      if (kind == Model.Kind.EMBEDDING && options.containsKey(chatOnly)) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "the option \"" + chatOnly + "\" does not apply to an embedding model");
      }
    }
    return model;
  }

  public ModelEntry withOptions(Map<String, String> changed) {
    return new ModelEntry(name, changed, position, cacheGeneration, access);
  }

  public ModelEntry withCacheGeneration(long generation) {
    return new ModelEntry(name, options, position, generation, access);
  }

  public ModelEntry withAccess(Access changed) {
    return new ModelEntry(name, options, position, cacheGeneration, changed);
  }

  private static Model.Kind kind(String value) {
    return Model.Kind.valueOf(
        Quantities.choice(value, "chat", "embedding").toUpperCase(Locale.ROOT));
  }

  private static String remoteName(String value) {
    checkArgument(!value.isBlank(), "expected the gateway's name for the model");
    return value;
  }

  private static double temperature(String value) {
    double temperature = Quantities.amount(value);
    checkArgument(
        temperature <= MAX_TEMPERATURE, "expected a number from 0 to %s", MAX_TEMPERATURE);
    return temperature;
  }

  private static Function<String, Integer> upTo(int max) {
    return value -> (int) Quantities.integer(value, 1, max);
  }
}
