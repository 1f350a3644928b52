package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Signature;
import dev.lanternfish.gateway.provider.TokenUsage;
import dev.lanternfish.knownbugs.KnownBug;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reply's counts, name and coding say beside its words. */
class DoubtfulRepliesTest extends ProviderFixture {
  private static final String USAGE = "'usage':{'prompt_tokens':9,'completion_tokens':4}";

  private final Prompt summarize = prompt(ModelFunction.SUMMARIZE);
  private final Prompt embed = prompt(ModelFunction.EMBED);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          200 | 'choices':[]
          200 | 'data':[{'embedding':['x']}]
          200 | 'error':{'code':429}
          400 | 'error':{'code':'content_filter'}
          400 | 'error':{'code':'context_length_exceeded'}
          400 | 'error':{'message':'max_tokens is not supported'}
          403 | 'error':{}
          404 | 'error':{}
          """)
  void aReplyWithoutAnAnswerCostsWhatItBills(int status, String fields) {
    for (Prompt prompt : List.of(summarize, embed)) {
      assertThat(read(prompt, ONE, status, "{" + fields + "," + USAGE + "}").usage())
          .isEqualTo(new TokenUsage(9, 0, 4, true));
      assertThat(read(prompt, ONE, status, "{" + fields + "}").usage()).isEqualTo(TokenUsage.NONE);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Hm. ```{'answer':'a'}``` No. {'answer':'b'}",
        "{'answer':'b'}, not ```{'answer':'a'}```"
      })
  void aFencedBlockBesideAnotherObjectIsNoAnswer(String reply) {
    Prompt classify = prompt(ModelFunction.CLASSIFY, "a", "b");
    assertThat(values(classify, answer(classify, ONE, reply))).containsExactly("OFF_SCHEMA");
  }

  @Test
  void aWaitThatIsNamedInTheBodyIsKept() {
    String body = "[{'error':{'code':429,'details':[{'links':[]},{'retryDelay':'37.5s'}]}}]";
    assertThat(((Outcome.Throttled) read(summarize, ONE, 429, body)).retryAfter())
        .isEqualTo(Duration.ofMillis(37_500));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `The parcel is late. ` | 'prompt_tokens':2048                                              | INPUT_TOO_LONG
          `Посылка опоздала. `   | 'prompt_tokens':2048                                              | INPUT_TOO_LONG
          包裹又迟到了。           | 'prompt_tokens':2048                                              | INPUT_TOO_LONG
          `The parcel is late. ` | 'prompt_tokens':20000                                             | Late.
          `The parcel is late. ` | 'prompt_tokens':10                                                | INPUT_TOO_LONG
          `The parcel is late. ` | 'prompt_tokens':0                                                 | INPUT_TOO_LONG
          `The parcel is late. ` | 'prompt_tokens':8192,'prompt_tokens_details':{'cached_tokens':8191} | INPUT_TOO_LONG
          `The parcel is late. ` | 'prompt_tokens':900,'cache_read_input_tokens':24000               | Late.
          `The parcel is late. ` | 'prompt_tokens':900,'prompt_tokens_details':{'cached_tokens':24000} | Late.
          `The parcel is late. ` | 'prompt_tokens':900,'cache_creation_input_tokens':24000           | Late.
          `--------          `   | 'prompt_tokens':900                                               | Late.
          ────────               | 'prompt_tokens':900                                               | Late.
          `a b `                 | 'prompt_tokens':5000                                              | Late.
          """)
  void aCountFarBelowTheTextsSizeShowsThatItWasCut(String part, String counts, String expected) {
    String body =
        "{'choices':[{'message':{'content':'Late.'}}],'usage':{%s,'completion_tokens':2}}";
    assertThat(
            values(
                summarize, read(summarize, texts(part.repeat(5000)), 200, body.formatted(counts))))
        .containsExactly(expected);
  }

  /** The oracle is a server that knows whether it has cut the text. */
  @Test
  void anInstructionThatIsLeftOutOfTheCountIsNoCut() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed * 1_000_003L);
      String instruction = "A rule is here. ".repeat(random.nextInt(1, 2000));
      Prompt prompt = prompt(ModelFunction.TRANSLATE.question(List.of(instruction)));
      String text = "The parcel is late. ".repeat(random.nextInt(1, 2000));
      int tokens = text.length() / 4;

      assertThat(counted(prompt, text, tokens)).as("seed %d", seed).isEqualTo("Late.");
      assertThat(counted(prompt, text.repeat(3) + " word".repeat(2000), Math.max(500, tokens)))
          .as("seed %d", seed)
          .isEqualTo("INPUT_TOO_LONG");
    }
  }

  @Test
  void aLowCountKeepsItsAnswerInCaseAStartWasCached() {
    Prompt complete = prompt(ModelFunction.COMPLETE);
    String body =
        "{'choices':[{'message':{'content':'Late.'}}],'usage':{'prompt_tokens':600,'completion_tokens':2}}";
    var reply = (Outcome.Answered) read(complete, texts("A rule is here. ".repeat(900)), 200, body);
    assertThat(values(complete, reply)).containsExactly("INPUT_TOO_LONG");
    assertThat(values(complete, reply.with(reply.undercount().ifWhole(), reply.usage())))
        .containsExactly("Late.");
  }

  private static Object counted(Prompt prompt, String text, int tokens) {
    String body =
        "{'choices':[{'message':{'content':'Late.'}}],'usage':{'prompt_tokens':%d,'completion_tokens':2}}";
    return values(prompt, read(prompt, texts(text), 200, body.formatted(tokens))).getFirst();
  }

  @ParameterizedTest
  @CsvSource({
    "gpt-4o, openai/GPT-4o-2024-08-06, true",
    "claude-haiku-4-5, us.anthropic.claude-haiku-4-5-20251001, true",
    "claude-haiku-4-5@20251001, claude-haiku-4-5, true",
    "mistral-large-latest, mistral-large-2407, true",
    "gpt-4o, gpt-4o-mini, false",
    "gpt-4.1, gpt-5.1, false",
    "llama3:8b, llama3:70b, false",
    "atlas.gguf, pebble.gguf, false"
  })
  void namesAreComparedWithoutAProviderOrADate(String one, String other, boolean same) {
    assertThat(new Signature(one, false).stem().equals(new Signature(other, false).stem()))
        .isEqualTo(same);
  }

  @Test
  void aProviderIsToldToKeepNoCopyUnlessItRefusesTheField() {
    String refusal = "{'detail':[{'type':'extra_forbidden','loc':['body','store']}]}";
    assertThat(body(summarize, Tier.STANDARD)).contains("\"store\":false");
    assertThat(read(summarize, ONE, 422, refusal)).isInstanceOf(Outcome.Reworded.class);
    assertThat(body(summarize, Tier.STANDARD)).doesNotContain("store");
  }

  @Test
  void noRowsRefusalLetsAProviderKeepCopies() {
    answer(summarize, ONE, "Late.");
    read(summarize, ONE, 400, "{'error':{'message':'Bad input: I was at the store'}}");
    assertThat(body(summarize, Tier.STANDARD)).contains("\"store\":false");
  }

  @Test
  void oneRowDoesNotLoosenASchemaThatWorksAndAChangeOfServerDoes() {
    Prompt classify = prompt(ModelFunction.CLASSIFY, "a", "b");
    String refusal = "{'error':{'message':'The output does not match the schema'}}";
    for (int row = 0; row < 20; row++) {
      answer(classify, ONE, "{'answer':'a'}");
      assertThat(read(classify, ONE, 400, refusal)).isInstanceOf(Outcome.Unexplained.class);
    }
    for (int row = 0; row < 10; row++) {
      read(classify, ONE, 400, refusal);
    }
    assertThat(body(classify, Tier.STANDARD)).doesNotContain("response_format");
  }

  /** The oracle is the gateway's own numbers. */
  @ParameterizedTest
  @ValueSource(strings = {"float", "double", "half", "byte", "big-endian"})
  void vectorsAreRightHoweverBase64CodesThem(String coding) {
    for (int seed = 0; seed < 50; seed++) {
      var random = new Random(seed);
      Prompt prompt = prompt(ModelFunction.EMBED);
      int size = random.nextInt(16, 300);
      int repeats = 0;
      for (int row = 0; row < 5; row++) {
        List<Double> vector =
            random.doubles(size, -1, 1).mapToObj(number -> (double) (float) number).toList();
        Outcome outcome = embedding(prompt, vector, coding);
        if (outcome instanceof Outcome.Reworded) {
          repeats++;
          outcome = embedding(prompt, vector, coding);
        }
        assertThat(values(prompt, outcome)).containsExactly(vector);
      }
      boolean usual = coding.equals("float");
      assertThat(repeats).isEqualTo(usual ? 0 : 1);
      assertThat(body(prompt, Tier.BATCH).contains("base64")).isEqualTo(usual);
    }
  }

  @Test
  @KnownBug(value = "Z6013", failure = "not to be an instance of")
  void base64OfAnotherWidthIsNoAnswerThoughItWasNotAskedFor() {
    ByteBuffer doubles = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
    String coded =
        Base64.getEncoder().encodeToString(doubles.putDouble(0.6).putDouble(0.8).array());

    assertThat(read(embed, ONE, 200, "{'data':[{'embedding':'" + coded + "'}]}"))
        .isNotInstanceOf(Outcome.Answered.class);
  }

  @Test
  void aBatchAsksForBase64OnlyOnceThatHasWorked() {
    embedding(embed, List.of(1.0), "float");
    assertThat(body(embed, Tier.STANDARD)).contains("base64");
    assertThat(body(embed, Tier.BATCH)).doesNotContain("base64");
  }

  private static Outcome embedding(Prompt prompt, List<Double> vector, String coding) {
    ByteBuffer bytes = ByteBuffer.allocate(8 * vector.size());
    bytes.order(coding.equals("big-endian") ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
    for (double number : vector) {
      switch (coding) {
        case "double" -> bytes.putDouble(number);
        case "half" -> bytes.putShort(Float.floatToFloat16((float) number));
        case "byte" -> bytes.put((byte) (127 * number));
        default -> bytes.putFloat((float) number);
      }
    }
    Object coded =
        body(prompt, Tier.STANDARD).contains("base64")
            ? "'" + UTF_8.decode(Base64.getEncoder().encode(bytes.flip())) + "'"
            : vector;
    return read(prompt, ONE, 200, "{'data':[{'embedding':" + coded + "}]}");
  }

  private static String body(Prompt prompt, Tier tier) {
    return new String(prompt.encode(ONE, 9, tier).post().body(), UTF_8);
  }
}
