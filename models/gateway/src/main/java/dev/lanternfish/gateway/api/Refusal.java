package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.api.Phrases.Meaning;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A reply that holds no answer. Its {@link Phrases} choose a remedy or a better message, and where
 * they are unknown the caller finds out by experiment. The gateway's message can quote the row or
 * the key, so it is in no error made here.
 */
final class Refusal {
  private static final int MAX_MESSAGE_CHARACTERS = 2000;
  private static final int MAX_DETAIL_CHARACTERS = 400;
  private static final Pattern CODE = Pattern.compile("(?!None$)[A-Za-z_.]{1,48}");
  private static final Pattern LIKE_A_KEY =
      Pattern.compile("\\bsk-\\S+|Bearer \\S+|(?=[\\w-]*\\d)[\\w+/=-]{32,}");
  private static final Pattern STATED_LIMIT = Pattern.compile("(?:at most|max)\\D{0,40}(\\d{1,6})");
  private static final Pattern LIMIT_AND_REQUESTED =
      Pattern.compile("limit (\\d{1,12}), requested (\\d{1,12})");

  private final Model model;
  private final Reply reply;
  private final boolean isError;
  private final int status;
  private final String summary;
  private final String kind;
  private final String words;
  private final String message;
  private final Duration retryAfter;
  private final TokenUsage usage;

  Refusal(Model model, Reply reply, long estimatedInput) {
    this.model = model;
    this.reply = reply;
    JsonNode body = Bodies.parse(reply.body());
    JsonNode error = error(body);
    isError =
        reply.status() != 200 || error != body || body.path("object").asText().equals("error");
    String code = error.path("code").asText("");
    String type = error.path("type").asText("");
    String param = error.path("param").asText("");
    JsonNode said = error.has("detail") ? error.path("detail") : error.path("message");
    message =
        Ascii.truncate(
            error.isTextual() ? error.textValue() : said.asText(""), MAX_MESSAGE_CHARACTERS, "");
    kind =
        code
            + " "
            + type
            + " "
            + error.at("/details/error_code").asText("")
            + " "
            + String.join(" ", error.path("details").findValuesAsText("reason"));
    words =
        Ascii.truncate(kind + " " + param + " " + message, 2 * MAX_MESSAGE_CHARACTERS, "")
            .toLowerCase(Locale.ROOT);
    status = reply.status() == 200 ? statusInside(error) : reply.status();
    summary = "HTTP " + status + quote(CODE.matcher(code).matches() ? code : type) + quote(param);
    retryAfter = reply.retryAfter().isZero() ? retryDelay(error) : reply.retryAfter();
    Gateway.Api api = model.gateway().api();
    TokenUsage stated = usage(api, reply.body(), 0, 0);
    usage =
        stated.inputTokens() + stated.outputTokens() == 0
            ? TokenUsage.NONE
            : usage(api, reply.body(), estimatedInput, 0);
  }

  /** What any reply says that it cost, whether or not it holds an answer. */
  static TokenUsage usage(Gateway.Api api, byte[] body, long estimatedInput, long estimatedOutput) {
    return switch (api) {
      case OPENAI -> OpenAiChat.usage(body, estimatedInput, estimatedOutput);
      case ANTHROPIC -> AnthropicMessages.usage(body, estimatedInput, estimatedOutput);
    };
  }

  TokenUsage usage() {
    return usage;
  }

  /** Google names its wait in the body, as in {@code "retryDelay": "37s"}. */
  private static Duration retryDelay(JsonNode error) {
    String delay = error.path("details").findPath("retryDelay").asText();
    Double seconds = Doubles.tryParse(CharMatcher.is('s').trimTrailingFrom(delay));
    return seconds == null ? Duration.ZERO : Reply.boundedWait((long) (seconds * 1000));
  }

  /** Older vLLM has the fields at the top, Google a list of errors, and a proxy no JSON at all. */
  private static JsonNode error(JsonNode body) {
    for (JsonNode holder : new JsonNode[] {body, body.path(0), body.at("/choices/0")}) {
      if (holder.hasNonNull("error")) {
        return holder.get("error");
      }
    }
    return body;
  }

  /** A router that has sent its 200 before the provider failed puts the status in the body. */
  private int statusInside(JsonNode error) {
    int status = error.path("code").asInt(error.path("status").asInt());
    if (status >= 400 && status < 600) {
      return status;
    }
    return kind.contains("rate_limit") ? 429 : 502;
  }

  boolean isAboutCapField() {
    return isAbout(Meaning.CAP_FIELD);
  }

  boolean isAboutSchema() {
    return isAbout(Meaning.SCHEMA) && !says(Meaning.SCHEMA_END);
  }

  boolean isAboutCacheMarks() {
    return isAbout(Meaning.CACHE_MARKS);
  }

  boolean isAboutCacheKey() {
    return isBadRequest() && words.contains("prompt_cache_key");
  }

  boolean isAboutFlex() {
    return isAbout(Meaning.FLEX_TIER);
  }

  /** A validator may name the field anywhere in its reply, and give no message. */
  boolean isAboutStore() {
    int length = Math.min(reply.body().length, MAX_MESSAGE_CHARACTERS);
    return isBadRequest()
        && !says(Meaning.TOO_LONG)
        && !says(Meaning.FILTERED)
        && Meaning.STORE_FIELD.isIn(new String(reply.body(), 0, length, UTF_8));
  }

  boolean isAboutEncoding() {
    return (isBadRequest() || status == 500) && says(Meaning.ENCODING);
  }

  private boolean isAbout(Meaning part) {
    return isBadRequest() && says(part) && !says(Meaning.TOO_LONG);
  }

  private boolean says(Meaning meaning) {
    return meaning.isIn(words);
  }

  boolean isBadRequest() {
    return status == 400 || status == 422;
  }

  Outcome outcome() {
    if (!isError) {
      return new Outcome.Transient("the reply is malformed", usage);
    }
    if (says(Meaning.RATE_LIMIT)) {
      // Any other error may be quoting the row, which must not then wait for ever.
      return status == 429 ? throttled() : passing(true);
    }
    if (status == 402 && !retryAfter.isZero() && !Meaning.NO_CREDIT_CODE.isIn(kind)) {
      // A limit on the spending in flight, which passes.
      return passing();
    }
    if (status == 402
        || Meaning.NO_CREDIT_CODE.isIn(kind)
        || (status == 400 && Meaning.UNPAID_REQUEST.isIn(message))
        || (status == 429 && says(Meaning.SPENT_LIMIT) && !words.contains("token"))) {
      return new Outcome.Fatal(error("has no credit left", ""), detail(), true, usage);
    }
    if (status == 401 || ((status == 400 || status == 429) && says(Meaning.BAD_KEY))) {
      return new Outcome.Fatal(error("refused the API key", ""), "", false, usage);
    }
    return switch (status) {
      case 429 -> mayNeverFit() ? new Outcome.Oversized(retryAfter, usage) : throttled();
      case 403, 406, 451 -> new Outcome.Unexplained(error("denied access", ""), detail(), usage);
      case 404 -> fatal("does not know the model \"" + model.remoteName() + "\" or the URL's path");
      case 413 -> badInput(Reason.INPUT_TOO_LONG, "the input is too long for the gateway");
      case 400, 422 -> badRequest();
      case 408, 409, 425, 499 -> passing();
      // llama.cpp answers 500 to an input that is larger than its batch.
      case 500 -> isTooLong() ? tooLong() : passing();
      default -> status > 501 ? passing() : fatal("cannot serve the request");
    };
  }

  /** OpenAI also calls a request too large while others have used up the limit. */
  private boolean mayNeverFit() {
    Matcher tokens = LIMIT_AND_REQUESTED.matcher(words);
    return says(Meaning.OVERSIZED)
        && (!tokens.find() || Long.parseLong(tokens.group(2)) > Long.parseLong(tokens.group(1)));
  }

  private boolean isTooLong() {
    return says(Meaning.TOO_LONG) || says(Meaning.CROWDED);
  }

  private Outcome badRequest() {
    if (says(Meaning.TOO_MANY_INPUTS)) {
      Matcher most = STATED_LIMIT.matcher(words);
      return new Outcome.TooManyInputs(most.find() ? Integer.parseInt(most.group(1)) : 0, usage);
    }
    if (isTooLong()) {
      return tooLong();
    }
    if (says(Meaning.FILTERED)) {
      return badInput(Reason.FILTERED, "the gateway filtered the input");
    }
    if (says(Meaning.SCHEMA_END)) {
      return new Outcome.BadInput(Result.Failure.SCHEMA_NOT_MET, false, usage);
    }
    return says(Meaning.WRONG_FOR_ALL)
        ? new Outcome.Fatal(error("does not support the request", advice()), detail(), false, usage)
        : new Outcome.Unexplained(error("rejected the request", advice()), detail(), usage);
  }

  private String advice() {
    if (words.contains("temperature") && model.temperature() != null) {
      return "; try the model option temperature = 'unset'";
    }
    return says(Meaning.SYSTEM_MESSAGE) && model.systemMessage()
        ? "; try the model option system_message = 'off'"
        : "";
  }

  private Outcome throttled() {
    return new Outcome.Throttled(retryAfter, detail(), usage);
  }

  private Outcome passing() {
    return passing(status == 503 || status == 529);
  }

  private Outcome passing(boolean overloaded) {
    return reply.noRetry()
        ? new Outcome.Unexplained(error("failed and asked for no retry", ""), detail(), usage)
        : new Outcome.Transient(summary, retryAfter, overloaded, usage, detail());
  }

  private Outcome tooLong() {
    return badInput(Reason.INPUT_TOO_LONG, "the input is too long for the model");
  }

  private Outcome badInput(Reason reason, String what) {
    return new Outcome.BadInput(
        new Result.Failure(reason, what + " (" + summary + ")"),
        status == 500 && says(Meaning.CROWDED),
        usage);
  }

  private Outcome fatal(String what) {
    return new Outcome.Fatal(error(what, ""), detail(), false, usage);
  }

  private SqlException error(String what, String advice) {
    return new SqlException(
        SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
        "gateway \"%s\" %s (%s)%s".formatted(model.gateway().name(), what, summary, advice));
  }

  private String detail() {
    String masked = LIKE_A_KEY.matcher(message).replaceAll("***");
    return Ascii.truncate(
        CharMatcher.javaIsoControl().replaceFrom(masked, ' '), MAX_DETAIL_CHARACTERS, "...");
  }

  private static String quote(String code) {
    return CODE.matcher(code).matches() ? " " + code : "";
  }
}
