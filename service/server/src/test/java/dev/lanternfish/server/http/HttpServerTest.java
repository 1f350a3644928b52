package dev.lanternfish.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpServerTest {
  private static final int BODY_BYTES = 1 << 20;

  @AutoClose
  private final HttpServer server =
      new HttpServer(
          "127.0.0.1",
          0,
          null,
          request -> Response.text(200, "got " + request.body().length + "\n"));

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void unfinishedRequestsHoldLittleMemoryAndKeepNobodyOut() throws IOException {
    for (int i = 0; i < 100; i++) {
      post(BODY_BYTES, BODY_BYTES - 1);
    }
    assertThat(statusOf(post(10, 10))).contains("200");

    int answered = 0;
    for (Socket socket : sockets.subList(0, 100)) {
      answered += finishes(socket) ? 1 : 0;
    }
    assertThat(answered).isBetween(1, 32);
  }

  @Test
  void aConnectionCanSendLargeRequestsWithoutEnd() throws IOException {
    Socket socket = post(BODY_BYTES, BODY_BYTES);
    var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    for (int i = 0; i < 40; i++) {
      assertThat(replies.lines().filter(line -> line.startsWith("got")).findFirst())
          .hasValue("got " + BODY_BYTES);
      send(socket, BODY_BYTES, BODY_BYTES);
    }
  }

  private Socket post(int declared, int sent) throws IOException {
    var socket = new Socket("127.0.0.1", server.port());
    sockets.add(socket);
    try {
      send(socket, declared, sent);
    } catch (SocketException _) {
      // The server has closed it.
    }
    return socket;
  }

  private static void send(Socket socket, int declared, int sent) throws IOException {
    socket
        .getOutputStream()
        .write(
            ("POST /health HTTP/1.1\r\nContent-Length: " + declared + "\r\n\r\n").getBytes(UTF_8));
    socket.getOutputStream().write(new byte[sent]);
  }

  private static boolean finishes(Socket socket) throws IOException {
    try {
      socket.getOutputStream().write(0);
      return statusOf(socket).contains("200");
    } catch (SocketException _) {
      return false;
    }
  }

  private static String statusOf(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), UTF_8);
  }
}
