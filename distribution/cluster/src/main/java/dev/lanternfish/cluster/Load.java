package dev.lanternfish.cluster;

/** How busy a node was at its last heartbeat. */
public record Load(long callsInFlight, long bufferedBytes, long heapUsedBytes) {
  public static final Load NONE = new Load(0, 0, 0);
}
