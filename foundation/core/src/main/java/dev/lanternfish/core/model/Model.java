package dev.lanternfish.core.model;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import dev.lanternfish.core.attachment.Medium;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A CREATE MODEL. Its pool says where requests go and what they cost. The rest says what is asked
 * and how answers are kept, and is the same on every route.
 *
 * @param servedAs the further names that its replies may give it; no part of an answer's key
 * @param guardrails the names under which a gateway answers with a notice, in place of the model
 * @param temperature null is not sent
 * @param parameters a JSON object, with sorted keys, whose fields are added to each request
 * @param maxOutputTokens 0 leaves the cap to each function
 * @param maxInputBytes a longer text fails its row unsent; 0 is no limit
 * @param packRows rows in one chat request; 1 does not pack
 * @param systemMessage whether the model takes one
 * @param thoughtEnd what stands between the model's thought and its answer: empty if its replies
 *     hold no thought, and null if that is not declared
 * @param vouchedFor the attachments that its gateways are declared to pass on, without a proof
 * @param reuseAnswers whether equal requests share an answer, or each row gets its own random
 *     answer
 * @param cacheGeneration part of every request's key; CLEAR MODEL CACHE changes it
 * @param common the model's own cache, if a materialized view has put another in its place
 * @param answersSinceMillis see {@link AnswerLifetime#usableSinceMillis}; not for a view's cache
 * @param fuseQuestions whether the questions that a row has about one text share a request
 * @param logprobs whether a label or a boolean is stored with the model's confidence in it
 */
public record Model(
    String name,
    Pool pool,
    Kind kind,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> servedAs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> guardrails,
    @Nullable Double temperature,
    String parameters,
    int maxOutputTokens,
    int maxInputBytes,
    int packRows,
    StructuredOutput structuredOutput,
    boolean systemMessage,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String thoughtEnd,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Medium> vouchedFor,
    boolean reuseAnswers,
    Sharing sharing,
    Duration cacheTtl,
    long cacheGeneration,
    @Nullable Cache common,
    Origin origin,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long answersSinceMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean fuseQuestions,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean logprobs) {
  public static final String NO_PARAMETERS = "{}";

  public enum Kind {
    CHAT,
    EMBEDDING,
    TRANSCRIPTION
  }

  /** How a typed answer is asked for. */
  public enum StructuredOutput {
    /** In the instruction, and by a schema that the gateway enforces. */
    SCHEMA,
    /** In the instruction alone. */
    PROMPT
  }

  /**
   * Who may use an answer that a user paid for: everyone, that user, or the members of a role.
   *
   * @param name is stored with open batches, and a role's is part of its answers' keys
   */
  public record Sharing(@JsonValue String name) {
    public static final Sharing ALL = new Sharing("ALL");
    public static final Sharing USER = new Sharing("USER");

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Sharing {}

    /** By the role's id, so that a later role of its name gets none of the answers. */
    public static Sharing ofRole(long id) {
      return new Sharing("role " + id);
    }
  }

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
        new Pool(
            name,
            0,
            remoteName,
            List.of(new Route(gateway, remoteName, Prices.of(inputPrice, outputPrice), false))),
        kind,
        List.of(),
        List.of(),
        temperature,
        NO_PARAMETERS,
        maxOutputTokens,
        0,
        packRows,
        StructuredOutput.SCHEMA,
        true,
        null,
        List.of(),
        temperature == 0,
        Sharing.ALL,
        cacheTtl,
        cacheGeneration,
        null,
        Origin.NONE,
        0,
        false,
        false);
  }

  /** The same model, with the same answers, as a request on that route sees it. */
  public Model via(Route route) {
    return route.equals(route())
        ? this
        : with(pool.startingWith(route), new Cache(cacheGeneration, cacheTtl), common);
  }

  /** The route that {@link #via} chose, or else the pool's first. */
  public Route route() {
    return pool.routes().getFirst();
  }

  public Gateway gateway() {
    return route().gateway();
  }

  public String remoteName() {
    return route().remoteName();
  }

  public Prices prices() {
    return route().prices();
  }

  public @Nullable Route fallback() {
    return pool.routes().stream().skip(1).filter(Route::fallback).findAny().orElse(null);
  }

  /** Whether its answers are those that a materialized view keeps. */
  public boolean isOfView() {
    return common != null;
  }

  /** The same model, which also keeps its answers in a cache of their own. */
  public Model keepingIn(Cache own) {
    return with(pool, own, new Cache(cacheGeneration, cacheTtl));
  }

  /** The reverse of {@link #keepingIn}. */
  public Model inCommon() {
    return with(pool, requireNonNull(common), null);
  }

  /** The same model, with one row in each request. */
  public Model unpacked() {
    return with(pool, new Cache(cacheGeneration, cacheTtl), common, 1, thoughtEnd);
  }

  /** The same model, whose replies are taken whole. */
  public Model withoutThoughtEnd() {
    return with(pool, new Cache(cacheGeneration, cacheTtl), common, packRows, "");
  }

  private Model with(Pool routes, Cache own, @Nullable Cache other) {
    return with(routes, own, other, packRows, thoughtEnd);
  }

  private Model with(
      Pool routes,
      Cache own,
      @Nullable Cache other,
      int rowsPerRequest,
      @Nullable String endOfThought) {
    return new Model(
        name,
        routes,
        kind,
        servedAs,
        guardrails,
        temperature,
        parameters,
        maxOutputTokens,
        maxInputBytes,
        rowsPerRequest,
        structuredOutput,
        systemMessage,
        endOfThought,
        vouchedFor,
        reuseAnswers,
        sharing,
        own.ttl(),
        own.generation(),
        other,
        origin,
        answersSinceMillis,
        fuseQuestions,
        logprobs);
  }

  /** Whether the answers of another definition of this model apply to this one. */
  public boolean sharesAnswersWith(Model other) {
    Question any = ModelFunction.COMPLETE.question(List.of());
    return Arrays.equals(AnswerIdentity.of(this, any), AnswerIdentity.of(other, any))
        && kind == other.kind
        && reuseAnswers == other.reuseAnswers
        && sharing.equals(other.sharing);
  }

  /** What {@code ai_source} calls its own answers. */
  public String source() {
    if (fuseQuestions) {
      return "fused";
    }
    return packRows > 1 ? "packed" : "model";
  }

  /** Whether a job with a deadline may send batches on this route. */
  public boolean hasBatches() {
    return !fuseQuestions && gateway().batching().batch();
  }

  /** Whether a job with a deadline may ask for the flex tier on this route. */
  public boolean hasFlexTier() {
    return kind == Kind.CHAT && gateway().batching().flex();
  }

  public double inputPrice() {
    return prices().input();
  }

  public double outputPrice() {
    return prices().output();
  }

  public double cost(long inputTokens, long outputTokens) {
    return cost(inputTokens, 0, outputTokens);
  }

  /** {@code cachedTokens} are part of {@code inputTokens}. */
  public double cost(long inputTokens, long cachedTokens, long outputTokens) {
    return prices().cost(inputTokens, cachedTokens, outputTokens);
  }
}
