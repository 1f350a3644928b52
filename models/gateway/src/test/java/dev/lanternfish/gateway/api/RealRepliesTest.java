package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.TokenUsage;
import dev.lanternfish.knownbugs.KnownBug;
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
          ' <thinking>a</thinking><thinking>b</thinking>Late.'               ; 'stop'          ; Late.
          'hmm\\n</think>\\n\\nLate.'                                        ; 'stop'          ; Late.
          '[THINK]hmm[/THINK]Late.'                                          ; 'stop'          ; Late.
          '<|channel|>analysis<|message|>a<|channel|>final<|message|>Late.'  ; 'stop'          ; Late.
          'The name is Ana.</think>Late.'                                    ; 'stop'          ; Late.
          'Hm. </think> More.</think>Late.'                                  ; 'stop'          ; Late.
          '<think>It has no </think> tag.</think>Late.'                      ; 'stop'          ; Late.
          'Hm.</seed:think>Late.'                                            ; 'stop'          ; Late.
          'Hm.[/THINK]Late.'                                                 ; 'stop'          ; Late.
          '◁think▷Hm.◁/think▷Late.'                                          ; 'stop'          ; Late.
          '<|channel>thought\\nHm.<channel|>Late.'                           ; 'stop'          ; Late.
          'analysisHm.assistantfinalLate.'                                   ; 'stop'          ; Late.
          '<|channel|>final<|message|>Late.<|return|>'                       ; 'stop'          ; Late.
          '<|start|>assistant<|channel|>analysis<|message|>Hm.'              ; 'stop'          ; OFF_SCHEMA
          '<|channel>thought\\nHm.'                                          ; 'stop'          ; OFF_SCHEMA
          'Late.'                                                            ; 'COMPLETE'      ; Late.
          'La'                                                               ; 'OTHER'         ; CUT_OFF
          'La'                                                               ; 'LANGUAGE'      ; CUT_OFF
          'La'                                                               ; 'pause_turn'    ; CUT_OFF
          'La'                                                               ; 'MODEL_ARMOR'   ; FILTERED
          'It shows <think>x</think>.'                                       ; 'stop'          ; It shows <think>x</think>.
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
        "Hm.</think>{'answer':'Billing issue'}",
        "```{'answer':'other'}``` No.</think>{'answer':'Billing issue'}",
        "<|channel|>analysis<|message|>Hm.<|end|><|start|>assistant<|channel|>final <|constrain|>json<|message|>{'answer':'Billing issue'}",
        "analysisHm.assistantfinal json{'answer':'Billing issue'}",
        "Hm.</think>Billing issue",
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
    assertThat(values(classify, answer(classify, ONE, "{'answer':'27” monitor'}")))
        .containsExactly("27\" monitor");

    assertThat(read(classify, ONE, 400, SCHEMA_REFUSED)).isInstanceOf(Outcome.Reworded.class);
    assertThat(request(classify).has("response_format")).isFalse();
    assertThat(request(classify).at("/messages/0/content").asText()).contains("{\"answer\":");
    assertThat(read(classify, ONE, 400, SCHEMA_REFUSED)).isInstanceOf(Outcome.Unexplained.class);
  }

  @Test
  void base64IsGivenUpWhereItIsRefused() {
    String refusal = "{'error':{'message':'ollama does not support parameters: encoding_format'}}";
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
    assertThat(((Outcome.Answered) outcome).servedBy()).isEqualTo("v2");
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<reasoning>It is late.</reasoning><answer>refund</answer>",
        "The bot printed this:\n</think>\nPlease fix it",
        "<thought>I want a refund</thought> thanks",
        "[THINK] Pad X1 is broken",
        "It printed Hm.</think>Hello",
        "It printed analysisHm.assistantfinalHello",
        "<|channel>thought<channel|> is all it says"
      })
  void aMarkerThatTheRequestHoldsIsPartOfTheAnswer(String text) {
    assertThat(values(summarize, answer(summarize, texts(text), text))).containsExactly(text);
    assertThat(values(summarize, answer(summarize, texts(text), "<think>hmm</think>" + text)))
        .containsExactly(text);
    var stored =
        (Result.Value)
            ((Outcome.Answered) answer(summarize, texts(text), text)).results().getFirst();
    assertThat(summarize.question().shape().isAnswer(stored.bytes())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "'It said </think> at me.', 'Ann\n</think>\n\n'",
    "'It said\n</think>\nat me.', 'Ann\n</think>\n\n'",
    "'It said </think> at me.', 'Ann.</think>'",
    "'It said </think> at me.', 'It has </think> in it, and Ann.</think>'",
    "'It said <think> at me.', 'It has <think> in it, and Ann.</think>'",
    "'It said Hm.</think> at me.', 'Ann.</think>'",
    "'It said <thinking> at me.', '<thinking>Ann</thinking>'",
    "'<thinking>It</thinking> said.', '<thinking>Ann</thinking>'"
  })
  void aTextThatQuotesAMarkerDoesNotExposeTheModelsThought(String text, String thought) {
    assertThat(values(summarize, answer(summarize, texts(text), thought + text)))
        .containsExactly(text);
  }

  @Test
  void aSummaryMayNameAMarkerOfItsTextTwiceButARedactionMayNot() {
    List<byte[]> row = texts("Ann saw </think> twice.");
    String summary = "The </think> tag shows, and </think> should not.";
    assertThat(values(summarize, answer(summarize, row, summary))).containsExactly(summary);

    String unspaced = "用户看到了</think>标签。";
    assertThat(values(summarize, answer(summarize, row, unspaced))).containsExactly(unspaced);

    Prompt redact = prompt(ModelFunction.REDACT);
    assertThat(values(redact, answer(redact, row, "Hide Ann </think>[NAME] saw </think> twice.")))
        .containsExactly("[NAME] saw </think> twice.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Hm.</think>", "<think>It has </think> in it.</think>"})
  void aMarkerInsideJsonIsPartOfTheAnswer(String thought) {
    Prompt extract = prompt(ModelFunction.EXTRACT, "tag");
    assertThat(values(extract, answer(extract, ONE, thought + "{'tag':'a.</think>b'}")))
        .containsExactly(json("{'tag': 'a.</think>b'}"));
  }

  @Test
  void afterAnUnknownStopOnlyAWholeObjectIsAnAnswer() {
    Prompt score = prompt(ModelFunction.SCORE.question(List.of("Urgent?")));
    assertThat(values(score, chat(score, "'{\\'answer\\':10}'", "'OTHER'", "null")))
        .containsExactly(10L);
    assertThat(values(score, chat(score, "'10'", "'OTHER'", "null"))).containsExactly("CUT_OFF");
  }

  @Test
  void aPromptMayAskForAMarkerBesideInstructions() {
    Prompt brief = instructed("Be brief.");
    String both = "<reasoning>It is late.</reasoning> Refund.";
    assertThat(
            values(
                brief,
                answer(brief, texts("Give grounds in <reasoning></reasoning> first."), both)))
        .containsExactly(both);
  }

  @Test
  @KnownBug("Z2009")
  void aThoughtUnderAnUnknownMarkerIsNoPartOfTheAnswer() {
    assertThat(values(summarize, answer(summarize, ONE, "<ponder>Hm.</ponder>It is late.")))
        .containsExactly("It is late.");
  }

  @ParameterizedTest
  @CsvSource({
    "It said: <thinking>hm</thinking> hello, <thinking>Mine.</thinking>Polite",
    "<case><reasoning>It held.</reasoning></case>, <reasoning>Mine.</reasoning>Polite",
    "log: [THINK]a[/THINK] b, [THINK]Mine.[/THINK]Polite",
    "log: <think>a</think> b, 'It has <think> tags.\n</think>\nPolite'"
  })
  void aTagInTheDataBesideInstructionsAsksForNoThought(String row, String reply) {
    Prompt rate = instructed("Rate the tone.");
    assertThat(values(rate, answer(rate, texts(row), reply))).containsExactly("Polite");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Start with <reasoning>why</reasoning>.",
        "It is late. Please answer as <reasoning>your grounds</reasoning> and a verdict.",
        "Use this format:\n<reasoning>step by step</reasoning>"
      })
  void aPromptMayAskForAMarkerByAnExampleBesideInstructions(String row) {
    Prompt brief = instructed("Be brief.");
    String both = "<reasoning>It is late.</reasoning> Refund.";
    assertThat(values(brief, answer(brief, texts(row), both))).containsExactly(both);
  }

  @Test
  @KnownBug("Z3146")
  void anExampleMayBeGivenInAnyLanguage() {
    aPromptMayAskForAMarkerByAnExampleBesideInstructions(
        "Beginne mit <reasoning>warum</reasoning>.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Polite",
        "a</think> b",
        "It logs <think>a</think> b",
        "It has <think>...</think> tags.",
        "The </think> tag shows.",
        "It has `</think>`.",
        "Last tag: </think>",
        "A closing </think> (a leak) in a reply.",
        "Stray </think> Tag in Replies",
        "回复中出现了</think>标签。",
        "It leaks text such as \"some thoughts</think>reply\" to customers.",
        "It fails on \\n</think>\\n when streaming.",
        "用户反馈API</think>标签泄漏。"
      })
  void anAnswerMayQuoteItsRowsTagsAfterAnyThought(String text) {
    List<byte[]> row = texts("log: <think>a</think> b");
    for (Prompt prompt : List.of(instructed("Rate the tone."), instructed(""), summarize)) {
      for (String thought : List.of("", "my own chain.</think>", "my own chain\n</think>\n")) {
        assertThat(values(prompt, answer(prompt, row, thought + text))).containsExactly(text);
      }
    }
  }

  @Test
  @KnownBug("Z3202")
  void aThoughtThatEndsWithinALineIsCutThoughTheRowHasSuchTags() {
    Prompt rate = instructed("Rate the tone.");
    assertThat(
            values(
                rate, answer(rate, texts("log: <think>a</think> b"), "my own chain</think>Polite")))
        .containsExactly("Polite");
  }

  @Test
  @KnownBug("Z3202")
  void aThoughtThatEndsAfterASpaceIsCutThoughTheRowHasSuchTags() {
    assertThat(
            values(
                summarize,
                answer(summarize, texts("log: <think>a</think> b"), "so be it </think> Polite")))
        .containsExactly("Polite");
  }

  @ParameterizedTest
  @KnownBug("Z3202")
  @ValueSource(strings = {"so be it</think>", "my own chain</think>", "so it is 4 </think>\n"})
  void soIsOneWithNoStopBeforeAnAnswerThatQuotesThem(String thought) {
    List<byte[]> row = texts("log: <think>a</think> b");
    for (String text : List.of("A tag.", "The </think> tag shows.")) {
      assertThat(values(summarize, answer(summarize, row, thought + text))).containsExactly(text);
    }
  }

  private Prompt instructed(String instruction) {
    Question plain = ModelFunction.COMPLETE.question(List.of());
    return prompt(new Question(plain.function(), instruction, plain.shape(), plain.size(), false));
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
