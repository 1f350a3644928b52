package dev.lanternfish.pgwire;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the connections whose other end has stopped acknowledging, from Linux's socket tables.
 *
 * <p>Keep-alive probes are sent only while no data is outstanding, so one progress notice to a
 * vanished client leaves the kernel retrying for a quarter of an hour. TCP_USER_TIMEOUT would bound
 * that, but it also drops a live client that merely pauses its reading.
 */
final class SilentPeers {
  static final Duration POLL = Duration.ofSeconds(2);
  static final Duration PATIENCE = Duration.ofSeconds(18);

  private static final List<Path> TABLES =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));
  private static final Splitter FIELDS = Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings();
  private static final int LOCAL_PORT = 2;
  private static final int REMOTE_ADDRESS = 3;
  private static final int REMOTE_PORT = 4;
  private static final int STATE = 5;
  private static final int RETRANSMISSIONS = 10;
  private static final int PROBES = 12;
  private static final int INODE = 13;
  private static final int LISTENING = 10;

  /** Since when a peer has left packets unanswered, and how many it had then. */
  private record Silence(long sinceNanos, int unanswered) {}

  private final int localPort;

  /**
   * Connections are in their listener's table, and reading the other would make the kernel walk all
   * its sockets again.
   */
  private List<Path> tables = TABLES;

  private Map<InetSocketAddress, Silence> silences = Map.of();

  SilentPeers(int localPort) {
    this.localPort = localPort;
  }

  static Optional<NativeSocket> listener(int port) throws IOException {
    return find(port, SilentPeers::isListening);
  }

  private static boolean isListening(List<String> row) {
    return hex(row.get(STATE)) == LISTENING;
  }

  static Optional<NativeSocket> connection(Socket socket) throws IOException {
    return find(socket.getLocalPort(), row -> peer(row).equals(socket.getRemoteSocketAddress()));
  }

  private static Optional<NativeSocket> find(int port, Predicate<List<String>> test)
      throws IOException {
    List<String> rows = new ArrayList<>();
    for (Path table : TABLES) {
      rows.addAll(rows(table, port));
    }
    return NativeSocket.find(
        rows.stream()
            .map(FIELDS::splitToList)
            .filter(row -> hex(row.get(LOCAL_PORT)) == port && test.test(row))
            .map(row -> Path.of("socket:[" + row.get(INODE) + "]"))
            .collect(Collectors.toSet()));
  }

  Set<InetSocketAddress> poll() throws IOException {
    List<String> rows = new ArrayList<>();
    List<Path> withListener = new ArrayList<>();
    for (Path table : tables) {
      List<String> own = rows(table, localPort);
      rows.addAll(own);
      if (own.stream().map(FIELDS::splitToList).anyMatch(SilentPeers::isListening)) {
        withListener.add(table);
      }
    }
    // A table that changes while it is read can leave a row out.
    tables = withListener.isEmpty() ? TABLES : withListener;
    return update(rows, System.nanoTime());
  }

  /** Those that have the port at either end. A kernel without IPv6 lacks that table. */
  private static List<String> rows(Path table, int port) throws IOException {
    String mark = ":%04X ".formatted(port);
    return Files.exists(table)
        ? Files.readAllLines(table).stream().filter(row -> row.contains(mark)).toList()
        : List.of();
  }

  /** The peers that have answered nothing for too long, though they were tried again. */
  Set<InetSocketAddress> update(List<String> rows, long nowNanos) throws IOException {
    Map<InetSocketAddress, Silence> current = new HashMap<>();
    Set<InetSocketAddress> gone = new HashSet<>();
    for (String row : rows) {
      List<String> fields = FIELDS.splitToList(row);
      int unanswered = hex(fields.get(RETRANSMISSIONS)) + Integer.parseInt(fields.get(PROBES));
      if (unanswered == 0 || hex(fields.get(LOCAL_PORT)) != localPort) {
        continue;
      }
      InetSocketAddress peer = peer(fields);
      Silence known = silences.get(peer);
      Silence silence =
          known == null || unanswered < known.unanswered
              ? new Silence(nowNanos, unanswered)
              : known;
      current.put(peer, silence);
      if (unanswered > silence.unanswered && nowNanos - silence.sinceNanos >= PATIENCE.toNanos()) {
        gone.add(peer);
      }
    }
    silences = current;
    return gone;
  }

  /** The kernel prints an address as 32-bit words, each in the machine's byte order. */
  private static InetSocketAddress peer(List<String> row) {
    String words = row.get(REMOTE_ADDRESS);
    ByteBuffer bytes = ByteBuffer.allocate(words.length() / 2).order(ByteOrder.nativeOrder());
    Splitter.fixedLength(8).split(words).forEach(word -> bytes.putInt(hex(word)));
    try {
      return new InetSocketAddress(
          InetAddress.getByAddress(bytes.array()), hex(row.get(REMOTE_PORT)));
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int hex(String digits) {
    return Integer.parseUnsignedInt(digits, 16);
  }
}
