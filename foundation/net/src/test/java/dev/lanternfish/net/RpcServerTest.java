package dev.lanternfish.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.EventLoop;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RpcServerTest {
  private static final Method<String, String> GREET =
      new Method<>("greet", String.class, String.class);
  private static final Topic NUMBERS = new Topic("numbers");

  private final List<AutoCloseable> open = new ArrayList<>();

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable resource : open.reversed()) {
      resource.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersRequestsAndCarriesErrors(boolean tls) {
    RpcServer asker = node("asker", "secret", tls);
    RpcServer server = node("server", "secret", tls);
    server.handleBlocking(
        GREET,
        (from, word) -> {
          if (word.isEmpty()) {
            throw new SqlException(SqlState.DIVISION_BY_ZERO, "nothing to say");
          }
          return word + " " + from.name();
        });

    assertThat(asker.call(server.self(), GREET, "hello").join()).isEqualTo("hello asker");
    assertThat(server.call(server.self(), GREET, "hello").join()).isEqualTo("hello server");
    SqlException error = failure(asker.call(server.self(), GREET, ""));
    assertThat(error.state()).isEqualTo(SqlState.DIVISION_BY_ZERO);
    assertThat(error).hasMessage("nothing to say");
    assertThat(failure(server.call(asker.self(), GREET, "x"))).hasMessageContaining("not serve");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnotherSecret(boolean tls) {
    RpcServer server = greeter(tls);
    SqlException error = failure(node("asker", "other", tls).call(server.self(), GREET, "x"));
    assertThat(error.state()).isEqualTo(SqlState.INVALID_AUTHORIZATION_SPECIFICATION);
    assertThat(error).hasMessageContaining("different cluster secret");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLinkOutlivesAChangeOfSecretUnlessItsPeerKnowsOnlyTheOldOne(boolean tls) {
    RpcServer server = greeter(tls);
    RpcServer asker = node("asker", "secret", tls);
    RpcServer leaver = node("leaver", "secret", tls);
    Link kept = asker.link(server.self(), Requests.TOPIC);
    Link dropped = leaver.link(server.self(), Requests.TOPIC);
    assertThat(leaver.call(server.self(), GREET, "x").join()).isEqualTo("x");

    for (List<String> secrets : List.of(List.of("secret", "next"), List.of("next"))) {
      for (RpcServer node : List.of(server, asker)) {
        node.useSecrets(secrets);
        assertThat(asker.call(server.self(), GREET, "x").join()).isEqualTo("x");
      }
      assertThat(node("new", "next", tls).call(server.self(), GREET, "x").join()).isEqualTo("x");
    }

    assertThat(kept.closed()).isNotDone();
    assertThat(dropped.closed()).succeedsWithin(Duration.ofSeconds(30));
    assertThat(failure(leaver.call(server.self(), GREET, "x")))
        .hasMessageContaining("different cluster secret");
  }

  @ParameterizedTest
  @CsvSource({"true, runs another release", "false, may run an older release"})
  void aNodeOfAnotherReleaseIsNamedAsSuch(boolean answers, String message) throws IOException {
    try (var other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var call =
          node("asker", "secret", false)
              .call(new Peer("other", 1, "127.0.0.1", other.getLocalPort()), GREET, "x");
      try (Socket socket = other.accept()) {
        assertThat(socket.getInputStream().readNBytes(Handshake.PREAMBLE_BYTES))
            .startsWith('L', 'F', 4);
        if (answers) {
          byte[] challenge =
              Json.write(new Handshake.Challenge(Handshake.PROTOCOL + 1, new byte[16]));
          socket
              .getOutputStream()
              .write(Bytes.concat(Ints.toByteArray(challenge.length), challenge));
        }
      }
      assertThat(failure(call)).hasMessageContaining(message);
    }
  }

  @Test
  void requestsThatExpireDoNotPileUpForAPeerThatHasStoppedReading() {
    RpcServer asker = node("asker", "secret", false);
    RpcServer server = node("server", "secret", false);
    var impatient = new Method<>("impatient", String.class, Integer.class, Duration.ofMillis(100));
    var arrived = new AtomicInteger();
    var woken = new CompletableFuture<String>();
    server.handle(
        impatient, (_, _) -> CompletableFuture.completedFuture(arrived.incrementAndGet()));
    server.handle(GREET, (_, _) -> CompletableFuture.completedFuture(woken.join()));

    var first = asker.call(server.self(), GREET, "this holds the network thread");
    String text = "x".repeat(250_000);
    List<CompletableFuture<Integer>> calls = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      calls.add(asker.call(server.self(), impatient, text));
    }
    calls.forEach(call -> assertThat(failure(call)).hasMessageContaining("no response"));
    var last = asker.call(server.self(), GREET, "this waits behind them");
    woken.complete("awake");

    assertThat(List.of(first.join(), last.join())).containsOnly("awake");
    // Only those that the sockets' buffers had taken.
    assertThat(arrived).hasValueLessThan(200);
  }

  @Test
  void aHandlerWhoseThreadHasStoppedIsNoInternalError() {
    RpcServer server = node("server", "secret", false);
    Transport stopped = transport();
    server.handle(GREET, (_, word) -> CompletableFuture.supplyAsync(() -> word, stopped.group()));
    stopped.close();

    SqlException error = failure(node("asker", "secret", false).call(server.self(), GREET, "x"));
    assertThat(error.state()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    assertThat(error).hasMessage("a node is stopping");
  }

  @Test
  void refusesPlainTextWhereTlsIsDue() {
    RpcServer server = greeter(true);
    assertThat(failure(node("asker", "secret", false).call(server.self(), GREET, "x")))
        .isInstanceOf(PeerLostException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tlsHidesTheTraffic(boolean tls) throws IOException {
    RpcServer server = greeter(tls);
    var seen = new ByteArrayOutputStream();
    Peer relay =
        relay(
            server.self(),
            (asker, upstream) -> {
              pump(asker.getInputStream(), upstream.getOutputStream(), seen);
              pump(upstream.getInputStream(), asker.getOutputStream(), seen);
            });

    assertThat(node("asker", "secret", tls).call(relay, GREET, "ticket").join())
        .isEqualTo("ticket");
    assertThat(seen.toString(ISO_8859_1).contains("ticket")).isEqualTo(!tls);
  }

  @Test
  void aRelayThatOpensTheTlsCannotPassOnTheProof() throws Exception {
    RpcServer server = greeter(true);
    SSLContext tls = TestTls.trustingAnyone();
    Peer relay =
        relay(
            server.self(),
            (asker, upstream) -> {
              upstream
                  .getOutputStream()
                  .write(asker.getInputStream().readNBytes(Handshake.PREAMBLE_BYTES));
              Socket front = tls.getSocketFactory().createSocket(asker, null, true);
              Socket back = tls.getSocketFactory().createSocket(upstream, "127.0.0.1", 0, true);
              pump(front.getInputStream(), back.getOutputStream(), new ByteArrayOutputStream());
              pump(back.getInputStream(), front.getOutputStream(), new ByteArrayOutputStream());
            });

    assertThat(failure(node("asker", "secret", true).call(relay, GREET, "x")).state())
        .isEqualTo(SqlState.INVALID_AUTHORIZATION_SPECIFICATION);
  }

  @Test
  void namesATakenPort() {
    int port = greeter(false).self().port();
    var config = new RpcServer.Config("second", "127.0.0.1", null, port, "secret");
    assertThatThrownBy(() -> RpcServer.start(transport(), config))
        .isInstanceOf(SqlException.class)
        .hasMessageContainingAll("127.0.0.1:" + port, "already in use");
  }

  @Test
  void aRestartedNodeGetsNothingMeantForItsLastLife() {
    Peer now = greeter(false).self();
    var before = new Peer(now.name(), now.incarnation() + 1, now.host(), now.port());
    assertThat(failure(node("asker", "secret", false).call(before, GREET, "x")))
        .hasMessageContaining("restarted");
  }

  @Test
  void failsWaitingCallsOnTimeoutAndOnLoss() {
    RpcServer asker = node("asker", "secret", false);
    RpcServer server = node("server", "secret", false);
    server.handle(GREET, (_, _) -> new CompletableFuture<>());
    var hasty = new Method<>("greet", String.class, String.class, Duration.ofMillis(50));
    CompletableFuture<String> patient = asker.call(server.self(), GREET, "x");

    assertThat(failure(asker.call(server.self(), hasty, "x"))).hasMessageContaining("no response");
    server.close();
    assertThat(failure(patient)).isInstanceOf(PeerLostException.class);
    assertThat(failure(asker.call(server.self(), GREET, "x")))
        .isInstanceOf(PeerLostException.class)
        .hasMessageContaining("refused");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void echoesMessagesOfEverySizeInOrder(boolean tls) {
    RpcServer asker = node("asker", "secret", tls);
    RpcServer server = node("server", "secret", tls);
    List<Integer> echoed = new CopyOnWriteArrayList<>();
    server.receive(NUMBERS, (link, message) -> link.send(message.retain()));
    asker.receive(NUMBERS, (_, message) -> echoed.add(message.readableBytes()));

    List<Integer> sizes = new ArrayList<>();
    Link link = asker.link(server.self(), NUMBERS);
    for (int i = 0; i < 2000; i++) {
      sizes.add(i % 100 == 99 ? i * 200 : i);
      link.send(link.allocator().buffer().writeZero(sizes.getLast()));
    }
    await().until(() -> echoed.size() == sizes.size());
    assertThat(echoed).isEqualTo(sizes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStuckReceiverPushesBackAndControlMessagesStillPass(boolean tls) {
    RpcServer asker = node("asker", "secret", tls);
    RpcServer server = node("server", "secret", tls);
    var beats = new AtomicInteger();
    var release = new CountDownLatch(1);
    server.receive(Topic.CONTROL, (_, _) -> beats.incrementAndGet());
    server.receive(NUMBERS, (_, _) -> Uninterruptibles.awaitUninterruptibly(release));
    Link control = asker.link(server.self(), Topic.CONTROL);
    control.send(control.allocator().buffer());
    await().until(() -> beats.get() == 1);

    Link data = asker.link(server.self(), NUMBERS);
    for (int i = 0; i < 64; i++) {
      data.send(data.allocator().buffer().writeZero(1 << 20));
    }
    CompletableFuture<Void> writable = data.whenWritable();
    control.send(control.allocator().buffer());
    await().until(() -> beats.get() == 2);
    assertThat(data.isWritable()).isFalse();
    assertThat(writable).isNotDone();

    release.countDown();
    writable.join();
    assertThat(data.isWritable()).isTrue();
    assertThat(data.closed()).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiverWithItsOwnThreadHearsEverythingThereAtBothEnds(boolean tls) {
    RpcServer asker = node("asker", "secret", tls);
    RpcServer server = node("server", "secret", tls);
    EventLoop askersThread = transport().group().next();
    EventLoop serversThread = transport().group().next();
    var echoes = new AtomicInteger();
    var closedThere = new CompletableFuture<Boolean>();
    asker.receive(
        NUMBERS, (_, _) -> echoes.addAndGet(askersThread.inEventLoop() ? 1 : 0), askersThread);
    server.receive(
        NUMBERS,
        new Rpc.Receiver() {
          @Override
          public void onMessage(Link link, ByteBuf message) {
            if (serversThread.inEventLoop()) {
              link.send(message.retain());
            }
          }

          @Override
          public void onClosed(Link link) {
            closedThere.complete(serversThread.inEventLoop());
          }
        },
        serversThread);

    Link link = asker.link(server.self(), NUMBERS);
    for (int i = 0; i < 100; i++) {
      link.send(link.allocator().buffer().writeZero(i * 1000));
    }
    await().forever().until(() -> echoes.get() == 100);
    link.close();

    assertThat(closedThere.join()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, 100", "false, 20000", "false, 3000000", "true, 100"})
  void aMessageThatCannotBeCopiedClosesTheLinkBeforeAnyLaterOne(boolean tls, int bytes) {
    RpcServer asker = node("asker", "secret", tls);
    RpcServer server = node("server", "secret", tls);
    List<Integer> received = new CopyOnWriteArrayList<>();
    var farEnd = new CompletableFuture<Link>();
    server.receive(
        NUMBERS,
        (link, message) -> {
          received.add(message.readableBytes());
          farEnd.complete(link);
        });
    Link link = asker.link(server.self(), NUMBERS);
    link.send(Unpooled.wrappedBuffer(new byte[1]));
    CompletableFuture<SqlException> closed = farEnd.join().closed();

    link.send(shortOfMemory(bytes));
    // Enough to stand in for the missing bytes.
    link.send(Unpooled.wrappedBuffer(new byte[bytes + 1]));

    assertThat(closed).succeedsWithin(Duration.ofSeconds(10));
    assertThat(link.closed()).succeedsWithin(Duration.ofSeconds(10));
    assertThat(received).containsExactly(1);
  }

  /** A message that fails as it is copied to native memory. */
  private static ByteBuf shortOfMemory(int bytes) {
    return new UnpooledHeapByteBuf(ByteBufAllocator.DEFAULT, bytes, bytes) {
      @Override
      public byte[] array() {
        throw new OutOfMemoryError("Cannot reserve direct buffer memory");
      }
    }.writeZero(bytes);
  }

  private Transport transport() {
    var transport = new Transport("test", 1);
    open.add(transport);
    return transport;
  }

  private RpcServer node(String name, String secret, boolean tls) {
    var config = new RpcServer.Config(name, "127.0.0.1", null, 0, secret);
    var node = new RpcServer(transport(), config, _ -> !tls);
    open.add(node);
    return node;
  }

  private RpcServer greeter(boolean tls) {
    RpcServer server = node("server", "secret", tls);
    server.handle(GREET, (_, word) -> completedFuture(word));
    return server;
  }

  private static SqlException failure(CompletableFuture<?> call) {
    return SqlException.from(call.handle((_, thrown) -> thrown).join());
  }

  private interface Relay {
    void join(Socket asker, Socket upstream) throws IOException;
  }

  /** The same peer, reached through a relay that serves one connection. */
  private Peer relay(Peer target, Relay relay) throws IOException {
    var listener = new ServerSocket(0, 1, InetAddress.getByName(target.host()));
    var upstream = new Socket(target.host(), target.port());
    open.add(listener);
    open.add(upstream);
    Thread.startVirtualThread(() -> untilClosed(() -> relay.join(listener.accept(), upstream)));
    return new Peer(target.name(), target.incarnation(), target.host(), listener.getLocalPort());
  }

  private static void pump(InputStream from, OutputStream to, OutputStream copy) {
    Thread.startVirtualThread(
        () ->
            untilClosed(
                () -> {
                  byte[] bytes = new byte[4096];
                  for (int read; (read = from.read(bytes)) > 0; ) {
                    copy.write(bytes, 0, read);
                    to.write(bytes, 0, read);
                  }
                }));
  }

  private interface SocketWork {
    void run() throws IOException;
  }

  private static void untilClosed(SocketWork work) {
    try {
      work.run();
    } catch (IOException closed) {
      // The test is over, or fails on its own assertion.
    }
  }
}
