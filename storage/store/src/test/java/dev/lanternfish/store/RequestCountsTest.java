package dev.lanternfish.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestCountsTest {
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();

  @BeforeEach
  void watch() {
    Metrics.addRegistry(meters);
  }

  @AfterEach
  void stopWatching() {
    Metrics.removeRegistry(meters);
  }

  private Map<String, Long> counts(String metric) {
    return meters.find("lanternfish.s3." + metric).counters().stream()
        .filter(counter -> counter.count() > 0)
        .collect(
            Collectors.groupingBy(
                (Counter counter) ->
                    counter.getId().getTag("verb") + " " + counter.getId().getTag("kind"),
                Collectors.summingLong(counter -> (long) counter.count())));
  }

  @Test
  void eachPageAndPartIsARequest(@TempDir Path directory) throws IOException {
    String data = "tables/s.1/data/1-a.parquet";
    int size = S3Upload.FIRST_PART_BYTES + 7;
    List<String> answers = IntStream.range(0, 1001).mapToObj(n -> "answers/m/" + n).toList();
    try (var minio = new Minio(directory);
        ObjectStore store = ObjectStores.open("s3://" + Minio.BUCKET + "/a/b", minio.settings())) {
      try (ObjectStore.Upload upload = store.create(data)) {
        upload.write(new byte[size], 0, size);
        upload.finish();
      }
      try (ObjectStore.Reader reader = store.open(data)) {
        reader.readFully(5, new byte[100], 0, 100);
      }
      Requests.forEach(answers, key -> store.put(key, new byte[3]));
      assertThat(store.list("answers/")).hasSize(1001);
      assertThat(store.stat(answers.getFirst())).isPresent();
      store.deleteAll(answers);
    }

    assertThat(counts("requests"))
        .containsAllEntriesOf(
            Map.of(
                "POST data", 2L,
                "PUT data", 2L,
                "GET data", 1L,
                "PUT answers", 1001L,
                "LIST answers", 2L,
                "HEAD answers", 1L,
                "DELETE answers", 2L));
    assertThat(counts("bytes"))
        .containsAllEntriesOf(
            Map.of("PUT data", (long) size, "GET data", 100L, "PUT answers", 3003L))
        .doesNotContainKey("HEAD answers");
  }

  @Test
  void aRetryCountsAsTheServerSeesIt() throws IOException {
    var arrivals = new AtomicInteger();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(arrivals.incrementAndGet() < 3 ? 500 : 200, -1);
              }
            });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (ObjectStore store =
        ObjectStores.open("s3://bucket", new S3Settings(endpoint, Minio.CREDENTIALS))) {
      assertThat(store.get("audit/1")).isPresent();
    } finally {
      server.stop(0);
    }

    assertThat(arrivals).hasValue(3);
    assertThat(counts("requests")).containsEntry("GET audit", 3L);
    assertThat(counts("error.replies")).containsEntry("GET audit", 2L);
  }

  @ParameterizedTest
  @CsvSource({
    "catalog/head-next, HEAD",
    "restored-1/catalog/log/5.json, LOG",
    "catalog/checkpoints/100.json, CATALOG",
    "tables/s.1/metadata/3-a.metadata.json, TABLE_METADATA",
    "tables/s.1/metadata/3-a.avro, MANIFESTS",
    "jobs/7/outcomes-1, OUTCOMES",
    "jobs/7/1.piece, PIECES",
    "store-folder, OTHER"
  })
  void aKeyTellsItsKind(String key, KeyKind kind) {
    assertThat(KeyKind.of(key)).isEqualTo(kind);
  }
}
