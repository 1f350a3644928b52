package dev.lanternfish.gateway.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.collect.Iterables;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.gateway.batch.BatchException.Kind;
import dev.lanternfish.gateway.http.BlockingClient;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.net.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests that both batch APIs are made of. */
record BatchHttp(Path scratch, BlockingClient client) {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(15);

  private static final int OLD_ENTRIES_TO_STOP = 20;

  /** A batch that is listed as this much older than our request may still be its result. */
  private static final Duration CLOCK_SKEW = Duration.ofMinutes(15);

  static BatchException failure(Kind kind, IOException cause) {
    return new BatchException(
        kind,
        cause instanceof JsonProcessingException
            ? "its reply is not JSON"
            : Transport.reason(cause));
  }

  static boolean saysQueueIsFull(String error) {
    return error.contains("token_limit_exceeded") || error.contains("request_limit_exceeded");
  }

  static String escape(String id) {
    return URLEncoder.encode(id, UTF_8);
  }

  static Reply success(JsonNode body) {
    return new Reply(200, Duration.ZERO, false, Json.write(body));
  }

  static String id(JsonNode object) {
    if (!object.path("id").isTextual()) {
      throw new BatchException(Kind.IN_DOUBT, "its reply has no id");
    }
    return object.path("id").asText();
  }

  JsonNode get(String path) {
    return json(path, HttpRequest.newBuilder(), TIMEOUT, () -> Kind.TRANSIENT);
  }

  void post(String path) {
    var _ =
        json(
            path,
            HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.noBody()),
            TIMEOUT,
            () -> Kind.TRANSIENT);
  }

  JsonNode create(String path, Object body) {
    var request =
        HttpRequest.newBuilder()
            .header("content-type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(body)));
    return json(path, request, TIMEOUT, () -> Kind.IN_DOUBT);
  }

  /**
   * @param ifLost what it means if all was sent, and no clear reply came
   */
  JsonNode upload(String path, String contentType, Upload upload, Kind ifLost) {
    var request = HttpRequest.newBuilder().header("content-type", contentType).POST(upload.body());
    return json(
        path, request, TRANSFER_TIMEOUT, () -> upload.mayBeWhole() ? ifLost : Kind.TRANSIENT);
  }

  /** Passes over what is already gone. */
  void delete(String path) {
    try {
      var _ = json(path, HttpRequest.newBuilder().DELETE(), TIMEOUT, () -> Kind.TRANSIENT);
    } catch (BatchException e) {
      if (e.kind() != Kind.MISSING) {
        throw e;
      }
    }
  }

  /**
   * Fetches pages as the stream is read.
   *
   * @param cursor the parameter that takes the last id of the page before
   */
  Stream<JsonNode> list(String pathAndQuery, String cursor) {
    return Stream.iterate(
            page(pathAndQuery),
            page -> !page.path("data").isEmpty(),
            page ->
                page.path("has_more").asBoolean()
                    ? page(
                        pathAndQuery
                            + "&"
                            + cursor
                            + "="
                            + escape(id(requireNonNull(Iterables.getLast(page.path("data"))))))
                    : Json.MAPPER.missingNode())
        .flatMap(page -> page.path("data").valueStream());
  }

  /**
   * What may have been created since then. It stops early only if the list shows the newest first.
   */
  static <T> Stream<T> since(Instant since, Stream<T> list, Function<T, Instant> created) {
    Instant oldest = since.minus(CLOCK_SKEW);
    var order =
        new Object() {
          @Nullable Instant last;
          boolean fell;
          boolean rose;
          int old;

          boolean mayLeadToNewer(Instant next) {
            fell |= last != null && next.isBefore(last);
            rose |= last != null && next.isAfter(last);
            last = next;
            old += next.isBefore(oldest) ? 1 : 0;
            return rose || !fell || old < OLD_ENTRIES_TO_STOP;
          }
        };
    return list.takeWhile(each -> order.mayLeadToNewer(created.apply(each)))
        .filter(each -> !created.apply(each).isBefore(oldest));
  }

  /** A list that cannot be read must not pass for one that lacks a batch. */
  private JsonNode page(String path) {
    try {
      JsonNode page = get(path);
      if (page.path("data").isArray()) {
        return page;
      }
    } catch (BatchException e) {
      if (e.kind() != Kind.MISSING) {
        throw e;
      }
    }
    throw new BatchException(Kind.REFUSED, "it gives no list");
  }

  /** Downloads JSON lines. */
  void lines(String path, Consumer<JsonNode> action) {
    try (var file =
        FileChannel.open(
            scratch.resolve(UUID.randomUUID().toString()),
            CREATE_NEW,
            READ,
            WRITE,
            DELETE_ON_CLOSE)) {
      int status =
          client
              .send(
                  path,
                  HttpRequest.newBuilder(),
                  HttpResponse.BodyHandlers.ofByteArrayConsumer(
                      part -> part.ifPresent(bytes -> append(file, bytes))),
                  TRANSFER_TIMEOUT)
              .statusCode();
      check(status, Kind.TRANSIENT);
      try (MappingIterator<JsonNode> lines =
          Json.MAPPER
              .readerFor(JsonNode.class)
              .readValues(Channels.newInputStream(file.position(0)))) {
        while (lines.hasNextValue()) {
          action.accept(lines.nextValue());
        }
      }

    } catch (IOException e) {
      throw failure(Kind.TRANSIENT, e);
    }
  }

  private static void append(FileChannel file, byte[] bytes) {
    try {
      Channels.newOutputStream(file).write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode json(
      String path, HttpRequest.Builder request, Duration timeout, Supplier<Kind> ifLost) {
    try {
      HttpResponse<byte[]> response =
          client.send(path, request, HttpResponse.BodyHandlers.ofByteArray(), timeout);
      if (response.statusCode() == 400 && saysQueueIsFull(new String(response.body(), UTF_8))) {
        throw new BatchException(Kind.TRANSIENT, "its queue is full");
      }
      check(response.statusCode(), ifLost.get());
      return Json.MAPPER.readTree(response.body());
    } catch (SqlException noCredentials) {
      throw new BatchException(Kind.REFUSED, String.valueOf(noCredentials.getMessage()));
    } catch (IOException e) {
      throw failure(e instanceof ConnectException ? Kind.TRANSIENT : ifLost.get(), e);
    }
  }

  /** A proxy's 5xx or 408 does not say what the provider behind it has done. */
  private static void check(int status, Kind ifLost) {
    if (status / 100 != 2) {
      Kind kind =
          switch (status) {
            case 404, 410 -> Kind.MISSING;
            case 409, 429 -> Kind.TRANSIENT;
            default -> status >= 500 || status == 408 ? ifLost : Kind.REFUSED;
          };
      throw new BatchException(kind, "HTTP " + status);
    }
  }
}
