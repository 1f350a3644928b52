package dev.lanternfish.core;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Picks loopback ports for servers that start later, or again. They lie below those that the kernel
 * hands out, and this process keeps the UDP port of the same number, so that no other picks them.
 */
public final class LocalPorts {
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private LocalPorts() {}

  /** The first of so many in a row. */
  public static synchronized int reserve(int count) {
    return ThreadLocalRandom.current()
        .ints(1000, 10_000, 20_000)
        .filter(first -> IntStream.range(first, first + count).allMatch(LocalPorts::claim))
        .findFirst()
        .orElseThrow();
  }

  public static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean claim(int port) {
    try {
      CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      return isFree(port);
    } catch (IOException _) {
      return false;
    }
  }
}
