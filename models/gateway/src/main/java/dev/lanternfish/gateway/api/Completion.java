package dev.lanternfish.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.model.ThoughtEnd;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.api.Phrases.Meaning;
import dev.lanternfish.gateway.provider.Signature;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A chat reply, in whichever form it came.
 *
 * @param reasoned whether the model had thoughts, shown or hidden
 * @param writtenTokens those that the reply counts against its cap, or 0
 * @param logprobs its tokens with their probabilities, or a missing node
 */
record Completion(
    String content,
    Ending ending,
    boolean reasoned,
    long writtenTokens,
    TokenUsage usage,
    Signature signature,
    JsonNode logprobs) {
  enum Ending {
    WHOLE,
    /** No reason is given, as some servers end a whole answer. */
    UNSAID,
    /** Said to be whole, but exactly as long as its cap. */
    AT_CAP,
    /** The model stopped early for this input, and not for want of room. */
    EARLY,
    /** The reason is not in {@link Phrases}, so it may be the gateway's doing. */
    UNKNOWN,
    CUT_OFF,
    FILTERED,
    REFUSED,
    TOOL_CALL,
    SCHEMA_NOT_MET,
    /** Whole, but its answer cannot be told from a thought. */
    UNCLEAR_THOUGHT,
    /** The server gave up, through no fault of the input. */
    BROKEN
  }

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
        signature,
        logprobs);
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
    if (Meaning.WHOLE_END.isIn(finishReason)) {
      return Ending.WHOLE;
    } else if (Meaning.CUT_END.isIn(finishReason)) {
      return Ending.CUT_OFF;
    } else if (Meaning.EARLY_END.isIn(finishReason)) {
      return Ending.EARLY;
    } else if (Meaning.FILTERED_END.isIn(finishReason)) {
      return Ending.FILTERED;
    } else if (Meaning.REFUSED_END.isIn(finishReason)) {
      return Ending.REFUSED;
    } else if (Meaning.TOOL_END.isIn(finishReason)) {
      return Ending.TOOL_CALL;
    } else if (Meaning.SCHEMA_END.isIn(finishReason)) {
      return Ending.SCHEMA_NOT_MET;
    }
    return Meaning.BROKEN_END.isIn(finishReason) ? Ending.BROKEN : Ending.UNKNOWN;
  }
}
