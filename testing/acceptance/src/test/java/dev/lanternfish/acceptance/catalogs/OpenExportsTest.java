package dev.lanternfish.acceptance.catalogs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/**
 * Exports to a bucket that shows no file, and at first gives no clear reply to the last request.
 */
@Timeout(180)
class OpenExportsTest {
  /** The keys of the uploads that were begun, finished and aborted. */
  private final List<String> begun = new CopyOnWriteArrayList<>();

  private final List<String> finished = new CopyOnWriteArrayList<>();
  private final List<String> aborted = new CopyOnWriteArrayList<>();
  private final Set<String> refused = ConcurrentHashMap.newKeySet();
  private final Set<String> refusedCalls = ConcurrentHashMap.newKeySet();
  private volatile boolean busy = true;

  /** Requests whose query starts so wait until they are released. */
  private volatile String slowQuery = "none";

  private final CompletableFuture<Void> held = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();

  private HttpServer bucket;
  private TestCluster cluster;
  private Sql sql;

  @BeforeEach
  void start() throws Exception {
    bucket = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    bucket.createContext("/", this::answer);
    bucket.setExecutor(Thread::startVirtualThread);
    bucket.start();
    Map<String, String> s3 =
        Map.of(
            "AWS_ENDPOINT_URL", "http://127.0.0.1:" + bucket.getAddress().getPort(),
            "AWS_ACCESS_KEY_ID", "key",
            "AWS_SECRET_ACCESS_KEY", "secret",
            "AWS_REGION", "us-east-1",
            "AWS_EC2_METADATA_DISABLED", "true");
    cluster = TestCluster.start(1, 1, shape -> shape, s3);
    sql = cluster.connect();
  }

  @AfterEach
  void stop() throws Exception {
    released.complete(null);
    sql.close();
    cluster.close();
    bucket.stop(0);
  }

  @Test
  void aStatementSaysThatItIsInDoubtAndLeavesNoRequestThatCouldLandLater() throws Exception {
    assertThatThrownBy(() -> sql.run("COPY (SELECT 1) TO 's3://out/first'"))
        .hasFieldOrPropertyWithValue("SQLState", "08007");
    assertThat(aborted).containsExactly("first");

    busy = false;
    sql.run("COPY (SELECT 1) TO 's3://out/second'");
    assertThat(finished).containsExactly("second");
  }

  @ParameterizedTest
  @CsvSource({"uploads, 57014", "partNumber, 57014", "uploadId, 08007"})
  void aCancelEndsAStatementThatWaitsForTheBucketAndAbortsItsUpload(String slow, String state)
      throws Exception {
    busy = false;
    slowQuery = slow;
    var copy =
        new FutureTask<>(() -> catchThrowable(() -> sql.run("COPY (SELECT 1) TO 's3://out/late'")));
    Thread.startVirtualThread(copy);
    held.get();

    sql.connection().unwrap(PGConnection.class).cancelQuery();

    assertThat(copy.get()).hasFieldOrPropertyWithValue("SQLState", state);
    // The last request is already on its way, so only an abort that overtakes it can stop it.
    if (!slow.equals("uploadId")) {
      released.complete(null);
    }
    await().until(() -> aborted.contains("late"));
    assertThat(finished).isEmpty();
  }

  @Test
  void noExportReplacesAFileOfTheStore() throws Exception {
    sql.run("CREATE TABLE t AS SELECT 1 AS i");
    Path store = cluster.dir().resolve("store");
    List<Path> targets = new ArrayList<>(List.of(cluster.dir().resolve("cluster.json")));
    try (var folders = Files.list(store);
        var files = Files.walk(store.resolve("tables"))) {
      folders.forEach(folder -> targets.add(folder.resolve("1.1")));
      files.filter(file -> file.toString().endsWith(".parquet")).forEach(targets::add);
    }
    targets.add(Files.createSymbolicLink(cluster.dir().resolve("link"), targets.getLast()));

    for (Path target : targets) {
      for (String how : List.of("", "SUBMIT JOB export AS ")) {
        assertThatThrownBy(
                () -> sql.run(how + "COPY (SELECT 2 AS i) TO '" + target + "' (FORMAT parquet)"),
                "%s",
                target)
            .hasFieldOrPropertyWithValue("SQLState", "42501");
      }
    }
    sql.run("COPY t TO '" + store.resolve("mine.csv") + "'");
    assertThat(store.resolve("mine.csv")).content().contains("1");
  }

  @Test
  void itsNextRunFinishesTheUploadAndADropAbortsIt() throws Exception {
    for (String job : List.of("resumed", "dropped")) {
      sql.run(
          "SUBMIT JOB %s AS COPY (SELECT generate_series(1, 7)) TO 's3://out/%<s'".formatted(job));
      await().until(() -> refused.contains(job));
      assertThatThrownBy(
              () -> {
                sql.run("CANCEL JOB " + job);
                sql.run("WAIT FOR JOB " + job);
              })
          .hasFieldOrPropertyWithValue("SQLState", "08007");
    }

    busy = false;

    sql.run("DROP JOB dropped");
    await().until(() -> aborted.contains("dropped"));
    sql.run("RESUME JOB resumed");

    assertThat(sql.rows("WAIT FOR JOB resumed"))
        .containsExactly(List.of("resumed", "committed", "7"));
    assertThat(begun).containsExactly("resumed", "dropped");
    assertThat(finished).containsExactly("resumed");
  }

  private void answer(HttpExchange request) throws IOException {
    String key = request.getRequestURI().getPath().replace("/out/", "");
    request.getRequestBody().transferTo(OutputStream.nullOutputStream());
    if (String.valueOf(request.getRequestURI().getQuery()).startsWith(slowQuery)
        && held.complete(null)) {
      released.join();
    }
    switch (request.getRequestMethod()) {
      case "PUT" -> {
        byte[] md5 =
            Base64.getDecoder().decode(request.getRequestHeaders().getFirst("Content-MD5"));
        request.getResponseHeaders().set("ETag", '"' + HexFormat.of().formatHex(md5) + '"');
        reply(request, 200, "");
      }
      case "POST" -> post(request, key);
      case "DELETE" -> {
        aborted.add(key);
        reply(request, 204, "");
      }
      default -> reply(request, 404, "");
    }
  }

  private void post(HttpExchange request, String key) throws IOException {
    // The client of a cancelled run may still repeat its request.
    String call = request.getRequestHeaders().getFirst("amz-sdk-invocation-id");
    if (request.getRequestURI().getQuery().startsWith("uploads")) {
      begun.add(key);
      reply(
          request,
          200,
          "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
    } else if (busy || refusedCalls.contains(call)) {
      refusedCalls.add(call);
      refused.add(key);
      reply(request, 503, "<Error><Code>SlowDown</Code></Error>");
    } else {
      finished.add(key);
      reply(
          request,
          200,
          "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>");
    }
  }

  private static void reply(HttpExchange request, int status, String body) throws IOException {
    try (request) {
      request.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      if (!body.isEmpty()) {
        request.getResponseBody().write(body.getBytes(UTF_8));
      }
    }
  }
}
