package dev.lanternfish.fakemodel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers and bills the lines of a batch that is ending. */
final class BatchResults {
  private final Batch batch;
  private final Behavior rules;
  private final Batch.Cause cause;
  private final ArrivalLedger ledger;
  private final PromptCache cache;
  private final List<String> output = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private int succeeded;
  private int failed;

  BatchResults(Batch batch, Batch.Cause cause, ArrivalLedger ledger, PromptCache cache) {
    this.batch = batch;
    rules = batch.rules;
    this.cause = cause;
    this.ledger = ledger;
    this.cache = cache;
  }

  static MappingIterator<JsonNode> lines(Path file) throws IOException {
    return Json.MAPPER
        .readerFor(JsonNode.class)
        .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .readValues(file.toFile());
  }

  Batch.Ending write(BatchFiles files) throws IOException {
    double reached = cause == Batch.Cause.COMPLETED ? 1 : rules.shareDoneAtCancel;
    try (MappingIterator<JsonNode> lines = lines(batch.input)) {
      for (int i = 0; lines.hasNextValue(); i++) {
        JsonNode line = lines.nextValue();
        add(
            line.path("custom_id").asText(),
            i < (int) (reached * batch.lines) ? answer(line) : null);
      }
    }
    Collections.shuffle(output);
    return new Batch.Ending(
        cause,
        Instant.now(),
        succeeded,
        failed,
        Files.write(files.create(), output),
        Files.write(files.create(), errors));
  }

  private Reply answer(JsonNode line) {
    var request =
        new ModelRequest(batch.endpoint, Json.write(line.path("body")), Tier.BATCH, rules, cache);
    boolean breaks =
        request.question.markers.contains(Marker.BROKENROW)
            || ModelService.happens(rules.shareLinesFailed);
    if (breaks || request.refusal != Refusal.NONE) {
      failed++;
      return request.refuse(breaks ? Refusal.SERVER_ERROR : request.refusal);
    }
    succeeded++;
    ledger.answeredInBatch(request.question, rules);
    cache.answered(request.question);
    return Reply.ok(request.answer());
  }

  /** The reply is null for a line that the batch did not reach. */
  private void add(String id, @Nullable Reply reply) {
    ObjectNode line = Json.MAPPER.createObjectNode().put("custom_id", id);
    boolean good = reply != null && reply.status() == 200;
    boolean expired = cause == Batch.Cause.EXPIRED;
    if (batch.api == Gateway.Api.ANTHROPIC) {
      ObjectNode result = line.putObject("result");
      if (reply == null) {
        result.put("type", expired ? "expired" : "canceled");
      } else {
        result
            .put("type", good ? "succeeded" : "errored")
            .putRawValue(good ? "message" : "error", body(reply));
      }
    } else if (reply == null) {
      line.put("id", "batch_req_" + id)
          .putNull("response")
          .putObject("error")
          .put("code", expired ? "batch_expired" : "batch_cancelled")
          .put("message", "The batch ended before this request ran");
    } else {
      line.put("id", "batch_req_" + id)
          .putNull("error")
          .putObject("response")
          .put("status_code", reply.status())
          .put("request_id", "req_fake")
          .putRawValue("body", body(reply));
    }
    int copies =
        ModelService.happens(rules.shareLinesMissing)
            ? 0
            : ModelService.happens(rules.shareLinesRepeated) ? 2 : 1;
    (good || batch.api == Gateway.Api.ANTHROPIC ? output : errors)
        .addAll(Collections.nCopies(copies, line.toString()));
  }

  private static RawValue body(Reply reply) {
    return new RawValue(new String(reply.body(), UTF_8));
  }
}
