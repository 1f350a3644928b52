package dev.lanternfish.net;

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

  @Override
  public String toString() {
    return name + " at " + host + ":" + port;
  }
}
