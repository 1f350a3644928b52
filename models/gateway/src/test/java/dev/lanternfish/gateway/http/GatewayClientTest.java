package dev.lanternfish.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.LocalPorts;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.fakemodel.Answers;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GatewayClientTest extends ClientFixture {
  @ParameterizedTest
  @CsvSource({"HTTP_1_1,requests_per_connection", "HTTP_2,max_streams"})
  void eachReplyBelongsToItsRequestOverManyConnections(Gateway.Http http, String cap) {
    model.client().configure(Map.of(cap, 10));
    connect(model.url(), http, Duration.ofSeconds(60));

    List<Call> calls = IntStream.range(0, 400).mapToObj(i -> call("row " + i)).toList();

    calls.forEach(call -> assertThat(call.ending()).contains(Answers.to(call.text).text()));
    assertThat(model.client().stats().answered).isEqualTo(400);
    await().until(() -> calls.stream().allMatch(call -> call.arrivals.get() == call.sends.get()));
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void arrivalIsKnownBeforeTheReplyAndAnAbortReachesTheGateway(Gateway.Http http) {
    model.client().configure(Map.of("stalled", true));
    connect(model.url(), http, Duration.ofSeconds(60));

    Call call = call("x".repeat(300_000));
    await().until(() -> call.arrivals.get() == 1 && model.client().stats().inFlight == 1);
    transport.group().execute(() -> call.exchange.abort());

    await().until(() -> model.client().stats().abandoned == 1);
    assertThat(call.ending()).isEqualTo("released");
    assertThat(call.arrivals).hasValue(1);
  }

  @Test
  void largeBodiesThatOverflowOneConnectionsWindowKeepTheirReplies() {
    model.client().configure(Map.of("round_trip", "20ms"));
    connect(model.url(), Gateway.Http.HTTP_2, Duration.ofSeconds(60));

    List<Call> calls = IntStream.range(0, 60).mapToObj(i -> call(i + "x".repeat(300_000))).toList();

    calls.forEach(call -> assertThat(call.ending()).contains(Answers.to(call.text).text()));
  }

  @ParameterizedTest
  @CsvSource({"HTTP_1_1,false", "HTTP_2,false", "HTTP_2,true"})
  void aResetFailsTheRequestAndIsNeverResent(Gateway.Http http, boolean wholeConnection) {
    model.client().configure(Map.of("share_reset", 1, "reset_whole_conn", wholeConnection));
    connect(model.url(), http, Duration.ofSeconds(60));

    Call call = call("row");

    assertThat(call.ending()).startsWith("failed: ");
    await().until(() -> call.arrivals.get() == 1);
    assertThat(model.client().stats().arrivals).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void aRequestThatMayNoLongerBeWrittenNeverArrives(Gateway.Http http) {
    connect(model.url(), http, Duration.ofSeconds(60));
    mayWrite = false;
    Call late = call("late");
    assertThat(late.ending()).startsWith("lost: ");
    await().until(() -> late.arrivals.get() == 1);

    mayWrite = true;
    assertThat(call("next").ending()).contains(Answers.to("next").text());
    assertThat(model.client().stats().arrivals).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void aLongBodyArrivesWholeAndItsConnectionServesOn(Gateway.Http http) {
    model.client().configure(Map.of("context_tokens", 10_000_000));
    connect(model.url(), http, Duration.ofSeconds(60));

    for (String text : List.of("word ".repeat(1_000_000), "short", "more ".repeat(60_000))) {
      assertThat(call(text).ending()).contains(Answers.to(text).text());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void aTimeoutHangsUp(Gateway.Http http) {
    model.client().configure(Map.of("stalled", true));
    connect(model.url(), http, Duration.ofMillis(500));

    assertThat(call("row").ending()).isEqualTo("failed: no reply within 0.5 s");
    await().until(() -> model.client().stats().abandoned == 1);
  }

  @Test
  void goAwayTurnsAwayOnlyTheStreamsThatItDisowns() throws Exception {
    HexFormat hex = HexFormat.ofDelimiter(" ");
    byte[] settings = hex.parseHex("00 00 00 04 00 00 00 00 00");
    byte[] goAwayAfterStreamThree =
        hex.parseHex("00 00 08 07 00 00 00 00 00 00 00 00 03 00 00 00 00");
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      connect(
          URI.create("http://127.0.0.1:" + server.getLocalPort()),
          Gateway.Http.HTTP_2,
          Duration.ofSeconds(60));
      Call first = call("first");
      Call second = call("second");
      try (Socket old = server.accept()) {
        old.getOutputStream().write(settings);
        await().until(() -> second.sends.get() == 1);
        old.getOutputStream().write(goAwayAfterStreamThree);
        try (Socket next = server.accept()) {
          next.getOutputStream().write(settings);
          await().until(() -> second.sends.get() == 2);
          assertThat(first.sends).hasValue(1);
          assertThat(first.ending).isNotDone();
        }
      }
    }
  }

  @Test
  void aRefusedConnectionIsTroubleThatMayPass() throws Exception {
    int port = LocalPorts.reserve(1);
    connect(URI.create("http://127.0.0.1:" + port), Gateway.Http.AUTO, Duration.ofSeconds(60));
    call("row");

    GatewayClient.Trouble trouble = awaitTrouble();

    assertThat(trouble.cause()).contains("refused");
    assertThat(trouble.lasting()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"h2,1", "http/1.1,0"})
  void tlsNegotiatesTheProtocol(String protocol, int overHttp2, @TempDir Path directory)
      throws Exception {
    try (TlsFront front = new TlsFront(model.url(), protocol)) {
      front.trust(directory);
      connect(front.url("localhost"), Gateway.Http.AUTO, Duration.ofSeconds(60));

      assertThat(call("row").ending()).contains(Answers.to("row").text());
      assertThat(model.client().stats().arrivalsHttp2).isEqualTo(overHttp2);
    }
  }

  @ParameterizedTest
  @CsvSource({"localhost,false", "127.0.0.1,true"})
  void nothingIsSentToAnUnknownIssuerOrAnotherName(
      String host, boolean trusted, @TempDir Path directory) throws Exception {
    try (TlsFront front = new TlsFront(model.url(), "h2")) {
      if (trusted) {
        front.trust(directory);
      }
      connect(front.url(host), Gateway.Http.AUTO, Duration.ofSeconds(60));
      call("row");

      GatewayClient.Trouble trouble = awaitTrouble();

      assertThat(trouble.cause()).contains("certificate is not trusted");
      assertThat(trouble.lasting()).isTrue();
      assertThat(model.client().stats().arrivals).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "retry-after,2,2000",
    "retry-after,0.25,250",
    "retry-after-ms,40,40",
    "retry-after,86400,120000",
    "retry-after,-1,0",
    "retry-after,soon,0",
    "retry-after,'Fri, 31 Dec 2100 00:00:00 GMT',120000"
  })
  void readsEverySpellingOfRetryAfter(String header, String value, long millis) {
    Reply reply = Reply.of(429, Map.of(header, value)::get, new byte[0]);
    assertThat(reply.retryAfter()).hasMillis(millis);
  }
}
