package dev.lanternfish.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.knownbugs.KnownBug;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the client treats servers that defend themselves, misbehave or lie behind a proxy. */
class ConnectionsTest extends ClientFixture {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  /** In place of a status. */
  private static final int RESET = 0;

  @Test
  void cancelsAtADistanceCostNoOtherRequest() {
    model.client().configure(Map.of("round_trip", "40ms", "max_resets", 200, "stalled", true));
    connect(model.url(), Gateway.Http.HTTP_2, MINUTE);
    List<Call> kept = sendAll("kept", 50);
    List<Call> cancelled = sendAll("cancelled", 1000);

    abort(cancelled);
    List<Call> later = sendAll("later", 50);
    model.client().configure(Map.of("stalled", false));

    for (List<Call> calls : List.of(kept, later)) {
      calls.forEach(call -> assertThat(call.ending()).contains(Answers.to(call.text).text()));
    }
    cancelled.forEach(call -> assertThat(call.ending()).isEqualTo("released"));
    assertThat(model.client().stats().arrivals).isEqualTo(1100);
  }

  @Test
  void aConnectionThatNobodyNeedsEndsAllItsStreamsAtOnce() {
    model.client().configure(Map.of("max_resets", 200, "stalled", true));
    connect(model.url(), Gateway.Http.HTTP_2, MINUTE);
    List<Call> cancelled = sendAll("cancelled", 1000);

    abort(cancelled);

    await().until(() -> model.client().stats().abandoned == 1000);
    cancelled.forEach(call -> assertThat(call.ending()).isEqualTo("released"));
  }

  /** The slow request keeps the connection open. A few resets may cross their replies. */
  @Test
  @KnownBug(value = "Z6300", failure = "answers that nobody heard.* to be less than: 100L")
  void aCancelledRequestIsStoppedOrItsAnswerIsHeard() {
    model.client().configure(Map.of("tail_max", "10000s", "stalled", true));
    connect(model.url(), Gateway.Http.HTTP_2, MINUTE.multipliedBy(10));
    sendAll("SLOWROW", 1);
    List<Call> cancelled = sendAll("cancelled", 500);

    abort(cancelled);
    model.client().configure(Map.of("stalled", false));

    long heard = cancelled.stream().filter(call -> call.ending().contains("choices")).count();
    assertThat(model.client().stats().answered - heard)
        .as("answers that nobody heard")
        .isLessThan(100);
  }

  @Test
  void aConnectionThatDiesUnderSeveralRequestsBlamesNone() {
    model.client().configure(Map.of("share_reset", 1, "reset_whole_conn", true, "stalled", true));
    connect(model.url(), Gateway.Http.HTTP_2, MINUTE);
    List<Call> shared = sendAll("shared", 3);
    await().until(() -> onLoop(client::readyAlone));
    Call alone = new Call("alone");
    onLoop(
        () -> {
          client.sendAlone(target, alone.post(), alone);
          client.flush(() -> true);
          return true;
        });

    model.client().configure(Map.of("stalled", false));

    shared.forEach(call -> assertThat(call.ending()).startsWith("lost: "));
    assertThat(alone.ending()).startsWith("failed: ");
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP_2,000000040000000000 0000080700000000000000000000000000",
    "HTTP_2,000006040000000000 000300000000",
    "HTTP_1_1,''"
  })
  void aGatewayThatUsesNoConnectionGetsNoStorm(Gateway.Http http, String frames) throws Exception {
    try (RawServer server =
        new RawServer(
            socket -> {
              socket.getOutputStream().write(HexFormat.of().parseHex(frames.replace(" ", "")));
              if (!frames.isEmpty()) {
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
              }
            })) {
      connect(server.url(), http, MINUTE);

      await()
          .pollInterval(Duration.ofMillis(5))
          .until(() -> onLoop(() -> !client.ready(64) && client.trouble() != null));
      int before = server.accepted.get();
      long start = System.nanoTime();
      for (int i = 0; i < 500; i++) {
        onLoop(() -> client.ready(64));
        Thread.sleep(1);
      }

      long allowed = Duration.ofNanos(System.nanoTime() - start).toMillis() / 250 + 1;
      assertThat(server.accepted.get() - before).isLessThanOrEqualTo(64 + (int) allowed);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void aReplyFarBeyondItsCapIsNotRead(Gateway.Http http) {
    model.client().configure(Map.of("answer_tokens", 100_000));
    connect(model.url(), http, MINUTE);

    assertThat(call("long").ending()).isEqualTo("failed: " + Reply.TOO_LARGE);
    model.client().configure(Map.of("answer_tokens", 0));
    assertThat(call("short").ending()).contains(Answers.to("short").text());
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void largeRepliesTakeTurnsAndAllArriveBesideAborts(Gateway.Http http) {
    int tokens = 250_000;
    maxReplyBytes = 2 << 20;
    model.client().configure(Map.of("answer_tokens", tokens, "stalled", true));
    connect(model.url(), http, MINUTE);
    List<Call> calls = sendAll("long", 60);

    model.client().configure(Map.of("stalled", false));
    CompletableFuture.anyOf(
            calls.stream().map(call -> call.ending).toArray(CompletableFuture[]::new))
        .join();
    abort(calls.subList(20, 40));

    for (Call call : Iterables.concat(calls.subList(0, 20), calls.subList(40, 60))) {
      assertThat(call.ending().contains(Answers.to(call.text).text(tokens))).isTrue();
    }
  }

  @Test
  void theRoomAdmitsOnlyWhatFits() {
    ReplyBudget room = new ReplyBudget();
    List<ReplyBody> bodies =
        Stream.generate(
                () -> new ReplyBody(room, ReplyBudget.BYTES / 2, ReplyBudget.BYTES, () -> {}))
            .limit(4)
            .toList();
    bodies.forEach(body -> body.add(Unpooled.wrappedBuffer(new byte[ReplyBudget.FREE_BYTES + 1])));
    assertThat(bodies).map(ReplyBody::isWaiting).containsExactly(false, false, true, true);

    bodies.get(2).discard();
    bodies.get(0).finish(Unpooled.EMPTY_BUFFER);

    assertThat(bodies.get(3).isWaiting()).isFalse();
  }

  @Test
  void liteLlmsSlotIsHeldUntilItsCallEnds() throws Exception {
    CountDownLatch finish = new CountDownLatch(1);
    try (RawServer server =
        new RawServer(
            socket -> {
              RawServer.head(socket.getInputStream());
              if (new String(socket.getInputStream().readNBytes(58), UTF_8).contains("slow")) {
                finish.await();
              }
              String reply = "HTTP/1.1 200 OK\r\nX-LiteLLM-Call-Id: 1\r\nConnection: close\r\n";
              socket
                  .getOutputStream()
                  .write((reply + "Content-Length: 2\r\n\r\nok").getBytes(UTF_8));
              socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            })) {
      connect(server.url(), Gateway.Http.HTTP_1_1, MINUTE);
      assertThat(call("quick").ending()).isEqualTo("ok");
      Call slow = call("slow");
      await().until(() -> slow.arrivals.get() == 1);

      abort(List.of(slow));

      assertThat(call("quick").ending()).isEqualTo("ok");
      assertThat(slow.ending).isNotDone();
      finish.countDown();
      assertThat(slow.ending()).isEqualTo("released");
    }
  }

  @Test
  void tlsGoesThroughAProxyAndTrustsTheGatewaysOwnAuthority(@TempDir Path directory)
      throws Exception {
    CompletableFuture<String> asked = new CompletableFuture<>();
    try (TlsFront front = new TlsFront(model.url(), "h2");
        RawServer proxy = new RawServer(socket -> tunnel(socket, front.url("localhost"), asked))) {
      URI url = front.url("localhost");
      String address = proxy.url().getAuthority();
      connect(
          gateway(url, List.of(), front.certificateFile(directory).toString()),
          Map.of("HTTPS_PROXY", "http://ana:p%40ss@" + address, "NO_PROXY", "host,.example"));

      assertThat(call("row").ending()).contains(Answers.to("row").text());
      assertThat(asked.join())
          .startsWith("CONNECT localhost:" + url.getPort())
          .contains("Basic YW5hOnBAc3M=");
      assertThat(model.client().stats().arrivalsHttp2).isOne();
    }
  }

  /** The quota counts a request from its arrival, and TCP's acknowledgement is only the proxy's. */
  @Test
  void aRequestThatAProxyHoldsHasNotArrived(@TempDir Path directory) throws Exception {
    assertThatAHeldRequestHasNotArrived(model.url(), directory);
  }

  @Test
  void aHeldRequestHasNotArrivedAtAGatewayThatNeverSaysContinue(@TempDir Path directory)
      throws Exception {
    try (RawServer deaf = withoutContinue(200, new CountDownLatch(0))) {
      assertThatAHeldRequestHasNotArrived(deaf.url(), directory);
    }
  }

  private void assertThatAHeldRequestHasNotArrived(URI server, Path directory) throws Exception {
    Semaphore passage = new Semaphore(1);
    try (TlsFront front = new TlsFront(server, "http/1.1");
        RawServer proxy = proxyTo(front, passage)) {
      connectThrough(proxy, front, directory);
      assertThat(call("first").ending()).contains(Answers.to("first").text());
      passage.acquire();

      Call held = call("held");

      await().until(passage::hasQueuedThreads);
      await()
          .during(Duration.ofMillis(500))
          .atMost(Duration.ofSeconds(2))
          .untilAsserted(() -> assertThat(held.arrivals).as("arrivals").hasValue(0));
      passage.release();
      assertThat(held.ending()).contains(Answers.to("held").text());
    }
  }

  @Test
  void aHeldRequestThatIsAbortedHasNotArrived(@TempDir Path directory) throws Exception {
    Semaphore passage = new Semaphore(1);
    try (TlsFront front = new TlsFront(model.url(), "http/1.1");
        RawServer proxy = proxyTo(front, passage)) {
      connectThrough(proxy, front, directory);
      call("first").ending();
      model.client().configure(Map.of("stalled", true));
      passage.acquire();
      Call held = call("held");
      await().until(passage::hasQueuedThreads);

      abort(List.of(held));

      await()
          .during(Duration.ofMillis(500))
          .atMost(Duration.ofSeconds(2))
          .untilAsserted(() -> assertThat(held.arrivals).as("arrivals").hasValue(0));
      passage.release();
      assertThat(held.ending()).isEqualTo("released");
      assertThat(held.arrivals).hasValue(1);
    }
  }

  @Test
  void oneThatHasPassedTheProxyArrivesBeforeItsReply(@TempDir Path directory) throws Exception {
    try (TlsFront front = new TlsFront(model.url(), "http/1.1");
        RawServer proxy = proxyTo(front, new Semaphore(1))) {
      connectThrough(proxy, front, directory);
      for (String text : List.of("first", "again", "long ".repeat(100_000))) {
        model.client().configure(Map.of("stalled", true));
        Call call = call(text);
        await().until(() -> call.arrivals.get() == 1);
        model.client().configure(Map.of("stalled", false));
        assertThat(call.ending()).contains(Answers.to(text).text());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 403, 417, 501, 502, RESET})
  void aGatewayThatIgnoresOrRefusesExpectProvesArrivalByItsReply(
      int status, @TempDir Path directory) throws Exception {
    CountDownLatch finish = new CountDownLatch(1);
    try (RawServer server = withoutContinue(status, finish);
        TlsFront front = new TlsFront(server.url(), "http/1.1");
        RawServer proxy = proxyTo(front, new Semaphore(1))) {
      connectThrough(proxy, front, directory);
      call("first").ending();

      Call later = call("later");

      await().during(Duration.ofMillis(200)).until(() -> later.arrivals.get() == 0);
      finish.countDown();
      assertThat(later.ending()).isEqualTo("200 " + Answers.to("later").text());
      assertThat(later.arrivals).hasValue(1);
    }
  }

  @Test
  void aBadFirstRowDoesNotCostTheEarlyProofOfArrival(@TempDir Path directory) throws Exception {
    try (TlsFront front = new TlsFront(model.url(), "http/1.1");
        RawServer proxy = proxyTo(front, new Semaphore(1))) {
      connectThrough(proxy, front, directory);
      call("POISON").ending();
      call("second").ending();
      model.client().configure(Map.of("stalled", true));

      Call third = call("third");

      await().until(() -> third.arrivals.get() == 1);
      assertThat(third.ending).isNotDone();
    }
  }

  /** It makes the requests that expect nothing wait for the latch. */
  private static RawServer withoutContinue(int statusIfExpected, CountDownLatch finish)
      throws IOException {
    return new RawServer(
        socket -> {
          InputStream in = socket.getInputStream();
          while (true) {
            String head = RawServer.head(in);
            boolean expects = head.contains("100-continue");
            int length =
                Integer.parseInt(head.replaceFirst("(?s).*content-length: (\\d+).*", "$1"));
            String text = new String(in.readNBytes(length), UTF_8).replaceAll(".*:\"|\".*", "");
            if (expects && statusIfExpected == RESET) {
              return;
            }
            if (expects || finish.await(1, TimeUnit.MINUTES)) {
              int status = expects ? statusIfExpected : 200;
              String body = status + " " + Answers.to(text).text();
              socket
                  .getOutputStream()
                  .write(
                      "HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s"
                          .formatted(status, body.length(), body)
                          .getBytes(UTF_8));
            }
          }
        });
  }

  /** It passes on the client's bytes only while it can take the semaphore. */
  private static RawServer proxyTo(TlsFront front, Semaphore passage) throws IOException {
    return new RawServer(
        socket -> {
          Socket behind = openTunnel(socket, front.url("localhost"), new CompletableFuture<>());
          byte[] bytes = new byte[1 << 16];
          for (int read; (read = socket.getInputStream().read(bytes)) > 0; passage.release()) {
            passage.acquire();
            behind.getOutputStream().write(bytes, 0, read);
          }
        });
  }

  private void connectThrough(RawServer proxy, TlsFront front, Path directory) throws Exception {
    connect(
        gateway(front.url("localhost"), List.of(), front.certificateFile(directory).toString()),
        Map.of("HTTPS_PROXY", "http://" + proxy.url().getAuthority()));
  }

  @ParameterizedTest
  @CsvSource({"*", "example", ".example", "'other, LLM.example:443'"})
  void noProxyNamesHostsAndDomains(String list) {
    assertThat(
            ForwardProxy.to("llm.example", 443, Map.of("https_proxy", "proxy:1", "no_proxy", list)))
        .isNull();
  }

  @Test
  void aReplacedFileOfAuthoritiesIsReadAgain(@TempDir Path directory) throws Exception {
    try (TlsFront former = new TlsFront(model.url(), "h2");
        TlsFront front = new TlsFront(model.url(), "h2")) {
      Path file =
          Files.setLastModifiedTime(former.certificateFile(directory), FileTime.fromMillis(1000));
      connect(gateway(front.url("localhost"), List.of(), file.toString()), Map.of());
      Call call = call("row");
      awaitTrouble();
      front.certificateFile(directory);
      assertThat(call.ending()).contains(Answers.to("row").text());
    }
  }

  @Test
  void theLastGoodAuthoritiesOutlastTheirFile(@TempDir Path directory) throws Exception {
    try (TlsFront front = new TlsFront(model.url(), "h2")) {
      Path file = front.certificateFile(directory);
      Gateway gateway = gateway(front.url("localhost"), List.of(), file.toString());
      var first = Authorities.of(gateway);
      String pem = Files.readString(file);
      var time = Files.getLastModifiedTime(file);

      Files.delete(file);
      assertThat(Authorities.of(gateway)).isSameAs(first);
      Files.writeString(file, pem + "\n" + pem.substring(0, pem.length() / 2));
      assertThat(Authorities.of(gateway)).isSameAs(first);
      Files.setLastModifiedTime(Files.writeString(file, pem + "\n" + pem), time);
      assertThat(Authorities.of(gateway)).isNotSameAs(first);
    }
  }

  @Test
  void aMissingAuthorityIsNamed(@TempDir Path directory) throws Exception {
    String file = directory.resolve("none.pem").toString();
    try (TlsFront front = new TlsFront(model.url(), "h2")) {
      connect(gateway(front.url("localhost"), List.of(), file), Map.of());
      call("row");

      assertThat(awaitTrouble())
          .isEqualTo(
              new GatewayClient.Trouble(
                  "a worker's file " + file + " holds no PEM certificate", true));
    }
  }

  @Test
  void furtherHeadersComeFromTheEnvironmentAndAreNeverShown() throws Exception {
    CompletableFuture<String> head = new CompletableFuture<>();
    try (RawServer server =
        new RawServer(socket -> head.complete(RawServer.head(socket.getInputStream())))) {
      Gateway gateway = gateway(server.url(), List.of("AZURE", "TEAM"), null);
      connect(gateway, Map.of("AZURE", "API-Key: secret\r\nx-a:1\n", "TEAM", "x-team: emea"));
      call("row");

      assertThat(head.join()).contains("api-key: secret\r\n", "x-a: 1\r\n", "x-team: emea\r\n");
      for (String bad : List.of("secret", "", "Content-Length: 1")) {
        assertThatThrownBy(
                () -> new Credentials(transport, gateway, Map.of("AZURE", bad), () -> {}).target(0))
            .hasMessageEndingWith("no usable \"Name: value\" in AZURE");
      }
    }
  }

  private static Gateway gateway(URI url, List<String> headers, String caFile) {
    return new Gateway(
        "main", url, new Quota(0, 0, 0, 0), null, MINUTE, Gateway.Http.AUTO, null, headers, caFile);
  }

  private static void tunnel(Socket client, URI to, CompletableFuture<String> asked)
      throws Exception {
    TlsFront.copy(client, openTunnel(client, to, asked));
  }

  /** Passes on the replies, and returns the socket that takes the requests. */
  private static Socket openTunnel(Socket client, URI to, CompletableFuture<String> asked)
      throws Exception {
    asked.complete(RawServer.head(client.getInputStream()));
    Socket behind = new Socket(InetAddress.getLoopbackAddress(), to.getPort());
    client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
    Thread.startVirtualThread(() -> TlsFront.copy(behind, client));
    return behind;
  }

  private List<Call> sendAll(String name, int count) {
    List<Call> calls = IntStream.range(0, count).mapToObj(i -> call(name + i)).toList();
    await().until(() -> calls.stream().allMatch(call -> call.arrivals.get() == 1));
    return calls;
  }

  private void abort(List<Call> calls) {
    onLoop(
        () -> {
          calls.forEach(call -> call.exchange.abort());
          return true;
        });
  }

  @Test
  void aLargeRequestWaitsForAServerThatIsSlowToReadIt() throws Exception {
    deliveryTimeout = Duration.ofMillis(500);
    String text = "b".repeat(8 << 20);
    CountDownLatch mayRead = new CountDownLatch(1);
    try (RawServer server =
        new RawServer(
            socket -> {
              mayRead.await();
              RawServer.head(socket.getInputStream());
              socket.getInputStream().skipNBytes(new Call(text).post().body().length);
              socket
                  .getOutputStream()
                  .write("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok".getBytes(UTF_8));
              socket.getInputStream().read();
            })) {
      connect(server.url(), Gateway.Http.AUTO, Duration.ofSeconds(30));
      Call call = call(text);
      await().during(deliveryTimeout.multipliedBy(4)).until(() -> !call.ending.isDone());
      mayRead.countDown();
      assertThat(call.ending()).isEqualTo("ok");
    }
  }

  @Test
  void bodiesThatAreNotYetDeliveredAreBounded() throws Exception {
    CountDownLatch hangUp = new CountDownLatch(1);
    try (RawServer server = new RawServer(_ -> hangUp.await())) {
      connect(server.url(), Gateway.Http.AUTO, Duration.ofSeconds(30));
      String text = "b".repeat(15 << 20);
      List<Call> calls = Stream.generate(() -> call(text)).limit(10).toList();
      await().until(() -> server.accepted.get() >= 8);
      assertThat(onLoop(waiting::size)).isGreaterThanOrEqualTo(7);
      hangUp.countDown();
      assertThat(calls).allMatch(call -> call.ending().startsWith("failed"));
    }
  }

  @Test
  void aRetiredConnectionOfOneStreamIsClosed() throws Exception {
    model.client().configure(Map.of("max_streams", 1, "share_500", 1));
    AtomicInteger closed = new AtomicInteger();
    try (RawServer relay =
        new RawServer(
            socket -> {
              try (Socket behind = new Socket(model.url().getHost(), model.url().getPort())) {
                var _ =
                    CompletableFuture.runAsync(
                        () -> {
                          try {
                            behind.getInputStream().transferTo(socket.getOutputStream());
                          } catch (IOException _) {
                            // The client has hung up.
                          }
                        },
                        Thread::startVirtualThread);
                socket.getInputStream().transferTo(behind.getOutputStream());
              } finally {
                closed.incrementAndGet();
              }
            })) {
      connect(
          relay.url().resolve(model.url().getPath()), Gateway.Http.HTTP_2, Duration.ofSeconds(30));
      await().until(() -> !call("row").ending().isEmpty() && relay.accepted.get() > 1);

      await().atMost(Duration.ofSeconds(15)).until(() -> closed.get() == relay.accepted.get());
    }
  }

  /** A connection stops being writable once a PING has gone unanswered for a second. */
  @Test
  void aClientThatSaidItWasReadyTakesTheRequestHoweverLateItComes() throws Exception {
    byte[] emptySettings = {0, 0, 0, 4, 0, 0, 0, 0, 0};
    try (RawServer deaf =
        new RawServer(
            socket -> {
              socket.getOutputStream().write(emptySettings);
              socket.getInputStream().readAllBytes();
            })) {
      connect(deaf.url(), Gateway.Http.HTTP_2, Duration.ofSeconds(2));
      await().until(() -> onLoop(() -> client.ready(1)));
      Call first = new Call("first");
      Call late = new Call("late");
      onLoop(
          () -> {
            waiting.add(first);
            pump();
            assertThat(client.ready(1)).isTrue();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1100));
            return client.send(target, late.post(), late);
          });
      assertThat(late.ending()).startsWith("failed");
    }
  }
}
