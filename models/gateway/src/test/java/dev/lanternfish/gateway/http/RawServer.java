package dev.lanternfish.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback server that does what a test says with each connection. */
final class RawServer implements AutoCloseable {
  interface Script {
    void run(Socket socket) throws Exception;
  }

  final AtomicInteger accepted = new AtomicInteger();
  private final ServerSocket server = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());

  RawServer(Script script) throws IOException {
    Thread.startVirtualThread(() -> accept(script));
  }

  /** Reads an HTTP/1.1 request as far as its blank line. */
  static String head(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append(new String(new byte[] {in.readNBytes(1)[0]}, ISO_8859_1));
    }
    return head.toString();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getLocalPort());
  }

  private void accept(Script script) {
    try {
      while (true) {
        Socket socket = server.accept();
        accepted.incrementAndGet();
        Thread.startVirtualThread(() -> serve(socket, script));
      }
    } catch (IOException _) {
      // The server was closed.
    }
  }

  private static void serve(Socket socket, Script script) {
    try (socket) {
      script.run(socket);
    } catch (Exception _) {
      // The client hung up.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
