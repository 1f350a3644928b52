package dev.lanternfish.engine.notify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.NotifierEntry;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.job.JobRestore;
import dev.lanternfish.engine.notify.Notification.Event;
import dev.lanternfish.gateway.http.EnvironmentProxies;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a real HTTP server on loopback, with a clock that the test moves. */
@Timeout(120)
class OutboxTest {
  private static final String SECRET = "s3cr3t";

  private final Catalog catalog = new Catalog(new InMemoryStore());
  private final Map<String, String> environment = new ConcurrentHashMap<>();
  private final AtomicLong nanos = new AtomicLong();
  private final List<JsonNode> received = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final List<Webhooks> clients = new ArrayList<>();
  private volatile int status = 200;
  private HttpServer server;
  private Outbox outbox;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::answer);
    server.start();
    outbox = newOutbox(Duration.ofMinutes(1));
    define("oncall", "/" + SECRET);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      assertThat(exchange.getRequestMethod()).isEqualTo("POST");
      assertThat(exchange.getRequestHeaders().getFirst("Content-Type"))
          .isEqualTo("application/json");
      received.add(Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes()));
      String path = exchange.getRequestURI().getPath();
      if (path.equals("/slow")) {
        released.join();
      }
      exchange.getResponseHeaders().add("Location", "/elsewhere");
      exchange.sendResponseHeaders(status, status == 204 ? -1 : 0);
      if (path.equals("/endless")) {
        exchange.getResponseBody().write('x');
        exchange.getResponseBody().flush();
        released.join();
      }
    }
  }

  @AfterEach
  void stop() {
    released.complete(null);
    clients.forEach(Webhooks::close);
    server.stop(0);
  }

  private Outbox newOutbox(Duration timeout) {
    clients.add(new Webhooks(environment, new EnvironmentProxies(Map.of()), timeout));
    return new Outbox(catalog, clients.getLast(), nanos::get);
  }

  private void define(String name, String path) {
    environment.put(name, "http://127.0.0.1:" + server.getAddress().getPort() + path);
    commit(
        latest ->
            latest.put(
                NotifierEntry.KEYSPACE, name, new NotifierEntry(name, name, Access.ownedBy("a"))));
  }

  private void commit(Edit edit) {
    catalog.commit(edit::changeOf);
  }

  private static Notification failure(String notifier, String job, int run) {
    return Notification.of(notifier, job, job + run, Event.FAILED, SqlState.DIVISION_BY_ZERO, "");
  }

  private List<Notification> unsent(String notifier) {
    return Notification.unsent(new CatalogView(catalog.snapshot()), notifier);
  }

  private void pass() {
    outbox.sendDue(List.of()).join();
    outbox.removeDelivered();
    nanos.addAndGet(Outbox.INTERVAL.toNanos());
  }

  @ParameterizedTest
  @ValueSource(ints = {302, 307, 400, 404, 429, 500})
  void aRefusalIsRepeatedEachMinuteUntilA2xx(int refusal) {
    status = refusal;
    commit(failure("oncall", "load", 1)::add);
    for (int minute = 0; minute < 5; minute++) {
      int before = received.size();
      for (long i = Duration.ofMinutes(1).dividedBy(Outbox.INTERVAL); i > 0; i--) {
        pass();
      }
      assertThat(received.size() - before).isBetween(1, 7);
    }
    assertThat(outbox.errors()).containsEntry("oncall", "the receiver answered HTTP " + refusal);

    status = 204;
    int refused = received.size();
    for (int i = 0; i < 1000; i++) {
      pass();
    }
    assertThat(received).hasSize(refused + 1).containsOnly(received.getFirst());
    assertThat(unsent("oncall")).isEmpty();
    assertThat(outbox.errors()).isEmpty();
  }

  @Test
  void aSlowReceiverHoldsUpNoOtherAndIsNotAskedTwiceAtOnce() {
    define("slow", "/slow");
    commit(failure("slow", "load", 1)::add);
    CompletableFuture<Void> held = outbox.sendDue(List.of());
    await().atMost(Duration.ofMinutes(1)).until(() -> received.size() == 1);

    commit(failure("oncall", "export", 1)::add);
    for (int i = 0; i < 100; i++) {
      pass();
    }
    assertThat(unsent("oncall")).isEmpty();
    assertThat(unsent("slow")).hasSize(1);
    assertThat(received).hasSize(2);

    released.complete(null);
    held.join();
    pass();
    assertThat(unsent("slow")).isEmpty();
  }

  @Test
  void aReceiverThatNeverAnswersIsGivenUpOn() {
    outbox = newOutbox(Duration.ofSeconds(1));
    define("slow", "/slow");
    commit(failure("slow", "load", 1)::add);
    pass();
    assertThat(outbox.errors()).containsEntry("slow", "the receiver did not answer within 1 s");
    assertThat(unsent("slow")).hasSize(1);
  }

  @Test
  void aBodyThatNeverEndsIsNotAwaited() {
    define("endless", "/endless");
    commit(failure("endless", "load", 1)::add);
    pass();
    assertThat(unsent("endless")).isEmpty();
  }

  @Test
  void anAddressThatIsDownOrWrongIsNeverShown() throws IOException {
    commit(failure("oncall", "load", 1)::add);
    // A socket that is bound and does not listen refuses connections.
    try (var down = new Socket()) {
      down.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String host = "127.0.0.1:" + down.getLocalPort();
      for (String address :
          List.of("http://%s/%s", "ftp://%s/%s", "http://%s/a %s", "http://a:b@%s/%s", "%s/%s")) {
        environment.put("oncall", address.formatted(host, SECRET));
        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        pass();
        assertThat(outbox.errors().get("oncall")).isNotEmpty().doesNotContain(SECRET, host);
      }
    }
    assertThat(received).isEmpty();

    define("oncall", "/");
    nanos.addAndGet(Duration.ofMinutes(1).toNanos());
    pass();
    assertThat(received).hasSize(1);
  }

  @Test
  void aSuccessorRepeatsWhatWasTakenButNotRemoved() {
    commit(failure("oncall", "load", 1)::add);
    outbox.sendDue(List.of()).join();
    outbox = newOutbox(Duration.ofMinutes(1));
    pass();
    assertThat(received).hasSize(2).containsOnly(received.getFirst());
    assertThat(unsent("oncall")).isEmpty();
  }

  @Test
  void oneThatWasSentBeforeItWasSavedIsNotSentAgain() {
    Notification early = failure("oncall", "load", 1);
    outbox.sendDue(List.of(early)).join();
    commit(early::add);
    pass();
    assertThat(received).hasSize(1);
    assertThat(unsent("oncall")).isEmpty();
  }

  @Test
  void aJobsNameStaysText() {
    String name = "<!channel> \"a\\b\" &\n<https://example.com|x>";
    commit(failure("oncall", name, 1)::add);
    pass();
    JsonNode body = received.getFirst();
    assertThat(body.get("job").asText()).isEqualTo(name);
    assertThat(body.get("event").asText()).isEqualTo("failed");
    assertThat(body.get("sqlstate").asText()).isEqualTo("22012");
    assertThat(body.get("text").asText()).contains("&lt;!channel&gt;").doesNotContain("<", ">");
  }

  @Test
  void aFullQueueKeepsEveryJobsNewsAndGoesOutWithinAMinute() {
    commit(failure("oncall", "nightly", 0)::add);
    commit(
        latest -> {
          for (int run = 0; run < Notification.MAX_UNSENT + 50; run++) {
            failure("oncall", "each_minute", run).add(latest);
          }
        });
    assertThat(unsent("oncall")).hasSize(Notification.MAX_UNSENT);

    for (long i = Duration.ofMinutes(1).dividedBy(Outbox.INTERVAL); i > 0; i--) {
      pass();
    }
    Map<String, Integer> byJob = new HashMap<>();
    received.forEach(body -> byJob.merge(body.get("job").asText(), 1, Integer::sum));
    assertThat(byJob).isEqualTo(Map.of("nightly", 1, "each_minute", Notification.MAX_UNSENT - 1));
  }

  @Test
  @KnownBug(value = "Z6110", failure = "requests within the pause.* expected: 1 but was")
  void aReceiverThatAsksForAPauseGetsIt() {
    var requests = new AtomicInteger();
    server.createContext(
        "/limited",
        exchange -> {
          try (exchange) {
            requests.incrementAndGet();
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().add("Retry-After", "20");
            exchange.sendResponseHeaders(429, -1);
          }
        });
    define("limited", "/limited");
    commit(failure("limited", "load", 1)::add);

    for (long i = Duration.ofSeconds(19).dividedBy(Outbox.INTERVAL); i > 0; i--) {
      pass();
    }

    assertThat(requests.get()).as("requests within the pause").isEqualTo(1);
  }

  @Test
  @KnownBug(value = "Z6041", failure = "Expected size: 1 but was: 0")
  void oneThatWaitedAtABackupIsSentAfterTheRestore() {
    commit(failure("oncall", "load", 1)::add);
    catalog.commit(JobRestore::pauseAll);
    pass();
    assertThat(received).hasSize(1);
  }
}
