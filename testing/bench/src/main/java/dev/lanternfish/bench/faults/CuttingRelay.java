package dev.lanternfish.bench.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A relay to an S3 store that cuts off writes. It sends the whole request on, and closes the
 * connection shortly before the reply is due, while the store is putting the object in place.
 */
final class CuttingRelay implements AutoCloseable {
  private static final Pattern LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");

  private record Cut(Predicate<String> beforeClientKnows, CompletableFuture<Boolean> done) {}

  private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
  private final Queue<Cut> cuts = new ConcurrentLinkedQueue<>();
  private final AtomicLong medianNanos = new AtomicLong(Duration.ofMillis(10).toNanos());
  private final URI store;
  private final Pattern watched;

  /** Takes the start of the requests that can be cut, such as {@code PUT /bucket/key}. */
  CuttingRelay(URI store, Pattern watched) throws IOException {
    this.store = store;
    this.watched = watched;
    Thread.startVirtualThread(this::accept);
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  /** Cuts one of the next few, and completes with the outcome of a step that gets its path. */
  CompletableFuture<Boolean> cutSoon(Predicate<String> beforeClientKnows) {
    var cut = new Cut(beforeClientKnows, new CompletableFuture<>());
    cuts.add(cut);
    return cut.done;
  }

  private void accept() {
    try (Socket client = listener.accept()) {
      Thread.startVirtualThread(this::accept);
      try (var server = new Socket(store.getHost(), store.getPort())) {
        new Connection(client, server).passRequests();
      }
    } catch (IOException | InterruptedException _) {
      // The relay was closed, or one side has hung up.
    }
  }

  private final class Connection {
    private final Socket client;
    private final Socket server;
    private final AtomicLong timedSince = new AtomicLong();
    private volatile boolean cutting;

    Connection(Socket client, Socket server) throws IOException {
      this.client = client;
      this.server = server;
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
    }

    void passRequests() throws IOException, InterruptedException {
      Thread.startVirtualThread(this::passReplies);
      var in = new BufferedInputStream(client.getInputStream());
      while (!cutting) {
        String head = readHead(in);
        Matcher length = LENGTH.matcher(head);
        byte[] body = in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
        boolean isWatched = watched.matcher(head).lookingAt();
        Cut cut = isWatched && ThreadLocalRandom.current().nextInt(3) == 0 ? cuts.poll() : null;
        cutting = cut != null;
        timedSince.set(isWatched ? System.nanoTime() : 0);
        try {
          server.getOutputStream().write(head.getBytes(ISO_8859_1));
          server.getOutputStream().write(body);
        } catch (IOException e) {
          // The store had closed the connection, so another request must be cut instead.
          Optional.ofNullable(cut).ifPresent(cuts::add);
          throw e;
        }
        if (cut != null) {
          double share = ThreadLocalRandom.current().nextDouble(0.5, 1);
          Thread.sleep(Duration.ofNanos((long) (share * medianNanos.get())));
          server.close();
          cut.done.complete(cut.beforeClientKnows.test(Splitter.on(' ').splitToList(head).get(1)));
        }
      }
    }

    private void passReplies() {
      byte[] buffer = new byte[64 << 10];
      try {
        for (int count; (count = server.getInputStream().read(buffer)) >= 0 && !cutting; ) {
          long since = timedSince.getAndSet(0);
          if (since != 0 && new String(buffer, 0, count, ISO_8859_1).startsWith("HTTP/1.1 200")) {
            long taken = System.nanoTime() - since;
            // Steps of equal size towards each sample settle on the median.
            medianNanos.updateAndGet(old -> old + Long.signum(taken - old) * old / 10);
          }
          client.getOutputStream().write(buffer, 0, count);
        }
        if (!cutting) {
          client.close();
        }
      } catch (IOException _) {
        // It was cut, or one side has hung up.
      }
    }
  }

  private static String readHead(InputStream in) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    return head.toString();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
