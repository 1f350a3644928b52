package dev.lanternfish.tables.outside;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.core.Json;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.tables.io.Locations;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A node may use any number of buckets and of tables' keys, each for as long as it likes. */
class ManyBucketsTest {
  private static HttpServer server;
  private static URI endpoint;
  private static S3Settings settings;

  /** It has every object, and each is empty. */
  @BeforeAll
  static void start() throws Exception {
    server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0), 0, "/", HttpHandlers.of(200, new Headers(), ""));
    server.start();
    endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    settings =
        new S3Settings(
            endpoint, Map.of("AWS_ACCESS_KEY_ID", "node", "AWS_SECRET_ACCESS_KEY", "secret"));
  }

  @AfterAll
  static void stop() {
    server.stop(0);
  }

  @Test
  void aNewBucketFollowsHundredsOfOthers() {
    try (var locations = new Locations(new InMemoryStore(), settings)) {
      assertThat(IntStream.range(0, 200).mapToObj(i -> locations.bucket("mistyped" + i)))
          .doesNotHaveDuplicates();

      assertThat(locations.bucket("lake").get("file")).isPresent();
    }
  }

  @Test
  void aTablesClientOutlastsItsPlaceInTheCache() {
    var keys =
        new TableConfig.Vended(
            new S3Settings.Keys("vended", "secret", null),
            Instant.now().plus(Duration.ofHours(1)),
            endpoint,
            null);
    var catalog =
        new CatalogConfig.IcebergRest("lake", endpoint, null, null, null, null, null, true, null);
    var buckets = new VendedBuckets(settings, _ -> CompletableFuture.completedFuture(keys));

    List<ObjectStore> inUse =
        IntStream.range(0, 400)
            .mapToObj(
                i ->
                    new IcebergSnapshot(
                        catalog,
                        new OutsideName("db", "t" + i),
                        true,
                        Json.MAPPER.createObjectNode(),
                        false,
                        null))
            .map(table -> buckets.open(table, "lake"))
            .toList();

    assertThat(inUse).allMatch(bucket -> bucket.get("file").isPresent());
  }
}
