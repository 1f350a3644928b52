package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Confidence;
import dev.lanternfish.core.model.FusedQuestions;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The probabilities of a reply's tokens, in OpenAI's form. An answer's confidence is the product of
 * those that overlap its value. Places are counted in bytes, since a token can end inside a
 * character. Some servers report such a token as empty, and others with U+FFFD.
 */
final class Logprobs {
  private record Span(int start, int end) {}

  private final JsonNode tokens;
  private final int[] ends;
  private final byte[] spelled;
  private final byte[] content;

  /** Null if the tokens, which may spell a thought too, do not spell the content. */
  private final @Nullable IntUnaryOperator placeAmongTokens;

  private Logprobs(JsonNode tokens, String answer) {
    this.tokens = tokens;
    ends = new int[tokens.size()];
    var all = new ByteArrayOutputStream();
    for (int i = 0; i < ends.length; i++) {
      JsonNode token = tokens.get(i);
      if (token.path("bytes").isArray()) {
        token.get("bytes").forEach(each -> all.write(each.asInt()));
      } else {
        all.writeBytes(token.path("token").asText("").getBytes(UTF_8));
      }
      ends[i] = all.size();
    }
    content = answer.strip().getBytes(UTF_8);
    spelled = all.toByteArray();
    placeAmongTokens = Spelling.align(content, spelled);
  }

  /** Whether a question of this shape has an answer that a confidence goes with. */
  static boolean areWantedFor(AnswerShape shape) {
    return shape instanceof FusedQuestions fused
        ? fused.parts().stream().anyMatch(part -> Confidence.appliesTo(part.shape()))
        : Confidence.appliesTo(shape);
  }

  /** Gives each label or boolean of the reply its confidence, if the tokens show it. */
  static Outcome rate(Outcome outcome, AnswerShape shape, Completion completion) {
    if (!completion.logprobs().isArray()
        || !(outcome instanceof Outcome.Answered reply)
        || !(reply.results().getFirst() instanceof Result.Value(byte[] value))) {
      return outcome;
    }
    var logprobs = new Logprobs(completion.logprobs(), completion.content());
    byte[] rated =
        shape instanceof FusedQuestions fused
            ? logprobs.rateParts(fused, value)
            : logprobs.rate(value, "");
    return reply.with(List.of(new Result.Value(rated)), reply.usage());
  }

  private byte[] rateParts(FusedQuestions fused, byte[] encoded) {
    List<byte @Nullable []> values = fused.split(encoded);
    for (int i = 0; i < values.size(); i++) {
      if (values.get(i) instanceof byte[] value
          && Confidence.appliesTo(fused.parts().get(i).shape())) {
        values.set(i, rate(value, "/" + FusedQuestions.keyOf(i)));
      }
    }
    return FusedQuestions.join(values);
  }

  /**
   * @param path the JSON pointer of the value, or of the object whose field {@code answer} it is
   */
  private byte[] rate(byte[] value, String path) {
    if (placeAmongTokens == null || !(find(path) instanceof Span span)) {
      return value;
    }
    int from = placeAmongTokens.applyAsInt(span.start);
    int to = placeAmongTokens.applyAsInt(span.end);
    double sum = 0;
    boolean overlaps = false;
    boolean mayFinishACharacter = false;
    for (int i = ends.length - 1; i >= 0; i--) {
      int start = i == 0 ? 0 : ends[i - 1];
      // An empty token is the beginning of a character that a later one is given in full.
      if (start < ends[i] || !mayFinishACharacter) {
        overlaps = ends[i] > from && start < to;
        mayFinishACharacter = IntStream.range(start, ends[i]).anyMatch(at -> spelled[at] < 0);
      }
      if (overlaps) {
        JsonNode logprob = tokens.get(i).path("logprob");
        if (!logprob.isNumber()) {
          return value;
        }
        sum += Math.min(0, logprob.asDouble());
      }
    }
    return Confidence.attach(value, Math.exp(sum));
  }

  /** A reply that holds no object is a bare label. Of two fields with one name, the last counts. */
  private @Nullable Span find(String path) {
    int start = new String(content, ISO_8859_1).indexOf('{');
    if (start < 0) {
      boolean quoted = content.length > 2 && content[0] == '"';
      return quoted ? new Span(1, content.length - 1) : new Span(0, content.length);
    }
    Span found = null;
    try (JsonParser json = Bodies.JSON.createParser(content, start, content.length - start)) {
      for (JsonToken token = json.nextToken();
          token != null && !json.getParsingContext().inRoot();
          token = json.nextToken()) {
        String at =
            token.isScalarValue() ? json.getParsingContext().pathAsPointer().toString() : "?";
        if (at.equals(path) || at.equals(path + "/answer")) {
          int from = start + (int) json.currentTokenLocation().getByteOffset();
          if (token == JsonToken.VALUE_STRING) {
            json.finishToken();
            found = new Span(from + 1, start + (int) json.currentLocation().getByteOffset() - 1);
          } else {
            found = new Span(from, from + json.getTextLength());
          }
        }
      }
      return found;
    } catch (IOException _) {
      return null;
    }
  }
}
