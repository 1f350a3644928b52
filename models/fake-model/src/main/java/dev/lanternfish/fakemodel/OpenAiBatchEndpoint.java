package dev.lanternfish.fakemodel;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.multipart.DefaultHttpDataFactory;
import io.netty.handler.codec.http.multipart.FileUpload;
import io.netty.handler.codec.http.multipart.HttpData;
import io.netty.handler.codec.http.multipart.HttpPostRequestDecoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** OpenAI's /files and /batches. */
final class OpenAiBatchEndpoint {
  private record File(Path content, ObjectNode description) {}

  private final BatchQueue queue;
  private final Map<String, File> files = new ConcurrentSkipListMap<>();

  /** What each batch was created with. One that the queue refused is only here. */
  private final Map<String, ObjectNode> creations = new ConcurrentHashMap<>();

  private final Map<String, Instant> readyAt = new ConcurrentHashMap<>();
  private final Set<String> published = new HashSet<>();

  OpenAiBatchEndpoint(BatchQueue queue) {
    this.queue = queue;
  }

  Reply reply(BatchRequest request) throws IOException {
    String id = request.id();
    return switch (request.route()) {
      case "POST files" -> Reply.json(withStatus(upload(request)));
      case "GET files" ->
          request.page(files.values().stream().map(File::description).toList(), "after");
      case "GET files/{id}" -> Reply.json(withStatus(found(files.get(id)).description()));
      case "GET files/{id}/content" -> Reply.ok(Files.readAllBytes(found(files.get(id)).content()));
      case "DELETE files/{id}" -> {
        Files.delete(found(files.remove(id)).content());
        queue.count(stats -> stats.filesLeft--);
        yield Reply.json(Map.of("id", id, "object", "file", "deleted", true));
      }
      case "POST batches" -> create(request);
      case "GET batches" ->
          request.page(
              queue.list(Gateway.Api.OPENAI).stream()
                  .filter(batch -> creations.containsKey(batch.id))
                  .map(this::describe)
                  .toList(),
              "after");
      case "GET batches/{id}" -> {
        ObjectNode creation = found(creations.get(id));
        yield Reply.json(creation.has("errors") ? creation : describe(queue.get(id)));
      }
      case "POST batches/{id}/cancel" -> cancel(queue.get(id));
      default -> throw new NoSuchElementException();
    };
  }

  private static <T> T found(@Nullable T value) {
    return Optional.ofNullable(value).orElseThrow();
  }

  private ObjectNode upload(BatchRequest request) throws IOException {
    var http =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, "/", Unpooled.wrappedBuffer(request.body()));
    http.headers().set("content-type", request.exchange().header("content-type"));
    var form = new HttpPostRequestDecoder(new DefaultHttpDataFactory(false), http);
    try {
      if (form.getBodyHttpData("file") instanceof FileUpload file
          && form.getBodyHttpData("purpose") instanceof HttpData purpose
          && purpose.getString().equals("batch")) {
        checkArgument(
            request.rules().batchDeployment.isEmpty()
                || form.getBodyHttpData("expires_after[seconds]") != null,
            "too many files that never expire");
        String id = "file-" + UUID.randomUUID();
        readyAt.put(id, Instant.now().plus(request.rules().filePending));
        return add(id, file.getFilename(), "batch", Files.write(queue.files.create(), file.get()));
      }
      throw new IllegalArgumentException("a file and the purpose batch are required");
    } finally {
      form.destroy();
    }
  }

  private boolean isPending(String file) {
    return readyAt.getOrDefault(file, Instant.MIN).isAfter(Instant.now());
  }

  private ObjectNode withStatus(ObjectNode file) {
    return isPending(file.path("id").asText()) ? file.deepCopy().put("status", "pending") : file;
  }

  private ObjectNode add(String id, String name, String purpose, Path content) {
    ObjectNode description =
        Json.MAPPER
            .createObjectNode()
            .put("id", id)
            .put("object", "file")
            .put("bytes", content.toFile().length())
            .put("created_at", Instant.now().getEpochSecond())
            .put("filename", name)
            .put("purpose", purpose)
            .put("status", "processed");
    files.put(id, new File(content, description));
    queue.count(stats -> stats.filesLeft++);
    return description;
  }

  /** By default a full queue takes the creation, and the batch fails when it is validated. */
  private Reply create(BatchRequest request) throws IOException {
    ObjectNode creation =
        Json.MAPPER
            .readValue(request.body(), ObjectNode.class)
            .retain("input_file_id", "endpoint", "completion_window", "metadata");
    String endpoint =
        (request.rules().batchDeployment.isEmpty() ? "" : "/v1")
            + creation.path("endpoint").asText();
    checkArgument(
        !isPending(creation.path("input_file_id").asText()), "the file has not been processed yet");
    checkArgument(
        List.of(ModelRequest.CHAT, ModelRequest.EMBEDDINGS).contains(endpoint), "unknown endpoint");
    checkArgument(
        creation.path("completion_window").asText().equals("24h"), "the window must be 24h");
    Path input =
        Files.copy(
            found(files.get(creation.path("input_file_id").asText())).content(),
            queue.files.create(),
            StandardCopyOption.REPLACE_EXISTING);
    Optional<Batch> batch = queue.start(endpoint, input, request.rules());
    if (batch.isEmpty() && request.rules().fullQueueRefuses) {
      return new Reply(
          400, Json.write(Map.of("error", Map.of("code", "token_limit_exceeded"))), Map.of());
    }
    String id = batch.map(started -> started.id).orElse("batch_" + UUID.randomUUID());
    creation.put("id", id).put("object", "batch").put("created_at", Instant.now().getEpochSecond());
    ObjectNode reply = creation.deepCopy().put("status", "validating");
    if (batch.isEmpty()) {
      creation
          .put("status", "failed")
          .putObject("errors")
          .put("object", "list")
          .putArray("data")
          .addObject()
          .put("code", "token_limit_exceeded")
          .put("message", "Too many tokens are queued");
    }
    creations.put(id, creation);
    return Reply.json(reply);
  }

  private Reply cancel(Batch batch) {
    if (batch.ending != null) {
      return new Reply(
          409, Json.write(Map.of("error", Map.of("message", "The batch has ended"))), Map.of());
    }
    queue.cancel(batch);
    return Reply.json(describe(batch));
  }

  private ObjectNode describe(Batch batch) {
    ObjectNode description = found(creations.get(batch.id)).deepCopy();
    Batch.Ending ending = batch.ending;
    description
        .putObject("request_counts")
        .put("total", batch.lines)
        .put("completed", ending == null ? 0 : ending.succeeded())
        .put("failed", ending == null ? 0 : ending.failed());
    if (ending == null) {
      return description.put("status", batch.cancelledAt == null ? "in_progress" : "cancelling");
    }
    return description
        .put("status", Ascii.toLowerCase(ending.cause().name()))
        .put("output_file_id", publish("file-output-" + batch.id, ending.output()))
        .put("error_file_id", publish("file-errors-" + batch.id, ending.errors()));
  }

  /** Returns the id, or null if the file has no lines. */
  private synchronized @Nullable String publish(String id, Path content) {
    if (content.toFile().length() > 0 && published.add(id)) {
      var _ = add(id, id + ".jsonl", "batch_output", content);
    }
    return published.contains(id) ? id : null;
  }
}
