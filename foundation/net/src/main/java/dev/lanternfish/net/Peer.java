package dev.lanternfish.net;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;

/**
 * One life of a node's process, and where to reach it. A node that restarts is another peer: what
 * is addressed to the old one never reaches it.
 *
 * @param incarnation drawn at random when the process starts
 */
public record Peer(String name, long incarnation, String host, int port) {
  public boolean hasAddressOf(Peer other) {
    return port == other.port && host.equals(other.host);
  }

  /**
   * Whether its address is one of this machine's, and nothing has the port, so that it has ended.
   * Only the kernel's word counts: a firewall, too, can refuse a connection. Blocks.
   */
  public boolean isVacant() {
    return canListen(new InetSocketAddress(host, port)) && canListen(new InetSocketAddress(port));
  }

  private static boolean canListen(InetSocketAddress address) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public String toString() {
    return name + " at " + host + ":" + port;
  }
}
