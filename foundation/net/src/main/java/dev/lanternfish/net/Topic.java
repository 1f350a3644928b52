package dev.lanternfish.net;

/**
 * A kind of binary traffic. Each topic has connections of its own, so one never holds up another.
 *
 * @param name unique in the cluster, such as "exchange"
 */
public record Topic(String name) {
  /** Heartbeats and leases. Its links share no thread with any other topic. */
  public static final Topic CONTROL = new Topic("control");
}
