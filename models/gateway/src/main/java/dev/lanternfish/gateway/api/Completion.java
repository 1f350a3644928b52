package dev.lanternfish.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.model.ThoughtEnd;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * A chat reply, in whichever form it came.
 *
 * @param reasoned whether the model had thoughts, shown or hidden
 * @param writtenTokens those that the reply counts against its cap, or 0
 */
record Completion(
    String content,
    Ending ending,
    boolean reasoned,
    long writtenTokens,
    TokenUsage usage,
    String servedBy) {
  enum Ending {
    WHOLE,
    /** No reason is given, as some servers end a whole answer. */
    UNSAID,
    /** Said to be whole, but exactly as long as its cap. */
    AT_CAP,
    /** A reason that is not known to mean a whole answer. */
    UNKNOWN,
    CUT_OFF,
    FILTERED,
    REFUSED,
    TOOL_CALL,
    /** Whole, but its answer cannot be told from a thought. */
    UNCLEAR_THOUGHT,
    /** The server gave up, through no fault of the input. */
    BROKEN
  }

  // The finish reason is an open string, and servers have many words for each ending.
  private static final Pattern FINISHED =
      Pattern.compile(
          "(finish_reason_)?stop(ped|_sequence)?|eos(_token)?|end(_turn)?|completed?|finished|done|normal|success");
  private static final Pattern CUT =
      Pattern.compile("length|max_.*tokens|token_limit|context|truncat|incomplete|repetition");
  private static final Pattern FILTER =
      Pattern.compile(
          "filter|safety|sensitive|recitation|block|prohibited|spii|guardrail|toxic|armor");
  private static final Pattern ERROR =
      Pattern.compile("error|abort|cancel|fail|time_?out|insufficient|malformed|interrupt");

  /**
   * With only the answer as its content, and the ending that this shows.
   *
   * @param isWhole whether a text proves by its form that it holds no thought
   */
  Completion cleaned(ThoughtEnd thoughtEnd, Predicate<String> isWhole, int cap, Tier asked) {
    Optional<String> found =
        content.isBlank() ? Optional.of(content) : thoughtEnd.answerIn(content, isWhole);
    String answer = found.orElse(content);
    boolean finished = ending == Ending.WHOLE || ending == Ending.UNSAID;
    Ending shown = ending;
    if (ending == Ending.UNSAID && answer.isBlank()) {
      shown = Ending.BROKEN;
    } else if (finished && writtenTokens == cap) {
      shown = found.isPresent() ? Ending.AT_CAP : Ending.CUT_OFF;
    } else if (finished && found.isEmpty()) {
      shown = Ending.UNCLEAR_THOUGHT;
    }
    return new Completion(
        answer,
        shown,
        reasoned || thoughtEnd.startsWithThought(content),
        writtenTokens,
        asked == Tier.BATCH ? usage.in(asked) : usage,
        servedBy);
  }

  /** Reasoning that is not reported shows as a cut before the answer's first word. */
  boolean ranOutReasoning() {
    return ending == Ending.CUT_OFF && (reasoned || content.isEmpty());
  }

  /** The text of a message's content, without the parts that hold reasoning. */
  static String text(JsonNode content) {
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

  static Ending ending(String finishReason) {
    if (finishReason.isEmpty()) {
      return Ending.UNSAID;
    }
    if (finishReason.equals("stop") || finishReason.equals("end_turn")) {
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
