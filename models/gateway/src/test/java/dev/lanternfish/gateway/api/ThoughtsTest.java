package dev.lanternfish.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.knownbugs.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reply gives exactly its answer, or an error. */
class ThoughtsTest extends ProviderFixture {
  private static final String FAILS = "OFF_SCHEMA";
  private static final Question SUMMARY = ModelFunction.SUMMARIZE.question(List.of());
  private static final Question FIELD = ModelFunction.EXTRACT.question(List.of(List.of("tag")));

  /** How a family of models sets its thoughts apart. A chat template may write the opening. */
  private record Style(String opening, String end) {}

  private static final List<Style> KNOWN =
      List.of(
          new Style("<think>", "</think>"),
          new Style("", "</think>"),
          new Style("<thinking>", "</thinking>"),
          new Style("<thought>", "</thought>"),
          new Style("<reasoning>", "</reasoning>"),
          new Style("", "</seed:think>"),
          new Style("[THINK]", "[/THINK]"),
          new Style("◁think▷", "◁/think▷"),
          new Style("<|channel>thought\n", "<channel|>"),
          new Style("<|channel|>analysis<|message|>", "<|channel|>final<|message|>"),
          new Style("<unused94>thought\n", "<unused95>"),
          new Style("analysis", "assistantfinal"));
  private static final List<Style> UNKNOWN =
      List.of(
          new Style("<ponder>", "</ponder>"),
          new Style("[MUSE]", "[/MUSE]"),
          new Style("<|begin_of_thought|>", "<|end_of_thought|>"),
          new Style("", "<answer|>"),
          new Style("", "<｜end▁of▁thinking｜>"),
          new Style("", "◁end▷"));
  private static final List<String> WORDS =
      List.of("It is late", "Start with", "Beginne mit", "用户", ".", " ", "\n", "`", "\"", "4", "<");
  private static final List<String> MARKUP = List.of("<b>", "</b>", "[/url]", "x |> f", "<|a|>");

  private final Random random = new Random();

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theResultIsExactlyTheAnswerOrAnError(int seed) {
    random.setSeed(seed * 7919L);
    int answered = 0;
    for (int i = 0; i < 500; i++) {
      Style style = pick(random.nextInt(4) == 0 ? UNKNOWN : KNOWN);
      boolean thinks = random.nextBoolean();
      String declared = random.nextBoolean() ? null : thinks ? style.end() : "";
      boolean typed = random.nextInt(3) == 0;
      int rows = random.nextInt(3) == 0 ? 3 : 1;
      List<String> texts = IntStream.range(0, rows).mapToObj(_ -> text()).toList();
      // An undeclared model's answer that is itself a <think> block is taken for a thought.
      List<String> answers = IntStream.range(0, rows).mapToObj(_ -> "A" + text()).toList();
      String thought = text();
      String reply =
          (thinks ? style.opening() + thought + style.end() + pick(List.of("", "\n\n")) : "")
              + written(answers, typed);
      Question question =
          typed
              ? FIELD
              : new Question(
                  pick(List.of(ModelFunction.COMPLETE, ModelFunction.REDACT)),
                  text(),
                  SUMMARY.shape(),
                  SUMMARY.size(),
                  false);
      Prompt prompt = declaring(declared, question);

      List<Object> results = results(prompt, texts, reply);

      String trial = "%s under %s, about %s".formatted(reply, declared, texts);
      boolean plain = isPlain(thought) && answers.stream().allMatch(ThoughtsTest::isPlain);
      if (results.equals(List.of(FAILS))) {
        assertThat(declared).as(trial).isNotEqualTo("");
        assertThat(plain && (declared != null || !thinks)).as(trial).isFalse();
      } else {
        answered++;
        assertThat(results.stream().map(result -> typed ? fieldOf(result) : result))
            .as(trial)
            .containsExactlyElementsOf(answers);
      }
    }
    assertThat(answered).isGreaterThan(200);
  }

  private String text() {
    StringBuilder text = new StringBuilder();
    for (int pieces = random.nextInt(6); pieces > 0; pieces--) {
      text.append(
          switch (random.nextInt(8)) {
            case 0 -> pick(KNOWN).opening();
            case 1 -> pick(KNOWN).end();
            case 2 -> pick(MARKUP);
            default -> pick(WORDS);
          });
    }
    return text.toString();
  }

  private static boolean isPlain(String text) {
    return !text.matches("(?s).*([<>◁\\[]|assistant).*");
  }

  private static String written(List<String> answers, boolean typed) {
    List<Object> values =
        answers.stream().map(answer -> typed ? Map.of("tag", answer) : (Object) answer).toList();
    if (values.size() == 1) {
      return typed ? Json.MAPPER.valueToTree(values.getFirst()).toString() : answers.getFirst();
    }
    List<Object> rows = new ArrayList<>();
    values.forEach(value -> rows.add(Map.of("id", RowIds.of(rows.size()), "answer", value)));
    return Json.MAPPER.valueToTree(Map.of("answers", rows)).toString();
  }

  private static Object fieldOf(Object document) {
    return Json.read(texts((String) document).getFirst(), ObjectNode.class).get("tag").asText();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '^',
      textBlock =
          """
          # thought_end ; row             ; reply                            ; result
                     ; a                  ; <think>Hm.</think> Late.         ; Late.
                     ; <p>Late.</p>       ; It says <p>Late.</p>             ; It says <p>Late.</p>
                     ; <p>Late.</p>       ; <think></think>It has </p>.      ; It has </p>.
                     ; <p>Late.</p>       ; It says <b>late</b>.             ; OFF_SCHEMA
                     ; <p>Late.</p>       ; <ponder>Hm.</ponder>Late.        ; OFF_SCHEMA
                     ; a                  ; Hm. It is late.                  ; Hm. It is late.
                     ; a                  ; It has a <think> tag.            ; It has a <think> tag.
                     ; <think>a</think>   ; my own chain</think>Polite       ; OFF_SCHEMA
                     ; <think>a</think> b ; <think>a</think> b               ; OFF_SCHEMA
                     ; It has </think>    ; <think>a</think> b               ; OFF_SCHEMA
                     ; It has <think>     ; <think>a</think> b               ; OFF_SCHEMA
                     ; Start with <reasoning>why</reasoning>.   ; <reasoning>Late.</reasoning> No. ; OFF_SCHEMA
          ^^         ; Beginne mit <reasoning>warum</reasoning> ; <reasoning>Late.</reasoning> No. ; <reasoning>Late.</reasoning> No.
          ^^         ; a                  ; <think>a</think> b               ; <think>a</think> b
          </ponder>  ; a                  ; <ponder>Hm.</ponder>It is late.  ; It is late.
          </think>   ; <think>a</think> b ; my own chain</think>Polite       ; Polite
          </think>   ; <think>a</think> b ; so be it </think> Polite         ; Polite
          </think>   ; a                  ; Hm.</think><b>Late</b>           ; <b>Late</b>
          </think>   ; a                  ; Late.                            ; OFF_SCHEMA
          </think>   ; a                  ; Hm.</think>                      ; OFF_SCHEMA
          </think>   ; It has </think>    ; It has </think>.</think>A tag.   ; OFF_SCHEMA
          """)
  void proseIsReadAsDeclared(@Nullable String declared, String row, String reply, String result) {
    assertThat(results(declaring(declared, SUMMARY), List.of(row), reply)).containsExactly(result);
  }

  @Test
  @KnownBug(value = "Z6010", failure = "Expecting actual: \\[\"OFF_SCHEMA\"\\] to contain exactly")
  void anUndeclaredModelMayAnswerWithMarkup() {
    String reply = "<ul><li>The parcel is late.</li></ul>";
    assertThat(results(declaring(null, SUMMARY), List.of("Where is my parcel?"), reply))
        .containsExactly(reply);
  }

  @Test
  @KnownBug(value = "Z6009", failure = "Expecting actual: \"in every reply\\.\" to be in")
  void anAnswerThatQuotesTheDeclaredMarkerIsWholeOrFails() {
    String row = "Why do I see </think> in every reply?";
    String reply = "The writer sees </think> in every reply.";
    assertThat(results(declaring("</think>", SUMMARY), List.of(row), reply).getFirst())
        .isIn(reply, FAILS);
  }

  /** One label puts a marker in the request. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '^',
      textBlock =
          """
                         ; {"answer":"a</think>b"}                                 ; a</think>b
          </think>       ; {"answer":"a</think>b"}                                 ; a</think>b
          </think>       ; ```json {"answer":"late"}```                            ; late
                         ; <think>other?</think>late                               ; OFF_SCHEMA
                         ; Hm.</think>{"answer":"late"}                            ; OFF_SCHEMA
                         ; ```{"answer":"other"}``` No.</think>{"answer":"late"}   ; OFF_SCHEMA
          </think>       ; ```{"answer":"other"}``` No.</think>{"answer":"late"}   ; late
          </think>       ; ```{"answer":"other"}``` or not?                        ; OFF_SCHEMA
          </think>       ; Hm.</think>late                                         ; late
          assistantfinal ; analysisHm.assistantfinal{"answer":"late"}              ; late
          """)
  void validJsonIsTakenWhole(@Nullable String declared, String reply, String result) {
    Question label =
        ModelFunction.CLASSIFY.question(List.of(List.of("other", "late", "a</think>b")));
    Prompt prompt = declaring(declared, label);
    for (int time = 0; time < 2; time++) {
      assertThat(results(prompt, List.of("a"), reply)).containsExactly(result);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"</b>", "[/url]", "|>", "<|", "<｜a", "｜>", "◁a▷"})
  void aRowsMarkupIsFoundWhereverItStands(String markup) {
    for (int before = 0; before < 20; before++) {
      for (int after = 0; after < 10; after++) {
        String row = " ".repeat(before) + markup + " ".repeat(after);
        assertThat(results(declaring(null, SUMMARY), List.of(row), "A " + markup))
            .containsExactly("A " + markup);
      }
    }
  }

  @Test
  void aPackedAnswerMayQuoteOnlyItsOwnRowsMarkup() {
    Prompt prompt = declaring(null, SUMMARY);
    List<String> rows = List.of("<b>a</b>", "b");
    assertThat(results(prompt, rows, written(List.of("</b>", "b"), false)))
        .containsExactly("</b>", "b");
    for (String second : List.of("</b>", "<think>Hm.</think>b")) {
      assertThat(results(prompt, rows, written(List.of("a", second), false)))
          .containsExactly(FAILS);
    }
  }

  @Test
  void theErrorNamesBothDeclarationsAndQuotesNoReply() {
    Outcome outcome = answer(declaring(null, SUMMARY), ONE, "<secret>Hm.</secret>Late.");
    assertThat(((Result.Failure) ((Outcome.Answered) outcome).results().getFirst()).message())
        .contains("thought_end", "'none'", "'</think>'")
        .doesNotContain("secret");
  }

  @ParameterizedTest
  @CsvSource({",<think>Hm,true", "[/THINK],Hm,true", ",<b>Hm</b>,false", "'',<think>Hm,false"})
  void onlyAThoughtThatIsCutOffEarnsMoreRoom(
      @Nullable String declared, String reply, boolean room) {
    String body = "{'choices':[{'message':{'content':'%s'},'finish_reason':'length'}]}";
    Outcome outcome = read(declaring(declared, SUMMARY), ONE, 200, body.formatted(reply));
    assertThat(outcome).isInstanceOf(room ? Outcome.Reworded.class : Outcome.Answered.class);
  }

  @Test
  void anthropicsRepliesAreTakenWholeByDefault() {
    ObjectNode model = Json.MAPPER.valueToTree(prompt(SUMMARY).model());
    ((ObjectNode) model.at("/pool/routes/0/gateway")).put("api", "ANTHROPIC");
    Prompt prompt = new ApiProvider().prompt(Json.MAPPER.convertValue(model, Model.class), SUMMARY);
    String body =
        "{'type':'message','content':[{'type':'text','text':'<think>a</think>b'}],'stop_reason':'end_turn'}";
    assertThat(values(prompt, read(prompt, ONE, 200, body))).containsExactly("<think>a</think>b");
  }

  private static Prompt declaring(@Nullable String thoughtEnd, Question question) {
    ObjectNode model = Json.MAPPER.valueToTree(prompt(question).model());
    model.put("thoughtEnd", thoughtEnd);
    return new ApiProvider().prompt(Json.MAPPER.convertValue(model, Model.class), question);
  }

  /**
   * A batch's line gives the same as a live reply. A pack that must be asked again is one error.
   */
  private static List<Object> results(Prompt prompt, List<String> rows, String content) {
    var choice = Map.of("message", Map.of("content", content), "finish_reason", "stop");
    var reply =
        new Reply(200, Duration.ZERO, false, Json.write(Map.of("choices", List.of(choice))));
    List<List<Object>> byTier = new ArrayList<>();
    for (Tier tier : List.of(Tier.STANDARD, Tier.BATCH)) {
      Outcome outcome =
          prompt.encode(texts(rows.toArray(String[]::new)), 1000, tier).decoder().decode(reply);
      byTier.add(outcome instanceof Outcome.BadPack ? List.of(FAILS) : values(prompt, outcome));
    }
    assertThat(byTier.getLast()).isEqualTo(byTier.getFirst());
    return byTier.getFirst();
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
