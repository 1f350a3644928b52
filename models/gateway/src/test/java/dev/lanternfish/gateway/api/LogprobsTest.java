package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Confidence;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.Signature;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LogprobsTest {
  private static final List<String> LABELS =
      List.of("late", "answer", "опоздание", "返金", "😀 ok", "a返", "a\\\"b", "true");
  private static final List<String> FORMS =
      List.of(
          "{\"answer\":\"|\"}",
          "{ \"why\": {\"answer\": \"é late\"},\n \"answer\" : \"|\" }",
          "```json\n{\"answer\": \"|\"}\n```",
          "{\"answer\": \"other\", \"answer\": \"|\"}",
          "\"|\"",
          "|");

  /** How a server reports a token that ends inside a character. */
  enum UnfinishedCharacter {
    BYTES,
    EMPTY,
    REPLACED
  }

  /** The oracle knows where it put the label, and cuts the reply into tokens at random. */
  @ParameterizedTest
  @EnumSource
  void aConfidenceIsTheProductOfTheTokensThatOverlapTheLabel(UnfinishedCharacter unfinished) {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed * 1_000_003L);
      String label = LABELS.get(random.nextInt(LABELS.size()));
      String form = FORMS.get(random.nextInt(FORMS.size()));
      form = label.equals("true") ? form.replace("\"|\"", "|") : form;
      String content = form.replace("|", label);
      String thought = random.nextBoolean() ? "" : "<think>" + content + "</think>\n";
      byte[] all = (thought + content + "<eos>").getBytes(UTF_8);
      int start = (thought + form.substring(0, form.indexOf('|'))).getBytes(UTF_8).length;
      int end = start + label.getBytes(UTF_8).length;
      ArrayNode tokens = Json.MAPPER.createArrayNode();
      double expected = 1;
      for (int from = 0, told = 0, to; from < all.length; from = to) {
        to = Math.min(all.length, from + random.nextInt(1, 7));
        double probability = random.nextDouble(0.3, 1);
        ObjectNode token = tokens.addObject().put("logprob", Math.log(probability));
        switch (unfinished) {
          case BYTES -> {
            ArrayNode bytes = token.putArray("bytes");
            IntStream.range(from, to).forEach(i -> bytes.add(Byte.toUnsignedInt(all[i])));
          }
          case REPLACED -> token.put("token", new String(all, from, to - from, UTF_8));
          case EMPTY -> {
            int whole = to < all.length && (all[to] & 0xC0) == 0x80 ? told : to;
            token.put("token", new String(all, told, whole - told, UTF_8));
            told = whole;
          }
        }
        expected *= from < end && to > start ? probability : 1;
      }
      assertThat((double) ((Confidence) rate(content, tokens)).probability())
          .as("seed %d", seed)
          .isCloseTo(expected, within(1e-6));
    }
  }

  @Test
  void tokensThatSpellSomethingElseOrLackAProbabilityGiveNone() {
    for (String tokens :
        List.of(
            "null",
            "[]",
            "[7]",
            "[{\"token\":\"lost\",\"logprob\":-1}]",
            "[{\"token\":\"late\"}]")) {
      assertThat(rate("late", Json.read(tokens.getBytes(UTF_8), JsonNode.class))).isEqualTo("late");
    }
  }

  private static Object rate(String content, JsonNode tokens) {
    var shape = new AnswerShape.Label(LABELS);
    var completion =
        new Completion(
            content, Completion.Ending.WHOLE, false, 0, TokenUsage.NONE, Signature.NONE, tokens);
    var reply =
        new Outcome.Answered(
            List.of(new Result.Value("late".getBytes(UTF_8))), TokenUsage.NONE, Signature.NONE);
    Result rated =
        ((Outcome.Answered) Logprobs.rate(reply, shape, completion)).results().getFirst();
    return Confidence.decode(shape, ((Result.Value) rated).bytes());
  }
}
