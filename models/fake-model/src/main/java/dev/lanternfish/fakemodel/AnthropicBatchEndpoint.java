package dev.lanternfish.fakemodel;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;

/** Anthropic's /messages/batches. */
record AnthropicBatchEndpoint(BatchQueue queue) {
  Reply reply(BatchRequest request) throws IOException {
    return switch (request.route()) {
      case "POST messages/batches" -> create(request);
      case "GET messages/batches" ->
          request.page(
              queue.list(Gateway.Api.ANTHROPIC).stream()
                  .map(batch -> describe(batch, request))
                  .toList(),
              "after_id");
      case "GET messages/batches/{id}" -> Reply.json(describe(queue.get(request.id()), request));
      case "GET messages/batches/{id}/results" ->
          Reply.ok(Files.readAllBytes(ending(request).output()));
      case "POST messages/batches/{id}/cancel" -> {
        queue.cancel(queue.get(request.id()));
        yield Reply.json(describe(queue.get(request.id()), request));
      }
      case "DELETE messages/batches/{id}" -> {
        Files.delete(ending(request).output());
        queue.forget(queue.get(request.id()));
        queue.count(stats -> stats.filesLeft--);
        yield Reply.json(Map.of("id", request.id(), "type", "message_batch_deleted"));
      }
      default -> throw new NoSuchElementException();
    };
  }

  private Batch.Ending ending(BatchRequest request) {
    return Optional.ofNullable(queue.get(request.id()).ending)
        .orElseThrow(() -> new IllegalArgumentException("the batch has not ended"));
  }

  private Reply create(BatchRequest request) throws IOException {
    List<String> lines =
        Json.MAPPER
            .readTree(request.body())
            .path("requests")
            .valueStream()
            .map(
                each ->
                    Json.MAPPER
                        .createObjectNode()
                        .put("custom_id", each.path("custom_id").asText())
                        .set("body", each.path("params"))
                        .toString())
            .toList();
    Optional<Batch> batch =
        queue.start(
            ModelRequest.MESSAGES, Files.write(queue.files.create(), lines), request.rules());
    if (batch.isEmpty()) {
      return Refusal.RATE_LIMIT.reply(Gateway.Api.ANTHROPIC, request.rules(), "the queue is full");
    }
    queue.count(stats -> stats.filesLeft++);
    return Reply.json(describe(batch.get(), request));
  }

  private static ObjectNode describe(Batch batch, BatchRequest request) {
    Batch.Ending ending = batch.ending;
    String results =
        "http://%s/v1/messages/batches/%s/results"
            .formatted(request.exchange().header("host"), batch.id);
    ObjectNode description =
        Json.MAPPER
            .createObjectNode()
            .put("id", batch.id)
            .put("type", "message_batch")
            .put(
                "processing_status",
                ending != null ? "ended" : batch.cancelledAt == null ? "in_progress" : "canceling")
            .put("created_at", batch.created.toString())
            .put("expires_at", batch.created.plus(batch.rules.batchExpiry).toString())
            .put("cancel_initiated_at", Objects.toString(batch.cancelledAt, null))
            .put("ended_at", ending == null ? null : ending.at().toString())
            .put("results_url", ending == null ? null : results)
            .putNull("archived_at");
    ObjectNode counts = description.putObject("request_counts");
    List.of("processing", "succeeded", "errored", "canceled", "expired")
        .forEach(name -> counts.put(name, 0));
    if (ending == null) {
      counts.put("processing", batch.lines);
    } else {
      counts
          .put("succeeded", ending.succeeded())
          .put("errored", ending.failed())
          .put(
              ending.cause() == Batch.Cause.EXPIRED ? "expired" : "canceled",
              batch.lines - ending.succeeded() - ending.failed());
    }
    return description;
  }
}
