package dev.lanternfish.tables.outside;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.store.CancellableRequest;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.tables.io.Locations;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.iceberg.io.StorageCredential;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    server.setExecutor(Thread::startVirtualThread);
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
    var buckets =
        new VendedBuckets(settings, _ -> CompletableFuture.completedFuture(keys("vended")));
    List<ObjectStore> inUse =
        IntStream.range(0, 400)
            .mapToObj(i -> buckets.open(table("t" + i), "lake", "file"))
            .toList();

    assertThat(inUse).allMatch(bucket -> bucket.get("file").isPresent());
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 403})
  void keysThatEndUnannouncedAreRenewed(int status) {
    String bucket = "ending" + status;
    server.createContext(
        "/" + bucket,
        HttpHandlers.handleOrElse(
            request ->
                String.valueOf(request.getRequestHeaders().getFirst("Authorization"))
                    .contains("=key1/"),
            HttpHandlers.of(status, new Headers(), "<Error><Code>ExpiredToken</Code></Error>"),
            HttpHandlers.of(200, new Headers(), "")));
    var vended = new AtomicInteger();
    var buckets =
        new VendedBuckets(
            settings,
            _ -> CompletableFuture.completedFuture(keys("key" + vended.incrementAndGet())));

    assertThat(buckets.open(table("t"), bucket, "file").get("file")).isPresent();
    assertThat(buckets.open(table("t"), bucket, "file").get("file")).isPresent();
    assertThat(vended).hasValue(2);
  }

  @Test
  void eachFileIsReadWithTheKeysOfItsPrefix() {
    var config =
        new TableConfig(
            Map.of("s3.endpoint", endpoint.toString(), "s3.secret-access-key", "secret"));
    List<String> folders = List.of("home/t/", "home/t/inner/", "away/data/");
    List<StorageCredential> credentials = new ArrayList<>();
    for (String folder : folders) {
      String id = "key" + credentials.size();
      credentials.add(StorageCredential.create("s3://" + folder, Map.of("s3.access-key-id", id)));
      server.createContext(
          "/" + folder,
          HttpHandlers.handleOrElse(
              request ->
                  String.valueOf(request.getRequestHeaders().getFirst("Authorization"))
                      .contains("=" + id + "/"),
              HttpHandlers.of(200, new Headers(), ""),
              HttpHandlers.of(403, new Headers(), "<Error><Code>AccessDenied</Code></Error>")));
    }
    config.setCredentials(credentials);
    var buckets =
        new VendedBuckets(
            settings,
            _ -> CompletableFuture.completedFuture(config.vended("s3://home/t").orElseThrow()));

    for (String folder : folders) {
      String key = folder.substring("home/".length()) + "file";
      String bucket = folder.substring(0, "home".length());
      assertThat(buckets.open(table("t"), bucket, key).get(key)).isPresent();
    }
  }

  private static TableConfig.Vended keys(String id) {
    return new TableConfig.Vended(
        new TableConfig.Grant(
            new S3Settings.Keys(id, "secret", null),
            Instant.now().plus(Duration.ofHours(1)),
            endpoint,
            null),
        Map.of());
  }

  private static IcebergSnapshot table(String name) {
    return new IcebergSnapshot(
        new CatalogConfig.IcebergRest(
            "lake", endpoint, null, null, null, null, null, true, List.of()),
        new OutsideName("db", name),
        true,
        Json.MAPPER.createObjectNode(),
        false);
  }

  @Test
  void aCrowdOfScansTakesTurnsAtABusyBucket() {
    var busy = new CompletableFuture<Boolean>();
    server.createContext(
        "/busy",
        exchange -> {
          busy.join();
          HttpHandlers.of(200, new Headers(), "x").handle(exchange);
        });
    var waiting = new AtomicInteger();
    try (var locations = new Locations(new InMemoryStore(), settings);
        var scans = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 40; i++) {
        var statement =
            new StatementContext(
                "q" + i, "", "ana", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT);
        var scan =
            new Requester(
                statement,
                new CompletableFuture<>(),
                wait -> {
                  waiting.incrementAndGet();
                  wait.run();
                });
        scans.execute(
            () -> {
              var _ =
                  scan.call(
                      () -> {
                        locations.bucket("busy").open("file").readFully(0, new byte[1], 0, 1);
                        return true;
                      });
            });
      }
      try {
        await().atMost(Duration.ofMinutes(1)).until(() -> waiting.get() >= 20);
      } finally {
        busy.complete(true);
      }
    }
  }

  @Test
  void slowListingsHoldUpNoOtherRequestAndCanBeLeft() {
    var arrived = new AtomicInteger();
    var slow = new CompletableFuture<Boolean>();
    server.createContext(
        "/slow",
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            arrived.incrementAndGet();
            slow.join();
          }
          HttpHandlers.of(404, new Headers(), "").handle(exchange);
        });
    try (var locations = new Locations(new InMemoryStore(), settings);
        var planners = Executors.newVirtualThreadPerTaskExecutor()) {
      ObjectStore bucket = locations.bucket("slow");
      var stop = new CompletableFuture<SqlException>();
      var listings =
          IntStream.range(0, 80)
              .mapToObj(
                  _ -> planners.submit(() -> CancellableRequest.after(stop, () -> bucket.list(""))))
              .toList();
      try {
        await().atMost(Duration.ofMinutes(1)).until(() -> arrived.get() >= 32);
        stop.complete(new SqlException(SqlState.QUERY_CANCELED, "stopped"));
        listings.forEach(listing -> assertThatThrownBy(listing::get).hasCause(stop.join()));

        assertThat(bucket.stat("file")).isEmpty();
      } finally {
        slow.complete(true);
      }
    }
  }

  @Test
  void lookUpsAtABusyBucketAreBoundedToo() throws Exception {
    int bound = 64;
    var arrived = new AtomicInteger();
    var busy = new CompletableFuture<Boolean>();
    server.createContext(
        "/stalled",
        exchange -> {
          arrived.incrementAndGet();
          busy.join();
          HttpHandlers.of(403, new Headers(), "").handle(exchange);
        });
    try (var locations = new Locations(new InMemoryStore(), settings)) {
      ObjectStore bucket = locations.bucket("stalled");
      List<ThrowingCallable> lookUps =
          List.of(() -> bucket.stat("file"), () -> bucket.get("file"), () -> bucket.list(""));
      List<Thread> planners =
          IntStream.range(0, 200)
              .mapToObj(i -> lookUps.get(i % lookUps.size()))
              .map(
                  lookUp ->
                      Thread.startVirtualThread(
                          () -> {
                            var _ = catchThrowable(lookUp);
                          }))
              .toList();
      try {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    arrived.get() >= bound
                        && planners.stream()
                            .noneMatch(planner -> planner.getState() == Thread.State.RUNNABLE));
        assertThat(arrived).hasValue(bound);
      } finally {
        busy.complete(true);
      }
      for (Thread planner : planners) {
        planner.join();
      }
      assertThat(arrived).hasValueGreaterThanOrEqualTo(planners.size());
    }
  }
}
