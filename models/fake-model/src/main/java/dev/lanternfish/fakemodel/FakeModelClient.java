package dev.lanternfish.fakemodel;

import dev.lanternfish.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;

/** Reads and steers a running fake model service, given the URL that CREATE GATEWAY gets. */
public record FakeModelClient(URI url) {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public Stats stats() {
    return Json.read(send(request("/stats").GET()), Stats.class);
  }

  /** Returns the last stats, then clears them and the quota's window. */
  public Stats reset() {
    return Json.read(
        send(request("/reset").POST(HttpRequest.BodyPublishers.noBody())), Stats.class);
  }

  /** Changes options of {@link Behavior}, such as {@code tail_share}. */
  public void configure(Map<String, ?> changes) {
    send(request("/config").POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(changes))));
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(url.resolve(path)).timeout(Duration.ofSeconds(30));
  }

  private byte[] send(HttpRequest.Builder request) {
    try {
      HttpResponse<byte[]> response =
          HTTP.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      if (response.statusCode() != 200) {
        throw new IllegalArgumentException(new String(response.body(), StandardCharsets.UTF_8));
      }
      return response.body();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot reach the model service at " + url, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
