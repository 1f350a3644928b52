package dev.lanternfish.acceptance.catalogs;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Passes connections on to a PostgreSQL server, and runs a step before each query. */
final class PostgresRelay implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  volatile Runnable beforeQuery = () -> {};

  private final ServerSocket listener;

  PostgresRelay(int serverPort) throws IOException {
    this(serverPort, LOOPBACK);
  }

  PostgresRelay(int serverPort, InetAddress own) throws IOException {
    listener = new ServerSocket(0, 0, own);
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              var server = new Socket(LOOPBACK, serverPort);
              Thread.startVirtualThread(() -> pass(client, server, () -> beforeQuery.run()));
              Thread.startVirtualThread(() -> pass(server, client, () -> {}));
            }
          } catch (IOException _) {
            // It was closed.
          }
        });
  }

  int port() {
    return listener.getLocalPort();
  }

  private static void pass(Socket from, Socket to, Runnable beforeQuery) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        if (buffer[0] == 'P' || buffer[0] == 'Q') {
          beforeQuery.run();
        }
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // One side has hung up.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
