package dev.lanternfish.gateway.batch;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.gateway.batch.BatchException.Kind;
import dev.lanternfish.gateway.batch.RemoteBatch.Stage;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** OpenAI's files and batches. The tag is in the batch's metadata, and in its file's name. */
record OpenAiBatches(BatchHttp http) implements BatchApi {
  private static final String TAG = "lanternfish";
  private static final String VERSION = "/v1";

  /** The longest that OpenAI and Azure take. Without an expiry, Azure holds only 500 files. */
  private static final long EXPIRY_SECONDS = Duration.ofDays(30).toSeconds();

  private static final Set<String> NOT_READY = Set.of("pending", "running");
  private static final Duration FILE_POLL = Duration.ofMillis(500);
  private static final int MOST_FILE_POLLS = 600;

  /** For so many polls, a refusal may be for a file that does not say whether it is ready. */
  private static final int DOUBTFUL_POLLS = 20;

  @Override
  public RemoteBatch create(
      String tag, String operation, BatchApi.Bodies bodies, BooleanSupplier wanted) {
    String endpoint = VERSION + "/" + operation;
    JsonNode file;
    try {
      file = upload(tag, endpoint, bodies, wanted, true);
    } catch (BatchException e) {
      if (e.kind() != Kind.REFUSED) {
        throw e;
      }
      // Not every gateway knows an expiry.
      file = upload(tag, endpoint, bodies, wanted, false);
    }
    String id = BatchHttp.id(file);
    String status = file.path("status").asText("processed");
    for (int polls = 0, refusals = 0; polls < MOST_FILE_POLLS; polls++) {
      if (!NOT_READY.contains(status)) {
        try {
          return createInAnyForm(tag, endpoint, id, wanted);
        } catch (BatchException e) {
          boolean refused = e.kind() == Kind.REFUSED || e.kind() == Kind.MISSING;
          if (!refused || status.equals("processed") || ++refusals == DOUBTFUL_POLLS) {
            throw e;
          }
        }
      }
      Uninterruptibles.sleepUninterruptibly(FILE_POLL);
      Upload.check(wanted);
      status = statusOf(id, status);
    }
    throw new BatchException(Kind.TRANSIENT, "it has not finished reading the upload");
  }

  /** A file that is new may not be found yet. */
  private String statusOf(String file, String last) {
    try {
      return http.get("files/" + BatchHttp.escape(file)).path("status").asText("processed");
    } catch (BatchException e) {
      return e.kind() == Kind.TRANSIENT ? last : "unknown";
    }
  }

  private JsonNode upload(
      String tag,
      String endpoint,
      BatchApi.Bodies bodies,
      BooleanSupplier wanted,
      boolean expires) {
    String boundary = UUID.randomUUID().toString();
    String part = "--" + boundary + "\r\nContent-Disposition: form-data; name=";
    try (var upload = new Upload(http.scratch(), wanted)) {
      upload.add(part + "\"purpose\"\r\n\r\nbatch\r\n");
      if (expires) {
        upload.add(part + "\"expires_after[anchor]\"\r\n\r\ncreated_at\r\n");
        upload.add(part + "\"expires_after[seconds]\"\r\n\r\n" + EXPIRY_SECONDS + "\r\n");
      }
      upload.add(part + "\"file\"; filename=\"" + fileName(tag) + "\"\r\n");
      upload.add("Content-Type: application/jsonl\r\n\r\n");
      var requests = new AtomicInteger();
      bodies.forEach(
          body -> {
            String id = LineIds.of(tag, requests.getAndIncrement());
            upload.add("{\"custom_id\":\"" + id + "\",\"method\":\"POST\",");
            upload.add("\"url\":\"" + endpoint + "\",\"body\":");
            upload.add(body);
            upload.add("}\n");
          });
      upload.add("\r\n--" + boundary + "--\r\n");
      return http.upload(
          "files", "multipart/form-data; boundary=" + boundary, upload, Kind.TRANSIENT);
    }
  }

  /** Azure may want the endpoint without its version. A refusal has made no batch. */
  private RemoteBatch createInAnyForm(
      String tag, String endpoint, String file, BooleanSupplier wanted) {
    try {
      return createFrom(tag, endpoint, file, wanted);
    } catch (BatchException e) {
      if (e.kind() != Kind.REFUSED) {
        throw e;
      }
      return createFrom(tag, endpoint.substring(VERSION.length()), file, wanted);
    }
  }

  private RemoteBatch createFrom(String tag, String endpoint, String file, BooleanSupplier wanted) {
    Upload.check(wanted);
    return read(
        http.create(
            "batches",
            Map.of(
                "input_file_id",
                file,
                "endpoint",
                endpoint,
                "completion_window",
                "24h",
                "metadata",
                Map.of(TAG, tag))));
  }

  @Override
  public RemoteBatch find(String tag, int requests, Instant since, Set<String> others) {
    // A gateway that translates for another provider may drop the metadata.
    List<String> files = uploads(tag);
    return BatchHttp.since(
            since,
            http.list("batches?limit=100", "after"),
            batch -> Instant.ofEpochSecond(batch.path("created_at").asLong(since.getEpochSecond())))
        .filter(
            batch ->
                batch.path("metadata").path(TAG).asText().equals(tag)
                    || files.contains(batch.path("input_file_id").asText()))
        .findFirst()
        .map(OpenAiBatches::read)
        .orElseThrow(
            () ->
                new BatchException(
                    Kind.MISSING, "a batch whose creation got no reply is not listed"));
  }

  @Override
  public RemoteBatch get(String id) {
    return read(http.get(path(id)));
  }

  @Override
  public void cancel(String id) {
    http.post(path(id) + "/cancel");
  }

  @Override
  public void results(String tag, String id, BatchApi.Results results) {
    for (String file : files(id, "output_file_id", "error_file_id")) {
      http.lines(
          file + "/content",
          line -> {
            JsonNode response = line.path("response");
            boolean billed = response.path("status_code").asInt() == 200;
            LineIds.requestOf(tag, line)
                .ifPresent(
                    request ->
                        results.accept(
                            request, billed ? BatchHttp.success(response.path("body")) : null));
          });
    }
  }

  @Override
  public void delete(String id) {
    files(id, "input_file_id", "output_file_id", "error_file_id").forEach(http::delete);
  }

  @Override
  public void discard(String tag) {
    uploads(tag).forEach(file -> http.delete("files/" + BatchHttp.escape(file)));
  }

  @Override
  public void close() {
    http.client().close();
  }

  private List<String> uploads(String tag) {
    return http.list("files?purpose=batch", "after")
        .filter(file -> file.path("filename").asText().equals(fileName(tag)))
        .map(BatchHttp::id)
        .toList();
  }

  /** The paths of the files that a batch names in these fields. */
  private List<String> files(String id, String... fields) {
    return Stream.of(fields)
        .map(http.get(path(id))::path)
        .map(file -> file.asText(""))
        .filter(file -> !file.isEmpty())
        .map(file -> "files/" + BatchHttp.escape(file))
        .toList();
  }

  private static String path(String id) {
    return "batches/" + BatchHttp.escape(id);
  }

  private static String fileName(String tag) {
    return TAG + "-" + tag + ".jsonl";
  }

  private static RemoteBatch read(JsonNode batch) {
    String state = batch.path("status").asText();
    Stage stage =
        switch (state) {
          case "completed", "expired", "cancelled" -> Stage.ENDED;
          case "cancelling" -> Stage.CANCELLING;
          case "failed" -> failure(batch);
          default -> Stage.RUNNING;
        };
    JsonNode counts = batch.path("request_counts");
    int total = counts.path("total").asInt();
    int succeeded = counts.path("completed").asInt();
    boolean counted =
        stage == Stage.ENDED
            && total > 0
            && (!state.equals("completed") || succeeded + counts.path("failed").asInt() >= total);
    return new RemoteBatch(BatchHttp.id(batch), state, stage, counted ? succeeded : null);
  }

  private static Stage failure(JsonNode batch) {
    if (!batch.path("output_file_id").asText("").isEmpty()) {
      return Stage.ENDED;
    }
    return BatchHttp.saysQueueIsFull(batch.path("errors").toString())
        ? Stage.QUEUE_FULL
        : Stage.INVALID;
  }
}
