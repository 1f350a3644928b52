package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.ThoughtEnd;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the answers in a completion, trusting nothing in it. */
final class ChatAnswers {
  private static final int MOST_KNOWN = 128;
  private static final int LONGEST_KNOWN = 100;
  private static final String FENCE = "```";
  private static final Result.Failure UNKNOWN_ENDING =
      new Result.Failure(
          Reason.CUT_OFF, "the gateway's finish reason is not known to mean a whole answer");

  private record Known(Result result, boolean isJson) {}

  private final AnswerShape.Written shape;
  private final boolean wrapped;
  private final String capName;

  /** A model words each label in the same few ways, and each of those is parsed once. */
  private final Map<String, Known> known = new HashMap<>();

  ChatAnswers(AnswerShape.Written shape, boolean capRequested) {
    this.shape = shape;
    wrapped = shape.isWrapped();
    capName = capRequested ? "max_tokens" : "the model's max_output_tokens";
  }

  /** Whether a reply about so many rows is the JSON that was asked for, and so has no thought. */
  boolean isWhole(String content, int rows) {
    return !isProse(rows)
        && (known.get(content) instanceof Known seen
            ? seen.isJson()
            : !strictJson(content).isMissingNode());
  }

  private boolean isProse(int rows) {
    return rows == 1 && shape instanceof AnswerShape.Text;
  }

  /** A pack's values if the content is their JSON and nothing else, or else none. Any thread. */
  List<Result> unpackIfBare(String content, List<ThoughtEnd> thoughtEnds) {
    return requireNonNullElse(
        unpack(Bodies.parse(content.getBytes(UTF_8)), thoughtEnds), List.of());
  }

  /**
   * @param thoughtEnds for each row, as if it had been asked about alone
   * @param pack what {@link #unpackIfBare} has found in its content
   */
  Outcome read(Completion completion, List<ThoughtEnd> thoughtEnds, List<Result> pack) {
    int rows = thoughtEnds.size();
    if (completion.ending() == Completion.Ending.BROKEN) {
      return new Outcome.Transient("the gateway broke the answer off", completion.usage());
    }
    boolean prose = isProse(rows);
    Result failure = failure(completion, prose, thoughtEnds.getFirst());
    List<Result> results;
    if (rows == 1) {
      results = List.of(failure == null ? single(completion.content(), prose) : failure);
    } else if (failure == null) {
      results = pack.isEmpty() ? unpack(json(completion.content()), thoughtEnds) : pack;
    } else {
      results = null;
    }
    if (completion.ending() == Completion.Ending.UNKNOWN
        && (results == null || results.getFirst() instanceof Result.Failure)) {
      return new Outcome.Unusable(UNKNOWN_ENDING, false, completion.usage());
    }
    return results == null
        ? new Outcome.BadPack(completion.usage())
        : new Outcome.Answered(results, completion.usage(), completion.signature());
  }

  /** JSON proves itself whole by parsing. Prose cannot. */
  private @Nullable Result failure(Completion completion, boolean prose, ThoughtEnd thoughtEnd) {
    return switch (completion.ending()) {
      case FILTERED -> new Result.Failure(Reason.FILTERED, "the gateway filtered the answer");
      case REFUSED -> new Result.Failure(Reason.REFUSED, "the model refused to answer");
      case TOOL_CALL -> new Result.Failure(Reason.OFF_SCHEMA, "the model called a tool");
      case UNCLEAR_THOUGHT -> new Result.Failure(Reason.OFF_SCHEMA, thoughtEnd.complaint());
      case CUT_OFF, BROKEN -> cutOff();
      case AT_CAP -> prose || json(completion.content()).isTextual() ? cutOff() : null;
      case SCHEMA_NOT_MET -> Result.Failure.SCHEMA_NOT_MET;
      case EARLY, UNKNOWN ->
          prose || !strictJson(completion.content()).isContainerNode()
              ? new Result.Failure(
                  Reason.CUT_OFF,
                  "the model stopped for a reason that does not mean a whole answer")
              : null;
      case WHOLE, UNSAID ->
          completion.content().isBlank()
              ? new Result.Failure(Reason.OFF_SCHEMA, "the model's answer is empty")
              : null;
    };
  }

  private Result cutOff() {
    return new Result.Failure(Reason.CUT_OFF, "the answer was cut off; raise " + capName);
  }

  private Result single(String content, boolean prose) {
    if (!shape.hasFewValues() || content.length() > LONGEST_KNOWN) {
      return parse(content, prose);
    }
    if (known.size() == MOST_KNOWN) {
      known.clear();
    }
    return known
        .computeIfAbsent(
            content, _ -> new Known(parse(content, prose), !strictJson(content).isMissingNode()))
        .result();
  }

  private Result parse(String content, boolean prose) {
    JsonNode answer = prose ? TextNode.valueOf(content) : json(content);
    byte[] value = shape.encode(wrapped && answer.isObject() ? answer.path("answer") : answer);
    return value == null
        ? new Result.Failure(Reason.OFF_SCHEMA, "the model's answer does not fit the schema")
        : new Result.Value(value);
  }

  /** Null unless every id is answered exactly once, within the schema and with no thought. */
  private @Nullable List<Result> unpack(JsonNode content, List<ThoughtEnd> thoughtEnds) {
    int rows = thoughtEnds.size();
    JsonNode answers = content.path("answers");
    if (!answers.isArray() || answers.size() != rows) {
      return null;
    }
    Result[] results = new Result[rows];
    for (JsonNode row : answers) {
      int id = RowIds.position(row.path("id").asText());
      byte[] value = shape.encode(row.path("answer"));
      if (value == null
          || id < 0
          || id >= rows
          || results[id] != null
          || (shape instanceof AnswerShape.Text
              && !thoughtEnds.get(id).admits((String) shape.decode(value)))) {
        return null;
      }
      results[id] = new Result.Value(value);
    }
    return List.of(results);
  }

  /** The JSON that is all of the content, bare or in a fence. Otherwise a missing node. */
  private static JsonNode strictJson(String content) {
    String text = content.strip();
    return text.startsWith(FENCE) && text.endsWith(FENCE)
        ? fenced(text)
        : Bodies.parse(text.getBytes(UTF_8));
  }

  /** The JSON that is the content, or its one fenced block. Anything else is a bare text. */
  private static JsonNode json(String content) {
    JsonNode whole = Bodies.parse(content.getBytes(UTF_8));
    if (!whole.isMissingNode()) {
      return whole;
    }
    JsonNode fenced = fenced(content);
    return fenced.isMissingNode() ? TextNode.valueOf(content) : fenced;
  }

  private static JsonNode fenced(String content) {
    int open = content.indexOf(FENCE);
    int close = content.lastIndexOf(FENCE);
    // With an object beside it, the block may be a thought's draft.
    if (close < open + FENCE.length()
        || content.lastIndexOf('{', open) >= 0
        || content.indexOf('{', close) >= 0) {
      return MissingNode.getInstance();
    }
    String block = content.substring(open + FENCE.length(), close).replaceFirst("^(?i:json)", "");
    return Bodies.parse(block.getBytes(UTF_8));
  }
}
