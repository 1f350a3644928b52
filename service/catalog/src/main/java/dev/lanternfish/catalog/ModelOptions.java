package dev.lanternfish.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.google.common.base.Splitter;
import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.attachment.Medium;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.core.model.Prices;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.gateway.Providers;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/** Turns the options of CREATE MODEL into a model. */
final class ModelOptions {
  private static final Duration DEFAULT_CACHE_TTL = Duration.ofDays(30);
  private static final int MAX_PACK_ROWS = 100;
  private static final int MAX_TEMPERATURE = 2;
  private static final List<String> CHAT_ONLY =
      List.of(
          "temperature",
          "max_output_tokens",
          "pack_rows",
          "structured_output",
          "system_message",
          "thought_end",
          "vouch_for",
          "served_as",
          "guardrails",
          "fuse_questions",
          "logprobs",
          "long_prompt_tokens",
          "reuse_answers");

  private ModelOptions() {}

  /**
   * These options are off by default. Only the first two have a measured gain, or a journal entry.
   *
   * <ul>
   *   <li>{@code pack_rows} gives up to that many times the rows on a quota of requests. With 16,
   *       and a proxy, a job made 0.025 calls a row. It is off, since a model can swap the answers
   *       in a pack. Turn it on for short texts where requests are the limit. See
   *       journal/checked-packing.md and docs/internals/benchmarks.md.
   *   <li>{@code fuse_questions} bills a text once for all that a row asks about it. Five questions
   *       on 4 kB took a fifth of the requests, and a quarter of the input tokens. It is off, since
   *       a model may answer differently when asked several things. Turn it on for long texts,
   *       after comparing its answers on a sample. See journal/fused-questions.md.
   *   <li>{@code logprobs} gives {@code ai_confidence}. It is off, since many models refuse the
   *       field. Turn it on to find doubtful rows. See journal/confidence.md.
   *   <li>{@code fallback_gateway} keeps work going in an outage. It is off, since it needs a
   *       second gateway that serves the same model. Set it where there is one.
   *   <li>{@code share_answers}, as a role or {@code 'all'}, lets users pay once for the same
   *       answer. It is off, since they can then confirm a guess at each other's texts. Name a role
   *       whose members may read the same tables. See journal/whose-answers.md.
   *   <li>{@code structured_output = 'prompt'} reaches a model that mishandles schemas. It is off,
   *       since more answers then miss their shape. Turn it on for such a model.
   *   <li>{@code parameters} and {@code max_output_tokens} pass a provider's own options and
   *       replace the functions' caps. They are off, since those suit most models. Set them for one
   *       that needs more, or whose answers are cut off.
   *   <li>{@code max_input_bytes} lets a statement end at a gateway that refuses long texts without
   *       saying why. It is off, since only the administrator knows the limit. Set it when an error
   *       names it. See journal/bugs/fixed/Z90-errors-for-all-long-texts.md.
   *   <li>A {@code temperature} above 0 gives each row a random answer of its own. It is off, since
   *       no answer is then reused. Raise it where answers should vary.
   * </ul>
   */
  static Model parse(ModelEntry entry, CatalogView catalog) {
    var given = new Options("model", entry.options());
    Pool pool = PoolOptions.parse(entry, given, catalog);
    Model.Kind kind = constant(given, "kind", Model.Kind.CHAT);
    Double temperature =
        given
            .optional("temperature", ModelOptions::temperature)
            .orElse(Optional.of(0.0))
            .orElse(null);
    var model =
        new Model(
            entry.name(),
            pool,
            kind,
            given.optional("served_as", ModelOptions::names).orElse(List.of()),
            given.optional("guardrails", ModelOptions::names).orElse(List.of()),
            temperature,
            given.optional("parameters", ModelOptions::parameters).orElse(Model.NO_PARAMETERS),
            given.optional("max_output_tokens", upTo(Integer.MAX_VALUE)).orElse(0),
            given.optional("max_input_bytes", upTo(Integer.MAX_VALUE)).orElse(0),
            given.optional("pack_rows", upTo(MAX_PACK_ROWS)).orElse(1),
            constant(given, "structured_output", Model.StructuredOutput.SCHEMA),
            given.optional("system_message", Quantities::flag).orElse(true),
            given.optional("thought_end", ModelOptions::thoughtEnd).orElse(null),
            given.optional("vouch_for", ModelOptions::media).orElse(List.of()),
            given
                .optional("reuse_answers", Quantities::flag)
                .orElse(temperature == null || temperature == 0),
            sharing(
                given.optional(ModelEntry.SHARE_ANSWERS, value -> value).orElse("user"), catalog),
            given
                .optional("cache_ttl", value -> Quantities.duration(value, ChronoUnit.SECONDS))
                .orElse(DEFAULT_CACHE_TTL),
            entry.cacheGeneration(),
            null,
            entry.origin(),
            entry.lifetime() instanceof AnswerLifetime changed ? changed.usableSinceMillis() : 0,
            given.optional("fuse_questions", Quantities::flag).orElse(false),
            given.optional("logprobs", Quantities::flag).orElse(false));
    given.rejectUnknown();
    for (String option : CHAT_ONLY) {
      if (kind != Model.Kind.CHAT && entry.options().containsKey(option)) {
        throw invalid(
            "the option \""
                + option
                + "\" does not apply to "
                + (kind == Model.Kind.EMBEDDING ? "an embedding model" : "a transcription model"));
      }
    }
    checkFusing(model);
    checkLongPrompts(entry, model);
    if (model.logprobs() && model.packRows() > 1) {
      throw SqlException.unsupported("logprobs with pack_rows");
    }
    model.pool().routes().forEach(route -> checkApi(model, route.gateway()));
    return model;
  }

  private static void checkLongPrompts(ModelEntry entry, Model model) {
    if ((entry.options().containsKey("long_input_price")
            || entry.options().containsKey("long_output_price"))
        && !entry.options().containsKey("long_prompt_tokens")) {
      throw invalid("long_input_price and long_output_price need long_prompt_tokens");
    }
    for (Route route : model.pool().routes()) {
      Prices usual = route.prices();
      Prices dearer = usual.forPrompt(Long.MAX_VALUE);
      if (dearer.input() < usual.input() || dearer.output() < usual.output()) {
        throw invalid("a long prompt's prices must not be below the others");
      }
    }
  }

  private static void checkFusing(Model model) {
    if (!model.fuseQuestions()) {
      return;
    }
    if (model.packRows() > 1) {
      throw SqlException.unsupported("fuse_questions with pack_rows");
    }
    if (!model.reuseAnswers()) {
      throw SqlException.unsupported("fuse_questions with random answers");
    }
    if (model.structuredOutput() == Model.StructuredOutput.PROMPT) {
      throw SqlException.unsupported("fuse_questions with structured_output = 'prompt'");
    }
  }

  private static void checkApi(Model model, Gateway gateway) {
    if (model.kind() != Model.Kind.CHAT && gateway.api() == Gateway.Api.ANTHROPIC) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "model \"%s\" needs %ss, which the API of gateway \"%s\" does not have"
              .formatted(
                  model.name(), model.kind().name().toLowerCase(Locale.ROOT), gateway.name()));
    }
    if (model.logprobs() && gateway.api() == Gateway.Api.ANTHROPIC) {
      throw SqlException.unsupported("logprobs with Anthropic's API");
    }
    for (var field : Json.read(model.parameters().getBytes(UTF_8), JsonNode.class).properties()) {
      if (Providers.create().reserves(gateway.api(), field.getKey())
          || (model.logprobs() && field.getKey().endsWith("logprobs"))) {
        throw invalid(
            "invalid parameters for model \"%s\": requests set \"%s\" themselves"
                .formatted(model.name(), field.getKey()));
      }
    }
  }

  private static <E extends Enum<E>> E constant(Options given, String name, E otherwise) {
    return given
        .optional(name, value -> Quantities.constant(value, otherwise.getDeclaringClass()))
        .orElse(otherwise);
  }

  private static Model.Sharing sharing(String value, CatalogView catalog) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "all" -> Model.Sharing.ALL;
      case "user" -> Model.Sharing.USER;
      default ->
          catalog
              .get(Keyspace.ROLES, value)
              .map(role -> Model.Sharing.ofRole(role.id()))
              .orElseThrow(
                  () ->
                      invalid(
                          "share_answers must be 'user', 'all' or a role, and role \"%s\" does not exist"
                              .formatted(value)));
    };
  }

  private static Optional<Double> temperature(String value) {
    if (value.equalsIgnoreCase("unset")) {
      return Optional.empty();
    }
    double temperature = Quantities.amount(value);
    checkArgument(
        temperature <= MAX_TEMPERATURE,
        "expected a number from 0 to %s, or 'unset'",
        MAX_TEMPERATURE);
    return Optional.of(temperature);
  }

  private static String thoughtEnd(String value) {
    checkArgument(!value.isBlank(), "expected 'none', or a marker such as '</think>'");
    return value.strip().equalsIgnoreCase("none") ? "" : value.strip();
  }

  private static List<Medium> media(String value) {
    return Splitter.on(',')
        .trimResults()
        .splitToStream(value)
        .map(name -> Quantities.constant(name, Medium.class))
        .distinct()
        .sorted()
        .toList();
  }

  /** In one spelling, since the parameters are part of each answer's key. */
  private static String parameters(String value) {
    try {
      JsonNode fields =
          Json.MAPPER.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(value);
      checkArgument(fields.isObject(), "expected a JSON object");
      String sorted =
          Json.MAPPER
              .writer()
              .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
              .writeValueAsString(fields);
      // No request can hold half of a surrogate pair.
      return new String(sorted.getBytes(UTF_8), UTF_8);
    } catch (JsonProcessingException _) {
      throw new IllegalArgumentException("expected a JSON object");
    }
  }

  private static List<String> names(String value) {
    List<String> names = Splitter.on(',').trimResults().splitToList(value);
    checkArgument(!names.contains(""), "expected names of models, with commas between them");
    return names;
  }

  private static Function<String, Integer> upTo(int max) {
    return value -> (int) Quantities.integer(value, 1, max);
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
