package dev.lanternfish.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A reply that holds no answer. Its words choose a remedy or a better message, and where they are
 * unknown the caller finds out by experiment. The gateway's message can quote the row or the key,
 * so it is in no error made here.
 */
final class Refusal {
  private static final int MAX_MESSAGE_CHARACTERS = 2000;
  private static final int MAX_DETAIL_CHARACTERS = 400;
  private static final Pattern CODE = Pattern.compile("(?!None$)[A-Za-z_.]{1,48}");
  private static final Pattern LIKE_A_KEY =
      Pattern.compile("\\bsk-\\S+|Bearer \\S+|(?=[\\w-]*\\d)[\\w+/=-]{32,}");
  private static final Pattern NO_CREDIT =
      Pattern.compile(
          "insufficient_quota|budget_exceeded|credit_balance|billing_(hard_limit|error)|(spend|usage)_limit");
  private static final Pattern TOO_LONG =
      Pattern.compile(
          "context[_ ](length|size|window|limit)|max_tokens_per_request|string_above_max_length"
              + "|(input|prompt)( \\(\\d+ tokens\\))? is too (long|large)|longer than the m"
              + "|too many tokens|input_too_large|audio duration .{0,40}is longer than"
              + "|image (dimensions )?exceeds? (\\d|max)|maximum of \\d+ pdf pages");

  /** What llama.cpp tells every running request once they fill its context together. */
  private static final Pattern CROWDED = Pattern.compile("context size has been exceeded");

  private static final Pattern FILTERED =
      Pattern.compile("content[_ ](filter|policy|management)|invalid_prompt|was filtered");
  private static final Pattern TOO_MANY_INPUTS =
      Pattern.compile("too many inputs|maximum allowed batch size|in one batch");
  private static final Pattern STATED_LIMIT = Pattern.compile("(?:at most|max)\\D{0,40}(\\d{1,6})");

  /** Some gateways tell spent money from a rate limit or a bad request only in their message. */
  private static final Pattern NO_BUDGET =
      Pattern.compile(
          "(crossed|exceeded)[a-z ]{0,20}budget|budget[a-z ]{0,20}exceeded"
              + "|spend(ing)? (cap|limit)|monthly (api )?usage");

  /** Matched only at a message's start, since a 400 may go on to quote the row. */
  private static final Pattern UNPAID_REQUEST =
      Pattern.compile(
          "Your credit balance is too low|You have reached your specified [\\w ]*usage limit");

  private static final Pattern CAP_FIELD =
      Pattern.compile("unsupported.*max_tokens|max_tokens.*(not |un)supported");
  private static final Pattern SCHEMA =
      Pattern.compile("response[_ ]format|output_config\\.format|output format|schema|grammar");
  private static final Pattern CACHE_MARKS =
      Pattern.compile("prompt_cache|cache_control|prompt caching");
  private static final Pattern ENCODING = Pattern.compile("encoding_format|base64");
  private static final Pattern WRONG_FOR_ALL =
      Pattern.compile(
          "unsupported[_ ](parameter|value)|unknown_parameter|model_not_found|invalid model");
  private static final Pattern SYSTEM_MESSAGE =
      Pattern.compile("system.{0,3}(role|message|prompt|instruction)|role.*system|developer instr");

  private final Model model;
  private final Reply reply;
  private final boolean isError;
  private final int status;
  private final String summary;
  private final String kind;
  private final String words;
  private final String message;

  Refusal(Model model, Reply reply, JsonNode body) {
    this.model = model;
    this.reply = reply;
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
    kind = code + " " + type + " " + error.at("/details/error_code").asText("");
    words =
        Ascii.truncate(kind + " " + param + " " + message, 2 * MAX_MESSAGE_CHARACTERS, "")
            .toLowerCase(Locale.ROOT);
    status = reply.status() == 200 ? statusInside(error) : reply.status();
    summary = "HTTP " + status + quote(CODE.matcher(code).matches() ? code : type) + quote(param);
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
    return isBadRequest() && CAP_FIELD.matcher(words).find();
  }

  boolean isAboutSchema() {
    return isBadRequest() && SCHEMA.matcher(words).find() && !TOO_LONG.matcher(words).find();
  }

  boolean isAboutCacheMarks() {
    return isBadRequest() && CACHE_MARKS.matcher(words).find();
  }

  boolean isAboutFlex() {
    return isBadRequest() && words.contains("service_tier");
  }

  boolean isAboutEncoding() {
    return (isBadRequest() || status == 500) && ENCODING.matcher(words).find();
  }

  private boolean isBadRequest() {
    return status == 400 || status == 422;
  }

  Outcome outcome() {
    if (!isError) {
      return Bodies.MALFORMED;
    }
    if (status == 402 && !reply.retryAfter().isZero() && !NO_CREDIT.matcher(kind).find()) {
      // A limit on the spending in flight, which passes.
      return passing();
    }
    if (status == 402
        || NO_CREDIT.matcher(kind).find()
        || (status == 400 && UNPAID_REQUEST.matcher(message).lookingAt())
        || (status == 429 && NO_BUDGET.matcher(words).find() && !words.contains("token"))) {
      return new Outcome.Fatal(error("has no credit left", ""), detail(), true);
    }
    return switch (status) {
      case 429 ->
          words.contains("request too large")
              ? new Outcome.Oversized(reply.retryAfter())
              : new Outcome.Throttled(reply.retryAfter(), detail());
      case 401 -> new Outcome.Fatal(error("refused the API key", ""), "", false);
      case 403, 406, 451 -> new Outcome.Unexplained(error("denied access", ""), detail());
      case 404 -> fatal("does not know the model \"" + model.remoteName() + "\" or the URL's path");
      case 413 -> badInput(Reason.INPUT_TOO_LONG, "the input is too long for the gateway");
      case 400, 422 -> badRequest();
      case 408, 409, 425, 499 -> passing();
      // llama.cpp answers 500 to an input that is larger than its batch.
      case 500 -> TOO_LONG.matcher(words).find() ? tooLong() : passing();
      default -> status > 501 ? passing() : fatal("cannot serve the request");
    };
  }

  private Outcome badRequest() {
    if (TOO_MANY_INPUTS.matcher(words).find()) {
      Matcher most = STATED_LIMIT.matcher(words);
      return new Outcome.TooManyInputs(most.find() ? Integer.parseInt(most.group(1)) : 0);
    }
    if (TOO_LONG.matcher(words).find()) {
      return tooLong();
    }
    if (FILTERED.matcher(words).find()) {
      return badInput(Reason.FILTERED, "the gateway filtered the input");
    }
    return WRONG_FOR_ALL.matcher(words).find()
        ? new Outcome.Fatal(error("does not support the request", advice()), detail(), false)
        : new Outcome.Unexplained(error("rejected the request", advice()), detail());
  }

  private String advice() {
    if (words.contains("temperature") && model.temperature() != null) {
      return "; try the model option temperature = 'unset'";
    }
    return SYSTEM_MESSAGE.matcher(words).find() && model.systemMessage()
        ? "; try the model option system_message = 'off'"
        : "";
  }

  private Outcome passing() {
    return reply.noRetry()
        ? new Outcome.Unexplained(error("failed and asked for no retry", ""), detail())
        : new Outcome.Transient(
            summary, reply.retryAfter(), status == 503 || status == 529, TokenUsage.NONE, detail());
  }

  private Outcome tooLong() {
    return badInput(Reason.INPUT_TOO_LONG, "the input is too long for the model");
  }

  private Outcome badInput(Reason reason, String what) {
    return new Outcome.BadInput(
        new Result.Failure(reason, what + " (" + summary + ")"),
        status == 500 && CROWDED.matcher(words).find());
  }

  private Outcome fatal(String what) {
    return new Outcome.Fatal(error(what, ""), detail(), false);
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
