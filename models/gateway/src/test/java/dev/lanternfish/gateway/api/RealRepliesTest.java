package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The forms of reply that users of real services have reported. */
class RealRepliesTest extends ProviderFixture {
  private static final String SCHEMA_REFUSED =
      "{'error':{'message':'Invalid schema for response_format'}}";

  private final Prompt summarize = prompt(ModelFunction.SUMMARIZE);
  private final Prompt embed = prompt(ModelFunction.EMBED);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          'Late.'                                                            ; 'eos'           ; Late.
          'Late.'                                                            ; 'end_turn'      ; Late.
          'Late.'                                                            ; 'stop_sequence' ; Late.
          'Late.'                                                            ; null            ; Late.
          '<think>hmm</think>\\n\\nLate.'                                    ; 'stop'          ; Late.
          ' <thinking>a</thinking><thinking>b</thinking>Late.'               ; 'stop'          ; OFF_SCHEMA
          'hmm\\n</think>\\n\\nLate.'                                        ; 'stop'          ; OFF_SCHEMA
          '[THINK]hmm[/THINK]Late.'                                          ; 'stop'          ; OFF_SCHEMA
          '<|channel|>analysis<|message|>a<|channel|>final<|message|>Late.'  ; 'stop'          ; OFF_SCHEMA
          'The name is Ana.</think>Late.'                                    ; 'stop'          ; OFF_SCHEMA
          'Hm. </think> More.</think>Late.'                                  ; 'stop'          ; OFF_SCHEMA
          '<think>It has no </think> tag.</think>Late.'                      ; 'stop'          ; OFF_SCHEMA
          'Hm.</seed:think>Late.'                                            ; 'stop'          ; OFF_SCHEMA
          'Hm.[/THINK]Late.'                                                 ; 'stop'          ; OFF_SCHEMA
          '◁think▷Hm.◁/think▷Late.'                                          ; 'stop'          ; OFF_SCHEMA
          '<|channel>thought\\nHm.<channel|>Late.'                           ; 'stop'          ; OFF_SCHEMA
          'analysisHm.assistantfinalLate.'                                   ; 'stop'          ; OFF_SCHEMA
          '<|channel|>final<|message|>Late.<|return|>'                       ; 'stop'          ; OFF_SCHEMA
          '<|start|>assistant<|channel|>analysis<|message|>Hm.'              ; 'stop'          ; OFF_SCHEMA
          '<|channel>thought\\nHm.'                                          ; 'stop'          ; OFF_SCHEMA
          'Late.'                                                            ; 'COMPLETE'      ; Late.
          'La'                                                               ; 'OTHER'         ; CUT_OFF
          'La'                                                               ; 'LANGUAGE'      ; CUT_OFF
          'La'                                                               ; 'pause_turn'    ; CUT_OFF
          'La'                                                               ; 'MODEL_ARMOR'   ; FILTERED
          'It shows <think>x</think>.'                                       ; 'stop'          ; OFF_SCHEMA
          [{'type':'thinking','text':'hmm'},{'type':'text','text':'Late.'}]  ; 'stop'          ; Late.
          ''                                                                 ; 'stop'          ; OFF_SCHEMA
          ' \\n'                                                             ; 'stop'          ; OFF_SCHEMA
          '<think>hmm</think>'                                               ; 'stop'          ; OFF_SCHEMA
          '<think>hmm'                                                       ; 'stop'          ; OFF_SCHEMA
          'La'                                                               ; 'tool_calls'    ; OFF_SCHEMA
          'La'                                                               ; 'MAX_TOKENS'    ; CUT_OFF
          'La'                                                               ; 'repetition'    ; CUT_OFF
          'La'                                                               ; 'SAFETY'        ; FILTERED
          'La'                                                               ; 'refusal'       ; REFUSED
          """)
  void aTextIsAnAnswerOnlyIfItIsWhole(String content, String finish, String expected) {
    assertThat(values(summarize, chat(summarize, content, finish, "null")))
        .containsExactly(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'error'", "'abort'", "'insufficient_system_resource'"})
  void anAnswerThatTheServerBrokeOffIsBilledAndAskedAgain(String finish) {
    Outcome outcome = chat(summarize, "'La'", finish, "{'prompt_tokens':9,'completion_tokens':1}");

    assertThat(outcome).isInstanceOf(Outcome.Transient.class);
    assertThat(outcome.usage().inputTokens()).isEqualTo(9);
  }

  @Test
  void proseThatFillsItsCapIsCutOff() {
    assertThat(values(summarize, chat(summarize, "'La'", "'stop'", "{'completion_tokens':1000}")))
        .containsExactly("CUT_OFF");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<think>other?</think>{'answer': 'Billing issue '}",
        "```json\n{'answer': 'Billing issue '}\n```",
        "Here it is:\n```\n{'answer': 'Billing issue'}\n```",
        "{'answer': 'billing Issue'}",
        "Billing issue",
        "**Billing issue.**\n"
      })
  void aLabelIsFoundWhereTheSchemaWasIgnored(String content) {
    Prompt classify = prompt(ModelFunction.CLASSIFY, "other", "Billing issue ");
    assertThat(values(classify, answer(classify, ONE, content))).containsExactly("Billing issue ");
  }

  @Test
  void aNearMatchOfTwoLabelsIsNeither() {
    Prompt classify = prompt(ModelFunction.CLASSIFY, "us", "US");
    assertThat(values(classify, answer(classify, ONE, "US"))).containsExactly("US");
    assertThat(values(classify, answer(classify, ONE, "Us"))).containsExactly("OFF_SCHEMA");
  }

  @ParameterizedTest
  @CsvSource({"Yes.,true", "false,false", "{'answer':'no'},false", "not really,OFF_SCHEMA"})
  void aBooleanMayBeBare(String content, String expected) {
    Prompt filter = prompt(ModelFunction.FILTER.question(List.of("Late?")));
    assertThat(values(filter, answer(filter, ONE, content))).hasToString("[" + expected + "]");
  }

  @Test
  void aBareNumberInAFieldKeepsItsDigits() {
    Prompt extract = prompt(ModelFunction.EXTRACT, "sum", "id");
    assertThat(values(extract, answer(extract, ONE, "{'sum':19.90}")))
        .containsExactly(json("{'id': null, 'sum': '19.90'}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'prompt_tokens':10,'completion_tokens':5,'total_tokens':215}                          | 10 | 0 | 205 | true
          {'input_tokens':10,'output_tokens':5}                                                  | 10 | 0 | 5   | true
          {'prompt_tokens':10,'completion_tokens':5,'prompt_tokens_details':{'cached_tokens':8}} | 10 | 8 | 5   | true
          {'prompt_tokens':'10','completion_tokens':5.0}                                         | 10 | 0 | 5   | true
          {}                                                                                     | 13 | 0 | 2   | false
          {'prompt_tokens':null,'completion_tokens':0}                                           | 13 | 0 | 2   | false
          {'prompt_tokens':-9,'completion_tokens':1e30}                                          | 13 | 0 | 2   | false
          """)
  void noFormOfUsageIsFree(String usage, long input, long cached, long output, boolean reported) {
    assertThat(chat(summarize, "'Late.'", "'stop'", usage).usage())
        .isEqualTo(new TokenUsage(input, cached, output, reported));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          200 | {'error':{'code':429}}                                          | Throttled
          200 | {'choices':[{'error':{'code':429},'message':{'content':'La'}}]} | Throttled
          200 | {'error':{'code':402}}                                          | has no credit left
          200 | {'error':'upstream failed'}                                     | Transient
          400 | [{'error':{'status':'INVALID_ARGUMENT','message':'Expired'}}]   | detail=Expired
          400 | {'error':{'type':'None','message':'Key sk-abc1 is spent'}}      | (HTTP 400), detail=Key *** is spent
          400 | {'error':{'message':'System role not supported'}}               | system_message = 'off'
          500 | {'error':{'message':'input is too large to process'}}           | INPUT_TOO_LONG
          429 | {'error':{'type':'None','message':'No deployments - crossed budget'}} | has no credit left
          400 | {'error':{'message':'at most 100 requests can be in one batch'}} | most=100
          429 | {'error':{'type':'rate_limit_error','details':{'error_code':'enforced_spend_limit_reached'}}} | has no credit left
          429 | {'error':{'message':'Your project has exceeded its monthly spending cap.'}} | has no credit left
          400 | {'error':{'message':'Your credit balance is too low'}}          | has no credit left
          429 | {'error':{'type':'rate_limit_error','message':'Over 50 requests per minute'}} | Throttled
          400 | {'error':{'message':'Bad input: raise my spending limit'}}     | Unexplained
          503 | <html>                                                          | overloaded=true
          """)
  void sortsErrorsWhereverTheyCome(int status, String body, String expected) {
    for (Prompt prompt : List.of(summarize, embed)) {
      assertThat(read(prompt, ONE, status, body).toString()).contains(expected);
    }
  }

  @Test
  void aModelThatReasonsGetsRoomOnce() {
    Prompt sentiment = prompt(ModelFunction.SENTIMENT);
    assertThat(sentiment.fullCap(1, 1)).isEqualTo(20);

    assertThat(chat(sentiment, "''", "'length'", "{'prompt_tokens':9,'completion_tokens':20}"))
        .isEqualTo(new Outcome.Reworded(new TokenUsage(9, 0, 20, true)));

    assertThat(sentiment.fullCap(1, 1)).isEqualTo(4116);
    assertThat(values(sentiment, chat(sentiment, "''", "'length'", "null")))
        .containsExactly("CUT_OFF");
  }

  @Test
  void aRefusedSchemaGivesWayToStandInsAndThenToTheInstruction() {
    Prompt classify = prompt(ModelFunction.CLASSIFY, "27\" monitor", "other");
    String labels = "/response_format/json_schema/schema/properties/answer/enum/0";
    Prompt.Decoder alsoRefused = classify.encode(ONE, 9).decoder();

    assertThat(read(classify, ONE, 400, SCHEMA_REFUSED)).isInstanceOf(Outcome.Reworded.class);
    assertThat(alsoRefused.decode(reply(400, SCHEMA_REFUSED))).isInstanceOf(Outcome.Reworded.class);
    assertThat(request(classify).at(labels).asText()).isEqualTo("27” monitor");
    Prompt.Decoder withStandIns = classify.encode(ONE, 9).decoder();

    assertThat(read(classify, ONE, 400, SCHEMA_REFUSED)).isInstanceOf(Outcome.Reworded.class);
    assertThat(request(classify).has("response_format")).isFalse();
    assertThat(request(classify).at("/messages/0/content").asText()).contains("{\"answer\":");
    String answer = "{'choices':[{'message':{'content':'{\\'answer\\':\\'27” monitor\\'}'}}]}";
    assertThat(values(classify, withStandIns.decode(reply(200, answer))))
        .containsExactly("27\" monitor");
    assertThat(read(classify, ONE, 400, SCHEMA_REFUSED)).isInstanceOf(Outcome.Unexplained.class);
  }

  @Test
  void base64IsGivenUpWhereItIsRefused() {
    String refusal = "{'error':{'message':'ollama does not support parameters: encoding_format'}}";
    read(embed, ONE, 200, "{'data':[{'embedding':[1]}]}");
    assertThat(read(embed, ONE, 400, refusal)).isInstanceOf(Outcome.Reworded.class);
    assertThat(request(embed).has("encoding_format")).isFalse();
    assertThat(read(embed, ONE, 400, refusal)).isInstanceOf(Outcome.Unexplained.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[NaN]", "[null]", "[1e99]", "[0]", "'AADAfw=='", "'AACA\\/w=='"})
  void aVectorWithoutDirectionFailsItsRowAlone(String vector) {
    String body = "{'data':[{'embedding':[1]},{'index':1,'embedding':%s}],'model':'v2'}";
    Outcome outcome = read(embed, TWO, 200, body.formatted(vector));

    assertThat(values(embed, outcome).getLast()).isEqualTo("OFF_SCHEMA");
    assertThat(values(embed, outcome).getFirst()).isNotEqualTo("OFF_SCHEMA");
    assertThat(((Outcome.Answered) outcome).signature().name()).isEqualTo("v2");
  }

  @Test
  void noDamageToAReplyEscapesAsAnException() {
    String body =
        "{'data':[{'index':0,'embedding':'AACAPw=='},{'index':1,'embedding':[1.5]}],'usage':"
            + "{'total_tokens':3},'choices':[{'message':{'content':'{\\'id\\':1e9}'}}],'model':'m'}";
    String alphabet = "{}[]':,\\-e9 ";
    Random random = new Random(1);
    Prompt extract = prompt(ModelFunction.EXTRACT, "id");
    for (int i = 0; i < 20_000; i++) {
      StringBuilder damaged = new StringBuilder(body);
      int at = random.nextInt(body.length());
      damaged.replace(at, at + random.nextInt(20), "" + alphabet.charAt(random.nextInt(12)));
      assertThat(read(embed, TWO, 200, damaged.toString())).isNotNull();
      assertThat(read(extract, ONE, 200, damaged.toString())).isNotNull();
    }
  }

  private static Outcome chat(Prompt prompt, String content, String finish, String usage) {
    String body = "{'choices':[{'message':{'content':%s},'finish_reason':%s}],'usage':%s}";
    return read(prompt, ONE, 200, body.formatted(content, finish, usage));
  }

  private static JsonNode request(Prompt prompt) {
    return Json.read(prompt.encode(List.of("a".getBytes(UTF_8)), 9).post().body(), JsonNode.class);
  }

  @Test
  void afterAnUnknownStopOnlyAWholeObjectIsAnAnswer() {
    Prompt score = prompt(ModelFunction.SCORE.question(List.of("Urgent?")));
    assertThat(values(score, chat(score, "'{\\'answer\\':10}'", "'OTHER'", "null")))
        .containsExactly(10L);
    assertThat(values(score, chat(score, "'10'", "'OTHER'", "null"))).containsExactly("CUT_OFF");
  }

  @Test
  void aBareNumberForATextGetsNoExponent() {
    Prompt extract = prompt(ModelFunction.EXTRACT, "dose");
    assertThat(values(extract, answer(extract, ONE, "{'dose':0.0000001}")))
        .containsExactly(json("{'dose': '0.0000001'}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "image exceeds 5 MB maximum",
        "audio duration 1600.0 seconds is longer than 1500 seconds",
        "input_too_large"
      })
  void anAttachmentOverAStatedLimitIsTooLong(String words) {
    assertThat(read(summarize, ONE, 400, "{'error':{'message':'" + words + "'}}"))
        .isInstanceOf(Outcome.BadInput.class);
  }

  @ParameterizedTest
  @CsvSource({
    "2048, and then, CUT_OFF",
    "2048, Goodbye., Goodbye.",
    "900, and then, and then",
    "3000, and then, and then"
  })
  void aTranscriptThatStopsAtTheLimitIsCutOff(int tokens, String text, String expected) {
    Prompt ears = prompt(ModelFunction.TRANSCRIBE);
    assertThat(values(ears, transcript(ears, text, tokens))).containsExactly(expected);
  }

  @Test
  void theTranscriptOfSilenceIsAnAnswerToKeep() {
    Prompt ears = prompt(ModelFunction.TRANSCRIBE);
    Outcome.Answered silence = transcript(ears, "", 0);
    assertThat(values(ears, silence)).containsExactly("");
    assertThat(
            ears.question().shape().isAnswer(((Result.Value) silence.results().getFirst()).bytes()))
        .isTrue();
  }

  private static Outcome.Answered transcript(Prompt ears, String text, int tokens) {
    String body =
        "{'text':'%s','usage':{'input_tokens':9,'output_tokens':%d}}".formatted(text, tokens);
    return (Outcome.Answered)
        ears.encode(
                new byte[0],
                List.of(new Attachment(MediaType.WAV, new byte[1])),
                9,
                100,
                Tier.STANDARD)
            .decoder()
            .decode(reply(200, body));
  }
}
