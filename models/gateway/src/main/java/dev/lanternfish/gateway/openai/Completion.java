package dev.lanternfish.gateway.openai;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A chat reply, in whichever form it came.
 *
 * @param content without the model's thoughts
 * @param reasoned whether there were any, shown or hidden
 */
record Completion(
    String content, Ending ending, boolean reasoned, TokenUsage usage, String servedBy) {
  enum Ending {
    WHOLE,
    /** Said to be whole, but exactly as long as its cap. */
    AT_CAP,
    /** A reason that is not known to mean a whole answer. */
    UNKNOWN,
    CUT_OFF,
    FILTERED,
    REFUSED,
    TOOL_CALL,
    /** The server gave up, through no fault of the input. */
    BROKEN
  }

  // The finish reason is an open string, and servers have many words for each ending.
  private static final Pattern FINISHED =
      Pattern.compile(
          "|(finish_reason_)?stop(ped|_sequence)?|eos(_token)?|end(_turn)?|completed?|finished|done|normal|success");
  private static final Pattern CUT =
      Pattern.compile("length|max_.*tokens|token_limit|context|truncat|incomplete|repetition");
  private static final Pattern FILTER =
      Pattern.compile(
          "filter|safety|sensitive|recitation|block|prohibited|spii|guardrail|toxic|armor");
  private static final Pattern ERROR =
      Pattern.compile("error|abort|cancel|fail|time_?out|insufficient|malformed|interrupt");

  /** Null if the body holds no message. */
  static @Nullable Completion of(
      JsonNode body, int cap, long estimatedInput, UnaryOperator<String> dropThoughts) {
    JsonNode choice = body.path("choices").path(0);
    JsonNode message = choice.path("message");
    if (!choice.isObject() || choice.hasNonNull("error") || body.path("error").isObject()) {
      return null;
    }
    String written = text(message.path("content"));
    String content = dropThoughts.apply(written);
    int thoughtLength =
        message.path("reasoning_content").asText("").length()
            + message.path("reasoning").asText("").length();
    JsonNode usage = body.path("usage");
    String finishReason = choice.path("finish_reason").asText("");
    Ending ending = ending(finishReason, message);
    if (ending == Ending.WHOLE && finishReason.isEmpty() && content.isBlank()) {
      ending = Ending.BROKEN;
    }
    return new Completion(
        content,
        ending == Ending.WHOLE && Bodies.count(usage.path("completion_tokens")) == cap
            ? Ending.AT_CAP
            : ending,
        thoughtLength > 0
            || content.length() < written.length()
            || Bodies.count(usage.path("completion_tokens_details").path("reasoning_tokens")) > 0,
        Bodies.usage(
            usage,
            estimatedInput,
            Math.ceilDiv(written.length() + thoughtLength, Bodies.BYTES_PER_TOKEN)),
        body.path("model").asText(""));
  }

  /** Reasoning that is not reported shows as a cut before the answer's first word. */
  boolean ranOutReasoning() {
    return ending == Ending.CUT_OFF && (reasoned || content.isEmpty());
  }

  private static String text(JsonNode content) {
    if (!content.isArray()) {
      return content.isTextual() ? content.textValue() : "";
    }
    StringBuilder text = new StringBuilder();
    for (JsonNode part : content) {
      boolean isText = part.path("type").asText("text").endsWith("text");
      if (isText && !part.path("type").asText().startsWith("reason") && !part.has("thought")) {
        text.append(part.isTextual() ? part.textValue() : part.path("text").asText(""));
      }
    }
    return text.toString();
  }

  private static Ending ending(String finishReason, JsonNode message) {
    if (!message.path("refusal").asText("").isEmpty()) {
      return Ending.REFUSED;
    }
    if (finishReason.equals("stop")) {
      return Ending.WHOLE;
    }
    String reason = finishReason.toLowerCase(Locale.ROOT);
    if (FILTER.matcher(reason).find()) {
      return Ending.FILTERED;
    } else if (CUT.matcher(reason).find()) {
      return Ending.CUT_OFF;
    } else if (ERROR.matcher(reason).find()) {
      return Ending.BROKEN;
    } else if (reason.startsWith("tool") || reason.startsWith("function")) {
      return Ending.TOOL_CALL;
    }
    if (reason.equals("refusal")) {
      return Ending.REFUSED;
    }
    return FINISHED.matcher(reason).matches() ? Ending.WHOLE : Ending.UNKNOWN;
  }
}
