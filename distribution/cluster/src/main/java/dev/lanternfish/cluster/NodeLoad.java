package dev.lanternfish.cluster;

/** How busy a node was at its last heartbeat. */
public record NodeLoad(long callsInFlight, long bufferedBytes, long heapUsedBytes) {
  public static final NodeLoad NONE = new NodeLoad(0, 0, 0);
}
