package dev.lanternfish.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a server that gives scripted replies, which a healthy MinIO never would. */
class S3FaultsTest {
  private record Reply(int status, String body) {}

  private static final Reply OK = new Reply(200, "");

  private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
  private final List<HttpExchange> requests = new CopyOnWriteArrayList<>();
  private volatile String writer = "nobody";
  private volatile boolean remembersWriter = true;
  private HttpServer server;
  private URI endpoint;
  private ObjectStore store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange);
          if (remembersWriter && exchange.getRequestHeaders().containsKey("x-amz-meta-writer")) {
            writer = exchange.getRequestHeaders().getFirst("x-amz-meta-writer");
          }
          exchange.getResponseHeaders().add("x-amz-meta-writer", writer);
          answer(exchange, replies.isEmpty() ? OK : replies.remove());
        });
    server.start();
    endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store = ObjectStores.open("s3://bucket", new S3Settings(endpoint, Minio.CREDENTIALS));
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  private static void answer(HttpExchange exchange, Reply reply) throws IOException {
    exchange.getRequestBody().readAllBytes();
    byte[] body = reply.body().getBytes(UTF_8);
    exchange.sendResponseHeaders(reply.status(), body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private static Reply error(int status, String code) {
    return new Reply(status, "<Error><Code>" + code + "</Code></Error>");
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 507})
  void aRefusalOfARetrySaysNothingOfTheFirstAttempt(int status) {
    replies.addAll(List.of(error(500, "InternalError"), error(status, "Refused")));

    assertThatThrownBy(() -> store.putIfAbsent("key", new byte[1]))
        .matches(failure -> ((StoreException) failure).isUnclear());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUploadWhoseLastReplyWasLostSucceedsIfTheObjectIsItsOwn(boolean landed) {
    remembersWriter = landed;
    replies.addAll(
        List.of(
            new Reply(200, "<Result><UploadId>u</UploadId></Result>"),
            OK,
            OK,
            error(500, "InternalError"),
            error(404, "NoSuchUpload")));
    try (ObjectStore.Upload upload = store.create("key")) {
      upload.write(new byte[6 << 20], 0, 6 << 20);

      if (landed) {
        upload.finish();
      } else {
        assertThatThrownBy(upload::finish).hasMessageContaining("NoSuchUpload");
      }
    }
    assertThat(requests)
        .filteredOn(request -> request.getRequestMethod().equals("PUT"))
        .hasSize(2)
        .allMatch(request -> request.getRequestHeaders().containsKey("Content-MD5"));
  }

  @Test
  void everyPutHasTheChecksumThatObjectLockDemands() {
    store.put("key", new byte[0]);
    store.putIfAbsent("key", new byte[0]);
    try (ObjectStore.Upload upload = store.create("key")) {
      upload.finish();
    }

    assertThat(requests)
        .extracting(request -> request.getRequestHeaders().getFirst("Content-MD5"))
        .hasSize(3)
        .containsOnly("1B2M2Y8AsgTpgAmY7PhCfg==");
  }

  @Test
  void aWriteIsConditionalUntilItFindsWhatItsOwnAttemptLeft() {
    Reply lost = error(500, "InternalError");
    Reply exists = error(412, "PreconditionFailed");
    replies.addAll(List.of(lost, exists, new Reply(200, "same"), OK, lost, exists));

    store.put("key", "same".getBytes(UTF_8));
    try (ObjectStore.Upload upload = store.create("other")) {
      upload.finish();
    }

    assertThat(requests)
        .filteredOn(request -> request.getRequestMethod().equals("PUT"))
        .extracting(request -> request.getRequestHeaders().getFirst("If-None-Match"))
        .containsExactly("*", "*", null, "*", "*", null);
  }

  @Test
  void aServiceWithoutConditionsIsStillWritten() {
    replies.add(error(501, "NotImplemented"));

    store.put("key", new byte[1]);

    assertThat(requests)
        .extracting(request -> request.getRequestHeaders().getFirst("If-None-Match"))
        .containsExactly("*", null);
  }

  @Test
  void aListingIsSortedEvenIfTheBucketsIsNot() {
    String object = "<Contents><Key>%s</Key><Size>1</Size></Contents>";
    replies.add(
        new Reply(200, "<Result>" + object.formatted("b") + object.formatted("a") + "</Result>"));

    assertThat(store.list("")).extracting(ObjectStore.Listed::key).containsExactly("a", "b");
  }

  @Test
  void anObjectThatMustExistIsAskedForAgain() {
    replies.addAll(List.of(error(404, "NoSuchKey"), error(404, "NoSuchKey"), new Reply(200, "x")));

    assertThat(store.require("key", () -> store.get("key"))).containsExactly('x');
  }

  @Test
  void aRolesCredentialsAreRenewed(@TempDir Path directory) throws IOException {
    AtomicInteger issued = new AtomicInteger();
    HttpServer sts =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    sts.createContext(
        "/",
        exchange ->
            answer(
                exchange,
                new Reply(
                    200,
                    """
                    <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
                    <AccessKeyId>key%d</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
                    <SessionToken>t</SessionToken><Expiration>%s</Expiration>
                    </Credentials></AssumeRoleWithWebIdentityResult>
                    <ResponseMetadata><RequestId>r</RequestId></ResponseMetadata></AssumeRoleWithWebIdentityResponse>"""
                        .formatted(
                            issued.incrementAndGet(),
                            Instant.now().plusSeconds(issued.get() == 1 ? 30 : 3600)))));
    sts.start();
    Map<String, String> role =
        Map.of(
            "AWS_REGION", "us-east-1",
            "AWS_EC2_METADATA_DISABLED", "true",
            "AWS_ENDPOINT_URL_STS", "http://127.0.0.1:" + sts.getAddress().getPort(),
            "AWS_ROLE_ARN", "arn:aws:iam::123456789012:role/lanternfish",
            "AWS_WEB_IDENTITY_TOKEN_FILE",
                Files.writeString(directory.resolve("token"), "token").toString());

    try (ObjectStore renewing = ObjectStores.open("s3://bucket", new S3Settings(endpoint, role))) {
      for (int i = 0; i < 3; i++) {
        renewing.put("key", new byte[1]);
      }
    } finally {
      sts.stop(0);
    }

    assertThat(issued).hasValue(2);
    assertThat(requests.getLast().getRequestHeaders().getFirst("Authorization")).contains("key2/");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEmptyReplyDoesNotProveThatAnUploadWasCompleted(boolean landed) {
    remembersWriter = landed;
    replies.add(new Reply(200, "<Result><UploadId>u</UploadId></Result>"));
    try (ObjectStore.Upload upload = store.create("key")) {
      upload.write(new byte[6 << 20], 0, 6 << 20);

      if (landed) {
        upload.finish();
      } else {
        assertThatThrownBy(upload::finish)
            .matches(failure -> ((StoreException) failure).isUnclear());
      }
    }
  }

  @Test
  void aConditionalPutThatOverlappedAnotherIsSentAgain() {
    Reply overlap = error(409, "ConditionalRequestConflict");
    replies.addAll(List.of(overlap, OK, overlap, error(412, "PreconditionFailed")));

    assertThat(store.putIfAbsent("key", new byte[1])).isTrue();
    assertThat(store.swap("key", new ObjectStore.Cell("old", "tag "), "new")).isFalse();
  }

  @Test
  void aRequestThatMinioGaveUpBetweenItsNodesIsSentAgain() {
    replies.addAll(List.of(error(499, "ClientDisconnected"), OK));

    assertThat(store.putIfAbsent("key", new byte[1])).isTrue();
  }

  @Test
  void aSwapOfACellThatIsGoneIsLost() {
    var seen = new ObjectStore.Cell("old", "tag ");
    replies.addAll(List.of(error(404, "NoSuchKey"), error(404, "NoSuchBucket")));

    assertThat(store.swap("cell", seen, "new")).isFalse();
    assertThatThrownBy(() -> store.swap("cell", seen, "new")).hasMessageContaining("NoSuchBucket");
  }

  @Test
  void uploadsThatMayNotBeListedAreLeft() {
    replies.add(error(403, "AccessDenied"));

    store.discardUploads("tables/", _ -> true);

    assertThat(requests).extracting(HttpExchange::getRequestMethod).containsExactly("GET");
  }
}
