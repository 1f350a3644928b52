package dev.lanternfish.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SilentPeersTest {
  private static final InetSocketAddress PEER =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0xC350);

  /** The peer's address reads 127.0.0.1, mapped into IPv6, on a little-endian machine. */
  private static final String ROW =
      "   3: 0000000000000000FFFF00000100007F:%04X 0000000000000000FFFF00000100007F:C350 01"
          + " 0000005B:00000000 01:000001F0 %08X     0        %d 90210 2 00000000f0a11bbe 320 4 1 1 7";

  private final SilentPeers peers = new SilentPeers(5439);

  private Set<InetSocketAddress> at(int second, int retransmissions, int probes)
      throws IOException {
    return peers.update(
        List.of(ROW.formatted(5439, retransmissions, probes), ROW.formatted(80, second + 1, 0)),
        Duration.ofSeconds(second).toNanos());
  }

  @Test
  void aPeerThatAcknowledgesNoNoticeIsGone() throws IOException {
    assertThat(at(0, 2, 0)).isEmpty();
    assertThat(at(16, 6, 0)).isEmpty();
    assertThat(at(18, 6, 0)).containsExactly(PEER);
  }

  @Test
  void aNoticeThatInterruptsTheProbesDoesNotStartTheWaitAgain() throws IOException {
    at(0, 0, 1);
    at(10, 0, 3);
    assertThat(at(18, 4, 3)).containsExactly(PEER);
  }

  @Test
  void anAnswerStartsTheWaitAgain() throws IOException {
    at(0, 3, 0);
    at(10, 0, 0);
    at(12, 1, 0);
    assertThat(at(20, 5, 0)).isEmpty();
  }

  @Test
  void aPeerThatOnlyStoppedReadingStays() throws IOException {
    at(0, 1, 0);
    assertThat(at(600, 1, 0)).isEmpty();
  }

  @Test
  void theKernelsOwnTablesCanBeRead() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(new SilentPeers(listener.getLocalPort()).poll()).isEmpty();
    }
  }
}
