package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Prices;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Stats;
import dev.lanternfish.gateway.http.LiveGateway;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What the call path relies on, of each API, over real connections to the fake model service. */
@ParameterizedClass
@EnumSource(Gateway.Api.class)
class ProviderContractTest extends ProviderFixture {
  private static final String LONG_QUESTION = "Is it late? ".repeat(500);
  private static final List<String> LABELS = List.of("refund", "late", "other");

  private final Gateway.Api api;
  private final LiveGateway live;
  private final ObjectNode model;
  private double bill;

  ProviderContractTest(Gateway.Api api) {
    this.api = api;
    live = new LiveGateway(api, Map.of("KEY", "sk-test"));
    model =
        Json.MAPPER.valueToTree(
            new Model(
                "m", live.gateway, Model.Kind.CHAT, "quill", 0, 0, 0, 0, 1, Duration.ZERO, 0));
    setPrices(0.1875);
    configure("api_key", "sk-test");
  }

  @AfterEach
  void theBillIsTheProvidersOwn() {
    try (live) {
      assertThat(bill).isCloseTo(stats().bill, within(1e-12));
    }
  }

  @Test
  void proseComesBackForItsText() {
    String text = "Zoë said \"late\"\n😀 \\";
    assertThat(answers(ask(ModelFunction.SUMMARIZE), text))
        .containsExactly(Answers.to(text).text(0));
    assertThat(answers(ask(ModelFunction.COMPLETE), text))
        .containsExactly(Answers.to(text).text(0));
    model.put("systemMessage", false);
    assertThat(answers(ask(ModelFunction.SUMMARIZE), text))
        .containsExactly(Answers.to(text).text(0));
  }

  @Test
  void everyShapesSchemaIsTakenAtTheFirstTry() {
    Answers right = Answers.to("a");
    assertThat(answers(ask(ModelFunction.CLASSIFY, LABELS), "a"))
        .containsExactly(right.choice(LABELS));
    assertThat(answers(ask(ModelFunction.FILTER, "Late?"), "a")).containsExactly(right.yes(20));
    assertThat(answers(ask(ModelFunction.SCORE, "Late?"), "a"))
        .containsExactly(right.number() % 100);
    String schema =
        json(
            "{'properties':{'maximum':{'type':'array','maxItems':2,'items':{'type':'integer','minimum':0}}}}");
    assertThat(answers(ask(ModelFunction.EXTRACT, List.of(), "schema", schema), "a"))
        .containsExactly(json("{'maximum': [" + right.number() % 100 + "]}"));
  }

  @Test
  void aPacksAnswersBelongToTheirRows() {
    List<String> rows = List.of("a", "b", "c", "d", "e");
    assertThat(answers(ask(ModelFunction.SUMMARIZE), rows.toArray(String[]::new)))
        .isEqualTo(rows.stream().map(row -> Answers.to(row).text(0)).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "CUTOFFROW, CUT_OFF",
    "REFUSEDROW, REFUSED",
    "OFFSCHEMAROW, OFF_SCHEMA",
    "POISON, INPUT_TOO_LONG"
  })
  void aBadRowFailsWithItsReason(String text, String reason) {
    assertThat(call(ask(ModelFunction.CLASSIFY, LABELS), Tier.STANDARD, text))
        .asString()
        .contains("reason=" + reason);
  }

  @ParameterizedTest
  @CsvSource({
    "rate_limit, Throttled[retryAfter=PT1S",
    "unavailable, overloaded=true",
    "server_error, overloaded=false",
    "proxy_page, Transient",
    "unauthorized, refused the API key",
    "unknown_model, does not know the model",
    "insufficient_quota, unpaid=true",
    "monthly_cap, unpaid=true",
    "bad_request, Unexplained"
  })
  void anErrorIsSortedByWhatItMeans(String refusal, String expected) {
    configure("fail_with", refusal);
    assertThat(call(ask(ModelFunction.SUMMARIZE), Tier.STANDARD, "a"))
        .asString()
        .contains(expected);
  }

  @Test
  void aLongInstructionIsWrittenToTheCacheOnceAndNoRowIs() {
    configure("implicit_cache", true);
    Prompt prompt = ask(ModelFunction.FILTER, LONG_QUESTION);
    for (String row : List.of("a", "b", "c")) {
      assertThat(answers(prompt, row.repeat(9000)))
          .containsExactly(Answers.to(row.repeat(9000)).yes(20));
    }
    answers(ask(ModelFunction.SUMMARIZE), "d".repeat(9000));

    assertThat(prompt.gainsFromCache()).isTrue();
    assertThat(stats().cacheWriteTokens).isBetween(1500L, 1550L);
    assertThat(stats().cachedTokens).isEqualTo(2 * stats().cacheWriteTokens);
  }

  @Test
  void marksNeedNoPriceForCacheWrites() {
    setPrices(0.15);
    configure("cache_write_price", 0.15);
    configure("implicit_cache", true);
    Prompt prompt = ask(ModelFunction.FILTER, LONG_QUESTION);
    List.of("a", "b", "c").forEach(row -> answers(prompt, row));
    assertThat(stats().cachedTokens).isPositive();
  }

  @Test
  void marksThatAreRefusedAreLeftOut() {
    Prompt prompt = ask(ModelFunction.FILTER, LONG_QUESTION);
    String refusal = "{'error':{'message':'Unknown field: cache_control'}}";
    assertThat(read(prompt, ONE, 400, refusal)).isInstanceOf(Outcome.Reworded.class);
    assertThat(prompt.encode(ONE, 9).post().body()).asString(UTF_8).doesNotContain("cache");
    assertThat(read(prompt, ONE, 400, refusal)).isInstanceOf(Outcome.Unexplained.class);
  }

  @Test
  void aFlexRequestIsPricedByTheTierThatServedIt() {
    configure("flex_delay", 0);
    Prompt prompt = ask(ModelFunction.SUMMARIZE);
    Outcome outcome = call(prompt, Tier.FLEX, "a");
    assertThat(values(prompt, outcome)).isEqualTo(answers(prompt, "a"));
    assertThat(outcome.usage().tier())
        .isEqualTo(api == Gateway.Api.OPENAI ? Tier.FLEX : Tier.STANDARD);

    configure("share_flex_ignored", 1);
    assertThat(call(prompt, Tier.FLEX, "a").usage().tier()).isEqualTo(Tier.STANDARD);
    configure("reject_parameter", "service_tier");
    call(prompt, Tier.FLEX, "a");
    assertThat(call(prompt, Tier.FLEX, "a")).isInstanceOf(Outcome.Answered.class);
  }

  @Test
  void aBatchsLineIsTheLiveRequestAtADiscount() {
    Prompt prompt = ask(ModelFunction.SUMMARIZE);
    Prompt.Encoded line = prompt.encode(ONE, 99, Tier.BATCH);
    assertThat(line.post().body()).isEqualTo(prompt.encode(ONE, 99).post().body());
    bill = 2 * line.decoder().decode(live.send(line.post())).usage().cost(prompt.model());
  }

  @Test
  void parametersAreSentBesideTheSchema() {
    model.put("parameters", json("{'output_config':{'effort':'low'}}"));
    Prompt prompt = ask(ModelFunction.CLASSIFY, LABELS);
    assertThat(answers(prompt, "a")).containsExactly(Answers.to("a").choice(LABELS));
    assertThat(
            Json.read(prompt.encode(ONE, 9).post().body(), JsonNode.class)
                .at("/output_config/effort")
                .asText())
        .isEqualTo("low");
  }

  @Test
  void noDamageToAReplyEscapesAsAnException() {
    Prompt prompt = ask(ModelFunction.CLASSIFY, LABELS);
    String body = new String(live.send(prompt.encode(ONE, 99).post()).body(), UTF_8);
    bill = read(prompt, ONE, 200, body).usage().cost(prompt.model());
    Random random = new Random(1);
    for (int i = 0; i < 3000; i++) {
      int at = random.nextInt(body.length());
      var damaged =
          new StringBuilder(body)
              .replace(at, at + random.nextInt(20), "" + "{}[]':,-9".charAt(random.nextInt(9)));
      assertThat(read(prompt, ONE, 200, damaged.toString()).usage().cost(prompt.model()))
          .isNotNegative();
    }
  }

  private void setPrices(double cacheWrite) {
    model
        .findParent("prices")
        .putPOJO("prices", new Prices(0.15, 0.015, cacheWrite, 0.60, true, null));
  }

  private Prompt ask(ModelFunction function, Object... arguments) {
    return new ApiProvider()
        .prompt(Json.read(Json.write(model), Model.class), function.question(List.of(arguments)));
  }

  private List<Object> answers(Prompt prompt, String... rows) {
    return values(prompt, call(prompt, Tier.STANDARD, rows));
  }

  private Outcome call(Prompt prompt, Tier tier, String... rows) {
    Prompt.Encoded request = prompt.encode(texts(rows), 1000, tier);
    Outcome outcome = request.decoder().decode(live.send(request.post()));
    bill += outcome.usage().cost(prompt.model());
    return outcome;
  }

  private void configure(String option, Object value) {
    live.service.client().configure(Map.of(option, value));
  }

  private Stats stats() {
    return live.service.client().stats();
  }
}
