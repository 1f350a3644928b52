package dev.lanternfish.core.model;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A CREATE MODEL.
 *
 * @param fallback serves the same model while {@code gateway} is down
 * @param remoteName the gateway's name for it
 * @param temperature null is not sent
 * @param parameters a JSON object, with sorted keys, whose fields are added to each request
 * @param maxOutputTokens 0 leaves the cap to each function
 * @param maxInputBytes a longer text fails its row unsent; 0 is no limit
 * @param packRows rows in one chat request; 1 does not pack
 * @param systemMessage whether the model takes one
 * @param reuseAnswers whether equal requests share an answer, or each row gets its own random
 *     answer
 * @param cacheGeneration part of every request's key; CLEAR MODEL CACHE changes it
 * @param common the model's own cache, if a materialized view has put another in its place
 */
public record Model(
    String name,
    Gateway gateway,
    @Nullable Gateway fallback,
    Kind kind,
    String remoteName,
    Prices prices,
    @Nullable Double temperature,
    String parameters,
    int maxOutputTokens,
    int maxInputBytes,
    int packRows,
    StructuredOutput structuredOutput,
    boolean systemMessage,
    boolean reuseAnswers,
    Sharing sharing,
    Duration cacheTtl,
    long cacheGeneration,
    @Nullable Cache common,
    Origin origin) {
  public static final String NO_PARAMETERS = "{}";

  public enum Kind {
    CHAT,
    EMBEDDING
  }

  /** How a typed answer is asked for. */
  public enum StructuredOutput {
    /** In the instruction, and by a schema that the gateway enforces. */
    SCHEMA,
    /** In the instruction alone. */
    PROMPT
  }

  /** Who may use an answer that a user paid for. */
  public enum Sharing {
    ALL,
    USER
  }

  /**
   * For a million tokens.
   *
   * @param stated false if they are zero only because nobody gave any
   */
  public record Prices(double input, double cachedInput, double output, boolean stated) {}

  public record Cache(long generation, Duration ttl) {}

  /**
   * What a model had in store format 1. The URL, output cap and generation were part of each
   * answer's key, and stay in its keys whatever the model's present options are. The pack's size
   * was not, so answers of that size keep their keys.
   */
  public record Origin(String url, int maxOutputTokens, int packRows, long generation) {
    public static final Origin NONE = ofNew(0);

    /** For a model that was made in a later format, with its first generation. */
    public static Origin ofNew(long generation) {
      return new Origin("", 0, 1, generation);
    }
  }

  /** With the defaults of CREATE MODEL for the other options. */
  public Model(
      String name,
      Gateway gateway,
      Kind kind,
      String remoteName,
      double inputPrice,
      double outputPrice,
      double temperature,
      int maxOutputTokens,
      int packRows,
      Duration cacheTtl,
      long cacheGeneration) {
    this(
        name,
        gateway,
        null,
        kind,
        remoteName,
        new Prices(inputPrice, inputPrice, outputPrice, inputPrice + outputPrice > 0),
        temperature,
        NO_PARAMETERS,
        maxOutputTokens,
        0,
        packRows,
        StructuredOutput.SCHEMA,
        true,
        temperature == 0,
        Sharing.ALL,
        cacheTtl,
        cacheGeneration,
        null,
        Origin.NONE);
  }

  /** The same model, with the same answers, behind its fallback gateway. */
  public Model onFallback() {
    return with(requireNonNull(fallback), null, new Cache(cacheGeneration, cacheTtl), common);
  }

  /** The same model, which also keeps its answers in a cache of their own. */
  public Model keepingIn(Cache own) {
    return with(gateway, fallback, own, new Cache(cacheGeneration, cacheTtl));
  }

  /** The reverse of {@link #keepingIn}. */
  public Model inCommon() {
    return with(gateway, fallback, requireNonNull(common), null);
  }

  private Model with(Gateway first, @Nullable Gateway second, Cache own, @Nullable Cache other) {
    return new Model(
        name,
        first,
        second,
        kind,
        remoteName,
        prices,
        temperature,
        parameters,
        maxOutputTokens,
        maxInputBytes,
        packRows,
        structuredOutput,
        systemMessage,
        reuseAnswers,
        sharing,
        own.ttl(),
        own.generation(),
        other,
        origin);
  }

  public double inputPrice() {
    return prices.input();
  }

  public double outputPrice() {
    return prices.output();
  }

  public double cost(long inputTokens, long outputTokens) {
    return cost(inputTokens, 0, outputTokens);
  }

  /** {@code cachedTokens} are part of {@code inputTokens}. */
  public double cost(long inputTokens, long cachedTokens, long outputTokens) {
    return ((inputTokens - cachedTokens) * prices.input()
            + cachedTokens * prices.cachedInput()
            + outputTokens * prices.output())
        / 1e6;
  }
}
