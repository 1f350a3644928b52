package dev.lanternfish.gateway.openai;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.http.Reply;
import java.io.IOException;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Sorts error replies into those of a row, of the statement, of the rate and of the moment. The
 * gateway's message is searched but never repeated, since it can quote the row or the key.
 */
final class Refusals {
  private static final Pattern CODE = Pattern.compile("[A-Za-z_.]{1,48}");
  private static final Pattern NO_CREDIT =
      Pattern.compile("insufficient_quota|budget_exceeded|credit_balance|billing_hard_limit");
  private static final Pattern TOO_LONG =
      Pattern.compile(
          "context[_ ](length|size|window|limit)|max_tokens_per_request|string_above_max_length"
              + "|(input|prompt) is too (long|large)|longer than the m|too many tokens");
  private static final Pattern FILTERED =
      Pattern.compile("content[_ ](filter|policy|management)|invalid_prompt|was filtered");
  private static final Pattern TOO_MANY_INPUTS =
      Pattern.compile("too many inputs|maximum allowed batch size");
  private static final Pattern UNSUPPORTED = Pattern.compile("unsupported[_ ]parameter");
  private static final Pattern WRONG_FOR_ALL =
      Pattern.compile(
          "unsupported[_ ](parameter|value)|unknown_parameter|model_not_found|response_format"
              + "|invalid schema|invalid model");

  private final Model model;
  private final Reply reply;
  private final String summary;
  private final String kind;
  private final String words;

  private Refusals(Model model, Reply reply) {
    this.model = model;
    this.reply = reply;
    JsonNode error = error(reply.body());
    String code = error.path("code").asText("");
    String type = error.path("type").asText("");
    String param = error.path("param").asText("");
    String message = error.isTextual() ? error.textValue() : error.path("message").asText("");
    kind = code + " " + type;
    words = String.join(" ", kind, param, message).toLowerCase(Locale.ROOT);
    summary =
        "HTTP " + reply.status() + quote(CODE.matcher(code).matches() ? code : type) + quote(param);
  }

  static Outcome sort(Model model, Reply reply) {
    return new Refusals(model, reply).sort();
  }

  private Outcome sort() {
    int status = reply.status();
    if (status == 402 || NO_CREDIT.matcher(kind).find()) {
      return fatal("has no credit left");
    }
    return switch (status) {
      case 429 ->
          words.contains("request too large")
              ? new Outcome.Oversized(reply.retryAfter())
              : new Outcome.Throttled(reply.retryAfter());
      case 401 -> fatal("refused the API key");
      case 403 -> fatal("denied access");
      case 404 -> fatal("does not know the model \"" + model.remoteName() + "\" or the URL's path");
      case 413 -> badInput(Reason.INPUT_TOO_LONG, "the input is too long for the gateway");
      case 400, 422 -> sortBadRequest();
      case 408, 409 -> passing();
      default -> status >= 500 && status != 501 ? passing() : fatal("cannot serve the request");
    };
  }

  private Outcome sortBadRequest() {
    if (UNSUPPORTED.matcher(words).find() && words.contains("max_tokens")) {
      return new Outcome.WrongCapField();
    }
    if (TOO_MANY_INPUTS.matcher(words).find()) {
      return new Outcome.TooManyInputs();
    }
    if (TOO_LONG.matcher(words).find()) {
      return badInput(Reason.INPUT_TOO_LONG, "the input is too long for the model");
    }
    if (FILTERED.matcher(words).find()) {
      return badInput(Reason.FILTERED, "the gateway filtered the input");
    }
    return WRONG_FOR_ALL.matcher(words).find()
        ? fatal("does not support the request")
        : new Outcome.Unexplained(error("rejected the request"));
  }

  private Outcome passing() {
    return reply.noRetry()
        ? new Outcome.Unexplained(error("failed and asked for no retry"))
        : new Outcome.Transient(summary, reply.retryAfter(), Outcome.Usage.NONE);
  }

  private Outcome badInput(Reason reason, String message) {
    return new Outcome.BadInput(new Result.Failure(reason, message + " (" + summary + ")"));
  }

  private Outcome fatal(String what) {
    return new Outcome.Fatal(error(what));
  }

  private SqlException error(String what) {
    return new SqlException(
        SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
        "gateway \"%s\" %s (%s)".formatted(model.gateway().name(), what, summary));
  }

  private static String quote(String code) {
    return CODE.matcher(code).matches() ? " " + code : "";
  }

  /** Older vLLM has the fields at the top, and a proxy may send no JSON at all. */
  private static JsonNode error(byte[] body) {
    try {
      JsonNode root = Json.MAPPER.readTree(body);
      return root.has("error") ? root.get("error") : root;
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }
}
