package dev.lanternfish.gateway.batch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.gateway.batch.BatchException.Kind;
import dev.lanternfish.gateway.batch.RemoteBatch.Stage;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Anthropic's message batches. They have no name or metadata, so only the ids of a batch's results
 * prove whose it is.
 */
record AnthropicBatches(BatchHttp http) implements BatchApi {
  private static final String BATCHES = "messages/batches";

  @Override
  public RemoteBatch create(
      String tag, String operation, BatchApi.Bodies bodies, BooleanSupplier wanted) {
    try (var upload = new Upload(http.scratch(), wanted)) {
      upload.add("{\"requests\":[");
      var requests = new AtomicInteger();
      bodies.forEach(
          body -> {
            upload.add(requests.get() == 0 ? "" : ",");
            upload.add(
                "{\"custom_id\":\""
                    + LineIds.of(tag, requests.getAndIncrement())
                    + "\",\"params\":");
            upload.add(body);
            upload.add("}");
          });
      upload.add("]}");
      return read(http.upload(BATCHES, "application/json", upload, Kind.IN_DOUBT));
    }
  }

  @Override
  public RemoteBatch find(String tag, int requests, Instant since, Set<String> others) {

    List<RemoteBatch> candidates =
        BatchHttp.since(
                since,
                http.list(BATCHES + "?limit=1000", "after_id"),
                batch -> Instant.parse(batch.path("created_at").asText()))
            .filter(
                batch ->
                    batch.path("request_counts").valueStream().mapToInt(JsonNode::asInt).sum()
                        == requests)
            .map(AnthropicBatches::read)
            .filter(batch -> !others.contains(batch.id()))
            .toList();
    for (RemoteBatch batch : candidates) {
      if (batch.stage() == Stage.ENDED && hasTag(batch, tag)) {
        return batch;
      }
    }
    throw candidates.stream().allMatch(batch -> batch.stage() == Stage.ENDED)
        ? new BatchException(Kind.MISSING, "a batch whose creation got no reply is not listed")
        : new BatchException(
            Kind.IN_DOUBT,
            "a batch whose creation got no reply can be told from others only once it ends");
  }

  private boolean hasTag(RemoteBatch batch, String tag) {
    var found = new AtomicBoolean();
    try {
      results(tag, batch.id(), (_, _) -> found.set(true));
    } catch (BatchException e) {
      // It says nothing of the other candidates, even if its owner has just deleted it.
      throw new BatchException(Kind.IN_DOUBT, String.valueOf(e.getMessage()));
    }
    return found.get();
  }

  @Override
  public RemoteBatch get(String id) {
    return read(http.get(path(id)));
  }

  @Override
  public void cancel(String id) {
    http.post(path(id) + "/cancel");
  }

  /** It does not follow {@code results_url}, which could lead the key away from the gateway. */
  @Override
  public void results(String tag, String id, BatchApi.Results results) {
    http.lines(
        path(id) + "/results",
        line -> {
          JsonNode result = line.path("result");
          boolean billed = result.path("type").asText().equals("succeeded");
          LineIds.requestOf(tag, line)
              .ifPresent(
                  request ->
                      results.accept(
                          request, billed ? BatchHttp.success(result.path("message")) : null));
        });
  }

  @Override
  public void delete(String id) {
    http.delete(path(id));
  }

  @Override
  public void discard(String tag) {}

  @Override
  public void close() {
    http.client().close();
  }

  private static String path(String id) {
    return BATCHES + "/" + BatchHttp.escape(id);
  }

  private static RemoteBatch read(JsonNode batch) {
    String state = batch.path("processing_status").asText();
    Stage stage =
        switch (state) {
          case "ended" -> Stage.ENDED;
          case "canceling" -> Stage.CANCELLING;
          default -> Stage.RUNNING;
        };
    JsonNode counts = batch.path("request_counts");
    boolean counted =
        stage == Stage.ENDED
            && counts.path("processing").asInt() == 0
            && counts.valueStream().anyMatch(count -> count.asInt() > 0);
    return new RemoteBatch(
        BatchHttp.id(batch), state, stage, counted ? counts.path("succeeded").asInt() : null);
  }
}
