package dev.lanternfish.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PacedSocketTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final byte[] result = new byte[20 << 20];

  @AutoClose
  private final ServerSocket listener =
      new PacedSocket.Listener(new InetSocketAddress(LOOPBACK, 0), 1, _ -> false);

  @AutoClose private final Socket client = new Socket(LOOPBACK, listener.getLocalPort());
  @AutoClose private final Socket server = listener.accept();
  private final FutureTask<Boolean> sending =
      new FutureTask<>(
          () -> {
            server.getOutputStream().write(result);
            return true;
          });

  PacedSocketTest() throws IOException {}

  @BeforeEach
  void sendUntilTheClientIsFull() throws Exception {
    new Random(1).nextBytes(result);
    Thread.startVirtualThread(sending);
    NativeSocket own = SilentPeers.connection(server).orElseThrow();
    while (client.getInputStream().available() < own.windowEnd().orElseThrow()
        || queuedBytes() > 0) {
      Thread.sleep(10);
    }
  }

  /** The kernel sends keep-alive probes only while this is 0. */
  private long queuedBytes() throws IOException {
    String tables =
        Files.readString(Path.of("/proc/net/tcp")) + Files.readString(Path.of("/proc/net/tcp6"));
    Matcher row =
        Pattern.compile(
                ":%04X \\w+:%04X 01 (\\w+):".formatted(server.getLocalPort(), server.getPort()))
            .matcher(tables);
    assertThat(row.find()).isTrue();
    return Long.parseLong(row.group(1), 16);
  }

  @Test
  void aClientThatPausesLeavesNothingInTheKernelAndThenGetsEveryByte() throws IOException {
    assertThat(sending).isNotDone();
    assertThat(client.getInputStream().readNBytes(result.length)).isEqualTo(result);
  }

  @Test
  void aWriteThatWaitsForRoomFailsWhenTheConnectionEnds() throws IOException {
    client.close();
    assertThatThrownBy(sending::get).hasCauseInstanceOf(IOException.class);
  }
}
