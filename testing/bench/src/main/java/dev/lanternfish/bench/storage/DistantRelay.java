package dev.lanternfish.bench.storage;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * A TCP relay on loopback that makes a server seem far away, by delaying all that is sent to it.
 */
final class DistantRelay implements AutoCloseable {
  private static final int CHUNK_BYTES = 64 << 10;

  private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());

  DistantRelay(URI server, Duration roundTrip) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              Thread.startVirtualThread(() -> serve(client, server, roundTrip));
            }
          } catch (IOException _) {
            // The relay was closed.
          }
        });
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  private static void serve(Socket client, URI url, Duration roundTrip) {
    try (client;
        var server = new Socket(url.getHost(), url.getPort())) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      Thread.startVirtualThread(() -> forward(client, server, roundTrip));
      server.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException _) {
      // One side has hung up, and now both have.
    }
  }

  private static void forward(Socket from, Socket to, Duration delay) {
    try (to;
        var line = Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())) {
      byte[] buffer = new byte[CHUNK_BYTES];
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        var chunk = new ByteArrayInputStream(Arrays.copyOf(buffer, length));
        var _ =
            line.schedule(
                () -> chunk.transferTo(to.getOutputStream()),
                delay.toNanos(),
                TimeUnit.NANOSECONDS);
      }
    } catch (IOException _) {
      // One side has hung up, and now both have.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
