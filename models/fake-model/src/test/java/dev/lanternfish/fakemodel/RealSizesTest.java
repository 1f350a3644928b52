package dev.lanternfish.fakemodel;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RealSizesTest {
  private static final String TEXT = "x".repeat(400);

  private final FakeModel model = FakeModel.start(Map.of("median", "1ms", "tail_share", 0));

  @AfterEach
  void stop() {
    model.close();
  }

  @ParameterizedTest
  @CsvSource({"prompt_plus_cap,356", "larger,256", "prompt,100", "usage,105"})
  void aTokenLimitCountsByItsRule(String rule, int tokens) throws Exception {
    model.client().configure(Map.of("token_counting", rule, "tokens_per_minute", 2 * tokens));

    assertThat(chat(256).has("choices")).isTrue();
    assertThat(chat(256).has("choices")).isTrue();
    assertThat(model.client().stats().maxMinuteTokens).isEqualTo(2 * tokens);
    assertThat(chat(256).at("/error/code").asText()).isEqualTo("rate_limit_exceeded");
  }

  @Test
  void aLongAnswerIsCheckableTakesLongerAndStopsAtItsCap() throws Exception {
    model
        .client()
        .configure(Map.of("answer_tokens", 50, "per_output_token", "4ms", "round_trip", "50ms"));
    long start = System.nanoTime();
    JsonNode whole = chat(256);
    long tokens = whole.at("/usage/completion_tokens").asLong();

    assertThat(Duration.ofNanos(System.nanoTime() - start).toMillis())
        .isGreaterThan(50 + 4 * tokens);
    assertThat(whole.at("/choices/0/message/content").asText())
        .isEqualTo(Answers.to(TEXT).text(50))
        .startsWith(Answers.to(TEXT).text());
    JsonNode cut = chat(10);
    assertThat(cut.at("/choices/0/finish_reason").asText()).isEqualTo("length");
    assertThat(cut.at("/usage/completion_tokens").asLong()).isEqualTo(10);
    assertThat(IntStream.range(0, 2000).map(i -> Answers.to("" + i).text(50).length()).sum())
        .isBetween(2000 * 195, 2000 * 205);
  }

  @Test
  void vectorsHaveTheSizeAskedFor() throws Exception {
    model.client().configure(Map.of("dimensions", 1536));

    JsonNode vector = post("embeddings", Map.of("input", TEXT)).at("/data/0/embedding");

    assertThat(Json.MAPPER.convertValue(vector, float[].class))
        .hasSize(1536)
        .startsWith(Answers.to(TEXT).embedding())
        .containsExactly(Answers.to(TEXT).embedding(1536));
  }

  private JsonNode chat(int cap) throws Exception {
    return post(
        "chat/completions",
        Map.of("max_tokens", cap, "messages", List.of(Map.of("role", "user", "content", TEXT))));
  }

  private JsonNode post(String path, Map<String, ?> body) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(model.url() + "/" + path))
              .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(body)))
              .build();
      return Json.read(
          client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body(), JsonNode.class);
    }
  }
}
