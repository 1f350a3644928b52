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
import org.jspecify.annotations.Nullable;

/**
 * The probabilities of a reply's tokens, in OpenAI's form. An answer's confidence is the product of
 * those that overlap its value. Places are counted in bytes, since a token can end inside a
 * character.
 */
final class Logprobs {
  private record Span(int start, int end) {}

  private final JsonNode tokens;
  private final int[] ends;
  private final byte[] content;

  /** Where the content starts among the tokens, which may spell a thought too, or -1. */
  private final int offset;

  private Logprobs(JsonNode tokens, String answer) {
    this.tokens = tokens;
    ends = new int[tokens.size()];
    var spelled = new ByteArrayOutputStream();
    for (int i = 0; i < ends.length; i++) {
      JsonNode token = tokens.get(i);
      if (token.path("bytes").isArray()) {
        token.get("bytes").forEach(each -> spelled.write(each.asInt()));
      } else {
        spelled.writeBytes(token.path("token").asText("").getBytes(UTF_8));
      }
      ends[i] = spelled.size();
    }
    content = answer.strip().getBytes(UTF_8);
    offset = spelled.toString(ISO_8859_1).lastIndexOf(new String(content, ISO_8859_1));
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
    Span span = offset < 0 ? null : find(path);
    if (span == null) {
      return value;
    }
    double sum = 0;
    for (int i = 0; i < ends.length; i++) {
      if (ends[i] > offset + span.start && (i == 0 ? 0 : ends[i - 1]) < offset + span.end) {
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
