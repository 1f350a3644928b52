package dev.lanternfish.fakemodel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.anthropic.errors.RateLimitException;
import com.anthropic.models.messages.batches.BatchCreateParams.Request;
import com.anthropic.models.messages.batches.MessageBatch;
import com.anthropic.models.messages.batches.MessageBatchResult;
import com.openai.models.batches.Batch.Status;
import com.openai.models.batches.BatchCreateParams;
import com.openai.models.files.FileCreateParams;
import com.openai.models.files.FilePurpose;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The providers' own SDKs use the batch APIs, and check the replies against their types. */
class OfficialBatchClientsTest extends OfficialClients {
  @TempDir Path folder;

  @BeforeEach
  void hurry() {
    model.client().configure(Map.of("batch_median", "1ms", "batch_cancel_delay", "100ms"));
  }

  @Test
  void openAiUploadsRunsDownloadsAndDeletes() throws IOException {
    String id = startOpenAi("abc", "POISON");
    awaitOpenAi(id, Status.COMPLETED);
    var batch = openAi.batches().list().data().getFirst();
    assertThat(batch.requestCounts().orElseThrow().failed()).isOne();
    assertThat(content(batch.outputFileId().orElseThrow())).contains("Aba7816bf8f01cfea");
    assertThat(content(batch.errorFileId().orElseThrow())).contains("context_length_exceeded");
    assertThat(openAi.files().list().data())
        .hasSize(3)
        .allMatch(file -> openAi.files().delete(file.id()).deleted());
    Stats stats = model.client().stats();
    assertThat(stats.batches.filesLeft).isZero();
    assertThat(stats.bill * 1e6).isCloseTo((0.15 + 5 * 0.60) / 2, within(1e-6));
  }

  @Test
  void openAisBatchesStallFillTheQueueAreCancelledAndExpire() throws IOException {
    model.client().configure(Map.of("batch_stall_every", 1, "batch_queue_tokens", 2));
    String stalled = startOpenAi("a", "b");
    assertThat(
            openAi
                .batches()
                .retrieve(startOpenAi("c"))
                .errors()
                .orElseThrow()
                .data()
                .orElseThrow()
                .getFirst()
                .code())
        .contains("token_limit_exceeded");
    assertThat(openAi.batches().cancel(stalled).status()).isEqualTo(Status.CANCELLING);
    awaitOpenAi(stalled, Status.CANCELLED);
    model.client().configure(Map.of("batch_expiry", "1ms", "batch_list_lag", "600s"));
    awaitOpenAi(startOpenAi("d"), Status.EXPIRED);
    assertThat(openAi.batches().list().data()).map(batch -> batch.id()).containsExactly(stalled);
  }

  @Test
  void anthropicRunsReadsAndDeletes() {
    String id = startAnthropic("abc", "POISON");
    Map<String, MessageBatchResult> results = results(id);
    assertThat(results.get("abc").asSucceeded().message().content().getFirst().asText().text())
        .isEqualTo("Aba7816bf8f01cfea");
    assertThat(results.get("POISON").asErrored().error().error().isInvalidRequestError()).isTrue();
    assertThat(anthropic.messages().batches().list().data()).hasSize(1);
    assertThat(anthropic.messages().batches().delete(id).id()).isEqualTo(id);
    assertThat(model.client().stats().batches.filesLeft).isZero();
  }

  @Test
  void anthropicsFullQueueIsARateLimitAndACancelKeepsFinishedLines() {
    model
        .client()
        .configure(
            Map.of("batch_stall_every", 1, "batch_queue_tokens", 2, "share_done_at_cancel", 0.5));
    String id = startAnthropic("a", "b");
    assertThatThrownBy(() -> startAnthropic("c")).isInstanceOf(RateLimitException.class);
    assertThat(anthropic.messages().batches().cancel(id).processingStatus())
        .isEqualTo(MessageBatch.ProcessingStatus.CANCELING);
    assertThat(results(id).get("a").isSucceeded()).isTrue();
    assertThat(results(id).get("b").isCanceled()).isTrue();
  }

  private String startOpenAi(String... texts) throws IOException {
    String line =
        """
        {"custom_id":"%s","method":"POST","url":"/v1/chat/completions",\
        "body":{"model":"quill","messages":[{"role":"user","content":"%s"}]}}""";
    Path file =
        Files.write(
            folder.resolve("in.jsonl"),
            Stream.of(texts).map(text -> line.formatted(text, text)).toList());
    String uploaded =
        openAi
            .files()
            .create(FileCreateParams.builder().file(file).purpose(FilePurpose.BATCH).build())
            .id();
    return openAi
        .batches()
        .create(
            BatchCreateParams.builder()
                .inputFileId(uploaded)
                .endpoint(BatchCreateParams.Endpoint.V1_CHAT_COMPLETIONS)
                .completionWindow(BatchCreateParams.CompletionWindow._24H)
                .build())
        .id();
  }

  private void awaitOpenAi(String id, Status status) {
    await().until(() -> openAi.batches().retrieve(id).status().equals(status));
  }

  private String content(String file) throws IOException {
    try (var response = openAi.files().content(file)) {
      return new String(response.body().readAllBytes(), UTF_8);
    }
  }

  private String startAnthropic(String... texts) {
    var batch = com.anthropic.models.messages.batches.BatchCreateParams.builder();
    for (String text : texts) {
      batch.addRequest(
          Request.builder()
              .customId(text)
              .params(
                  Request.Params.builder()
                      .model("quill")
                      .maxTokens(100)
                      .addUserMessage(text)
                      .build())
              .build());
    }
    return anthropic.messages().batches().create(batch.build()).id();
  }

  private Map<String, MessageBatchResult> results(String id) {
    await().until(() -> anthropic.messages().batches().retrieve(id).resultsUrl().isPresent());
    try (var lines = anthropic.messages().batches().resultsStreaming(id)) {
      return lines.stream()
          .collect(Collectors.toMap(line -> line.customId(), line -> line.result()));
    }
  }
}
