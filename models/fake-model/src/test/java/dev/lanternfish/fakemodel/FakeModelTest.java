package dev.lanternfish.fakemodel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FakeModelTest {
  @AutoClose
  private final FakeModel model = FakeModel.start(Map.of("median", "1ms", "tail_share", 0));

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @Test
  void answersFromTheInputsHashAndBillsTokens() {
    JsonNode reply = Json.read(chat("abc").join().body(), JsonNode.class);

    assertThat(reply.at("/choices/0/message/content").asText()).isEqualTo("Aba7816bf8f01cfea");
    Stats stats = model.client().stats();
    assertThat(List.of(stats.answered, stats.inputTokens, stats.outputTokens))
        .containsExactly(1L, 1L, 5L);
    assertThat(stats.bill).isEqualTo((0.15 + 5 * 0.60) / 1e6);
  }

  @Test
  void refusesPastItsQuota() {
    model.client().configure(Map.of("requests_per_minute", 2, "retry_after", 7));

    assertThat(chat("a").join().statusCode()).isEqualTo(200);
    assertThat(chat("a").join().statusCode()).isEqualTo(200);
    HttpResponse<byte[]> refused = chat("b").join();

    assertThat(refused.statusCode()).isEqualTo(429);
    assertThat(refused.headers().firstValue("Retry-After")).contains("7");
    Stats stats = model.client().stats();
    assertThat(List.of(stats.refused429, stats.maxMinute, stats.distinctInputs))
        .containsExactly(1L, 3L, 2L);
    assertThat(total(stats.refusedPerSecond)).isEqualTo(1);
    assertThat(total(stats.tokensPerSecond)).isEqualTo(3);
  }

  @Test
  void spreadsARequestsOpenTimeOverItsSeconds() {
    model.client().configure(Map.of("median", "1200ms", "sigma", 0));

    chat("a").join();

    List<Long> open = model.client().stats().openMicrosPerSecond;
    assertThat(open.getFirst()).isEqualTo(1_000_000);
    assertThat(total(open)).isGreaterThan(1_190_000);
  }

  @Test
  void countsARequestWhoseClientHangsUp() {
    model.client().configure(Map.of("stalled", true));
    CompletableFuture<?> request = chat("[tag:gone] x");
    await().until(() -> model.client().stats().tag("gone").inFlight == 1);

    request.cancel(true);

    await()
        .untilAsserted(() -> assertThat(model.client().stats().tag("gone").abandoned).isEqualTo(1));
  }

  @Test
  void countsHowOftenATaggedInputIsAnsweredAgain() {
    for (String text : List.of("a", "a", "a", "b", "b", "c")) {
      chat("[tag:again] " + text).join();
    }
    chat("[tag:once] a").join();

    await()
        .untilAsserted(
            () ->
                assertThat(model.client().stats().repeats)
                    .isEqualTo(Map.of("again", List.of(2L, 1L))));
  }

  @Test
  void aWrongOptionIsNamedAndChangesNothing() {
    assertThatThrownBy(
            () -> model.client().configure(Map.of("fail_with", "forbidden", "share_500", 2)))
        .hasMessageContaining("share_500");
    assertThat(chat("a").join().statusCode()).isEqualTo(200);
  }

  private static long total(List<Long> perSecond) {
    return perSecond.stream().mapToLong(Long::longValue).sum();
  }

  private CompletableFuture<HttpResponse<byte[]>> chat(String text) {
    byte[] body =
        Json.write(
            Map.of("model", "m", "messages", List.of(Map.of("role", "user", "content", text))));
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create(model.url() + "/chat/completions"))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }
}
